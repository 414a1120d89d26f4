#pragma once

#include <map>

#include "base/units.h"
#include "protocol/session.pb.h"

namespace capfs {

// The lookups of one session that are outside the request stream and have no reply yet. The shard
// may drop them, so each is resent at growing intervals. The caller bounds their number.
class UnsequencedLookups {
 public:
  // Assigns the request's ID and returns it.
  uint64_t add_lookup(proto::SessionRequest request);
  // Returns the event sequence that the lookup acknowledged, or 0 for an unknown ID.
  uint64_t remove_lookup(uint64_t lookup_id);
  // Requires a known ID.
  const proto::SessionRequest& get_request(uint64_t lookup_id) const {
    return lookups_.at(lookup_id).request;
  }
  void clear() { lookups_.clear(); }

  // Both make take_unsent() return lookups again.
  void mark_all_unsent();
  void mark_overdue_unsent(TimePoint now);
  // Appends the unsent lookups to `batch`. Returns false if there is none.
  bool take_unsent(TimePoint now, proto::SessionRequests& batch);

 private:
  struct Lookup {
    proto::SessionRequest request;
    TimePoint resend_time;
    Duration resend_delay{};
    bool is_sent = false;
  };

  std::map<uint64_t, Lookup> lookups_;
  uint64_t last_lookup_index_ = 0;
  // No lookup with a lower ID is unsent.
  uint64_t first_unsent_id_ = 0;
};

}  // namespace capfs
