#include "raft/encoding.h"

#include <set>

#include "base/check.h"
#include "base/units.h"
#include "raft/membership.h"

namespace capfs::raft {
namespace {

// Keeps arithmetic on terms, indexes and offsets far from overflow.
constexpr uint64_t kMaxCounter = uint64_t{1} << 62;
constexpr size_t kMaxFileNameSize = 255;
constexpr uint64_t kMaxSnapshotFileSize = 1024 * kGiB;
constexpr int kMaxSnapshotFileCount = 100'000;

bool is_valid_file_name(std::string_view name) {
  constexpr std::string_view kAlphabet =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._-";
  return !name.empty() && name.size() <= kMaxFileNameSize && !name.starts_with('.') &&
         name.find_first_not_of(kAlphabet) == std::string_view::npos;
}

Result<void> validate_position(LogPosition position, Term max_term) {
  if (max_term > kMaxCounter || position.term > max_term || position.index > kMaxCounter ||
      (position.term == 0) != (position.index == 0)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid log position: term={} index={} max_term={}", position.term,
                      position.index, max_term);
  }
  return {};
}

Result<void> validate_entry_content(const proto::RaftEntry& entry) {
  switch (entry.type()) {
    case static_cast<uint32_t>(EntryType::kCommand):
    case static_cast<uint32_t>(EntryType::kNoOp):
      return {};
    case static_cast<uint32_t>(EntryType::kMembership): {
      proto::RaftMembership membership;
      if (!membership.ParseFromString(entry.data())) {
        return make_error(ErrorCode::kInvalidArgument, "unparsable membership entry: size={}",
                          entry.data().size());
      }
      return validate_membership(decode_membership(membership));
    }
    default:
      return make_error(ErrorCode::kInvalidArgument, "unknown entry type={}", entry.type());
  }
}

Result<void> validate_body(const proto::RaftMessage& message) {
  const Term term = message.term();
  switch (message.body_case()) {
    case proto::RaftMessage::kVoteRequest:
      return validate_position(decode_position(message.vote_request().last_position()), term);
    case proto::RaftMessage::kAppendRequest:
      return validate_entries(decode_position(message.append_request().previous()),
                              message.append_request().entries(), term);
    case proto::RaftMessage::kHeartbeat:
      return validate_position(decode_position(message.heartbeat().committed()), term);
    case proto::RaftMessage::kSnapshotOffer:
      CAPFS_RETURN_IF_ERROR(validate_manifest(message.snapshot_offer()));
      return validate_position(decode_position(message.snapshot_offer().position()), term);
    case proto::RaftMessage::kRestartReply: {
      const proto::RaftRestartReply& reply = message.restart_reply();
      CAPFS_RETURN_IF_ERROR(validate_position(decode_position(reply.durable_position()), term));
      for (const auto* membership : {&reply.membership(), &reply.previous_membership()}) {
        if (membership->members().empty()) continue;
        CAPFS_RETURN_IF_ERROR(validate_membership(decode_membership(*membership)));
      }
      return {};
    }
    case proto::RaftMessage::BODY_NOT_SET:
      return make_error(ErrorCode::kInvalidArgument, "Raft message has no known body");
    default:
      return {};
  }
}

}  // namespace

void encode_position(LogPosition position, proto::RaftPosition& encoded) {
  encoded.set_term(position.term);
  encoded.set_index(position.index);
}

LogPosition decode_position(const proto::RaftPosition& encoded) {
  return {.term = encoded.term(), .index = encoded.index()};
}

proto::RaftMembership encode_membership(const Membership& membership) {
  proto::RaftMembership encoded;
  for (const Member& member : membership) {
    proto::RaftMember& encoded_member = *encoded.add_members();
    encoded_member.set_replica_id(member.replica_id);
    encoded_member.set_server_index(member.server_index);
    encoded_member.set_is_voter(member.is_voter);
  }
  return encoded;
}

Membership decode_membership(const proto::RaftMembership& encoded) {
  Membership membership;
  for (const proto::RaftMember& member : encoded.members()) {
    membership.push_back({.replica_id = member.replica_id(),
                          .server_index = member.server_index(),
                          .is_voter = member.is_voter()});
  }
  return membership;
}

Membership decode_membership(const Entry& entry) {
  proto::RaftMembership encoded;
  CAPFS_CHECK(encoded.ParseFromArray(entry.data.data(), static_cast<int>(entry.data.size())),
              "membership entry was not validated: index={}", entry.index);
  return decode_membership(encoded);
}

void encode_entry(const Entry& entry, proto::RaftEntry& encoded) {
  encoded.set_term(entry.term);
  encoded.set_type(static_cast<uint32_t>(entry.type));
  encoded.mutable_data()->assign(entry.data.get_view());
}

Entry decode_entry(const proto::RaftEntry& encoded, LogIndex index) {
  return {.term = encoded.term(),
          .index = index,
          .type = static_cast<EntryType>(encoded.type()),
          .data = Buffer::copy_from(encoded.data())};
}

Result<void> validate_entries(LogPosition previous, const EncodedEntries& entries, Term max_term) {
  CAPFS_RETURN_IF_ERROR(validate_position(previous, max_term));
  Term min_term = std::max<Term>(previous.term, 1);
  for (const proto::RaftEntry& entry : entries) {
    if (entry.term() < min_term || entry.term() > max_term) {
      return make_error(ErrorCode::kInvalidArgument, "entry term={} is outside [{}, {}]",
                        entry.term(), min_term, max_term);
    }
    CAPFS_RETURN_IF_ERROR(validate_entry_content(entry));
    min_term = entry.term();
  }
  return {};
}

Result<void> validate_manifest(const SnapshotManifest& manifest) {
  CAPFS_RETURN_IF_ERROR(validate_position(decode_position(manifest.position()), kMaxCounter));
  CAPFS_RETURN_IF_ERROR(validate_membership(decode_membership(manifest.membership())));
  if (manifest.files_size() > kMaxSnapshotFileCount) {
    return make_error(ErrorCode::kInvalidArgument, "snapshot file_count={} exceeds {}",
                      manifest.files_size(), kMaxSnapshotFileCount);
  }
  std::set<std::string_view> names;
  for (const proto::RaftSnapshotFile& file : manifest.files()) {
    if (!is_valid_file_name(file.name()) || !names.insert(file.name()).second ||
        file.size() > kMaxSnapshotFileSize) {
      return make_error(ErrorCode::kInvalidArgument,
                        "snapshot file is misnamed, duplicated or too large: name={:?} size={}",
                        file.name().substr(0, kMaxFileNameSize), file.size());
    }
  }
  return {};
}

Result<void> validate_message(const proto::RaftMessage& message) {
  if (message.format_version() != kMessageFormatVersion) {
    return make_error(ErrorCode::kNotSupported, "Raft message has format_version={}, expected {}",
                      message.format_version(), kMessageFormatVersion);
  }
  if (message.from_replica_id() == 0 || message.from_server_index() >= kMaxServerCount ||
      message.term() > kMaxCounter) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid Raft message: from_replica_id={:x} from_server_index={} term={}",
                      message.from_replica_id(), message.from_server_index(), message.term());
  }
  return validate_body(message);
}

}  // namespace capfs::raft
