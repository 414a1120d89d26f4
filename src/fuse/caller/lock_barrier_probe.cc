#include "fuse/caller/lock_barrier_probe.h"

#include <atomic>
#include <thread>

#include "fuse/caller/process_inspection.h"

namespace capfs::fuse {
namespace {

constexpr Duration kPollInterval = 1ms;
constexpr int kMinAsleepCount = 10;
// Ends the probe if /proc does not show the thread, or the thread gets no CPU time.
constexpr int kMaxPollCount = 500;

struct ProbeState {
  std::atomic<uint32_t> thread_id = 0;
  std::atomic<bool> has_returned = false;
};

}  // namespace

bool probe_lock_barrier(ThreadPool& pool, int device, NodeId directory_id) {
  const auto state = std::make_shared<ProbeState>();
  pool.submit([state, device, directory_id] {
    state->thread_id = get_own_procfs_thread_id();
    acquire_directory_lock(device, directory_id);
    state->has_returned = true;
  });
  for (int poll_count = 0, asleep_count = 0; poll_count < kMaxPollCount; ++poll_count) {
    std::this_thread::sleep_for(kPollInterval);
    const uint32_t thread_id = state->thread_id;
    asleep_count = thread_id != 0 && is_thread_asleep(thread_id) ? asleep_count + 1 : 0;
    if (state->has_returned) return false;
    if (asleep_count == kMinAsleepCount) return true;
  }
  return false;
}

}  // namespace capfs::fuse
