#include "data/write_coordinator.h"

#include <absl/container/inlined_vector.h>

#include "data/chunk_messages.h"
#include "rpc/data_plane/attempt_group.h"

namespace capfs {
namespace {

constexpr uint64_t kMaxAdmittedBytes = 512 * kMiB;
// Longer than the root shard needs to log that a member is down.
constexpr Duration kMemberFailureTimeout = 2s;
constexpr Duration kResendDelay = 100ms;
constexpr Duration kMinHedgeDelay = 1s;
constexpr Duration kWriteTimeout = 55s;
// Less than ClusterMapOptions::abandonment_delay. Until then, no majority of a copyset is replaced
// unless one of its members has learned of a later epoch.
constexpr Duration kDegradedMapLifetime = 30min;

}  // namespace

// One write in progress. Each attempt returns the epoch from which its copy counts.
class WriteCoordinator::Write {
 public:
  Write(WriteCoordinator& coordinator, ChunkKey key, ChunkSlice chunk,
        proto::ReplicateChunkRequest request)
      : coordinator_(coordinator),
        context_(coordinator.context_),
        key_(key),
        chunk_(std::move(chunk)),
        request_(std::move(request)),
        start_time_(context_.loop.get_time()),
        attempts_(context_.loop) {}

  Task<Result<void>> run_until_durable() {
    while (context_.loop.get_time() - start_time_ < kWriteTimeout) {
      CAPFS_CO_ASSIGN_OR_RETURN(const bool is_durable, advance_members());
      track_member_lag();
      if (is_durable) co_return {};
      if (const auto attempt = co_await attempts_.take_finished_attempt()) {
        CAPFS_CO_RETURN_IF_ERROR(record_attempt(*attempt));
      }
    }
    co_return make_error(ErrorCode::kBusy, "chunk={} was not durable within timeout={}s",
                         key_.format(), kWriteTimeout / 1s);
  }

 private:
  struct MemberProgress {
    std::optional<uint64_t> stored_epoch;
    TimePoint send_time = TimePoint::min();
    std::optional<TimePoint> first_failure_time;
    std::optional<TimePoint> first_send_time;
    std::optional<Duration> latency;  // From `first_send_time` to the first success.
    bool is_lag_recorded = false;
  };

  // Starts the attempts that the current epoch needs. Returns true if it needs none.
  Result<bool> advance_members() {
    const proto::Copyset& copyset = context_.caller.get_map()->copysets(key_.copyset_id);
    if (!is_writable(copyset)) {
      return make_error(ErrorCode::kBusy, "copyset_id={} has active_count={} of {} members",
                        key_.copyset_id, count_active_members(copyset), copyset.members_size());
    }
    if (const Duration map_age = context_.loop.get_time() - context_.map_confirmation_time;
        is_degraded(copyset) && map_age > kDegradedMapLifetime) {
      return make_error(ErrorCode::kBusy,
                        "copyset_id={} is degraded in a map of age={}s, above the limit of {}s",
                        key_.copyset_id, map_age / 1s, kDegradedMapLifetime / 1s);
    }
    // While a member is likely to refuse, the others store nothing. Each refused write would
    // otherwise leave garbage on them.
    bool has_pending_suspect = false;
    for (const proto::CopysetMember& member : copyset.members()) {
      if (!is_active(member)) continue;
      MemberProgress& progress = members_[member.server_index()];
      // The member may have rejoined with another disk, and listed the others before they stored.
      // An attempt may still be pending, and its hedge delay counts from `send_time`.
      if (progress.stored_epoch && *progress.stored_epoch < member.join_epoch()) {
        progress.stored_epoch.reset();
        progress.first_failure_time.reset();
      }
      has_pending_suspect |= !progress.stored_epoch && is_likely_to_refuse(member.server_index());
    }
    bool is_durable = true;
    for (const proto::CopysetMember& member : copyset.members()) {
      if (!is_active(member)) continue;
      MemberProgress& progress = members_[member.server_index()];
      if (!progress.stored_epoch &&
          (!has_pending_suspect || is_likely_to_refuse(member.server_index()))) {
        CAPFS_RETURN_IF_ERROR(advance_member(member, progress));
      }
      // A copy from a later epoch may have missed that epoch's reconciliation, so the write must
      // wait for the newer map and reach its members too.
      is_durable = is_durable && progress.stored_epoch && *progress.stored_epoch <= copyset.epoch();
    }
    if (is_durable && is_degraded(copyset)) coordinator_.degraded_write_count_.Increment();
    return is_durable;
  }

