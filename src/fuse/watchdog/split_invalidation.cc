#include "fuse/watchdog/split_invalidation.h"

#include <map>
#include <mutex>

#include "base/thread_start.h"

namespace capfs::fuse {
namespace {

constexpr size_t kThreadCount = 8;

}  // namespace

struct SplitInvalidation::State : std::enable_shared_from_this<State> {
  explicit State(int fuse_device) : device(fuse_device) {}

  void start_thread() {
    start_thread_with_retries([state = shared_from_this()] { state->run_calls(); }).detach();
  }

  void run_calls() {
    std::unique_lock lock(mutex);
    while (!queued_node_ids.empty()) {
      const NodeId node_id = queued_node_ids.back();
      queued_node_ids.pop_back();
      const uint64_t call_id = running_calls[node_id] = ++last_call_id;
      RangeSet ranges;
      ranges.add(0, kUnboundedEnd);
      const auto [first, last] = locked_ranges.equal_range(node_id);
      for (auto read = first; read != last; ++read) {
        ranges.remove(read->second.begin, read->second.end);
      }
      lock.unlock();
      for (const proto::ByteRange& bytes : ranges.serialize()) {
        invalidate_node_pages(device, node_id, {bytes.begin(), bytes.end()});
      }
      lock.lock();
      const auto call = running_calls.find(node_id);
      if (call == running_calls.end() || call->second != call_id) return;
      running_calls.erase(call);
    }
  }

  const int device;
  std::mutex mutex;
  std::vector<NodeId> queued_node_ids;
  // The ID of each node's call, unless that is abandoned.
  std::map<NodeId, uint64_t> running_calls;
  uint64_t last_call_id = 0;
  std::multimap<NodeId, PageRange> locked_ranges;
};

SplitInvalidation::SplitInvalidation(int device) : state_(std::make_shared<State>(device)) {}

void SplitInvalidation::start_invalidation(std::vector<NodeId> node_ids) {
  const std::lock_guard lock(state_->mutex);
  state_->queued_node_ids = std::move(node_ids);
  for (size_t index = 0; index < std::min(kThreadCount, state_->queued_node_ids.size()); ++index) {
    state_->start_thread();
  }
}

void SplitInvalidation::add_unanswered_read(NodeId node_id, PageRange range) {
  const std::lock_guard lock(state_->mutex);
  state_->locked_ranges.emplace(node_id, range);
  if (state_->running_calls.erase(node_id) == 0) return;
  state_->queued_node_ids.push_back(node_id);
  state_->start_thread();
}

bool SplitInvalidation::is_finished() const {
  const std::lock_guard lock(state_->mutex);
  return state_->queued_node_ids.empty() && state_->running_calls.empty();
}

bool SplitInvalidation::is_invalidating(NodeId node_id) const {
  const std::lock_guard lock(state_->mutex);
  return state_->running_calls.contains(node_id);
}

}  // namespace capfs::fuse
