#include "metadata/backup/shard_exporter.h"

#include <algorithm>

#include "metadata/files/namespace/file_content.h"
#include "metadata/files/transactions/transaction_coordinator.h"

namespace capfs::files {
namespace {

using Control = proto::ControlExportRequest;

// The longest delay of transactions that an administrator's death can cause.
constexpr Duration kMaxPauseDuration = 3s;
constexpr Duration kIdleTimeout = 30s;
constexpr Duration kHoldTimeout = 60s;
constexpr Duration kPollInterval = 2ms;
constexpr Duration kExpiryInterval = 250ms;
// A page is read on the replica's loop, so both limits are small.
constexpr size_t kMaxPageBytes = 512 * kKiB;
constexpr size_t kMaxPageRecordCount = 2048;
constexpr size_t kInodeBatchSize = 64;

class PageBuilder {
 public:
  PageBuilder(const NamespaceStore& store, const std::map<InodeId, RangeSet>& intents,
              const std::set<InodeId>& batch_directory_ids, const std::set<SessionId>& session_ids,
              proto::ReadExportResponse& page)
      : store_(store),
        intents_(intents),
        batch_directory_ids_(batch_directory_ids),
        session_ids_(session_ids),
        records_(*page.mutable_records()),
        cursor_(*page.mutable_cursor()) {}

  void fill_page() {
    if (cursor_.has_next_segment_index()) add_segments();
    while (has_room() && !cursor_.is_in_entries()) add_inodes();
    if (has_room() && !cursor_.is_past_entries()) add_entries();
    if (has_room()) add_batch_directories();
  }

 private:
  bool has_room() const {
    return byte_count_ < kMaxPageBytes && record_count_ < kMaxPageRecordCount;
  }
  bool count_record(const google::protobuf::MessageLite& record) {
    byte_count_ += record.ByteSizeLong();
    ++record_count_;
    return has_room();
  }

  void add_inodes() {
    std::vector<proto::Attributes> inodes;
    store_.scan_inodes(
        [&](const proto::Attributes& inode) {
          inodes.push_back(inode);
          return inodes.size() < kInodeBatchSize;
        },
        cursor_.inode_id());
    if (inodes.empty()) {
      cursor_.Clear();
      cursor_.set_is_in_entries(true);
    }
    for (proto::Attributes& inode : inodes) {
      if (!has_room()) return;
      cursor_.set_inode_id(inode.inode_id());
      if (inode.link_count() == 0) continue;
      if (const auto intent = intents_.find(inode.inode_id()); intent != intents_.end()) {
        add_incomplete_ranges(intent->second, inode);
      }
      if (inode.has_untracked_writes()) record_untracked_loss(inode);
      if (inode.write_once_state() == proto::Attributes::OPEN &&
          session_ids_.contains(inode.creator_session_id()))
        record_unfinished_end(inode);
      const bool has_segments = inode.allocated_bytes() > 0;
      if (has_segments && has_detached_ranges()) inode.clear_allocated_bytes();
      count_record(*records_.add_inodes() = inode);
      if (!has_segments) continue;
      cursor_.set_next_segment_index(0);
      add_segments();
    }
  }

  bool has_detached_ranges() const {
    return store_.get_detached_totals(cursor_.inode_id()).range_count() > 0;
  }

  void add_segments() {
    const bool is_uncounted = has_detached_ranges();
    store_.scan_segments(cursor_.inode_id(), cursor_.next_segment_index(), kUnboundedEnd,
                         [&](uint64_t segment_index, const proto::ExtentPage& extents) {
                           proto::BackupRecords::Segment& segment = *records_.add_segments();
                           segment.set_inode_id(cursor_.inode_id());
                           segment.set_segment_index(segment_index);
                           *segment.mutable_extents() = extents;
                           segment.set_is_uncounted(is_uncounted);
                           cursor_.set_next_segment_index(segment_index + 1);
                           return count_record(segment);
                         });
    if (has_room()) cursor_.clear_next_segment_index();
  }

  void add_entries() {
    const std::string after_name = cursor_.name();
    store_.scan_all_entries(cursor_.inode_id(), after_name,
                            [&](InodeId parent_id, const proto::DirectoryEntry& entry) {
                              proto::BackupRecords::Entry& record = *records_.add_entries();
                              record.set_parent_id(parent_id);
                              *record.mutable_entry() = entry;
                              cursor_.set_inode_id(parent_id);
                              cursor_.set_name(entry.name());
                              return count_record(record);
                            });
    if (!has_room()) return;
    cursor_.set_is_past_entries(true);
    cursor_.clear_inode_id();
  }

