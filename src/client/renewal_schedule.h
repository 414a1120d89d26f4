#pragma once

#include <map>
#include <optional>

#include "base/cluster_config.h"

namespace capfs {

// When the sessions of a client last heard from one metadata server, and last asked it.
struct ServerContact {
  TimePoint message_time;
  TimePoint first_unanswered_probe_time;
};
using ServerContacts = std::map<Address, ServerContact>;

// Decides when a session renews. The lease needs a renewal only now and then. But renewals also
// detect a dead server and a lost message, so one is due soon whenever an answer is missing. Any
// message from any shard of a server shows that the server is alive, so the sessions that it leads
// share those renewals. See journal/renewals.md.
class RenewalSchedule {
 public:
  // `contacts` is shared by the sessions of a client, and must outlive the schedule.
  RenewalSchedule(ServerContacts& contacts, ShardId shard_id)
      : contacts_(contacts), shard_id_(shard_id) {}

  void record_renewal_start(TimePoint now);
  void record_renewal_reply(const Address& leader_address, TimePoint now);
  // These two are for the streams. A request that only acknowledges events need not be recorded.
  void record_request(TimePoint now);
  void record_events(TimePoint now);

  // Requires an earlier record_renewal_reply(). `oldest_submit_time` is that of the oldest request
  // without a reply. The result may increase until it is reached.
  TimePoint get_due_time(Duration lease_duration,
                         std::optional<TimePoint> oldest_submit_time) const;

 private:
  ServerContacts& contacts_;
  ShardId shard_id_;
  ServerContact* contact_ = nullptr;
  TimePoint renewal_start_time_;
  // Of the first request since the leader's last message.
  std::optional<TimePoint> request_time_;
};

}  // namespace capfs
