#include "server/query_parameters.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/timestamp.h"
#include "common/units.h"
#include "http/url.h"
#include "query/logql/literals.h"
#include "query/logql/parser.h"
#include "server/parameters.h"
#include "server/positions.h"
#include "server/responses.h"

namespace wintrail {
namespace {

// Room for a percent-encoded query of the maximum length.
constexpr size_t kMaxFormBytes = 4 * logql::kMaxQueryBytes;

}  // namespace

void add_form_parameters(HttpRequest& request) {
  if (request.body.size() > kMaxFormBytes) {
    throw_failure(ErrorCode::kTooLarge, "the form is longer than {} bytes", kMaxFormBytes);
  }
  std::ranges::move(parse_query_string(request.body), std::back_inserter(request.parameters));
}

void add_query_route(Routes& routes, std::string path_pattern, QueryGateway& gateway, QueryHandler handler) {
  routes.push_back({{"GET", "POST"},
                    std::move(path_pattern),
                    Right::kQuery,
                    [&gateway, handler = std::move(handler)](HttpRequest request) {
                      add_form_parameters(request);
                      return handler(gateway, std::move(request));
                    },
                    /*is_tenant_scoped=*/true});
}

Duration get_step_offset(int64_t time_ns, Duration step) {
  const Duration remainder = Duration(time_ns) % step;
  return remainder < 0s ? remainder + step : remainder;
}

std::optional<std::string_view> QueryParameters::find_text(std::string_view name) const {
  const std::optional<std::string_view> text = request_.find_parameter(name);
  return text && !text->empty() ? text : std::nullopt;
}

std::optional<int64_t> QueryParameters::find_time_ns(std::string_view name) const {
  const std::optional<std::string_view> text = find_text(name);
  if (!text) return std::nullopt;
  if (const std::optional<int64_t> time_ns = parse_timestamp(*text)) return time_ns;
  // The + of a zone offset that was not percent-encoded arrives as a space.
  std::string repaired(*text);
  if (const size_t space = repaired.rfind(' '); space != std::string::npos) repaired[space] = '+';
  if (const std::optional<int64_t> time_ns = parse_rfc3339(repaired)) return time_ns;
  throw_failure(ErrorCode::kBadRequest,
                "invalid {} \"{}\": expected RFC 3339 or Unix nanoseconds, between the years 1678 and 2262", name,
                *text);
}

std::optional<Duration> QueryParameters::find_duration(std::string_view name) const {
  const std::optional<std::string_view> text = find_text(name);
  if (!text) return std::nullopt;
  if (const auto duration = try_parse_duration(std::string(*text) + (logql::parse_number(*text) ? "s" : ""))) {
    return duration;
  }
  throw_failure(ErrorCode::kBadRequest, "invalid {} \"{}\": expected a duration such as 30s, or seconds", name, *text);
}

uint32_t QueryParameters::get_limit(std::string_view name, uint32_t default_value) const {
  const std::optional<std::string_view> text = find_text(name);
  const uint64_t limit = text ? parse_unsigned(name, *text, kMaxLineLimit) : default_value;
  if (limit == 0 && default_value != 0) throw_failure(ErrorCode::kBadRequest, "{} must be at least 1", name);
  return static_cast<uint32_t>(limit);
}

std::string QueryParameters::get_query() const {
  if (!find_text("query"))
    throw_failure(ErrorCode::kBadRequest, "the parameter query is missing; {{}} selects all lines");
  return get_optional_query();
}

std::string QueryParameters::get_optional_query() const { return std::string(find_text("query").value_or("{}")); }

std::string QueryParameters::get_path_label_name() const {
  const std::string_view parent = std::string_view(request_.path).substr(0, request_.path.rfind('/'));
  return logql::sanitize_label_name(parent.substr(parent.rfind('/') + 1));
}

int64_t QueryParameters::get_end_ns() const { return find_time_ns("end").value_or(now_ns_); }

int64_t QueryParameters::get_start_ns() const {
  if (const std::optional<int64_t> start_ns = find_time_ns("start")) return *start_ns;
  int64_t start_ns = 0;
  const int64_t end_ns = dialect_ == logql::Dialect::kLoki ? std::min(get_end_ns(), now_ns_) : get_end_ns();
  const bool overflows = __builtin_sub_overflow(end_ns, find_duration("since").value_or(1h).count(), &start_ns);
  return overflows ? INT64_MIN : start_ns;
}

TimeRange QueryParameters::get_time_range() const {
  const int64_t start_ns = get_start_ns();
  const int64_t end_ns = find_time_ns("end").value_or(now_ns_ + kClockSkewAllowance.count());
  if (end_ns < start_ns) {
    throw_failure(ErrorCode::kBadRequest, "end {} is before start {}", format_rfc3339(end_ns),
                  format_rfc3339(start_ns));
  }
  // No later end could include the largest timestamp.
  if (end_ns == INT64_MAX) return {start_ns, end_ns};
  return end_ns == start_ns ? TimeRange{1, 0} : TimeRange{start_ns, end_ns - 1};
}

TimeRange QueryParameters::get_label_time_range() const {
  const TimeRange range = get_time_range();
  if (dialect_ != logql::Dialect::kLoki) return range;
  const int64_t start_ns = get_start_ns();
  const int64_t end_ns = find_time_ns("end").value_or(range.max_ns);
  const __int128_t min_ns = __int128_t{start_ns} - get_step_offset(start_ns, 1ms).count();
  const __int128_t max_ns = __int128_t{end_ns} + (1ms - 1ns - get_step_offset(end_ns, 1ms)).count();
  return {static_cast<int64_t>(std::max<__int128_t>(min_ns, INT64_MIN)),
          static_cast<int64_t>(std::min<__int128_t>(max_ns, INT64_MAX))};
}

Duration QueryParameters::get_lookahead() const {
  return find_text("end") || find_text("time") ? 0s : kClockSkewAllowance;
}

std::optional<bool> QueryParameters::find_is_forward() const {
  const std::optional<std::string_view> text = find_text("direction");
  if (!text) return std::nullopt;
  const std::string direction = absl::AsciiStrToLower(std::string(*text));
  if (direction != "forward" && direction != "backward") {
    throw_failure(ErrorCode::kBadRequest, "invalid direction \"{}\": expected forward or backward", *text);
  }
  return direction == "forward";
}

ReadOptions QueryParameters::get_read_options() const {
  ReadOptions options{.is_local = get_boolean_parameter(request_, "local"),
                      .allows_stale = get_boolean_parameter(request_, "allow_stale"),
                      .allows_partial = get_boolean_parameter(request_, "allow_partial"),
                      .tenant = request_.tenant,
                      .client_host_hash = request_.client_host_hash};
  if (const auto positions = find_text("min_positions")) options.min_positions = parse_positions(*positions);
  if (const auto shard = find_text("shard")) options.shard = ShardId(parse_unsigned("shard", *shard, UINT32_MAX));
  if (options.is_local && !options.shard) throw_failure(ErrorCode::kBadRequest, "local=true needs the parameter shard");
  return options;
}

}  // namespace wintrail
