#pragma once

#include <map>
#include <vector>

#include "protocol/quota.h"
#include "sim/checker/history.h"

namespace capfs::sim {

// Requires a cause for each kQuotaExceeded: the logged usage of the quota that the error names has
// reached a limit during the operation. If a shard did not answer, any earlier usage may have.
class QuotaRefusalChecker {
 public:
  using Shares = google::protobuf::RepeatedPtrField<proto::QuotaUsage>;

  // Call after each command of the shard.
  void record_shares(ShardId shard_id, Duration time, const Shares& shares);
  Result<void> check_refusals(const History& history) const;

 private:
  struct Version {
    Duration time;  // It lasts until that of the next one.
    proto::QuotaReport report;
  };

  // The shards are not read at one instant, so this adds their largest shares in the period.
  bool may_be_exhausted(QuotaId quota_id, bool needs_file, Duration begin, Duration end) const;

  std::map<ShardId, std::vector<Version>> versions_;
};

}  // namespace capfs::sim
