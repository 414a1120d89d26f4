#include "base/buffer.h"

#include <gtest/gtest.h>

#include <array>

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

TEST(BufferDeathTest, SliceOutsideTheBufferAborts) {
  EXPECT_DEATH(Buffer::copy_from("abc").slice(2, SIZE_MAX), "offset=2");
}

}  // namespace
}  // namespace capfs
