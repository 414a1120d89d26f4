#include "metadata/administration/shard_administration.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/files/state_machine/create_batches.h"
#include "protocol/limits.h"

namespace capfs::files {
namespace {

using Request = proto::AdministerShardRequest;

constexpr int kMaxListedSessionCount = 1024;
constexpr Duration kCommitTimeout = 4s;
constexpr Duration kPollInterval = 2ms;
// Leaves half of the inode IDs for the restored file system.
constexpr uint64_t kMaxRestoredCounter = kMaxInodeSequence / 2;

Result<void> check_counters(const proto::ShardCounters& counters) {
  const uint64_t highest = std::max(
      {counters.last_session_id(), counters.last_inode_sequence(), counters.last_name_sequence()});
  if (highest <= kMaxRestoredCounter) return {};
  return make_error(
      ErrorCode::kInvalidArgument,
      "the restored ID counter={} exceeds the limit of {}; check this machine's clock", highest,
      kMaxRestoredCounter);
}

tl::unexpected<Error> make_used_shard_error(ShardId shard_id) {
  return make_error(ErrorCode::kNotPermitted,
                    "shard_id={} has had files, or has a mounted client; a restore needs metadata "
                    "servers that started with empty state directories",
                    shard_id);
}

Result<void> check_request(const Request& request, const NamespaceStore& store,
                           const FileTables& tables) {
  const proto::ShardAdministrationState& state = tables.totals.administration();
  if (request.has_pause_collection()) {
    if (!state.is_restoring()) return {};
    return make_error(ErrorCode::kNotPermitted, "shard_id={} is being restored",
                      store.get_shard_id());
  }
  if (request.has_begin_restore()) CAPFS_RETURN_IF_ERROR(check_counters(request.begin_restore()));
  if (request.backup_id() != 0 && request.backup_id() == state.backup_id()) {
    if (state.is_restoring() || request.has_finish_restore()) return {};
    return make_error(ErrorCode::kAlreadyExists,
                      "shard_id={} was already restored from this backup", store.get_shard_id());
  }
  if (request.has_begin_restore() && request.backup_id() != 0 && state.backup_id() == 0 &&
      store.get_totals().last_inode_sequence() <= kRootInodeId &&
      tables.sessions.get_sessions().empty()) {
    return {};
  }
  return make_used_shard_error(store.get_shard_id());
}

void raise_counters(const proto::ShardCounters& counters, NamespaceStore& store,
                    FileTables& tables) {
  tables.totals.set_last_session_id(
      std::max(tables.totals.last_session_id(), counters.last_session_id()));
  proto::NamespaceTotals totals = store.get_totals();
  totals.set_last_inode_sequence(
      std::max(totals.last_inode_sequence(), counters.last_inode_sequence()));
  totals.set_last_name_sequence(
      std::max(totals.last_name_sequence(), counters.last_name_sequence()));
  store.restore_totals(totals);
}

void put_records(const proto::BackupRecords& records, NamespaceStore& store) {
  for (proto::Attributes inode : records.inodes()) {
    // A repeated page must not reset the sum of the uncounted segments.
    if (const Result<proto::Attributes> restored = store.get_inode(inode.inode_id())) {
      inode.set_allocated_bytes(restored->allocated_bytes());
    }
    store.put_inode(inode);
  }
  for (const proto::BackupRecords::Segment& segment : records.segments()) {
    NamespaceStore::SegmentChange change;
    store.put_segment(segment.inode_id(), segment.segment_index(), segment.extents(), change);
    if (!segment.is_uncounted()) continue;
    if (Result<proto::Attributes> inode = store.get_inode(segment.inode_id())) {
      inode->set_allocated_bytes(inode->allocated_bytes() + change.added_bytes -
                                 change.removed_bytes);
      store.put_inode(*inode);
    }
  }
  for (const proto::BackupRecords::Entry& entry : records.entries()) {
    store.put_entry(entry.parent_id(), entry.entry());
  }
}

}  // namespace

void apply_administration(const Request& request, NamespaceStore& store, FileTables& tables) {
  if (!check_request(request, store, tables)) return;
  proto::ShardAdministrationState& state = *tables.totals.mutable_administration();
  state.set_last_nonce(request.nonce());
  if (request.has_begin_restore()) {
    state.set_backup_id(request.backup_id());
    state.set_is_restoring(true);
    state.set_is_collection_paused(true);
    raise_counters(request.begin_restore(), store, tables);
  }
  put_records(request.restore_records(), store);
  for (const InodeId directory_id : request.restore_records().batch_directory_ids()) {
    record_lost_creates(store, tables.transactions, directory_id);
  }
  if (request.has_finish_restore()) state.set_is_restoring(false);
  if (request.has_pause_collection()) {
    state.set_is_collection_paused(request.pause_collection());
    // A generation without a range makes the data servers scan all their chunks.
    store.get_garbage_log() = {};
    tables.totals.set_garbage_generation(tables.totals.garbage_generation() + 1);
  }
}

Task<Result<proto::ListSessionsResponse>> ShardAdministration::list_sessions(
    RequestContext /*caller*/, proto::ListSessionsRequest request) {
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  const FileTables& tables = state_.get_tables();
  const auto& sessions = tables.sessions.get_sessions();
  proto::ListSessionsResponse response;
  for (auto entry = sessions.upper_bound(request.after_session_id());
       entry != sessions.end() && response.sessions_size() < kMaxListedSessionCount; ++entry) {
    proto::ListSessionsResponse::Session& session = *response.add_sessions();
    session.set_session_id(entry->first);
    session.set_client_name(entry->second.identity.client_name());
    session.set_certificate_name(entry->second.identity.peer_name());
    session.set_holder_count(tables.capabilities.count_holders(entry->first));
  }
  co_return response;
}

Task<Result<proto::EvictSessionResponse>> ShardAdministration::evict_session(
    RequestContext caller, proto::EvictSessionRequest request) {
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  proto::EvictSessionResponse response;
  response.set_has_ended(state_.get_tables().sessions.find(request.session_id()) == nullptr);
  if (!response.has_ended() && leader_.stop_renewals(request.session_id())) {
    spdlog::warn("shard {}: administrator={} evicts session_id={} at the end of its lease",
                 context_.get_shard_id(), caller.peer.name, request.session_id());
  }
  co_return response;
}

Task<Result<proto::AdministerShardResponse>> ShardAdministration::administer_shard(
    RequestContext /*caller*/, Request request) {
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  if (request.ByteSizeLong() > kMaxRequestBytes) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the request has size={}, above the limit of {}", request.ByteSizeLong(),
                         kMaxRequestBytes);
  }
  CAPFS_CO_RETURN_IF_ERROR(check_request(request, state_.get_namespace(), state_.get_tables()));
  // An entry for another shard's inode raises only this counter. check_request() must not test it,
  // because the logs of release 0.3.0 replay through that function.
  if (request.has_begin_restore() && state_.get_tables().totals.administration().backup_id() == 0 &&
      state_.get_namespace().get_totals().last_name_sequence() != 0) {
    co_return make_used_shard_error(context_.get_shard_id());
  }
  if (request.is_dry_run()) co_return proto::AdministerShardResponse();
  EventLoop& loop = context_.get_loop();
  const uint64_t nonce = loop.generate_random() | 1;
  request.set_nonce(nonce);
  proto::FileCommand::Step step;
  *step.mutable_administer() = std::move(request);
  CAPFS_CO_RETURN_IF_ERROR(leader_.queue_step(step));
  for (const TimePoint deadline = loop.get_time() + kCommitTimeout;
       state_.get_tables().totals.administration().last_nonce() != nonce;) {
    CAPFS_CO_RETURN_IF_ERROR(leader_.check_leading());
    if (loop.get_time() >= deadline) {
      co_return make_error(ErrorCode::kBusy,
                           "shard_id={} did not apply the change within timeout={}s",
                           context_.get_shard_id(), kCommitTimeout / 1s);
    }
    co_await sleep_for(loop, kPollInterval);
  }
  co_return proto::AdministerShardResponse();
}

}  // namespace capfs::files
