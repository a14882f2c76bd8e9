#include "bench/senders.h"

#include <algorithm>
#include <cmath>

namespace wintrail::bench {
namespace {

// A direct sender flushes when its buffer reaches this size, like a logging library.
constexpr double kDirectBufferBytes = 1 << 20;
constexpr size_t kStormSenderCount = 200;

size_t round_line_count(double line_count) { return std::max<size_t>(std::llround(line_count), 1); }

size_t get_batch_line_count(const SenderOptions& options, double lines_per_second, double line_size) {
  if (options.batch_line_count > 0) return options.batch_line_count;
  if (options.batch_byte_count > 0) return round_line_count(options.batch_byte_count / line_size);
  const double line_count = lines_per_second * convert_to_seconds(options.batch_interval);
  return round_line_count(options.kind == ClientKind::kDirect ? std::min(line_count, kDirectBufferBytes / line_size)
                                                              : line_count);
}

}  // namespace

SenderOptions apply_client_defaults(SenderOptions options) {
  const auto set_defaults = [&options](uint32_t sender_count, uint64_t line_count, uint64_t byte_count) {
    if (options.sender_count == 0) options.sender_count = sender_count;
    if (options.batch_line_count > 0 || options.batch_byte_count > 0) return;
    options.batch_line_count = line_count;
    options.batch_byte_count = byte_count;
  };
  switch (options.kind) {
    case ClientKind::kAgents:
      set_defaults(4000, 0, 0);
      break;
    case ClientKind::kDirect:
      break;
    case ClientKind::kOneLine:
      set_defaults(60'000, 1, 0);
      break;
    case ClientKind::kLarge:
      set_defaults(16, 0, 10'000'000);
      break;
    case ClientKind::kShipper:
      set_defaults(1, 0, 1 << 20);
      break;
  }
  return options;
}

std::vector<SenderPlan> plan_senders(const SenderOptions& options, const Workload& workload) {
  const double line_size = workload.estimate_line_size();
  const WorkloadOptions& generator = workload.get_options();
  std::vector<SenderPlan> plans;
  const auto add_sender = [&](double traffic_share, std::optional<ServiceIndex> service) {
    const double rate = options.lines_per_second * traffic_share;
    plans.push_back(
        {rate, get_batch_line_count(options, rate, line_size), service, plans.size() + generator.generator_index});
  };
  if (options.kind == ClientKind::kDirect) {
    for (ServiceIndex service = 0; service < workload.get_storm_service(); ++service) {
      add_sender(workload.get_services()[service].traffic_share, service);
    }
    return plans;
  }
  const size_t sender_count = std::max<size_t>(options.sender_count / generator.generator_count, 1);
  while (plans.size() < sender_count) add_sender(workload.get_traffic_share() / sender_count, std::nullopt);
  return plans;
}

std::vector<SenderPlan> plan_storm_senders(double lines_per_second, const Workload& workload) {
  const double rate = lines_per_second / kStormSenderCount;
  const size_t line_count = get_batch_line_count({.kind = ClientKind::kDirect}, rate, workload.estimate_line_size());
  std::vector<SenderPlan> plans;
  while (plans.size() < kStormSenderCount)
    plans.push_back({rate, line_count, workload.get_storm_service(), plans.size()});
  return plans;
}

}  // namespace wintrail::bench
