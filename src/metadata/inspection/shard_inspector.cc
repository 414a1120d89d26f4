#include "metadata/inspection/shard_inspector.h"

#include <algorithm>

#include "metadata/files/state_machine/capability_arbiter.h"
#include "metadata/inspection/inspection_calls.h"
#include "protocol/limits.h"
#include "protocol/request_access.h"

namespace capfs::files {
namespace {

constexpr size_t kMaxSampleCount = 16;
constexpr Duration kClientQueryTimeout = 1s;
// The loop serves other requests after each slice of a file's segments.
constexpr size_t kSliceSegmentCount = 1024;
constexpr size_t kMaxSliceCount = 256;

Result<void> check_row_count(uint32_t row_count) {
  if (row_count <= kMaxInspectionRowCount) return {};
  return make_error(ErrorCode::kInvalidArgument, "row_count={} is above the limit of {}", row_count,
                    kMaxInspectionRowCount);
}

bool is_claimed(const WaitTracker::Wait& wait, InodeId inode_id) {
  if (wait.waiter == nullptr) return wait.inode_id == inode_id;
  return std::ranges::count(wait.waiter->claims, inode_id, &Claim::inode_id) != 0;
}

// A removal or a rename has revoked the entry from the clients, but its request has the name.
void add_request_links(const NamespaceStore& store, const proto::SessionRequest& request,
                       proto::SampleActivityResponse& response) {
  for (const auto& [parent_id, name] :
       get_request_access(request).value_or(RequestAccess()).entries) {
    const std::optional<proto::DirectoryEntry> entry = store.find_entry(parent_id, name);
    if (!entry) continue;
    proto::InodeLink& link = *response.add_links();
    link.set_inode_id(entry->inode_id());
    link.set_parent_id(parent_id);
    link.set_name(name);
  }
}

}  // namespace

ShardInspector::ShardInspector(ReplicaContext& context, const FileState& state,
                               const SessionLeader& leader)
    : context_(context),
      state_(state),
      tables_(state.get_tables()),
      leader_(leader),
      waits_(state) {
  context.get_endpoint().register_message_handler<proto::CachedInodeReports>(
      {Role::kWorker, Role::kAdministrator},
      [this](const RequestContext& sender, proto::CachedInodeReports answer) {
        const auto query = pending_queries_.find({sender.connection_id, answer.nonce()});
        if (query != pending_queries_.end()) query->second.set_value(std::move(answer));
      });
}

void ShardInspector::count_requests(const PeerIdentity& peer,
                                    const proto::SessionRequests& message) {
  if (samples_.empty() || !leader_.authenticate(peer, message.session())) return;
  for (ActivitySample& sample : samples_) {
    for (const proto::SessionRequest& request : message.requests()) {
      sample.add_request(message.session().session_id(), request);
    }
  }
}

Task<Result<proto::SampleActivityResponse>> ShardInspector::sample_activity(
    RequestContext /*caller*/, proto::SampleActivityRequest request) {
  CAPFS_CO_RETURN_IF_ERROR(leader_.check_leading());
  CAPFS_CO_RETURN_IF_ERROR(check_row_count(request.row_count()));
  if (std::cmp_greater(request.interval_ns(), kMaxSampleInterval.count())) {
    co_return make_error(ErrorCode::kInvalidArgument, "interval_ns={} is above the limit of {}",
                         request.interval_ns(), kMaxSampleInterval.count());
  }
  if (samples_.size() >= kMaxSampleCount) {
    co_return make_error(ErrorCode::kOverloaded, "shard_id={} is already taking {} samples",
                         context_.get_shard_id(), samples_.size());
  }
  EventLoop& loop = context_.get_loop();
  const TimePoint start_time = loop.get_time();
  const auto sample = samples_.emplace(samples_.end());
  co_await sleep_for(loop, Duration(request.interval_ns()));
  proto::SampleActivityResponse response;
  response.set_elapsed_ns((loop.get_time() - start_time).count());
  auto naming_session_ids = sample->summarize(tables_.sessions, request.row_count(), response);
  samples_.erase(sample);
  CAPFS_CO_RETURN_IF_ERROR(leader_.check_leading());
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.run_with_store(
      [&] { add_contended_files(request.row_count(), response, naming_session_ids); }));

  // No record leads from a file to its entries, but the clients that use it have cached one.
  InodesBySession inode_ids;
  for (const auto& [inode_id, session_id] : naming_session_ids) {
    if (inode_id != kRootInodeId) inode_ids[session_id].push_back(inode_id);
  }
  const Reports reports = co_await query_clients(std::move(inode_ids));
  for (const auto& [key, report] : reports) {
    if (!report.link().name().empty()) *response.add_links() = report.link();
  }
  if (request.lists_unsaved_files()) co_await add_unsaved_files(request.row_count(), &response);
  co_return response;
}