  // Returns the highest latency within the fastest write quorum, if one has stored the chunk.
  std::optional<Duration> get_quorum_latency() const {
    absl::InlinedVector<Duration, 4> latencies;
    for (const auto& [server_index, progress] : members_) {
      if (progress.latency) latencies.push_back(*progress.latency);
    }
    const int quorum = get_write_quorum(context_.caller.get_map()->copysets(key_.copyset_id));
    if (std::ssize(latencies) < quorum) return std::nullopt;
    std::ranges::sort(latencies);
    return latencies[quorum - 1];
  }

  // Reports the members that this write and the earlier ones keep waiting for. Each latency counts
  // from the member's own first attempt, because the others may have waited for a suspect.
  void track_member_lag() {
    const std::optional<Duration> quorum_latency = get_quorum_latency();
    if (!quorum_latency) return;
    const TimePoint now = context_.loop.get_time();
    const MemberLagTracker::WriteSample sample{start_time_, chunk_.get_payload().bytes.size(),
                                               *quorum_latency};
    for (auto& [server_index, progress] : members_) {
      if (!progress.first_send_time) continue;
      MemberLagTracker& lag = coordinator_.member_lags_[server_index];
      if (MemberLagTracker::is_late(sample,
                                    progress.latency.value_or(now - *progress.first_send_time))) {
        if (!std::exchange(progress.is_lag_recorded, true)) lag.record_late_write(sample, now);
        if (const auto rate = lag.get_quorum_rate(now))
          context_.caller.report_lag(server_index, *rate);
      } else if (progress.latency && !std::exchange(progress.is_lag_recorded, true)) {
        lag.record_timely_write(sample.size);
      }
    }
  }

  bool is_likely_to_refuse(ServerIndex server_index) const {
    return context_.caller.get_map()->servers(server_index).is_full() ||
           coordinator_.refusing_servers_.contains(server_index) ||
           (server_index != context_.own_index && context_.caller.is_silent(server_index));
  }

  Result<void> advance_member(const proto::CopysetMember& member, MemberProgress& progress) {
    const ServerIndex server_index = member.server_index();
    const bool is_local = server_index == context_.own_index;
    if (!is_local && context_.caller.is_silent(server_index)) {
      const Result<void> check =
          context_.caller.check_waiting_call(server_index, start_time_, kMemberFailureTimeout);
      if (!check) return make_error(ErrorCode::kBusy, "{}", check.error().message);
      return {};
    }
    const TimePoint now = context_.loop.get_time();
    const int pending_count = attempts_.count_pending_attempts(server_index);
    if (pending_count == 0 ? now < progress.send_time + kResendDelay
                           : is_local || !coordinator_.hedge_policy_.admit_hedge(
                                             progress.send_time, pending_count - 1)) {
      return {};
    }
    progress.send_time = now;
    const bool omits_payload = request_.is_scattered() && !progress.first_send_time;
    if (!progress.first_send_time) progress.first_send_time = now;
    attempts_.start_attempt(server_index, key_.copyset_id,
                            is_local
                                ? store_locally()
                                : forward_chunk(server_index, member.join_epoch(), omits_payload));
    return {};
  }

