#pragma once

#include "sim/world/host.h"

namespace capfs::sim {

// Hosts and a network on one thread. The seed determines every event. Declare the world before the
// objects that use it, and call crash_all_processes() before they are destroyed.
//
//   World world(/*seed=*/7);
//   SimulatedHost& host = world.get_host("data-0");
//   SimulatedProcess& process = host.start_process();
//   auto server = std::make_unique<Server>(process.get_loop(), process.get_transport(),
//                                          host.get_disk());
//   ASSERT_OK(world.run_task(process, server->start({"data-0", 7000})));
//   host.cut_power();
//   server.reset();
class World {
 public:
  explicit World(uint64_t seed) : scheduler_(seed), network_(scheduler_) {}
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World();

  // Creates the host at its first use.
  SimulatedHost& get_host(const std::string& name);
  SimulatedNetwork& get_network() { return network_; }
  Random& get_random() { return scheduler_.get_random(); }
  // The true time since the start.
  Duration get_time() const { return scheduler_.get_time(); }
  uint64_t get_event_count() const { return scheduler_.get_event_count(); }
  // Equal in two runs that had the same events at the same times.
  uint64_t get_trace_hash() const { return scheduler_.get_trace_hash(); }

  // Runs `callback` outside any process after `delay`, for example to inject a fault.
  void schedule_callback(Duration delay, Callback callback);
  void crash_all_processes();

  void advance_time(Duration duration);

  // Tests `predicate` now and after every event. Returns false if `timeout` expires first.
  template <typename Predicate>
  [[nodiscard]] bool run_until(Predicate predicate, Duration timeout = kDefaultTimeout) {
    const Duration deadline = get_time() + timeout;
    while (!predicate()) {
      if (!scheduler_.run_next_event(deadline)) return predicate();
    }
    return true;
  }

  template <typename T>
  [[nodiscard]] bool run_until_complete(const PendingTask<T>& pending,
                                        Duration timeout = kDefaultTimeout) {
    return run_until([&] { return pending.is_complete(); }, timeout);
  }

  // Runs `task` on `process` and returns its result. Aborts if `timeout` expires first.
  template <typename T>
  T run_task(SimulatedProcess& process, Task<T> task, Duration timeout = kDefaultTimeout) {
    const PendingTask<T> pending = process.start_task(std::move(task));
    CAPFS_CHECK(run_until_complete(pending, timeout),
                "the task did not complete within timeout_ns={}", timeout.count());
    if constexpr (!std::is_void_v<T>) return std::move(pending.get_result());
  }

 private:
  static constexpr Duration kDefaultTimeout = 60s;

  Scheduler scheduler_;
  SimulatedNetwork network_;
  Scheduler::EventGroup callback_events_;
  std::map<std::string, SimulatedHost> hosts_;
};

}  // namespace capfs::sim
