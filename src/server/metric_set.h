// The samples of one Prometheus scrape. Components keep plain counters, which are copied here only when scraped.
#pragma once

#include <prometheus/histogram.h>
#include <prometheus/metric_family.h>

#include <string>
#include <vector>

#include "common/time.h"

namespace wintrail {

class DurationHistogram {
 public:
  void add_duration(Duration duration) { histogram_.Observe(convert_to_seconds(duration)); }
  prometheus::ClientMetric get_sample() const { return histogram_.Collect(); }

 private:
  // 0.05, 1, 1.2 and 2.5 seconds are the latency objectives of queries and inserts.
  prometheus::Histogram histogram_{{0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 1.2, 2.5, 5, 10, 30}};
};

class MetricSet {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  void add_counter(const std::string& name, const std::string& help, double value, Labels labels = {});
  void add_gauge(const std::string& name, const std::string& help, double value, Labels labels = {});
  void add_histogram(const std::string& name, const std::string& help, const DurationHistogram& histogram,
                     Labels labels);
  std::string format_text() const;

 private:
  void add_sample(const std::string& name, const std::string& help, prometheus::MetricType type,
                  prometheus::ClientMetric sample, Labels labels);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace wintrail
