#pragma once

#include "base/backoff.h"
#include "base/metrics.h"
#include "client/chunk_io/cluster_map_fetcher.h"
#include "client/chunk_io/domain_traffic_counter.h"
#include "client/chunk_io/scatter_policy.h"
#include "client/chunk_io/server_latency_tracker.h"
#include "client/chunk_io/transfer_window.h"
#include "protocol/chunk_part.h"
#include "rpc/data_plane/attempt_group.h"
#include "rpc/data_plane/hedge_policy.h"

namespace capfs {

// An attempt on a silent server is kept this long, in case the server was only slow.
inline constexpr Duration kAttemptSilenceTimeout = 5s;

inline constexpr Duration kMinReadHedgeDelay = 200ms;

// The bytes that `request` moves for a transfer of `size` bytes. A piece list counts as none.
inline uint32_t count_requested_bytes(const proto::ReadChunkRequest& request, uint32_t size) {
  return request.has_part() ? count_part_bytes(request.part()) : size;
}
inline uint32_t count_requested_bytes(const proto::WriteChunkRequest& /*request*/, uint32_t size) {
  return size;
}

// What the reads, or the writes, of one ChunkIo share.
struct OperationContext {
  OperationContext(EventLoop& event_loop, DataServerCaller& server_caller,
                   ClusterMapFetcher& fetcher, Metrics& metrics, const std::string& operation_name,
                   Duration minimum_hedge_delay);

  TransferWindow& get_window(proto::TransferClass transfer_class) {
    return windows.try_emplace(transfer_class, loop, transfer_class).first->second;
  }

  // Sends one attempt of a transfer of `size` bytes that `window` has admitted. The server forwards
  // it to `forwarded_indexes`.
  template <typename Response, typename Request>
  Task<Result<Reply<Response>>> call_server(ServerIndex server_index, Request request,
                                            Buffer payload, TransferWindow* window, uint32_t size,
                                            std::vector<ServerIndex> forwarded_indexes = {}) {
    *request.mutable_tag() = window->make_tag(size);
    // On a busy machine, a handshake takes longer than a short transfer.
    const bool avoids_handshake = window == &get_window(proto::TRANSFER_CLASS_SHORT);
    const TimePoint start_time = loop.get_time();
    std::vector<ServerIndex> server_indexes = std::move(forwarded_indexes);
    server_indexes.push_back(server_index);
    const uint32_t byte_count = count_requested_bytes(request, size);
    const bool is_small = byte_count <= TransferWindow::kMaxExemptSize;
    // The latency of a small transfer is not comparable.
    if (is_small) server_indexes.clear();
    latencies.record_start(server_indexes, start_time);
    bool is_complete = false;
    const absl::Cleanup end_transfer = [&] {
      latencies.record_end(server_indexes, start_time, loop.get_time(), is_complete);
    };
    CAPFS_CO_ASSIGN_OR_RETURN(
        auto reply, co_await caller.call<Response>(
                        server_index, std::move(request), payload, kAttemptSilenceTimeout,
                        kDataCallTimeout, Priority::kNormal, avoids_handshake, byte_count));
    is_complete = true;
    window->record_reply({.size = size,
                          .is_small_part = is_small,
                          .latency = loop.get_time() - start_time,
                          .service_time = reply.body.service_us() * 1us,
                          .client_count = reply.body.client_count(),
                          .server_count = static_cast<uint32_t>(caller.get_map()->servers_size())});
    map_fetcher.observe_version(server_index, reply.body.map_version());
    transferred_bytes.Increment(static_cast<double>(payload.size() + reply.payload.size()));
    if (traffic) traffic->record_bytes(get_distance(server_index), reply.payload.size());
    co_return reply;
  }

  NetworkDistance get_distance(ServerIndex server_index) const {
    const proto::ClusterMap& map = *caller.get_map();
    if (!traffic || std::cmp_greater_equal(server_index, map.servers_size()))
      return NetworkDistance::kRemote;
    return traffic->get_distance(
        compute_network_location(map.servers(static_cast<int>(server_index)).failure_domain()));
  }

