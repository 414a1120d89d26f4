// usage, expire

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/cancellation.h"
#include "base/text.h"
#include "cli/commands.h"
#include "cli/direct_client.h"
#include "cli/operations/administrator_session.h"
#include "cli/operations/expiry_units.h"
#include "protocol/access.pb.h"
#include "protocol/trash.h"
#include "rpc/access_scope.h"

namespace capfs {
namespace {

struct TreeOptions {
  bool counts_reads() const { return !minimum_age; }

  AdministratorOptions administrator;
  std::string path;
  bool is_json = false;
  uint32_t depth = 1;
  std::optional<Duration> minimum_age;
  std::optional<Duration> minimum_idle_time;
  uint64_t max_bytes = 0;  // 0 means no limit.
  uint32_t unit_depth = 0;
  bool is_dry_run = false;
  bool skips_trash = false;
};

struct Usage {
  // A file with several links counts once in total.
  void add_file(const proto::Attributes& inode) {
    ++file_count;
    size_bytes += inode.size() / count_visible_links(inode);
    stored_bytes += inode.allocated_bytes() / count_visible_links(inode);
  }

  uint64_t file_count = 0;
  uint64_t size_bytes = 0;
  uint64_t stored_bytes = 0;
};

// `root_path` is "" for the root of the file system.
using BatchVisitor =
    std::function<Result<void>(const std::string& root_path, std::vector<ScannedEntry> entries)>;

Result<void> scan_tree(AdministratorSession& session, const std::string& path,
                       const BatchVisitor& visit_batch) {
  Administrator& administrator = session.get_administrator();
  proto::ResolveDirectoryRequest request;
  CAPFS_ASSIGN_OR_RETURN(*request.mutable_path(), normalize_path(path));
  CAPFS_ASSIGN_OR_RETURN(const auto root,
                         session.run(administrator.call_shard<proto::ResolveDirectoryResponse>(
                             kRootShardId, request)));
  for (TreeScan scan(administrator, root.inode_id()); !scan.is_finished();) {
    CAPFS_ASSIGN_OR_RETURN(std::vector<ScannedEntry> entries, session.run(scan.read_entries()));
    CAPFS_RETURN_IF_ERROR(visit_batch(request.path(), std::move(entries)));
  }
  return {};
}

// Adds `entry` to each directory above it that is at most `max_depth` below `root_path`.
void add_usage(const std::string& root_path, const ScannedEntry& entry, uint32_t max_depth,
               std::map<std::string, Usage>& usages) {
  const bool is_directory = S_ISDIR(entry.attributes.mode());
  const std::string path = entry.directory_path + (is_directory ? "/" + entry.name : "") + "/";
  size_t end = 0;
  for (uint32_t depth = 0; depth <= max_depth && end != std::string::npos; ++depth) {
    Usage& usage = usages[root_path + path.substr(0, end)];
    if (!is_directory) usage.add_file(entry.attributes);
    end = path.find('/', end + 1);
  }
}

Result<void> run_usage(const TreeOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options.administrator));
  std::map<std::string, Usage> usages;
  CAPFS_RETURN_IF_ERROR(
      scan_tree(*session, options.path, [&](const std::string& root_path, const auto& entries) {
        usages.try_emplace(root_path);
        for (const ScannedEntry& entry : entries)
          add_usage(root_path, entry, options.depth, usages);
        return Result<void>();
      }));
  nlohmann::ordered_json rows = nlohmann::ordered_json::array();
  if (!options.is_json) fmt::print("{:>12} {:>12} {:>12}  Directory\n", "Stored", "Size", "Files");
  for (const auto& [path, usage] : usages) {
    const std::string name = path.empty() ? "/" : escape_bytes(path);
    if (options.is_json) {
      rows.push_back({{"path", name},
                      {"stored_bytes", usage.stored_bytes},
                      {"size_bytes", usage.size_bytes},
                      {"file_count", usage.file_count}});
    } else {
      fmt::print("{:>12} {:>12} {:>12}  {}\n", format_bytes(usage.stored_bytes),
                 format_bytes(usage.size_bytes), usage.file_count, name);
    }
  }
  if (options.is_json) fmt::print("{}\n", rows.dump(2));
  return {};
}

using ChangeTime = std::pair<int64_t, uint32_t>;

ChangeTime get_change_time(const proto::Attributes& inode) {
  return {inode.change_time().seconds(), inode.change_time().nanoseconds()};
}

// True if `result` means that the entry has changed, moved or gone.
bool has_changed_since_scan(const Result<void>& result) {
  return has_error(result, ErrorCode::kBusy) || has_error(result, ErrorCode::kNotFound) ||
         has_error(result, ErrorCode::kStaleInode) || has_error(result, ErrorCode::kNotDirectory);
}

