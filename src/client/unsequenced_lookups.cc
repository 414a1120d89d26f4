#include "client/unsequenced_lookups.h"

#include <algorithm>

#include "protocol/limits.h"

namespace capfs {
namespace {

constexpr Duration kMinResendDelay = 500ms;
constexpr Duration kMaxResendDelay = 4s;

}  // namespace

uint64_t UnsequencedLookups::add_lookup(proto::SessionRequest request) {
  const uint64_t lookup_id = kUnsequencedFlag | ++last_lookup_index_;
  request.set_sequence(lookup_id);
  lookups_[lookup_id] = {.request = std::move(request), .resend_delay = kMinResendDelay};
  return lookup_id;
}

uint64_t UnsequencedLookups::remove_lookup(uint64_t lookup_id) {
  const auto node = lookups_.extract(lookup_id);
  return node ? node.mapped().request.acknowledged_event_sequence() : 0;
}

void UnsequencedLookups::mark_all_unsent() {
  for (auto& [lookup_id, lookup] : lookups_) lookup.is_sent = false;
  first_unsent_id_ = 0;
}

void UnsequencedLookups::mark_overdue_unsent(TimePoint now) {
  for (auto& [lookup_id, lookup] : lookups_) {
    if (!lookup.is_sent || now < lookup.resend_time) continue;
    lookup.is_sent = false;
    lookup.resend_delay = std::min(2 * lookup.resend_delay, kMaxResendDelay);
  }
  first_unsent_id_ = 0;
}

bool UnsequencedLookups::take_unsent(TimePoint now, proto::SessionRequests& batch) {
  for (auto next = lookups_.lower_bound(first_unsent_id_); next != lookups_.end(); ++next) {
    Lookup& lookup = next->second;
    if (std::exchange(lookup.is_sent, true)) continue;
    lookup.resend_time = now + lookup.resend_delay;
    *batch.add_requests() = lookup.request;
  }
  first_unsent_id_ = kUnsequencedFlag | (last_lookup_index_ + 1);
  return !batch.requests().empty();
}

}  // namespace capfs
