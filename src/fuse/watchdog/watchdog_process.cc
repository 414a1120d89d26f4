#include "fuse/watchdog/watchdog_process.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <list>
#include <thread>
#include <vector>

#include "base/buffer.h"
#include "base/log.h"
#include "base/thread_pool.h"
#include "fuse/caller/reader_barrier.h"
#include "fuse/mount/dirty_page_limit.h"
#include "fuse/mount/page_eviction.h"
#include "fuse/nodes/read_gate.h"
#include "fuse/watchdog/core_dump_detector.h"
#include "fuse/watchdog/handover.h"
#include "fuse/watchdog/invalidation_splitter.h"
#include "fuse/watchdog/job_thread.h"
#include "fuse/watchdog/priority_booster.h"
#include "fuse/watchdog/request_relay.h"
#include "fuse/watchdog/resident_memory.h"

namespace capfs::fuse {
namespace {

// Sent when the daemon's main thread exits. The rest of a killed daemon cannot exit while one of
// its threads is blocked in an invalidation, so the end of a pipe would not be noticed.
constexpr int kDaemonDeathSignal = SIGUSR1;
constexpr Duration kMaxSleepDuration = 100ms;
// How long an invalidation may take before the watchdog assumes that a request blocks it.
constexpr Duration kBlockedInvalidationDelay = 20ms;
constexpr Duration kBlockedGateDelay = 500ms;
constexpr Duration kResendInterval = 200ms;
constexpr Duration kReceiveTimeout = 2ms;
constexpr size_t kInvalidationThreadCount = 8;
constexpr size_t kMaxThreadCount = 16;
// A locked page blocks up to two of them in a file of 128 MiB, and three in one of 8 GiB.
constexpr size_t kSplitterThreadCount = 8;
// With more blocked threads, the watchdog fails the page READs even of a running daemon.
constexpr size_t kMaxBlockedThreadCount = 256;
// One may wait for the reply to a DESTROY.
constexpr size_t kPoolThreadCount = 2;

TimePoint read_boot_time() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

FileDescriptor open_signal_descriptor(int signal_number) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, signal_number);
  return FileDescriptor(signalfd(-1, &signals, SFD_CLOEXEC));
}

void close_other_descriptors(std::vector<int> kept_descriptors) {
  std::ranges::sort(kept_descriptors);
  int next_descriptor = 0;
  for (const int descriptor : kept_descriptors) {
    if (next_descriptor < descriptor) close_range(next_descriptor, descriptor - 1, 0);
    next_descriptor = descriptor + 1;
  }
  close_range(next_descriptor, ~0U, 0);
}

// Returns true for a request that locks a page or suspends the write-back of a node.
bool can_block_invalidation(std::string_view message) {
  return is_page_read(message) || is_page_write_back(message) || is_truncation(message);
}

// While the daemon lives and the mount is connected, the main thread and the invalidation threads
// allocate no memory, in the process or in the kernel. See resident_memory.h.
class WatchdogProcess {
 public:
  explicit WatchdogProcess(const WatchdogResources& resources)
      : resources_(resources), handled_deadlines_(resources.state->shard_count, TimePoint::max()) {
    for (size_t index = 0; index < kInvalidationThreadCount + count_invalidation_threads();
         ++index) {
      // The first threads skip the parts, so that large nodes delay no small one.
      invalidation_threads_.emplace_back([this, index] {
        if (index >= kInvalidationThreadCount) invalidate_parts();
        invalidate_nodes();
      });
    }
    pool_.reserve_threads(kPoolThreadCount);
    prefault_stack();
    prefault_range(this, sizeof(*this));
    prefault_range(resources_.state, sizeof(WatchdogState));
    prefault_range(buffer_.get_mutable_data(), buffer_.size());
    lock_process_memory();
    dirty_page_limit_.refresh_limit(read_boot_time());
    resources_.state->is_ready = true;
  }

