#include "client/unsequenced_lookups.h"

#include "protocol/limits.h"

namespace capfs {

uint64_t UnsequencedLookups::add_lookup(proto::SessionRequest request, Semaphore::Permit credit) {
  const uint64_t lookup_id = kUnsequencedFlag | ++last_lookup_index_;
  request.set_sequence(lookup_id);
  lookups_[lookup_id] = {.request = std::move(request), .credit = std::move(credit)};
  return lookup_id;
}

uint64_t UnsequencedLookups::remove_lookup(uint64_t lookup_id) {
  const auto node = lookups_.extract(lookup_id);
  return node ? node.mapped().request.acknowledged_event_sequence() : 0;
}

std::vector<const proto::SessionRequest*> UnsequencedLookups::list_requests() const {
  std::vector<const proto::SessionRequest*> requests;
  requests.reserve(lookups_.size());
  for (const auto& [lookup_id, lookup] : lookups_) requests.push_back(&lookup.request);
  return requests;
}

void UnsequencedLookups::start_attachment(uint64_t last_resent_id) {
  for (auto& [lookup_id, lookup] : lookups_) lookup.message_number = 1;
  first_unsent_id_ = last_resent_id + 1;
}

void UnsequencedLookups::mark_all_unsent() { first_unsent_id_ = 0; }

bool UnsequencedLookups::take_unsent(proto::SessionRequests& batch) {
  for (auto next = lookups_.lower_bound(first_unsent_id_); next != lookups_.end(); ++next) {
    next->second.message_number = batch.message_number();
    *batch.add_requests() = next->second.request;
  }
  first_unsent_id_ = kUnsequencedFlag | (last_lookup_index_ + 1);
  return !batch.requests().empty();
}

void UnsequencedLookups::release_credits(uint64_t message_number) {
  for (auto& [lookup_id, lookup] : lookups_) {
    if (lookup_id < first_unsent_id_ && lookup.message_number <= message_number) {
      lookup.credit.reset();
    }
  }
}

}  // namespace capfs
