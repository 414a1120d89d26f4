#pragma once

#include <vector>

#include "base/buffer.h"
#include "protocol/interval_map.h"

namespace capfs {

// Bytes by offset, with gaps. It shares the storage of the buffers that it is given.
class ByteMap {
 public:
  // Replaces the bytes at [offset, offset + data.size()).
  void assign(uint64_t offset, Buffer data);
  // Copies the bytes of `source` in [begin, end) to `offset`, and skips its gaps.
  void overlay(uint64_t offset, const ByteMap& source, uint64_t begin, uint64_t end);
  // Returns the bytes [begin, end), with zeros in the gaps.
  std::vector<Buffer> get_parts(uint64_t begin, uint64_t end) const;

  bool empty() const { return entries_.empty(); }
  void clear() { entries_.clear(); }

 private:
  struct Entry {
    Entry slice(uint64_t skipped_bytes, uint64_t length) const {
      return {data.slice(skipped_bytes, length)};
    }
    Buffer data;
  };

  IntervalMap<Entry> entries_;
};

}  // namespace capfs