class Expiry {
 public:
  Expiry(const TreeOptions& options, SystemEventLoop& loop, Client& client, ExpiryKey cutoff)
      : options_(options), loop_(loop), client_(client), cutoff_(cutoff) {}

  bool is_below_cutoff(const proto::Attributes& inode) const {
    return make_expiry_key(inode, options_.counts_reads()) < cutoff_;
  }

  // `usage` is that of the files below `directory`.
  Task<> expire_tree(std::string path, ScannedEntry directory, Usage usage) {
    proto::RemoveOperation operation;
    operation.set_parent_id(directory.directory_id);
    operation.set_name(directory.name);
    operation.set_is_directory(true);
    operation.set_expected_inode_id(directory.attributes.inode_id());
    operation.set_trash_mode(proto::RemoveOperation::ALWAYS);
    operation.mutable_remover()->set_is_privileged(true);
    Result<void> removal;
    if (!options_.is_dry_run) removal = co_await client_.remove(std::move(operation));
    if (!report_removal(path, removal)) co_return;
    expired_usage_.file_count += usage.file_count;
    expired_usage_.stored_bytes += usage.stored_bytes;
  }

  Task<> expire_entries(std::string root_path, std::vector<ScannedEntry> entries) {
    std::map<InodeId, std::vector<const ScannedEntry*>> links_by_inode;
    for (const ScannedEntry& entry : entries) {
      if (is_expired(entry.attributes))
        links_by_inode[entry.attributes.inode_id()].push_back(&entry);
    }
    std::vector<Task<>> removals;
    removals.reserve(links_by_inode.size());
    for (auto& [inode_id, links] : links_by_inode)
      removals.push_back(expire_links(&root_path, std::move(links)));
    co_await wait_for_all(loop_, std::move(removals));
  }

  // The last error. One that concerns a file does not end the scan.
  const Result<void>& get_result() const { return result_; }
  const Usage& get_expired_usage() const { return expired_usage_; }

 private:
  // A removal can be a transaction, of which a shard runs a limited number for all clients.
  static constexpr uint64_t kMaxConcurrentRemovalCount = 256;
  static constexpr Duration kWriteCheckInterval = 2s;

  bool is_expired(const proto::Attributes& inode) const {
    const auto own_change = own_change_times_.find(inode.inode_id());
    if (own_change != own_change_times_.end()) return own_change->second == get_change_time(inode);
    return !S_ISDIR(inode.mode()) && is_below_cutoff(inode);
  }

  // `links` name one inode, whose change time each removal sets.
  Task<> expire_links(const std::string* root_path, std::vector<const ScannedEntry*> links) {
    const Semaphore::Permit permit = co_await removal_slots_.acquire();
    std::optional<proto::Attributes> inode = links.front()->attributes;
    for (const ScannedEntry* link : links) {
      if (!inode) co_return;
      if (!co_await expire_entry(*root_path, link, *inode) || options_.is_dry_run) continue;
      own_change_times_.erase(inode->inode_id());
      inode = co_await read_unlinked_inode(*inode);
      if (inode) own_change_times_[inode->inode_id()] = get_change_time(*inode);
    }
  }

  // Returns nothing if the inode has no link left, or has changed in more than the loss of one.
  Task<std::optional<proto::Attributes>> read_unlinked_inode(proto::Attributes previous) {
    if (count_visible_links(previous) == 1) co_return std::nullopt;
    const auto result = co_await client_.get_attributes(previous.inode_id());
    if (!result && !has_error(result, ErrorCode::kStaleInode))
      result_ = tl::unexpected(result.error());
    const auto get_state = [](const proto::Attributes& inode) {
      return std::tuple(inode.data_version(), inode.mode(), inode.uid(), inode.gid(),
                        inode.modification_time().SerializeAsString());
    };
    if (!result || count_visible_links(result->attributes) != count_visible_links(previous) - 1 ||
        get_state(result->attributes) != get_state(previous)) {
      co_return std::nullopt;
    }
    co_return result->attributes;
  }

