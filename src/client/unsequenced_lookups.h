#pragma once

#include <map>
#include <vector>

#include "base/async.h"
#include "protocol/session.pb.h"

namespace capfs {

// The lookups of one session that are outside the request stream and have no reply yet. The caller
// bounds their number.
class UnsequencedLookups {
 public:
  // Assigns the request's ID and returns it. `credit` may be null.
  uint64_t add_lookup(proto::SessionRequest request, Semaphore::Permit credit);
  // Returns the event sequence that the lookup acknowledged, or 0 for an unknown ID.
  uint64_t remove_lookup(uint64_t lookup_id);
  // Requires a known ID.
  const proto::SessionRequest& get_request(uint64_t lookup_id) const {
    return lookups_.at(lookup_id).request;
  }
  void clear() { lookups_.clear(); }

  // In the order of their IDs. Valid until the next change.
  std::vector<const proto::SessionRequest*> list_requests() const;
  // The lookups up to `last_resent_id` were in its first message, and the others are unsent.
  void start_attachment(uint64_t last_resent_id);
  // Makes take_unsent() return every lookup again.
  void mark_all_unsent();
  // Appends the unsent lookups to `batch`, which has its message number. Returns false if there is
  // none.
  bool take_unsent(proto::SessionRequests& batch);
  // Releases the credits of the lookups in the messages up to `message_number`.
  void release_credits(uint64_t message_number);

 private:
  struct Lookup {
    proto::SessionRequest request;
    Semaphore::Permit credit;
    uint64_t message_number = 0;
  };

  std::map<uint64_t, Lookup> lookups_;
  uint64_t last_lookup_index_ = 0;
  // The lookups with a lower ID are sent.
  uint64_t first_unsent_id_ = 0;
};

}  // namespace capfs