  // Returns the synced files, or nullopt if the connection was aborted or has another daemon.
  std::optional<std::vector<SyncedFile>> run() {
    while (!wait_for_daemon_death(get_sleep_duration())) {
      update_dirty_page_limit();
      if (gate_thread_.is_idle()) maintain_gate();
      if (!take_expired_deadlines()) continue;
      start_invalidation();
      should_close_gate_ = true;
      gate_thread_.start_job();
      wait_for_invalidation();
      if (gate_thread_.wait_until_idle(get_allocation_timeout())) maintain_gate();
    }
    if (resources_.restart->may_have_successor() && hand_over_mount()) return std::nullopt;
    resources_.restart->cancel_restarts();
    has_later_daemon_ = resources_.restart->generation != generation_;
    start_invalidation();
    if (is_connected(resources_.device))
      spdlog::warn("the mount daemon has died: invalidating the kernel's caches");
    wait_for_invalidation();
    // The daemon's remaining threads may wait for requests, and may still send replies.
    while (getppid() == resources_.daemon_id || !gate_thread_.is_idle()) receive_request();
    start_invalidation();
    wait_for_invalidation();
    run_while_failing_requests([this] {
      invalidate_file_sizes(resources_.device, resources_.mount->get_device_number(),
                            *resources_.state);
    });
    // A page WRITE that the daemon had received may have outlasted its page.
    next_resend_time_ = {};
    do {
      receive_request();
    } while (may_have_resent_requests_);
    std::optional<std::vector<SyncedFile>> synced_files;
    if (is_connected(resources_.device) || has_received_destroy_) {
      record_spooled_nodes();
      synced_files = resources_.lock->record_invalidation(list_synced_files());
    } else if (resources_.mount->is_superblock_destroyed()) {
      // An abort leaves the pages until the unmount, and discards the dirty ones without a request.
      resources_.lock->record_invalidation();
    }
    deny_reads_until_unmounted();
    // The record of the sessions may then be that daemon's, whose own watchdog ends them.
    return has_later_daemon_ ? std::nullopt : synced_files;
  }

 private:
  // Returns true once another daemon serves the mount.
  bool hand_over_mount() {
    is_daemon_dead_ = true;
    dirty_page_limit_.throttle_stores();
    Handover handover(resources_, [this] { return read_message(); }, changed_nodes_);
    if (!handover.prepare_kernel(gate_thread_)) return false;
    record_spooled_nodes();
    handed_over_files_ = list_synced_files();
    resources_.lock->record_invalidation(*handed_over_files_);
    resources_.restart->has_daemon_faulted = has_daemon_faulted_;
    handover.publish_state();
    return handover.wait_for_successor();
  }

  // Call when no daemon thread runs. The daemon has recorded the other spooled pages as unsaved.
  void record_spooled_nodes() {
    for (const NodeId node_id : resources_.spool->list_unreleased_nodes()) {
      changed_nodes_.insert_node(node_id);
    }
  }

  // Call when no page and no daemon thread remains.
  std::vector<SyncedFile> list_synced_files() const {
    std::vector<SyncedFile> files;
    // That daemon may have changed the files.
    if (has_later_daemon_) return files;
    if (handed_over_files_) return *handed_over_files_;
    for (const WatchdogState::SyncedSlot& slot : resources_.state->synced_files) {
      if (slot.node_id != 0 && !changed_nodes_.may_contain(slot.node_id))
        files.push_back(slot.file);
    }
    return files;
  }

  // For a `job` that may drop the last reference to a detached mount, and then waits for the reply
  // to a DESTROY. Even a statx() of another process's descriptor holds such a reference.
  void run_while_failing_requests(const std::function<void()>& job) {
    std::atomic<bool> is_running = true;
    pool_.submit([&] {
      job();
      is_running = false;
    });
    while (is_running) receive_request();
  }

  // Call while `gate_thread_` is idle.
  void maintain_gate() {
    if (has_expired_deadline()) {
      if (std::exchange(has_link_failed_, false)) close_gate_through_mount_point();
    } else if (is_gate_closed_ && is_connected(resources_.device)) {
      has_link_failed_ = false;
      return gate_thread_.start_job();
    }
    close_gate_if_aborted();
  }

  // The job of `gate_thread_`. Marks, descriptors and the log need memory.
  void update_gate() {
    if (!should_close_gate_.exchange(false)) return reopen_gate_unless_expired();
    if (!close_gate_through_link()) has_link_failed_ = true;
    spdlog::warn("the mount daemon has missed a lease deadline: invalidating the kernel's caches");
  }

