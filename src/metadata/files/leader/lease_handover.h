#pragma once

#include "metadata/files/leader/lease_tracker.h"
#include "metadata/replica/replicated_service.h"
#include "protocol/replica.pb.h"

namespace capfs::files {

// Passes the ages of the leases from a leader to that of the directly following term, so that a
// transfer of the leadership does not restart the lease of a silent session. Without the message,
// the successor waits for full leases. `context` must outlive it.
class LeaseHandover {
 public:
  explicit LeaseHandover(ReplicaContext& context);

  // `leases` has the inherited sessions, and must stay valid until end_term().
  void start_term(LeaseTracker& leases);
  // The term must grant no lease afterwards.
  void end_term();

 private:
  void apply_received_ages();

  ReplicaContext& context_;
  LeaseTracker* leases_ = nullptr;  // Null outside a term.
  uint64_t term_ = 0;
  proto::LeaseAges received_ages_;
};

}  // namespace capfs::files
