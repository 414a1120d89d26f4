#include "metadata/files/trash/shortage_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/cluster.pb.h"
#include "protocol/shard.pb.h"
#include "protocol/trash.h"

namespace capfs::files {
namespace {

constexpr Duration kCheckInterval = 5s;
// Also the time in which the space of the previous purge returns.
constexpr Duration kMinShortageDuration = 60s;
constexpr Duration kQueryTimeout = 3s;
constexpr Duration kPurgeTimeout = 30s;

// A server that is down counts as empty, and as large as the largest one.
uint64_t compute_shortage(const proto::GetDataStatusResponse& status) {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  uint64_t largest_bytes = 0;
  uint64_t down_count = 0;
  for (const proto::DataServerStatus& server : status.servers()) {
    if (server.is_draining()) continue;
    if (server.state() == proto::DataServerStatus::STATE_DOWN) {
      down_count += server.copyset_count() > 0 ? 1 : 0;
      continue;
    }
    total_bytes += server.total_bytes();
    available_bytes += server.available_bytes() + server.retained_garbage_bytes();
    largest_bytes = std::max(largest_bytes, server.total_bytes());
  }
  const uint64_t down_bytes = down_count * largest_bytes;
  return count_missing_bytes(total_bytes + down_bytes, available_bytes + down_bytes) /
         std::max(status.replica_count(), 1U);
}

}  // namespace

ShortageMonitor::ShortageMonitor(ReplicaContext& context) : context_(context) {
  tasks_.spawn(watch_space());
}

template <typename Response, typename Request>
Task<Result<Response>> ShortageMonitor::call_shard(ShardId shard_id, Request request,
                                                   Duration timeout) {
  ForwardingClient& shard = leaders_.try_emplace(shard_id, context_, shard_id).first->second;
  CAPFS_CO_ASSIGN_OR_RETURN(
      auto reply, co_await shard.call<Response>(std::move(request), {.timeout = timeout}));
  co_return std::move(reply.body);
}

Task<> ShortageMonitor::watch_space() {
  EventLoop& loop = context_.get_loop();
  for (std::optional<TimePoint> start_time;;) {
    co_await sleep_for(loop, kCheckInterval);
    const uint64_t missing_bytes = (co_await measure_shortage()).value_or(0);
    if (missing_bytes == 0) {
      start_time.reset();
    } else if (!start_time) {
      start_time = loop.get_time();
    } else if (loop.get_time() - *start_time >= kMinShortageDuration) {
      if (const Result<void> result = co_await purge_oldest_entries(missing_bytes); !result) {
        spdlog::warn("the early purge of the trash has stopped: {}", result.error().message);
      }
      start_time.reset();
    }
  }
}

Task<Result<uint64_t>> ShortageMonitor::measure_shortage() {
  // Unlike the second query, this one polls no data server.
  CAPFS_CO_ASSIGN_OR_RETURN(const auto space,
                            co_await call_shard<proto::GetDataSpaceResponse>(
                                kRootShardId, proto::GetDataSpaceRequest(), kQueryTimeout));
  if (count_missing_bytes(space.total_bytes(), space.available_bytes()) == 0) co_return 0;
  CAPFS_CO_ASSIGN_OR_RETURN(const bool is_useful, co_await can_free_space());
  if (!is_useful) co_return 0;
  CAPFS_CO_ASSIGN_OR_RETURN(const auto status,
                            co_await call_shard<proto::GetDataStatusResponse>(
                                kRootShardId, proto::GetDataStatusRequest(), kQueryTimeout));
  co_return compute_shortage(status);
}

Task<Result<bool>> ShortageMonitor::can_free_space() {
  bool has_trash = false;
  for (ShardId shard_id = 0; shard_id < context_.get_config().shard_count; ++shard_id) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto statistics,
                              co_await call_shard<proto::GetShardStatisticsResponse>(
                                  shard_id, proto::GetShardStatisticsRequest(), kQueryTimeout));
    if (statistics.is_collection_paused() || statistics.has_chunk_hold()) co_return false;
    has_trash |= statistics.trash_entry_count() > 0;
  }
  co_return has_trash;
}

Task<Result<void>> ShortageMonitor::purge_oldest_entries(uint64_t missing_bytes) {
  std::vector<CandidateQueue> queues(context_.get_config().shard_count);
  uint64_t freed_bytes = 0;
  while (freed_bytes < missing_bytes) {
    for (ShardId shard_id = 0; shard_id < queues.size(); ++shard_id) {
      for (CandidateQueue& queue = queues[shard_id];
           queue.candidates.empty() && queue.has_more_pages;) {
        proto::ListEarlyPurgesRequest request;
        request.set_after_position(queue.after_position);
        CAPFS_CO_ASSIGN_OR_RETURN(const auto page,
                                  co_await call_shard<proto::ListEarlyPurgesResponse>(
                                      shard_id, std::move(request), kPurgeTimeout));
        queue = {.candidates = {page.candidates().begin(), page.candidates().end()},
                 .after_position = page.next_after_position(),
                 .has_more_pages = !page.next_after_position().empty()};
        freed_bytes += page.purging_bytes();
      }
    }

    std::map<ShardId, proto::PurgeEarlyRequest> requests;
    for (uint64_t planned_bytes = freed_bytes; planned_bytes < missing_bytes;) {
      CandidateQueue& oldest = *std::ranges::min_element(queues, {}, [](const auto& queue) {
        return queue.candidates.empty() ? UINT64_MAX : queue.candidates.front().expiry_ns();
      });
      if (oldest.candidates.empty()) break;
      const proto::EarlyPurgeCandidate& candidate = oldest.candidates.front();
      planned_bytes += candidate.byte_count();
      *requests[get_shard_id(candidate.parent_id())].add_candidates() = candidate;
      oldest.candidates.pop_front();
      // The next page of that shard may have the next oldest entry.
      if (oldest.candidates.empty()) break;
    }
    if (requests.empty()) break;

    CAPFS_CO_ASSIGN_OR_RETURN(const bool is_useful, co_await can_free_space());
    if (!is_useful) break;
    for (auto& [shard_id, request] : requests) {
      spdlog::warn("shard {}: purging entry_count={} of the trash early, for missing_bytes={}",
                   shard_id, request.candidates_size(), missing_bytes);
      CAPFS_CO_ASSIGN_OR_RETURN(const auto response,
                                co_await call_shard<proto::PurgeEarlyResponse>(
                                    shard_id, std::move(request), kPurgeTimeout));
      freed_bytes += response.freed_bytes();
    }
  }
  co_return {};
}

}  // namespace capfs::files
