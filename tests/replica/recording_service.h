#pragma once

#include <map>
#include <set>
#include <string>

#include "metadata/replica/replicated_service.h"

namespace capfs {

// What the replicas of one group have done, across their restarts.
struct History {
  // Of the commands and wall times up to each log index, and of the incarnation.
  std::map<uint64_t, uint32_t> checksum_by_index;
  // Commands that their proposer applied while it was still leading.
  std::set<std::string> acknowledged_commands;
  uint64_t max_acknowledged_index = 0;
  uint64_t confirmed_read_count = 0;
};

// Stores each command as a key. Adds a test failure if it diverges from the other replicas, if its
// store and its saved state disagree, or if the host breaks the contract of ReplicatedService.
class RecordingService final : public ReplicatedService {
 public:
  RecordingService(ReplicaContext& context, History& history)
      : context_(context), history_(history) {}

  void apply(const CommittedCommand& command) override;
  std::string save_state() const override;
  Result<void> load_state(std::string_view state) override;
  void start_leading() override;
  void stop_leading() override;

  Result<void> propose(const std::string& command);
  // Confirms the leadership, and checks that everything acknowledged before the call is applied.
  Task<Result<void>> read_linearizably();
  ReplicaContext& get_context() const { return context_; }

 private:
  void check_store() const;

  ReplicaContext& context_;
  History& history_;
  uint64_t applied_index_ = 0;
  uint32_t checksum_ = 0;
  bool is_leading_ = false;
  std::set<std::string> proposed_commands_;
};

}  // namespace capfs
