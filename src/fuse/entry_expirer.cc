#include "fuse/entry_expirer.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <algorithm>

#include "fuse/thread_state.h"

namespace capfs::fuse {
namespace {

constexpr size_t kMaxConcurrentBatches = 8;
// Each thread beyond the concurrent batches waits for the lock of a different directory.
constexpr size_t kMaxBlockingThreads = size_t{1} << 16;
constexpr Duration kBlockedCheckInterval = 25ms;
// After this long without a likely holder of the lock, every waiter is suspected.
constexpr Duration kMaxUnexplainedBlocking = 15s;

}  // namespace

EntryExpirer::EntryExpirer(EventLoop& loop, int device, NodeTable& nodes, Metrics& metrics)
    : loop_(loop),
      device_(device),
      nodes_(nodes),
      expiry_counter_(metrics.add_counter("capfs_fuse_expired_entries_total",
                                          "Directory entries expired in the kernel")),
      removal_counter_(metrics.add_counter("capfs_fuse_removed_entries_total",
                                           "Expiries that also detached the mounts below")),
      fence_counter_(metrics.add_counter("capfs_fuse_directory_fences_total",
                                         "Times that path walks were stopped at a directory")),
      refusal_counter_(
          metrics.add_counter("capfs_fuse_fence_refusals_total",
                              "Callers that got ESTALE to release a directory's lock")),
      batch_slots_(loop, kMaxConcurrentBatches),
      blocking_pool_(std::make_unique<ThreadPool>("fuse-expire", kMaxBlockingThreads)) {}

Task<> EntryExpirer::expire_entry(NodePointer parent, std::string name, bool should_remove) {
  expiry_counter_.Increment();
  if (should_remove) removal_counter_.Increment();
  const Promise<> completion(loop_);
  Directory& directory = directories_[parent->id];
  directory.queued_expiries.push_back({std::move(name), should_remove, completion});
  if (!std::exchange(directory.is_expiring, true)) tasks_.spawn(run_expiries(parent));
  co_await completion.wait();
}

Task<> EntryExpirer::run_expiries(NodePointer parent) {
  Directory& directory = directories_.at(parent->id);
  while (!directory.queued_expiries.empty()) {
    co_await run_batch(parent, std::exchange(directory.queued_expiries, {}));
  }
  directory.is_expiring = false;
  erase_if_idle(parent->id);
}

Task<> EntryExpirer::run_batch(NodePointer parent, std::vector<Expiry> batch) {
  Semaphore::Permit slot = co_await batch_slots_.acquire();
  const Promise<> end(loop_);
  const auto worker_id = std::make_shared<std::atomic<uint32_t>>(0);
  blocking_pool_->submit(
      [this, parent_id = parent->id, batch = std::move(batch), worker_id, end]() mutable {
        *worker_id = gettid();
        for (const Expiry& expiry : batch) {
          invalidate_node_entry(device_, parent_id, expiry.name, expiry.should_remove);
        }
        loop_.dispatch([batch = std::move(batch), end] {
          for (const Expiry& expiry : batch) expiry.completion.set_value();
          end.set_value();
        });
      });

  Directory& directory = directories_.at(parent->id);
  TimePoint explained_time = loop_.get_time();
  bool was_unexplained = false;
  while (!co_await end.wait_for(kBlockedCheckInterval)) {
    slot.reset();
    const bool is_unexplained = !directory.waiters.empty() && parent->running_request_count == 0 &&
                                *worker_id != 0 && read_thread_state(*worker_id).is_uninterruptible;
    // One observation could fall between two requests of the lock's holder.
    if (!std::exchange(was_unexplained, is_unexplained) || !is_unexplained ||
        refuse_lock_holder(directory,
                           loop_.get_time() - explained_time > kMaxUnexplainedBlocking)) {
      explained_time = loop_.get_time();
    }
  }
}

bool EntryExpirer::refuse_lock_holder(Directory& directory, bool should_consider_all) {
  // A caller that is already retrying would return the error.
  const auto get_rank = [&](const Waiter& waiter) {
    const fuse_in_header& header = waiter.request->get_header();
    return std::pair(nodes_.is_retrying(header.pid), header.unique);
  };
  std::shared_ptr<Waiter> suspect;
  for (const std::shared_ptr<Waiter>& waiter : directory.waiters) {
    if (waiter->request->is_answered() || !(waiter->may_hold_lock || should_consider_all)) continue;
    if (!suspect || get_rank(*waiter) < get_rank(*suspect)) suspect = waiter;
  }
  if (!suspect) return false;
  refusal_counter_.Increment();
  directory.refused_thread_ids.insert(suspect->request->get_header().pid);
  nodes_.request_retry(*suspect->request);
  suspect->resumption.set_value();
  return true;
}

EntryExpirer::Fence EntryExpirer::fence_directory(const NodePointer& directory) {
  if (directories_[directory->id].fence_count++ == 0) {
    fence_counter_.Increment();
    invalidate_node_attributes(device_, directory->id);
  }
  return {this, [this, node_id = directory->id](void*) { end_fence(node_id); }};
}

void EntryExpirer::end_fence(NodeId node_id) {
  Directory& directory = directories_.at(node_id);
  if (--directory.fence_count > 0) return;
  for (const auto& waiter : std::exchange(directory.waiters, {})) waiter->resumption.set_value();
  directory.refused_thread_ids.clear();
  erase_if_idle(node_id);
}

bool EntryExpirer::is_fenced(const Node& directory) const {
  const auto position = directories_.find(directory.id);
  return position != directories_.end() && position->second.fence_count > 0;
}

Task<> EntryExpirer::wait_for_fence(Request* request, NodePointer directory) {
  Directory& state = directories_.at(directory->id);
  const auto waiter = std::make_shared<Waiter>(
      request, !state.refused_thread_ids.contains(request->get_header().pid), Promise<>(loop_));
  state.waiters.push_back(waiter);
  const absl::Cleanup cleanup = [&] {
    const auto position = directories_.find(directory->id);
    if (position != directories_.end()) position->second.waiters.remove(waiter);
  };
  co_await waiter->resumption.wait();
}

void EntryExpirer::record_lock_release(const Node& directory) {
  const auto position = directories_.find(directory.id);
  if (position == directories_.end()) return;
  for (const auto& waiter : position->second.waiters) waiter->may_hold_lock = false;
}

void EntryExpirer::erase_if_idle(NodeId node_id) {
  const Directory& directory = directories_.at(node_id);
  if (!directory.is_expiring && directory.fence_count == 0) directories_.erase(node_id);
}

}  // namespace capfs::fuse
