#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <vector>

namespace capfs {

// Maps disjoint byte ranges to values. `Value::slice(skipped_bytes, length)` returns the value of
// a subrange.
template <typename Value>
class IntervalMap {
 public:
  struct Interval {
    uint64_t begin;
    uint64_t end;
    Value value;
  };

  // Replaces whatever [begin, end) held. Requires begin < end.
  void assign(uint64_t begin, uint64_t end, Value value) {
    erase(begin, end);
    intervals_.emplace(begin, Interval{begin, end, std::move(value)});
  }

  void erase(uint64_t begin, uint64_t end) {
    auto position = find_first(begin);
    while (begin < end && position != intervals_.end() && position->first < end) {
      const Interval interval = std::move(intervals_.extract(position++).mapped());
      if (interval.begin < begin) intervals_.emplace(interval.begin, clip(interval, 0, begin));
      if (interval.end > end) intervals_.emplace(end, clip(interval, end, interval.end));
    }
  }

  // Returns the parts of the intervals that lie in [begin, end), in ascending order.
  std::vector<Interval> find(uint64_t begin, uint64_t end) const {
    std::vector<Interval> parts;
    for (auto position = find_first(begin);
         begin < end && position != intervals_.end() && position->first < end; ++position) {
      parts.push_back(clip(position->second, begin, end));
    }
    return parts;
  }

  bool empty() const { return intervals_.empty(); }
  void clear() { intervals_.clear(); }
  // Keyed by Interval::begin.
  const std::map<uint64_t, Interval>& get_intervals() const { return intervals_; }

 private:
  static Interval clip(const Interval& interval, uint64_t begin, uint64_t end) {
    begin = std::max(begin, interval.begin);
    end = std::min(end, interval.end);
    return {begin, end, interval.value.slice(begin - interval.begin, end - begin)};
  }

  // Returns the first interval that ends after `offset`.
  auto find_first(uint64_t offset) const {
    auto position = intervals_.upper_bound(offset);
    if (position != intervals_.begin() && std::prev(position)->second.end > offset) --position;
    return position;
  }

  std::map<uint64_t, Interval> intervals_;
};

}  // namespace capfs
