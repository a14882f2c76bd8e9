#include "ingest/event_mapper.h"

#include <charconv>
#include <ranges>

#include "ingest/level.h"
#include "ingest/name_table.h"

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

namespace {

constexpr FieldAlias make_kept_service(std::string_view name) { return {name, kServiceRole, {}, true, true}; }

// Within a role, an earlier alias wins. "\xff" is kPathSeparator.
constexpr auto kAliases = std::to_array<FieldAlias>({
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
constexpr NameTable kAliasTable(kAliases);
constexpr std::array<FieldAlias, 4> kCustomAliases = {
    {{{}, kTimestampRole}, {{}, kServiceRole}, {{}, kLevelRole}, {{}, kMessageRole}}};

// Under a name such as "time" or "date", a smaller number is a duration or a counter, and shorter text is a day.
constexpr int64_t kMinPlausibleEpochNs = 100'000'000'000'000'000;
constexpr size_t kDateLength = 10;

// A dot in `name` also matches a path separator.
bool matches_custom_name(std::string_view path, std::string_view name) {
  return !name.empty() && std::ranges::equal(path, name, [](char actual, char expected) {
    return actual == expected || (actual == kPathSeparator && expected == '.');
  });
}

[[gnu::noinline]] bool has_required_field(const FieldAlias& alias, const FieldList& event) {
  return std::ranges::any_of(event.fields, [&](const Field& field) {
    return std::ranges::any_of(alias.required_fields, [&](std::string_view name) {
      return !name.empty() && equals_ignoring_case(field.path, name);
    });
  });
}

// Between two spellings of one alias, lower case wins.
bool outranks_candidate(const Field& field, const FieldAlias& alias, const Field& best, const FieldAlias& best_alias) {
  return !best_alias.name.empty() && (&alias < &best_alias || (&alias == &best_alias && field.path > best.path));
}

bool has_expected_type(const Field& field, CoreRole role) {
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

std::optional<int64_t> parse_field_timestamp(const Field& field, const FieldAlias& alias, TimestampParser& parser) {
  const std::optional<int64_t> timestamp_ns = parser.parse_text(field.value);
  if (!timestamp_ns || alias.name.empty() || alias.name.ends_with("timestamp")) return timestamp_ns;
  const bool is_day = field.value.size() == kDateLength && parse_rfc3339(field.value);
  return *timestamp_ns < kMinPlausibleEpochNs || is_day ? std::nullopt : timestamp_ns;
}

// journald writes a message that has control characters as an array of bytes. Returns an empty string for any other
// `json_text`.
std::string_view decode_byte_array(std::string_view json_text, TextArena& arena) {
  if (!json_text.starts_with('[')) return {};
  std::string bytes;
  for (const char* next = json_text.data() + 1; next < json_text.end();) {
    uint8_t byte = 0;
    const auto [end, error] = std::from_chars(next, json_text.end(), byte);
    if (error != std::errc() || (*end != ',' && *end != ']')) return {};
    bytes += static_cast<char>(byte);
    next = end + 1;
  }
  return arena.store_text(repair_utf8(bytes));
}

// A consumed field is marked by a null path, which no decoded path has.
std::string_view consume_field(Field& field) {
  field.path = {};
  return field.value;
}

}  // namespace

EventMapper::EventMapper(const DecodeParameters& parameters, RowSink& sink)
    : sink_(sink),
      default_service_(parameters.default_service),
      custom_names_{parameters.timestamp_field, parameters.service_field, parameters.level_field,
                    parameters.message_field},
      has_custom_names_(std::ranges::any_of(custom_names_, [](std::string_view name) { return !name.empty(); })) {}

void EventMapper::add_event(FieldList& event, uint64_t line_number, std::string_view fallback_service) {
  if (has_custom_names_ || !add_canonical_event(event)) add_aliased_event(event, line_number, fallback_service);
}

bool EventMapper::add_canonical_event(FieldList& event) {
  const auto& [timestamp, service, level, message] = event.core_values;
  if (level.data() == nullptr || message.data() == nullptr || !is_valid_service(service)) return false;
  const std::optional<int64_t> timestamp_ns = timestamp_parser_.parse_text(timestamp);
  Row row{.service = service, .level = normalize_level(level), .message = message};
  if (!timestamp_ns || row.level.empty()) return false;
  if (!are_texts_equal(row.level, level)) event.add_field("level", level);
  event.rename_reserved_fields();
  row.fields = event.fields;
  sink_.add_row(row, timestamp_ns);
  return true;
}

void EventMapper::add_aliased_event(FieldList& event, uint64_t line_number, std::string_view fallback_service) {
  for (size_t role = 0; role < kNoRole; ++role) {
    if (event.core_values[role].data() != nullptr) event.add_field(kCoreNames[role], event.core_values[role]);
  }
  select_candidates(event);
  Row row;
  row.level = take_level();
  row.message = take_message(event);
  row.service = take_service(fallback_service);
  const std::optional<int64_t> timestamp_ns = take_timestamp(event, line_number);
  std::erase_if(event.fields, [](const Field& field) { return field.path.data() == nullptr; });
  event.rename_reserved_fields();
  row.fields = event.fields;
  sink_.add_row(row, timestamp_ns);
}

void EventMapper::add_text(std::string_view text, std::span<const Field> fields, std::string_view fallback_service) {
  Row row{.service = default_service_.empty() ? fallback_service : default_service_, .message = text, .fields = fields};
  sink_.add_row(row, std::nullopt);
}

void EventMapper::select_candidates(FieldList& event) {
  candidates_ = {};
  if (has_custom_names_) select_custom_candidates(event);
  // Searching for an alias's required fields reads the whole event, so a repeated key must not search again.
  std::array<bool, kNoRole> has_searched{};
  // Backwards, so that the core values, which were added last, win over their duplicates.
  for (Field& field : std::views::reverse(event.fields)) {
    const FieldAlias* alias = kAliasTable.find_entry(field.path);
    if (alias == nullptr) continue;
    Candidate& candidate = candidates_[alias->role];
    if (candidate.field != nullptr && !outranks_candidate(field, *alias, *candidate.field, *candidate.alias)) continue;
    if (!has_expected_type(field, alias->role) || (has_custom_names_ && find_custom_role(field) != kNoRole)) continue;
    if (!alias->required_fields[0].empty() && field.path != "PRIORITY" &&
        (std::exchange(has_searched[alias->role], true) || !has_required_field(*alias, event))) {
      continue;
    }
    candidate = {&field, alias};
  }
}

CoreRole EventMapper::find_custom_role(const Field& field) const {
  const auto is_match = [&](std::string_view name) { return matches_custom_name(field.path, name); };
  return static_cast<CoreRole>(std::ranges::find_if(custom_names_, is_match) - custom_names_.begin());
}

void EventMapper::select_custom_candidates(FieldList& event) {
  for (Field& field : event.fields) {
    const CoreRole role = find_custom_role(field);
    if (role != kNoRole && has_expected_type(field, role)) candidates_[role] = {&field, &kCustomAliases[role]};
  }
}

std::optional<int64_t> EventMapper::take_timestamp(FieldList& event, uint64_t line_number) {
  const Candidate& candidate = candidates_[kTimestampRole];
  if (candidate.field == nullptr) return std::nullopt;
  std::optional<int64_t> timestamp_ns = parse_field_timestamp(*candidate.field, *candidate.alias, timestamp_parser_);
  if (timestamp_ns) return consume_field(*candidate.field), timestamp_ns;
  for (Field& field : event.fields) {
    const FieldAlias* alias = kAliasTable.find_entry(field.path);
    if (alias == nullptr || alias->role != kTimestampRole || &field == candidate.field) continue;
    timestamp_ns = parse_field_timestamp(field, *alias, timestamp_parser_);
    if (!timestamp_ns) continue;
    consume_field(field);
    break;
  }
  sink_.add_warning(line_number, [&] {
    return fmt::format("unreadable timestamp \"{}\" in field \"{}\": it is kept as a field, and the line has {}",
                       repair_utf8(candidate.field->value.substr(0, 64)), repair_utf8(candidate.field->path),
                       timestamp_ns ? "the time of another field" : "its arrival time");
  });
  return timestamp_ns;
}

std::string_view EventMapper::take_service(std::string_view fallback_service) {
  const Candidate& candidate = candidates_[kServiceRole];
  if (candidate.field != nullptr && (!candidate.alias->is_inferred || default_service_.empty())) {
    return candidate.alias->is_kept ? candidate.field->value : consume_field(*candidate.field);
  }
  return default_service_.empty() ? fallback_service : default_service_;
}

std::string_view EventMapper::take_level() {
  if (Field* field = candidates_[kLevelRole].field) {
    bool is_consumed = false;
    const std::string_view level = FieldList::convert_level(*field, is_consumed);
    if (is_consumed) consume_field(*field);
    return level;
  }
  // Serilog omits its default level.
  const FieldAlias* time_alias = candidates_[kTimestampRole].alias;
  return time_alias != nullptr && time_alias->name == "@t" ? "info" : "";
}

std::string_view EventMapper::take_message(FieldList& event) {
  const Candidate& candidate = candidates_[kMessageRole];
  if (candidate.field == nullptr) {
    const size_t index = event.find_field("MESSAGE");
    return index < event.fields.size() ? decode_byte_array(event.fields[index].value, event.arena) : "";
  }
  std::string_view message = consume_field(*candidate.field);
  // Docker keeps the terminator of the container's line.
  if (candidate.alias->name == "log" && message.ends_with('\n')) {
    message.remove_suffix(message.ends_with("\r\n") ? 2 : 1);
  }
  return message;
}

}  // namespace wintrail
