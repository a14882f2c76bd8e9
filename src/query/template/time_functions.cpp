#include <absl/strings/numbers.h>
#include <absl/time/clock.h>
#include <re2/re2.h>

#include <filesystem>

#include "common/result.h"
#include "query/template/template_functions.h"
#include "query/template/time_layout.h"

namespace wintrail {
namespace {

using Call = TemplateCall;
using Value = TemplateValue;

constexpr std::string_view kZoneDirectory = "/usr/share/zoneinfo";

// As in Loki, an unknown zone is UTC. The name comes from a query, and Abseil would open any path and remember every
// name, so it gets only the names of zone files.
absl::TimeZone load_zone(const std::string& name) {
  static const re2::LazyRE2 kZoneName = {R"([\w+-]+(/[\w+-]+)*)"};
  thread_local std::pair<std::string, absl::TimeZone> last_zone;
  if (last_zone.first == name) return last_zone.second;
  last_zone = {name, absl::UTCTimeZone()};
  std::error_code error;
  if (RE2::FullMatch(name, *kZoneName) && is_regular_file(std::filesystem::path(kZoneDirectory) / name, error)) {
    absl::LoadTimeZone(name, &last_zone.second);
  }
  return last_zone.second;
}

// Text that does not parse gives Go's zero time.
Value parse_date(const Call& call, const std::string& text, absl::TimeZone zone) {
  return parse_time_layout(call.get_text(0), text, zone).value_or(TemplateTime{absl::UniversalEpoch()});
}

Value format_date(const Call& call) {
  const Value& value = call.arguments[1];
  const auto* time = std::get_if<TemplateTime>(&value);
  return format_time_layout(call.get_text(0),
                            {time != nullptr ? time->time : absl::FromUnixSeconds(call.get_integer(1))});
}

const TemplateTime& get_first_time(const Call& call) {
  if (const auto* time = std::get_if<TemplateTime>(call.arguments.data())) return *time;
  throw_failure(ErrorCode::kBadRequest, "expected a time, found {}", get_type_name(call.arguments[0]));
}

template <int64_t (*kConvert)(absl::Time)>
Value format_epoch_time(const Call& call) {
  return std::to_string(kConvert(get_first_time(call).time));
}

// The number of digits selects the unit.
Value parse_epoch_text(const Call& call) {
  const std::pair<size_t, absl::Duration> units[] = {{5, absl::Hours(24)},
                                                     {10, absl::Seconds(1)},
                                                     {13, absl::Milliseconds(1)},
                                                     {16, absl::Microseconds(1)},
                                                     {19, absl::Nanoseconds(1)}};
  const std::string& text = call.get_text(0);
  for (int64_t count = 0; const auto& [digit_count, unit] : units) {
    if (text.size() == digit_count && absl::SimpleAtoi(text, &count))
      return TemplateTime{absl::UnixEpoch() + count * unit};
  }
  throw_failure(ErrorCode::kBadRequest, "expected a Unix time of 5, 10, 13, 16 or 19 digits, found '{}'", text);
}

Value get_line_time(const Call& call) {
  return TemplateTime{.time = absl::FromUnixNanos(call.line.get_timestamp_ns()),
                      .prints_rfc3339 = call.line.get_dialect() == logql::Dialect::kNative};
}

constexpr TemplateFunction kFunctions[] = {
    {"__timestamp__", 0, 0, get_line_time},
    {"now", 0, 0, [](const Call&) -> Value { return TemplateTime{absl::Now()}; }},
    {".Format", 2, 2,
     [](const Call& call) -> Value { return format_time_layout(call.get_text(1), get_first_time(call)); }},
    {"date", 2, 2, format_date},
    {"toDate", 2, 2, [](const Call& call) { return parse_date(call, call.get_text(1), absl::UTCTimeZone()); }},
    {"toDateInZone", 3, 3,
     [](const Call& call) { return parse_date(call, call.get_text(2), load_zone(call.get_text(1))); }},
    {"unixEpoch", 1, 1, format_epoch_time<absl::ToUnixSeconds>},
    {"unixEpochMillis", 1, 1, format_epoch_time<absl::ToUnixMillis>},
    {"unixEpochNanos", 1, 1, format_epoch_time<absl::ToUnixNanos>},
    {"unixToTime", 1, 1, parse_epoch_text},
};

}  // namespace

std::span<const TemplateFunction> list_time_functions() { return kFunctions; }

}  // namespace wintrail
