#include "fuse/nodes/system_node_kernel.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <linux/membarrier.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>

#include <csignal>

#include "base/page_counts.h"
#include "fuse/caller/caller_suspension.h"
#include "fuse/caller/process_inspection.h"
#include "fuse/channel/thread_priority.h"
#include "fuse/mount/page_eviction.h"
#include "fuse/nodes/write_back_barrier.h"

namespace capfs::fuse {
namespace {

constexpr size_t kMaxShortCallThreads = 32;
constexpr size_t kMaxScanThreads = 64;
// A call that waits for an inode lock must not keep that lock's holder from getting a thread. The
// blocked callers and the open files bound these calls, and the invalidations that wait for a page.
constexpr size_t kUnlimitedThreads = std::numeric_limits<size_t>::max();
constexpr Duration kPollInterval = 200us;
constexpr Duration kRetryDelay = 10ms;

int get_status(int descriptor, int sync_flag, struct statx& status) {
  return statx(descriptor, "", AT_EMPTY_PATH | sync_flag, STATX_BASIC_STATS, &status);
}

// A stat() that has found the cached attributes valid may copy them after this reply.
struct stat make_status(const struct statx& cached) {
  struct stat status{};
  apply_permissions({cached.stx_mode, cached.stx_uid, cached.stx_gid}, status);
  status.st_size = static_cast<off_t>(cached.stx_size);
  status.st_ino = cached.stx_ino;
  status.st_nlink = cached.stx_nlink;
  status.st_blksize = cached.stx_blksize;
  status.st_blocks = static_cast<blkcnt_t>(cached.stx_blocks);
  status.st_atim = {cached.stx_atime.tv_sec, cached.stx_atime.tv_nsec};
  status.st_mtim = {cached.stx_mtime.tv_sec, cached.stx_mtime.tv_nsec};
  status.st_ctim = {cached.stx_ctime.tv_sec, cached.stx_ctime.tv_nsec};
  return status;
}

// The kernel's cached attributes, passed from a pool thread to the event loop.
class CachedStatus {
 public:
  int read_status(int descriptor) {
    const MutexLock lock(mutex_);
    return get_status(descriptor, AT_STATX_DONT_SYNC, status_);
  }
  struct statx copy_status() {
    const MutexLock lock(mutex_);
    return status_;
  }

