#include "sim/workload/authority_observer.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <boost/endian/conversion.hpp>

#include "metadata/files/leader/collection_queries.h"
#include "metadata/files/state_machine/command_executor.h"
#include "metadata/files/state_machine/invariants.h"
#include "protocol/entry_name.h"
#include "protocol/extended_attributes.h"
#include "protocol/limits.h"
#include "protocol/write_once.h"
#include "sim/checker/checker.h"

namespace capfs::sim {
namespace {

// See docs/formats/namespace.md.
constexpr char kEntryTable = 'e';
constexpr char kInodeTable = 'i';
constexpr char kSegmentTable = 's';

constexpr size_t kCommandsPerFullCheck = 128;

template <typename Record>
Record parse_record(std::string_view bytes) {
  Record record;
  CAPFS_CHECK(record.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())),
              "a record of size={} does not parse", bytes.size());
  return record;
}

EntryName parse_entry_key(std::string_view key) {
  return {boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(key.data()) + 1),
          std::string(key.substr(1 + sizeof(InodeId)))};
}

std::string serialize_namespace(const files::NamespaceStore& store) {
  std::string bytes;
  std::vector<InodeId> inode_ids;
  const auto append_record = [&](const auto& record) { return record.AppendToString(&bytes); };
  store.scan_inodes([&](const proto::Attributes& inode) {
    inode_ids.push_back(inode.inode_id());
    return append_record(inode);
  });
  for (const InodeId inode_id : inode_ids) {
    store.scan_entries(inode_id, "", append_record);
    store.scan_segments(inode_id, 0, kUnboundedEnd, [&](uint64_t, const proto::ExtentPage& page) {
      return append_record(page);
    });
  }
  return bytes;
}

std::string format_step(const proto::FileCommand::Step& step) {
  if (step.has_open_session()) return "open a session of " + step.open_session().peer_name();
  if (step.has_end_session()) {
    return fmt::format("end session_id={} is_eviction={}", step.end_session().session_id(),
                       step.end_session().is_eviction());
  }
  if (step.has_erase_segments()) return "erase detached segments";
  if (step.has_required_map_version()) {
    return fmt::format("require map_version={}", step.required_map_version());
  }
  if (!step.has_request()) {
    return fmt::format("transaction step_field={} ticket={}", static_cast<int>(step.step_case()),
                       step.freeze_lock().ticket() + step.release_lock().ticket() +
                           step.decide().ticket() + step.finish().ticket());
  }
  const proto::SessionRequest& request = step.request().request();
  std::string text =
      fmt::format("session_id={} sequence={} operation_field={}", step.request().session_id(),
                  request.sequence(), static_cast<int>(request.operation_case()));
  if (request.has_copy()) {
    const proto::CopyOperation& copy = request.copy();
    text += fmt::format(" copy inode_id={} range=[{},{}) source_inode_id={}", copy.inode_id(),
                        copy.range().begin(), copy.range().end(), copy.source().inode_id());
  }
  if (!request.has_commit()) return text;
  const proto::CommitOperation& commit = request.commit();
  text += fmt::format(" commit inode_id={}", commit.inode_id());
  if (commit.has_truncate_size()) text += fmt::format(" truncate_size={}", commit.truncate_size());
  for (const proto::Extent& extent : commit.extents()) {
    text += fmt::format(" extent=[{},{})", extent.offset(), extent.offset() + extent.length());
  }
  for (const auto& range : commit.lost_ranges())
    text += fmt::format(" lost=[{},{})", range.begin(), range.end());
  for (const auto& range : commit.intent())
    text += fmt::format(" intent=[{},{})", range.begin(), range.end());
  return text;
}

}  // namespace

InodeState make_inode_state(const proto::Attributes& attributes) {
  const proto::ExtendedAttribute* attribute = find_extended_attribute(attributes, kAttributeName);
  return {attributes.mode(), attributes.link_count(), RangeSet(attributes.incomplete_ranges()),
          attribute == nullptr ? "" : attribute->value()};
}

