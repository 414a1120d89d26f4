#include "fuse/caller/lookup_origin.h"

#include <algorithm>
#include <climits>
#include <functional>

#include "fuse/caller/process_inspection.h"

namespace capfs::fuse {
namespace {

// Returns the last component of the destination of the thread's rename, if it is readable.
std::optional<std::string> read_destination_name(uint32_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id, /*timeout=*/5s);
  if (!call || std::ranges::count(kRenameCallNumbers, call->number) == 0) return std::nullopt;
  const bool has_descriptors = call->number == SYS_renameat || call->number == SYS_renameat2;
  const uint64_t address = call->arguments[has_descriptors ? 3 : 1];
  std::string path;
  // The page after the terminator may be unmapped.
  while (path.find('\0') == std::string::npos) {
    constexpr size_t kMinPageSize = 4 * kKiB;
    const uint64_t next_address = address + path.size();
    const auto bytes = read_caller_array<char>(thread_id, next_address,
                                               kMinPageSize - (next_address % kMinPageSize));
    if (bytes.empty() || path.size() >= PATH_MAX) return std::nullopt;
    path.append(bytes.begin(), bytes.end());
  }
  path.resize(path.find('\0'));
  path.resize(path.find_last_not_of('/') + 1);
  return path.substr(path.rfind('/') + 1);
}

}  // namespace

bool may_be_rename_destination(uint32_t thread_id, const std::string& name) {
  // A rename looks its last components up outside of a path walk.
  constexpr std::array kOtherFrames{"path_lookupat",  "path_openat",     "path_parentat",
                                    "link_path_walk", "filename_create", "unlinkat",
                                    "rmdir"};
  const std::string stack = read_request_stack(thread_id);
  return std::ranges::none_of(kOtherFrames, std::bind_front(has_stack_frame, stack)) &&
         read_destination_name(thread_id).value_or(name) == name;
}

}  // namespace capfs::fuse