  void add_batch_directories() {
    for (auto next = batch_directory_ids_.upper_bound(cursor_.inode_id());
         next != batch_directory_ids_.end() && has_room(); ++next, ++record_count_) {
      records_.add_batch_directory_ids(*next);
      cursor_.set_inode_id(*next);
    }
    cursor_.set_is_at_end(has_room());
  }

  const NamespaceStore& store_;
  const std::map<InodeId, RangeSet>& intents_;
  const std::set<InodeId>& batch_directory_ids_;
  const std::set<SessionId>& session_ids_;
  proto::BackupRecords& records_;
  proto::ExportCursor& cursor_;
  size_t byte_count_ = 0;
  size_t record_count_ = 0;
};

tl::unexpected<Error> make_interruption_error(ShardId shard_id) {
  return make_error(ErrorCode::kStaleEpoch,
                    "the export of shard_id={} was interrupted by a change of leader, a timeout or "
                    "too many concurrent changes",
                    shard_id);
}

}  // namespace

void ShardExporter::start_term(Semaphore& decision_gate) {
  decision_gate_ = &decision_gate;
  expiry_task_.spawn(expire_exports());
}

void ShardExporter::end_term() {
  expiry_task_.cancel_all();
  end_export();
  store_.get_holds().end_expired_holds(TimePoint::max());
  decision_gate_ = nullptr;
}

void ShardExporter::end_export() {
  leader_.suspend_proposals(false);
  gate_task_.cancel_all();
  export_.reset();
  store_.close_view();
}

Task<> ShardExporter::expire_exports() {
  while (true) {
    co_await sleep_for(context_.get_loop(), kExpiryInterval);
    store_.get_holds().end_expired_holds(context_.get_loop().get_time());
    if (!export_) continue;
    // A job that waits for the disk may be using the export and its view.
    std::ignore = co_await context_.run_with_store([this] {
      if (export_ && context_.get_loop().get_time() >= export_->deadline) end_export();
    });
  }
}

Result<ShardExporter::Export*> ShardExporter::get_export(uint64_t backup_id) {
  if (export_ && export_->backup_id == backup_id) return export_.get();
  return make_interruption_error(context_.get_shard_id());
}

// Runs until it is cancelled, which opens the gate.
Task<> ShardExporter::hold_decision_gate() {
  const Semaphore::Permit permit = co_await decision_gate_->acquire(kDecisionGateCapacity);
  // A decision of an earlier term is finished without a permit.
  while (std::ranges::any_of(state_.get_tables().transactions.get_transactions(),
                             [](const auto& entry) { return entry.second.has_decision(); })) {
    co_await sleep_for(context_.get_loop(), kPollInterval);
  }
  export_->is_paused = true;
  co_await Promise<>(context_.get_loop()).wait();
}

Task<Result<void>> ShardExporter::pause_decisions(uint64_t backup_id) {
  if (!export_) {
    export_ = std::make_unique<Export>();
    export_->backup_id = backup_id;
    export_->deadline = context_.get_loop().get_time() + kMaxPauseDuration;
    gate_task_.spawn(hold_decision_gate());
  } else if (export_->backup_id != backup_id) {
    co_return make_error(ErrorCode::kStaleEpoch, "another backup of shard_id={} is running",
                         context_.get_shard_id());
  }
  while (true) {
    CAPFS_CO_ASSIGN_OR_RETURN(const Export* const current, get_export(backup_id));
    if (current->is_paused) co_return {};
    co_await sleep_for(context_.get_loop(), kPollInterval);
  }
}

// No shard resumes before the last has opened its view, so all views have the state of that moment.
Task<Result<void>> ShardExporter::suspend_changes(uint64_t backup_id) {
  while (true) {
    CAPFS_CO_ASSIGN_OR_RETURN(const Export* const current, get_export(backup_id));
    if (!current->is_paused || current->counters) co_return {};
    leader_.suspend_proposals(true);
    if (!leader_.has_unapplied_commands()) co_return {};
    co_await sleep_for(context_.get_loop(), kPollInterval);
  }
}

void ShardExporter::begin_export(Export& current) {
  store_.open_view();
  const FileTables& tables = state_.get_tables();
  proto::ShardCounters& counters = current.counters.emplace();
  counters.set_last_session_id(tables.totals.last_session_id());
  counters.set_last_inode_sequence(state_.get_namespace().get_totals().last_inode_sequence());
  counters.set_last_name_sequence(state_.get_namespace().get_totals().last_name_sequence());
  uint64_t max_lease_ns = context_.get_config().lease_duration.count();
  for (const auto& [session_id, session] : tables.sessions.get_sessions()) {
    current.session_ids.insert(session_id);
    max_lease_ns = std::max(max_lease_ns, session.identity.max_lease_duration_ns());
  }
  counters.set_max_lease_duration_ns(max_lease_ns);
  current.intents = tables.capabilities.merge_intents();
  current.batch_directory_ids = tables.capabilities.list_batch_directories();
}

Result<void> ShardExporter::renew_hold(uint64_t backup_id) {
  const TimePoint now = context_.get_loop().get_time();
  if (const auto current = get_export(backup_id); current && (*current)->has_resumed) {
    (*current)->deadline = now + kIdleTimeout;
  }
  if (store_.get_holds().renew_hold(backup_id, now + kHoldTimeout)) return {};
  return make_interruption_error(context_.get_shard_id());
}

Task<Result<proto::ControlExportResponse>> ShardExporter::control_export(RequestContext /*caller*/,
                                                                         Control request) {
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  proto::ControlExportResponse response;
  if (request.step() == Control::END) {
    if (get_export(request.backup_id())) end_export();
    co_return response;
  }
  if (request.step() == Control::END_HOLD) {
    store_.get_holds().end_hold(request.backup_id());
    co_return response;
  }
  if (request.step() == Control::RENEW_HOLD) {
    CAPFS_CO_RETURN_IF_ERROR(renew_hold(request.backup_id()));
    co_return response;
  }
  if (state_.get_tables().totals.administration().is_restoring()) {
    co_return make_error(ErrorCode::kNotPermitted, "shard_id={} is being restored",
                         context_.get_shard_id());
  }
  if (request.step() == Control::PAUSE) {
    CAPFS_CO_RETURN_IF_ERROR(co_await pause_decisions(request.backup_id()));
    co_return response;
  }
  if (request.step() == Control::BEGIN) {
    CAPFS_CO_RETURN_IF_ERROR(co_await suspend_changes(request.backup_id()));
  }
  CAPFS_CO_ASSIGN_OR_RETURN(Export* const current, get_export(request.backup_id()));
  if (request.step() == Control::BEGIN && current->is_paused && !current->counters) {
    if (request.holds_chunks()) {
      CAPFS_CO_RETURN_IF_ERROR(store_.get_holds().begin_hold(
          request.backup_id(), context_.get_loop().get_time() + kHoldTimeout));
    }
    begin_export(*current);
  }
  if (!current->counters) co_return make_interruption_error(context_.get_shard_id());
  *response.mutable_counters() = *current->counters;
  if (request.step() == Control::RESUME) {
    leader_.suspend_proposals(false);
    gate_task_.cancel_all();
    current->has_resumed = true;
    current->deadline = context_.get_loop().get_time() + kIdleTimeout;
  }
  co_return response;
}

Task<Result<proto::ReadExportResponse>> ShardExporter::read_export(
    RequestContext /*caller*/, proto::ReadExportRequest request) {
  if (decision_gate_ == nullptr) {
    co_return make_error(ErrorCode::kNotLeader, "this replica does not lead shard_id={}",
                         context_.get_shard_id());
  }
  co_return co_await context_.query_store([&] { return read_page(request); });
}

Result<proto::ReadExportResponse> ShardExporter::read_page(
    const proto::ReadExportRequest& request) {
  CAPFS_ASSIGN_OR_RETURN(Export* const current, get_export(request.backup_id()));
  KeyValueStore* const view = store_.find_view();
  if (view == nullptr || !current->has_resumed)
    return make_interruption_error(context_.get_shard_id());
  current->deadline = context_.get_loop().get_time() + kIdleTimeout;
  proto::ReadExportResponse page;
  *page.mutable_cursor() = request.cursor();
  const NamespaceStore store(*view, context_.get_shard_id());
  PageBuilder(store, current->intents, current->batch_directory_ids, current->session_ids, page)
      .fill_page();
  return page;
}

}  // namespace capfs::files
