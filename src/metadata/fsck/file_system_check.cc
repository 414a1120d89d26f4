#include "metadata/fsck/file_system_check.h"

#include <deque>
#include <map>
#include <set>

#include "protocol/data.pb.h"
#include "protocol/shard.pb.h"
#include "protocol/tree_checker.h"
#include "rpc/data_plane/cluster_map.h"
#include "rpc/leader_retry.h"

namespace capfs {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kCallTimeout = 2s;

using ChunkIds = google::protobuf::RepeatedPtrField<proto::ChunkId>;

// One pass over the inodes of all shards, and then over their entries. It is not atomic.
struct TreeScan {
  std::vector<TreeFault> faults;
  // Differs between two scans if a link of the inode has changed.
  std::map<InodeId, std::pair<int64_t, uint32_t>> change_times;
};

class FileSystemCheck {
 public:
  FileSystemCheck(EventLoop& loop, RpcEndpoint& endpoint, const ClusterConfig& config,
                  Duration timeout)
      : loop_(loop), endpoint_(endpoint), config_(config), timeout_(timeout) {
    for (ShardId shard_id = 0; shard_id < config.shard_count; ++shard_id) {
      shards_.emplace_back(endpoint, config, shard_id);
    }
  }

  // An operation during a scan can look like a fault. But it changes its inodes, so a fault is real
  // if the next scan finds it again, with the inode unchanged.
  Task<Result<void>> check_tree() {
    CAPFS_CO_ASSIGN_OR_RETURN(TreeScan first, co_await scan_tree());
    if (first.faults.empty()) co_return Result<void>();
    CAPFS_CO_ASSIGN_OR_RETURN(TreeScan second, co_await scan_tree());
    std::set<std::string> first_descriptions;
    for (const TreeFault& fault : first.faults) first_descriptions.insert(fault.description);
    for (const TreeFault& fault : second.faults) {
      if (first_descriptions.contains(fault.description) &&
          first.change_times[fault.inode_id] == second.change_times[fault.inode_id]) {
        report_.faults.push_back(fault.description);
      }
    }
    co_return Result<void>();
  }

  Task<Result<void>> check_chunks() {
    CAPFS_CO_RETURN_IF_ERROR(co_await fetch_map());
    for (CopysetId copyset_id = 0; std::cmp_less(copyset_id, map_.copysets_size()); ++copyset_id) {
      for (ShardId shard_id = 0; shard_id < config_.shard_count; ++shard_id) {
        CAPFS_CO_RETURN_IF_ERROR(co_await check_copyset(copyset_id, shard_id));
      }
    }
    co_return Result<void>();
  }

  FileSystemReport take_report() { return std::move(report_); }

 private:
  template <typename Response, typename Request>
  Task<Result<Response>> call_shard(ShardId shard_id, Request request) {
    const LeaderRetryPolicy policy{.timeout = timeout_,
                                   .call_timeout = kCallTimeout,
                                   .retry_delay = kRetryDelay,
                                   .is_transient = [](const Error&) { return true; }};
    Result<Response> response = co_await call_leader_with_retries<Response>(
        &loop_, &shards_[shard_id], std::move(request), policy);
    if (response) co_return response;
    co_return make_error(response.error().code, "cannot check shard_id={}: {}", shard_id,
                         response.error().message);
  }

  Task<Result<TreeScan>> scan_tree() {
    TreeScan scan;
    TreeChecker checker;
    report_.entry_count = 0;
    for (const bool lists_entries : {false, true}) {
      for (ShardId shard_id = 0; shard_id < config_.shard_count; ++shard_id) {
        CAPFS_CO_RETURN_IF_ERROR(co_await scan_shard(shard_id, lists_entries, &checker, &scan));
      }
    }
    report_.inode_count = scan.change_times.size();
    scan.faults = checker.find_faults();
    co_return scan;
  }

  Task<Result<void>> scan_shard(ShardId shard_id, bool lists_entries, TreeChecker* checker,
                                TreeScan* scan) {
    proto::ListRecordsRequest request;
    request.set_lists_entries(lists_entries);
    while (true) {
      CAPFS_CO_ASSIGN_OR_RETURN(const auto page,
                                co_await call_shard<proto::ListRecordsResponse>(shard_id, request));
      if (page.inodes().empty() && page.entries().empty()) co_return Result<void>();
      for (const proto::Attributes& inode : page.inodes()) {
        checker->add_inode(inode);
        scan->change_times[inode.inode_id()] = {inode.change_time().seconds(),
                                                inode.change_time().nanoseconds()};
        request.set_after_inode_id(inode.inode_id());
      }
      for (const proto::ListRecordsResponse::Entry& record : page.entries()) {
        checker->add_entry(record.parent_id(), record.entry());
        ++report_.entry_count;
        request.set_after_inode_id(record.parent_id());
        request.set_after_name(record.entry().name());
      }
    }
  }