void AuthorityObserver::observe_command(const CommittedCommand& command) {
  const size_t hash = std::hash<std::string_view>()(command.bytes) ^ command.wall_time_ns;
  if (!command_hashes_.empty() && command.index <= command_hashes_.rbegin()->first) {
    const auto position = command_hashes_.find(command.index);
    if (position != command_hashes_.end() && position->second == hash) return;
    return recorder_.report_violation(make_error(
        ErrorCode::kCorrupt, "replicas apply different commands at index={}", command.index));
  }
  command_hashes_.emplace(command.index, hash);
  const auto parsed = parse_record<proto::FileCommand>(command.bytes);
  has_other_shards_ = parsed.has_other_shards();
  has_listing_scopes_ = parsed.has_listing_scopes();
  max_outstanding_revokes_ = parsed.max_outstanding_revokes();
  remaining_work_ = parsed.work_limit();
  for (const proto::FileCommand::Step& step : parsed.steps())
    apply_step(step, command.wall_time_ns);
  // A command without steps still advances the clock of the state.
  if (parsed.steps().empty()) apply_step({}, command.wall_time_ns);
  if (command_hashes_.size() % kCommandsPerFullCheck == 0) {
    recorder_.report_violation(files::check_invariants(state_));
  }
}

void AuthorityObserver::check_committed_chunks(const proto::SessionRequest& request) {
  if (!request.released_chunk_ranges().empty()) recorder_.count_probe("released chunk ranges");
  for (const proto::Extent& extent :
       request.has_copy() ? request.copy().extents() : request.commit().extents()) {
    if (!extent.has_chunk()) continue;
    proto::FindGarbageChunksRequest query;
    *query.add_chunk_ids() = extent.chunk().id();
    const auto response = files::find_garbage_candidates(state_, query);
    if (response && response->garbage_indices().empty()) continue;
    recorder_.report_violation(make_error(
        ErrorCode::kCorrupt, "session_id={} commits the chunk with sequence={}, which is garbage",
        extent.chunk().id().session_id(), extent.chunk().id().sequence()));
  }
}

void AuthorityObserver::count_references(std::string_view key, int increment) {
  const auto record = records_.find(key);
  if (key.front() != kSegmentTable || record == records_.end()) return;
  const auto segment = parse_record<proto::ExtentPage>(record->second);
  for (const proto::Extent& extent : segment.extents()) {
    if (!extent.has_chunk()) continue;
    const std::pair chunk(extent.chunk().id().session_id(), extent.chunk().id().sequence());
    reference_counts_[chunk] += increment;
    changed_chunks_.insert(chunk);
  }
}

void AuthorityObserver::check_changed_chunks() {
  for (const auto& chunk : std::exchange(changed_chunks_, {})) {
    proto::ChunkId id;
    id.set_session_id(chunk.first);
    id.set_sequence(chunk.second);
    const uint64_t stored_count = state_.get_namespace().get_reference_count(id);
    if (stored_count > 1) recorder_.count_probe("changes to the references of shared chunks");
    if ((stored_count > 0) == (reference_counts_.at(chunk) > 0)) continue;
    recorder_.report_violation(make_error(
        ErrorCode::kCorrupt,
        "the chunk with session_id={} sequence={} has reference_count={}, but extent_count={}",
        chunk.first, chunk.second, stored_count, reference_counts_.at(chunk)));
  }
}

