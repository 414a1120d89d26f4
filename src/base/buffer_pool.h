#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/units.h"

namespace capfs {

// Storage for chunk-sized buffers in transparent huge pages, which make page faults, TLB misses and
// the kernel's pinning of pages cheaper. See journal/data-pipeline.md. Thread-safe. The pool must
// outlive its slots.
class BufferPool {
 public:
  // A chunk and the header of a message that carries it.
  static constexpr size_t kSlotSize = kMiB + (64 * kKiB);
  static constexpr size_t kSlabSize = 16 * kMiB;
  // The working set of a handoff, whose first touch can cost 50 times as much as a copy. Further
  // unused slabs are returned to the operating system. See journal/reader-cpu.md.
  static constexpr size_t kMaxUnusedSlabCount = 8;

  // Returns the pool behind Buffer::allocate().
  static BufferPool& get_instance();

  BufferPool() = default;
  BufferPool(const BufferPool&) = delete;
  BufferPool& operator=(const BufferPool&) = delete;
  ~BufferPool();

  // Returns uninitialized, page-aligned storage. Requires size <= kSlotSize.
  std::shared_ptr<char> allocate_slot(size_t size);
  // Makes free slots for `byte_count` bytes resident, so that their first use has no page fault.
  void prefault_slots(size_t byte_count);
  size_t get_mapped_bytes() const;

 private:
  void release_slot(char* slot);

  mutable std::mutex mutex_;
  // The free slots, by the address of their slab. Allocation prefers the first slab, so that the
  // last ones become unused.
  std::map<char*, std::vector<char*>> slabs_;
};

}  // namespace capfs