  void close_gate_if_aborted() {
    if (resources_.gate == nullptr || is_connected(resources_.device)) return;
    if (!std::exchange(has_seen_abort_, true)) {
      close_gate_after_abort(resources_.gate, resources_.daemon_id,
                             resources_.mount->get_device_number());
    }
    // The daemon may be stopped. One event at a time does not delay the next deadline.
    resources_.gate->deny_next_event(/*timeout=*/0s);
  }

  // The kernel opens the gate when this process exits. The next mount does not wait for that.
  void deny_reads_until_unmounted() {
    const ReadGate* gate = resources_.gate;
    if (gate == nullptr) return;
    // These calls have loaded an old size. The event of a killed caller refers to the mount.
    run_while_failing_requests([gate] {
      gate->deny_received_events();
      gate->deny_queued_events();
    });
    if (is_connected(resources_.device)) return;
    close_other_descriptors({gate->get_descriptor(), gate->get_enabling_descriptor()});
    while (gate->is_closed_for_all_nodes()) gate->deny_next_event(kMaxSleepDuration);
  }

  // The daemon starts its own invalidation this long before a deadline.
  Duration get_lapse_margin() const { return resources_.lease_duration / 10; }

  // The longest wait for another thread's allocation. Another client may write a fifth of the lease
  // after a deadline.
  Duration get_allocation_timeout() const { return resources_.lease_duration / 20; }

  void update_dirty_page_limit() {
    if (has_expired_deadline(get_lapse_margin())) return dirty_page_limit_.throttle_stores();
    dirty_page_limit_.refresh_limit(read_boot_time());
  }

  Duration get_sleep_duration() const {
    const TimePoint now = read_boot_time();
    TimePoint wake_time = now + kMaxSleepDuration;
    for (size_t index = 0; index < handled_deadlines_.size(); ++index) {
      const TimePoint deadline = resources_.state->deadlines[index];
      if (deadline == handled_deadlines_[index]) continue;
      const TimePoint lapse_time = deadline - get_lapse_margin();
      wake_time = std::min(wake_time, lapse_time > now ? lapse_time : deadline);
    }
    return std::max(wake_time, now) - now;
  }

  // The daemon removes an expired deadline after it has invalidated the shard's nodes and closed
  // their gates.
  bool has_expired_deadline(Duration margin = 0s) const {
    const TimePoint max_deadline = read_boot_time() + margin;
    for (size_t index = 0; index < handled_deadlines_.size(); ++index) {
      if (resources_.state->deadlines[index].load() <= max_deadline) return true;
    }
    return false;
  }

  // A deadline that is renewed in time stays 0.6 leases away, and the shard evicts the session 0.2
  // leases after it. A shard that had no leader evicts it a lease after any later time. So the
  // boost then continues in intervals, which leave half of the time to the jobs. Only for
  // `booster_`.
  bool needs_boost() {
    const TimePoint now = read_boot_time();
    const Duration lease = resources_.lease_duration;
    const bool is_in_boost_interval = now.time_since_epoch() % (lease / 2) < lease / 4;
    bool is_needed = false;
    for (size_t index = 0; index < renewed_deadlines_.size(); ++index) {
      TimePoint& deadline = renewed_deadlines_[index];
      // The daemon removes the deadline of a lapsed lease.
      if (const TimePoint value = resources_.state->deadlines[index]; value != TimePoint::max()) {
        deadline = value;
      }
      is_needed |=
          deadline < now + (lease / 2) && (deadline > now - (lease / 5) || is_in_boost_interval);
    }
    return is_needed;
  }

  // True while the daemon's own invalidation needs no help, for each shard whose deadline has
  // expired. It skips the page READs that wait for a lease, whose failure would cause SIGBUS.
  bool is_daemon_invalidating() const {
    const TimePoint now = read_boot_time();
    for (size_t index = 0; index < handled_deadlines_.size(); ++index) {
      if (resources_.state->deadlines[index].load() <= now &&
          resources_.state->progress_times[index].load() + get_allocation_timeout() <= now) {
        return false;
      }
    }
    return true;
  }

