#include "fuse/watchdog/invalidation_splitter.h"

#include <pthread.h>
#include <unistd.h>

#include <boost/container/static_vector.hpp>
#include <boost/intrusive/list.hpp>
#include <condition_variable>
#include <mutex>

#include "base/thread_start.h"
#include "fuse/watchdog/resident_memory.h"

namespace capfs::fuse {
namespace {

// A call counts as sleeping if its thread has used no CPU time for this long.
constexpr Duration kSleepCheckInterval = 20ms;
constexpr size_t kMaxThreadCount = 2048;
constexpr size_t kMaxQueuedPartCount = 4096;
// A part of up to this size takes one call for each page.
constexpr uint64_t kMinLargeStepBytes = 2 * kMiB;
// The calls for a larger part grow geometrically, so that an unbounded one takes about 2,000.
constexpr uint64_t kStepDivisor = 64;
// The kernel's offsets are signed.
constexpr uint64_t kMaxOffset = uint64_t{1} << 62;

// A range that one thread invalidates in ascending steps.
struct Part {
  NodeId node_id = 0;
  PageRange range;
  // Of invalidate_pages().
  uint64_t call_id = 0;
  PageRange call_range;
};

struct RunningPart : boost::intrusive::list_base_hook<> {
  Part part;
  PageRange step;  // The range of the current call.
  clockid_t cpu_clock = 0;
  Duration last_cpu_time{-1};
  // Other parts cover its range, or the range needs no invalidation any more.
  bool is_replaced = false;
};

uint64_t align_to_page(uint64_t offset) { return make_page_range(offset, 0).begin; }

PageRange get_step(PageRange range, uint64_t offset) {
  if (offset >= kMaxOffset) return {offset, range.end};
  const uint64_t size =
      range.end - range.begin <= kMinLargeStepBytes
          ? getpagesize()
          : std::max(kMinLargeStepBytes, align_to_page((offset - range.begin) / kStepDivisor));
  return {offset, std::min(offset + size, range.end)};
}

Duration read_cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

struct InvalidationSplitter::State : std::enable_shared_from_this<State> {
  using Lock = std::unique_lock<std::mutex>;

  void start_thread(void (State::*function)(Lock&)) {
    start_thread_with_retries([state = shared_from_this(), function] {
      prefault_stack();
      Lock lock(state->mutex);
      ++state->started_thread_count;
      state->thread_started.notify_all();
      std::invoke(function, *state, lock);
    }).detach();
  }

  void run_part(Lock& lock, const Part& part, bool is_single_call) {
    RunningPart running{.part = part};
    pthread_getcpuclockid(pthread_self(), &running.cpu_clock);
    running_parts.push_back(running);
    if (is_monitor_idle) part_started.notify_one();
    for (uint64_t offset = part.range.begin; offset < part.range.end && !running.is_replaced;
         offset = running.step.end) {
      running.step = is_single_call ? part.range : get_step(part.range, offset);
      lock.unlock();
      invalidate_range(part.node_id, running.step);
      lock.lock();
    }
    running_parts.erase(running_parts.iterator_to(running));
    if (is_single_call && running.is_replaced) {
      cancel_parts([&](const Part& other) { return other.call_id == part.call_id; });
    }
  }

  template <typename Predicate>
  void cancel_parts(Predicate is_selected) {
    queued_parts.erase(std::remove_if(queued_parts.begin(), queued_parts.end(), is_selected),
                       queued_parts.end());
    for (RunningPart& running : running_parts) running.is_replaced |= is_selected(running.part);
  }

  // The rest of its range goes to two threads, so that the time for many locked pages is
  // logarithmic in their number.
  void split_part(RunningPart& running) {
    const Part& part = running.part;
    const PageRange step = running.step;
    const auto queue_part = [&](uint64_t begin, uint64_t end) {
      if (begin < end)
        queued_parts.push_back({part.node_id, {begin, end}, part.call_id, part.call_range});
    };
    const uint64_t middle =
        step.end + align_to_page(std::min(step.end, (part.range.end - step.end) / 2));
    queue_part(middle, part.range.end);
    queue_part(step.end, middle);
    if (std::cmp_greater(step.end - step.begin, getpagesize())) queue_part(step.begin, step.end);
    running.is_replaced = true;
    needs_queued_calls = true;
  }

