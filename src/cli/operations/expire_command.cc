// expire

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include "base/cancellation.h"
#include "base/text.h"
#include "cli/direct_client.h"
#include "cli/operations/expiry_checks.h"
#include "cli/operations/expiry_units.h"
#include "cli/operations/tree_commands.h"
#include "protocol/file_time.h"
#include "protocol/file_use.h"
#include "rpc/access_scope.h"

namespace capfs {
namespace {

using ChangeTime = std::pair<int64_t, uint32_t>;

ChangeTime get_change_time(const proto::Attributes& inode) {
  return {inode.change_time().seconds(), inode.change_time().nanoseconds()};
}

// True if `result` means that the entry has changed, moved or gone.
bool has_changed_since_scan(const Result<void>& result) {
  return has_error(result, ErrorCode::kBusy) || has_error(result, ErrorCode::kNotFound) ||
         has_error(result, ErrorCode::kStaleInode) || has_error(result, ErrorCode::kNotDirectory);
}

bool needs_uses(const TreeOptions& options) {
  return options.counts_reads() || options.max_bytes > 0;
}

// Returns the time of the earliest use that counts. Each collection is a use of the open files, so
// --max-size keeps those also with --older-than.
int64_t get_min_use_time_ns(const TreeOptions& options, int64_t start_time_ns) {
  if (options.counts_reads()) return INT64_MIN;
  return needs_uses(options) ? start_time_ns : INT64_MAX;
}

class Expiry {
 public:
  Expiry(const TreeOptions& options, SystemEventLoop& loop, Client& client, ExpiryKey cutoff,
         int64_t min_use_time_ns)
      : options_(options),
        loop_(loop),
        client_(client),
        cutoff_(cutoff),
        min_use_time_ns_(min_use_time_ns) {}

  bool is_below_cutoff(const ScannedEntry& entry) const {
    return make_expiry_key(entry, min_use_time_ns_) < cutoff_;
  }

  // True if expire_entries() selects `entry`.
  bool is_expired(const ScannedEntry& entry) const {
    const proto::Attributes& inode = entry.attributes;
    const auto own_change = own_change_times_.find(inode.inode_id());
    if (own_change == own_change_times_.end()) {
      return (options_.counts_reads() ? has_reported_uses(inode) : !S_ISDIR(inode.mode())) &&
             is_below_cutoff(entry);
    }
    return own_change->second == get_change_time(inode) && !has_recent_use(inode);
  }

  // Ignores the change time, which a removal sets.
  bool has_recent_use(const proto::Attributes& inode) const {
    if (inode.use_time_ns() < min_use_time_ns_) return false;
    const proto::FileTime use_time = make_file_time(inode.use_time_ns());
    return std::pair(use_time.seconds(), use_time.nanoseconds()) >
           std::pair(cutoff_.seconds, cutoff_.nanoseconds);
  }

  // The files that are in the trash and not yet reported, because a use may have preceded that.
  std::vector<ScannedEntry> take_unconfirmed_files() {
    return std::exchange(unconfirmed_files_, {});
  }

  // Moves `directory` to the trash, unless its own inode has changed since the scan.
  Task<Result<void>> remove_tree(ScannedEntry directory) {
    proto::RemoveOperation operation;
    operation.set_parent_id(directory.directory_id);
    operation.set_name(directory.name);
    operation.set_is_directory(true);
    *operation.mutable_unchanged_inode() = std::move(directory.attributes);
    operation.set_trash_mode(proto::RemoveOperation::ALWAYS);
    operation.mutable_remover()->set_is_privileged(true);
    return client_.remove(std::move(operation));
  }

  // Restores the entry from the trash, and records a failure in the result.
  Task<> revert_removal(std::string path, ScannedEntry entry) {
    const Result<void> result = co_await restore_entry(std::move(entry));
    if (result) co_return;
    result_ = make_error(result.error().code,
                         "{} may have been used during its removal, and is in the trash: {}",
                         escape_bytes(path), result.error().message);
  }

  // `usage` is that of the files at or below `path`.
  void report_outcome(const std::string& path, const Result<void>& removal, const Usage& usage) {
    if (!report_removal(path, removal)) return;
    expired_usage_.file_count += usage.file_count;
    expired_usage_.stored_bytes += usage.stored_bytes;
  }