void AuthorityObserver::apply_step(const proto::FileCommand::Step& step, int64_t wall_time_ns) {
  History& history = recorder_.get_history();
  if (spdlog::should_log(spdlog::level::debug)) {
    spdlog::debug("log: shard_id={} tick={} {}", shard_id_, history.last_tick, format_step(step));
  }
  const SessionId session_id =
      step.has_end_session() ? step.end_session().session_id() : step.request().session_id();
  const files::Session* session = state_.get_tables().sessions.find(session_id);
  const bool is_open = session != nullptr && !session->unfinished_end;
  const proto::SessionRequest& request = step.request().request();
  if (is_open && step.has_request()) get_session_record(session_id).has_requests = true;
  if (is_open && step.has_end_session()) {
    for (const InodeId inode_id : undo_unlogged_changes(session_id)) {
      expected_incomplete_ids_[inode_id] = session_id;
    }
    record_session_end(session_id);
  } else if (session != nullptr && step.has_end_session()) {
    recorder_.count_probe("continued ends of sessions");
    // Its file locks last until the final step.
    get_session_record(session_id).end = history.advance_tick();
  }
  if (step.has_erase_segments()) recorder_.count_probe("steps that erase detached segments");
  if (is_open && request.sequence() == session->accepted_request_sequence + 1) {
    check_committed_chunks(request);
  }
  if (is_open && request.sequence() == session->accepted_request_sequence + 1 &&
      !request.commit().lost_ranges().empty()) {
    recorder_.count_probe("losses reported in a commit");
    history.inodes[request.commit().inode_id()].losses.push_back(
        {history.advance_tick(), get_session_record(session_id).client_index, false});
  }

  if (is_open && request.sequence() == session->accepted_request_sequence + 1 &&
      request.acquire().has_mixed_write()) {
    unanswered_mixed_writes_[{session_id, request.sequence()}] =
        request.acquire().mixed_write().data();
  }

  if (request.commit().serves_truncation())
    recorder_.count_probe("commits that serve a truncation");
  if (request.report_no_space().has_suspended_all_bits())
    recorder_.count_probe("revokes widened for lack of space");
  if (!step.log_holders().session_ids().empty()) recorder_.count_probe("unlogged holders logged");
  if (step.has_admitted_ticket()) recorder_.count_probe("forced admissions");
  if (!request.declared_inode_ids().empty()) recorder_.count_probe("unlogged grants declared");
  if (step.has_decide() &&
      state_.get_tables().transactions.find_transaction(step.decide().ticket()) != nullptr) {
    record_decision(step.decide().decision());
  }

  proto::FileCommand command;
  command.set_has_other_shards(has_other_shards_);
  command.set_has_listing_scopes(has_listing_scopes_);
  command.set_format_version(files::kFormatVersion);
  command.set_max_outstanding_revokes(max_outstanding_revokes_);
  command.set_work_limit(remaining_work_);
  *command.add_steps() = step;
  const Result<files::CommandEffects> effects =
      state_.apply(command.SerializeAsString(), wall_time_ns);
  if (!effects) return recorder_.report_violation(tl::unexpected(effects.error()));
  remaining_work_ = effects->remaining_work;

  if (step.has_open_session()) {
    const std::string& name = step.open_session().peer_name();
    history.sessions.try_emplace(
        make_inode_id(shard_id_, state_.get_tables().totals.last_session_id()),
        std::stoul(name.substr(name.find('-') + 1)), history.advance_tick());
  }
  if (const InodeId inode_id = request.commit().inode_id(); inode_id != 0 && is_open) {
    history.inodes[inode_id].has_write_intent.set_value(
        history.advance_tick(),
        state_.get_tables().capabilities.find_intent(session_id, inode_id) != nullptr);
  }
  check_changed_chunks();
  record_mixed_writes();
  record_stage_holders();
  recorder_.report_violation(files::check_table_invariants(state_.get_tables()));
  check_unlogged_changes();
  std::erase_if(expected_incomplete_ids_, [&](const auto& entry) {
    const auto [inode_id, holder_id] = entry;
    if (state_.get_tables().capabilities.find_holder(holder_id, inode_id)) return false;
    if (!history.get_inode(inode_id).state.get_latest().is_incomplete()) {
      recorder_.report_violation(make_error(
          ErrorCode::kCorrupt, "inode_id={} has lost a change but is complete", inode_id));
    }
    return true;
  });
  if (is_open) check_client_(get_session_record(session_id).client_index);
}

