#pragma once

#include <algorithm>

#include "base/metrics.h"

namespace capfs {

// Bounds a prefetcher's waste by its success. Each prefetched item costs one unit of credit, so
// the count of items is at most initial_credit + hit_reward * hits + miss_reward * misses, plus
// those of the requests in flight.
class PrefetchBudget {
 public:
  struct Parameters {
    double initial_credit = 0;
    // From here on, the prefetcher needs no sign of locality.
    double confident_credit = 0;
    double max_credit = 0;
    // The inverse of the lowest hit rate that is worth the cost.
    double hit_reward = 0;
    // Lets a prefetcher that has stopped notice a change of the workload.
    double miss_reward = 0;
  };

  explicit PrefetchBudget(const Parameters& parameters)
      : parameters_(parameters), credit_(parameters.initial_credit) {}

  bool can_prefetch(bool has_locality) const {
    return credit_ > 0 && (has_locality || credit_ >= parameters_.confident_credit);
  }
  // True if the prefetches so far have cost more than they saved.
  bool has_deficit() const { return get_deficit() > 0; }
  double get_deficit() const { return parameters_.initial_credit - credit_; }
  void charge_items(size_t item_count) { credit_ -= static_cast<double>(item_count); }
  void record_hit() {
    credit_ = std::min(credit_ + parameters_.hit_reward, parameters_.max_credit);
  }
  // Misses alone never make the prefetcher confident.
  void record_miss() {
    if (credit_ < parameters_.initial_credit) credit_ += parameters_.miss_reward;
  }

 private:
  Parameters parameters_;
  double credit_;
};

inline Counter& add_prefetch_counter(Metrics& metrics, const std::string& kind) {
  return metrics.add_counter("capfs_client_prefetched_siblings_total",
                             "Inodes whose capability or data was fetched before any use",
                             {{"kind", kind}});
}

inline Counter& add_prefetch_hit_counter(Metrics& metrics, const std::string& kind) {
  return metrics.add_counter("capfs_client_used_siblings_total",
                             "Inodes whose prefetched capability or data was used",
                             {{"kind", kind}});
}

}  // namespace capfs