  bool take_expired_deadlines() {
    const TimePoint now = read_boot_time();
    bool has_expired = false;
    for (size_t index = 0; index < handled_deadlines_.size(); ++index) {
      const TimePoint deadline = resources_.state->deadlines[index];
      if (deadline > now || deadline == handled_deadlines_[index]) continue;
      handled_deadlines_[index] = deadline;
      has_expired = true;
    }
    return has_expired;
  }

  bool wait_for_daemon_death(Duration timeout) {
    if (is_daemon_dead_ || getppid() != resources_.daemon_id) return true;
    // Unlike the timeout of poll(), the timer counts a suspend, and so expires on the resume.
    const itimerspec expiry{.it_value = {.tv_nsec = timeout.count()}};
    timerfd_settime(timer_.get(), 0, &expiry, nullptr);
    std::array<pollfd, 2> events{
        {{.fd = death_signal_.get(), .events = POLLIN}, {.fd = timer_.get(), .events = POLLIN}}};
    ppoll(events.data(), events.size(), &expiry.it_value, nullptr);
    has_daemon_faulted_ = timeout > 0s && core_dump_detector_.is_dumping_core();
    is_daemon_dead_ = has_daemon_faulted_ || events[0].revents != 0 ||
                      resources_.state->exit_detector.detect_exit();
    return is_daemon_dead_;
  }

  // The call of `splitter_`. Each page of a deferred READ would block one of its threads.
  void invalidate_range(NodeId node_id, PageRange range) {
    while (range.begin < range.end && !is_invalidation_obsolete_) {
      std::optional<PageRange> read;
      if (may_skip_reads_ && is_daemon_invalidating())
        read = resources_.state->find_deferred_read(node_id, range);
      if (!read) return static_cast<void>(invalidate_node_pages(resources_.device, node_id, range));
      if (range.begin < read->begin)
        invalidate_node_pages(resources_.device, node_id, {range.begin, read->begin});
      range.begin = read->end;
    }
  }

  // True if the daemon has finished the invalidation of each shard whose deadline was after `time`.
  bool has_daemon_invalidated_since(TimePoint time) const {
    for (size_t index = 0; index < handled_deadlines_.size(); ++index) {
      if (handled_deadlines_[index] != TimePoint::max() && handled_deadlines_[index] > time &&
          resources_.state->deadlines[index].load() != TimePoint::max()) {
        return false;
      }
    }
    return true;
  }

  void invalidate_parts() {
    for (size_t index = next_part_++; index < resources_.state->part_count; index = next_part_++) {
      const WatchdogState::NodePart& part = resources_.state->parts[index];
      const PageRange range{part.begin, part.end};
      if (range.begin < range.end) splitter_.invalidate_pages(part.node_id, range);
    }
  }

  void invalidate_nodes() {
    for (uint32_t slot = next_slot_++; slot < resources_.state->used_slot_count;
         slot = next_slot_++) {
      const NodeId node_id = resources_.state->node_ids[slot];
      if ((node_id & WatchdogState::kSealedNodeFlag) != 0) {
        invalidate_node_attributes(resources_.device, node_id & ~WatchdogState::kSealedNodeFlag);
      } else if (node_id != 0) {
        splitter_.invalidate_pages(node_id, {});
      }
    }
  }

  // The jobs of an earlier call may still wait for a page that the daemon has not answered.
  void start_invalidation() {
    dirty_page_limit_.throttle_stores();
    is_invalidation_obsolete_ = false;
    may_skip_reads_ = !wait_for_daemon_death(0s);
    next_part_ = 0;
    next_slot_ = 0;
    for (JobThread& thread : invalidation_threads_) thread.start_job();
    splitter_.start_queued_calls();
  }

