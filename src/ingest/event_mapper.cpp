#include "ingest/event_mapper.h"

#include <charconv>
#include <ranges>

#include "ingest/field_aliases.h"
#include "ingest/level.h"
#include "ingest/level_detection.h"
#include "part/collected_line.h"

namespace wintrail {

namespace {

constexpr std::array<FieldAlias, 4> kCustomAliases = {
    {{{}, kTimestampRole}, {{}, kServiceRole}, {{}, kLevelRole}, {{}, kMessageRole}}};

// Under a name such as "time" or "date", a bare day or a time before March 1973 is other data. So is a number that is
// not between 2000 and a year from now: 250000000 is far more often a duration in nanoseconds than a second in 1977.
constexpr size_t kDateLength = 10;
constexpr int64_t kMinPlausibleEpochNs = 946'684'800'000'000'000;
constexpr int64_t kYearNs = int64_t{366} * 86'400'000'000'000;
// Only the members of a large `service` object exceed it, and their labels do not depend on the renaming.
constexpr size_t kMaxDottedKeyCount = 32;
constexpr size_t kMaxRenamedKeyCount = 64;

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

// Charts give the main container of many unrelated pods one name, and then name the application in a label of the pod.
// Changing these lists would move the rows of a retry to other shards.
std::string_view find_container_service(std::string_view container_name, const FieldList& event) {
  // Fluent Bit and Fluentd, and then Vector. Fluentd replaces the dots of a label's name.
  constexpr auto kLabelParents =
      std::to_array<std::string_view>({"kubernetes\xfflabels\xff", "kubernetes\xffpod_labels\xff"});
  constexpr auto kLabels =
      std::to_array<std::string_view>({"app", "app.kubernetes.io/name", "app_kubernetes_io/name", "k8s-app"});
  if (!is_generic_container_name(container_name)) return container_name;
  std::string_view service = container_name;
  const auto* best_label = kLabels.end();
  for (const Field& field : event.fields) {
    for (const std::string_view parent : kLabelParents) {
      if (!field.path.starts_with(parent) || !has_expected_type(field, kServiceRole)) continue;
      const auto* label = std::find(kLabels.begin(), best_label, field.path.substr(parent.size()));
      if (std::exchange(best_label, label) != label) service = field.value;
    }
  }
  return service;
}

// Without --all, journalctl writes null for a value of 4,096 bytes or more.
void warn_about_omitted_message(const FieldList& event, uint64_t line_number, RowSink& sink) {
  const size_t index = event.find_field("MESSAGE");
  if (index == event.fields.size() || event.fields[index].type != FieldType::kJson ||
      event.fields[index].value != "null")
    return;
  sink.add_warning(line_number, [] { return "MESSAGE is null: run journalctl with --all, or it omits long messages"; });
}

}  // namespace

std::string_view find_level_name(std::string_view level_text, std::span<const Field> fields) {
  if (!is_level_number(level_text)) return {};
  const FieldAlias* best_alias = nullptr;
  std::string_view best_level;
  for (const Field& field : fields) {
    const FieldAlias* alias = kAliasTable.find_entry(field.path);
    if (alias == nullptr || (best_alias != nullptr && alias >= best_alias) || alias->role != kLevelRole ||
        !alias->required_fields[0].empty() || field.type != FieldType::kString || is_level_number(field.value)) {
      continue;
    }
    std::string_view level = normalize_level(field.value);
    // A custom level of Python or Monolog.
    if (level.empty() && alias->name.ends_with("name") && field.value.size() <= kMaxLevelBytes) level = field.value;
    if (level.empty()) continue;
    best_alias = alias;
    best_level = level;
  }
  return best_level;
}

EventMapper::EventMapper(const InsertRequest& request, RowSink& sink)
    : sink_(sink),
      default_service_(request.parameters.default_service),
      custom_names_{request.parameters.timestamp_field, request.parameters.service_field,
                    request.parameters.level_field, request.parameters.message_field},
      has_custom_names_(std::ranges::any_of(custom_names_, [](std::string_view name) { return !name.empty(); })),
      names_containers_by_pod_label_(request.names_containers_by_pod_label),
      detects_wrapped_levels_(request.format_version >= 4) {
  if (request.format_version >= kEventMarkerFormatVersion) marker_writer_.emplace();
}

void EventMapper::add_event(FieldList& event, uint64_t line_number, std::string_view fallback_service,
                            size_t added_field_count) {
  written_keys_ = {};
  time_text_ = {};
  renamed_keys_.clear();
  for (const Field& field : std::span(event.fields).last(added_field_count)) renamed_keys_.push_back({field.path, {}});
  if (has_custom_names_ || !add_canonical_event(event)) add_aliased_event(event, line_number, fallback_service);
}

bool EventMapper::add_canonical_event(FieldList& event) {
  const auto& [timestamp, service, level, message] = event.core_values;
  if (level.data() == nullptr || message.empty() || !is_valid_service(service) || is_level_number(level)) return false;
  const std::optional<int64_t> timestamp_ns = parse_timestamp_text(timestamp);
  Row row{.service = service, .level = normalize_level(level), .message = message};
  if (!timestamp_ns || row.level.empty()) return false;
  written_keys_.paths = kCoreNames;
  time_text_ = timestamp;
  if (!are_texts_equal(row.level, level)) {
    event.add_field("level", level);
    written_keys_.paths[kLevelRole] = {};
  }
  rename_reserved_fields(event, kCoreNames[kLevelRole], level);
  add_marked_row(event, row, timestamp_ns);
  return true;
}

void EventMapper::add_aliased_event(FieldList& event, uint64_t line_number, std::string_view fallback_service) {
  for (size_t role = 0; role < kNoRole; ++role) {
    if (event.core_values[role].data() != nullptr) event.add_field(kCoreNames[role], event.core_values[role]);
  }
  select_candidates(event);
  const Field level_field = candidates_[kLevelRole].field != nullptr ? *candidates_[kLevelRole].field : Field();
  Row row;
  row.level = take_level(event);
  row.message = take_message(event);
  if (row.message.empty()) warn_about_omitted_message(event, line_number, sink_);
  const bool detects_level = detects_wrapped_levels_ && row.level.empty() && candidates_[kLevelRole].field == nullptr &&
                             is_collected_line(event);
  if (detects_level) row.level = normalize_level(detect_line_level(row.message));
  row.service = take_service(event, fallback_service);
  const std::optional<int64_t> timestamp_ns = take_timestamp(event, line_number);
  std::erase_if(event.fields, [](const Field& field) { return field.path.data() == nullptr; });
  rename_reserved_fields(event, level_field.path, level_field.value);
  // Under LabelRules::kPrevious, the line of an event with an empty message is empty, and not its fields.
  if (row.message.empty() && candidates_[kMessageRole].field != nullptr) event.add_field("message", "");
  // A detected level is marked likewise, so that it does not hide a `level` that a query parses from the message.
  if (detects_level && !row.level.empty()) event.add_field("level", "");
  add_marked_row(event, row, timestamp_ns);
}

// A consumed field is marked by a null path, which no decoded path has.
std::string_view EventMapper::consume_member(Field& field, CoreRole role) {
  written_keys_.paths[role] = std::exchange(field.path, {});
  if (role == kTimestampRole) time_text_ = field.value;
  return field.value;
}

void EventMapper::rename_reserved_fields(FieldList& event, std::string_view level_path, std::string_view level_text) {
  if (std::ranges::none_of(event.fields, has_core_first_key, &Field::path)) return;
  written_paths_.clear();
  for (const Field& field : event.fields) {
    const bool is_level = field.value.data() == level_text.data() && field.path == kCoreNames[kLevelRole];
    written_paths_.push_back(is_level ? level_path : field.path);
  }
  event.rename_reserved_fields();
  for (size_t index = 0; index < written_paths_.size(); ++index) {
    const std::string_view path = event.fields[index].path;
    const std::string_view written_path = written_paths_[index];
    const std::string_view key = path.substr(0, path.find(kPathSeparator));
    if (path.data() == written_path.data() || path == written_path ||
        renamed_keys_.size() >= (key.starts_with("service.") ? kMaxDottedKeyCount : kMaxRenamedKeyCount) ||
        std::ranges::count(renamed_keys_, key, &RenamedKey<std::string_view>::stored_key) > 0) {
      continue;
    }
    renamed_keys_.push_back({key, written_path.substr(0, written_path.size() - (path.size() - key.size()))});
  }
}

void EventMapper::add_marked_row(FieldList& event, Row& row, std::optional<int64_t> timestamp_ns) {
  if (marker_writer_) {
    written_keys_.renamed_keys = renamed_keys_;
    // The marker does not count towards FieldList::kMaxFieldCount.
    event.fields.push_back(marker_writer_->make_marker(written_keys_, time_text_, timestamp_ns.value_or(0)));
  }
  row.fields = event.fields;
  sink_.add_row(row, timestamp_ns);
}

void EventMapper::add_text(std::string_view text, std::span<const Field> fields, std::string_view fallback_service) {
  Row row{.service = default_service_.empty() ? fallback_service : default_service_, .message = text, .fields = fields};
  if (!fields.empty()) return sink_.add_row(row, std::nullopt);
  if (!are_texts_equal(text_label_.value, row.service)) {
    // On a row with a stream label, the detected level does not hide a `level` that a query parses from the text. A
    // service that the sender did not name must not hide a parsed `service` either.
    static const std::string kServicePath = std::string(kStreamLabelPrefix) + "service";
    static const std::string kServiceNamePath = kServicePath + "_name";
    text_label_ = {default_service_.empty() ? kServiceNamePath : kServicePath, row.service};
    sink_.start_stream(row.service, {&text_label_, 1});
  }
  row.level = normalize_level(detect_line_level(text));
  sink_.add_stream_row(row, std::nullopt);
}

void EventMapper::select_candidates(FieldList& event) {
  candidates_ = {};
  alias_counts_ = {};
  if (has_custom_names_) select_custom_candidates(event);
  // Searching for an alias's required fields reads the whole event, so a repeated key must not search again.
  std::array<bool, kNoRole> has_searched{};
  // Backwards, so that the core values, which were added last, win over their duplicates.
  for (Field& field : std::views::reverse(event.fields)) {
    const FieldAlias* alias = kAliasTable.find_entry(field.path);
    if (alias == nullptr) continue;
    ++alias_counts_[alias->role];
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

std::optional<int64_t> EventMapper::parse_field_timestamp(const Field& field, const FieldAlias& alias) {
  const std::optional<int64_t> timestamp_ns = parse_timestamp_text(field.value);
  if (!timestamp_ns || !is_ambiguous_time_name(alias)) return timestamp_ns;
  if (*timestamp_ns < kMinPlausibleTimeNs || (field.value.size() == kDateLength && parse_rfc3339(field.value))) {
    return std::nullopt;
  }
  const bool is_in_range =
      *timestamp_ns >= kMinPlausibleEpochNs && *timestamp_ns - kYearNs <= sink_.get_arrival_time_ns();
  return is_in_range || !is_epoch_time(field) ? timestamp_ns : std::nullopt;
}

// 1200000000 under "time" is a second in 2008, unless the event also has a time that is over a year later.
void EventMapper::replace_unlikely_timestamp(FieldList& event, int64_t& timestamp_ns) {
  Candidate& candidate = candidates_[kTimestampRole];
  if (!is_ambiguous_time_name(*candidate.alias) || !is_epoch_time(*candidate.field)) return;
  for (Field& field : event.fields) {
    const FieldAlias* alias = kAliasTable.find_entry(field.path);
    if (alias == nullptr || alias->role != kTimestampRole) continue;
    const std::optional<int64_t> other_ns = parse_field_timestamp(field, *alias);
    if (!other_ns || std::min(*other_ns, sink_.get_arrival_time_ns()) <= timestamp_ns + kYearNs) continue;
    candidate = {&field, alias};
    timestamp_ns = *other_ns;
    return;
  }
}

// Under a name such as "time", an object is other data.
void EventMapper::warn_about_timestamp_object(const FieldList& event, uint64_t line_number) {
  for (const Field& field : event.fields) {
    const size_t separator = field.path.find(kPathSeparator);
    const FieldAlias* alias =
        separator == std::string_view::npos ? nullptr : kAliasTable.find_entry(field.path.substr(0, separator));
    if (alias == nullptr || alias->role != kTimestampRole || is_ambiguous_time_name(*alias)) continue;
    return sink_.add_warning(line_number, [&] {
      return fmt::format(
          "unreadable timestamp in field \"{}\": the object is kept as a field, and the line has its arrival time",
          field.path.substr(0, separator));
    });
  }
}

std::optional<int64_t> EventMapper::take_timestamp(FieldList& event, uint64_t line_number) {
  const Candidate& candidate = candidates_[kTimestampRole];
  if (candidate.field == nullptr) return warn_about_timestamp_object(event, line_number), std::nullopt;
  std::optional<int64_t> timestamp_ns = parse_field_timestamp(*candidate.field, *candidate.alias);
  if (timestamp_ns && alias_counts_[kTimestampRole] > 1) replace_unlikely_timestamp(event, *timestamp_ns);
  if (timestamp_ns) return consume_member(*candidate.field, kTimestampRole), timestamp_ns;
  for (Field& field : event.fields) {
    const FieldAlias* alias = kAliasTable.find_entry(field.path);
    if (alias == nullptr || alias->role != kTimestampRole || &field == candidate.field) continue;
    timestamp_ns = parse_field_timestamp(field, *alias);
    if (!timestamp_ns) continue;
    consume_member(field, kTimestampRole);
    break;
  }
  sink_.add_warning(line_number, [&] {
    return fmt::format("unreadable timestamp \"{}\" in field \"{}\": it is kept as a field, and the line has {}",
                       repair_utf8(candidate.field->value.substr(0, 64)), repair_utf8(candidate.field->path),
                       timestamp_ns ? "the time of another field" : "its arrival time");
  });
  return timestamp_ns;
}

std::string_view EventMapper::take_service(const FieldList& event, std::string_view fallback_service) {
  const Candidate& candidate = candidates_[kServiceRole];
  if (candidate.field != nullptr && (!candidate.alias->is_inferred || default_service_.empty())) {
    if (names_containers_by_pod_label_ && candidate.alias->name.ends_with("container_name")) {
      return find_container_service(candidate.field->value, event);
    }
    return candidate.alias->is_kept ? candidate.field->value : consume_member(*candidate.field, kServiceRole);
  }
  return default_service_.empty() ? fallback_service : default_service_;
}

std::string_view EventMapper::take_level(FieldList& event) {
  if (Field* field = candidates_[kLevelRole].field) {
    const bool may_have_name = alias_counts_[kLevelRole] > 1 && !candidates_[kLevelRole].alias->name.empty();
    if (const std::string_view name = may_have_name ? find_level_name(field->value, event.fields) : ""; !name.empty()) {
      field->path = "level";
      return name;
    }
    const std::string_view path = field->path;
    bool is_consumed = false;
    const std::string_view level = FieldList::convert_level(*field, is_consumed);
    if (is_consumed) {
      field->path = path;
      consume_member(*field, kLevelRole);
    }
    return level;
  }
  const FieldAlias* time_alias = candidates_[kTimestampRole].alias;
  return time_alias != nullptr && time_alias->name == kSerilogTimeName ? "info" : "";
}

// True if the message is a line of text that a collector has read from a container or a file, and wrapped in `event`.
bool EventMapper::is_collected_line(const FieldList& event) const {
  const FieldAlias* alias = candidates_[kMessageRole].alias;
  if (alias == nullptr) return false;
  return alias->name == "log" || custom_names_[kMessageRole] == "log" ||
         std::ranges::any_of(event.fields, marks_collected_line);
}

std::string_view EventMapper::take_message(FieldList& event) {
  const Candidate& candidate = candidates_[kMessageRole];
  if (candidate.field == nullptr) {
    const size_t index = event.find_field("MESSAGE");
    return index < event.fields.size() ? decode_byte_array(event.fields[index].value, event.arena) : "";
  }
  const std::string_view text = consume_member(*candidate.field, kMessageRole);
  const std::string_view message = strip_line_terminator(text, *candidate.alias);
  written_keys_.line_terminator = text.substr(message.size());
  return message;
}

}  // namespace wintrail
