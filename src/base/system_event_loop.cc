#include "base/system_event_loop.h"

#include <openssl/rand.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <deque>
#include <future>
#include <map>
#include <unordered_map>

#include "base/check.h"
#include "base/file_descriptor.h"
#include "base/thread_start.h"

namespace capfs {
namespace {

// A thread that borrowed the loop has duties of its own, such as other sockets. After this long it
// passes the remaining callbacks to the loop's thread, at the cost of one wake-up.
constexpr Duration kMaxInlineDuration = 200us;
// A thread that needed longer than this lacks CPU time, or ran a long callback. It then borrows no
// loop for a multiple of that duration, so that its other sockets, with their renewals, do not
// wait.
constexpr Duration kSlowInlineDuration = 20ms;
constexpr int kInlinePauseFactor = 16;
constexpr Duration kMaxInlinePause = 10s;
constexpr Duration kStopCheckInterval = 100ms;
thread_local TimePoint inline_pause_end_time;

// The loop whose callbacks the current thread is running.
thread_local const void* current_loop = nullptr;

// Whether the current thread is inside a dispatch() that may still adopt compute work, or has.
enum class Adoption : uint8_t { kForbidden, kAllowed, kPending };
thread_local Adoption adoption = Adoption::kForbidden;
thread_local bool is_adopting_thread = false;

Duration read_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

TimePoint read_boot_time() { return TimePoint(read_clock(CLOCK_BOOTTIME)); }

}  // namespace

// Callbacks are run and destroyed without `mutex_`, because both may call the loop.
class SystemEventLoop::State {
 public:
  explicit State(std::string name) : name_(std::move(name)) {
    CAPFS_CHECK(wakeup_descriptor_.is_open() && timer_descriptor_.is_open(),
                "cannot create the descriptors of loop={}: errno={}", name_, errno);
  }

  void start() {
    const std::lock_guard lock(lifecycle_mutex_);
    CAPFS_CHECK(!thread_.joinable(), "loop={} is already started", name_);
    thread_ = start_thread_with_retries([this] { run_thread(); });
  }

  void stop() {
    check_outside_loop();
    const std::lock_guard lifecycle_lock(lifecycle_mutex_);
    std::unique_lock lock(mutex_);
    is_stopped_ = true;
    lock.unlock();
    wake_thread();
    if (thread_.joinable()) thread_.join();

    lock.lock();
    stop_condition_.wait(lock, [&] { return runner_ != Runner::kCaller; });
    has_run_last_callback_ = true;
    stop_condition_.wait(lock, [&] { return running_work_count_ == 0; });
    const auto dropped_callbacks = std::exchange(callbacks_, {});
    const auto dropped_timers = std::exchange(timers_, {});
    const auto dropped_work = std::exchange(queued_work_, {});
    timer_deadlines_.clear();
    lock.unlock();
  }

  bool has_run_last_callback() {
    const std::lock_guard lock(mutex_);
    return has_run_last_callback_;
  }

  void check_outside_loop() const {
    CAPFS_CHECK(current_loop != this, "a callback of loop={} must not wait for that loop", name_);
  }

  void add_callback(Callback callback, bool may_run_inline) {
    std::unique_lock lock(mutex_);
    if (is_stopped_) return;
    callbacks_.push_back(std::move(callback));
    schedule_callbacks(std::move(lock), may_run_inline);
  }

  TimerId start_timer(Duration delay, Callback callback) {
    const TimePoint now = read_boot_time();
    const TimePoint deadline = now + std::clamp(delay, Duration::zero(), TimePoint::max() - now);
    const std::lock_guard lock(mutex_);
    const TimerId timer_id = next_timer_id_++;
    if (is_stopped_) return timer_id;
    timers_.emplace(std::pair(deadline, timer_id), std::move(callback));
    timer_deadlines_.emplace(timer_id, deadline);
    // The loop's thread arms the descriptor itself before it sleeps.
    if (runner_ != Runner::kLoopThread) arm_timer_descriptor();
    return timer_id;
  }

  // Leaves the descriptor armed: most timers are cancelled, and one early wake-up is cheaper than
  // a system call for each.
  void cancel_timer(TimerId timer_id) {
    Callback cancelled_callback;
    const std::lock_guard lock(mutex_);
    if (const auto deadline = timer_deadlines_.extract(timer_id)) {
      cancelled_callback = std::move(timers_.extract({deadline.mapped(), timer_id}).mapped());
    }
  }

  // The work waits here and not in the pool, so that stop() can destroy it.
  bool add_work(WorkKind kind, Callback work, Callback completion) {
    const std::lock_guard lock(mutex_);
    if (is_stopped_) return false;
    get_work_queue(kind).push_back({std::move(work), std::move(completion)});
    return true;
  }

