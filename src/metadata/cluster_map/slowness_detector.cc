#include "metadata/cluster_map/slowness_detector.h"

#include <algorithm>

namespace capfs {
namespace {

constexpr Duration kThroughputWindow = 3s;
constexpr Duration kReportLifetime = 5s;
// One reporter may have a slow link to that server only.
constexpr int kMinReporterCount = 2;
constexpr double kMinRateRatio = 4;

}  // namespace

void SlownessDetector::record_transferred_bytes(TimePoint now, uint64_t transferred_bytes) {
  // The server has restarted.
  if (!transferred_bytes_.empty() && transferred_bytes < transferred_bytes_.back().value)
    *this = {};
  transferred_bytes_.push_back({now, transferred_bytes});
  while (transferred_bytes_.size() > 1 && now - transferred_bytes_[1].time >= kThroughputWindow) {
    transferred_bytes_.pop_front();
  }
}

void SlownessDetector::record_report(TimePoint now, const std::string& reporter_name,
                                     uint64_t quorum_rate) {
  std::erase_if(quorum_rates_,
                [&](const auto& entry) { return now - entry.second.time > kReportLifetime; });
  quorum_rates_[reporter_name] = {now, quorum_rate};
}

bool SlownessDetector::is_slow(TimePoint now) const {
  if (transferred_bytes_.empty()) return false;
  const Sample& first = transferred_bytes_.front();
  const Sample& last = transferred_bytes_.back();
  const std::chrono::duration<double> window = last.time - first.time;
  if (window < kThroughputWindow) return false;
  const double throughput = static_cast<double>(last.value - first.value) / window.count();
  return std::ranges::count_if(quorum_rates_, [&](const auto& entry) {
           return now - entry.second.time <= kReportLifetime &&
                  static_cast<double>(entry.second.value) > kMinRateRatio * throughput;
         }) >= kMinReporterCount;
}

}  // namespace capfs
