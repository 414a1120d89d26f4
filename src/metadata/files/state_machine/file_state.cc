#include "metadata/files/state_machine/file_state.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <limits>

#include "metadata/administration/shard_administration.h"
#include "metadata/files/namespace/quota_inheritance.h"
#include "metadata/files/state_machine/command_executor.h"
#include "metadata/files/state_machine/invariants.h"
#include "metadata/files/state_machine/use_steps.h"
#include "protocol/file_time.h"

namespace capfs::files {
namespace {

constexpr size_t kMaxMessageBytes = std::numeric_limits<int>::max();

// Protobuf parses at most 2 GiB at once, so a longer message is merged field by field.
bool merge_fields(std::string_view bytes, google::protobuf::MessageLite& message) {
  using google::protobuf::io::CodedInputStream;
  while (!bytes.empty()) {
    const auto* data = reinterpret_cast<const uint8_t*>(bytes.data());
    int size = static_cast<int>(std::min(bytes.size(), kMaxMessageBytes));
    if (bytes.size() > kMaxMessageBytes) {
      CodedInputStream field(data, size);
      if (!google::protobuf::internal::WireFormatLite::SkipField(&field, field.ReadTag())) {
        return false;
      }
      size = field.CurrentPosition();
    }
    CodedInputStream input(data, size);
    if (!message.MergeFromCodedStream(&input) || !input.ConsumedEntireMessage()) return false;
    bytes.remove_prefix(size);
  }
  return true;
}

template <typename Message>
Result<Message> parse_versioned(std::string_view bytes) {
  Message message;
  if (!merge_fields(bytes, message) || message.format_version() == 0) {
    return make_error(ErrorCode::kCorrupt, "{} of size={} does not parse or has no format_version",
                      message.GetTypeName(), bytes.size());
  }
  if (message.format_version() < kOldestFormatVersion ||
      message.format_version() > kFormatVersion) {
    return make_error(ErrorCode::kNotSupported, "{} has format_version={}, expected {} to {}",
                      message.GetTypeName(), message.format_version(), kOldestFormatVersion,
                      kFormatVersion);
  }
  return message;
}

}  // namespace

Result<CommandEffects> FileState::apply(std::string_view command_bytes, int64_t wall_time_ns) {
  CommandEffects effects;
  CAPFS_RETURN_IF_ERROR(apply(command_bytes, wall_time_ns, effects));
  return effects;
}

Result<void> FileState::apply(std::string_view command_bytes, int64_t wall_time_ns,
                              CommandEffects& effects) {
  CAPFS_ASSIGN_OR_RETURN(const auto command, parse_versioned<proto::FileCommand>(command_bytes));
  // No system clock is before 1970, and make_file_time() overflows for the lowest values.
  const proto::FileTime time = make_file_time(std::max<int64_t>(wall_time_ns, 0));
  namespace_.set_format_version(command.format_version());
  if (has_feature(command.format_version(), CommandFeature::kUseLosses)) {
    track_use_losses(namespace_, wall_time_ns, tables_);
  }
  namespace_.initialize(time);
  tables_.directory_changes.advance_clock(wall_time_ns);
  if (command.has_other_shards()) tables_.totals.set_has_other_shards(true);
  if (command.has_listing_scopes()) tables_.totals.set_has_listing_scopes(true);
  tables_.totals.set_has_unlogged_grants(command.has_unlogged_grants());
  WorkBudget& budget = namespace_.get_work_budget();
  budget = command.has_work_limit() ? WorkBudget(command.work_limit()) : WorkBudget();
  CommandExecutor executor(namespace_, tables_, limits_, time, command, effects);
  for (const proto::FileCommand::Step& step : command.steps()) {
    if (step.has_administer()) apply_administration(step.administer(), namespace_, tables_);
    if (step.has_change_quotas()) {
      apply_quota_change(step.change_quotas(), command.format_version(), namespace_);
      effects.quota_change_nonces.push_back(step.change_quotas().nonce());
    }
    apply_use_step(step, wall_time_ns, namespace_, tables_, effects);
    if (step.has_erase_segments()) {
      namespace_.erase_detached_segments(WorkBudget(step.erase_segments().work_limit()));
      effects.has_segment_erasure = true;
    }
    if (has_feature(command.format_version(), CommandFeature::kRequiredMapVersion) &&
        step.required_map_version() > tables_.totals.required_map_version()) {
      tables_.totals.set_required_map_version(step.required_map_version());
      effects.has_new_map_requirement = true;
    }
    if (!tables_.totals.administration().is_restoring()) executor.execute_step(step);
  }
  effects.remaining_work = budget.get_remaining_work();
  return {};
}

std::string FileState::save() const { return capture()(); }

absl::AnyInvocable<std::string()> FileState::capture() const {
  proto::SavedFileState state;
  state.set_format_version(kFormatVersion);
  *state.mutable_totals() = tables_.totals;
  *state.mutable_namespace_totals() = namespace_.get_totals();
  tables_.waiters.save(state);
  tables_.directory_changes.save(state);
  tables_.mixed_files.save(state);
  tables_.locks.save(state);
  tables_.transactions.save(state);
  // Concatenated messages parse as their merge.
  return [state = std::move(state), write_sessions = tables_.sessions.capture(),
          write_scopes = tables_.scopes.capture(),
          write_capabilities = tables_.capabilities.capture()]() mutable {
    std::string bytes = state.SerializeAsString();
    write_sessions(bytes);
    write_capabilities(bytes);
    write_scopes(bytes);
    return bytes;
  };
}

Result<void> FileState::load(std::string_view state_bytes) {
  CAPFS_ASSIGN_OR_RETURN(ParsedState state, parse(state_bytes, namespace_.get_shard_id()));
  install(state);
  return {};
}

Result<FileState::ParsedState> FileState::parse(std::string_view state_bytes, ShardId shard_id) {
  CAPFS_ASSIGN_OR_RETURN(const auto state, parse_versioned<proto::SavedFileState>(state_bytes));
  const proto::FileServiceTotals& totals = state.totals();
  if (totals.last_session_id() > kMaxCounter || totals.last_ticket() > INT64_MAX) {
    return make_error(ErrorCode::kCorrupt, "last_session_id={} or last_ticket={} is out of range",
                      totals.last_session_id(), totals.last_ticket());
  }
  FileTables tables{.totals = totals};
  CAPFS_RETURN_IF_ERROR(tables.sessions.load(state));
  CAPFS_RETURN_IF_ERROR(tables.capabilities.load(state));
  CAPFS_RETURN_IF_ERROR(tables.waiters.load(state));
  tables.directory_changes.load(state);
  tables.mixed_files.load(state);
  tables.scopes.load(state);
  CAPFS_RETURN_IF_ERROR(tables.locks.load(state, tables.sessions));
  CAPFS_RETURN_IF_ERROR(tables.transactions.load(state, shard_id));
  CAPFS_RETURN_IF_ERROR(check_table_invariants(tables));
  return ParsedState{std::move(tables), state.namespace_totals()};
}

void FileState::install(ParsedState& state) {
  std::swap(tables_, state.tables);
  namespace_.restore_totals(state.namespace_totals);
}

}  // namespace capfs::files