  void run_next_work(WorkKind kind) {
    std::unique_lock lock(mutex_);
    if (is_stopped_) return;
    Work item = std::move(get_work_queue(kind).front());
    get_work_queue(kind).pop_front();
    ++running_work_count_;
    lock.unlock();
    item.work();
    item.work = nullptr;

    lock.lock();
    --running_work_count_;
    callbacks_.push_back(std::move(item.completion));
    if (is_stopped_) {
      stop_condition_.notify_all();
      return;
    }
    schedule_callbacks(std::move(lock), /*may_run_inline=*/true);
  }

  // A call of RAND_bytes() costs a system call, and source selection needs many values per chunk.
  uint64_t generate_random() {
    const std::lock_guard lock(mutex_);
    if (unused_random_count_ == 0) {
      const int status = RAND_bytes(reinterpret_cast<unsigned char*>(random_values_.data()),
                                    sizeof(random_values_));
      CAPFS_CHECK(status == 1, "RAND_bytes returned {}", status);
      unused_random_count_ = random_values_.size();
    }
    return std::exchange(random_values_.at(--unused_random_count_), 0);
  }

 private:
  // The thread that has the exclusive right to run callbacks.
  enum class Runner : uint8_t { kNone, kLoopThread, kCaller };

  struct Work {
    Callback work;
    Callback completion;
  };

  std::deque<Work>& get_work_queue(WorkKind kind) {
    return queued_work_.at(static_cast<size_t>(kind));
  }

  void schedule_callbacks(std::unique_lock<std::mutex> lock, bool may_run_inline) {
    if (runner_ != Runner::kNone) return;
    const TimePoint start_time =
        may_run_inline && current_loop == nullptr ? read_boot_time() : TimePoint::min();
    if (start_time >= inline_pause_end_time) {
      runner_ = Runner::kCaller;
      current_loop = this;
      Duration duration{};
      do {
        run_next_callback(lock);
        duration = read_boot_time() - start_time;
      } while (!callbacks_.empty() && !is_stopped_ && duration < kMaxInlineDuration);
      if (duration > kSlowInlineDuration) {
        inline_pause_end_time =
            start_time + std::min(kInlinePauseFactor * duration, kMaxInlinePause);
      }
      current_loop = nullptr;
      runner_ = Runner::kNone;
      if (is_stopped_) stop_condition_.notify_all();
      if (callbacks_.empty() && !has_timer_expired_) return;
    }
    runner_ = Runner::kLoopThread;
    lock.unlock();
    wake_thread();
  }

  static void run_unlocked(std::unique_lock<std::mutex>& lock, Callback callback) {
    lock.unlock();
    if (callback) callback();
    callback = nullptr;
    lock.lock();
  }

  void run_next_callback(std::unique_lock<std::mutex>& lock) {
    Callback callback = std::move(callbacks_.front());
    callbacks_.pop_front();
    run_unlocked(lock, std::move(callback));
  }

  // Runs the timers and callbacks that are ready now, so that neither kind starves the other.
  // Returns false if there was none.
  bool run_round(std::unique_lock<std::mutex>& lock) {
    bool has_run = false;
    const TimePoint now = read_boot_time();
    while (!is_stopped_ && !timers_.empty() && timers_.begin()->first.first <= now) {
      auto timer = timers_.extract(timers_.begin());
      timer_deadlines_.erase(timer.key().second);
      run_unlocked(lock, std::move(timer.mapped()));
      has_run = true;
    }
    for (size_t count = callbacks_.size(); count > 0 && !is_stopped_; --count) {
      run_next_callback(lock);
      has_run = true;
    }
    return has_run;
  }

  void run_thread() {
    set_thread_name(name_);
    current_loop = this;
    std::unique_lock lock(mutex_);
    while (!is_stopped_) {
      if (runner_ == Runner::kNone && has_timer_expired_) runner_ = Runner::kLoopThread;
      if (runner_ == Runner::kLoopThread) {
        if (run_round(lock)) continue;
        if (std::exchange(has_timer_expired_, false)) armed_deadline_ = TimePoint::max();
        arm_timer_descriptor();
        runner_ = Runner::kNone;
      }
      lock.unlock();
      const bool has_timer_expired = wait_for_descriptors();
      lock.lock();
      has_timer_expired_ |= has_timer_expired;
    }
  }

