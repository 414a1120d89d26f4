#include "base/buffer_pool.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <utility>

#include "base/check.h"

namespace capfs {
namespace {

constexpr size_t kSlotsPerSlab = BufferPool::kSlabSize / BufferPool::kSlotSize;

char* map_slab() {
  // Linux 6.7 and later align such a mapping to a huge page. Otherwise its ends have small pages.
  void* slab = mmap(nullptr, BufferPool::kSlabSize, PROT_READ | PROT_WRITE,
                    MAP_PRIVATE | MAP_ANONYMOUS, /*fd=*/-1, /*offset=*/0);
  CAPFS_CHECK(slab != MAP_FAILED, "mmap of size={}: errno={}", BufferPool::kSlabSize, errno);
  madvise(slab, BufferPool::kSlabSize, MADV_HUGEPAGE);
  ASAN_POISON_MEMORY_REGION(slab, BufferPool::kSlabSize);
  return static_cast<char*>(slab);
}

void unmap_slab(char* slab) {
  ASAN_UNPOISON_MEMORY_REGION(slab, BufferPool::kSlabSize);
  munmap(slab, BufferPool::kSlabSize);
}

}  // namespace

BufferPool& BufferPool::get_instance() {
  // Never destroyed, because static objects and detached threads may hold buffers.
  static BufferPool& pool = *new BufferPool;
  return pool;
}

BufferPool::~BufferPool() {
  for (const auto& [slab, free_slots] : slabs_) unmap_slab(slab);
}

std::shared_ptr<char> BufferPool::allocate_slot(size_t size) {
  CAPFS_CHECK(size <= kSlotSize, "size={} slot_size={}", size, kSlotSize);
  const std::lock_guard lock(mutex_);
  auto slab = std::ranges::find_if(slabs_, [](const auto& entry) { return !entry.second.empty(); });
  if (slab == slabs_.end()) {
    slab = slabs_.try_emplace(map_slab()).first;
    for (size_t index = kSlotsPerSlab; index > 0; --index) {
      slab->second.push_back(slab->first + ((index - 1) * kSlotSize));
    }
  }
  char* slot = slab->second.back();
  slab->second.pop_back();
  ASAN_UNPOISON_MEMORY_REGION(slot, size);
  return {slot, [this](char* released_slot) { release_slot(released_slot); }};
}

void BufferPool::release_slot(char* slot) {
  ASAN_POISON_MEMORY_REGION(slot, kSlotSize);
  const auto is_unused = [](const auto& entry) { return entry.second.size() == kSlotsPerSlab; };
  std::unique_lock lock(mutex_);
  const auto slab = std::prev(slabs_.upper_bound(slot));
  slab->second.push_back(slot);
  if (!is_unused(*slab) ||
      std::cmp_less_equal(std::ranges::count_if(slabs_, is_unused), kMaxUnusedSlabCount)) {
    return;
  }
  char* address = slab->first;
  slabs_.erase(slab);
  lock.unlock();
  unmap_slab(address);
}

void BufferPool::prefault_slots(size_t byte_count) {
  std::vector<std::shared_ptr<char>> slots(
      std::min(byte_count / kSlotSize, kMaxUnusedSlabCount * kSlotsPerSlab));
  for (std::shared_ptr<char>& slot : slots) {
    slot = allocate_slot(kSlotSize);
    std::fill_n(slot.get(), kSlotSize, 0);
  }
}

size_t BufferPool::get_mapped_bytes() const {
  const std::lock_guard lock(mutex_);
  return slabs_.size() * kSlabSize;
}

}  // namespace capfs
