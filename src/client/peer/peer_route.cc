#include "client/peer/peer_route.h"

#include <optional>

namespace capfs {
namespace {

// The members of a row take turns for the segments of its vacant columns.
std::optional<Address> find_relay(const proto::SwarmRow& row, uint64_t segment_index) {
  std::vector<const proto::PeerAddress*> members;
  for (const proto::PeerAddress& member : row.members()) {
    if (member.port() != 0) members.push_back(&member);
  }
  if (members.empty()) return std::nullopt;
  const uint64_t row_size = row.members_size();
  const uint64_t column = segment_index % row_size;
  const proto::PeerAddress& member = row.members(static_cast<int>(column));
  if (member.port() != 0) return decode_peer_address(member);
  return decode_peer_address(*members[((segment_index / row_size) + column) % members.size()]);
}

}  // namespace

PeerRoute compute_route(const proto::JoinSwarmResponse& plan, const Address& own_address,
                        uint64_t segment_index, bool must_relay) {
  if (plan.exchange_rows().empty()) return {};
  const bool is_relay =
      must_relay || find_relay(plan.exchange_rows(0), segment_index) == own_address;
  PeerRoute route;
  for (const proto::SwarmRow& row : is_relay ? plan.upstream_rows() : plan.exchange_rows()) {
    if (auto relay = find_relay(row, segment_index)) route.sources.push_back(*std::move(relay));
  }
  if (!route.sources.empty()) route.rank = is_relay ? plan.position() + 1 : kLeafRank;
  return route;
}

}  // namespace capfs
