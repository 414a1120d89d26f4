#include "fuse/watchdog/priority_booster.h"

#include <fmt/format.h>
#include <sched.h>

#include <csignal>
#include <filesystem>
#include <utility>

#include "base/thread_start.h"

namespace capfs::fuse {
namespace {

constexpr int kBoostPolicy = SCHED_RR | SCHED_RESET_ON_FORK;
constexpr int kBoostPriority = 1;

bool set_policy(pid_t thread_id, int policy, int priority) {
  const sched_param parameters{.sched_priority = priority};
  return sched_setscheduler(thread_id, policy, &parameters) == 0;
}

}  // namespace

PriorityBooster::PriorityBooster(pid_t process_id, Duration poll_interval,
                                 std::function<bool()> is_needed)
    : process_id_(process_id),
      thread_(start_thread_with_retries([this, poll_interval, is_needed = std::move(is_needed)] {
        run_polls(poll_interval, is_needed);
      })) {}

PriorityBooster::~PriorityBooster() {
  should_stop_ = true;
  thread_.join();
}

void PriorityBooster::run_polls(Duration poll_interval, const std::function<bool()>& is_needed) {
  // Above the boosted threads, so that it can always restore them.
  if (!set_policy(0, kBoostPolicy, kBoostPriority + 1)) return;
  while (!should_stop_) {
    if (is_needed()) {
      boost_threads();
    } else {
      restore_threads();
    }
    std::this_thread::sleep_for(poll_interval);
  }
  restore_threads();
}

// /proc may belong to another PID namespace, and an ID may have been reused.
bool PriorityBooster::has_thread(pid_t thread_id) const {
  return tgkill(process_id_, thread_id, 0) == 0;
}

// Any thread may hold a lock that the others need.
void PriorityBooster::boost_threads() {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/task", process_id_), error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    const pid_t thread_id = std::stoi(entry->path().filename());
    const int policy = sched_getscheduler(thread_id);
    const bool is_real_time = sched_get_priority_min(policy & ~SCHED_RESET_ON_FORK) != 0;
    if (!is_real_time && has_thread(thread_id) &&
        set_policy(thread_id, kBoostPolicy, kBoostPriority)) {
      previous_policies_[thread_id] = policy;
    }
  }
}

// A change of the policy retains the niceness.
void PriorityBooster::restore_threads() {
  for (const auto& [thread_id, policy] : std::exchange(previous_policies_, {})) {
    if (has_thread(thread_id) && sched_getscheduler(thread_id) == kBoostPolicy)
      set_policy(thread_id, policy, /*priority=*/0);
  }
}

}  // namespace capfs::fuse
