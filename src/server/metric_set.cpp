#include "server/metric_set.h"

#include <prometheus/text_serializer.h>

#include <algorithm>

namespace wintrail {

void MetricSet::add_counter(const std::string& name, const std::string& help, double value, Labels labels) {
  add_sample(name, help, prometheus::MetricType::Counter, {.counter = {value}}, std::move(labels));
}

void MetricSet::add_gauge(const std::string& name, const std::string& help, double value, Labels labels) {
  add_sample(name, help, prometheus::MetricType::Gauge, {.gauge = {value}}, std::move(labels));
}

void MetricSet::add_histogram(const std::string& name, const std::string& help, const DurationHistogram& histogram,
                              Labels labels) {
  add_sample(name, help, prometheus::MetricType::Histogram, histogram.get_sample(), std::move(labels));
}

void MetricSet::add_sample(const std::string& name, const std::string& help, prometheus::MetricType type,
                           prometheus::ClientMetric sample, Labels labels) {
  auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
  if (family == families_.end()) family = families_.insert(family, {.name = name, .help = help, .type = type});
  sample.label = std::move(labels);
  family->metric.push_back(std::move(sample));
}

std::string MetricSet::format_text() const { return prometheus::TextSerializer().Serialize(families_); }

}  // namespace wintrail