 private:
  Mutex mutex_;
  struct statx status_ ABSL_GUARDED_BY(mutex_) {};
};

enum class PageKind : uint8_t { kUnsaved, kUnderWriteBack };

int64_t count_pages(PageRange range, PageKind kind, int descriptor) {
  const auto pages = read_page_counts(descriptor, range.begin,
                                      range.end == kUnboundedEnd ? 0 : range.end - range.begin);
  if (!pages) return -1;
  return static_cast<int64_t>(pages->write_back_count +
                              (kind == PageKind::kUnsaved ? pages->dirty_count : 0));
}

void reply_direct_open(Request& request) {
  const fuse_file_info file{.direct_io = 1, .keep_cache = 1, .noflush = 1, .fh = kInternalHandle};
  request.reply(fuse_reply_open, &file);
}

}  // namespace

SystemNodeKernel::SystemNodeKernel(EventLoop& loop, int device, NodeOpener& opener,
                                   const ReadGate* gate, Metrics& metrics, Duration timeout)
    : loop_(loop),
      device_(device),
      opener_(opener),
      gate_(gate),
      timeout_(timeout),
      missed_barrier_counter_(metrics.add_counter(
          "capfs_fuse_missed_barriers_total", "Mapping barriers that were replaced by a delay")),
      invalidation_pool_(std::in_place, "fuse-invalidate", kUnlimitedThreads),
      short_call_pool_(std::in_place, "fuse-node", kMaxShortCallThreads),
      long_call_pool_(std::in_place, "fuse-node-wait", kUnlimitedThreads),
      scan_pool_(std::in_place, "fuse-mappings", kMaxScanThreads),
      tracer_pool_(std::in_place, "fuse-tracer", kUnlimitedThreads) {}

void SystemNodeKernel::wait_for_blocking_calls() {
  tasks_.cancel_all();
  reader_barrier_.cancel_waits();
  invalidation_pool_.reset();
  short_call_pool_.reset();
  long_call_pool_.reset();
  scan_pool_.reset();
  tracer_pool_.reset();
}

template <typename Work>
Promise<std::invoke_result_t<Work&>> SystemNodeKernel::submit_work(ThreadPool& pool, Work work) {
  const Promise<std::invoke_result_t<Work&>> promise(loop_);
  pool.submit([this, promise, work = std::move(work)]() mutable {
    loop_.dispatch([promise, value = work()] { promise.set_value(value); });
  });
  return promise;
}

Promise<Result<uint64_t>> SystemNodeKernel::submit_call(ThreadPool& pool, NodeCall call) {
  return submit_work(pool, [this, call = std::move(call)]() mutable -> Result<uint64_t> {
    const absl::Cleanup cleanup = [&] {
      if (call.on_return) loop_.post(std::move(call.on_return));
    };
    const NodeOpener::ThreadScope scope(opener_, call.node_id, call.hooked_opcode,
                                        std::move(call.hook));
    CAPFS_ASSIGN_OR_RETURN(const FileDescriptor file, scope.open_node(call.open_flags));
    const int64_t result = call.action(file.get());
    if (result >= 0) return result;
    const int error_number = errno;
    return make_system_error(error_number, fmt::format("a call on node_id={}", call.node_id));
  });
}

Task<Result<uint64_t>> SystemNodeKernel::run_short_call(NodeId node_id, int open_flags,
                                                        NodeAction action) {
  // The watchdog fails the requests of a daemon that it has found stopped.
  constexpr int kMaxAttemptCount = 6;
  for (int attempt_count = 1;; ++attempt_count) {
    const auto promise = submit_call(*short_call_pool_, {node_id, open_flags, action});
    std::optional<Result<uint64_t>> result = co_await promise.wait_for(timeout_);
    // Only the lookup that replaces open_by_handle_at() can wait for the caller's revoke.
    if (!result && has_process_capability(CAP_DAC_READ_SEARCH)) result = co_await promise.wait();
    if (!result)
      co_return make_error(ErrorCode::kIoError, "cannot open node_id={} in time", node_id);
    if (*result || has_error(*result, ErrorCode::kStaleInode) ||
        attempt_count == kMaxAttemptCount) {
      co_return *std::move(result);
    }
    co_await sleep_for(loop_, kRetryDelay);
  }
}

Task<Result<uint64_t>> SystemNodeKernel::run_required_call(NodeId node_id, int open_flags,
                                                           NodeAction action) {
  while (true) {
    Result<uint64_t> result = co_await run_short_call(node_id, open_flags, action);
    if (result || has_error(result, ErrorCode::kStaleInode) || !opener_.has_clone() ||
        is_aborted()) {
      co_return result;
    }
  }
}

void SystemNodeKernel::invalidate_attributes(NodeId node_id) {
  invalidate_node_attributes(device_, node_id);
}

InvalidationThread SystemNodeKernel::invalidate_pages(NodeId node_id, PageRange range,
                                                      Callback on_return) {
  auto thread = std::make_shared<std::atomic<uint32_t>>(0);
  invalidation_pool_->submit(
      [this, node_id, range, thread, on_return = std::move(on_return)]() mutable {
        raise_thread_priority();
        *thread = get_own_procfs_thread_id();
        invalidate_node_pages(device_, node_id, range);
        loop_.dispatch(std::move(on_return));
      });
  return thread;
}

Task<PageWait> SystemNodeKernel::inspect_invalidation(NodeId node_id, PageRange page,
                                                      InvalidationThread thread) {
  const auto action = std::bind_front(count_pages, page, PageKind::kUnderWriteBack);
  RangeSet ranges;
  ranges.add(page.begin, page.end);
  const bool is_writing_back =
      (co_await run_short_call(node_id, O_RDONLY, action)).value_or(1) > 0 ||
      co_await has_copied_pages(node_id, ranges);
  if (*thread == 0 || !is_thread_asleep(*thread)) co_return PageWait::kNone;
  if (read_stable_stack(*thread).find("_writeback+") != std::string::npos)
    co_return PageWait::kHoldsLock;
  co_return is_writing_back&& is_thread_asleep(*thread) ? PageWait::kAwaitsLock : PageWait::kNone;
}

Task<bool> SystemNodeKernel::may_have_mapping(uint32_t thread_id, InodeId inode_id,
                                              MappingKind kind) {
  if (!can_inspect_thread(thread_id, geteuid()) || running_scan_count_ == kMaxScanThreads)
    co_return true;
  ++running_scan_count_;
  const Promise<bool> promise = submit_work(*scan_pool_, [=, this] {
    const absl::Cleanup cleanup = [this] { --running_scan_count_; };
    return has_mapping(thread_id, inode_id, kind) || is_inspection_denied(thread_id);
  });
  co_return (co_await promise.wait_for(timeout_)).value_or(true);
}

Task<> SystemNodeKernel::access_caller(Callback work) {
  co_await submit_work(*tracer_pool_, [work = std::move(work)]() mutable {
    work();
    return std::monostate();
  }).wait();
}

// The kernel sets the position of lseek() from the reply, under the lock that orders the writes.
// If the daemon cannot attach, lseek() takes that lock, or queues for it, during the write.
Task<bool> SystemNodeKernel::schedule_position_update(NodePointer node, uint32_t thread_id,
                                                      int descriptor,
                                                      std::shared_ptr<AppendPosition> position,
                                                      bool needs_suspension) {
  if (!position->thread_ids.insert(thread_id).second) co_return true;
  const Promise<uint32_t> seeker_id(loop_);
  tracer_pool_->submit([=, this, node_id = node->id, inode_id = node->inode_id] {
    const auto copied_descriptor = std::make_shared<std::atomic<int>>(-1);
    const NodeOpener::ThreadScope scope(opener_, node_id, FUSE_LSEEK, [=, this](Request& request) {
      position->thread_ids.erase(thread_id);
      tasks_.spawn(reply_position(std::move(request), thread_id, *copied_descriptor, position));
    });
    const absl::Cleanup cleanup = [&] {
      loop_.post([=] { position->thread_ids.erase(thread_id); });
    };
    // After the daemon's death, nothing else could keep the caller from using a wrong position.
    CallerSuspension suspension(thread_id, {SYS_write, SYS_writev, SYS_pwritev2},
                                PTRACE_O_EXITKILL);
    // It is closed first, so that the caller's close() is the last one.
    const FileDescriptor file = copy_caller_descriptor(thread_id, descriptor, inode_id);
    *copied_descriptor = file.get();
    loop_.post([seeker_id, value = suspension.is_attached() ? 0 : get_own_procfs_thread_id()] {
      seeker_id.set_value(value);
    });
    if (needs_suspension && !suspension.is_attached()) return;
    suspension.wait_for_stop();
    // The watchdog or an abort can fail the request. SEEK_SET needs none.
    if (lseek(file.get(), 0, SEEK_DATA) < 0 && errno != ENXIO &&
        std::cmp_equal(lseek(file.get(), 0, SEEK_CUR), position->kernel_offset.load())) {
      lseek(file.get(), static_cast<off_t>(position->end_offset), SEEK_SET);
    }
  });
  const uint32_t awaited_id = co_await seeker_id.wait();
  while (awaited_id != 0 && position->thread_ids.contains(thread_id) &&
         (needs_suspension || !is_thread_asleep(awaited_id))) {
    co_await sleep_for(loop_, kPollInterval);
  }
  co_return awaited_id == 0;
}

// write() stores the position after it has released the inode lock.
Task<> SystemNodeKernel::reply_position(Request request, uint32_t thread_id, int descriptor,
                                        std::shared_ptr<AppendPosition> position) {
  const TimePoint deadline = loop_.get_time() + timeout_;
  while (position->kernel_offset != 0) {
    const bool has_returned = is_caller_asleep(thread_id) || loop_.get_time() >= deadline;
    if (read_descriptor_position(getpid(), descriptor) == position->kernel_offset.load()) {
      request.reply(fuse_reply_lseek, static_cast<off_t>(position->end_offset));
    }
    if (has_returned || request.is_answered()) break;
    co_await sleep_for(loop_, kPollInterval);
  }
  request.reply_status(ENXIO);
}

Task<bool> SystemNodeKernel::schedule_truncation_restart(uint32_t thread_id) {
  return schedule_call_restart(thread_id, {SYS_truncate, SYS_ftruncate}, EINTR);
}

Task<bool> SystemNodeKernel::schedule_call_restart(uint32_t thread_id,
                                                   std::vector<int64_t> call_numbers,
                                                   int error_number) {
  const Promise<bool> promise(loop_);
  tracer_pool_->submit([=, this] {
    CallerSuspension suspension(thread_id, call_numbers);
    const bool can_restart = suspension.can_restart_call();
    loop_.post([promise, can_restart] { promise.set_value(can_restart); });
    suspension.restart_call({error_number});
  });
  return promise.wait();
}

Task<> SystemNodeKernel::start_write_back(NodeId node_id) {
  const auto action = [](int descriptor) {
    return sync_file_range(descriptor, 0, 0, SYNC_FILE_RANGE_WRITE);
  };
  co_await submit_call(*long_call_pool_, {node_id, O_RDONLY, action}).wait_for(timeout_);
}

Task<> SystemNodeKernel::evict_clean_pages(NodeId node_id, uint64_t offset) {
  const auto action = [offset](int descriptor) {
    raise_thread_priority();
    return posix_fadvise(descriptor, static_cast<off_t>(offset), 0, POSIX_FADV_DONTNEED);
  };
  co_await submit_call(*long_call_pool_, {node_id, O_RDONLY, action}).wait_for(timeout_);
}

// A barrier that finds a WRITE waits for the inode lock, whose holder may be waiting for the
// caller. One that starts after the last reply takes no lock, so further barriers run beside it.
// The growing interval keeps their number logarithmic in the duration of the wait.
Task<> SystemNodeKernel::wait_for_write_back(NodeId node_id, RangeSet ranges) {
  if (!is_write_back_copied()) co_return;
  const auto has_succeeded = std::make_shared<std::atomic<bool>>(false);
  const NodeAction action = [ranges, has_succeeded](int descriptor) {
    const int result = run_write_back_barrier(descriptor, ranges);
    if (result == 0) *has_succeeded = true;
    return result;
  };
  for (Duration interval = kRetryDelay; !*has_succeeded; interval += interval / 16) {
    const auto promise =
        submit_call(*long_call_pool_, {node_id, O_RDONLY, action, FUSE_OPEN, reply_direct_open});
    const std::optional<Result<uint64_t>> result = co_await promise.wait_for(interval);
    if (!result || *result) continue;
    if (has_error(*result, ErrorCode::kStaleInode)) break;
    if (!opener_.has_clone() || is_aborted()) {
      missed_barrier_counter_.Increment();
      break;
    }
    co_await sleep_for(loop_, kRetryDelay);
  }
}

// The barrier sends no request after its OPEN, so it sleeps only if it has found a WRITE.
Task<bool> SystemNodeKernel::has_copied_pages(NodeId node_id, RangeSet ranges) {
  if (!is_write_back_copied()) co_return false;
  const auto thread_id = std::make_shared<std::atomic<uint32_t>>(0);
  const NodeAction action = [ranges, thread_id](int descriptor) {
    const absl::Cleanup cleanup = [&] { *thread_id = 0; };
    *thread_id = get_own_procfs_thread_id();
    return run_write_back_barrier(descriptor, ranges);
  };
  const auto promise =
      submit_call(*long_call_pool_, {node_id, O_RDONLY, action, FUSE_OPEN, reply_direct_open});
  for (const TimePoint deadline = loop_.get_time() + timeout_; loop_.get_time() < deadline;) {
    if (const auto result = co_await promise.wait_for(kPollInterval))
      co_return !result->has_value();
    if (const uint32_t id = *thread_id; id != 0 && is_thread_asleep(id) && *thread_id != 0) break;
  }
  co_return true;
}

Task<bool> SystemNodeKernel::has_dirty_pages(NodeId node_id, PageRange range) {
  const auto action = std::bind_front(count_pages, range, PageKind::kUnsaved);
  co_return (co_await run_short_call(node_id, O_RDONLY, action)).value_or(1) > 0;
}

// A thread that unmaps a page holds i_mmap_rwsem for reading, and mmap() takes it for writing.
Task<> SystemNodeKernel::wait_for_unmapping(NodeId node_id) {
  const Result<uint64_t> result = co_await run_required_call(node_id, O_RDONLY, map_and_unmap);
  if (!result && result.error().code != ErrorCode::kStaleInode) missed_barrier_counter_.Increment();
}

Task<> SystemNodeKernel::wait_for_readers(InodeId inode_id) {
  // The ReaderBarrier skips this process, whose readahead() may have loaded an old size too.
  for (const uint64_t end_id = next_read_ahead_id_;
       !running_read_ahead_ids_.empty() && *running_read_ahead_ids_.begin() < end_id;) {
    co_await sleep_for(loop_, kPollInterval);
  }
  std::set<uint32_t> opener_ids;
  for (const auto& [handle, opener] : openers_) {
    if (opener.first == inode_id && can_inspect_thread(opener.second, geteuid()))
      opener_ids.insert(opener.second);
  }
  co_await submit_work(*long_call_pool_, [this, inode_id, opener_ids] {
    reader_barrier_.wait_for_file(inode_id, opener_ids);
    return std::monostate();
  }).wait();
}

Task<> SystemNodeKernel::wait_for_hidden_copies() {
  constexpr Duration kMaxPreemptionDuration = 50ms;
  if (gate_ == nullptr) co_return;
  co_await sleep_for(loop_, kMaxPreemptionDuration);
  // An RCU grace period also outlasts a core that the hypervisor has stopped in the kernel.
  co_await submit_work(*long_call_pool_, [] {
    return syscall(SYS_membarrier, MEMBARRIER_CMD_GLOBAL, 0, 0);
  }).wait();
  for (Duration waited_time{0}; waited_time < timeout_ && gate_->has_unexamined_events();
       waited_time += kPollInterval) {
    co_await sleep_for(loop_, kPollInterval);
  }
}

Task<Result<KernelAttributes>> SystemNodeKernel::get_attributes(NodeId node_id) {
  const auto cached = std::make_shared<CachedStatus>();
  CAPFS_CO_RETURN_IF_ERROR(co_await run_short_call(
      node_id, O_PATH, std::bind_front(&CachedStatus::read_status, cached)));
  const struct statx status = cached->copy_status();
  co_return KernelAttributes{status.stx_size, {status.stx_mode, status.stx_uid, status.stx_gid}};
}

Task<> SystemNodeKernel::raise_size(NodeId node_id, uint64_t size) {
  const auto thread_id = std::make_shared<std::atomic<uint32_t>>(0);
  const Promise<bool> completion = submit_work(*long_call_pool_, [this, node_id, size, thread_id] {
    *thread_id = get_own_procfs_thread_id();
    return raise_node_size(device_, node_id, size);
  });
  // A write may raise the size too, so the notification must also have reached its locked page.
  while (!co_await completion.wait_for(kPollInterval)) {
    if (*thread_id == 0 || !is_thread_asleep(*thread_id)) continue;
    const Result<KernelAttributes> current = co_await get_attributes(node_id);
    if (!current || current->size >= size) break;
  }
}

Promise<Result<uint64_t>> SystemNodeKernel::start_installation(
    NodeId node_id, std::function<void(struct stat&)> change_status, Callback on_return) {
  const auto cached = std::make_shared<CachedStatus>();
  const auto fetch_attributes = [cached](int descriptor) {
    struct statx fetched{};
    return cached->read_status(descriptor) == 0
               ? get_status(descriptor, AT_STATX_FORCE_SYNC, fetched)
               : -1;
  };
  const auto reply_attributes = [cached,
                                 change_status = std::move(change_status)](Request& request) {
    struct stat status = make_status(cached->copy_status());
    change_status(status);
    request.reply(fuse_reply_attr, &status, 0.0);
  };
  return submit_call(*long_call_pool_, {node_id, O_PATH, fetch_attributes, FUSE_GETATTR,
                                        reply_attributes, std::move(on_return)});
}

Task<> SystemNodeKernel::raise_link_count(NodeId node_id, uint32_t min_count) {
  const auto read_link_count = [](int descriptor) -> int64_t {
    struct statx status{};
    return get_status(descriptor, AT_STATX_DONT_SYNC, status) == 0 ? int64_t{status.stx_nlink} : -1;
  };
  const auto set_link_count = [min_count](struct stat& status) { status.st_nlink = min_count; };
  while ((co_await run_short_call(node_id, O_PATH, read_link_count)).value_or(min_count) <
         min_count) {
    std::ignore = co_await start_installation(node_id, set_link_count, nullptr).wait();
  }
}

Task<> SystemNodeKernel::install_attributes(NodeId node_id, KernelAttributes attributes,
                                            Callback on_return) {
  const auto apply_attributes = [attributes](struct stat& status) {
    apply_permissions(attributes.permissions, status);
    status.st_size = static_cast<off_t>(attributes.size);
  };
  const auto completion = start_installation(node_id, apply_attributes, std::move(on_return));
  while (!co_await completion.wait_for(kPollInterval)) {
    if ((co_await get_attributes(node_id)).value_or(attributes) == attributes) break;
  }
}

// The kernel sends LSEEK under the inode lock.
void SystemNodeKernel::lock_inode(NodeId node_id, absl::AnyInvocable<void(InodeLock)> on_locked) {
  const auto deliver_lock =
      [callback = std::make_shared<decltype(on_locked)>(std::move(on_locked))](InodeLock lock) {
        if (*callback) std::exchange(*callback, nullptr)(std::move(lock));
      };
  submit_call(*long_call_pool_,
              {node_id, O_RDONLY, [](int descriptor) { return lseek(descriptor, 0, SEEK_DATA); },
               FUSE_LSEEK,
               [deliver_lock](Request& request) {
                 deliver_lock(std::make_shared<Request>(std::move(request)));
               },
               [deliver_lock] { deliver_lock(nullptr); }});
}

Promise<SharedDescriptor> SystemNodeKernel::start_direct_open(NodeId node_id) {
  return start_open(node_id, reply_direct_open);
}

Promise<SharedDescriptor> SystemNodeKernel::start_open(NodeId node_id,
                                                       NodeOpener::RequestHook reply_open) {
  return submit_work(*short_call_pool_, [this, node_id, hook = std::move(reply_open)]() mutable {
    const NodeOpener::ThreadScope scope(opener_, node_id, FUSE_OPEN, std::move(hook));
    return std::make_shared<FileDescriptor>(scope.open_node(O_RDONLY).value_or(FileDescriptor()));
  });
}

Task<> SystemNodeKernel::read_ahead(SharedDescriptor descriptor, PageRange range) {
  const auto call_id = running_read_ahead_ids_.insert(next_read_ahead_id_++).first;
  co_await submit_work(*long_call_pool_, [descriptor, range] {
    return readahead(descriptor->get(), static_cast<off_t>(range.begin), range.end - range.begin);
  }).wait();
  running_read_ahead_ids_.erase(call_id);
}

void SystemNodeKernel::start_close(FileDescriptor descriptor) {
  if (short_call_pool_) short_call_pool_->submit([closed = std::move(descriptor)] {});
}

void SystemNodeKernel::start_pruning(std::vector<NodeId> node_ids) {
  long_call_pool_->submit([this, node_ids = std::move(node_ids)]() mutable {
    prune_nodes(device_, std::move(node_ids));
  });
}

bool SystemNodeKernel::is_caller_asleep(uint32_t thread_id) {
  return can_inspect_thread(thread_id, geteuid()) &&
         (is_thread_asleep(thread_id) ||
          (kill(static_cast<pid_t>(thread_id), 0) != 0 && errno == ESRCH));
}

// A write waits for locked pages only before its first request, and after it has raised i_size.
Task<bool> SystemNodeKernel::may_continue_write(uint32_t thread_id) {
  if (!can_read_stack(thread_id)) co_return true;
  const Promise<bool> promise = submit_work(*tracer_pool_, [thread_id] {
    const std::string stack = read_stable_stack(thread_id);
    if (stack.empty()) return is_thread_alive(thread_id);
    // A deep stack, as in memory reclaim, is truncated before the outer frames.
    constexpr int64_t kMaxFrameCount = 64;
    return std::ranges::count(stack, '\n') >= kMaxFrameCount ||
           (has_stack_frame(stack, "fuse_direct_io") &&
            !has_stack_frame(stack, "invalidate_inode_pages2"));
  });
  co_return (co_await promise.wait_for(timeout_)).value_or(true);
}

Task<Result<void>> SystemNodeKernel::enable_read_gate() {
  if (gate_ == nullptr || is_gate_enabled_) co_return {};
  CAPFS_CO_RETURN_IF_ERROR(co_await run_short_call(
      FUSE_ROOT_ID, O_PATH, [this](int descriptor) { return gate_->enable_events(descriptor); }));
  is_gate_enabled_ = true;
  co_return {};
}

Task<> SystemNodeKernel::reopen_all_read_gates() {
  if (gate_ == nullptr) co_return;
  std::ignore = co_await run_short_call(FUSE_ROOT_ID, O_PATH, [this](int descriptor) {
    const FileDescriptor root(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
    if (!root.is_open()) return -1;
    gate_->reopen_all_nodes(root);
    return 0;
  });
}

Task<> SystemNodeKernel::remove_read_gate(NodeId node_id) {
  if (gate_ == nullptr) co_return;
  std::ignore =
      co_await run_short_call(node_id, O_PATH, std::bind_front(&ReadGate::remove_mark, gate_));
}

Task<Result<void>> SystemNodeKernel::set_read_gate(NodeId node_id, bool is_closed) {
  if (gate_ == nullptr) co_return {};
  const auto action = [=, this](int descriptor) {
    return gate_->set_closed(descriptor, is_closed);
  };
  auto call = is_closed ? run_required_call(node_id, O_PATH, action)
                        : run_short_call(node_id, O_PATH, action);
  const Result<uint64_t> result = co_await std::move(call);
  // The kernel sends no FORGET then, so kStaleInode would look like an unfinished CREATE for ever.
  if (!result && is_aborted()) {
    co_return make_error(ErrorCode::kIoError, "the connection of node_id={} is aborted", node_id);
  }
  CAPFS_CO_RETURN_IF_ERROR(result);
  co_return {};
}

}  // namespace capfs::fuse
