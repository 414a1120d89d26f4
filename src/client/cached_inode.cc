#include "client/cached_inode.h"

namespace capfs {
namespace {

bool has_lost_tail(const proto::Attributes& attributes, uint64_t size) {
  return RangeSet(attributes.incomplete_ranges()).contains(size, size + 1);
}

}  // namespace

proto::Attributes expose_lost_tail(proto::Attributes attributes) {
  if (has_lost_tail(attributes, attributes.size())) attributes.set_size(attributes.size() + 1);
  if (!attributes.incomplete_ranges().empty()) attributes.set_allocated_bytes(attributes.size());
  return attributes;
}

uint64_t CachedInode::get_reported_size() const {
  return get_size() + (has_lost_tail(attributes, get_size()) ? 1 : 0);
}

Result<void> CachedInode::check_loss_count(uint64_t earlier_count) const {
  if (loss_count == earlier_count) return {};
  return make_error(ErrorCode::kLostWrite, "buffered writes to inode_id={} were lost", id);
}

proto::Attributes CachedInode::get_attributes() const {
  proto::Attributes result = attributes;
  result.set_size(get_size());
  result.set_allocated_bytes(
      std::min(result.size(), result.allocated_bytes() + writes.count_uncommitted_bytes()));
  if (const auto& time = writes.modification_time) {
    *result.mutable_modification_time() = *time;
    if (std::pair(time->seconds(), time->nanoseconds()) >
        std::pair(result.change_time().seconds(), result.change_time().nanoseconds())) {
      *result.mutable_change_time() = *time;
    }
  }
  return expose_lost_tail(std::move(result));
}

}  // namespace capfs
