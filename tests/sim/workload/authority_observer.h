#pragma once

#include <functional>

#include "metadata/files/state_machine/file_state.h"
#include "metadata/replica/replicated_service.h"
#include "sim/workload/recorder.h"

namespace capfs::sim {

InodeState make_inode_state(const proto::Attributes& attributes);

// Applies each committed command of one shard, when the first replica does, to its own copy of the
// file state, which is therefore never behind any server. It records sessions, names, attributes
// and losses in the History, checks the state's invariants, and checks that all replicas apply the
// same log.
class AuthorityObserver final : private KeyValueStore {
 public:
  // `check_client` runs after each step that may have removed bits from that client.
  AuthorityObserver(Recorder& recorder, ShardId shard_id,
                    std::function<void(size_t client_index)> check_client)
      : recorder_(recorder), shard_id_(shard_id), check_client_(std::move(check_client)) {}

  void observe_command(const CommittedCommand& command);

  const files::FileState& get_state() const { return state_; }
  // The union over the client's sessions.
  CapabilityBits get_held_bits(size_t client_index, InodeId inode_id) const;
  // Fails unless the log has allowed the client kStage, and no write has replaced `extents`.
  Result<void> check_stage(size_t client_index, InodeId inode_id,
                           const std::vector<proto::Extent>& extents) const;
  // Fails unless `replica_state` has the tables, inodes, names and extents of this copy.
  Result<void> compare_state(const files::FileState& replica_state) const;

 private:
  std::optional<std::string> get(std::string_view key) override;
  void put(std::string_view key, std::string_view value) override;
  void erase(std::string_view key) override;
  void scan(std::string_view begin, std::string_view end, const Visitor& visitor) override;

  void apply_step(const proto::FileCommand::Step& step, int64_t wall_time_ns);
  // Requires that the data servers may not have deleted a chunk that `request` commits.
  void check_committed_chunks(const proto::SessionRequest& request);
  // Counts the references of a segment's record, independently of the shard's chunk index.
  void count_references(std::string_view key, int increment);
  // Requires that the data servers may not delete a chunk that a segment references (I10).
  void check_changed_chunks();
  // Call after each step, before its replies can be acknowledged.
  void record_mixed_writes();
  void record_stage_holders();
  void record_session_end(SessionId session_id);
  SessionRecord& get_session_record(SessionId session_id) const;
  // A transaction must appear to take effect on all shards at its decision.
  void record_decision(const proto::Decision& decision);
  // Undoes the unlogged changes of a session that is about to end. Returns the inodes that must
  // then be incomplete.
  std::vector<InodeId> undo_unlogged_changes(SessionId session_id);
  // Requires that the client of each unlogged change has the bit that covers it.
  void check_unlogged_changes();
  void record_inode(const proto::Attributes& attributes);
  void record_entry(const EntryName& entry, InodeId inode_id);

  Recorder& recorder_;
  ShardId shard_id_;
  std::function<void(size_t)> check_client_;
  std::map<std::string, std::string, std::less<>> records_;
  files::FileState state_{*this, shard_id_};
  bool has_other_shards_ = false;
  bool has_listing_scopes_ = false;
  uint64_t max_outstanding_revokes_ = 0;
  uint64_t remaining_work_ = 0;  // Of the current command.
  std::map<uint64_t, size_t> command_hashes_;
  std::map<InodeId, uint64_t> data_versions_;
  // Both by session and sequence. The second has those whose references the step has changed.
  std::map<std::pair<SessionId, uint64_t>, int64_t> reference_counts_;
  std::set<std::pair<SessionId, uint64_t>> changed_chunks_;
  // The inodes that lose a change when the holder of an ending session is dropped.
  std::map<InodeId, SessionId> expected_incomplete_ids_;
  // By client and inode: the last request that has had kStage, and the segments that it covered.
  std::map<std::pair<size_t, InodeId>, std::pair<files::Ticket, RangeSet>> stage_holders_;
  // By session and request sequence.
  std::map<std::pair<SessionId, uint64_t>, std::string> unanswered_mixed_writes_;
};

}  // namespace capfs::sim
