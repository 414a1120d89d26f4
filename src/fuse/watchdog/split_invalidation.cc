#include "fuse/watchdog/split_invalidation.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <optional>

#include "base/thread_start.h"
#include "fuse/watchdog/invalidation_splitter.h"

namespace capfs::fuse {
namespace {

constexpr size_t kThreadCount = 8;

}  // namespace

struct SplitInvalidation::State : std::enable_shared_from_this<State> {
  struct Call {
    NodeId node_id = 0;
    PageRange range;
  };

  void start_thread() {
    start_thread_with_retries([state = shared_from_this()] { state->run_calls(); }).detach();
  }

  // Takes the next call, and queues the rest of its range that has no unanswered READ.
  std::optional<Call> take_call() {
    while (!queued_calls.empty()) {
      const Call call = queued_calls.back();
      queued_calls.pop_back();
      RangeSet ranges;
      ranges.add(call.range.begin, call.range.end);
      const auto [first, last] = locked_ranges.equal_range(call.node_id);
      for (auto read = first; read != last; ++read) {
        ranges.remove(read->second.begin, read->second.end);
      }
      if (ranges.contains(call.range.begin, call.range.end)) return call;
      for (const proto::ByteRange& bytes : ranges.serialize()) {
        queued_calls.push_back({call.node_id, {bytes.begin(), bytes.end()}});
      }
    }
    return std::nullopt;
  }

  void run_calls() {
    std::unique_lock lock(mutex);
    while (const std::optional<Call> call = take_call()) {
      const uint64_t call_id = ++last_call_id;
      running_calls.emplace(call_id, *call);
      lock.unlock();
      splitter->invalidate_pages(call->node_id, call->range);
      lock.lock();
      if (running_calls.erase(call_id) == 0) return;
    }
  }

  std::mutex mutex;
  std::vector<Call> queued_calls;
  // By their IDs, unless they are abandoned.
  std::map<uint64_t, Call> running_calls;
  uint64_t last_call_id = 0;
  std::multimap<NodeId, PageRange> locked_ranges;
  std::optional<InvalidationSplitter> splitter;
};

SplitInvalidation::SplitInvalidation(int device) : state_(std::make_shared<State>()) {
  state_->splitter.emplace(
      std::bind_front(invalidate_node_pages, device),
      [weak_state = std::weak_ptr(state_)] {
        if (const auto state = weak_state.lock()) state->run_calls();
      },
      /*reserved_thread_count=*/0);
}

void SplitInvalidation::start_invalidation(std::vector<NodeId> node_ids) {
  const std::lock_guard lock(state_->mutex);
  for (; !node_ids.empty(); node_ids.pop_back())
    state_->queued_calls.push_back({.node_id = node_ids.back()});
  for (size_t index = 0; index < std::min(kThreadCount, state_->queued_calls.size()); ++index) {
    state_->start_thread();
  }
}

void SplitInvalidation::add_unanswered_read(NodeId node_id, PageRange range) {
  const std::lock_guard lock(state_->mutex);
  state_->locked_ranges.emplace(node_id, range);
  const size_t abandoned_count = std::erase_if(state_->running_calls, [&](const auto& entry) {
    const State::Call& call = entry.second;
    const bool may_be_blocked = call.node_id == node_id && call.range.overlaps(range);
    if (may_be_blocked) state_->queued_calls.push_back(call);
    return may_be_blocked;
  });
  if (abandoned_count == 0) return;
  state_->splitter->abandon_calls(node_id, range);
  for (size_t index = 0; index < abandoned_count; ++index) state_->start_thread();
}

bool SplitInvalidation::is_finished() const {
  const std::lock_guard lock(state_->mutex);
  return state_->queued_calls.empty() && state_->running_calls.empty();
}

bool SplitInvalidation::is_invalidating(NodeId node_id) const {
  const std::lock_guard lock(state_->mutex);
  return std::ranges::any_of(state_->running_calls, [node_id](const auto& entry) {
    return entry.second.node_id == node_id;
  });
}

}  // namespace capfs::fuse
