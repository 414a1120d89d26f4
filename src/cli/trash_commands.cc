// remove, trash

#include <fmt/chrono.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/trash_directory.h"
#include "protocol/entry_name.h"
#include "protocol/trash.h"

namespace capfs {
namespace {

using Path = std::filesystem::path;
using Entries = std::vector<proto::DirectoryEntry>;
using proto::TrashRecord;

struct TrashOptions {
  Path path;
  bool is_json = false;
  std::string id;
  std::string restored_name;
  std::optional<Duration> window;
};

// Some trash entries of one directory.
struct EntryGroup {
  Path directory_path;
  Entries entries;
};

// What the trash has for a path.
struct Selection {
  Path path;
  // The former versions of `path` or, if its directory is missing, of its topmost missing ancestor.
  EntryGroup versions;
  bool has_missing_parent = false;
  std::vector<EntryGroup> descendants;  // If `path` is a directory.
};

std::string quote_path(const Path& path) {
  return fmt::format("\"{}\"", escape_bytes(path.native()));
}

Path get_original_path(const EntryGroup& group, const proto::DirectoryEntry& entry) {
  return group.directory_path / get_original_name(entry.name());
}

std::string get_id(const proto::DirectoryEntry& entry) {
  return entry.name().substr(entry.name().size() - kTrashTimeLength);
}

bool is_absent(const Path& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) != 0 && errno == ENOENT;
}

// The result has a parent, and no trailing slash unless it is the root.
Result<Path> normalize_argument(Path path) {
  if (path.empty()) return make_error(ErrorCode::kInvalidArgument, "PATH is empty");
  if (!path.has_filename()) path = path.parent_path();
  return path.has_parent_path() ? path : "." / path;
}

Result<Entries> list_versions(const Path& path) {
  CAPFS_ASSIGN_OR_RETURN(const auto parent, TrashDirectory::open(path.parent_path()));
  return parent.list_entries(path.filename().native());
}

Result<Selection> select_entries(const Path& argument) {
  Selection selection;
  CAPFS_ASSIGN_OR_RETURN(selection.path, normalize_argument(argument));
  Path missing_path = selection.path;
  for (; is_absent(missing_path.parent_path()); selection.has_missing_parent = true) {
    CAPFS_ASSIGN_OR_RETURN(missing_path, normalize_argument(missing_path.parent_path()));
    if (missing_path.filename() == ".") return make_system_error(ENOENT, quote_path(argument));
  }
  selection.versions.directory_path = missing_path.parent_path();
  const Result<Entries> versions = list_versions(missing_path);
  selection.versions.entries = versions.value_or(Entries());
  std::error_code ignored_error;
  if (!std::filesystem::is_directory(std::filesystem::symlink_status(argument, ignored_error))) {
    CAPFS_RETURN_IF_ERROR(versions);
    return selection;
  }
  // The parent of a directory may be unreadable, or on another file system.
  CAPFS_RETURN_IF_ERROR(
      visit_trash_directories(selection.path, [&](const TrashDirectory& directory) -> Result<void> {
        CAPFS_ASSIGN_OR_RETURN(Entries entries, directory.list_entries(std::nullopt));
        if (!entries.empty()) selection.descendants.emplace_back(directory.get_path(), entries);
        return {};
      }));
  return selection;
}

// Fails unless the selection has an entry at or below its path.
Result<void> check_selection(const Selection& selection) {
  if (selection.versions.entries.empty() && selection.descendants.empty()) {
    return make_error(ErrorCode::kNotFound, "the trash has nothing of this user for {}",
                      quote_path(selection.path));
  }
  if (!selection.has_missing_parent) return {};
  return make_error(
      ErrorCode::kNotFound, "{} is below {}, which is in the trash; name that directory",
      quote_path(selection.path),
      quote_path(get_original_path(selection.versions, selection.versions.entries.back())));
}

std::vector<EntryGroup> list_groups(Selection selection) {
  selection.descendants.insert(selection.descendants.begin(), std::move(selection.versions));
  return std::move(selection.descendants);
}

Result<void> run_remove(const TrashOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const Path path, normalize_argument(options.path));
  CAPFS_RETURN_IF_ERROR(validate_name(path.filename().native()));
  if (std::error_code ignored_error;
      !options.path.has_filename() &&
      !std::filesystem::is_directory(std::filesystem::symlink_status(path, ignored_error)) &&
      !is_absent(path)) {
    return make_system_error(ENOTDIR, "remove " + quote_path(options.path));
  }
  CAPFS_ASSIGN_OR_RETURN(const TrashDirectory parent, TrashDirectory::open(path.parent_path()));
  return parent.remove_entry(path.filename());
}

