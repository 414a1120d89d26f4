#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <map>
#include <string>
#include <vector>

namespace capfs {

using Counter = prometheus::Counter;
using Gauge = prometheus::Gauge;
using Histogram = prometheus::Histogram;

// The metrics of one process. Thread-safe. The same name and labels return the same object, which
// lives as long as the registry. Label values may be arbitrary bytes: they pass escape_bytes().
class Metrics {
 public:
  using Labels = std::map<std::string, std::string>;

  Counter& add_counter(const std::string& name, const std::string& help, const Labels& labels = {});
  Gauge& add_gauge(const std::string& name, const std::string& help, const Labels& labels = {});
  // Destroys the gauge that add_gauge() returns for these arguments.
  void remove_gauge(const std::string& name, const std::string& help, const Labels& labels);
  // `bucket_bounds` are the ascending upper bounds, without infinity.
  Histogram& add_histogram(const std::string& name, const std::string& help,
                           const std::vector<double>& bucket_bounds, const Labels& labels = {});

  // Returns the sum of the series of `name` that have all of `labels`, or 0 if there is none. The
  // value of a histogram is the sum of its observations.
  double get_value(const std::string& name, const Labels& labels = {}) const;
  // Returns the Prometheus text format.
  std::string format_text() const;

 private:
  prometheus::Registry registry_;
};

}  // namespace capfs
