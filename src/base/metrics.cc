#include "base/metrics.h"

#include <prometheus/text_serializer.h>

#include <algorithm>

namespace capfs {

Counter& Metrics::add_counter(const std::string& name, const std::string& help,
                              const Labels& labels) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(registry_).Add(labels);
}

Gauge& Metrics::add_gauge(const std::string& name, const std::string& help, const Labels& labels) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(registry_).Add(labels);
}

double Metrics::get_value(const std::string& name, const Labels& labels) const {
  double total = 0;
  for (const prometheus::MetricFamily& family : registry_.Collect()) {
    if (family.name != name) continue;
    for (const prometheus::ClientMetric& metric : family.metric) {
      Labels metric_labels;
      for (const auto& label : metric.label) metric_labels[label.name] = label.value;
      if (std::ranges::includes(metric_labels, labels)) {
        total += metric.counter.value + metric.gauge.value;
      }
    }
  }
  return total;
}

std::string Metrics::format_text() const {
  return prometheus::TextSerializer().Serialize(registry_.Collect());
}

}  // namespace capfs