void AuthorityObserver::record_mixed_writes() {
  History& history = recorder_.get_history();
  // One step may run several waiters. Their versions give the order.
  std::map<std::pair<InodeId, uint64_t>, InodeRecord::MixedWrite> writes;
  std::erase_if(unanswered_mixed_writes_, [&](const auto& entry) {
    const auto [session_id, sequence] = entry.first;
    const files::Session* session = state_.get_tables().sessions.find(session_id);
    if (session == nullptr) return true;
    const files::EventStream& events = session->events;
    for (uint64_t next = events.get_last_sequence(); next > events.get_acknowledged_sequence();
         --next) {
      const proto::SessionEvent event = events.get_event(next);
      const proto::OperationReply& reply = event.reply();
      if (reply.request_sequence() != sequence) continue;
      if (!reply.has_mixed_access()) return true;
      const proto::Attributes& inode = reply.inodes(0).attributes();
      writes[{inode.inode_id(), inode.data_version()}] = {
          .client_index = get_session_record(session_id).client_index,
          .offset = reply.mixed_access().write_offset(),
          .data = entry.second};
      return true;
    }
    return false;
  });
  for (auto& [key, write] : writes) {
    recorder_.count_probe("mixed writes");
    write.tick = history.advance_tick();
    history.inodes[key.first].mixed_writes.push_back(std::move(write));
  }
}

void AuthorityObserver::record_stage_holders() {
  const files::FileTables& tables = state_.get_tables();
  for (const auto& [ticket, waiter] : tables.waiters.get_waiters()) {
    const files::Claim& claim = waiter.claims.front();
    if (!waiter.request.acquire().accepts_stage() || claim.access != files::Access::kReadData ||
        tables.waiters.has_predecessor(claim, ticket)) {
      continue;
    }
    const SessionId writer_id = files::find_buffering_session(tables.capabilities, claim.inode_id);
    const auto writer = tables.capabilities.find_holder(writer_id, claim.inode_id);
    const RangeSet* intent = tables.capabilities.find_intent(writer_id, claim.inode_id);
    if (!writer || !writer->revoke || writer->revoke->final_size == 0 || intent == nullptr)
      continue;
    auto& [last_ticket, ranges] =
        stage_holders_[{get_session_record(waiter.session_id).client_index, claim.inode_id}];
    if (std::exchange(last_ticket, ticket) != ticket) ranges = {};
    uint64_t begin = 0;
    for (const proto::ByteRange& range : intent->serialize()) {
      ranges.add(std::exchange(begin, range.end()), range.begin());
    }
    ranges.add(begin, kUnboundedEnd);
  }
}

Result<void> AuthorityObserver::check_stage(size_t client_index, InodeId inode_id,
                                            const std::vector<proto::Extent>& extents) const {
  const auto holder = stage_holders_.find({client_index, inode_id});
  for (const proto::Extent& extent : extents) {
    const auto make_stage_error = [&](std::string_view reason) {
      return make_error(ErrorCode::kCorrupt, "client={} stages offset={} of inode_id={}, {}",
                        client_index, extent.offset(), inode_id, reason);
    };
    if (holder == stage_holders_.end() ||
        !holder->second.second.contains(extent.offset(), extent.offset() + extent.length())) {
      return make_stage_error("for which the log has not allowed kStage");
    }
    // After a request has failed, its reply is on the way, and nothing delays the next writer.
    if (!state_.get_tables().waiters.get_waiters().contains(holder->second.first) &&
        !has_bits(get_held_bits(client_index, inode_id), kRead)) {
      continue;
    }
    const proto::ExtentPage segment =
        state_.get_namespace().get_segment(inode_id, extent.offset() / kSegmentSize);
    for (const proto::Extent& current : segment.extents()) {
      if (current.offset() < extent.offset() + extent.length() &&
          extent.offset() < current.offset() + current.length() &&
          current.chunk().digest() != extent.chunk().digest()) {
        return make_stage_error("which a write has replaced");
      }
    }
  }
  return {};
}

SessionRecord& AuthorityObserver::get_session_record(SessionId session_id) const {
  return recorder_.get_history().sessions[make_inode_id(shard_id_, session_id)];
}

void AuthorityObserver::record_decision(const proto::Decision& decision) {
  History& history = recorder_.get_history();
  proto::ShardChanges changes = decision.local_commit().changes();
  for (const auto& commit : decision.remote_commits())
    changes.MergeFrom(commit.request().changes());
  recorder_.count_probe(
      fmt::format("transactions on {} shards", decision.remote_commits_size() + 1));
  for (const auto& change : changes.entries()) {
    history.decide_entry({change.parent_id(), change.entry().name()}, change.entry().inode_id());
  }
  for (const auto& change : changes.inodes()) {
    Timeline<InodeState>& timeline = history.inodes[change.inode_id()].state;
    InodeState state = timeline.get_latest();
    state.link_count += change.link_count_change();
    timeline.set_value(history.advance_tick(), state);
  }
  if (changes.has_new_inode()) record_inode(changes.new_inode());
}