  // Fails only the requests that may block it, and only if it is blocked or the daemon is dead.
  // Returns early if the daemon has finished its own invalidation.
  void wait_for_invalidation() {
    const TimePoint start_time = read_boot_time();
    const TimePoint blocked_time = start_time + kBlockedInvalidationDelay;
    TimePoint thread_deadline = start_time + get_allocation_timeout();
    while (!std::ranges::all_of(invalidation_threads_, &JobThread::is_idle) ||
           !splitter_.is_idle()) {
      const bool is_dead = wait_for_daemon_death(0s);
      if (is_dead && resources_.restart->may_have_successor()) return;
      if (!is_dead && !has_expired_deadline()) {
        is_invalidation_obsolete_ =
            has_daemon_invalidated_since(start_time - resources_.lease_duration);
        break;
      }
      if (take_expired_deadlines()) start_invalidation();
      const TimePoint now = read_boot_time();
      if (!splitter_.lacks_threads(kMaxBlockedThreadCount))
        thread_deadline = now + get_allocation_timeout();
      if (is_dead || (now >= blocked_time && !is_daemon_invalidating()) || now >= thread_deadline) {
        receive_request();
      } else {
        std::this_thread::sleep_for(1ms);
      }
    }
    // The other resent requests are at the head of the queue, and must not wait for the daemon.
    while (may_have_resent_requests_) receive_request(/*is_blocked=*/false);
    if (!is_connected(resources_.device)) evict_cached_pages(resources_.mount->get_device_number());
  }

  // See close_gate_after_abort(). A descriptor that stayed open would outlast an unmount.
  FileDescriptor find_link() const {
    return find_open_symlink(resources_.daemon_id, resources_.mount->get_device_number());
  }

  // If the daemon has died meanwhile, `link` can be the last reference to the mount.
  void close_link(FileDescriptor link) {
    pool_.submit([link = std::move(link)] {});
  }

  // The daemon cannot close the gates of its nodes, so their readers wait until it continues.
  // Returns false if the gate is still open.
  bool close_gate_through_link() {
    if (resources_.gate == nullptr || has_seen_abort_ || std::exchange(is_gate_closed_, true))
      return true;
    FileDescriptor link = find_link();
    const bool is_closed = link.is_open() && resources_.gate->close_all_nodes(link.get()) == 0;
    close_link(std::move(link));
    return is_closed;
  }

  // For a daemon without the privileges for a link. The kernel sends a GETATTR for the root.
  void close_gate_through_mount_point() {
    std::atomic<bool> is_running = true;
    pool_.submit([&] {
      mount_point_thread_id_ = gettid();
      if (resources_.gate->close_all_nodes(resources_.mount->open_root().get()) != 0) {
        spdlog::warn("cannot close the read gate: the mount point does not lead to the mount");
      }
      is_running = false;
    });
    const TimePoint blocked_time = read_boot_time() + kBlockedGateDelay;
    while (is_running) receive_request(/*is_blocked=*/read_boot_time() >= blocked_time);
    mount_point_thread_id_ = -1;
  }

  void reopen_gate_unless_expired() {
    if (!is_gate_closed_ || !is_connected(resources_.device) || has_expired_deadline()) return;
    FileDescriptor link = find_link();
    resources_.gate->reopen_all_nodes(link);
    close_link(std::move(link));
    is_gate_closed_ = false;
  }

  // Unless `is_blocked`, it leaves the daemon's requests alone, and forwards all that it can.
  void receive_request(bool is_blocked = true) {
    if (is_blocked && read_boot_time() >= next_resend_time_) {
      resources_.state->has_resent_requests = true;
      resend_requests(resources_.device);
      next_resend_time_ = read_boot_time() + kResendInterval;
    }
    resources_.state->spool.is_receiving = true;
    const absl::Cleanup cleanup = [this] { resources_.state->spool.is_receiving = false; };
    const std::string_view message = read_message();
    may_have_resent_requests_ = !message.empty() && is_resent(get_header(message));
    if (message.empty()) return;
    const fuse_in_header& header = get_header(message);
    if (std::cmp_equal(header.pid, mount_point_thread_id_.load()) &&
        header.opcode == FUSE_GETATTR) {
      return send_discarded_attributes(resources_.device, header);
    }
    if (header.opcode == FUSE_DESTROY) has_received_destroy_ = true;
    if (is_resent(header)) resources_.state->record_resent_request(header);
    const bool is_dead = wait_for_daemon_death(0s);
    if (!is_dead && is_page_write_back(message) && relay_.spool_write(message)) {
      return confirm_write(resources_.device, message);
    }
    // A server may have a resent change, and only the daemon can tell when that has ended.
    const bool is_failed_early = is_resent(header) && !is_metadata_change(message);
    if (is_dead || is_failed_early || (is_blocked && can_block_invalidation(message))) {
      fail_message(message);
    } else {
      relay_.forward_request(message);
    }
  }

