#pragma once

#include <memory>

#include "base/async.h"

namespace capfs {

// Accounts for the memory of buffered writes. It must outlive its charges.
class DirtyMemory {
 public:
  // Returns its bytes when the last copy is destroyed.
  using Charge = std::shared_ptr<void>;

  DirtyMemory(EventLoop& loop, uint64_t capacity_bytes)
      : capacity_bytes_(capacity_bytes), released_(loop) {}

  // A write above the capacity fits when nothing else is charged.
  bool has_room(uint64_t byte_count) const {
    return used_bytes_ == 0 || used_bytes_ + byte_count <= capacity_bytes_;
  }
  // Succeeds even without room.
  Charge charge(uint64_t byte_count) {
    used_bytes_ += byte_count;
    return {nullptr, [this, byte_count](void*) {
              used_bytes_ -= byte_count;
              released_.notify_all();
            }};
  }
  Task<bool> wait_for_release(Duration timeout) { return released_.wait_for(timeout); }

  uint64_t get_used_bytes() const { return used_bytes_; }
  uint64_t get_capacity_bytes() const { return capacity_bytes_; }

 private:
  uint64_t capacity_bytes_;
  uint64_t used_bytes_ = 0;
  Condition released_;
};

}  // namespace capfs
