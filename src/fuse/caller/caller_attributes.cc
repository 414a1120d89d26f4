#include "fuse/caller/caller_attributes.h"

#include <sys/stat.h>

#include <fstream>
#include <sstream>

#include "base/async.h"
#include "fuse/caller/process_inspection.h"

namespace capfs::fuse {
namespace {

// NSpid has one ID for each PID namespace from that of /proc to that of this process.
bool has_own_proc_file_system() {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("NSpid:")) return std::ranges::count(line, '\t') == 1;
  }
  return false;
}

// The result is empty while the thread runs, and without CAP_SYS_ADMIN.
std::string read_kernel_stack(std::string_view thread_name) {
  std::ostringstream text;
  text << std::ifstream(fmt::format("/proc/{}/stack", thread_name)).rdbuf();
  return std::move(text).str();
}

// Returns nullopt until the thread has gone to sleep.
std::optional<std::string> read_sleeping_stack(uint32_t thread_id) {
  const bool is_asleep = is_thread_asleep(thread_id);
  std::string stack = read_kernel_stack(std::to_string(thread_id));
  if (is_asleep || stack.find("] fuse_do_getattr") != std::string::npos) return stack;
  return std::nullopt;
}

bool can_read_kernel_stacks() {
  static const bool kCanRead =
      has_own_proc_file_system() && !read_kernel_stack("thread-self").empty();
  return kCanRead;
}

// Otherwise the absence of that frame proves nothing.
bool has_path_walk_symbol() {
  static const bool kHasSymbol = [] {
    std::ifstream symbols("/proc/kallsyms");
    for (std::string line; std::getline(symbols, line);) {
      if (line.find(" link_path_walk") != std::string::npos) return true;
    }
    return false;
  }();
  return kHasSymbol;
}

std::optional<CallerKind> classify_sleeping_thread(uint32_t thread_id) {
  const std::optional<std::string> stack = read_sleeping_stack(thread_id);
  if (!stack) return std::nullopt;
  const auto has_frame = [&](const char* text) { return stack->find(text) != std::string::npos; };
  if (has_frame("] link_path_walk")) return CallerKind::kPathWalk;
  const bool is_complete =
      has_frame("] fuse_do_getattr") &&
      (has_frame("_sys_") || has_frame("] do_syscall") || has_frame("] ret_from_fork"));
  return is_complete && has_path_walk_symbol() ? CallerKind::kOther : CallerKind::kUnknown;
}

}  // namespace

bool is_permission_check(std::string_view kernel_stack) {
  // A line is "[<0>] function+offset/size", and the next one has the caller.
  const size_t line_end = kernel_stack.find('\n', kernel_stack.find("] fuse_do_getattr"));
  const size_t caller = kernel_stack.find("] ", line_end);
  return caller != std::string_view::npos && kernel_stack.substr(caller).starts_with("] fuse_perm");
}

Task<CallerKind> classify_caller(EventLoop* loop, const Request* request) {
  const fuse_in_header& caller = request->get_header();
  if (!can_read_kernel_stacks() || !can_inspect_thread(caller.pid, caller.uid)) {
    co_return CallerKind::kUnknown;
  }
  const TimePoint deadline = loop->get_time() + kUnknownCallerTimeout;
  while (!request->is_answered() && loop->get_time() < deadline) {
    const std::optional<CallerKind> kind = co_await run_offloaded(
        *loop, WorkKind::kCompute, std::bind_front(classify_sleeping_thread, caller.pid));
    if (kind) co_return *kind;
    co_await sleep_for(*loop, 100us);
  }
  co_return CallerKind::kUnknown;
}

Task<Result<AttributesResult>> get_caller_attributes(EventLoop* loop, Client* client,
                                                     InodeId inode_id, uint32_t thread_id) {
  if (thread_id == 0 || !can_read_kernel_stacks())
    co_return co_await client->get_attributes(inode_id);
  Result<AttributesResult> result =
      co_await client->get_attributes(inode_id, /*needs_directory_times=*/false);
  if (!result || result->cache_timeout > 0s || !S_ISDIR(result->attributes.mode()))
    co_return result;
  const bool needs_times = co_await run_offloaded(*loop, WorkKind::kCompute, [thread_id] {
    return !is_permission_check(read_kernel_stack(std::to_string(thread_id)));
  });
  co_return co_await client->get_attributes(inode_id, needs_times);
}

}  // namespace capfs::fuse