  // A removal waits for the buffered writes of its file, which may wait for the space that this
  // command frees. Such a file has changed anyway, so the result is then kBusy.
  Task<Result<void>> remove_unless_written(proto::RemoveOperation operation) {
    const InodeId inode_id = operation.unchanged_inode().inode_id();
    Cancellation cancellation;
    const Promise<Result<void>> outcome(loop_);
    TaskScope tasks;
    tasks.spawn(run_removal(std::move(operation), &cancellation, outcome));
    while (true) {
      if (std::optional<Result<void>> result = co_await outcome.wait_for(kWriteCheckInterval)) {
        if (!has_error(*result, ErrorCode::kInterrupted)) co_return *std::move(result);
        co_return make_error(ErrorCode::kBusy, "inode_id={} has buffered writes", inode_id);
      }
      // This asks the writer without a revoke.
      const auto file = co_await client_.get_attributes(inode_id);
      if (file && file->attributes.modification_time().seconds() >= std::get<0>(cutoff_)) {
        cancellation.request_cancellation();
      }
    }
  }

  Task<> run_removal(proto::RemoveOperation operation, Cancellation* cancellation,
                     Promise<Result<void>> outcome) {
    Task<Result<void>> removal = client_.remove(std::move(operation));
    removal.set_cancellation(cancellation);
    outcome.set_value(co_await removal);
  }

  // Returns whether it has removed the entry.
  Task<bool> expire_entry(std::string root_path, const ScannedEntry* entry,
                          proto::Attributes inode) {
    const std::string path = root_path + entry->directory_path + "/" + entry->name;
    Result<void> removal;
    if (!options_.is_dry_run) {
      proto::RemoveOperation operation;
      operation.set_parent_id(entry->directory_id);
      operation.set_name(entry->name);
      operation.set_required_path(root_path);
      operation.set_trash_mode(options_.skips_trash ? proto::RemoveOperation::NEVER
                                                    : proto::RemoveOperation::ALWAYS);
      *operation.mutable_unchanged_inode() = std::move(inode);
      removal = co_await remove_unless_written(std::move(operation));
    }
    if (!report_removal(path, removal)) co_return false;
    expired_usage_.add_file(entry->attributes);
    co_return true;
  }

  // Returns whether `removal` has succeeded.
  bool report_removal(const std::string& path, const Result<void>& removal) {
    if (removal) {
      // This thread must not throw. The command fails at its end if the stream has an error.
      std::fputs((escape_bytes(path) + "\n").c_str(), stdout);
    } else if (!has_changed_since_scan(removal)) {
      result_ = make_error(removal.error().code, "remove {}: {}", escape_bytes(path),
                           removal.error().message);
    }
    return removal.has_value();
  }

  const TreeOptions& options_;
  SystemEventLoop& loop_;
  Client& client_;
  const ExpiryKey cutoff_;
  Semaphore removal_slots_{loop_, kMaxConcurrentRemovalCount};
  // Of the expired inodes that still have links, after this command's last removal of one.
  std::map<InodeId, ChangeTime> own_change_times_;
  Usage expired_usage_;
  Result<void> result_;
};

// Returns the key below which everything expires, and fills `units` if the options need them.
Result<ExpiryKey> find_cutoff(const TreeOptions& options, AdministratorSession& session,
                              ExpiryUnits& units) {
  // The reports of the last reads arrive meanwhile, unless the cluster has hundreds of clients.
  constexpr Duration kUseReportDelay = 1s;
  ExpiryKey cutoff(INT64_MIN, 0, 0);
  if (const auto age = options.minimum_age ? options.minimum_age : options.minimum_idle_time) {
    const Duration now(session.get_caller().get_loop().get_wall_time_ns());
    cutoff = {(now - *age) / 1s, 0, 0};
  }
  if (options.counts_reads()) std::this_thread::sleep_for(kUseReportDelay);
  if (options.max_bytes == 0 && options.unit_depth == 0) return cutoff;
  CAPFS_RETURN_IF_ERROR(scan_tree(session, options.path, [&](const auto&, const auto& entries) {
    for (const ScannedEntry& entry : entries) units.add_entry(entry);
    return Result<void>();
  }));
  if (options.max_bytes == 0) return cutoff;
  return std::max(cutoff, units.find_size_cutoff(options.max_bytes));
}

Result<void> expire_units(const TreeOptions& options, AdministratorSession& session,
                          const std::vector<ExpiryUnit>& units, SystemEventLoop& loop,
                          Expiry& expiry) {
  CAPFS_ASSIGN_OR_RETURN(const std::string root_path, normalize_path(options.path));
  for (const ExpiryUnit& unit : units) {
    if (!S_ISDIR(unit.root.attributes.mode())) {
      run_task_and_wait(loop, expiry.expire_entries(root_path, {unit.root}));
      continue;
    }
    // The first scan may be long ago.
    const std::string path = root_path + unit.root.directory_path + "/" + unit.root.name;
    Usage usage;
    const Result<void> scan =
        scan_tree(session, path, [&](const auto&, const auto& entries) -> Result<void> {
          for (const ScannedEntry& entry : entries) {
            if (!expiry.is_below_cutoff(entry.attributes))
              return make_error(ErrorCode::kBusy, "in use");
            if (!S_ISDIR(entry.attributes.mode())) usage.add_file(entry.attributes);
          }
          return {};
        });
    if (has_changed_since_scan(scan)) continue;
    CAPFS_RETURN_IF_ERROR(scan);
    run_task_and_wait(loop, expiry.expire_tree(path, unit.root, usage));
  }
  return {};
}

