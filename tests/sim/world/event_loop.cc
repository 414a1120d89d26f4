#include "sim/world/event_loop.h"

namespace capfs::sim {

void SimulatedEventLoop::offload(WorkKind kind, Callback work, Callback completion) {
  Random& random = scheduler_.get_random();
  const Duration start_delay = random.generate_duration(get_offload_delay(kind));
  const Duration completion_delay = random.generate_duration(get_offload_delay(kind));
  schedule_event(start_delay, [this, completion_delay, work = std::move(work),
                               completion = std::move(completion)]() mutable {
    disk_.take_accumulated_delay();
    std::exchange(work, nullptr)();
    schedule_event(completion_delay + disk_.take_accumulated_delay(), std::move(completion));
  });
}

}  // namespace capfs::sim
