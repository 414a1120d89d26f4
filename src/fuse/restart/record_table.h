#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <type_traits>
#include <unordered_map>
#include <utility>
#include <vector>

namespace capfs::fuse {

// A map in shared memory that stays consistent if its process is killed at any instruction. One
// process uses it at a time, from one thread.
template <typename Record, size_t kCapacity>
class RecordTable {
  static_assert(std::is_trivially_copyable_v<Record>);

 public:
  // Empty if all its bytes are zero. Only the used slots become resident.
  struct Storage {
    struct Slot {
      // 0 for a free slot. If two slots have one key, the higher sequence is valid.
      std::atomic<uint64_t> sequence;
      uint64_t key;
      Record record;
    };

    // A record is missing from then on.
    std::atomic<bool> has_overflowed;
    std::atomic<uint32_t> used_slot_count;
    std::array<Slot, kCapacity> slots;
  };

  // Adopts the records that an earlier process has left in `storage`.
  explicit RecordTable(Storage& storage) : storage_(storage) {
    for (uint32_t index = 0; index < storage_.used_slot_count; ++index) {
      const auto& slot = storage_.slots[index];
      last_sequence_ = std::max(last_sequence_, slot.sequence.load());
      const auto other = indexes_.find(slot.key);
      if (slot.sequence == 0 ||
          (other != indexes_.end() && storage_.slots[other->second].sequence > slot.sequence)) {
        free_slot(index);
      } else {
        set_index(slot.key, index);
      }
    }
  }

  // The result is valid until the next change of the table.
  const Record* find_record(uint64_t key) const {
    const auto entry = indexes_.find(key);
    return entry == indexes_.end() ? nullptr : &storage_.slots[entry->second].record;
  }

  template <typename Predicate>
  bool has_record(const Predicate& is_match) const {
    return std::ranges::any_of(
        indexes_, [&](const auto& entry) { return is_match(storage_.slots[entry.second].record); });
  }

  std::vector<std::pair<uint64_t, Record>> list_records() const {
    std::vector<std::pair<uint64_t, Record>> records;
    records.reserve(indexes_.size());
    for (const auto& [key, index] : indexes_)
      records.emplace_back(key, storage_.slots[index].record);
    return records;
  }

  void put_record(uint64_t key, const Record& record) {
    if (free_indexes_.empty()) {
      if (storage_.used_slot_count == kCapacity) {
        storage_.has_overflowed = true;
        return;
      }
      free_indexes_.push_back(storage_.used_slot_count++);
    }
    const uint32_t index = free_indexes_.back();
    free_indexes_.pop_back();
    auto& slot = storage_.slots[index];
    slot.key = key;
    slot.record = record;
    slot.sequence = ++last_sequence_;
    set_index(key, index);
  }

  void erase_record(uint64_t key) {
    if (const auto entry = indexes_.extract(key)) free_slot(entry.mapped());
  }

 private:
  void set_index(uint64_t key, uint32_t index) {
    const auto [entry, is_new] = indexes_.try_emplace(key, index);
    if (!is_new) free_slot(std::exchange(entry->second, index));
  }

  void free_slot(uint32_t index) {
    storage_.slots[index].sequence = 0;
    free_indexes_.push_back(index);
  }

  Storage& storage_;
  std::unordered_map<uint64_t, uint32_t> indexes_;
  std::vector<uint32_t> free_indexes_;
  uint64_t last_sequence_ = 0;
};

}  // namespace capfs::fuse
