#include "fuse/handlers/rename_lookup_guard.h"

#include <absl/hash/hash.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstdio>
#include <cstdlib>

#include "fuse/caller/process_inspection.h"

namespace capfs::fuse {
namespace {

// A repeated call that ends in the kernel leaves its record for this long.
constexpr Duration kRetryTimeout = 2s;
constexpr size_t kMaxRetryCount = 256;

enum class LookupOrigin : uint8_t { kOther, kRenameRevalidation, kRename };

constexpr auto kRenameCallNumbers = std::to_array<int64_t>({
    SYS_renameat,
    SYS_renameat2,
#ifdef SYS_rename
    SYS_rename,
#endif
});

// True for the lookups of a rename's last components on this mount. False for its walks to the two
// parents, and for the lookups of overlayfs, which never renames in a lower layer.
bool is_rename_stack(std::string_view stack) {
  const auto has_frame = std::bind_front(has_stack_frame, stack);
  return std::ranges::any_of(std::array{"filename_renameat2", "do_renameat2"}, has_frame) &&
         std::ranges::none_of(std::array{"parentat", "link_path_walk", "ovl_"}, has_frame);
}

LookupOrigin inspect_lookup(uint32_t thread_id) {
  const std::string stack = read_request_stack(thread_id);
  if (!is_rename_stack(stack)) return LookupOrigin::kOther;
  // This kind of rename fails if its destination exists.
  const std::optional<SystemCall> call = read_system_call(thread_id, /*timeout=*/5s);
  const bool keeps_destination =
      call && call->number == SYS_renameat2 && (call->arguments[4] & RENAME_NOREPLACE) != 0;
  if (keeps_destination) return LookupOrigin::kOther;
  return has_stack_frame(stack, "fuse_dentry_revalidate") ? LookupOrigin::kRenameRevalidation
                                                          : LookupOrigin::kRename;
}

// True if a thread of the daemon traces the caller.
bool is_restart_scheduled([[maybe_unused]] uint32_t thread_id) {
#ifdef __x86_64__
  constexpr std::string_view kLabel = "\nTracerPid:";
  const std::string status = read_thread_file(thread_id, "status");
  const size_t offset = status.find(kLabel);
  if (offset == std::string::npos) return false;
  const uint64_t tracer_id = std::strtoull(status.c_str() + offset + kLabel.size(), nullptr, 10);
  return access(fmt::format("/proc/self/task/{}", tracer_id).c_str(), F_OK) == 0;
#else
  return false;  // CallerSuspension attaches, but cannot restart.
#endif
}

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

bool RenameLookupGuard::is_renamed_directory(const Node& parent, const std::string& name,
                                             const EntryResult& result) const {
  if (!result.attributes || !S_ISDIR(result.attributes->mode())) return false;
  const NodePointer node = context_.locations.find_node(result.attributes->inode_id(), parent.id);
  return node && context_.locations.find_location(node->id)->entry.name != name;
}

Task<bool> RenameLookupGuard::is_destination_lookup(uint32_t thread_id, std::string name) const {
  return run_offloaded(context_.loop, WorkKind::kCompute, [thread_id, name = std::move(name)] {
    return is_rename_stack(read_request_stack(thread_id)) &&
           read_destination_name(thread_id).value_or(name) == name;
  });
}

RenameLookupGuard::Retry* RenameLookupGuard::find_retry(uint32_t thread_id) {
  while (!retries_.empty() && retries_.front().deadline <= context_.loop.get_time()) {
    retries_.pop_front();
  }
  const auto retry = std::ranges::find(retries_, thread_id, &Retry::thread_id);
  return retry == retries_.end() ? nullptr : &*retry;
}

void RenameLookupGuard::end_retry(uint32_t thread_id) {
  std::erase_if(retries_, [thread_id](const Retry& retry) { return retry.thread_id == thread_id; });
}

void RenameLookupGuard::record_name(InodeId inode_id, InodeId parent_id, const std::string& name) {
  name_hashes_[inode_id] = absl::HashOf(parent_id, name);
}

Task<Result<void>> RenameLookupGuard::forget_entry(EntryName entry) {
  CAPFS_CO_ASSIGN_OR_RETURN(const EntryResult result,
                            co_await context_.client.look_up(entry.directory_id, entry.name));
  if (result.attributes) forget_name(result.attributes->inode_id());
  co_return Result<void>();
}

bool RenameLookupGuard::needs_check(const Request& request, InodeId parent_id,
                                    const std::string& name, const EntryResult& result) {
  if (!result.attributes) end_retry(request.get_header().pid);
  // A directory gets another node instead; see is_renamed_directory().
  if (!result.attributes || S_ISDIR(result.attributes->mode())) return false;
  const InodeId inode_id = result.attributes->inode_id();
  if (Retry* retry = find_retry(request.get_header().pid)) {
    const EntryName entry{parent_id, name};
    if (retry->lookups[0].first != entry) retry->lookups[1] = retry->lookups[0];
    retry->lookups[0] = {entry, inode_id};
    return retry->lookups[1].second == inode_id;
  }
  const std::vector<NodePointer> nodes = context_.nodes.get_inode_nodes(inode_id);
  if (nodes.empty() || nodes.back()->lookup_count == 0) return false;
  const auto hash = name_hashes_.find(inode_id);
  return hash == name_hashes_.end() || hash->second != absl::HashOf(parent_id, name);
}

Task<bool> RenameLookupGuard::schedule_restart(const Request* request) const {
  if (request->is_answered()) co_return false;
  const uint32_t thread_id = request->get_header().pid;
  std::vector call_numbers(kRenameCallNumbers.begin(), kRenameCallNumbers.end());
  if (co_await context_.kernel.schedule_call_restart(thread_id, std::move(call_numbers), ESTALE)) {
    co_return true;
  }
  // An earlier refusal of this call may have attached to the thread.
  co_return co_await run_offloaded(context_.loop, WorkKind::kCompute,
                                   std::bind_front(is_restart_scheduled, thread_id));
}

Task<> RenameLookupGuard::check_lookup(Request* request, EntryName entry, InodeId inode_id) {
  const uint32_t thread_id = request->get_header().pid;
  const LookupOrigin origin = co_await run_offloaded(context_.loop, WorkKind::kCompute,
                                                     std::bind_front(inspect_lookup, thread_id));
  if (origin == LookupOrigin::kOther) co_return;
  if (origin == LookupOrigin::kRenameRevalidation) {
    // With another name on record, this may be an old dentry of the destination. The error only
    // makes the kernel drop that and look the name up.
    if (name_hashes_.contains(inode_id)) request->reply_status(ESTALE);
    co_return;
  }
  if (const Retry* retry = find_retry(thread_id)) {
    // The repetition has revalidated its source, which is thus known. It may be a hard link.
    const EntryName source = retry->lookups[1].first;
    end_retry(thread_id);
    const auto current = co_await context_.client.look_up(source.directory_id, source.name);
    if (current && current->attributes && current->attributes->inode_id() == inode_id) {
      co_return;
    }
  }
  // A needless refusal must not fail a rename that has no race.
  if (!co_await schedule_restart(request)) co_return;
  if (retries_.size() == kMaxRetryCount) retries_.pop_front();
  retries_.push_back({thread_id, context_.loop.get_time() + kRetryTimeout});
  record_name(inode_id, entry.directory_id, entry.name);
  request->reply_status(ESTALE);
}

}  // namespace capfs::fuse