std::string format_time(uint64_t time_ns) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<time_t>(Duration(time_ns) / 1s)));
}

// Returns the time of the expiry, or else the state.
std::string format_expiry(const TrashRecord& record) {
  if (record.state() == TrashRecord::REFUSED) return "refused";
  return record.expiry_ns() == 0 ? "purging" : format_time(record.expiry_ns());
}

Result<void> run_list(const TrashOptions& options) {
  constexpr std::string_view kRowFormat = "{:<16}  {:<20}  {:<20}  {:>10}  {}\n";
  CAPFS_ASSIGN_OR_RETURN(Selection selection, select_entries(options.path));
  nlohmann::ordered_json rows = nlohmann::ordered_json::array();
  if (!options.is_json) fmt::print(kRowFormat, "ID", "Removed", "Expires", "User", "Path");
  for (const EntryGroup& group : list_groups(std::move(selection))) {
    for (const proto::DirectoryEntry& entry : group.entries) {
      const std::string path = escape_bytes(get_original_path(group, entry).native());
      const std::string removal_time = format_time(get_removal_time_ns(entry.name()));
      const TrashRecord& record = entry.trash();
      if (options.is_json) {
        rows.push_back({{"id", get_id(entry)},
                        {"path", path},
                        {"is_directory", S_ISDIR(entry.type())},
                        {"removed", removal_time},
                        {"expires", format_expiry(record)},
                        {"uid", record.remover().uid()}});
      } else {
        fmt::print(kRowFormat, get_id(entry), removal_time, format_expiry(record),
                   record.remover().uid(), path + (S_ISDIR(entry.type()) ? "/" : ""));
      }
    }
  }
  if (options.is_json) fmt::print("{}\n", rows.dump(2));
  return {};
}

proto::TrashCommand::Restore make_restore(const proto::DirectoryEntry& entry,
                                          std::string_view name) {
  proto::TrashCommand::Restore restore;
  restore.set_trash_name(entry.name());
  restore.set_restored_name(std::string(name));
  return restore;
}

// Returns a command without entries.
proto::TrashCommand::Restores make_restores(uint64_t last_removal_ns, const TrashOptions& options) {
  const Duration window = options.window.value_or(std::chrono::hours(1));
  proto::TrashCommand::Restores restores;
  restores.set_earliest_removal_ns(last_removal_ns -
                                   std::min<uint64_t>(last_removal_ns, window.count()));
  restores.set_includes_other_processes(options.window.has_value());
  return restores;
}

