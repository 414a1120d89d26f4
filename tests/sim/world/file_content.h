#pragma once

#include <map>

#include "base/buffer.h"

namespace capfs::sim {

// The bytes of a sparse file. Copies share the storage of their extents.
class FileContent {
 public:
  uint64_t get_size() const { return size_; }
  // Excludes holes.
  uint64_t get_stored_bytes() const { return stored_bytes_; }
  uint64_t count_stored_bytes(uint64_t offset, uint64_t size) const;
  // Returns the file offset of stored byte number `index`. Requires index < get_stored_bytes().
  uint64_t find_stored_byte(uint64_t index) const;

  // Returns a private copy, which is short at the end of the file.
  Buffer read(uint64_t offset, uint64_t size) const;
  void write(uint64_t offset, Buffer data);
  void punch_hole(uint64_t offset, uint64_t size);
  void truncate(uint64_t size);

 private:
  using ExtentMap = std::map<uint64_t, Buffer>;

  // Returns the first extent that ends after `offset`.
  ExtentMap::const_iterator find_extent(uint64_t offset) const;

  ExtentMap extents_;
  uint64_t size_ = 0;
  uint64_t stored_bytes_ = 0;
};

}  // namespace capfs::sim
