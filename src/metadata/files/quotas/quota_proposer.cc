#include "metadata/files/quotas/quota_proposer.h"

namespace capfs::files {
namespace {

constexpr Duration kCommitTimeout = 4s;
// A scan has one change in flight for each shard.
constexpr size_t kMaxProposalCount = 1024;

}  // namespace

void QuotaProposer::end_term() {
  term_tasks_.cancel_all();
  decision_gate_ = nullptr;
  for (const auto& [nonce, proposal] : std::exchange(proposals_, {})) {
    proposal.outcome.set_value(make_error(
        ErrorCode::kNotLeader, "the term of shard_id={} has ended", context_.get_shard_id()));
  }
}

void QuotaProposer::handle_effects(const CommandEffects& effects) {
  for (const uint64_t nonce : effects.quota_change_nonces) {
    if (const auto node = proposals_.extract(nonce)) node.mapped().outcome.set_value({});
  }
}

Task<Result<void>> QuotaProposer::apply_change(proto::QuotaChange change) {
  CAPFS_CO_RETURN_IF_ERROR(leader_.check_leading());
  if (state_.get_tables().totals.administration().is_restoring() ||
      proposals_.size() >= kMaxProposalCount) {
    co_return make_error(ErrorCode::kBusy,
                         "shard_id={} is being restored, or has the limit of {} quota changes",
                         context_.get_shard_id(), kMaxProposalCount);
  }
  change.set_nonce(context_.get_loop().generate_random());
  const Promise<Result<void>> outcome(context_.get_loop());
  proposals_.emplace(change.nonce(), Proposal{outcome, nullptr});
  term_tasks_.spawn(queue_change(std::move(change)));
  if (std::optional<Result<void>> result = co_await outcome.wait_for(kCommitTimeout)) {
    co_return *std::move(result);
  }
  co_return make_error(ErrorCode::kBusy, "shard_id={} did not apply the change within timeout={}s",
                       context_.get_shard_id(), kCommitTimeout / 1s);
}

Task<> QuotaProposer::queue_change(proto::QuotaChange change) {
  const uint64_t nonce = change.nonce();
  Semaphore::Permit permit = co_await decision_gate_->acquire();
  proposals_.at(nonce).permit = std::move(permit);
  proto::FileCommand::Step step;
  *step.mutable_change_quotas() = std::move(change);
  if (const Result<void> queuing = leader_.queue_step(step); !queuing) {
    proposals_.at(nonce).outcome.set_value(
        make_error(ErrorCode::kBusy, "{}", queuing.error().message));
    proposals_.erase(nonce);
  }
}

Task<Result<void>> QuotaProposer::inherit_quotas(proto::InheritQuotasRequest request) {
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  // The sender may have seen an entry of a transaction that this shard has yet to apply.
  CAPFS_CO_RETURN_IF_ERROR(co_await participant_.wait_for_frozen_locks());
  proto::QuotaChange change;
  *change.mutable_inherit() = std::move(request);
  co_return co_await apply_change(std::move(change));
}

}  // namespace capfs::files