  // Thread-safe.
  void fail_message(std::string_view message) {
    // The kernel holds page WRITEs back during a truncation.
    if (is_page_write_back(message) || is_truncation(message))
      changed_nodes_.insert_node(get_header(message).nodeid);
    if (is_page_write_back(message)) {
      resources_.state->discarded_nodes.insert_node(get_header(message).nodeid);
    }
    fail_request(resources_.device, get_header(message),
                 is_daemon_dead_ || getppid() != resources_.daemon_id ? ENOTCONN : EIO);
  }

  // Returns nothing after kReceiveTimeout.
  std::string_view read_message() {
    pollfd queue{.fd = resources_.device, .events = POLLIN};
    poll(&queue, 1, kReceiveTimeout / 1ms);
    const ssize_t size = read(resources_.device, buffer_.get_mutable_data(), buffer_.size());
    if (size < 0 && errno != EAGAIN) std::this_thread::sleep_for(kReceiveTimeout);
    return buffer_.get_view().substr(0, std::max<ssize_t>(size, 0));
  }

  const WatchdogResources resources_;
  const FileDescriptor death_signal_ = open_signal_descriptor(kDaemonDeathSignal);
  const FileDescriptor timer_{timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC)};
  const CoreDumpDetector core_dump_detector_{resources_.daemon_id};
  DirtyPageLimit dirty_page_limit_{resources_.mount->get_device_number(),
                                   resources_.lease_duration};
  std::vector<TimePoint> handled_deadlines_;
  // By shard: the deadline of the last renewal. Owned by the thread of `booster_`.
  std::vector<TimePoint> renewed_deadlines_ = handled_deadlines_;
  Buffer buffer_ = Buffer::allocate(kMaxMessageBytes);
  TimePoint next_resend_time_;
  bool may_have_resent_requests_ = false;
  std::atomic<bool> is_daemon_dead_ = false;
  std::atomic<bool> should_close_gate_ = false;
  // These three are owned by `gate_thread_` unless that is idle.
  bool is_gate_closed_ = false;
  bool has_link_failed_ = false;
  bool has_seen_abort_ = false;
  bool has_received_destroy_ = false;
  const uint64_t generation_ = resources_.restart->generation;
  bool has_later_daemon_ = false;
  // The Handover empties `changed_nodes_`.
  std::optional<std::vector<SyncedFile>> handed_over_files_;
  bool has_daemon_faulted_ = false;
  // The nodes whose dirty pages this process may ever have discarded.
  NodeIdSet changed_nodes_{};
  std::atomic<pid_t> mount_point_thread_id_ = -1;
  RequestRelay relay_{resources_.forwarding_socket, *resources_.spool, get_allocation_timeout(),
                      std::bind_front(&WatchdogProcess::fail_message, this)};
  std::atomic<size_t> next_part_ = 0;
  std::atomic<uint32_t> next_slot_ = 0;
  // The daemon has finished its own invalidation, so the remaining calls have no effect.
  std::atomic<bool> is_invalidation_obsolete_ = false;
  std::atomic<bool> may_skip_reads_ = false;
  InvalidationSplitter splitter_{std::bind_front(&WatchdogProcess::invalidate_range, this),
                                 [this] { invalidate_nodes(); }, kSplitterThreadCount};
  std::list<JobThread> invalidation_threads_;
  JobThread gate_thread_{[this] { update_gate(); }};
  ThreadPool pool_{"capfs-watchdog", kPoolThreadCount};
  PriorityBooster booster_{resources_.daemon_id,
                           std::min(resources_.lease_duration / 40, kMaxSleepDuration),
                           [this] { return !is_daemon_dead_ && needs_boost(); }};
};