  EventLoop& loop;
  DataServerCaller& caller;
  ClusterMapFetcher& map_fetcher;
  HedgePolicy hedge_policy;
  ServerLatencyTracker latencies;
  ScatterPolicy scatter_policy;
  // Servers whose last attempt failed or was overtaken, and until when others are preferred.
  std::map<ServerIndex, TimePoint> penalty_end_times;
  // The unfinished writes that each server stores, as the primary or not.
  std::map<ServerIndex, uint32_t> replica_write_counts;
  std::map<ShardId, uint64_t> session_keys;
  std::map<proto::TransferClass, TransferWindow> windows;
  std::optional<DomainTrafficCounter> traffic;  // Only for reads.
  Counter& attempt_count;
  Counter& failed_attempt_count;
  Counter& hedge_count;
  Counter& transferred_bytes;
};

// The failover and hedging of one read or write. A new attempt starts at once if every pending one
// is on a failed server, and within the hedge budget if they are merely slow, unless its own server
// is busy. After repeated refusals for a lack of capacity, attempts back off. A pending attempt is
// never abandoned for slowness, so a slow cluster makes progress, and is not repeated while the
// client's own link delays it.
template <typename T>
class ChunkOperation {
 public:
  virtual ~ChunkOperation() = default;

  // Fails with the error of make_attempt() or check_final_error(), or with kUnavailable.
  Task<Result<T>> run_attempts() {
    const TimePoint start_time = last_attempt_time_ = context_.loop.get_time();
    while (true) {
      CAPFS_CO_RETURN_IF_ERROR(start_attempt_if_needed());
      CAPFS_CO_RETURN_IF_ERROR(check_final_error());
      if (attempts_.get_pending_attempts().empty()) {
        context_.map_fetcher.request_refresh();
        if (context_.loop.get_time() - last_attempt_time_ >= kTargetWaitTimeout) {
          co_return make_error(ErrorCode::kUnavailable, "no data server is usable: {}",
                               last_failure_);
        }
      }
      std::optional<Attempt> attempt =
          co_await attempts_.take_finished_attempt(context_.caller.get_poll_delay(start_time));
      if (!attempt) continue;
      if (attempt->result->has_value()) {
        record_success(*attempt);
        co_return std::move(*attempt->result);
      }
      last_failure_ = attempt->result->error().message;
      context_.failed_attempt_count.Increment();
      if (has_error(*attempt->result, ErrorCode::kOverloaded) && ++overload_count_ > 1) {
        retry_time_ = context_.loop.get_time() + retry_backoff_.take_delay();
      }
      // The server now counts as silent, and is eligible again once it answers a ping.
      if (!has_error(*attempt->result, ErrorCode::kUnavailable)) record_failure(*attempt);
    }
  }

 protected:
  using Attempt = typename AttemptGroup<T>::Attempt;
  struct Target {
    ServerIndex server_index = 0;
    CopysetId copyset_id = 0;
  };

  explicit ChunkOperation(OperationContext& context)
      : context_(context),
        retry_backoff_(context.loop, kMinRetryDelay, kMaxRetryDelay),
        attempts_(context.loop) {}

  // Returns nullopt if no server is usable now.
  virtual std::optional<Target> select_target() = 0;
  // An error ends the operation.
  virtual Result<Task<Result<T>>> make_attempt(Target target) = 0;
  // Called when a server has refused an attempt or returned wrong data.
  virtual void record_failure(const Attempt& attempt) = 0;
  // Fails if the refusals so far decide the operation, whatever is still pending.
  virtual Result<void> check_final_error() const = 0;
  // True if a pending attempt on the server should be repeated at once.
  virtual bool has_server_failed(ServerIndex server_index) const {
    return context_.caller.has_failed(server_index);
  }

  // The servers that an attempt on `target` waits for.
  virtual std::vector<ServerIndex> list_servers(Target target) const {
    return {target.server_index};
  }

  OperationContext& get_context() const { return context_; }
  const AttemptGroup<T>& get_attempts() const { return attempts_; }

  void penalize_server(ServerIndex server_index) {
    context_.penalty_end_times[server_index] = context_.loop.get_time() + kPenaltyDuration;
  }
  bool is_penalized(ServerIndex server_index) const {
    const auto entry = context_.penalty_end_times.find(server_index);
    return entry != context_.penalty_end_times.end() && context_.loop.get_time() < entry->second;
  }
  bool is_slow(ServerIndex server_index) const {
    return context_.latencies.is_slow(server_index, context_.loop.get_time());
  }

 private:
  static constexpr size_t kMaxAttemptCount = 10;
  // Outlasts the return of a restarted server: a heartbeat that fails on the old connection, the
  // next one, and the fetch of the new map.
  static constexpr Duration kTargetWaitTimeout = 3s;
  static constexpr Duration kLateAttemptInterval = 1s;
  static constexpr Duration kPenaltyDuration = 3s;
  static constexpr Duration kMinRetryDelay = 100ms;
  static constexpr Duration kMaxRetryDelay = 2s;

