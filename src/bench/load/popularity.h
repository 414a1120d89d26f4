#pragma once

#include <boost/dynamic_bitset.hpp>
#include <cmath>
#include <cstdint>
#include <random>

namespace capfs {

// Returns an index below `count`, with a probability of about 1 / (index + 1): Zipf's law.
inline uint32_t draw_popular_index(std::mt19937_64& random, uint32_t count) {
  const double rank = std::pow(count + 1.0, std::uniform_real_distribution<>()(random));
  return std::min(static_cast<uint32_t>(rank), count) - 1;
}

// Draws like draw_popular_index(), but repeats an index only after all have been drawn.
class DistinctIndexSource {
 public:
  explicit DistinctIndexSource(uint32_t count) : is_unused_(count) { is_unused_.set(); }

  void exclude_index(uint32_t index) { is_unused_.reset(index); }

  // Requires a `count` above 0.
  uint32_t draw_index(std::mt19937_64& random) {
    size_t index = draw_popular_index(random, is_unused_.size());
    if (!is_unused_[index]) index = is_unused_.find_next(index);
    if (index == Bits::npos) index = is_unused_.find_first();
    if (index == Bits::npos) index = is_unused_.set().find_first();
    exclude_index(index);
    return index;
  }

 private:
  using Bits = boost::dynamic_bitset<>;
  Bits is_unused_;
};

}  // namespace capfs