// Forks, so that neither the read gate nor the next mount waits for a server.
void start_session_closer(const WatchdogResources& resources,
                          const std::vector<SyncedFile>& synced_files) {
  if (fork_without_log_thread() != 0) return;
  set_thread_name("capfs-closer");
  close_other_descriptors({STDERR_FILENO, resources.lock->get_descriptor()});
  initialize_log();
  sigset_t signals;
  sigemptyset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  const Result<void> result =
      resources.session_closer(synced_files, FileDescriptor(resources.lock->get_descriptor()));
  if (!result) spdlog::warn("cannot end the dead daemon's sessions: {}", result.error().message);
  flush_log();
  _exit(0);
}

}  // namespace

size_t count_invalidation_threads() {
  return std::clamp<size_t>(count_usable_cores(), 1, kMaxThreadCount);
}

void WatchdogState::record_resent_request(const fuse_in_header& header) {
  const uint64_t number = get_request_number(header);
  uint64_t previous_number = max_resent_number;
  while (previous_number < number &&
         !max_resent_number.compare_exchange_weak(previous_number, number)) {
  }
}

std::optional<PageRange> WatchdogState::find_deferred_read(NodeId node_id, PageRange range) const {
  const uint64_t version = deferred_read_version;
  std::optional<PageRange> lowest_read;
  for (const NodePart& part : std::span(deferred_reads).first(deferred_read_count)) {
    const PageRange read{part.begin, part.end};
    if (part.node_id == node_id && read.overlaps(range) &&
        (!lowest_read || read.begin < lowest_read->begin)) {
      lowest_read = read;
    }
  }
  return version % 2 == 0 && version == deferred_read_version ? lowest_read : std::nullopt;
}

void invalidate_file_sizes(int device, dev_t device_number, const WatchdogState& state) {
  std::vector<NodeId> node_ids(state.node_ids.begin(),
                               state.node_ids.begin() + state.used_slot_count);
  std::erase_if(node_ids, [](NodeId node_id) {
    return node_id == 0 || node_id == FUSE_ROOT_ID ||
           (node_id & WatchdogState::kSealedNodeFlag) != 0;
  });
  if (node_ids.empty() || !is_connected(device)) return;
  // A reader that still holds a last page would copy its padding.
  ReaderBarrier barrier;
  barrier.wait_for_file_system(device_number);
  for (const NodeId node_id : node_ids) raise_node_size(device, node_id, kUnreachableFileSize);
  // copy_file_range() loads the size before it reaches the gate.
  barrier.wait_for_file_system(device_number);
}

// A mark needs read permission for some inode, which the kernel checks with a request unless it is
// a symbolic link.
void close_gate_after_abort(const ReadGate* gate, pid_t daemon_id, dev_t device_number) {
  if (gate == nullptr) return;
  const FileDescriptor link = find_open_symlink(daemon_id, device_number);
  if (link.is_open()) gate->close_all_nodes(link.get());
}

void run_watchdog_process(const WatchdogResources& resources) {
  // A signal for the daemon's process group or terminal must not stop or end this process.
  setsid();
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  prctl(PR_SET_PDEATHSIG, kDaemonDeathSignal);
  set_thread_name("capfs-watchdog");
  // Busy jobs must not delay an invalidation. The threads inherit this.
  setpriority(PRIO_PROCESS, 0, PRIO_MIN);
  std::vector<int> kept_descriptors =
      resources.pins == nullptr ? std::vector<int>() : resources.pins->list_object_descriptors();
  kept_descriptors.insert(
      kept_descriptors.end(),
      {STDERR_FILENO, resources.device, resources.forwarding_socket,
       resources.spool->get_descriptor(), resources.lock->get_descriptor(),
       resources.mount->get_namespace_descriptor(),
       resources.gate == nullptr ? -1 : resources.gate->get_descriptor(),
       resources.gate == nullptr ? -1 : resources.gate->get_enabling_descriptor()});
  close_other_descriptors(std::move(kept_descriptors));
  initialize_log();
  WatchdogProcess process(resources);
  const std::optional<std::vector<SyncedFile>> synced_files = process.run();
  // A thread that waits for the reply to a DESTROY would keep all descriptors open.
  close(resources.device);
  if (synced_files) start_session_closer(resources, *synced_files);
  flush_log();
  _exit(0);
}

}  // namespace capfs::fuse
