#pragma once

#include <set>

#include "base/metrics.h"
#include "protocol/quota.pb.h"

namespace capfs::files {

// The gauges of the usage and the limits of each quota. `metrics` must outlive them.
class QuotaMetrics {
 public:
  explicit QuotaMetrics(Metrics& metrics) : metrics_(metrics) {}
  QuotaMetrics(const QuotaMetrics&) = delete;
  QuotaMetrics& operator=(const QuotaMetrics&) = delete;
  ~QuotaMetrics() { set_usage({}); }

  // Removes the series of the quotas that `sums` does not have.
  void set_usage(const proto::QuotaReport& sums);

 private:
  Metrics& metrics_;
  std::set<Metrics::Labels> exported_labels_;
};

}  // namespace capfs::files
