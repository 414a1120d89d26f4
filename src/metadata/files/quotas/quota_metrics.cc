#include "metadata/files/quotas/quota_metrics.h"

#include <array>

namespace capfs::files {
namespace {

struct Series {
  const char* name;
  const char* help;
  uint64_t (*get_value)(const proto::QuotaUsage&);
};

constexpr std::array kGauges{
    Series{"capfs_quota_used_bytes", "Stored bytes below the directory",
           [](const proto::QuotaUsage& quota) { return quota.used_bytes(); }},
    Series{"capfs_quota_max_bytes", "Limit of the stored bytes, or 0",
           [](const proto::QuotaUsage& quota) { return quota.limits().max_bytes(); }},
    Series{"capfs_quota_used_files", "Files and directories below the directory",
           [](const proto::QuotaUsage& quota) { return quota.file_count(); }},
    Series{"capfs_quota_max_files", "Limit of the files and directories, or 0",
           [](const proto::QuotaUsage& quota) { return quota.limits().max_file_count(); }},
};

}  // namespace

void QuotaMetrics::set_usage(const proto::QuotaReport& sums) {
  std::set<Metrics::Labels> stale_labels = std::exchange(exported_labels_, {});
  for (const proto::QuotaUsage& quota : sums.quotas()) {
    if (!quota.has_limits()) continue;
    const Metrics::Labels labels{{"path", quota.limits().path()},
                                 {"inode_id", std::to_string(quota.quota_id())}};
    for (const Series& series : kGauges) {
      metrics_.add_gauge(series.name, series.help, labels)
          .Set(static_cast<double>(series.get_value(quota)));
    }
    stale_labels.erase(labels);
    exported_labels_.insert(labels);
  }
  for (const Metrics::Labels& labels : stale_labels) {
    for (const Series& series : kGauges) metrics_.remove_gauge(series.name, series.help, labels);
  }
}

}  // namespace capfs::files