  void run_monitor(Lock& lock) {
    constexpr size_t kMaxPartsPerSplit = 3;
    while (!should_stop) {
      is_monitor_idle = true;
      part_started.wait(lock, [this] { return should_stop || !running_parts.empty(); });
      is_monitor_idle = false;
      for (RunningPart& running : running_parts) {
        if (running.is_replaced || queued_parts.size() + kMaxPartsPerSplit > kMaxQueuedPartCount)
          continue;
        const Duration cpu_time = read_cpu_time(running.cpu_clock);
        if (std::exchange(running.last_cpu_time, cpu_time) == cpu_time) split_part(running);
      }
      if (count_jobs() > 0) job_added.notify_all();
      lock.unlock();
      std::this_thread::sleep_for(kSleepCheckInterval);
      lock.lock();
    }
  }

  size_t count_jobs() const { return queued_parts.size() + (needs_queued_calls ? 1 : 0); }

  void run_jobs(Lock& lock) {
    while (true) {
      job_added.wait(lock, [this] { return should_stop || count_jobs() > 0; });
      if (should_stop) return;
      ++busy_thread_count;
      if (queued_parts.empty()) {
        needs_queued_calls = false;
        lock.unlock();
        run_queued_calls();
        lock.lock();
      } else {
        const Part part = queued_parts.back();
        queued_parts.pop_back();
        run_part(lock, part, /*is_single_call=*/false);
      }
      --busy_thread_count;
    }
  }

  // The start of a thread can block in memory reclaim or at a task limit.
  void add_job_threads(Lock& lock) {
    for (size_t thread_count = reserved_thread_count; thread_count < kMaxThreadCount;
         ++thread_count) {
      job_added.wait(
          lock, [&] { return should_stop || busy_thread_count + count_jobs() > thread_count; });
      if (should_stop) return;
      lock.unlock();
      start_thread(&State::run_jobs);
      lock.lock();
    }
  }

  RangeInvalidator invalidate_range;
  std::function<void()> run_queued_calls;
  size_t reserved_thread_count = 0;
  std::mutex mutex;
  std::condition_variable thread_started;
  std::condition_variable part_started;
  std::condition_variable job_added;
  boost::intrusive::list<RunningPart> running_parts;
  boost::container::static_vector<Part, kMaxQueuedPartCount> queued_parts;
  uint64_t last_call_id = 0;
  size_t started_thread_count = 0;
  size_t busy_thread_count = 0;
  bool needs_queued_calls = false;
  bool is_monitor_idle = false;
  bool should_stop = false;
};

InvalidationSplitter::InvalidationSplitter(RangeInvalidator invalidate_range,
                                           std::function<void()> run_queued_calls,
                                           size_t reserved_thread_count)
    : state_(std::make_shared<State>()) {
  prefault_range(state_.get(), sizeof(State));
  state_->invalidate_range = std::move(invalidate_range);
  state_->run_queued_calls = std::move(run_queued_calls);
  state_->reserved_thread_count = reserved_thread_count;
  state_->start_thread(&State::run_monitor);
  state_->start_thread(&State::add_job_threads);
  for (size_t index = 0; index < reserved_thread_count; ++index) {
    state_->start_thread(&State::run_jobs);
  }
  State::Lock lock(state_->mutex);
  state_->thread_started.wait(
      lock, [&] { return state_->started_thread_count == reserved_thread_count + 2; });
}

InvalidationSplitter::~InvalidationSplitter() {
  const State::Lock lock(state_->mutex);
  state_->should_stop = true;
  state_->part_started.notify_all();
  state_->job_added.notify_all();
}

void InvalidationSplitter::invalidate_pages(NodeId node_id, PageRange range) {
  State::Lock lock(state_->mutex);
  state_->run_part(lock, {node_id, range, ++state_->last_call_id, range}, /*is_single_call=*/true);
}

void InvalidationSplitter::abandon_calls(NodeId node_id, PageRange range) {
  const State::Lock lock(state_->mutex);
  state_->cancel_parts(
      [&](const Part& part) { return part.node_id == node_id && part.call_range.overlaps(range); });
}

void InvalidationSplitter::start_queued_calls() {
  const State::Lock lock(state_->mutex);
  state_->needs_queued_calls = true;
  state_->job_added.notify_all();
}

bool InvalidationSplitter::lacks_threads(size_t max_thread_count) const {
  const State::Lock lock(state_->mutex);
  // Two of the started threads run no job.
  return state_->busy_thread_count + state_->count_jobs() >
         std::min(max_thread_count, state_->started_thread_count - 2);
}

bool InvalidationSplitter::is_idle() const {
  const State::Lock lock(state_->mutex);
  return state_->busy_thread_count + state_->count_jobs() == 0;
}

}  // namespace capfs::fuse
