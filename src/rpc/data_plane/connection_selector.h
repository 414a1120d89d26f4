#pragma once

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/units.h"

namespace capfs {

// Spreads the bulk calls to one address over parallel connections. Each connection is encrypted by
// one thread and has one TCP window, and either can limit its rate.
class ConnectionSelector {
 public:
  static constexpr uint32_t kConnectionCount = 4;
  // Fewer bytes pass a connection in less time than a handshake takes.
  static constexpr uint32_t kMinBulkBytes = 256 * kKiB;

  enum class CallKind : uint8_t {
    kBulk,
    kShort,
    kControl,  // Sent on the connection of the pings, so it opens none of these.
  };

  // Returns a CallOptions::connection_index. It names a new connection only if each opened one has
  // kMinBulkBytes of unfinished calls, and then the one with the fewest calls.
  uint32_t select_connection() const {
    const auto opened_end = byte_counts_.begin() + max_used_index_ + 1;
    const auto least_loaded = std::min_element(byte_counts_.begin(), opened_end);
    if (*least_loaded < kMinBulkBytes) return least_loaded - byte_counts_.begin();
    return std::ranges::min_element(call_counts_) - call_counts_.begin();
  }

  // Selects among the connections that earlier calls have opened. Prefers one
  // without a kBulk call, whose chunk would have to pass first.
  uint32_t select_used_connection() const {
    const auto get_cost = [this](uint32_t index) {
      return std::pair(bulk_call_counts_.at(index), call_counts_.at(index));
    };
    return std::ranges::min(std::views::iota(0U, max_used_index_ + 1), {}, get_cost);
  }

  // True if each opened connection has a kBulk call.
  bool is_blocked_by_bulk() const { return bulk_call_counts_.at(select_used_connection()) > 0; }

  bool has_bulk_transfer() const { return std::ranges::max(byte_counts_) >= kMinBulkBytes; }

  // Call if the connections have closed.
  void forget_connections() { max_used_index_ = 0; }

  // Counts a call that transfers `byte_count` bytes on `connection_index`, until the result is
  // destroyed. The selector must outlive the result.
  [[nodiscard]] auto track_call(uint32_t connection_index, CallKind kind,
                                uint32_t byte_count = kMinBulkBytes) {
    const uint32_t bulk_count = kind == CallKind::kBulk ? 1 : 0;
    ++call_counts_.at(connection_index);
    bulk_call_counts_.at(connection_index) += bulk_count;
    byte_counts_.at(connection_index) += byte_count;
    if (kind != CallKind::kControl) max_used_index_ = std::max(max_used_index_, connection_index);
    return absl::Cleanup([this, connection_index, bulk_count, byte_count] {
      --call_counts_.at(connection_index);
      bulk_call_counts_.at(connection_index) -= bulk_count;
      byte_counts_.at(connection_index) -= byte_count;
    });
  }

  uint32_t count_calls() const { return std::reduce(call_counts_.begin(), call_counts_.end()); }

 private:
  std::array<uint32_t, kConnectionCount> call_counts_{};
  std::array<uint32_t, kConnectionCount> bulk_call_counts_{};
  std::array<uint64_t, kConnectionCount> byte_counts_{};
  uint32_t max_used_index_ = 0;
};

}  // namespace capfs
