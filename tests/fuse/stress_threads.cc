#include "fuse/stress_threads.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <random>

#include "support/mount_fixture.h"

namespace capfs {
namespace {

constexpr Duration kStressDuration = 3s;
constexpr uint64_t kMinRepetitions = 10;

void set_idle_priority(pid_t thread_id, const cpu_set_t& core) {
  sched_setaffinity(thread_id, sizeof(core), &core);
  const sched_param parameters{};
  sched_setscheduler(thread_id, SCHED_IDLE, &parameters);
}

void preempt_core() {
  std::this_thread::sleep_for(10us + (1us * generate_random(20)));
  const auto end_time = std::chrono::steady_clock::now() + (1us * generate_random(2000));
  while (std::chrono::steady_clock::now() < end_time) {
  }
}

}  // namespace

cpu_set_t select_core(uint64_t index) {
  cpu_set_t permitted_cores;
  sched_getaffinity(0, sizeof(permitted_cores), &permitted_cores);
  uint64_t skip_count = index % CPU_COUNT(&permitted_cores);
  int core = 0;
  while (!CPU_ISSET(core, &permitted_cores) || skip_count-- > 0) ++core;
  cpu_set_t selected_core;
  CPU_ZERO(&selected_core);
  CPU_SET(core, &selected_core);
  return selected_core;
}

uint64_t generate_random(uint64_t bound) {
  thread_local std::mt19937_64 generator{std::random_device()()};
  return generator() % bound;
}

void StressThreads::start_thread(Operation setup, Operation operation) {
  ++slow_thread_count_;
  threads_.emplace_back([this, setup = std::move(setup), operation = std::move(operation)] {
    setup();
    for (uint64_t count = 1; !is_stopping_; ++count) {
      operation();
      if (count == kMinRepetitions) --slow_thread_count_;
    }
  });
}

void StressThreads::add_thread(Operation operation) {
  start_thread([] {}, std::move(operation));
}

void StressThreads::add_starved_thread(Operation operation) {
  const cpu_set_t core = last_starved_core_ = select_core(generate_random(CPU_SETSIZE));
  start_thread([core] { sched_setaffinity(0, sizeof(core), &core); }, preempt_core);
  start_thread([core] { set_idle_priority(0, core); }, std::move(operation));
}

void StressThreads::starve_thread(pid_t thread_id) const {
  set_idle_priority(thread_id, last_starved_core_);
}

void StressThreads::starve_threads(pid_t process_id, const std::string& thread_name) const {
  for (const auto& task :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process_id))) {
    if (read_file(task.path() / "comm") == thread_name + "\n") {
      starve_thread(std::stoi(task.path().filename()));
    }
  }
}

void StressThreads::run_during_starvation(const Operation& operation, Duration max_duration) const {
  const auto end_time = std::chrono::steady_clock::now() + max_duration;
  const std::jthread occupant([&](const std::stop_token& token) {
    sched_setaffinity(0, sizeof(last_starved_core_), &last_starved_core_);
    while (!token.stop_requested() && std::chrono::steady_clock::now() < end_time) {
    }
  });
  operation();
}

void StressThreads::run_steps(const Operation& step) {
  const auto end_time = std::chrono::steady_clock::now() + kStressDuration;
  uint64_t step_count = 0;
  while (!testing::Test::HasFailure() && (std::chrono::steady_clock::now() < end_time ||
                                          slow_thread_count_ > 0 || step_count < kMinRepetitions)) {
    step();
    ++step_count;
  }
  testing::Test::RecordProperty("step_count", static_cast<int>(step_count));
}

}  // namespace capfs