  Task<> expire_entries(std::string root_path, std::vector<ScannedEntry> entries) {
    std::map<InodeId, std::vector<const ScannedEntry*>> links_by_inode;
    for (const ScannedEntry& entry : entries) {
      if (is_expired(entry)) links_by_inode[entry.attributes.inode_id()].push_back(&entry);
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

  Task<Result<void>> restore_entry(ScannedEntry removed) {
    const std::string prefix = make_trash_prefix(removed.name);
    for (std::string after_name = prefix; after_name.starts_with(prefix);) {
      CAPFS_CO_ASSIGN_OR_RETURN(const DirectoryPage page,
                                co_await client_.read_trash(removed.directory_id, after_name));
      for (const proto::DirectoryEntry& entry : page.entries) {
        after_name = entry.name();
        if (entry.inode_id() != removed.attributes.inode_id() || !after_name.starts_with(prefix))
          continue;
        proto::TrashOperation operation;
        operation.set_action(proto::TrashOperation::RESTORE);
        operation.set_parent_id(removed.directory_id);
        operation.set_name(entry.name());
        operation.set_restored_name(removed.name);
        co_return co_await client_.change_trash(std::move(operation));
      }
      if (page.is_last_page) break;
    }
    co_return make_error(ErrorCode::kNotFound, "inode_id={} has no trash entry",
                         removed.attributes.inode_id());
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
      if (file && file->attributes.modification_time().seconds() >= cutoff_.seconds) {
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
    if (removal && needs_uses(options_) && !options_.is_dry_run && !options_.skips_trash) {
      unconfirmed_files_.push_back(*entry);
      co_return true;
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
  const int64_t min_use_time_ns_;
  Semaphore removal_slots_{loop_, kMaxConcurrentRemovalCount};
  // Of the expired inodes that still have links, after this command's last removal of one.
  std::map<InodeId, ChangeTime> own_change_times_;
  std::vector<ScannedEntry> unconfirmed_files_;
  Usage expired_usage_;
  Result<void> result_;
};

// Returns the key below which everything expires, and fills `units` if the options need them.
Result<ExpiryKey> find_cutoff(const TreeOptions& options, AdministratorSession& session,
                              ExpiryChecks& checks, ExpiryUnits& units, int64_t start_time_ns) {
  ExpiryKey cutoff;
  if (const auto age = options.minimum_age ? options.minimum_age : options.minimum_idle_time) {
    cutoff.seconds = (Duration(start_time_ns) - *age) / 1s;
  }
  if (options.max_bytes == 0 && options.unit_depth == 0) return cutoff;
  CAPFS_RETURN_IF_ERROR(
      scan_tree(session, options.path, [&](const auto&, auto entries) -> Result<void> {
        CAPFS_RETURN_IF_ERROR(checks.update_uses(entries));
        for (const ScannedEntry& entry : entries) units.add_entry(entry);
        return {};
      }));
  if (options.max_bytes == 0) return cutoff;
  // What is in use stays, also above the size.
  const proto::FileTime start_time = make_file_time(start_time_ns);
  return std::max(cutoff, std::min(units.find_size_cutoff(options.max_bytes),
                                   ExpiryKey{start_time.seconds(), start_time.nanoseconds()}));
}

// Passes to an Expiry what is still unused after the ExpiryChecks. Its calls block.
class ExpiryRunner {
 public:
  ExpiryRunner(const TreeOptions& options, AdministratorSession& session, ExpiryChecks& checks,
               SystemEventLoop& loop, Expiry& expiry)
      : options_(options), session_(session), checks_(checks), loop_(loop), expiry_(expiry) {}

  Result<void> expire_files(const std::string& root_path, std::vector<ScannedEntry> entries) {
    std::erase_if(entries, [&](const ScannedEntry& entry) { return !expiry_.is_expired(entry); });
    // No condition of a removal covers a use, so the removal follows its check closely.
    const size_t group_size = needs_uses(options_) ? kMaxFileGroupSize : entries.size();
    for (size_t begin = 0; begin < entries.size(); begin += group_size) {
      const auto selected = std::span(entries).subspan(begin);
      std::vector<ScannedEntry> group;
      std::ranges::move(selected.first(std::min(group_size, selected.size())),
                        std::back_inserter(group));
      checks_.invalidate_uses();
      CAPFS_RETURN_IF_ERROR(checks_.update_uses(group));
      run_task_and_wait(loop_, expiry_.expire_entries(root_path, std::move(group)));
      CAPFS_RETURN_IF_ERROR(confirm_file_removals(root_path));
    }
    return {};
  }

  Result<void> expire_units(const std::vector<ExpiryUnit>& units) {
    CAPFS_ASSIGN_OR_RETURN(const std::string root_path, normalize_path(options_.path));
    for (auto next = units.begin(); next != units.end();) {
      if (!S_ISDIR(next->root.attributes.mode())) {
        std::vector<ScannedEntry> files;
        for (; next != units.end() && !S_ISDIR(next->root.attributes.mode()); ++next) {
          files.push_back(next->root);
        }
        CAPFS_RETURN_IF_ERROR(expire_files(root_path, std::move(files)));
        continue;
      }
      // The trees of a group share two collections of the uses.
      checks_.invalidate_uses();
      std::vector<ScannedEntry> removed_roots;
      Result<void> result;
      const TimePoint deadline = loop_.get_time() + kMaxTreeGroupDuration;
      do {
        result = remove_unused_tree(root_path, (next++)->root, removed_roots);
      } while (result && next != units.end() && S_ISDIR(next->root.attributes.mode()) &&
               removed_roots.size() < kMaxTreeGroupSize && loop_.get_time() < deadline);
      checks_.invalidate_uses();
      for (const ScannedEntry& root : removed_roots) {
        const Result<void> confirmation = confirm_removal(root_path, root);
        if (result) result = confirmation;
      }
      CAPFS_RETURN_IF_ERROR(result);
    }
    return {};
  }

 private:
  static constexpr size_t kMaxFileGroupSize = 1024;
  static constexpr size_t kMaxTreeGroupSize = 32;
  static constexpr Duration kMaxTreeGroupDuration = 1s;

  // Fails with kBusy if one of `entries` is in use, or has a change that is not committed.
  Result<void> check_entries(std::vector<ScannedEntry>& entries) {
    const auto check_times = [&]() -> Result<void> {
      for (const ScannedEntry& entry : entries) {
        if (!expiry_.is_below_cutoff(entry)) {
          return make_error(ErrorCode::kBusy, "inode_id={} is in use", entry.attributes.inode_id());
        }
      }
      return {};
    };
    CAPFS_RETURN_IF_ERROR(check_times());
    CAPFS_RETURN_IF_ERROR(checks_.commit_changes(entries));
    CAPFS_RETURN_IF_ERROR(checks_.update_uses(entries));
    return check_times();
  }

  // As check_entries(), for everything below `root`, whose parent must still have its path. Adds
  // the files to `usage`.
  Result<void> check_tree(const std::string& root_path, const ScannedEntry& root, Usage& usage) {
    CAPFS_ASSIGN_OR_RETURN(const InodeId parent_id,
                           resolve_directory(session_, root_path + root.directory_path));
    if (parent_id != root.directory_id) {
      return make_error(ErrorCode::kBusy, "inode_id={} has moved", root.directory_id);
    }
    return scan_directory_tree(session_, root_path, root.attributes.inode_id(),
                               [&](const auto&, std::vector<ScannedEntry> entries) -> Result<void> {
                                 CAPFS_RETURN_IF_ERROR(check_entries(entries));
                                 for (const ScannedEntry& entry : entries) {
                                   if (!S_ISDIR(entry.attributes.mode()))
                                     usage.add_file(entry.attributes);
                                 }
                                 return {};
                               });
  }

  static std::string get_path(const std::string& root_path, const ScannedEntry& entry) {
    return root_path + entry.directory_path + "/" + entry.name;
  }

  // The first scan may be long ago. A removal that needs confirm_removal() goes to `removed_roots`.
  Result<void> remove_unused_tree(const std::string& root_path, const ScannedEntry& root,
                                  std::vector<ScannedEntry>& removed_roots) {
    std::vector<ScannedEntry> current{root};
    Usage usage;
    CAPFS_RETURN_IF_ERROR(checks_.reread_entries(current));
    Result<void> check = check_entries(current);
    if (current.empty()) return {};
    if (check) check = check_tree(root_path, root, usage);
    if (has_changed_since_scan(check)) return {};
    CAPFS_RETURN_IF_ERROR(check);
    Result<void> removal;
    if (!options_.is_dry_run) removal = run_task_and_wait(loop_, expiry_.remove_tree(current[0]));
    if (removal && !options_.is_dry_run) {
      removed_roots.push_back(root);
    } else {
      expiry_.report_outcome(get_path(root_path, root), removal, usage);
    }
    return {};
  }

  // Restores the removed files that were used between their check and their removal.
  Result<void> confirm_file_removals(const std::string& root_path) {
    const std::vector<ScannedEntry> files = expiry_.take_unconfirmed_files();
    std::vector<ScannedEntry> current = files;
    checks_.invalidate_uses();
    Result<void> check = checks_.update_uses(current, /*includes_trashed=*/true);
    std::set<InodeId> used_ids;
    for (const ScannedEntry& entry : current) {
      if (expiry_.has_recent_use(entry.attributes)) used_ids.insert(entry.attributes.inode_id());
    }
    for (const ScannedEntry& file : files) {
      if (!check || used_ids.contains(file.attributes.inode_id())) {
        run_task_and_wait(loop_, expiry_.revert_removal(get_path(root_path, file), file));
        continue;
      }
      Usage usage;
      usage.add_file(file.attributes);
      expiry_.report_outcome(get_path(root_path, file), {}, usage);
    }
    return check;
  }

  // A scan is not atomic, and a removal checks only the root. So the tree is scanned again in the
  // trash, and restored unless it is certain that nothing in it was used before its removal.
  Result<void> confirm_removal(const std::string& root_path, const ScannedEntry& root) {
    Usage usage;
    const Result<void> check = check_tree(root_path, root, usage);
    if (check) {
      expiry_.report_outcome(get_path(root_path, root), {}, usage);
      return {};
    }
    run_task_and_wait(loop_, expiry_.revert_removal(get_path(root_path, root), root));
    return has_changed_since_scan(check) ? Result<void>() : check;
  }

  const TreeOptions& options_;
  AdministratorSession& session_;
  ExpiryChecks& checks_;
  SystemEventLoop& loop_;
  Expiry& expiry_;
};

}  // namespace

Result<void> run_expire(const TreeOptions& options) {
  if (options.minimum_age && options.minimum_idle_time) {
    return make_error(ErrorCode::kInvalidArgument, "--older-than and --unused-for are both given");
  }
  if (options.skips_trash && options.unit_depth > 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--unit-depth always uses the trash; run `capfs trash purge` afterwards");
  }
  CAPFS_ASSIGN_OR_RETURN(const auto session, AdministratorSession::open(options.administrator));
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
  const absl::Cleanup stop_client = [&] {
    std::ignore = run_task_and_wait(loop, client->get_client().shut_down());  // It wrote no data.
    runtime->stop_loops();
  };

  ExpiryChecks checks(*session, loop, client->get_client(), needs_uses(options),
                      options.administrator.timeout);
  int64_t start_time_ns = session->get_caller().get_loop().get_wall_time_ns();
  if (options.max_bytes > 0) {
    CAPFS_ASSIGN_OR_RETURN(start_time_ns, session->run(checks.read_start_time_ns()));
  }
  const int64_t min_use_time_ns = get_min_use_time_ns(options, start_time_ns);
  ExpiryUnits units(options.unit_depth, min_use_time_ns);
  CAPFS_ASSIGN_OR_RETURN(const ExpiryKey cutoff,
                         find_cutoff(options, *session, checks, units, start_time_ns));
  Expiry expiry(options, loop, client->get_client(), cutoff, min_use_time_ns);
  ExpiryRunner runner(options, *session, checks, loop, expiry);
  const Result<void> result =
      options.unit_depth > 0 ? runner.expire_units(units.list_units_below(cutoff))
                             : scan_tree(*session, options.path,
                                         std::bind_front(&ExpiryRunner::expire_files, &runner));
  std::fflush(stdout);
  fmt::print(stderr, "{} {} files with {}.\n", options.is_dry_run ? "Would remove" : "Removed",
             expiry.get_expired_usage().file_count,
             format_bytes(expiry.get_expired_usage().stored_bytes));
  return result ? expiry.get_result() : result;
}

}  // namespace capfs