Task<> ShardInspector::add_unsaved_files(size_t row_count,
                                         proto::SampleActivityResponse* response) {
  InodesBySession inode_ids;
  for (const auto& [inode_id, intent] : tables_.capabilities.merge_intents()) {
    std::vector<InodeId>& ids = inode_ids[find_buffering_session(tables_.capabilities, inode_id)];
    if (ids.size() < kMaxInspectionRowCount) ids.push_back(inode_id);
  }
  const Reports reports = co_await query_clients(std::move(inode_ids));
  std::multimap<uint64_t, const Reports::value_type*, std::greater<>> reports_by_size;
  for (const auto& entry : reports) {
    const proto::CachedInodeReport& report = entry.second;
    if (report.is_out_of_space() && report.dirty_bytes() > 0)
      reports_by_size.emplace(report.size(), &entry);
  }
  for (const auto& [size, entry] : reports_by_size) {
    if (std::cmp_equal(response->unsaved_files_size(), row_count)) break;
    const auto [session_id, inode_id] = entry->first;
    proto::SampleActivityResponse::UnsavedFile& file = *response->add_unsaved_files();
    file.set_inode_id(inode_id);
    file.set_client_name(get_client_name(tables_, session_id));
    file.set_size(size);
    if (!entry->second.link().name().empty()) *response->add_links() = entry->second.link();
  }
}

void ShardInspector::add_contended_files(size_t row_count, proto::SampleActivityResponse& response,
                                         std::map<InodeId, SessionId>& naming_session_ids) const {
  const auto waits = waits_.list_waits(context_.get_loop().get_wall_time_ns());
  response.set_waiting_request_count(waits.size());
  std::map<InodeId, proto::SampleActivityResponse::ContendedFile*> rows;
  for (const WaitTracker::Wait& wait : waits) {
    if (!rows.contains(wait.inode_id)) {
      if (rows.size() == row_count) continue;
      auto* row = rows[wait.inode_id] = response.add_contended_files();
      *row->mutable_oldest_waiter() = waits_.describe_wait(wait);
      SessionId session_id = row->oldest_waiter().session_id();
      if (session_id == 0) {
        const auto holder_ids = tables_.capabilities.find_holders(wait.inode_id, {.max_count = 1});
        if (!holder_ids.empty()) session_id = holder_ids.front();
      }
      naming_session_ids[wait.inode_id] = session_id;
      if (wait.waiter != nullptr) {
        add_request_links(state_.get_namespace(), wait.waiter->request, response);
      }
    }
    rows[wait.inode_id]->set_waiter_count(rows[wait.inode_id]->waiter_count() + 1);
  }
}

Task<ShardInspector::Reports> ShardInspector::query_clients(InodesBySession inode_ids) {
  Reports reports;
  std::vector<Task<>> queries;
  for (auto& [session_id, ids] : inode_ids) {
    queries.push_back(query_client(session_id, std::move(ids), &reports));
  }
  co_await wait_for_all(context_.get_loop(), std::move(queries));
  co_return reports;
}

Task<> ShardInspector::query_client(SessionId session_id, std::vector<InodeId> inode_ids,
                                    Reports* reports) {
  const std::optional<ConnectionId> connection_id = leader_.find_connection(session_id);
  proto::QueryCachedInodes query;
  query.set_nonce(context_.get_loop().generate_random());
  query.mutable_inode_ids()->Assign(inode_ids.begin(), inode_ids.end());
  if (!connection_id || !context_.get_endpoint().send(*connection_id, query)) co_return;
  const std::pair key(*connection_id, query.nonce());
  const Promise<proto::CachedInodeReports> promise(context_.get_loop());
  pending_queries_.emplace(key, promise);
  std::optional<proto::CachedInodeReports> answer = co_await promise.wait_for(kClientQueryTimeout);
  pending_queries_.erase(key);
  if (!answer) co_return;
  for (proto::CachedInodeReport& report : *answer->mutable_reports()) {
    const InodeId inode_id = report.link().inode_id();
    // The size bound also covers unknown fields.
    if (std::ranges::count(inode_ids, inode_id) != 0 && report.ByteSizeLong() <= kKiB) {
      (*reports)[{session_id, inode_id}] = std::move(report);
    }
  }
}

Task<Result<proto::FindEntryResponse>> ShardInspector::find_entry(RequestContext /*caller*/,
                                                                  proto::FindEntryRequest request) {
  CAPFS_CO_RETURN_IF_ERROR(leader_.check_leading());
  proto::FindEntryResponse response;
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.run_with_store([&] {
    if (auto entry = state_.get_namespace().find_entry(request.parent_id(), request.name())) {
      *response.mutable_entry() = *std::move(entry);
    }
  }));
  co_return response;
}

