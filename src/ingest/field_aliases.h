// The names under which loggers write an event's timestamp, service, level and message, and the tests of such fields
// that EventMapper and JsonLineEncoder share.
#pragma once

#include <absl/strings/ascii.h>

#include "ingest/field_list.h"
#include "ingest/name_table.h"
#include "ingest/row_sink.h"

namespace wintrail {

struct FieldAlias {
  std::string_view name;
  CoreRole role = kTimestampRole;
  // The name also has other meanings, so it counts only in an event that has one of these fields.
  std::array<std::string_view, 3> required_fields;
  // The field stays, because users query it under its own name.
  bool is_kept = false;
  // A service that is only inferred, and so yields to DecodeParameters::default_service.
  bool is_inferred = false;
};

constexpr FieldAlias make_kept_service(std::string_view name) { return {name, kServiceRole, {}, true, true}; }

// Within a role, an earlier alias wins. "\xff" is kPathSeparator.
inline constexpr auto kAliases = std::to_array<FieldAlias>({
    {"timestamp", kTimestampRole},
    {"@timestamp", kTimestampRole},
    {"@t", kTimestampRole},
    {"__realtime_timestamp", kTimestampRole},
    {"timereported", kTimestampRole},
    {"time", kTimestampRole},
    {"ts", kTimestampRole},
    {"_time", kTimestampRole},
    {"time_stamp", kTimestampRole},
    {"datetime", kTimestampRole},
    {"asctime", kTimestampRole},
    {"date", kTimestampRole},
    {"service", kServiceRole},
    {"service_name", kServiceRole},
    {"service.name", kServiceRole},
    {"service\xffname", kServiceRole},
    {"servicename", kServiceRole},
    {"service-name", kServiceRole},
    {"name", kServiceRole, {"v", "hostname", "pid"}, false, true},
    {"_systemd_unit", kServiceRole, {}, false, true},
    make_kept_service("app"),
    make_kept_service("application"),
    make_kept_service("app_name"),
    make_kept_service("appname"),
    make_kept_service("app-name"),
    make_kept_service("programname"),
    make_kept_service("syslog_identifier"),
    make_kept_service("container_name"),
    make_kept_service("kubernetes\xff"
                      "container_name"),
    {"level", kLevelRole},
    {"@l", kLevelRole},
    {"log.level", kLevelRole},
    {"log\xfflevel", kLevelRole},
    {"loglevel", kLevelRole},
    {"log_level", kLevelRole},
    {"levelname", kLevelRole},
    {"lvl", kLevelRole},
    {"severity", kLevelRole},
    {"severity_text", kLevelRole},
    {"severitytext", kLevelRole},
    {"level_name", kLevelRole},
    {"error_severity", kLevelRole, {"backend_type", "session_id"}},
    {"priority", kLevelRole, {"__realtime_timestamp", "_systemd_unit", "timereported"}},
    {"message", kMessageRole},
    {"msg", kMessageRole},
    {"@m", kMessageRole},
    {"@message", kMessageRole},
    {"_msg", kMessageRole},
    {"short_message", kMessageRole},
    {"event", kMessageRole},
    {"log", kMessageRole},
    {"@mt", kMessageRole},
});
inline constexpr NameTable kAliasTable(kAliases);

// Serilog omits its default level.
inline constexpr std::string_view kSerilogTimeName = "@t";

// False only if no alias has this `parent`, which ends in kPathSeparator.
inline bool may_be_alias_parent(std::string_view parent) {
  static constexpr uint64_t kSizeBits = [] {
    uint64_t bits = 0;
    for (const FieldAlias& alias : kAliases) bits |= uint64_t{1} << (alias.name.rfind(kPathSeparator) + 1);
    return bits;
  }();
  return parent.size() < 64 && ((kSizeBits >> parent.size()) & 1) != 0;
}

inline bool is_ambiguous_time_name(const FieldAlias& alias) {
  return !alias.name.empty() && !alias.name.ends_with("stamp");
}

// For the text of a valid timestamp. Every date has a separator or a letter among its first nine characters.
inline bool is_epoch_time(const Field& field) {
  return field.type == FieldType::kJson || std::ranges::all_of(field.value.substr(0, 9), absl::ascii_isdigit);
}

inline bool is_level_number(std::string_view text) {
  if (text.starts_with('-')) text.remove_prefix(1);
  return !text.empty() && absl::ascii_isdigit(text.front()) && absl::ascii_isdigit(text.back());
}

[[gnu::always_inline]] inline bool has_expected_type(const Field& field, CoreRole role) {
  const bool is_string = field.type == FieldType::kString;
  switch (role) {
    case kServiceRole:
      return is_string && is_valid_service(field.value);
    case kLevelRole:
      return is_string || is_number(field);
    case kMessageRole:
      return is_string;
    default:
      return true;
  }
}

inline bool is_generic_container_name(std::string_view name) {
  static constexpr auto kGenericNames = std::to_array<std::string_view>(
      {"app", "application", "container", "main", "server", "service", "user-container", "web", "worker"});
  return std::ranges::count(kGenericNames, name) > 0;
}

// Docker keeps the terminator of the container's line.
inline std::string_view strip_line_terminator(std::string_view message, const FieldAlias& alias) {
  if (alias.name == "log" && message.ends_with('\n')) message.remove_suffix(message.ends_with("\r\n") ? 2 : 1);
  return message;
}

}  // namespace wintrail
