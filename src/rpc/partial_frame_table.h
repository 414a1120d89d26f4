#pragma once

#include <list>
#include <unordered_map>

#include "rpc/transport.h"

namespace capfs {

// The size of each connection's unfinished frame, in the order of their starts. Not thread-safe.
class PartialFrameTable {
 public:
  void set_size(ConnectionId connection_id, size_t size) {
    const auto [entry, is_new] = positions_.try_emplace(connection_id);
    if (is_new) entry->second = frames_.emplace(frames_.end(), connection_id, 0);
    total_size_ += size - std::exchange(entry->second->second, size);
  }

  void remove_frame(ConnectionId connection_id) {
    if (const auto node = positions_.extract(connection_id)) {
      total_size_ -= node.mapped()->second;
      frames_.erase(node.mapped());
    }
  }

  size_t get_total_size() const { return total_size_; }
  // Requires a frame.
  ConnectionId get_oldest() const { return frames_.front().first; }

 private:
  using FrameList = std::list<std::pair<ConnectionId, size_t>>;

  FrameList frames_;
  std::unordered_map<ConnectionId, FrameList::iterator> positions_;
  size_t total_size_ = 0;
};

}  // namespace capfs
