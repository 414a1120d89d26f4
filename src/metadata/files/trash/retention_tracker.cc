#include "metadata/files/trash/retention_tracker.h"

namespace capfs::files {
namespace {

constexpr Duration kCheckInterval = 100ms;
constexpr Duration kCallTimeout = 1s;

}  // namespace

RetentionTracker::RetentionTracker(ReplicaContext& context, const FileState& state,
                                   SessionLeader& leader)
    : context_(context), state_(state), leader_(leader), retention_announced_(context.get_loop()) {
  tasks_.spawn(watch_scans());
}

void RetentionTracker::handle_command() {
  if (has_pending_retention()) retention_announced_.notify_all();
}

bool RetentionTracker::has_pending_retention() const {
  return state_.get_namespace().get_totals().pending_retention_seconds() > 0;
}

Task<> RetentionTracker::watch_scans() {
  while (true) {
    while (!has_pending_retention()) co_await retention_announced_.wait();
    co_await sleep_for(context_.get_loop(), kCheckInterval);
    if (!has_pending_retention()) continue;
    // A scan can move to a shard that has already answered, but then changes that shard's serial.
    const Result<std::vector<uint64_t>> serials = co_await read_serials();
    if (!serials) continue;
    const Result<std::vector<uint64_t>> later_serials = co_await read_serials();
    if (!later_serials || *later_serials != *serials) continue;
    proto::FileCommand::Step step;
    step.mutable_change_quotas()->set_finished_retention_serial(
        serials->at(context_.get_shard_id()));
    std::ignore = leader_.queue_step(step);  // The next round repeats it.
  }
}

Task<Result<std::vector<uint64_t>>> RetentionTracker::read_serials() {
  std::vector<uint64_t> serials;
  for (ShardId shard_id = 0; shard_id < context_.get_config().shard_count; ++shard_id) {
    ForwardingClient& shard = leaders_.try_emplace(shard_id, context_, shard_id).first->second;
    CAPFS_CO_ASSIGN_OR_RETURN(const auto reply,
                              co_await shard.call<proto::CheckRetentionScansResponse>(
                                  proto::CheckRetentionScansRequest(), {.timeout = kCallTimeout}));
    serials.push_back(reply.body.retention_serial());
  }
  co_return serials;
}

Task<Result<proto::CheckRetentionScansResponse>> check_retention_scans(
    const FileState* state, TransactionParticipant* participant) {
  // Such a transaction may start a scan, or add a directory that was planned with the old policy.
  CAPFS_CO_RETURN_IF_ERROR(co_await participant->wait_for_granted_locks());
  const proto::NamespaceTotals& totals = state->get_namespace().get_totals();
  if (totals.pending_quota_scan_count() > 0) {
    co_return make_error(ErrorCode::kBusy, "the shard has pending_scan_count={}",
                         totals.pending_quota_scan_count());
  }
  proto::CheckRetentionScansResponse response;
  response.set_retention_serial(totals.retention_serial());
  co_return response;
}

}  // namespace capfs::files
