#include "base/buffer.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/buffer_pool.h"

namespace capfs {
namespace {

TEST(BufferTest, SliceSharesAndRetainsTheStorage) {
  Buffer buffer = Buffer::copy_from("abcdef");
  const Buffer slice = buffer.slice(2, 3);
  EXPECT_EQ(slice.data(), buffer.data() + 2);
  EXPECT_TRUE(buffer.slice(6, 0).empty());
  buffer = {};
  EXPECT_EQ(slice.get_view(), "cde");
}

TEST(BufferTest, ConcatenateCopiesOnlySeveralParts) {
  const std::array parts{Buffer::copy_from("ab"), Buffer(), Buffer::copy_from("c")};
  EXPECT_EQ(Buffer::concatenate(parts).get_view(), "abc");
  EXPECT_EQ(Buffer::concatenate(std::span(parts).first(1)).data(), parts[0].data());
  EXPECT_TRUE(Buffer::concatenate({}).empty());
}

TEST(BufferPoolTest, SlotsAreDisjointAndUnusedSlabsAreUnmapped) {
  constexpr int kSlotCount = 160;
  BufferPool pool;
  std::vector<std::shared_ptr<char>> slots;
  for (int index = 0; index < kSlotCount; ++index) {
    slots.push_back(pool.allocate_slot(BufferPool::kSlotSize));
    std::memset(slots.back().get(), index, BufferPool::kSlotSize);
  }
  for (int index = 0; index < kSlotCount; ++index) {
    EXPECT_EQ(slots[index].get()[0], static_cast<char>(index));
    EXPECT_EQ(slots[index].get()[BufferPool::kSlotSize - 1], static_cast<char>(index));
  }
  const size_t peak_bytes = pool.get_mapped_bytes();
  for (std::shared_ptr<char>& slot : slots) {
    slot.reset();
    slot = pool.allocate_slot(kMiB);
  }
  EXPECT_EQ(pool.get_mapped_bytes(), peak_bytes);
  slots.clear();
  EXPECT_LT(pool.get_mapped_bytes(), peak_bytes);
  EXPECT_EQ(pool.get_mapped_bytes(), BufferPool::kMaxUnusedSlabCount * BufferPool::kSlabSize);
}

TEST(BufferPoolTest, PrefaultedSlotsAreResident) {
  constexpr size_t kSlotCount = 60;
  BufferPool pool;
  pool.prefault_slots(kSlotCount * BufferPool::kSlotSize);
  std::vector<std::shared_ptr<char>> slots(kSlotCount);
  for (std::shared_ptr<char>& slot : slots) {
    slot = pool.allocate_slot(kMiB);
    std::vector<unsigned char> residency(kMiB / getpagesize());
    ASSERT_EQ(mincore(slot.get(), kMiB, residency.data()), 0);
    EXPECT_EQ(std::ranges::count(residency, 0), 0);
  }
}

TEST(BufferDeathTest, SliceOutsideTheBufferAborts) {
  EXPECT_DEATH(Buffer::copy_from("abc").slice(2, SIZE_MAX), "offset=2");
}

}  // namespace
}  // namespace capfs