  void arm_timer_descriptor() {
    if (timers_.empty() || timers_.begin()->first.first >= armed_deadline_) return;
    armed_deadline_ = timers_.begin()->first.first;
    const Duration time = armed_deadline_.time_since_epoch();
    const itimerspec value{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
    const int status = timerfd_settime(timer_descriptor_.get(), TFD_TIMER_ABSTIME, &value, nullptr);
    CAPFS_CHECK(status == 0, "timerfd_settime: errno={}", errno);
  }

  // Returns true if the timer descriptor expired.
  bool wait_for_descriptors() {
    std::array<pollfd, 2> descriptors{{{.fd = wakeup_descriptor_.get(), .events = POLLIN},
                                       {.fd = timer_descriptor_.get(), .events = POLLIN}}};
    if (poll(descriptors.data(), descriptors.size(), /*timeout=*/-1) < 0) return false;
    for (const pollfd& descriptor : descriptors) {
      eventfd_t count = 0;
      if (descriptor.revents != 0) eventfd_read(descriptor.fd, &count);
    }
    return descriptors[1].revents != 0;
  }

  void wake_thread() { eventfd_write(wakeup_descriptor_.get(), 1); }

  const std::string name_;
  const FileDescriptor wakeup_descriptor_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  const FileDescriptor timer_descriptor_{
      timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK)};
  std::mutex lifecycle_mutex_;  // Guards `thread_`. Taken before `mutex_`.
  std::thread thread_;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable stop_condition_;
  // The initial value keeps callers from running callbacks before start().
  Runner runner_ = Runner::kLoopThread;
  bool is_stopped_ = false;
  bool has_run_last_callback_ = false;
  std::deque<Callback> callbacks_;
  std::map<std::pair<TimePoint, TimerId>, Callback> timers_;
  std::unordered_map<TimerId, TimePoint> timer_deadlines_;
  TimerId next_timer_id_ = 1;
  TimePoint armed_deadline_ = TimePoint::max();
  bool has_timer_expired_ = false;
  std::array<std::deque<Work>, 2> queued_work_;
  size_t running_work_count_ = 0;
  std::array<uint64_t, 256> random_values_{};
  size_t unused_random_count_ = 0;
};

WorkerPools::WorkerPools(size_t compute_thread_count, size_t disk_thread_count)
    : compute_pool_("compute",
                    compute_thread_count > 0 ? compute_thread_count : count_usable_cores()),
      disk_pool_("disk", disk_thread_count) {}

SystemEventLoop::SystemEventLoop(std::shared_ptr<WorkerPools> pools, std::string name)
    : pools_(std::move(pools)), state_(std::make_shared<State>(std::move(name))) {}

SystemEventLoop::~SystemEventLoop() { stop(); }

void SystemEventLoop::start() { state_->start(); }

void SystemEventLoop::stop() { state_->stop(); }

bool SystemEventLoop::run_and_wait(Callback callback) {
  state_->check_outside_loop();
  bool has_run = false;
  // Destroying the promise makes the future ready, whether or not the callback ran.
  std::promise<void> promise;
  const std::future<void> future = promise.get_future();
  const std::shared_ptr<State> state = state_;
  dispatch([&, promise = std::move(promise)] {
    std::exchange(callback, nullptr)();
    has_run = true;
  });
  // stop() destroys the queued callbacks only after the running work, which may be this caller.
  while (future.wait_for(kStopCheckInterval) != std::future_status::ready) {
    if (state->has_run_last_callback()) break;
  }
  return has_run;
}

TimePoint SystemEventLoop::get_time() const { return read_boot_time(); }

int64_t SystemEventLoop::get_wall_time_ns() const { return read_clock(CLOCK_REALTIME).count(); }

uint64_t SystemEventLoop::generate_random() { return state_->generate_random(); }

void SystemEventLoop::adopt_compute_work_on_this_thread() { is_adopting_thread = true; }

void SystemEventLoop::post(Callback callback) {
  state_->add_callback(std::move(callback), /*may_run_inline=*/false);
}

void SystemEventLoop::dispatch(Callback callback) {
  // The callback may let another thread destroy the loop before this call returns.
  const std::shared_ptr<State> state = state_;
  const bool may_adopt = is_adopting_thread && current_loop == nullptr;
  if (may_adopt) adoption = Adoption::kAllowed;
  state->add_callback(std::move(callback), /*may_run_inline=*/true);
  if (may_adopt && std::exchange(adoption, Adoption::kForbidden) == Adoption::kPending) {
    state->run_next_work(WorkKind::kCompute);
  }
}

TimerId SystemEventLoop::start_timer(Duration delay, Callback callback) {
  return state_->start_timer(delay, std::move(callback));
}

void SystemEventLoop::cancel_timer(TimerId timer_id) { state_->cancel_timer(timer_id); }

void SystemEventLoop::offload(WorkKind kind, Callback work, Callback completion) {
  if (!state_->add_work(kind, std::move(work), std::move(completion))) return;
  if (kind == WorkKind::kCompute && adoption == Adoption::kAllowed &&
      current_loop == state_.get()) {
    adoption = Adoption::kPending;
    return;
  }
  pools_->get_pool(kind).submit([state = state_, kind] { state->run_next_work(kind); });
}

}  // namespace capfs
