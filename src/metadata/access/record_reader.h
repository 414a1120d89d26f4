#pragma once

#include <map>

#include "metadata/files/transactions/transaction_participant.h"
#include "metadata/replica/forwarding_client.h"

namespace capfs::files {

// Reads the inodes and entries of any shard, for a shard's leader. A read fails with kOverloaded,
// which makes a client repeat its request, if the record's shard does not answer.
class RecordReader {
 public:
  RecordReader(ReplicaContext& context, TransactionParticipant& participant)
      : context_(context), participant_(participant) {}

  // Fails with kStaleInode if the inode does not exist.
  Task<Result<proto::Attributes>> read_inode(InodeId inode_id);
  // The `inode_id` is 0 if the name is absent.
  Task<Result<proto::DirectoryEntry>> read_entry(InodeId parent_id, std::string name);

 private:
  // A shard that does not answer, with an empty string; or the serialized request of a record that
  // stays frozen.
  using OutageKey = std::pair<ShardId, std::string>;

  Task<Result<proto::ReadRecordResponse>> read_record(ShardId shard_id,
                                                      proto::ReadRecordRequest request);
  // Fails with kBusy if the record is frozen.
  Task<Result<proto::ReadRecordResponse>> query_shard(ShardId shard_id,
                                                      proto::ReadRecordRequest request);
  // Ends the outage once `request` succeeds, or once no read has been refused for a while.
  Task<> probe_outage(OutageKey key, proto::ReadRecordRequest request);

  ReplicaContext& context_;
  TransactionParticipant& participant_;
  std::map<ShardId, ForwardingClient> leaders_;
  // The time of the last refused read of each outage. These reads fail at once, so that they do not
  // delay the requests that follow them in a session's stream.
  std::map<OutageKey, TimePoint> refusal_times_;
  TaskScope probes_;
};

}  // namespace capfs::files
