#include "fuse/watchdog/handover.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include <algorithm>
#include <set>
#include <thread>

#include "base/thread_start.h"
#include "fuse/caller/process_inspection.h"
#include "fuse/caller/reader_barrier.h"
#include "fuse/channel/request_kind.h"
#include "fuse/mount/mount_clone.h"
#include "fuse/nodes/read_gate.h"

namespace capfs::fuse {
namespace {

using Clock = std::chrono::steady_clock;

// A truncation suspends the write-back that an invalidation waits for.
constexpr Duration kBlockingTruncationTimeout = 200ms;
// After this time without the end of a step, any held request may be the cause.
constexpr Duration kBlockedStepTimeout = 2s;
constexpr int kSuccessorPollMilliseconds = 5;

bool takes_reply(const fuse_in_header& header) {
  constexpr std::array kOpcodes{FUSE_FORGET, FUSE_BATCH_FORGET, FUSE_INTERRUPT, FUSE_NOTIFY_REPLY};
  return std::ranges::count(kOpcodes, header.opcode) == 0;
}

// The daemon can close the last copy of an application's descriptor.
bool is_daemon_request(pid_t daemon_id, std::string_view message) {
  const fuse_in_header& header = get_header(message);
  if (header.opcode == FUSE_RELEASE &&
      get_arguments<fuse_release_in>(message).fh != kInternalHandle) {
    return false;
  }
  return header.pid != 0 && tgkill(daemon_id, static_cast<pid_t>(header.pid), 0) == 0;
}

bool has_running_thread(pid_t process_id) {
  const auto thread_ids = list_numbered_entries(fmt::format("/proc/{}/task", process_id));
  return std::ranges::any_of(thread_ids.value_or(std::vector<uint32_t>()), [](uint32_t thread_id) {
    return read_thread_file(thread_id, "status").find("\nState:\tR") != std::string::npos;
  });
}

}  // namespace

bool Handover::prepare_kernel(const JobThread& gate_thread) {
  if (restart_.is_cancelled || !is_connected(resources_.device)) return false;
  if (restart_.has_overflowed() || !resources_.mount->is_attached()) {
    spdlog::warn("cannot restart the mount daemon: {}",
                 restart_.has_overflowed() ? "its state has exceeded the restart tables"
                                           : "the mount point no longer leads to the mount");
    return false;
  }
  if (is_drained_) {
    // The daemon has saved the pages, or recorded their loss.
    changed_nodes_.take_nodes();
    while (hold_next_request()) {
    }
    are_resent_requests_unexecuted_ = true;
  } else {
    spdlog::warn("the mount daemon has died: holding the requests for its successor");
  }
  const BpfDescriptors pin_links = attach_pin_tracer();
  hold_received_requests();
  invalidate_nodes();
  while (!gate_thread.is_idle()) hold_next_request();
  if (!close_gate()) return false;
  // Until then, a thread of the daemon may still take a request, or complete a reply.
  wait_for_daemon_threads();
  end_daemon_truncations();
  hold_received_requests();
  invalidate_nodes();
  hold_requests_during([this] {
    // The next daemon does not know which readers hold a last page, and may raise the size.
    // Nobody renews the sessions meanwhile, so that daemon waits for a reader without CPU time.
    if (!ReaderBarrier().wait_for_file_system(resources_.mount->get_device_number(),
                                              resources_.lease_duration / 20)) {
      restart_.has_unfinished_readers = true;
    }
    if (resources_.gate != nullptr && (!is_drained_ || restart_.gate_events.has_overflowed)) {
      resources_.gate->deny_received_events(&restart_.gate_events);
    }
  });
  // A read-ahead that had loaded the size before a truncation may have added pages of zeros.
  invalidate_nodes();
  // A page WRITE that the daemon had received may have outlasted its page.
  hold_received_requests();
  // No tracer observes these pages from now on. A drained daemon has passed its own.
  if (!pin_links.empty()) record_endangered_nodes();
  return is_connected(resources_.device);
}

BpfDescriptors Handover::attach_pin_tracer() {
  if (is_drained_ || resources_.pins == nullptr || !resources_.pins->is_in_use()) return {};
  // Without the daemon's links, such a page may have been written and freed unobserved.
  record_endangered_nodes();
  Result<BpfDescriptors> links = resources_.pins->attach_programs();
  if (!links) changed_nodes_.insert_node(0);
  return std::move(links).value_or(BpfDescriptors());
}

void Handover::record_endangered_nodes() {
  for (const NodeId node_id : resources_.pins->take_endangered_nodes()) {
    changed_nodes_.insert_node(node_id);
  }
}

void Handover::publish_state() {
  for (const NodeId node_id : changed_nodes_.take_nodes()) {
    if (node_id == 0) {
      restart_.has_unlisted_lost_pages = true;
    } else {
      restart_.lost_page_nodes.insert_node(node_id);
    }
  }
  size_t request_count = 0;
  for (const auto& [number, request] : held_requests_) {
    // The next daemon fails a resent request that is not listed.
    if (request_count == restart_.inherited_requests.size()) break;
    restart_.inherited_requests[request_count++] = {number, request.is_executable};
  }
  restart_.inherited_request_count = request_count;
  // A successor replaces it.
  const pid_t supervisor_id = restart_.supervisor_id;
  restart_.handed_over_generation = generation_;
  if (supervisor_id != 0) kill(supervisor_id, kRestartStateSignal);
}

bool Handover::wait_for_successor() const {
  const pid_t process_id = is_drained_ ? restart_.successor_id : restart_.supervisor_id;
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  while (restart_.restored_generation <= generation_) {
    pollfd exit_event{.fd = process.get(), .events = POLLIN};
    if (restart_.is_cancelled || !process.is_open() ||
        poll(&exit_event, 1, kSuccessorPollMilliseconds) > 0) {
      return false;
    }
  }
  return true;
}

bool Handover::is_executable(std::string_view message) const {
  const fuse_in_header& header = get_header(message);
  return !is_resent(header) || classify_request(message).type == RequestKind::Type::kRepeatable ||
         (are_resent_requests_unexecuted_ &&
          get_request_number(header) > resources_.state->max_resent_number);
}

bool Handover::hold_next_request() {
  const std::string_view message = read_message_();
  if (message.empty()) return false;
  const fuse_in_header& header = get_header(message);
  if (!takes_reply(header)) return true;
  if (std::cmp_equal(header.pid, job_thread_id_.load()) && header.opcode == FUSE_GETATTR) {
    send_discarded_attributes(resources_.device, header);
  } else if (is_page_write_back(message)) {
    changed_nodes_.insert_node(header.nodeid);
    fail_request(resources_.device, header, EIO);
  } else if (is_daemon_request(resources_.daemon_id, message)) {
    fail_request(resources_.device, header, EIO);
  } else {
    const auto [entry, is_new] = held_requests_.try_emplace(
        get_request_number(header),
        HeldRequest{header, is_executable(message), is_truncation(message), is_page_read(message)});
    entry->second.header = header;
    if (is_new && is_truncation(message) && !entry->second.is_executable) {
      changed_nodes_.insert_node(header.nodeid);
    }
    if (is_new && is_page_read(message)) {
      const auto& read = get_arguments<fuse_read_in>(message);
      invalidation_.add_unanswered_read(header.nodeid, make_page_range(read.offset, read.size));
    }
  }
  return true;
}

void Handover::hold_received_requests() {
  resend_requests(resources_.device);
  while (hold_next_request()) {
  }
}

void Handover::hold_requests_during(const std::function<void()>& job) {
  std::atomic<bool> is_running = true;
  std::thread thread = start_thread_with_retries([&] {
    job_thread_id_ = gettid();
    job();
    is_running = false;
  });
  while (is_running) hold_next_request();
  thread.join();
  job_thread_id_ = -1;
}

void Handover::fail_held_requests(const std::function<bool(const HeldRequest&)>& is_selected) {
  std::erase_if(held_requests_, [&](const auto& entry) {
    if (!is_selected(entry.second)) return false;
    fail_request(resources_.device, entry.second.header, EIO);
    return true;
  });
}

void Handover::invalidate_nodes() {
  std::vector<NodeId> node_ids;
  for (uint32_t slot = 0; slot < resources_.state->used_slot_count; ++slot) {
    const NodeId node_id = resources_.state->node_ids[slot];
    if ((node_id & WatchdogState::kSealedNodeFlag) != 0) {
      invalidate_node_attributes(resources_.device, node_id & ~WatchdogState::kSealedNodeFlag);
    } else if (node_id != 0) {
      // A blocked call must not delay this for the nodes behind it.
      invalidate_node_attributes(resources_.device, node_id);
      node_ids.push_back(node_id);
    }
  }
  invalidation_.start_invalidation(std::move(node_ids));
  const Clock::time_point start_time = Clock::now();
  Clock::time_point resend_time = start_time;
  while (!invalidation_.is_finished()) {
    if (hold_next_request() || Clock::now() - resend_time < kBlockingTruncationTimeout) continue;
    // A thread of the daemon may have taken a request since the last time.
    hold_received_requests();
    resend_time = Clock::now();
    fail_held_requests([&](const HeldRequest& request) {
      // A drained daemon has left no dirty page.
      const Duration timeout = is_drained_             ? resources_.lease_duration / 2
                               : request.is_truncation ? kBlockingTruncationTimeout
                                                       : kBlockedStepTimeout;
      return invalidation_.is_invalidating(request.header.nodeid) &&
             resend_time - start_time >= timeout;
    });
  }
}

bool Handover::close_gate() {
  if (resources_.gate == nullptr) return true;
  bool is_closed = false;
  hold_requests_during([&] {
    is_closed = resources_.gate->close_all_nodes(resources_.mount->open_root().get()) == 0;
  });
  if (!is_closed) spdlog::warn("cannot restart the mount daemon: the read gate stays open");
  return is_closed;
}

// Such a thread waits for the page of a held READ, and would zero the successor's reply.
void Handover::end_daemon_truncations() {
  if (is_drained_) return;
  std::set<NodeId> node_ids;
  for (const auto& [node_id, history] :
       RestartState::WriteHistoryRecords(restart_.write_histories).list_records()) {
    if (history.is_lowering) node_ids.insert(node_id);
  }
  const Clock::time_point deadline = Clock::now() + kBlockedStepTimeout;
  while (!node_ids.empty() && getppid() == resources_.daemon_id && Clock::now() < deadline) {
    hold_received_requests();
    fail_held_requests([&](const HeldRequest& request) {
      return request.is_page_read && node_ids.contains(request.header.nodeid);
    });
  }
}

// A thread that sleeps in the kernel may wait for a held request, and ends after the reply.
void Handover::wait_for_daemon_threads() {
  const Clock::time_point start_time = Clock::now();
  while (getppid() == resources_.daemon_id) {
    hold_received_requests();
    if (has_running_thread(resources_.daemon_id)) continue;
    // A drained daemon has closed its ports.
    if (!restart_.needs_daemon_exit || is_drained_) return;
    if (Clock::now() - start_time >= kBlockingTruncationTimeout) {
      fail_held_requests(
          [](const HeldRequest& request) { return request.header.opcode != FUSE_RELEASE; });
    }
  }
}

}  // namespace capfs::fuse
