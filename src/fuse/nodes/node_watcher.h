#pragma once

#include <cstdint>
#include <optional>

#include "fuse/channel/device.h"

namespace capfs::fuse {

// The watchdog's table of the nodes whose kernel caches it invalidates.
class NodeWatcher {
 public:
  using Slot = uint32_t;

  virtual ~NodeWatcher() = default;

  // Call before the capability check for a reply that the kernel may cache. Returns nullopt if the
  // table is full, and then the reply must not be cached. If `is_sealed`, only the node's
  // attributes are invalidated.
  virtual std::optional<Slot> add_node(NodeId node_id, bool is_sealed) = 0;
  virtual void update_node(Slot slot, NodeId node_id, bool is_sealed) = 0;
  virtual void remove_node(Slot slot) = 0;
};

}  // namespace capfs::fuse
