#include "metadata/files/file_state.h"

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "metadata/files/command_executor.h"
#include "metadata/files/invariants.h"
#include "protocol/file_time.h"

namespace capfs::files {
namespace {

template <typename Message>
Result<Message> parse_versioned(std::string_view bytes) {
  Message message;
  if (bytes.size() > std::numeric_limits<int>::max() ||
      !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      message.format_version() == 0) {
    return make_error(ErrorCode::kCorrupt, "{} of size={} does not parse or has no format_version",
                      message.GetTypeName(), bytes.size());
  }
  if (message.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kNotSupported, "{} has format_version={}, expected {}",
                      message.GetTypeName(), message.format_version(), kFormatVersion);
  }
  return message;
}

}  // namespace

Result<CommandEffects> FileState::apply(std::string_view command_bytes, int64_t wall_time_ns) {
  CAPFS_ASSIGN_OR_RETURN(const auto command, parse_versioned<proto::FileCommand>(command_bytes));
  // No system clock is before 1970, and make_file_time() overflows for the lowest values.
  const proto::FileTime time = make_file_time(std::max<int64_t>(wall_time_ns, 0));
  namespace_.initialize(time);
  tables_.directory_changes.advance_clock(wall_time_ns);
  if (command.has_other_shards()) tables_.totals.set_has_other_shards(true);
  CommandEffects effects;
  CommandExecutor executor(namespace_, tables_, limits_, time, effects);
  for (const proto::FileCommand::Step& step : command.steps()) executor.execute_step(step);
  return effects;
}

std::string FileState::save() const {
  proto::SavedFileState state;
  state.set_format_version(kFormatVersion);
  *state.mutable_totals() = tables_.totals;
  *state.mutable_namespace_totals() = namespace_.get_totals();
  tables_.sessions.save(state);
  tables_.capabilities.save(state);
  tables_.waiters.save(state);
  tables_.directory_changes.save(state);
  tables_.locks.save(state);
  tables_.transactions.save(state);
  std::string bytes;
  CAPFS_CHECK(state.SerializeToString(&bytes), "the file state with holder_count={} exceeds 2 GiB",
              tables_.capabilities.get_holder_count());
  return bytes;
}

Result<void> FileState::load(std::string_view state_bytes) {
  CAPFS_ASSIGN_OR_RETURN(const auto state, parse_versioned<proto::SavedFileState>(state_bytes));
  constexpr uint64_t kMaxCounter = std::numeric_limits<int64_t>::max();
  const proto::FileServiceTotals& totals = state.totals();
  if (totals.last_session_id() > kMaxCounter || totals.last_ticket() > kMaxCounter) {
    return make_error(ErrorCode::kCorrupt, "last_session_id={} or last_ticket={} is out of range",
                      totals.last_session_id(), totals.last_ticket());
  }
  FileTables tables{.totals = totals};
  CAPFS_RETURN_IF_ERROR(tables.sessions.load(state));
  CAPFS_RETURN_IF_ERROR(tables.capabilities.load(state));
  CAPFS_RETURN_IF_ERROR(tables.waiters.load(state));
  tables.directory_changes.load(state);
  CAPFS_RETURN_IF_ERROR(tables.locks.load(state, tables.sessions));
  CAPFS_RETURN_IF_ERROR(tables.transactions.load(state, namespace_.get_shard_id()));
  CAPFS_RETURN_IF_ERROR(check_table_invariants(tables));
  tables_ = std::move(tables);
  namespace_.set_totals(state.namespace_totals());
  return {};
}

}  // namespace capfs::files
