#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <string_view>

namespace capfs {

// Compares without printing megabytes.
inline testing::AssertionResult has_same_bytes(std::string_view actual, std::string_view expected) {
  if (actual == expected) return testing::AssertionSuccess();
  return testing::AssertionFailure()
         << "size " << actual.size() << ", expected " << expected.size() << "; first difference at "
         << std::ranges::mismatch(actual, expected).in1 - actual.begin();
}

}  // namespace capfs