Result<void> restore_version(const Selection& selection, const TrashOptions& options,
                             proto::TrashCommandResult& totals) {
  const EntryGroup& versions = selection.versions;
  const auto entry = std::find_if(
      versions.entries.rbegin(), versions.entries.rend(),
      [&](const auto& version) { return options.id.empty() || get_id(version) == options.id; });
  if (entry == versions.entries.rend()) {
    return make_error(ErrorCode::kNotFound, "the trash has no such version of {}",
                      quote_path(selection.path));
  }
  if (entry->trash().state() == TrashRecord::PURGING) {
    return make_error(ErrorCode::kNotFound, "{} is being purged", quote_path(selection.path));
  }
  const std::string name =
      options.restored_name.empty() ? selection.path.filename().native() : options.restored_name;
  CAPFS_RETURN_IF_ERROR(validate_name(name));
  if (!is_absent(versions.directory_path / name)) {
    return make_error(ErrorCode::kAlreadyExists, "{} already exists; move it, or use --as NAME",
                      quote_path(versions.directory_path / name));
  }
  CAPFS_ASSIGN_OR_RETURN(const auto parent, TrashDirectory::open(versions.directory_path));
  proto::TrashCommand::Restores restores =
      make_restores(get_removal_time_ns(entry->name()), options);
  *restores.add_entries() = make_restore(*entry, name);
  return parent.restore_entries(restores, totals);
}

// Restores the newest version of each absent name, by default only of those that the last removing
// process took.
Result<void> restore_descendants(const Selection& selection, const TrashOptions& options,
                                 proto::TrashCommandResult& totals) {
  std::pair<uint64_t, uint64_t> last_removal;  // Its time and its process key.
  std::vector<EntryGroup> groups;
  for (const EntryGroup& group : selection.descendants) {
    Entries& newest_entries = groups.emplace_back(group.directory_path).entries;
    std::set<std::string_view> names;
    for (auto entry = group.entries.rbegin(); entry != group.entries.rend(); ++entry) {
      if (names.insert(get_original_name(entry->name())).second && !entry->trash().was_replaced() &&
          entry->trash().state() != TrashRecord::PURGING &&
          is_absent(get_original_path(group, *entry))) {
        newest_entries.push_back(*entry);
        // A program may have removed its journal after the removal that is to be undone.
        if (is_temporary_file(*entry) && !options.window) continue;
        last_removal = std::max(last_removal,
                                {get_removal_time_ns(entry->name()), entry->trash().process_key()});
      }
    }
  }
  const auto [last_removal_ns, process_key] = last_removal;
  const proto::TrashCommand::Restores period = make_restores(last_removal_ns, options);
  for (const EntryGroup& group : groups) {
    proto::TrashCommand::Restores restores = period;
    for (const proto::DirectoryEntry& entry : group.entries) {
      if (get_removal_time_ns(entry.name()) < restores.earliest_removal_ns()) continue;
      if (restores.includes_other_processes() || is_same_removal(entry, process_key)) {
        *restores.add_entries() = make_restore(entry, get_original_name(entry.name()));
      } else {
        totals.set_skipped_count(totals.skipped_count() + 1);
      }
    }
    CAPFS_ASSIGN_OR_RETURN(const auto directory, TrashDirectory::open(group.directory_path));
    CAPFS_RETURN_IF_ERROR(directory.restore_entries(restores, totals));
  }
  if (totals.restored_count() > 0 || !totals.entries().empty()) return {};
  if (totals.skipped_count() > 0) {
    return make_error(ErrorCode::kNotFound,
                      "the trash has only temporary files below {}, such as journals; to restore "
                      "one, name its path",
                      quote_path(selection.path));
  }
  return make_error(ErrorCode::kNotFound, "the trash has no absent name below {}",
                    quote_path(selection.path));
}

Result<void> run_restore(const TrashOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const Selection selection, select_entries(options.path));
  CAPFS_RETURN_IF_ERROR(check_selection(selection));
  const bool restores_descendants =
      !selection.descendants.empty() && options.id.empty() && options.restored_name.empty();
  proto::TrashCommandResult totals;
  CAPFS_RETURN_IF_ERROR(restores_descendants ? restore_descendants(selection, options, totals)
                                             : restore_version(selection, options, totals));
  fmt::print(stderr, "Restored {} trash entries.\n", totals.restored_count());
  if (totals.skipped_count() > 0) {
    fmt::print(stderr,
               "Temporary files and entries of other removals stay in the trash: {}. To restore "
               "them too, repeat the command with --within 1h.\n",
               totals.skipped_count());
  }
  if (totals.entries().empty()) return {};
  for (const proto::DirectoryEntry& refused : totals.entries()) {
    fmt::print(stderr, "capfs: cannot restore {}: Permission denied\n", quote_path(refused.name()));
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "the refused entries stay in the trash, and `capfs trash list` shows them all; "
                    "restore them on a mount whose certificate has no restriction");
}