Task<Result<proto::InspectInodeResponse>> ShardInspector::inspect_inode(
    RequestContext /*caller*/, proto::InspectInodeRequest request) {
  CAPFS_CO_RETURN_IF_ERROR(leader_.check_leading());
  CAPFS_CO_RETURN_IF_ERROR(check_row_count(request.row_count()));
  const InodeId inode_id = request.inode_id();
  proto::InspectInodeResponse response;
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.query_store([&]() -> Result<void> {
    CAPFS_RETURN_IF_ERROR(leader_.check_leading());
    CAPFS_ASSIGN_OR_RETURN(*response.mutable_attributes(),
                           state_.get_namespace().get_inode(inode_id));
    response.set_is_mixed(tables_.is_mixed(inode_id));
    add_holders(request.row_count(), response);
    add_waiters_and_locks(request.row_count(), response);
    return {};
  }));
  CAPFS_CO_RETURN_IF_ERROR(co_await add_layout(&response));

  InodesBySession inode_ids;
  for (const auto& holder : response.holders()) {
    if (holder.is_queried()) inode_ids[holder.session_id()] = {inode_id};
  }
  const Reports reports = co_await query_clients(std::move(inode_ids));
  for (auto& holder : *response.mutable_holders()) {
    const auto report = reports.find({holder.session_id(), inode_id});
    if (report != reports.end()) *holder.mutable_report() = report->second;
  }
  co_return response;
}

void ShardInspector::add_holders(size_t row_count, proto::InspectInodeResponse& response) const {
  const InodeId inode_id = response.attributes().inode_id();
  std::vector<SessionId> session_ids = tables_.capabilities.find_holders(inode_id, {});
  for (const SessionId session_id : leader_.list_unlogged_holders(inode_id)) {
    if (!tables_.capabilities.find_holder(session_id, inode_id)) session_ids.push_back(session_id);
  }
  response.set_holder_count(session_ids.size());
  for (const bool is_queried : {true, false}) {
    for (const SessionId session_id : session_ids) {
      if (std::cmp_equal(response.holders_size(), row_count)) return;
      const Holder holder = tables_.capabilities.find_holder(session_id, inode_id)
                                .value_or(Holder{.bits = kUnloggedBits});
      if (is_queried != (holder.revoke || (holder.bits & (kWriteBits | kCreate)) != 0)) continue;
      proto::InspectInodeResponse::Holder& row = *response.add_holders();
      row.set_session_id(session_id);
      row.set_client_name(get_client_name(tables_, session_id));
      row.set_bits(holder.bits);
      row.set_revoked_bits(holder.revoke ? holder.revoke->revoked_bits : 0);
      row.set_remaining_lease_ns(leader_.get_remaining_lease(session_id).count());
      row.set_is_queried(is_queried);
    }
  }
}

void ShardInspector::add_waiters_and_locks(size_t row_count,
                                           proto::InspectInodeResponse& response) const {
  const InodeId inode_id = response.attributes().inode_id();
  for (const WaitTracker::Wait& wait : waits_.list_waits(context_.get_loop().get_wall_time_ns())) {
    if (!is_claimed(wait, inode_id)) continue;
    if (response.waiter_count() < row_count) *response.add_waiters() = waits_.describe_wait(wait);
    response.set_waiter_count(response.waiter_count() + 1);
  }
  const std::span<const proto::SavedLock> locks = tables_.locks.get_held_locks(inode_id);
  response.set_lock_count(locks.size());
  for (const proto::SavedLock& lock : locks.first(std::min(locks.size(), row_count))) {
    proto::InspectInodeResponse::Lock& row = *response.add_locks();
    row.set_client_name(get_client_name(tables_, lock.session_id()));
    *row.mutable_lock() = lock.lock();
  }
}

Task<Result<void>> ShardInspector::add_layout(proto::InspectInodeResponse* response) {
  uint64_t next_index = 0;
  for (size_t slice_index = 0; slice_index < kMaxSliceCount; ++slice_index) {
    size_t segment_count = 0;
    const auto add_segment = [&](uint64_t segment_index, const proto::ExtentPage& segment) {
      for (const proto::Extent& extent : segment.extents()) {
        if (extent.has_chunk()) {
          (*response->mutable_bytes_by_copyset())[extent.chunk().copyset_id()] += extent.length();
        } else {
          response->set_inline_bytes(response->inline_bytes() + extent.length());
        }
      }
      next_index = segment_index + 1;
      return ++segment_count < kSliceSegmentCount;
    };
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.run_with_store([&] {
      state_.get_namespace().scan_segments(response->attributes().inode_id(), next_index,
                                           kMaxFileSize / kSegmentSize, add_segment);
    }));
    if (segment_count < kSliceSegmentCount) co_return {};
    co_await yield_to_loop(context_.get_loop());
  }
  response->set_is_layout_partial(true);
  co_return {};
}

}  // namespace capfs::files
