#pragma once

#include <cstdint>
#include <random>
#include <string>

#include "base/units.h"

namespace capfs::sim {

struct DurationRange {
  Duration minimum{};
  Duration maximum{};
};

// A seeded generator. Unlike the standard distributions, it is the same in every standard library.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t generate() { return engine_(); }
  // Requires bound > 0.
  uint64_t generate_below(uint64_t bound) { return generate() % bound; }
  // Both bounds are inclusive.
  uint64_t generate_between(uint64_t minimum, uint64_t maximum) {
    return minimum + generate_below(maximum - minimum + 1);
  }
  Duration generate_duration(DurationRange range) {
    return Duration(generate_between(range.minimum.count(), range.maximum.count()));
  }
  // Returns true with `probability`.
  bool generate_bool(double probability) {
    return probability > 0 && static_cast<double>(generate() >> 11) * 0x1p-53 < probability;
  }
  std::string generate_bytes(size_t size);

 private:
  std::mt19937_64 engine_;
};

}  // namespace capfs::sim