  Task<Result<void>> fetch_map() {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto response,
                              co_await call_shard<proto::GetClusterMapResponse>(
                                  kRootShardId, proto::GetClusterMapRequest()));
    CAPFS_CO_RETURN_IF_ERROR(validate_cluster_map(response.map(), config_.cluster_id));
    map_ = response.map();
    co_return Result<void>();
  }

  Task<Result<void>> check_copyset(CopysetId copyset_id, ShardId shard_id) {
    proto::ListLiveChunksRequest request;
    request.set_copyset_id(copyset_id);
    while (true) {
      CAPFS_CO_ASSIGN_OR_RETURN(
          const auto page, co_await call_shard<proto::ListLiveChunksResponse>(shard_id, request));
      if (page.chunk_ids().empty()) co_return Result<void>();
      report_.chunk_count += page.chunk_ids_size();
      *request.mutable_after_id() = *page.chunk_ids().rbegin();
      const TimePoint deadline = loop_.get_time() + timeout_;
      Result<ChunkIds> missing_ids = co_await find_missing_chunks(copyset_id, page.chunk_ids());
      while (!missing_ids && loop_.get_time() < deadline) {
        co_await sleep_for(loop_, kRetryDelay);
        CAPFS_CO_RETURN_IF_ERROR(co_await fetch_map());
        missing_ids = co_await find_missing_chunks(copyset_id, page.chunk_ids());
      }
      CAPFS_CO_RETURN_IF_ERROR(missing_ids);
      CAPFS_CO_RETURN_IF_ERROR(co_await report_missing_chunks(copyset_id, shard_id, *missing_ids));
      if (page.is_last_page()) co_return Result<void>();
    }
  }

  // Returns the chunks that no member has. Fails if a member that may have one does not answer.
  Task<Result<ChunkIds>> find_missing_chunks(CopysetId copyset_id, ChunkIds chunk_ids) {
    const proto::Copyset* copyset = find_copyset(map_, copyset_id);
    if (copyset == nullptr) {
      co_return make_error(ErrorCode::kCorrupt, "copyset_id={} has left the map", copyset_id);
    }
    proto::FindMissingChunksRequest request;
    request.set_copyset_id(copyset_id);
    request.set_epoch(copyset->epoch());
    *request.mutable_chunk_ids() = std::move(chunk_ids);
    std::optional<Error> failure;
    for (const proto::CopysetMember& member : copyset->members()) {
      const Address address =
          get_server_address(map_.servers(static_cast<int>(member.server_index())));
      const auto reply = co_await endpoint_.call<proto::FindMissingChunksResponse>(
          address, request, {.timeout = kCallTimeout});
      if (!reply) {
        failure = make_error(reply.error().code, "cannot check copyset_id={} at address={}: {}",
                             copyset_id, address.format(), reply.error().message)
                      .value();
        continue;
      }
      if (reply->body.chunk_ids().empty()) co_return ChunkIds();
      *request.mutable_chunk_ids() = reply->body.chunk_ids();
    }
    if (failure) co_return tl::unexpected(*failure);
    co_return request.chunk_ids();
  }

  // Omits the chunks that have become garbage since they were listed.
  Task<Result<void>> report_missing_chunks(CopysetId copyset_id, ShardId shard_id,
                                           ChunkIds chunk_ids) {
    if (chunk_ids.empty()) co_return Result<void>();
    proto::FindGarbageChunksRequest request;
    *request.mutable_chunk_ids() = chunk_ids;
    CAPFS_CO_ASSIGN_OR_RETURN(
        const auto response,
        co_await call_shard<proto::FindGarbageChunksResponse>(shard_id, request));
    const std::set<int> garbage_indices(response.garbage_indices().begin(),
                                        response.garbage_indices().end());
    for (int index = 0; index < chunk_ids.size(); ++index) {
      if (garbage_indices.contains(index)) continue;
      report_.faults.push_back(fmt::format(
          "chunk={}.{}.{} is missing: no member of copyset_id={} has an intact copy", shard_id,
          chunk_ids[index].session_id(), chunk_ids[index].sequence(), copyset_id));
    }
    co_return Result<void>();
  }

  EventLoop& loop_;
  RpcEndpoint& endpoint_;
  const ClusterConfig& config_;
  Duration timeout_;
  std::deque<LeaderClient> shards_;
  proto::ClusterMap map_;
  FileSystemReport report_;
};

}  // namespace

Task<Result<FileSystemReport>> check_file_system(EventLoop* loop, RpcEndpoint* endpoint,
                                                 const ClusterConfig* config, Duration timeout) {
  FileSystemCheck check(*loop, *endpoint, *config, timeout);
  CAPFS_CO_RETURN_IF_ERROR(co_await check.check_tree());
  CAPFS_CO_RETURN_IF_ERROR(co_await check.check_chunks());
  co_return check.take_report();
}

}  // namespace capfs
