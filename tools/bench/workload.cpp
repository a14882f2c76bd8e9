#include "bench/workload.h"

#include <algorithm>
#include <cmath>

#include "bench/clock.h"
#include "bench/requests.h"
#include "common/json_text.h"
#include "common/result.h"
#include "common/timestamp.h"

namespace wintrail::bench {
namespace {

constexpr int64_t kHourNs = 3600 * kSecondNs;
constexpr double kTraceIdFraction = 0.4;
constexpr size_t kPrefetchDistance = 2;
constexpr double kIncidentStackTraceFraction = 0.015;
constexpr double kIncidentWideEventFraction = 0.02;
// With each one's share of the traffic.
constexpr std::array<std::pair<LineShape, double>, 5> kIncidentShapes = {{{LineShape::kJson, 0.17},
                                                                          {LineShape::kContainer, 0.22},
                                                                          {LineShape::kLogfmt, 0.14},
                                                                          {LineShape::kStandard, 0.35},
                                                                          {LineShape::kRequest, 0.12}}};

RequestFormat get_request_format(LineShape shape) {
  if (shape == LineShape::kRequest) return RequestFormat::kFields;
  if (shape == LineShape::kJson) return RequestFormat::kJson;
  return shape == LineShape::kLogfmt ? RequestFormat::kLogfmt : RequestFormat::kNone;
}

LineShape draw_mixed_shape(Random& random) {
  const uint64_t percentile = random.draw_below(100);
  if (percentile < 60) return LineShape::kStandard;
  if (percentile < 92) return LineShape::kContainer;
  return percentile < 98 ? LineShape::kNested : LineShape::kStackTrace;
}

}  // namespace

Workload::Workload(WorkloadOptions options) : options_(std::move(options)) {
  if (options_.generator_index >= options_.generator_count || options_.generator_count > options_.service_count) {
    throw_failure(ErrorCode::kBadRequest,
                  "generator index {} must be below the generator count {}, at most {} services",
                  options_.generator_index, options_.generator_count, options_.service_count);
  }
  const bool is_incident = options_.shape == LineShape::kIncident;
  const auto get_weight = [this](uint32_t rank) { return std::pow(rank + 1.0, -options_.zipf_exponent); };
  double total_weight = 0;
  for (uint32_t rank = 0; rank < options_.service_count; ++rank) total_weight += get_weight(rank);

  // Giving each service to the least loaded generator balances them, and every generator computes the same result.
  std::vector<double> generator_shares(options_.generator_count);
  // Likewise for shapes. A random choice would let the few busiest services decide the mean size of a line.
  std::array<double, kIncidentShapes.size()> shape_fills{};
  for (uint32_t rank = 0; rank < options_.service_count; ++rank) {
    const auto least_loaded = std::ranges::min_element(generator_shares);
    const double share = get_weight(rank) / total_weight;
    *least_loaded += share;
    const size_t shape_index = std::ranges::min_element(shape_fills) - shape_fills.begin();
    shape_fills[shape_index] += share / kIncidentShapes[shape_index].second;
    if (least_loaded - generator_shares.begin() != options_.generator_index) continue;
    add_service(rank, share, is_incident ? kIncidentShapes[shape_index].first : options_.shape);
  }
  traffic_share_ = generator_shares[options_.generator_index];
  build_alias_table();
  add_service(options_.service_count, 0, is_incident ? LineShape::kStandard : options_.shape);
}

void Workload::add_service(uint32_t rank, double traffic_share, LineShape shape) {
  Random schema(options_.schema_seed, rank);
  const uint64_t schema_seed = schema.draw_bits();
  const std::string_view noun = rank == options_.service_count ? "storm" : draw_noun(schema);
  services_.push_back({.name = fmt::format("{}-{:05}-{}", options_.service_prefix, rank, noun),
                       .schema_seed = schema_seed,
                       .messages = MessageMix(schema_seed),
                       .host_count = 2 + (1600 / (rank + 8)),
                       .shape = shape == LineShape::kMixed ? draw_mixed_shape(schema) : shape,
                       .traffic_share = traffic_share});
}

// Walker's alias method, which makes a draw cost one cache miss.
void Workload::build_alias_table() {
  std::vector<double> heights;
  std::vector<ServiceIndex> underfull;
  std::vector<ServiceIndex> overfull;
  for (ServiceIndex index = 0; index < services_.size(); ++index) {
    heights.push_back(services_[index].traffic_share / traffic_share_ * services_.size());
    (heights.back() < 1 ? underfull : overfull).push_back(index);
    alias_table_.push_back({1, index});
  }
  while (!underfull.empty() && !overfull.empty()) {
    const ServiceIndex receiver = underfull.back();
    const ServiceIndex donor = overfull.back();
    underfull.pop_back();
    alias_table_[receiver] = {static_cast<float>(heights[receiver]), donor};
    heights[donor] -= 1 - heights[receiver];
    if (heights[donor] >= 1) continue;
    overfull.pop_back();
    underfull.push_back(donor);
  }
}

ServiceIndex Workload::draw_service(Random& random) const {
  const ServiceIndex index = random.draw_below(alias_table_.size());
  const AliasEntry entry = alias_table_[index];
  return __builtin_unpredictable(random.draw_fraction() < entry.probability) ? index : entry.alias;
}

double Workload::estimate_line_size() const {
  constexpr size_t kLineCount = 5000;
  return static_cast<double>(LineGenerator(*this, 0).take_batch({.line_count = kLineCount})->body.size()) / kLineCount;
}

std::optional<Batch> LineGenerator::take_batch(const BatchRequest& request) {
  Batch batch;
  batch.body.reserve(request.line_count * reserved_bytes_per_line_);
  batch.records.reserve(request.line_count);
  const double step_ns = static_cast<double>(request.end_ns - request.start_ns) / request.line_count;
  // Drawing all services first lets their cache misses overlap.
  std::vector<ServiceIndex> services(request.line_count + kPrefetchDistance);
  std::ranges::generate(services, [&] { return request.service ? *request.service : workload_.draw_service(random_); });
  for (size_t index = 0; index < request.line_count; ++index) {
    const auto* upcoming =
        reinterpret_cast<const char*>(&workload_.get_services()[services[index + kPrefetchDistance]]);
    for (size_t offset = 0; offset < sizeof(Workload::Service); offset += 64) __builtin_prefetch(upcoming + offset);
    const auto offset_ns = static_cast<int64_t>((index + random_.draw_fraction()) * step_ns);
    append_line(batch, services[index], (request.start_ns + offset_ns + draw_skew_ns()) / 1000 * 1000);
  }
  reserved_bytes_per_line_ = batch.body.size() / std::max<size_t>(request.line_count, 1) * 9 / 8;
  return batch;
}

int64_t LineGenerator::draw_skew_ns() {
  const WorkloadOptions& options = workload_.get_options();
  if (options.skew_fraction + options.late_fraction == 0) return 0;
  const double fraction = random_.draw_fraction();
  if (fraction < options.skew_fraction) return static_cast<int64_t>(random_.draw_below(8 * kHourNs)) - (6 * kHourNs);
  if (fraction >= options.skew_fraction + options.late_fraction) return 0;
  return -static_cast<int64_t>(random_.draw_below(300 * kSecondNs));
}

void LineGenerator::append_line(Batch& batch, ServiceIndex service_index, int64_t timestamp_ns) {
  const Workload::Service& service = workload_.get_services()[service_index];
  message_.clear();
  Level level = Level::kError;
  const double kind = workload_.get_options().shape == LineShape::kIncident ? random_.draw_fraction() : 0.5;
  const RequestFormat format = get_request_format(service.shape);
  std::optional<RequestLine> request;
  if (service.shape == LineShape::kStackTrace || kind < kIncidentStackTraceFraction) {
    append_stack_trace(message_, service.schema_seed, random_);
  } else if (format != RequestFormat::kNone) {
    request.emplace(service.schema_seed, random_).append_message(message_, format);
    level = request->get_level();
  } else {
    level = service.messages.append_message(message_, random_);
  }
  LineRecord& record = batch.records.emplace_back(describe_line(service_index, timestamp_ns, level, message_));
  if (request) record.request = request->get_facts(format);

  std::string& body = batch.body;
  body += R"({"timestamp":")";
  append_rfc3339(body, timestamp_ns);
  body.resize(body.size() - std::string_view("000Z").size());
  body.append(R"(Z","service":")").append(service.name).append(R"(","level":")");
  body.append(kLevelNames[static_cast<size_t>(level)]).append(R"(","host":")").append(service.name).append("-");
  const uint64_t host_seed = Random(service.schema_seed, random_.draw_below(service.host_count)).draw_bits();
  append_hex(body, host_seed, 5);
  record.host_class = (host_seed >> 16) % kHostClassCount;
  if (random_.draw_fraction() < kTraceIdFraction) {
    body += R"(","trace_id":")";
    append_hex(body, random_.draw_bits(), 16);
    append_hex(body, random_.draw_bits(), 16);
  }
  body += R"(","message":)";
  append_json_string(body, message_);
  if (request && format == RequestFormat::kFields) request->append_values(body, format);
  if (service.shape == LineShape::kContainer || service.shape == LineShape::kJson)
    append_container_fields(body, service.name, service.schema_seed, host_seed);
  if (service.shape == LineShape::kNested || kind > 1 - kIncidentWideEventFraction)
    append_event_fields(body, service.schema_seed, random_);
  body += "}\n";
}

}  // namespace wintrail::bench
