#pragma once

#include <deque>
#include <type_traits>
#include <variant>

#include "base/check.h"
#include "base/task.h"
#include "sim/world/transport.h"

namespace capfs::sim {

// A task that a test polls. Destroying the handle cancels the task, as does a crash of its process.
template <typename T>
class [[nodiscard]] PendingTask {
 public:
  using Value = std::conditional_t<std::is_void_v<T>, std::monostate, T>;

  bool is_complete() const { return state_->value.has_value(); }
  // Requires is_complete().
  Value& get_result() const {
    CAPFS_CHECK(is_complete(), "the task has not completed");
    return state_->value.value();
  }

 private:
  friend class SimulatedProcess;

  struct State {
    std::optional<Value> value;
    TaskScope scope;
  };

  static Task<> store_result(Task<T> task, State* state) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      state->value.emplace();
    } else {
      state->value.emplace(co_await task);
    }
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// An event loop and a transport. It stays valid after its crash, until the world is destroyed.
class SimulatedProcess {
 public:
  SimulatedProcess(Scheduler& scheduler, SimulatedNetwork& network, const SimulatedClock& clock,
                   SimulatedDisk& disk, std::string host, PeerIdentity identity)
      : scheduler_(scheduler),
        loop_(scheduler, clock, disk),
        transport_(network, loop_, host, identity),
        peer_transport_(network, loop_, std::move(host), std::move(identity), Role::kWorker) {}

  SimulatedEventLoop& get_loop() { return loop_; }
  SimulatedTransport& get_transport() { return transport_; }
  // Connects to workers.
  SimulatedTransport& get_peer_transport() { return peer_transport_; }
  bool is_running() const { return !loop_.is_stopped(); }

  // Like SIGSTOP and SIGCONT: the clock keeps running and the connections stay open.
  void pause() { loop_.pause(); }
  void resume() { loop_.resume(); }
  // Like SIGKILL: stops the loop, closes the connections and destroys the started tasks. The caller
  // then destroys the objects that used the loop. Unsynced writes survive.
  void crash();

  // The task starts in the next event of this process.
  template <typename T>
  PendingTask<T> start_task(Task<T> task) {
    PendingTask<T> pending;
    spawn_in_scope({pending.state_, &pending.state_->scope},
                   PendingTask<T>::store_result(std::move(task), pending.state_.get()));
    return pending;
  }
  // Like start_task(), but only a crash cancels the task.
  void spawn_task(Task<> task) { spawn_in_scope(detached_scope_, std::move(task)); }

 private:
  void spawn_in_scope(const std::shared_ptr<TaskScope>& scope, Task<> task);

  Scheduler& scheduler_;
  SimulatedEventLoop loop_;
  SimulatedTransport transport_;
  SimulatedTransport peer_transport_;
  std::vector<std::weak_ptr<TaskScope>> scopes_;
  std::shared_ptr<TaskScope> detached_scope_ = std::make_shared<TaskScope>();
};

// A machine: a name on the network, a clock, a disk and any number of processes.
class SimulatedHost {
 public:
  SimulatedHost(Scheduler& scheduler, SimulatedNetwork& network, std::string name);

  const std::string& get_name() const { return name_; }
  SimulatedClock& get_clock() { return clock_; }
  SimulatedDisk& get_disk() { return disk_; }
  // False from a power loss, or a crash at a disk operation, until the host is started again.
  bool is_up() const { return is_up_; }

  // Calls power_on() first. The process has `certificate`, with `role`.
  SimulatedProcess& start_process(Role role = Role::kServer);
  void power_on();
  void crash_processes();
  void pause_processes();
  void resume_processes();
  // Crashes the processes without notifying their peers, and damages what was not synced. The disk
  // is offline until power_on().
  void cut_power(PowerLossMode mode = PowerLossMode::kRandom);

  // Each strikes just before disk operation number `operation_index` from now, counted from 0,
  // usually inside offloaded work. That work runs to its end, but all its operations fail.
  void cut_power_at_disk_operation(uint64_t operation_index,
                                   PowerLossMode mode = PowerLossMode::kRandom);
  void crash_at_disk_operation(uint64_t operation_index);

  // Without a name, it gets that of the host.
  PeerIdentity certificate;

 private:
  Scheduler& scheduler_;
  SimulatedNetwork& network_;
  std::string name_;
  SimulatedClock clock_;
  SimulatedDisk disk_;
  bool is_up_ = true;
  std::deque<SimulatedProcess> processes_;
};

}  // namespace capfs::sim
