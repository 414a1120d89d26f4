#pragma once

#include "base/result.h"
#include "raft/output.h"
#include "raft/raft.pb.h"
#include "raft/types.h"

// Conversion between the types of raft/types.h and their protobuf form. The decode functions
// require input that has passed validation, which fails with kInvalidArgument.
namespace capfs::raft {

inline constexpr uint32_t kMessageFormatVersion = 1;

using EncodedEntries = google::protobuf::RepeatedPtrField<proto::RaftEntry>;

void encode_position(LogPosition position, proto::RaftPosition& encoded);
LogPosition decode_position(const proto::RaftPosition& encoded);

proto::RaftMembership encode_membership(const Membership& membership);
Membership decode_membership(const proto::RaftMembership& encoded);
// Requires an entry of type kMembership.
Membership decode_membership(const Entry& entry);

void encode_entry(const Entry& entry, proto::RaftEntry& encoded);
Entry decode_entry(const proto::RaftEntry& encoded, LogIndex index);

// Checks entries that follow `previous` in the log of a replica whose term is `max_term`.
Result<void> validate_entries(LogPosition previous, const EncodedEntries& entries, Term max_term);
Result<void> validate_manifest(const SnapshotManifest& manifest);
// Checks everything that does not depend on the state of the receiver.
Result<void> validate_message(const proto::RaftMessage& message);

}  // namespace capfs::raft
