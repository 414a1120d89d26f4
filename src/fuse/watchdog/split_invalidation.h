#pragma once

#include <memory>
#include <vector>

#include "fuse/channel/device.h"

namespace capfs::fuse {

// Invalidates whole nodes while page READs stay unanswered. The pages of such a READ are locked and
// have no data, so the calls leave them out. A call that may be blocked by a later READ is
// abandoned and repeated; its thread ends after the reply. Other locked pages are left to an
// InvalidationSplitter. Thread-safe.
class SplitInvalidation {
 public:
  explicit SplitInvalidation(int device);

  // Call while is_finished().
  void start_invalidation(std::vector<NodeId> node_ids);
  void add_unanswered_read(NodeId node_id, PageRange range);
  bool is_finished() const;
  bool is_invalidating(NodeId node_id) const;

 private:
  struct State;

  const std::shared_ptr<State> state_;
};

}  // namespace capfs::fuse