Result<void> run_expire(const TreeOptions& options) {
  if (options.minimum_age && options.minimum_idle_time) {
    return make_error(ErrorCode::kInvalidArgument, "--older-than and --unused-for are both given");
  }
  if (options.skips_trash && options.unit_depth > 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--unit-depth always uses the trash; run `capfs trash purge` afterwards");
  }
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options.administrator));
  ExpiryUnits units(options.unit_depth, options.counts_reads());
  CAPFS_ASSIGN_OR_RETURN(const ExpiryKey cutoff, find_cutoff(options, *session, units));
  CAPFS_ASSIGN_OR_RETURN(const std::filesystem::path cache_directory, create_temporary_directory());
  const absl::Cleanup remove_cache = [&] {
    std::error_code ignored_error;
    std::filesystem::remove_all(cache_directory, ignored_error);
  };
  CAPFS_ASSIGN_OR_RETURN(const auto runtime,
                         ProcessRuntime::create(options.administrator.access, Role::kAdministrator,
                                                kAdministratorName));
  CAPFS_ASSIGN_OR_RETURN(const NetworkLoop* network, runtime->add_loop("client"));
  CAPFS_ASSIGN_OR_RETURN(
      const auto client,
      DirectClient::create(
          *runtime, *network, cache_directory,
          {.client_name = "expire", .disk_cache_bytes = 0, .peer_mode = PeerMode::kOff}));
  SystemEventLoop& loop = *network->loop;
  runtime->start_loops();

  Expiry expiry(options, loop, client->get_client(), cutoff);
  const Result<void> result =
      options.unit_depth > 0
          ? expire_units(options, *session, units.list_units_below(cutoff), loop, expiry)
          : scan_tree(*session, options.path, [&](const std::string& root_path, auto entries) {
              run_task_and_wait(loop, expiry.expire_entries(root_path, std::move(entries)));
              return Result<void>();
            });
  std::ignore = run_task_and_wait(loop, client->get_client().shut_down());  // It wrote no data.
  runtime->stop_loops();
  std::fflush(stdout);
  fmt::print(stderr, "{} {} files with {}.\n", options.is_dry_run ? "Would remove" : "Removed",
             expiry.get_expired_usage().file_count,
             format_bytes(expiry.get_expired_usage().stored_bytes));
  return result ? expiry.get_result() : result;
}

TreeOptions& add_tree_options(Command command, Result<void> (*run)(const TreeOptions&)) {
  TreeOptions& options = command.set_action(run);
  command.add_text({"PATH", "A directory, from the root of the file system", /*is_required=*/true},
                   options.path);
  add_administrator_options(command, options.administrator);
  return options;
}

}  // namespace

void add_tree_commands(Command parent) {
  Command usage = parent.add_subcommand("usage", "Report the files and bytes of each directory");
  TreeOptions& usage_options = add_tree_options(usage, run_usage);
  usage.add_count({"--depth", "Levels of subdirectories to report"}, usage_options.depth, 0, 1000);
  usage.add_flag({"--json", "Print a JSON array"}, usage_options.is_json);

  Command expire =
      parent.add_subcommand("expire", "Remove the files below a directory that are old or unused");
  TreeOptions& expire_options = add_tree_options(expire, run_expire);
  expire.add_duration({"--older-than", "Since the file's last change"}, expire_options.minimum_age);
  expire.add_duration({"--unused-for", "Since the file's last change, open or read"},
                      expire_options.minimum_idle_time);
  expire.add_size({"--max-size", "Also remove the least recently used, until this much is left"},
                  expire_options.max_bytes, /*minimum=*/1);
  expire.add_count({"--unit-depth", "Remove only whole subtrees that begin this far below PATH"},
                   expire_options.unit_depth, 0, 1000);
  expire.require_any_option({"--older-than", "--unused-for", "--max-size"});
  expire.add_flag({"--dry-run", "Only list the files"}, expire_options.is_dry_run);
  expire.add_flag({"--no-trash", "Free the space at once"}, expire_options.skips_trash);
}

}  // namespace capfs
