#pragma once

#include <map>
#include <vector>

#include "metadata/administration/tree_scan.h"

namespace capfs {

// `expire` removes the lowest first.
struct ExpiryKey {
  auto operator<=>(const ExpiryKey&) const = default;

  int64_t seconds = INT64_MIN;
  uint32_t nanoseconds = 0;
  // These break ties, as between the files whose uses were lost at the same time.
  int64_t known_seconds = INT64_MIN;
  InodeId inode_id = 0;
};

// The key of the last change to the inode, or of its last possible use if that is later and not
// before `min_use_time_ns`.
ExpiryKey make_expiry_key(const ScannedEntry& entry, int64_t min_use_time_ns);

// What `expire` removes as a whole: an entry at the unit depth, with everything below it.
struct ExpiryUnit {
  ScannedEntry root;
  ExpiryKey key;  // The highest of its inodes.
  uint64_t stored_bytes = 0;
};

// Divides the entries of a scan into units. With a `unit_depth` of 0, each file is one.
class ExpiryUnits {
 public:
  ExpiryUnits(uint32_t unit_depth, int64_t min_use_time_ns)
      : unit_depth_(unit_depth), min_use_time_ns_(min_use_time_ns) {}

  // A directory precedes its entries.
  void add_entry(const ScannedEntry& entry);

  // Returns the lowest key such that at most `max_bytes` remain without the units below it, or else
  // one above all units.
  ExpiryKey find_size_cutoff(uint64_t max_bytes) const;
  // By ascending key. Empty for a `unit_depth` of 0.
  std::vector<ExpiryUnit> list_units_below(const ExpiryKey& cutoff) const;

 private:
  uint32_t unit_depth_;
  int64_t min_use_time_ns_;
  uint64_t stored_bytes_ = 0;                // Includes the files above the unit depth.
  std::map<std::string, ExpiryUnit> units_;  // By path.
  std::vector<std::pair<ExpiryKey, uint64_t>> file_sizes_;  // For a `unit_depth` of 0.
};

}  // namespace capfs
