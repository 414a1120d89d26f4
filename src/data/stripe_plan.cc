#include "data/stripe_plan.h"

#include <algorithm>
#include <map>

namespace capfs {
namespace {

// The data servers send each chunk once to each row set. See journal/partial-read-stripes.md.
constexpr uint32_t kRowsPerSet = 16;

}  // namespace

std::vector<const proto::SwarmMember*> select_stripe_owners(
    std::span<const proto::SwarmMember* const> members, uint32_t own_join_index,
    uint32_t stripe_count) {
  const auto get_row = [&](const proto::SwarmMember* member) {
    return member->join_index() / stripe_count;
  };
  const uint32_t own_row = own_join_index / stripe_count;
  std::vector<const proto::SwarmMember*> selection;
  std::map<uint32_t, std::vector<const proto::SwarmMember*>> owners_by_stripe;
  for (const proto::SwarmMember* member : members) {
    const uint32_t stripe = member->join_index() % stripe_count;
    if (stripe != own_join_index % stripe_count) {
      owners_by_stripe[stripe].push_back(member);
    } else if (get_row(member) != own_row &&
               get_row(member) / kRowsPerSet == own_row / kRowsPerSet) {
      selection.push_back(member);
    }
  }
  for (auto& [stripe, owners] : owners_by_stripe) {
    // The members of a row spread the load of a vacant or failed stripe over the other rows.
    auto preferred_owner = std::ranges::find(owners, own_row, get_row);
    if (preferred_owner == owners.end()) {
      preferred_owner = owners.begin() + (own_join_index % std::ssize(owners));
    }
    selection.push_back(*preferred_owner);
    owners.erase(preferred_owner);
    if (!owners.empty()) selection.push_back(owners[own_join_index % owners.size()]);
  }
  return selection;
}

}  // namespace capfs
