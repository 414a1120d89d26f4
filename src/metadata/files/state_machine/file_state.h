#pragma once

#include <set>
#include <string>
#include <string_view>

#include "base/units.h"
#include "metadata/files/namespace/format_version.h"
#include "metadata/files/namespace/namespace_store.h"
#include "metadata/files/tables/capability_table.h"
#include "metadata/files/tables/directory_changes.h"
#include "metadata/files/tables/lock_table.h"
#include "metadata/files/tables/mixed_files.h"
#include "metadata/files/tables/scope_table.h"
#include "metadata/files/tables/session_table.h"
#include "metadata/files/tables/transaction_table.h"
#include "metadata/files/tables/wait_queue.h"
#include "protocol/session_limits.h"

namespace capfs::files {

// All replicas of a shard must use the same values, because some decide the result of commands.
struct FileLimits {
  size_t max_session_count = 65536;
  // At either limit, a session's operations other than commits fail with kOverloaded.
  size_t max_retained_event_bytes = 32 * kMiB;
  size_t max_session_pin_count = kMaxSessionPinCount;
  // The leader ends sessions one command at a time, and adds sessions to that command until they
  // have this many holders. See journal/shard-scale.md.
  size_t max_ended_holders_per_command = 4096;
  // The largest WorkBudget that the leader gives to a command or an EraseSegments step. Not 0.
  uint64_t max_command_work = 8192;
  // The leader's FileCommand::max_outstanding_revokes. It bounds the revokes that one command
  // sends, and those that a renewal or a new leader examines.
  uint64_t max_outstanding_revokes = 16384;
};

// The replicated state that is in memory.
struct FileTables {
  uint64_t get_time_ns() const { return directory_changes.get_elapsed_ns(); }
  bool is_mixed(InodeId inode_id) const { return mixed_files.is_mixed(inode_id, get_time_ns()); }

  proto::FileServiceTotals totals;
  SessionTable sessions;
  CapabilityTable capabilities;
  ScopeTable scopes;
  WaitQueue waiters;
  DirectoryChanges directory_changes;
  MixedFiles mixed_files;
  LockTable locks;
  TransactionTable transactions;
};

// The end of a session that may have used files since its last report.
struct UnreportedEnd {
  uint64_t sequence = 0;  // The new UseLosses::unreported_end_count.
  SessionId session_id = 0;
  int64_t time_ns = 0;
  std::vector<InodeId> inode_ids;  // Those that it had pinned.
};

// What the leader must act on after a command.
struct CommandEffects {
  // The sessions that were opened or ended, accepted a request other than a bare declaration, or
  // have new events.
  std::set<SessionId> changed_session_ids;
  bool has_open_or_end = false;
  bool has_transaction_change = false;
  bool has_segment_erasure = false;
  bool has_new_map_requirement = false;
  // For UnloggedHolders: the files for which a request needs a LogHolders step, those whose step
  // was applied, and the SessionRequest::declared_grant_serial of the accepted requests.
  std::vector<InodeId> unlogged_inode_ids;
  std::vector<InodeId> logged_inode_ids;
  std::vector<std::pair<SessionId, uint64_t>> declared_serials;
  // For the StageSender: the files with a new step of a flush, or a new waiter that accepts kStage.
  std::vector<InodeId> staged_inode_ids;
  std::vector<uint64_t> quota_change_nonces;
  // For the UseTracker.
  std::vector<UnreportedEnd> unreported_ends;
  bool has_use_record = false;
  // For the EntryEraser: the results of the transactions without a session.
  std::vector<proto::OperationReply> leader_replies;
  // The number of times that a waiting request was examined.
  uint64_t waiter_check_count = 0;
  // The unused part of the command's work_limit.
  uint64_t remaining_work = 0;
};

// The deterministic state machine of one shard's files: no clock, randomness or network. `store`
// must outlive it. invariants.h states what holds between commands.
class FileState {
 public:
  FileState(KeyValueStore& store, ShardId shard_id, const FileLimits& limits = {})
      : limits_(limits), namespace_(store, shard_id) {}

  // Applies a serialized FileCommand. Fails, without any effect, with kCorrupt if it does not
  // parse, or with kNotSupported if it has a newer format.
  Result<CommandEffects> apply(std::string_view command_bytes, int64_t wall_time_ns);
  // The same, for a caller that reads `effects`, which must be empty, while the store waits.
  Result<void> apply(std::string_view command_bytes, int64_t wall_time_ns, CommandEffects& effects);

  // Equal states give equal bytes.
  std::string save() const;
  // The caller restores the store of the same moment. Fails, without any effect, with kCorrupt or
  // kNotSupported.
  Result<void> load(std::string_view state_bytes);

  // The parts of save() and load(). Those whose time depends on the number of holders, parse() and
  // the result of capture(), may run on any thread.
  struct ParsedState {
    FileTables tables;
    proto::NamespaceTotals namespace_totals;
  };
  absl::AnyInvocable<std::string()> capture() const;
  static Result<ParsedState> parse(std::string_view state_bytes, ShardId shard_id);
  // Leaves the previous tables in `state`.
  void install(ParsedState& state);

  const FileLimits& get_limits() const { return limits_; }
  const NamespaceStore& get_namespace() const { return namespace_; }
  const FileTables& get_tables() const { return tables_; }

 private:
  FileLimits limits_;
  NamespaceStore namespace_;
  FileTables tables_;
};

}  // namespace capfs::files
