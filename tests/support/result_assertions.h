#pragma once

#include <gtest/gtest.h>

#include "base/result.h"

namespace capfs {

template <typename T>
testing::AssertionResult is_ok(const Result<T>& result) {
  if (result) return testing::AssertionSuccess();
  return testing::AssertionFailure() << result.error().format();
}

template <typename T>
testing::AssertionResult has_error_code(const Result<T>& result, ErrorCode expected_code) {
  if (has_error(result, expected_code)) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "expected error code " << static_cast<int>(expected_code)
                                     << ", got " << (result ? "success" : result.error().format());
}

}  // namespace capfs

#define ASSERT_OK(result) ASSERT_TRUE(::capfs::is_ok(result))
#define EXPECT_OK(result) EXPECT_TRUE(::capfs::is_ok(result))
#define EXPECT_ERROR(result, code) EXPECT_TRUE(::capfs::has_error_code(result, code))
