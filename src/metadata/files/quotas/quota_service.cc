#include "metadata/files/quotas/quota_service.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/text.h"
#include "metadata/files/state_machine/command_executor.h"
#include "protocol/quota.h"

namespace capfs::files {
namespace {

// The path is only a label, which every report of the directory's attributes carries.
constexpr size_t kMaxPathLength = 256;

}  // namespace

QuotaService::QuotaService(ReplicaContext& context, const FileState& state, SessionLeader& leader,
                           TransactionParticipant& participant, Authorizer& authorizer)
    : context_(context),
      state_(state),
      leader_(leader),
      authorizer_(authorizer),
      proposer_(context, state, leader, participant),
      collector_(context, state, leader) {}

void QuotaService::start_term(Semaphore& decision_gate) {
  proposer_.start_term(decision_gate);
  collector_.start_term();
  scanner_.emplace(context_, state_, proposer_);
}

void QuotaService::end_term() {
  scanner_.reset();
  collector_.end_term();
  proposer_.end_term();
}

void QuotaService::handle_effects(const CommandEffects& effects) {
  if (!scanner_) return;
  proposer_.handle_effects(effects);
  collector_.handle_command();
  scanner_->handle_command();
}

Task<Result<proto::Attributes>> QuotaService::read_inode(InodeId inode_id) {
  co_return co_await context_.query_store(
      [this, inode_id] { return state_.get_namespace().get_inode(inode_id); });
}

Task<Result<proto::QuotaReport>> QuotaService::check_quotas(RequestContext caller,
                                                            proto::CheckQuotasRequest request) {
  CAPFS_CO_RETURN_IF_ERROR(leader_.authenticate(caller.peer, request.session()));
  CAPFS_CO_ASSIGN_OR_RETURN(const proto::Attributes inode, co_await read_inode(request.inode_id()));
  if (S_ISDIR(inode.mode())) {
    CAPFS_CO_RETURN_IF_ERROR(co_await authorizer_.check_directory(caller.peer, inode.inode_id()));
  } else if (!caller.peer.scope.subtree.empty() &&
             !has_scope(state_.get_tables(), request.session().session_id(), inode.scope_id()) &&
             !state_.get_tables().capabilities.find_holder(request.session().session_id(),
                                                           inode.inode_id())) {
    co_return make_error(ErrorCode::kPermissionDenied, "session_id={} has not pinned inode_id={}",
                         request.session().session_id(), inode.inode_id());
  }
  if (!has_applicable_quotas(inode)) co_return proto::QuotaReport();
  CAPFS_CO_RETURN_IF_ERROR(co_await collector_.refresh_sums(/*accepts_recent_sums=*/false));
  co_return select_quotas(collector_.get_sums(), list_applicable_quotas(inode));
}

Task<Result<proto::QuotaReport>> QuotaService::get_usage(RequestContext /*caller*/,
                                                         proto::GetQuotaUsageRequest request) {
  if (request.is_for_one_shard()) co_return co_await collector_.read_own_usage();
  CAPFS_CO_RETURN_IF_ERROR(co_await collector_.refresh_sums(request.accepts_recent_sums()));
  co_return collector_.get_sums();
}

Task<Result<proto::ChangeQuotasResponse>> QuotaService::set_limits(RequestContext caller,
                                                                   proto::SetQuotaRequest request) {
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  CAPFS_CO_ASSIGN_OR_RETURN(const proto::Attributes directory,
                            co_await read_inode(request.directory_id()));
  if (!S_ISDIR(directory.mode()) || directory.link_count() == 0) {
    co_return make_error(ErrorCode::kNotDirectory, "inode_id={} is not an existing directory",
                         directory.inode_id());
  }
  if (!directory.directory_quota().has_limits() &&
      (request.max_bytes() != 0 || request.max_file_count() != 0)) {
    CAPFS_CO_RETURN_IF_ERROR(co_await collector_.refresh_sums(/*accepts_recent_sums=*/false));
    const auto has_limits = [](const proto::QuotaUsage& quota) { return quota.has_limits(); };
    if (std::cmp_greater_equal(std::ranges::count_if(collector_.get_sums().quotas(), has_limits),
                               kMaxQuotaCount)) {
      co_return make_error(ErrorCode::kNoSpace, "the cluster has the limit of {} quotas",
                           kMaxQuotaCount);
    }
  }
  request.set_path(request.path().substr(0, kMaxPathLength));
  proto::QuotaChange change;
  *change.mutable_set_limits() = request;
  CAPFS_CO_RETURN_IF_ERROR(co_await proposer_.apply_change(std::move(change)));
  spdlog::info("shard {}: administrator={} has changed the quota of inode_id={} path=\"{}\"",
               context_.get_shard_id(), caller.peer.name, request.directory_id(),
               escape_bytes(request.path()));
  co_return proto::ChangeQuotasResponse();
}

Task<Result<proto::ChangeQuotasResponse>> QuotaService::inherit_quotas(
    RequestContext /*caller*/, proto::InheritQuotasRequest request) {
  CAPFS_CO_RETURN_IF_ERROR(co_await proposer_.inherit_quotas(std::move(request)));
  co_return proto::ChangeQuotasResponse();
}

}  // namespace capfs::files
