#include "raft/membership.h"

#include <set>

namespace capfs::raft {

const Member* find_member(const Membership& membership, ReplicaId replica_id) {
  const auto member = std::ranges::find(membership, replica_id, &Member::replica_id);
  return member == membership.end() ? nullptr : &*member;
}

bool is_voter(const Membership& membership, ReplicaId replica_id) {
  const Member* member = find_member(membership, replica_id);
  return member != nullptr && member->is_voter;
}

size_t count_voters(const Membership& membership) {
  return std::ranges::count(membership, true, &Member::is_voter);
}

Result<void> validate_membership(const Membership& membership) {
  if (membership.size() > kMaxMemberCount || count_voters(membership) == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "membership needs a voter and at most {} members: member_count={} "
                      "voter_count={}",
                      kMaxMemberCount, membership.size(), count_voters(membership));
  }
  ReplicaId previous_id = 0;
  std::set<ServerIndex> voter_servers;
  for (const Member& member : membership) {
    if (member.replica_id <= previous_id) {
      return make_error(ErrorCode::kInvalidArgument,
                        "replica_id={:x} is 0, duplicated or out of order", member.replica_id);
    }
    if (member.server_index >= kMaxServerCount) {
      return make_error(ErrorCode::kInvalidArgument, "server_index={} is not less than {}",
                        member.server_index, kMaxServerCount);
    }
    if (member.is_voter && !voter_servers.insert(member.server_index).second) {
      return make_error(ErrorCode::kInvalidArgument, "server_index={} would have two voters",
                        member.server_index);
    }
    previous_id = member.replica_id;
  }
  return {};
}

}  // namespace capfs::raft
