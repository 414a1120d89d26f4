#include "metadata/store/record_cache.h"

#include <algorithm>
#include <functional>

namespace capfs {

RecordCache::RecordCache(size_t capacity_bytes)
    : slots_(std::max<size_t>(capacity_bytes / sizeof(Slot), 1)) {}

size_t RecordCache::get_slot_index(std::string_view key) const {
  return std::hash<std::string_view>()(key) % slots_.size();
}

bool RecordCache::find_record(std::string_view key, Value& value) const {
  const Slot& slot = slots_[get_slot_index(key)];
  if (key.empty() || slot.get_key() != key) return false;
  value.reset();
  if (slot.is_present) value.emplace(slot.bytes.data() + slot.key_size, slot.value_size);
  return true;
}

void RecordCache::put_record(std::string_view key, Value value) {
  Slot& slot = slots_[get_slot_index(key)];
  const std::string_view value_bytes = value.value_or("");
  if (key.size() + value_bytes.size() > slot.bytes.size()) {
    if (slot.get_key() == key) slot.key_size = 0;
    return;
  }
  slot.key_size = key.size();
  slot.value_size = value_bytes.size();
  slot.is_present = value.has_value();
  std::ranges::copy(value_bytes, std::ranges::copy(key, slot.bytes.begin()).out);
}

}  // namespace capfs
