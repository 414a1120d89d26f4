#include "base/buffer.h"

#include <gtest/gtest.h>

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
  BufferPool pool;
  std::vector<std::shared_ptr<char>> slots;
  for (int index = 0; index < 64; ++index) {
    slots.push_back(pool.allocate_slot(BufferPool::kSlotSize));
    std::memset(slots.back().get(), index, BufferPool::kSlotSize);
  }
  for (int index = 0; index < 64; ++index) {
    EXPECT_EQ(slots[index].get()[0], index);
    EXPECT_EQ(slots[index].get()[BufferPool::kSlotSize - 1], index);
  }
  const size_t peak_bytes = pool.get_mapped_bytes();
  for (std::shared_ptr<char>& slot : slots) {
    slot.reset();
    slot = pool.allocate_slot(kMiB);
  }
  EXPECT_EQ(pool.get_mapped_bytes(), peak_bytes);
  slots.clear();
  EXPECT_EQ(pool.get_mapped_bytes(), BufferPool::kMaxUnusedSlabCount * BufferPool::kSlabSize);
}

TEST(BufferDeathTest, SliceOutsideTheBufferAborts) {
  EXPECT_DEATH(Buffer::copy_from("abc").slice(2, SIZE_MAX), "offset=2");
}

}  // namespace
}  // namespace capfs
