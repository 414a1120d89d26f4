#include "protocol/trash.h"

#include <sys/stat.h>

#include <algorithm>
#include <charconv>

namespace capfs {

std::string make_trash_prefix(std::string_view name) { return '\0' + std::string(name) + '/'; }

std::string make_trash_name(std::string_view name, uint64_t removal_time_ns) {
  return make_trash_prefix(name) + fmt::format("{:0{}x}", removal_time_ns, kTrashTimeLength);
}

std::string_view get_original_name(std::string_view trash_name) {
  return trash_name.substr(1, trash_name.size() - 2 - kTrashTimeLength);
}

uint64_t get_removal_time_ns(std::string_view trash_name) {
  const char* const end = std::to_address(trash_name.end());
  uint64_t time_ns = 0;
  std::from_chars(end - kTrashTimeLength, end, time_ns, /*base=*/16);
  return time_ns;
}

bool is_temporary_file(const proto::DirectoryEntry& entry) {
  return !S_ISDIR(entry.type()) && (entry.trash().process_key() & kUnlistedRemovalBit) != 0;
}

bool is_same_removal(const proto::DirectoryEntry& entry, uint64_t process_key) {
  return ((entry.trash().process_key() ^ process_key) & ~kUnlistedRemovalBit) == 0 &&
         !is_temporary_file(entry);
}

uint64_t get_due_time_ns(const proto::DirectoryEntry& entry) {
  // Most files of a removed tree are committed by then.
  constexpr Duration kSurveyDelay = 2s;
  const proto::TrashRecord& record = entry.trash();
  if (!record.is_provisional() && record.survey_state() != proto::TrashRecord::SURVEY_PENDING) {
    return record.expiry_ns();
  }
  const uint64_t delay_ns = record.is_provisional() ? 0 : kSurveyDelay.count();
  return std::min(record.expiry_ns(), get_removal_time_ns(entry.name()) + delay_ns);
}

uint64_t count_missing_bytes(uint64_t total_bytes, uint64_t available_bytes) {
  constexpr uint64_t kMinAvailablePercent = 5;
  const uint64_t min_bytes = total_bytes / 100 * kMinAvailablePercent;
  return min_bytes - std::min(min_bytes, available_bytes);
}

Result<void> check_directory_access(const proto::Remover& user, const proto::Attributes& directory,
                                    uint32_t access_mode) {
  uint32_t permissions = directory.mode();
  if (user.uid() == directory.uid()) {
    permissions >>= 6;
  } else if (std::ranges::count(user.gids(), directory.gid()) > 0) {
    permissions >>= 3;
  }
  if (user.is_privileged() || (permissions & access_mode) == access_mode) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "uid={} may not change inode_id={} with uid={} gid={} mode={:#o}", user.uid(),
                    directory.inode_id(), directory.uid(), directory.gid(), directory.mode());
}

}  // namespace capfs
