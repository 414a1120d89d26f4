#include "metadata/fsck/file_system_check.h"

#include <sys/stat.h>

#include <deque>
#include <map>
#include <set>

#include "metadata/fsck/path_index.h"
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

using ChunkName = std::tuple<ShardId, SessionId, uint64_t>;

ChunkName get_chunk_name(const proto::ChunkId& id) {
  return {id.shard_id(), id.session_id(), id.sequence()};
}

struct ChunkSearch {
  ChunkIds missing_ids;
  // Servers that did not answer. After a restore even one outside the copyset may have the chunks.
  std::vector<std::string> silent_server_names;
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
    co_return co_await report_damaged_files();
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
    const auto add_page = [&](const proto::ListRecordsResponse& page) {
      for (const proto::Attributes& inode : page.inodes()) {
        checker.add_inode(inode);
        scan.change_times[inode.inode_id()] = {inode.change_time().seconds(),
                                               inode.change_time().nanoseconds()};
      }
      for (const proto::ListRecordsResponse::Entry& record : page.entries())
        checker.add_entry(record.parent_id(), record.entry());
      report_.entry_count += page.entries_size();
    };
    for (const bool lists_entries : {false, true}) {
      for (ShardId shard_id = 0; shard_id < config_.shard_count; ++shard_id) {
        CAPFS_CO_RETURN_IF_ERROR(co_await scan_shard(shard_id, lists_entries, add_page));
      }
    }
    report_.inode_count = scan.change_times.size();
    scan.faults = checker.find_faults();
    co_return scan;
  }

  Task<Result<void>> scan_shard(ShardId shard_id, bool lists_entries,
                                std::function<void(const proto::ListRecordsResponse&)> visit_page) {
    proto::ListRecordsRequest request;
    request.set_lists_entries(lists_entries);
    while (true) {
      CAPFS_CO_ASSIGN_OR_RETURN(const auto page,
                                co_await call_shard<proto::ListRecordsResponse>(shard_id, request));
      if (lists_entries ? page.entries().empty() : page.inodes().empty()) co_return Result<void>();
      visit_page(page);
      if (lists_entries) {
        request.set_after_inode_id(page.entries().rbegin()->parent_id());
        request.set_after_name(page.entries().rbegin()->entry().name());
      } else {
        request.set_after_inode_id(page.inodes().rbegin()->inode_id());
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
      Result<ChunkSearch> search = co_await search_chunks(copyset_id, page.chunk_ids());
      while (!search && loop_.get_time() < deadline) {
        co_await sleep_for(loop_, kRetryDelay);
        CAPFS_CO_RETURN_IF_ERROR(co_await fetch_map());
        search = co_await search_chunks(copyset_id, page.chunk_ids());
      }
      CAPFS_CO_RETURN_IF_ERROR(search);
      record_missing_chunks(copyset_id, *search);
      if (page.is_last_page()) co_return Result<void>();
    }
  }

  // Returns the chunks that no active member has. Fails if one that may have a chunk does not
  // answer. If no member is active, all count as active.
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
      if (!is_active(member) && count_active_members(*copyset) > 0) continue;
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

  // A former member may still have chunks, which it deletes only after it has sent them to the
  // members. So the members are asked both before and after the other servers.
  Task<Result<ChunkSearch>> search_chunks(CopysetId copyset_id, ChunkIds chunk_ids) {
    ChunkSearch search;
    proto::FindMissingChunksRequest request;
    request.set_copyset_id(copyset_id);
    request.set_accepts_any_server(true);
    CAPFS_CO_ASSIGN_OR_RETURN(*request.mutable_chunk_ids(),
                              co_await find_missing_chunks(copyset_id, std::move(chunk_ids)));
    for (const proto::DataServerEntry& server : map_.servers()) {
      if (request.chunk_ids().empty()) co_return search;
      if (server.state() == proto::TopologyServer::REMOVED) continue;
      if (!server.is_up() && unreachable_names_.contains(server.name())) {
        search.silent_server_names.push_back(server.name());
        continue;
      }
      const auto reply = co_await endpoint_.call<proto::FindMissingChunksResponse>(
          get_server_address(server), request, {.timeout = kCallTimeout});
      if (reply) {
        *request.mutable_chunk_ids() = reply->body.chunk_ids();
      } else {
        unreachable_names_.insert(server.name());
        search.silent_server_names.push_back(server.name());
      }
    }
    CAPFS_CO_ASSIGN_OR_RETURN(search.missing_ids,
                              co_await find_missing_chunks(copyset_id, request.chunk_ids()));
    co_return search;
  }

  void record_missing_chunks(CopysetId copyset_id, const ChunkSearch& search) {
    const std::string problem =
        search.silent_server_names.empty()
            ? fmt::format("is missing: no data server has an intact copy for copyset_id={}",
                          copyset_id)
            : fmt::format("is unavailable: only {} may have a copy, and did not answer",
                          fmt::join(search.silent_server_names, " or "));
    for (const proto::ChunkId& id : search.missing_ids)
      chunk_problems_[get_chunk_name(id)] = problem;
  }

  // Omits the chunks that no file references any longer.
  Task<Result<void>> report_damaged_files() {
    std::map<InodeId, std::set<ChunkName>> chunks_by_file;
    for (ShardId shard_id = 0; shard_id < config_.shard_count; ++shard_id) {
      const auto first_problem = chunk_problems_.lower_bound({shard_id, 0, 0});
      if (first_problem == chunk_problems_.end() || std::get<0>(first_problem->first) != shard_id)
        continue;
      proto::ListFileChunksResponse page;
      do {
        CAPFS_CO_ASSIGN_OR_RETURN(page, co_await call_shard<proto::ListFileChunksResponse>(
                                            shard_id, page.next_request()));
        for (const proto::ListFileChunksResponse::File& file : page.files()) {
          for (const proto::ChunkId& id : file.chunk_ids()) {
            if (chunk_problems_.contains(get_chunk_name(id)))
              chunks_by_file[file.inode_id()].insert(get_chunk_name(id));
          }
        }
      } while (page.has_next_request());
    }
    if (chunks_by_file.empty()) co_return Result<void>();
    // The paths are read last, because an operator removes files by them.
    PathIndex paths;
    for (ShardId shard_id = 0; shard_id < config_.shard_count; ++shard_id) {
      CAPFS_CO_RETURN_IF_ERROR(co_await scan_shard(
          shard_id, /*lists_entries=*/true, [&](const proto::ListRecordsResponse& page) {
            for (const proto::ListRecordsResponse::Entry& record : page.entries()) {
              const proto::DirectoryEntry& entry = record.entry();
              if (S_ISDIR(entry.type()) || chunks_by_file.contains(entry.inode_id()))
                paths.add_entry(record.parent_id(), entry);
            }
          }));
    }
    for (const auto& [inode_id, chunks] : chunks_by_file) {
      const std::string description = paths.describe_inode(inode_id);
      for (const auto& [shard_id, session_id, sequence] : chunks) {
        report_.faults.push_back(fmt::format("{}: chunk={}.{}.{} {}", description, shard_id,
                                             session_id, sequence,
                                             chunk_problems_.at({shard_id, session_id, sequence})));
      }
    }
    co_return Result<void>();
  }

  EventLoop& loop_;
  RpcEndpoint& endpoint_;
  const ClusterConfig& config_;
  Duration timeout_;
  std::deque<LeaderClient> shards_;
  proto::ClusterMap map_;
  std::map<ChunkName, std::string> chunk_problems_;
  // A server that is also down in `map_` costs only one timeout.
  std::set<std::string> unreachable_names_;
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
