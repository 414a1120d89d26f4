#pragma once

#include <algorithm>
#include <functional>
#include <vector>

#include "base/result.h"
#include "raft/types.h"

namespace capfs::raft {

inline constexpr size_t kMaxMemberCount = 64;
inline constexpr ServerIndex kMaxServerCount = 4096;

// Returns nullptr if `replica_id` is not a member.
const Member* find_member(const Membership& membership, ReplicaId replica_id);
bool is_voter(const Membership& membership, ReplicaId replica_id);
size_t count_voters(const Membership& membership);

// True if a promotion that results in `voter_count` voters waits until each of them has stored the
// membership with the learner. The group then tolerates one more old disk; see RestartRule. Smaller
// groups must be able to grow while a voter is down.
inline bool requires_all_voters(size_t voter_count) {
  return voter_count >= 7 && voter_count % 2 == 1;
}

// Fails with kInvalidArgument unless `membership` has a voter and the invariants of its type.
Result<void> validate_membership(const Membership& membership);

// Returns the greatest value that `get_value(member)` reaches for a majority of the voters.
template <typename GetValue>
uint64_t compute_quorum_value(const Membership& membership, GetValue get_value) {
  std::vector<uint64_t> values;
  values.reserve(membership.size());
  for (const Member& member : membership) {
    if (member.is_voter) values.push_back(get_value(member));
  }
  if (values.empty()) return 0;
  std::ranges::sort(values, std::greater());
  return values[values.size() / 2];
}

template <typename Predicate>
bool has_quorum(const Membership& membership, Predicate predicate) {
  return compute_quorum_value(membership, predicate) != 0;
}

}  // namespace capfs::raft
