#pragma once

#include <vector>

#include "base/ids.h"
#include "protocol/session.pb.h"

namespace capfs {

// The unlogged grants that one session has accepted and not yet declared. Every request of the
// stream declares them, so they are in the log before the request that ends their scope. See
// docs/protocol/lookups.md.
class GrantDeclarer {
 public:
  // Returns false if the grant with `serial` must be discarded, because a later one has arrived.
  bool observe_serial(uint64_t serial);
  void add_grant(InodeId inode_id) { inode_ids_.push_back(inode_id); }
  // True if a request must follow before the next grant is added.
  bool is_declaration_due() const;
  void declare_grants(proto::SessionRequest& request);

 private:
  std::vector<InodeId> inode_ids_;
  uint64_t last_serial_ = 0;
  uint64_t declared_serial_ = 0;
};

}  // namespace capfs
