#include "metadata/inspection/inspection_calls.h"

#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "protocol/shard.pb.h"
#include "rpc/access_scope.h"

namespace capfs {
namespace {

using Samples = std::map<ShardId, proto::SampleActivityResponse>;
using Rates = std::map<std::string, double>;

// Finds the paths of inodes from the links that the shards have reported. The name of a directory
// is otherwise searched for in its parent.
class PathFinder {
 public:
  PathFinder(Administrator& administrator, const Samples& samples)
      : administrator_(administrator), samples_(samples) {
    for (const auto& [shard_id, sample] : samples) {
      for (const proto::InodeLink& link : sample.links()) links_.emplace(link.inode_id(), link);
    }
  }

  // Returns "" for the root directory.
  Task<std::string> find_path(InodeId inode_id) {
    std::string path;
    // Outdated links may form a cycle.
    for (std::set<InodeId> visited_ids; inode_id != kRootInodeId;) {
      if (!links_.contains(inode_id)) {
        links_[inode_id] = (co_await search_link(inode_id)).value_or(proto::InodeLink());
      }
      const proto::InodeLink& link = links_[inode_id];
      if (link.name().empty() || !visited_ids.insert(inode_id).second) {
        co_return fmt::format("<inode {}>{}", inode_id, path);
      }
      path.insert(0, "/" + link.name());
      inode_id = link.parent_id();
    }
    co_return path;
  }

 private:
  static constexpr size_t kMaxCallCount = 1024;
  static constexpr size_t kMaxDirectoryPageCount = 64;

  template <typename Response, typename Request>
  Task<Result<Response>> call_owner(InodeId inode_id, Request request) {
    const ShardId shard_id = get_shard_id(inode_id);
    if (!samples_.contains(shard_id) || ++call_count_ > kMaxCallCount) {
      co_return make_error(ErrorCode::kUnavailable, "shard_id={} is not queried", shard_id);
    }
    Result<Response> response = co_await administrator_.call_shard<Response>(shard_id, request);
    if (!response) call_count_ = kMaxCallCount;  // Every further call might take a timeout.
    co_return response;
  }

  // The link has no name if none was found.
  Task<Result<proto::InodeLink>> search_link(InodeId inode_id) {
    proto::ReadInodesRequest read;
    read.add_inode_ids(inode_id);
    CAPFS_CO_ASSIGN_OR_RETURN(const auto response,
                              co_await call_owner<proto::ReadInodesResponse>(inode_id, read));
    proto::InodeLink link;
    if (response.inodes().empty() || !S_ISDIR(response.inodes(0).mode())) co_return link;
    link.set_parent_id(response.inodes(0).parent_id());
    proto::ScanDirectoryRequest scan;
    scan.set_directory_id(link.parent_id());
    for (size_t page_index = 0; page_index < kMaxDirectoryPageCount; ++page_index) {
      CAPFS_CO_ASSIGN_OR_RETURN(const auto page, co_await call_owner<proto::ScanDirectoryResponse>(
                                                     link.parent_id(), scan));
      for (const proto::DirectoryEntry& entry : page.entries()) {
        if (entry.inode_id() == inode_id) link.set_name(entry.name());
        scan.set_after_name(entry.name());
      }
      if (!link.name().empty() || page.is_last_page()) break;
    }
    co_return link;
  }

