#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "files/counting_store.h"
#include "files/requests.h"
#include "metadata/files/leader/queries.h"
#include "support/result_assertions.h"

namespace capfs::files {

class TestShard;
using Events = std::vector<proto::SessionEvent>;

// The client's end of both streams, connected directly to the state machine.
class TestSession {
 public:
  TestSession(TestShard& shard, SessionId session_id) : shard_(shard), id_(session_id) {}

  SessionId get_id() const { return id_; }
  proto::SessionHandle get_handle() const;

  // Numbers `request`, and acknowledges the events that receive_events() has returned.
  Request number_request(Request request);
  void deliver(const Request& numbered_request);
  // Numbers and delivers `request`, and returns its sequence.
  uint64_t submit(Request request);
  // Returns the new events.
  Events receive_events();

  // The remaining methods call receive_events() first.

  std::optional<proto::OperationReply> find_reply(uint64_t request_sequence);
  bool is_waiting(uint64_t request_sequence) { return !find_reply(request_sequence); }
  // Returns the error code of a reply that must exist, or 0.
  int get_status(uint64_t request_sequence);
  // Fails the test if `request` waits.
  proto::OperationReply execute(Request request);
  ErrorCode get_error(Request request);
  // Both also fail the test on an error. They return the inode of OperationReply::inode_id.
  proto::InodeReport get_report(Request request);
  InodeId get_inode_id(Request request);

  // Each returns an event once.
  Events take_revokes();
  Events take_attribute_queries();
  // Returns the number of revokes.
  size_t acknowledge_revokes();

 private:
  TestShard& shard_;
  SessionId id_;
  uint64_t request_sequence_ = 0;
  uint64_t event_sequence_ = 0;
  std::map<uint64_t, proto::OperationReply> replies_;
  Events revokes_;
  Events attribute_queries_;
};

// Returns the report of OperationReply::inode_id.
proto::InodeReport find_subject(const proto::OperationReply& reply);

// A FileState that checks its invariants after each command. So does a second replica, which is
// saved and loaded before each command and must stay equal to the first.
class TestShard {
 public:
  explicit TestShard(const FileLimits& limits = {}, ShardId shard_id = kRootShardId)
      : state_(store_, shard_id, limits), reloaded_state_(reloaded_store_, shard_id, limits) {}
  ~TestShard() { check_replicas(); }

  // For large tests: checks only at the destruction, and does not reload the second replica.
  void defer_checks() { checks_each_command_ = false; }

  // Later commands have the fields of `header`, which also overrides their format version.
  void set_command_header(proto::FileCommand header) { header_ = std::move(header); }

  void apply_step(const proto::FileCommand::Step& step, uint32_t format_version = kFormatVersion);
  TestSession& open_session();
  void evict(const TestSession& session);
  void step_wall_clock(Duration step) { wall_time_ns_ += step.count(); }

  FileState& get_state() { return state_; }
  CountingStore& get_store() { return store_; }
  proto::GetShardStatisticsResponse get_statistics() const { return files::get_statistics(state_); }
  // Returns nullopt without a pin.
  std::optional<CapabilityBits> get_bits(const TestSession& session, InodeId inode_id) const;
  Result<proto::Attributes> get_inode(InodeId inode_id) const {
    return state_.get_namespace().get_inode(inode_id);
  }
  uint64_t get_waiter_check_count() const { return waiter_check_count_; }
  // The most records that one command has accessed.
  uint64_t get_max_access_count() const { return max_access_count_; }
  int64_t get_wall_time_ns() const { return wall_time_ns_; }

 private:
  void check_replicas();

  CountingStore store_;
  CountingStore reloaded_store_;
  FileState state_;
  FileState reloaded_state_;
  std::deque<TestSession> sessions_;
  proto::FileCommand header_;
  bool checks_each_command_ = true;
  int64_t wall_time_ns_ = Duration(1'700'000'000s).count();
  uint64_t waiter_check_count_ = 0;
  uint64_t max_access_count_ = 0;
};

class FileStateTest : public testing::Test {
 protected:
  static constexpr InodeId kRoot = kRootInodeId;

  TestShard shard;
  TestSession& first = shard.open_session();
  TestSession& second = shard.open_session();
  TestSession& third = shard.open_session();
};

}  // namespace capfs::files
