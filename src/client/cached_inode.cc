#include "client/cached_inode.h"

#include "protocol/buffered_attributes.h"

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
  if (writes.attribute_change) apply_buffered_attributes(*writes.attribute_change, result);
  if (writes.modification_time) set_write_time(*writes.modification_time, result);
  return expose_lost_tail(std::move(result));
}

}  // namespace capfs