  Result<void> start_attempt_if_needed() {
    if (context_.loop.get_time() < retry_time_) return {};
    const auto& pending = attempts_.get_pending_attempts();
    const uint64_t map_version = context_.caller.get_map()->version();
    // Refusals under an older map say nothing about the current one.
    const size_t max_attempt_count =
        map_version > last_attempt_map_version_ ? 2 * kMaxAttemptCount : kMaxAttemptCount;
    // A pending attempt may be lost with a connection that a reboot left open. It keeps the
    // operation from ending, so attempts continue beyond the limit at a low rate.
    if (attempt_count_ >= max_attempt_count &&
        (pending.empty() || pending.size() >= kMaxAttemptCount ||
         context_.loop.get_time() - last_attempt_time_ < kLateAttemptInterval)) {
      return {};
    }
    bool is_hedge = false;
    for (const Attempt& attempt : pending) {
      if (!attempt.result && has_server_failed(attempt.server_index)) continue;
      is_hedge = true;
      if (context_.caller.is_silent(attempt.server_index)) context_.map_fetcher.request_refresh();
    }
    if (is_hedge) {
      if (const std::optional<Target> target = select_faster_target())
        return start_attempt(*target, is_hedge);
    }
    if (context_.loop.get_time() - last_attempt_time_ >= kMinReadHedgeDelay &&
        std::ranges::any_of(pending, [&](const Attempt& attempt) {
          return !attempt.result && context_.caller.is_sharing_link(attempt.server_index);
        })) {
      return {};
    }
    if (is_hedge && !context_.hedge_policy.admit_hedge(pending.back().start_time,
                                                       static_cast<int>(pending.size()) - 1)) {
      return {};
    }
    const std::optional<Target> target = select_target();
    if (!target || (is_hedge && context_.caller.is_busy(target->server_index))) return {};
    return start_attempt(*target, is_hedge);
  }

  // Returns a target without a slow server, if the only attempt so far is overdue on one.
  std::optional<Target> select_faster_target() {
    if (attempt_count_ > 1) return std::nullopt;
    const Attempt& attempt = attempts_.get_pending_attempts().front();
    const auto is_overdue = [&](ServerIndex index) {
      return context_.latencies.is_overdue(index, attempt.start_time, context_.loop.get_time());
    };
    if (std::ranges::none_of(list_servers({attempt.server_index, attempt.copyset_id}), is_overdue))
      return std::nullopt;
    const std::optional<Target> target = select_target();
    if (!target ||
        std::ranges::any_of(
            list_servers(*target),
            [&](ServerIndex index) { return is_slow(index) || context_.caller.is_busy(index); }) ||
        !context_.latencies.admit_hedge()) {
      return std::nullopt;
    }
    return target;
  }

  Result<void> start_attempt(Target target, bool is_hedge) {
    CAPFS_ASSIGN_OR_RETURN(Task<Result<T>> task, make_attempt(target));
    ++attempt_count_;
    last_attempt_map_version_ = context_.caller.get_map()->version();
    last_attempt_time_ = context_.loop.get_time();
    context_.attempt_count.Increment();
    if (is_hedge) context_.hedge_count.Increment();
    attempts_.start_attempt(target.server_index, target.copyset_id, std::move(task));
    return {};
  }

  void record_success(const Attempt& winner) {
    context_.hedge_policy.record_latency(context_.loop.get_time() - winner.start_time);
    for (const Attempt& attempt : attempts_.get_pending_attempts()) {
      if (attempt.start_time < winner.start_time) penalize_server(find_delaying_server(attempt));
    }
  }

  // Returns the attempt's server with the highest latency, if that is at least half of the
  // attempt's age, and otherwise its primary. A penalty for each primary that waits for a slow
  // member would leave few of them to forward all chunks.
  ServerIndex find_delaying_server(const Attempt& attempt) const {
    const TimePoint now = context_.loop.get_time();
    ServerIndex delaying_index = attempt.server_index;
    Duration max_latency = std::max(context_.latencies.estimate_latency(delaying_index, now),
                                    (now - attempt.start_time) / 2);
    for (const ServerIndex index : list_servers({attempt.server_index, attempt.copyset_id})) {
      const Duration latency = context_.latencies.estimate_latency(index, now);
      if (latency <= max_latency) continue;
      max_latency = latency;
      delaying_index = index;
    }
    return delaying_index;
  }

  OperationContext& context_;
  size_t attempt_count_ = 0;
  size_t overload_count_ = 0;
  Backoff retry_backoff_;
  TimePoint retry_time_ = TimePoint::min();
  TimePoint last_attempt_time_;
  uint64_t last_attempt_map_version_ = 0;
  std::string last_failure_ = "the cluster map is unknown, or its servers are down or silent";
  AttemptGroup<T> attempts_;
};

}  // namespace capfs