  Result<void> record_attempt(const AttemptGroup<uint64_t>::Attempt& attempt) {
    const TimePoint now = context_.loop.get_time();
    const Result<uint64_t>& result = *attempt.result;
    MemberProgress& progress = members_[attempt.server_index];
    if (result) {
      coordinator_.refusing_servers_.erase(attempt.server_index);
      coordinator_.hedge_policy_.record_latency(now - attempt.start_time);
      if (!progress.latency) progress.latency = now - progress.first_send_time.value_or(now);
      progress.stored_epoch = std::max(progress.stored_epoch.value_or(0), *result);
      return {};
    }
    if (progress.stored_epoch) return {};
    coordinator_.refusing_servers_.insert(attempt.server_index);
    if (has_error(result, ErrorCode::kNoSpace) || has_error(result, ErrorCode::kAlreadyExists)) {
      return tl::unexpected(result.error());
    }
    if (!has_error(result, ErrorCode::kOverloaded)) {
      context_.caller.report_server(attempt.server_index);
    }
    if (!progress.first_failure_time) progress.first_failure_time = now;
    if (now - *progress.first_failure_time < kMemberFailureTimeout) return {};
    return make_error(ErrorCode::kBusy, "server={} did not store chunk={}: {}",
                      context_.caller.get_map()->servers(attempt.server_index).name(),
                      key_.format(), result.error().message);
  }

  Task<Result<uint64_t>> store_locally() {
    CAPFS_CO_RETURN_IF_ERROR(
        co_await context_.store.put_chunk(key_, chunk_, WritePurpose::kNewData));
    co_return context_.get_epoch(key_.copyset_id);
  }

  Task<Result<uint64_t>> forward_chunk(ServerIndex server_index, uint64_t join_epoch,
                                       bool omits_payload) {
    proto::ReplicateChunkRequest request = request_;
    request.set_is_scattered(omits_payload);
    CAPFS_CO_ASSIGN_OR_RETURN(
        const auto reply,
        co_await context_.caller.call<proto::ReplicateChunkResponse>(
            server_index, std::move(request), omits_payload ? Buffer() : chunk_.get_payload().bytes,
            kMemberFailureTimeout, kDataCallTimeout, Priority::kNormal,
            /*avoids_handshake=*/omits_payload));
    if (omits_payload && reply.body.lacks_scattered_payload()) {
      co_return co_await forward_chunk(server_index, join_epoch, /*omits_payload=*/false);
    }
    // The process that joined in `join_epoch` has stored the chunk, even if its map is older.
    co_return std::max(reply.body.epoch(), join_epoch);
  }

  WriteCoordinator& coordinator_;
  ServerContext& context_;
  ChunkKey key_;
  ChunkSlice chunk_;
  proto::ReplicateChunkRequest request_;
  TimePoint start_time_;
  std::map<ServerIndex, MemberProgress> members_;
  AttemptGroup<uint64_t> attempts_;
};

WriteCoordinator::WriteCoordinator(ServerContext& context)
    : context_(context),
      admitted_bytes_(context.loop, kMaxAdmittedBytes),
      hedge_policy_(context.loop, kMinHedgeDelay),
      degraded_write_count_(context.metrics.add_counter(
          "capfs_data_degraded_writes_total", "Chunks acknowledged while a member was down")) {}

Task<Result<void>> WriteCoordinator::write_chunk(ChunkKey key, ChunkSlice chunk,
                                                 bool is_scattered) {
  if (context_.find_own_membership(key.copyset_id) == nullptr) {
    co_return make_error(ErrorCode::kStaleEpoch,
                         "this server is not an active member of copyset_id={} in map_version={}",
                         key.copyset_id, context_.caller.get_map()->version());
  }
  const Semaphore::Permit permit = admitted_bytes_.try_acquire(chunk.chunk_size + kRecordAlignment);
  if (!permit) {
    co_return make_error(ErrorCode::kOverloaded, "unfinished writes exceed limit={} bytes",
                         kMaxAdmittedBytes);
  }
  CAPFS_CO_ASSIGN_OR_RETURN(
      proto::ReplicateChunkRequest request,
      co_await run_computation(&context_.loop, chunk.chunk_size,
                               [key, chunk]() -> Result<proto::ReplicateChunkRequest> {
                                 // The other members check only the checksum, which cannot show a
                                 // fault of the encoder.
                                 if (chunk.payload_checksum)
                                   CAPFS_RETURN_IF_ERROR(verify_chunk_payload(chunk));
                                 CAPFS_RETURN_IF_ERROR(decode_chunk_slice(chunk));
                                 return make_replicate_request(key, chunk);
                               }));
  request.set_is_scattered(is_scattered);
  Write write(*this, key, std::move(chunk), std::move(request));
  co_return co_await write.run_until_durable();
}

}  // namespace capfs
