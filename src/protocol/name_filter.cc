#include "protocol/name_filter.h"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <climits>

namespace capfs {
namespace {

constexpr size_t kBitsPerName = 10;
constexpr size_t kProbeCount = 7;
constexpr size_t kMaxSetBitPercent = 60;

struct Probe {
  size_t byte_index;
  uint8_t mask;
};

// Double hashing.
std::array<Probe, kProbeCount> compute_probes(uint64_t name_hash, size_t byte_count) {
  const uint64_t stride = std::rotl(name_hash, 32) | 1;
  std::array<Probe, kProbeCount> probes{};
  for (Probe& probe : probes) {
    probe = {name_hash / CHAR_BIT % byte_count, static_cast<uint8_t>(1U << name_hash % CHAR_BIT)};
    name_hash += stride;
  }
  return probes;
}

}  // namespace

uint64_t NameFilter::hash_name(std::string_view name) {
  return XXH3_64bits(name.data(), name.size());
}

size_t NameFilter::get_capacity(size_t byte_count) { return byte_count * CHAR_BIT / kBitsPerName; }

NameFilter NameFilter::build(std::span<const uint64_t> name_hashes) {
  const size_t byte_count = ((name_hashes.size() * kBitsPerName) + CHAR_BIT - 1) / CHAR_BIT;
  NameFilter filter(std::string(std::max(byte_count, kMinBytes), '\0'));
  for (const uint64_t name_hash : name_hashes) filter.insert_hash(name_hash);
  return filter;
}

NameFilter::NameFilter(std::string bytes) : bytes_(std::move(bytes)) {
  for (const char byte : bytes_) set_bit_count_ += std::popcount(static_cast<uint8_t>(byte));
}

void NameFilter::insert_hash(uint64_t name_hash) {
  for (const Probe& probe : compute_probes(name_hash, bytes_.size())) {
    char& byte = bytes_[probe.byte_index];
    if ((byte & probe.mask) == 0) ++set_bit_count_;
    byte = static_cast<char>(byte | probe.mask);
  }
}

bool NameFilter::may_contain(uint64_t name_hash) const {
  return std::ranges::all_of(compute_probes(name_hash, bytes_.size()), [this](const Probe& probe) {
    return (bytes_[probe.byte_index] & probe.mask) != 0;
  });
}

bool NameFilter::is_saturated() const {
  return 100 * set_bit_count_ > kMaxSetBitPercent * CHAR_BIT * bytes_.size();
}

}  // namespace capfs
