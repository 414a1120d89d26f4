#pragma once

#include <map>
#include <string>
#include <string_view>

namespace capfs {

// A bounded set of disjoint key ranges that are known to hold no key. It lets a scan start behind a
// run of tombstones, so that removing keys from the front of a range takes linear time.
class EmptyRangeCache {
 public:
  // Returns a key such that [key, result) is empty. It is valid until the next modification.
  std::string_view skip_empty_range(std::string_view key) const;
  // Records that [begin, end) is empty.
  void add_range(std::string begin, std::string end);
  // Call for each key that is written.
  void exclude_key(std::string_view key);

 private:
  std::map<std::string, std::string, std::less<>> end_by_begin_;
};

}  // namespace capfs