// Returns the entries of `group` that the servers have refused to purge.
Result<Entries> wait_for_purge(const EntryGroup& group) {
  constexpr Duration kPollInterval = 100ms;
  std::set<std::string> trash_names;
  for (const proto::DirectoryEntry& entry : group.entries) trash_names.insert(entry.name());
  std::optional<std::string> common_name(get_original_name(group.entries.front().name()));
  if (common_name != get_original_name(group.entries.back().name())) common_name.reset();
  CAPFS_ASSIGN_OR_RETURN(const auto directory, TrashDirectory::open(group.directory_path));
  while (true) {
    CAPFS_ASSIGN_OR_RETURN(Entries entries, directory.list_entries(common_name));
    std::erase_if(entries, [&](const auto& entry) { return !trash_names.contains(entry.name()); });
    if (std::ranges::all_of(entries, [](const proto::DirectoryEntry& entry) {
          return entry.trash().state() == TrashRecord::REFUSED;
        })) {
      return entries;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Result<void> run_purge(const TrashOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(Selection selection, select_entries(options.path));
  CAPFS_RETURN_IF_ERROR(check_selection(selection));
  std::vector<EntryGroup> groups = list_groups(std::move(selection));
  std::erase_if(groups, [](const EntryGroup& group) { return group.entries.empty(); });
  for (const EntryGroup& group : groups) {
    CAPFS_ASSIGN_OR_RETURN(const auto directory, TrashDirectory::open(group.directory_path));
    CAPFS_RETURN_IF_ERROR(directory.expire_entries(group.entries));
  }
  size_t refused_count = 0;
  for (const EntryGroup& group : groups) {
    CAPFS_ASSIGN_OR_RETURN(const Entries refused_entries, wait_for_purge(group));
    for (const proto::DirectoryEntry& entry : refused_entries) {
      fmt::print(stderr, "capfs: {} has entries that uid={} has no permission to remove\n",
                 quote_path(get_original_path(group, entry)), geteuid());
    }
    refused_count += refused_entries.size();
  }
  if (refused_count == 0) return {};
  return make_error(ErrorCode::kPermissionDenied, "trees that remain intact in the trash: {}",
                    refused_count);
}

TrashOptions& add_path_option(Command command, Result<void> (*run)(const TrashOptions&),
                              const std::string& help) {
  TrashOptions& options = command.set_action(run);
  command.add_path({"PATH", help, /*is_required=*/true}, options.path);
  return options;
}

}  // namespace

void add_trash_commands(Command parent) {
  add_path_option(parent.add_subcommand("remove", "Move a file or a tree to the trash"), run_remove,
                  "A path on a mount");
  const std::string help = "Where the entry was, or a directory above it";
  Command trash = parent.add_subcommand("trash", "List, restore or purge removed entries");

  Command list = trash.add_subcommand("list", "Print the trash entries at and below a path");
  list.add_flag({"--json", "Print a JSON array"}, add_path_option(list, run_list, help).is_json);

  Command restore = trash.add_subcommand("restore", "Undo the last removal of a path");
  TrashOptions& options = add_path_option(restore, run_restore, help);
  restore.add_text({"--id", "The version to restore, from `trash list`"}, options.id);
  restore.add_text({"--as", "Another name in the same directory"}, options.restored_name);
  restore.add_duration({"--within", "Undo all processes' removals of this period before the last"},
                       options.window);

  add_path_option(trash.add_subcommand("purge", "Delete the trash entries at and below a path"),
                  run_purge, help);
}

}  // namespace capfs
