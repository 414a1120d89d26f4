#include "client/cached_inode.h"

namespace capfs {

proto::Attributes CachedInode::get_attributes() const {
  proto::Attributes result = attributes;
  if (!writes.dirty_data.empty()) {
    result.set_size(get_size());
    result.set_allocated_bytes(
        std::min(result.size(), result.allocated_bytes() + writes.dirty_data.get_byte_count()));
  }
  if (const auto& time = writes.modification_time) {
    *result.mutable_modification_time() = *time;
    if (std::pair(time->seconds(), time->nanoseconds()) >
        std::pair(result.change_time().seconds(), result.change_time().nanoseconds())) {
      *result.mutable_change_time() = *time;
    }
  }
  return result;
}

}  // namespace capfs
