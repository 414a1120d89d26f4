#include "client/renewal_schedule.h"

#include <algorithm>

namespace capfs {
namespace {

constexpr int kRenewalsPerLease = 5;
constexpr Duration kMaxSilence = 500ms;
// The other sessions of a silent server wait this long for the reply to the first one's renewal.
constexpr Duration kSharedProbeTimeout = 50ms;

}  // namespace

void RenewalSchedule::record_renewal_start(TimePoint now) {
  renewal_start_time_ = now;
  request_time_.reset();
  if (contact_ != nullptr && contact_->first_unanswered_probe_time <= contact_->message_time) {
    contact_->first_unanswered_probe_time = now;
  }
}

void RenewalSchedule::record_renewal_reply(const Address& leader_address, TimePoint now) {
  // The replicas of one server have consecutive ports.
  contact_ =
      &contacts_[{leader_address.host, static_cast<uint16_t>(leader_address.port - shard_id_)}];
  contact_->message_time = now;
}

void RenewalSchedule::record_request(TimePoint now) {
  if (!request_time_) request_time_ = now;
}

void RenewalSchedule::record_events(TimePoint now) {
  request_time_.reset();
  if (contact_ != nullptr) contact_->message_time = now;
}

TimePoint RenewalSchedule::get_due_time(Duration lease_duration,
                                        std::optional<TimePoint> oldest_submit_time) const {
  const Duration silence = std::min(lease_duration / 10, kMaxSilence);
  TimePoint due_time =
      std::min(renewal_start_time_ + (lease_duration / kRenewalsPerLease),
               std::max(contact_->message_time + silence,
                        contact_->first_unanswered_probe_time + kSharedProbeTimeout));
  for (const std::optional<TimePoint> wait_start_time : {request_time_, oldest_submit_time}) {
    if (!wait_start_time) continue;
    due_time = std::min(due_time, std::max(*wait_start_time, renewal_start_time_) + silence);
  }
  return due_time;
}

}  // namespace capfs