void AuthorityObserver::record_session_end(SessionId session_id) {
  History& history = recorder_.get_history();
  SessionRecord& session = get_session_record(session_id);
  const files::CapabilityTable& capabilities = state_.get_tables().capabilities;
  for (const InodeId inode_id : capabilities.list_inodes(session_id)) {
    if (capabilities.find_intent(session_id, inode_id) == nullptr) continue;
    recorder_.count_probe("write intents at the end of a session");
    history.inodes[inode_id].losses.push_back({history.advance_tick(), session.client_index});
    history.inodes[inode_id].has_write_intent.set_value(history.last_tick, false);
  }
  session.end_start = session.end = history.advance_tick();
}

CapabilityBits AuthorityObserver::get_held_bits(size_t client_index, InodeId inode_id) const {
  const auto& unlogged_creates = recorder_.get_history().unlogged_creates;
  if (const auto create = unlogged_creates.find(inode_id); create != unlogged_creates.end()) {
    const bool is_covered =
        has_bits(get_held_bits(client_index, create->second->entry.parent_id), kCreate);
    return is_covered ? kExclusiveBits | kName : 0;
  }
  const files::FileTables& tables = state_.get_tables();
  CapabilityBits bits = 0;
  for (const auto& [session_id, session] : tables.sessions.get_sessions()) {
    if (get_session_record(session_id).client_index != client_index) continue;
    if (const auto holder = tables.capabilities.find_holder(session_id, inode_id))
      bits |= holder->bits;
    const Result<proto::Attributes> inode = state_.get_namespace().get_inode(inode_id);
    if (inode && files::may_have_unlogged_holders(tables, *inode) &&
        files::has_scope(tables, session_id, inode->scope_id())) {
      bits |= files::kUnloggedBits;
    }
  }
  return bits;
}

Result<void> AuthorityObserver::compare_state(const files::FileState& replica_state) const {
  if (replica_state.save() != state_.save()) {
    return make_error(ErrorCode::kCorrupt, "a replica's tables differ from those of the log");
  }
  if (serialize_namespace(replica_state.get_namespace()) !=
      serialize_namespace(state_.get_namespace())) {
    return make_error(ErrorCode::kCorrupt, "a replica's namespace differs from that of the log");
  }
  return files::check_invariants(replica_state);
}

std::vector<InodeId> AuthorityObserver::undo_unlogged_changes(SessionId session_id) {
  History& history = recorder_.get_history();
  const auto is_held = [&](InodeId inode_id, CapabilityBits bit) {
    const auto holder = state_.get_tables().capabilities.find_holder(session_id, inode_id);
    return holder && has_bits(holder->bits, bit);
  };
  std::vector<InodeId> incomplete_ids;
  std::erase_if(history.unlogged_creates, [&](const auto& item) {
    const auto& [inode_id, create] = item;
    if (!is_held(create->entry.parent_id, kCreate)) return false;
    recorder_.count_probe("lost creates");
    history.set_entry(create->entry, 0);
    history.lost_create_ticks.insert(history.last_tick);
    history.unlogged_mode_changes.erase(inode_id);
    InodeRecord& inode = history.inodes[inode_id];
    inode.losses.push_back({history.advance_tick(), create->client_index});
    inode.state.set_value(history.advance_tick(), {.mode = inode.state.get_latest().mode});
    incomplete_ids.push_back(create->entry.parent_id);
    return true;
  });
  std::erase_if(history.unlogged_mode_changes, [&](const auto& item) {
    if (!is_held(item.first, kWrite)) return false;
    // A removed file is deleted with the session.
    if (history.get_inode(item.first).state.get_latest().link_count > 0) {
      incomplete_ids.push_back(item.first);
    }
    return true;
  });
  return incomplete_ids;
}

