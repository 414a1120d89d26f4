#pragma once

#include <unistd.h>

#include <array>
#include <cstdint>
#include <optional>

namespace capfs {

// The result of cachestat(2), which Debian 12's headers lack.
struct PageCounts {
  uint64_t cached_count, dirty_count, write_back_count, evicted_count, recently_evicted_count;
};

// A `size` of 0 extends to the end of the file. Sets errno on failure.
inline std::optional<PageCounts> read_page_counts(int descriptor, uint64_t offset, uint64_t size) {
  constexpr long kCacheStatisticsCall = 451;
  const std::array range{offset, size};
  PageCounts pages{};
  if (syscall(kCacheStatisticsCall, descriptor, range.data(), &pages, /*flags=*/0) != 0)
    return std::nullopt;
  return pages;
}

}  // namespace capfs
