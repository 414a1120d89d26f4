#pragma once

#include <algorithm>
#include <set>

#include "base/units.h"
#include "protocol/data.pb.h"

namespace capfs {

// Counts the clients that compete for this server in one direction, by TransferClass. Each derives
// its share of the servers from the count.
class ClientCounter {
 public:
  static constexpr Duration kPeriod = 500ms;
  static constexpr size_t kMaxClientCount = 4096;

  // Returns the distinct clients of the tag's class in this period or the previous one, whichever
  // had more. Returns 0 for a class that has no window.
  uint32_t record_request(const proto::TransferTag& tag, TimePoint now) {
    const bool is_short = tag.transfer_class() == proto::TRANSFER_CLASS_SHORT;
    if (!is_short && tag.transfer_class() != proto::TRANSFER_CLASS_BULK) return 0;
    Period& period = is_short ? short_period_ : bulk_period_;
    if (now >= period.end_time) {
      period = {.end_time = now + kPeriod,
                .previous_count = now < period.end_time + kPeriod ? period.client_ids.size() : 0};
    }
    if (period.client_ids.size() < kMaxClientCount) period.client_ids.insert(tag.client_id());
    return std::max(period.previous_count, period.client_ids.size());
  }

 private:
  struct Period {
    TimePoint end_time = TimePoint::min();
    size_t previous_count = 0;
    std::set<uint64_t> client_ids{};
  };

  Period short_period_;
  Period bulk_period_;
};

}  // namespace capfs
