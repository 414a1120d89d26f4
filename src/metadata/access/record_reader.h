#pragma once

#include <map>

#include "metadata/files/transactions/transaction_participant.h"
#include "rpc/leader_client.h"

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
  Task<Result<proto::ReadRecordResponse>> read_record(ShardId shard_id,
                                                      proto::ReadRecordRequest request);

  ReplicaContext& context_;
  TransactionParticipant& participant_;
  std::map<ShardId, LeaderClient> leaders_;
  // Until then, reads from the shard fail at once, so that they do not delay the acknowledgements
  // that follow them in a session's stream.
  std::map<ShardId, TimePoint> retry_times_;
};

}  // namespace capfs::files
