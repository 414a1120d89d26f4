#include "client/cached_inode.h"

#include "protocol/buffered_attributes.h"

namespace capfs {
namespace {

bool has_lost_tail(const proto::Attributes& attributes, uint64_t size) {
  return RangeSet(attributes.incomplete_ranges()).contains(size, size + 1);
}

bool is_same_time(const proto::FileTime& first, const proto::FileTime& second) {
  return !is_earlier(first, second) && !is_earlier(second, first);
}

}  // namespace

proto::Attributes expose_lost_tail(proto::Attributes attributes) {
  if (has_lost_tail(attributes, attributes.size())) attributes.set_size(attributes.size() + 1);
  if (!attributes.incomplete_ranges().empty()) attributes.set_allocated_bytes(attributes.size());
  return attributes;
}

void CachedInode::drop_stage_bit() {
  if (!has_bits(held_bits, kStage)) return;
  held_bits &= ~kStage;
  // The writer's eviction and a truncation both change these.
  const bool is_confirmed =
      has_bits(held_bits, kSharedBits) && can_stage() && attributes.incomplete_ranges().empty() &&
      attributes.size() == stage.attributes->size() &&
      is_same_time(attributes.modification_time(), stage.attributes->modification_time());
  if (!is_confirmed) invalidate_fills(kSharedBits);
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
