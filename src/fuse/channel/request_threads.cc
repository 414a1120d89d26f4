#include "fuse/channel/request_threads.h"

#include <poll.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <vector>

#include <sys/syscall.h>
#include "base/deferred_wakeups.h"
#include "fuse/channel/thread_priority.h"
#include "fuse/channel/device.h"

namespace capfs::fuse {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kStopSignal = SIGUSR2;
constexpr size_t kMinAdoptedBytes = kMaxTransferBytes / 8 * 7;
// A burst of requests survives two long waits, such as those for a server.
constexpr uint32_t kMaxBurstScore = 4;
// A thread adds another when it has been busy for this long and large transfers are waiting.
constexpr Duration kMaxBacklogDuration = 50us;
// It ends, unless it is the last, when it has seen no waiting transfer for this long.
constexpr Duration kMaxSpareDuration = 2ms;

}  // namespace

struct RequestThreads::ThreadState {
  Buffer buffer = Buffer::allocate(kMaxMessageBytes);
  std::string_view message;
  std::optional<RequestBarrier::ReadScope> read_scope;
  bool is_buffer_adopted = false;
  std::vector<Callback> deferred_replies;
  bool has_large_reply = false;

  // Increases with each wait that polling covers or would have covered, and halves with the others.
  uint32_t burst_score = kMaxBurstScore;
  uint32_t last_caller_id = 0;
  Clock::time_point busy_start_time = Clock::now();
  Clock::time_point last_backlog_time = Clock::now();
};

thread_local RequestThreads::ThreadState* RequestThreads::current_state = nullptr;

RequestThreads::RequestThreads(Options options)
    : options_(std::move(options)), pool_("fuse-request", options_.max_thread_count) {
  install_interrupting_handler(kStopSignal);
  add_thread();
}

RequestThreads::~RequestThreads() {
  is_stopping_ = true;
  // A signal that arrives just before poll() is lost, so it is repeated.
  while (wake_threads()) std::this_thread::sleep_for(200us);
}

bool RequestThreads::wake_threads() {
  const MutexLock lock(mutex_);
  if (sleeping_thread_) pthread_kill(*sleeping_thread_, kStopSignal);
  return thread_count_ > 0;
}

void RequestThreads::add_thread() {
  const MutexLock lock(mutex_);
  if (thread_count_ == options_.max_thread_count) return;
  ++thread_count_;
  pool_.submit([this] { run_thread(); });
}

void RequestThreads::run_thread() {
  ThreadState state;
  current_state = &state;
  static const bool x_defer = getenv("X_DEFER");
  if (getenv("X_PRIO")) raise_thread_priority();
  if (getenv("X_SLICE")) {
    struct { uint32_t size = 48, policy = 0; uint64_t flags = 1; int32_t nice = 0; uint32_t priority = 0; uint64_t runtime = 300000, deadline = 0, period = 0; } a;
    syscall(SYS_sched_setattr, 0, &a, 0);
  }
  while (receive_message(state)) {
    std::optional<DeferredWakeups> wakeups;
    if (x_defer) wakeups.emplace();
    options_.process_message(state.message);
    state.read_scope.reset();
    state.message = {};
    for (Callback& reply : state.deferred_replies) reply();
    state.deferred_replies.clear();
    state.has_large_reply = false;
    if (std::exchange(state.is_buffer_adopted, false)) {
      state.buffer = Buffer::allocate(kMaxMessageBytes);
    }
  }
  current_state = nullptr;
}

bool RequestThreads::receive_message(ThreadState& state) {
  const Clock::time_point start_time = Clock::now();
  if (start_time - state.last_backlog_time > kMaxSpareDuration) {
    state.last_backlog_time = start_time;
    if (leave_unless_last()) return false;
  }
  for (bool is_first_read = true; !is_stopping_; is_first_read = false) {
    if (options_.barrier != nullptr) state.read_scope.emplace(*options_.barrier);
    const ssize_t size =
        read(options_.descriptor, state.buffer.get_mutable_data(), state.buffer.size());
    if (size > 0) {
      state.message = state.buffer.get_view().substr(0, size);
      const bool is_burst = is_first_read || Clock::now() - start_time < options_.poll_duration;
      state.burst_score =
          is_burst ? std::min(state.burst_score + 1, kMaxBurstScore) : state.burst_score / 2;
      observe_backlog(state, /*was_queued=*/is_first_read);
      return true;
    }
    state.read_scope.reset();
    if (size == 0 || (errno != EINTR && errno != EAGAIN && errno != ENOENT)) {
      options_.on_closed();
      break;
    }
    if (state.burst_score > 0 && Clock::now() - start_time < options_.poll_duration) {
      // The scheduler may have queued the caller of the last request on this core.
      static const bool x_spin = getenv("X_SPIN");
      if (!x_spin) sched_yield();
      continue;
    }
    if (leave_unless_last()) return false;
    sleep_until_readable();
  }
  const MutexLock lock(mutex_);
  --thread_count_;
  return false;
}

bool RequestThreads::leave_unless_last() {
  const MutexLock lock(mutex_);
  if (thread_count_ == 1) return false;
  --thread_count_;
  return true;
}

void RequestThreads::sleep_until_readable() {
  set_sleeping_thread(pthread_self());
  pollfd queue{.fd = options_.descriptor, .events = POLLIN};
  poll(&queue, 1, /*timeout=*/-1);
  set_sleeping_thread(std::nullopt);
}

void RequestThreads::set_sleeping_thread(std::optional<pthread_t> thread) {
  const MutexLock lock(mutex_);
  sleeping_thread_ = thread;
}

void RequestThreads::observe_backlog(ThreadState& state, bool was_queued) {
  const Clock::time_point now = Clock::now();
  if (!was_queued) state.busy_start_time = now;
  // Small requests gain nothing from more threads, and cost three times the CPU time.
  if (get_transfer_size(state.message) < kMinLargeTransferBytes) return;
  const uint32_t caller_id = get_header(state.message).pid;
  // A caller that shares this core has always queued its next request. Read-ahead is concurrent.
  const bool is_concurrent =
      std::exchange(state.last_caller_id, caller_id) != caller_id || is_page_read(state.message);
  if (!was_queued || !is_concurrent) return;
  state.last_backlog_time = now;
  if (now - state.busy_start_time < kMaxBacklogDuration) return;
  state.busy_start_time = now;
  add_thread();
}

std::string_view RequestThreads::get_current_message() {
  return current_state == nullptr ? std::string_view() : current_state->message;
}

Buffer RequestThreads::take_message_data(std::string_view data) {
  if (data.size() < kMinAdoptedBytes) return Buffer::copy_from(data);
  current_state->is_buffer_adopted = true;
  return current_state->buffer.slice(data.data() - current_state->buffer.data(), data.size());
}

bool RequestThreads::defer_reply(Callback& reply, bool is_large) {
  if (get_current_message().empty() ||
      (is_large && std::exchange(current_state->has_large_reply, true))) {
    return false;
  }
  current_state->deferred_replies.push_back(std::move(reply));
  return true;
}

}  // namespace capfs::fuse
