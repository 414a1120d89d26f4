#include "base/metrics.h"

#include <prometheus/text_serializer.h>

#include <algorithm>

#include "base/text.h"

namespace capfs {
namespace {

// Prometheus rejects a whole scrape if one label is not valid UTF-8.
Metrics::Labels escape_labels(Metrics::Labels labels) {
  for (auto& [name, value] : labels) value = escape_bytes(value);
  return labels;
}

}  // namespace

Counter& Metrics::add_counter(const std::string& name, const std::string& help,
                              const Labels& labels) {
  auto& family = prometheus::BuildCounter().Name(name).Help(help).Register(registry_);
  return family.Add(escape_labels(labels));
}

Gauge& Metrics::add_gauge(const std::string& name, const std::string& help, const Labels& labels) {
  auto& family = prometheus::BuildGauge().Name(name).Help(help).Register(registry_);
  return family.Add(escape_labels(labels));
}

void Metrics::remove_gauge(const std::string& name, const std::string& help, const Labels& labels) {
  auto& family = prometheus::BuildGauge().Name(name).Help(help).Register(registry_);
  family.Remove(&family.Add(escape_labels(labels)));
}

Histogram& Metrics::add_histogram(const std::string& name, const std::string& help,
                                  const std::vector<double>& bucket_bounds, const Labels& labels) {
  auto& family = prometheus::BuildHistogram().Name(name).Help(help).Register(registry_);
  return family.Add(escape_labels(labels), bucket_bounds);
}

double Metrics::get_value(const std::string& name, const Labels& labels) const {
  const Labels escaped_labels = escape_labels(labels);
  double total = 0;
  for (const prometheus::MetricFamily& family : registry_.Collect()) {
    if (family.name != name) continue;
    for (const prometheus::ClientMetric& metric : family.metric) {
      Labels metric_labels;
      for (const auto& label : metric.label) metric_labels[label.name] = label.value;
      if (std::ranges::includes(metric_labels, escaped_labels)) {
        total += metric.counter.value + metric.gauge.value + metric.histogram.sample_sum;
      }
    }
  }
  return total;
}

std::string Metrics::format_text() const {
  return prometheus::TextSerializer().Serialize(registry_.Collect());
}

}  // namespace capfs
