#include "sim/world/host.h"

namespace capfs::sim {

void SimulatedProcess::crash() {
  if (!is_running()) return;
  loop_.stop();
  transport_.shut_down();
  peer_transport_.shut_down();
  // The current event may be running one of the tasks.
  scheduler_.run_after_event([this] {
    for (const std::weak_ptr<TaskScope>& weak_scope : std::exchange(scopes_, {})) {
      if (const auto scope = weak_scope.lock()) scope->cancel_all();
    }
    detached_scope_->cancel_all();
  });
}

void SimulatedProcess::spawn_in_scope(const std::shared_ptr<TaskScope>& scope, Task<> task) {
  if (scopes_.size() == scopes_.capacity()) {
    std::erase_if(scopes_, [](const auto& weak_scope) { return weak_scope.expired(); });
  }
  if (scope != detached_scope_) scopes_.push_back(scope);
  loop_.post([weak_scope = std::weak_ptr(scope), task = std::move(task)]() mutable {
    if (const auto live_scope = weak_scope.lock()) live_scope->spawn(std::move(task));
  });
}

SimulatedHost::SimulatedHost(Scheduler& scheduler, SimulatedNetwork& network, std::string name)
    : scheduler_(scheduler),
      network_(network),
      name_(std::move(name)),
      clock_(scheduler),
      disk_(scheduler.get_random()) {
  network_.set_host_powered(name_, true);
}

SimulatedProcess& SimulatedHost::start_process(Role role) {
  power_on();
  certificate.role = role;
  if (certificate.name.empty()) certificate.name = name_;
  return processes_.emplace_back(scheduler_, network_, clock_, disk_, name_, certificate);
}

void SimulatedHost::power_on() {
  if (std::exchange(is_up_, true)) return;
  network_.set_host_powered(name_, true);
  disk_.set_online(true);
}

void SimulatedHost::crash_processes() {
  for (SimulatedProcess& process : processes_) process.crash();
}

void SimulatedHost::pause_processes() {
  for (SimulatedProcess& process : processes_) process.pause();
}

void SimulatedHost::resume_processes() {
  for (SimulatedProcess& process : processes_) process.resume();
}

void SimulatedHost::cut_power(PowerLossMode mode) {
  is_up_ = false;
  network_.set_host_powered(name_, false);
  disk_.set_online(false);
  disk_.set_operation_trigger(0, nullptr);
  disk_.apply_power_loss(mode);
  crash_processes();
}

void SimulatedHost::cut_power_at_disk_operation(uint64_t operation_index, PowerLossMode mode) {
  disk_.set_operation_trigger(operation_index, [this, mode] { cut_power(mode); });
}

void SimulatedHost::crash_at_disk_operation(uint64_t operation_index) {
  disk_.set_operation_trigger(operation_index, [this] {
    is_up_ = false;
    disk_.set_online(false);
    crash_processes();
  });
}

}  // namespace capfs::sim
