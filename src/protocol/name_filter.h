#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/units.h"

namespace capfs {

// A Bloom filter of the names in a directory. It has no false negatives, and under 1% of false
// positives when it is built.
class NameFilter {
 public:
  static constexpr size_t kMinBytes = 128;
  static constexpr size_t kMaxBytes = kMiB;

  static uint64_t hash_name(std::string_view name);
  // The most names for which build() returns at most `byte_count` bytes, from kMinBytes on.
  static size_t get_capacity(size_t byte_count);
  static NameFilter build(std::span<const uint64_t> name_hashes);

  // Requires nonempty `bytes`.
  explicit NameFilter(std::string bytes);

  void insert_hash(uint64_t name_hash);
  bool may_contain(uint64_t name_hash) const;
  // True once insertions have raised the false positives to about 3%.
  bool is_saturated() const;
  const std::string& get_bytes() const { return bytes_; }

 private:
  std::string bytes_;
  size_t set_bit_count_ = 0;
};

}  // namespace capfs