void AuthorityObserver::check_unlogged_changes() {
  const History& history = recorder_.get_history();
  for (const auto* changes : {&history.unlogged_creates, &history.unlogged_mode_changes}) {
    for (const auto& [inode_id, change] : *changes) {
      if (get_shard_id(inode_id) == shard_id_ &&
          !has_bits(get_held_bits(change->client_index, inode_id), kWrite)) {
        recorder_.report_violation(make_violation("a change was silently lost", *change));
      }
    }
  }
}

void AuthorityObserver::record_inode(const proto::Attributes& attributes) {
  History& history = recorder_.get_history();
  InodeRecord& inode = history.inodes[attributes.inode_id()];
  const uint64_t previous_version =
      std::exchange(data_versions_[attributes.inode_id()], attributes.data_version());
  if (inode.state.get_latest().is_incomplete() && attributes.incomplete_ranges().empty() &&
      previous_version == attributes.data_version()) {
    recorder_.count_probe("recovered files");
    inode.recoveries.push_back(history.advance_tick());
  }
  inode.is_write_once = is_write_once(attributes);
  if (inode.seal_tick != kNever &&
      (!is_sealed(attributes) || previous_version != attributes.data_version())) {
    recorder_.report_violation(make_error(
        ErrorCode::kCorrupt, "the log changes the sealed inode_id={}", attributes.inode_id()));
  } else if (inode.seal_tick == kNever && is_sealed(attributes)) {
    recorder_.count_probe("sealed files");
    inode.seal_tick = history.advance_tick();
  }
  if (S_ISREG(attributes.mode()) && inode.state.get_latest().mode == 0) {
    inode.has_write_intent.set_value(history.advance_tick(), true);
  }
  // A batched create has set a later time when it returned.
  if (S_ISDIR(attributes.mode()) &&
      std::ranges::none_of(history.unlogged_creates, [&](const auto& item) {
        return item.second->entry.parent_id == attributes.inode_id();
      })) {
    inode.directory_modification_time.set_value(history.advance_tick(),
                                                get_modification_time(attributes));
  }
  InodeState state = make_inode_state(attributes);
  history.unlogged_creates.erase(attributes.inode_id());
  if (auto change = history.unlogged_mode_changes.extract(attributes.inode_id())) {
    state.mode = (state.mode & S_IFMT) | change.mapped()->state.mode;
    if (state.mode != attributes.mode()) history.unlogged_mode_changes.insert(std::move(change));
  }
  inode.state.set_value(history.advance_tick(), state);
}

void AuthorityObserver::record_entry(const EntryName& entry, InodeId inode_id) {
  History& history = recorder_.get_history();
  history.set_entry(entry, inode_id);
  // A waiting request may remove or replace the marker in the step that has added it.
  if (entry.name == kLostCreatesName &&
      history.get_inode(entry.parent_id).state.get_latest().is_incomplete()) {
    expected_incomplete_ids_.erase(entry.parent_id);
  }
}

std::optional<std::string> AuthorityObserver::get(std::string_view key) {
  const auto position = records_.find(key);
  return position == records_.end() ? std::nullopt : std::optional(position->second);
}

void AuthorityObserver::put(std::string_view key, std::string_view value) {
  count_references(key, -1);
  records_.insert_or_assign(std::string(key), value);
  count_references(key, 1);
  if (key.front() == kEntryTable)
    record_entry(parse_entry_key(key), parse_record<proto::DirectoryEntry>(value).inode_id());
  if (key.front() == kInodeTable) record_inode(parse_record<proto::Attributes>(value));
}

void AuthorityObserver::erase(std::string_view key) {
  count_references(key, -1);
  records_.erase(std::string(key));
  if (key.front() == kEntryTable) record_entry(parse_entry_key(key), 0);
}

void AuthorityObserver::scan(std::string_view begin, std::string_view end, const Visitor& visitor) {
  for (auto next = records_.lower_bound(begin);
       next != records_.end() && next->first < end && visitor(next->first, next->second); ++next) {
  }
}

}  // namespace capfs::sim