  Administrator& administrator_;
  const Samples& samples_;
  std::map<InodeId, proto::InodeLink> links_;
  size_t call_count_ = 0;
};

Task<Result<void>> sample_shard(Administrator* administrator, ShardId shard_id,
                                proto::SampleActivityRequest request, Samples* samples) {
  CAPFS_CO_ASSIGN_OR_RETURN(
      auto sample,
      co_await administrator->call_shard<proto::SampleActivityResponse>(shard_id, request));
  samples->emplace(shard_id, std::move(sample));
  co_return {};
}

double get_rate(const proto::SampleActivityResponse& sample, uint64_t request_count) {
  return static_cast<double>(request_count) * 1e9 /
         static_cast<double>(std::max<uint64_t>(sample.elapsed_ns(), 1));
}

template <typename Row, typename Projection>
void keep_highest(std::vector<Row>& rows, size_t row_count, Projection projection) {
  std::ranges::sort(rows, std::greater(), projection);
  rows.resize(std::min(rows.size(), row_count));
}

std::vector<ClusterActivity::Rate> select_highest_rates(const Rates& rates, size_t row_count) {
  std::vector<ClusterActivity::Rate> rows;
  for (const auto& [name, rate] : rates) rows.push_back({name, rate});
  keep_highest(rows, row_count, &ClusterActivity::Rate::requests_per_second);
  return rows;
}

}  // namespace

Task<ClusterActivity> sample_cluster_activity(Administrator* administrator, Duration interval,
                                              uint32_t row_count) {
  proto::SampleActivityRequest request;
  request.set_interval_ns(interval.count());
  request.set_row_count(row_count);
  Samples samples;
  const uint32_t shard_count = administrator->get_config().shard_count;
  std::ignore = co_await administrator->run_on_shards(
      [&](ShardId shard_id) { return sample_shard(administrator, shard_id, request, &samples); });

  ClusterActivity activity;
  for (ShardId shard_id = 0; shard_id < shard_count; ++shard_id) {
    if (!samples.contains(shard_id)) activity.unanswered_shard_ids.push_back(shard_id);
  }
  Rates client_rates;
  std::vector<std::pair<double, const proto::SampleActivityResponse::File*>> files;
  for (const auto& [shard_id, sample] : samples) {
    activity.requests_per_second += get_rate(sample, sample.request_count());
    activity.waiting_request_count += sample.waiting_request_count();
    for (const auto& client : sample.clients()) {
      client_rates[client.name()] += get_rate(sample, client.request_count());
    }
    for (const auto& file : sample.files()) {
      files.emplace_back(get_rate(sample, file.request_count()), &file);
    }
    for (const auto& file : sample.contended_files())
      activity.contended_files.push_back({"", file});
  }
  activity.clients = select_highest_rates(client_rates, row_count);

  PathFinder finder(*administrator, samples);
  keep_highest(activity.contended_files, row_count,
               [](const auto& file) { return file.waiters.oldest_waiter().wait_ns(); });
  for (ClusterActivity::ContendedFile& file : activity.contended_files) {
    file.path = co_await finder.find_path(file.waiters.oldest_waiter().inode_id());
    if (file.path.empty()) file.path = "/";
  }
  // A path has up to two rows: its lookups, and the operations on its inode.
  keep_highest(files, size_t{2} * row_count, [](const auto& file) { return file.first; });
  Rates file_rates;
  for (const auto& [rate, file] : files) {
    std::string path = co_await finder.find_path(file->inode_id());
    if (path.empty() || !file->entry_name().empty()) path += "/" + file->entry_name();
    file_rates[path] += rate;
  }
  activity.files = select_highest_rates(file_rates, row_count);
  co_return activity;
}

Task<std::vector<UnsavedFile>> list_unsaved_files(Administrator* administrator,
                                                  uint32_t row_count) {
  proto::SampleActivityRequest request;
  request.set_row_count(row_count);
  request.set_lists_unsaved_files(true);
  Samples samples;
  std::ignore = co_await administrator->run_on_shards(
      [&](ShardId shard_id) { return sample_shard(administrator, shard_id, request, &samples); });
  std::vector<proto::SampleActivityResponse::UnsavedFile> rows;
  for (const auto& [shard_id, sample] : samples) {
    rows.insert(rows.end(), sample.unsaved_files().begin(), sample.unsaved_files().end());
  }
  keep_highest(rows, row_count, [](const auto& row) { return row.size(); });
  PathFinder finder(*administrator, samples);
  std::vector<UnsavedFile> files;
  for (const auto& row : rows) {
    std::string path = co_await finder.find_path(row.inode_id());
    files.push_back({std::move(path), row.client_name(), row.size()});
  }
  co_return files;
}

Task<Result<proto::InspectInodeResponse>> inspect_path(Administrator* administrator,
                                                       InodeId base_id, std::string path,
                                                       uint32_t row_count) {
  InodeId inode_id = base_id;
  uint32_t type = S_IFDIR;
  for (const std::string& name : split_path(path)) {
    if (!S_ISDIR(type)) {
      co_return make_error(ErrorCode::kNotDirectory,
                           R"(in "{}", the parent of "{}" is a file or a symbolic link)",
                           escape_bytes(path), escape_bytes(name));
    }
    proto::FindEntryRequest request;
    request.set_parent_id(inode_id);
    request.set_name(name);
    CAPFS_CO_ASSIGN_OR_RETURN(const auto response,
                              co_await administrator->call_shard<proto::FindEntryResponse>(
                                  get_shard_id(inode_id), request));
    if (!response.has_entry()) {
      co_return make_error(ErrorCode::kNotFound, R"(in "{}", "{}" has no committed entry)",
                           escape_bytes(path), escape_bytes(name));
    }
    inode_id = response.entry().inode_id();
    type = response.entry().type();
  }
  proto::InspectInodeRequest request;
  request.set_inode_id(inode_id);
  request.set_row_count(row_count);
  co_return co_await administrator->call_shard<proto::InspectInodeResponse>(get_shard_id(inode_id),
                                                                            request);
}

}  // namespace capfs
