#include "sim/world/world.h"

namespace capfs::sim {

World::~World() {
  scheduler_.stop_group(callback_events_);
  crash_all_processes();
}

SimulatedHost& World::get_host(const std::string& name) {
  return hosts_.try_emplace(name, scheduler_, network_, name).first->second;
}

void World::schedule_callback(Duration delay, Callback callback) {
  scheduler_.schedule_event(callback_events_, delay, std::move(callback));
}

void World::crash_all_processes() {
  for (auto& [name, host] : hosts_) host.crash_processes();
}

void World::advance_time(Duration duration) {
  const Duration deadline = get_time() + duration;
  while (scheduler_.run_next_event(deadline)) {
  }
}

}  // namespace capfs::sim
