#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "protocol/peer.pb.h"

namespace capfs {

// Returns the members that the one with `own_join_index` needs to know: the other owners of its
// stripe in its row set, and up to two owners of each other stripe, the preferred one first.
std::vector<const proto::SwarmMember*> select_stripe_owners(
    std::span<const proto::SwarmMember* const> members, uint32_t own_join_index,
    uint32_t stripe_count);

}  // namespace capfs
