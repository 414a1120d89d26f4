#include "cli/trash_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/text.h"
#include "cli/directory_walk.h"
#include "fuse/control.h"
#include "fuse/control_messages.h"
#include "protocol/trash.h"

namespace capfs {
namespace {

// With this many names, a command fits into one ioctl().
constexpr size_t kMaxCommandEntryCount = 24;

}  // namespace

Result<TrashDirectory> TrashDirectory::open(const std::filesystem::path& path) {
  FileDescriptor descriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  CAPFS_RETURN_IF_ERROR(check_system_call(descriptor.get(), "open", path));
  return TrashDirectory(path, std::move(descriptor));
}

Result<void> TrashDirectory::remove_entry(const std::string& name) const {
  struct stat status{};
  CAPFS_RETURN_IF_ERROR(
      check_system_call(fstatat(descriptor_.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW),
                        "remove", path_ / name));
  proto::TrashCommand command;
  command.set_announced_name(name);
  CAPFS_RETURN_IF_ERROR(send_trash_command(descriptor_, path_, command));
  const int result =
      unlinkat(descriptor_.get(), name.c_str(), S_ISDIR(status.st_mode) ? AT_REMOVEDIR : 0);
  if (result != 0 && errno == fuse::kTreeRemovedStatus) return {};
  return check_system_call(result, "remove", path_ / name);
}

Result<std::vector<proto::DirectoryEntry>> TrashDirectory::list_entries(
    const std::optional<std::string>& name) const {
  const std::string prefix = name ? make_trash_prefix(*name) : "";
  std::vector<proto::DirectoryEntry> entries;
  proto::TrashCommand command;
  command.set_list_after_name(prefix);
  while (true) {
    CAPFS_ASSIGN_OR_RETURN(const auto page, send_trash_command(descriptor_, path_, command));
    for (const proto::DirectoryEntry& entry : page.entries()) {
      if (entry.name().starts_with(prefix)) entries.push_back(entry);
    }
    const std::string& next_name = page.next_after_name();
    if (next_name.empty() || !next_name.starts_with(prefix)) return entries;
    command.set_list_after_name(next_name);
  }
}

Result<void> TrashDirectory::restore_entries(const proto::TrashCommand::Restores& restores,
                                             proto::TrashCommandResult& totals) const {
  const auto entry_count = static_cast<size_t>(restores.entries_size());
  for (size_t index = 0; index < entry_count;) {
    proto::TrashCommand command;
    command.mutable_restore()->set_earliest_removal_ns(restores.earliest_removal_ns());
    command.mutable_restore()->set_includes_other_processes(restores.includes_other_processes());
    for (const size_t end = std::min(index + kMaxCommandEntryCount, entry_count); index < end;) {
      *command.mutable_restore()->add_entries() = restores.entries(static_cast<int>(index++));
    }
    const auto result = send_trash_command(descriptor_, path_, command);
    if (has_error(result, ErrorCode::kNotFound) || has_error(result, ErrorCode::kAlreadyExists)) {
      return make_error(result.error().code,
                        "another process has restored, purged or created an entry of \"{}\"",
                        escape_bytes(path_.native()));
    }
    CAPFS_RETURN_IF_ERROR(result);
    totals.set_restored_count(totals.restored_count() + result->restored_count());
    totals.set_skipped_count(totals.skipped_count() + result->skipped_count());
    for (const proto::DirectoryEntry& refused : result->entries()) {
      totals.add_entries()->set_name((path_ / refused.name()).native());
    }
  }
  return {};
}

Result<void> TrashDirectory::expire_entries(
    const std::vector<proto::DirectoryEntry>& entries) const {
  for (size_t index = 0; index < entries.size();) {
    proto::TrashCommand command;
    for (const size_t end = std::min(index + kMaxCommandEntryCount, entries.size()); index < end;) {
      command.mutable_purge()->add_trash_names(entries[index++].name());
    }
    CAPFS_RETURN_IF_ERROR(send_trash_command(descriptor_, path_, command));
  }
  return {};
}

Result<void> visit_trash_directories(
    const std::filesystem::path& path,
    const std::function<Result<void>(const TrashDirectory&)>& visit_directory) {
  const auto visit_opened = [&](const FileDescriptor& directory,
                                const std::filesystem::path& directory_path) -> Result<void> {
    FileDescriptor copy(fcntl(directory.get(), F_DUPFD_CLOEXEC, 0));
    CAPFS_RETURN_IF_ERROR(check_system_call(copy.get(), "open", directory_path));
    return visit_directory(TrashDirectory(directory_path, std::move(copy)));
  };
  const auto skip_unreadable = [](const Error& error) -> Result<void> {
    if (error.code == ErrorCode::kPermissionDenied) return {};
    return tl::unexpected(error);
  };
  return visit_directories(path, {visit_opened, skip_unreadable});
}

}  // namespace capfs
