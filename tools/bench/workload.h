// Generated log lines: services with Zipf-distributed traffic, in several shapes.
#pragma once

#include <string>
#include <vector>

#include "bench/batch.h"
#include "bench/messages.h"

namespace wintrail::bench {

// kMixed gives each service one of the four shapes before it. kIncident gives each one of the small shapes, and makes
// a few percent of its lines wide events and stack traces.
enum class LineShape : uint8_t {
  kStandard,
  kContainer,
  kNested,
  kStackTrace,
  kMixed,
  kRequest,
  kJson,
  kLogfmt,
  kIncident
};

struct WorkloadOptions {
  LineShape shape = LineShape::kStandard;
  uint32_t service_count = 30'000;
  double zipf_exponent = 1.0;
  // The share of lines whose timestamp is up to six hours late or two hours ahead.
  double skew_fraction = 0;
  // The share of lines that are up to five minutes late.
  double late_fraction = 0;
  // Starts each service name. A random one keeps the lines of different runs and generators apart.
  std::string service_prefix;
  // Fixes the services and their log statements. The values in the lines come from each LineGenerator's seed.
  uint64_t schema_seed = 1;
  // Each service belongs to one generator, which therefore knows all of its lines.
  uint32_t generator_index = 0;
  uint32_t generator_count = 1;
};

// One generator's services, busiest first, followed by the storm service. Immutable.
class Workload {
 public:
  struct alignas(64) Service {
    std::string name;
    uint64_t schema_seed;
    MessageMix messages;
    uint32_t host_count;
    LineShape shape;
    // Of the traffic of all generators.
    double traffic_share;
  };

  explicit Workload(WorkloadOptions options);

  const WorkloadOptions& get_options() const { return options_; }
  const std::vector<Service>& get_services() const { return services_; }
  // This service has no share of the regular traffic.
  ServiceIndex get_storm_service() const { return services_.size() - 1; }
  double get_traffic_share() const { return traffic_share_; }
  ServiceIndex draw_service(Random& random) const;
  double estimate_line_size() const;

 private:
  struct AliasEntry {
    float probability;
    ServiceIndex alias;
  };

  void add_service(uint32_t rank, double traffic_share, LineShape shape);
  void build_alias_table();

  WorkloadOptions options_;
  std::vector<Service> services_;
  std::vector<AliasEntry> alias_table_;
  double traffic_share_ = 0;
};

// For one thread.
class LineGenerator final : public BatchSource {
 public:
  LineGenerator(const Workload& workload, uint64_t seed) : workload_(workload), random_(seed) {}

  std::optional<Batch> take_batch(const BatchRequest& request) override;

 private:
  void append_line(Batch& batch, ServiceIndex service_index, int64_t timestamp_ns);
  int64_t draw_skew_ns();

  const Workload& workload_;
  Random random_;
  std::string message_;
  size_t reserved_bytes_per_line_ = 256;
};

}  // namespace wintrail::bench
