// ExportLogsServiceRequest in OTLP's JSON mapping: lowerCamelCase keys, hexadecimal ids, and 64-bit integers as
// strings or numbers. Unknown keys are ignored, and null means the default. Within a record or a value, a key may
// also have its protobuf name, such as string_value, or another letter case.
#include <absl/strings/ascii.h>

#include <charconv>
#include <cmath>
#include <ranges>

#include "common/utf8.h"
#include "ingest/level.h"
#include "ingest/otlp_writer.h"

namespace wintrail {
namespace {

// Accepts the name of a SeverityNumber too, which generic protobuf libraries write.
uint64_t parse_severity_name(std::string_view name) {
  static constexpr std::string_view kPrefix = "SEVERITY_NUMBER_";
  if (!name.starts_with(kPrefix)) return 0;
  name.remove_prefix(kPrefix.size());
  const bool has_digit = !name.empty() && name.back() >= '2' && name.back() <= '4';
  const auto* level =
      std::ranges::find(kLevelNames, normalize_level(name.substr(0, name.size() - (has_digit ? 1 : 0))));
  return level == kLevelNames.end() ? 0 : (4 * (level - kLevelNames.begin())) + (has_digit ? name.back() - '0' : 1);
}

constexpr auto kRecordKeys =
    std::to_array<std::string_view>({"timeUnixNano", "observedTimeUnixNano", "severityNumber", "severityText", "body",
                                     "attributes", "traceId", "spanId", "flags", "eventName"});
constexpr auto kPairKeys = std::to_array<std::string_view>({"key", "value"});
constexpr auto kValueKeys = std::to_array<std::string_view>(
    {"stringValue", "bytesValue", "intValue", "doubleValue", "boolValue", "arrayValue", "kvlistValue"});

// Returns the element of `names` that differs from `key` only in letter case and underscores, or an empty string.
std::string_view find_canonical_key(std::string_view key, std::span<const std::string_view> names) {
  const auto name = std::ranges::find_if(names, [key](std::string_view candidate) {
    return std::ranges::equal(key | std::views::filter([](char byte) { return byte != '_'; }), candidate, {},
                              absl::ascii_tolower, absl::ascii_tolower);
  });
  return name != names.end() ? *name : std::string_view();
}

class JsonDecoder {
 public:
  JsonDecoder(const DecodeParameters& parameters, DecodeContext& context)
      : writer_(parameters, context),
        containers_(context.sink),
        cursor_(context.cursor),
        shared_(context.shared_fields),
        attributes_(context.row_fields) {}

  void read_resource_logs() {
    shared_.clear_fields();
    const auto read_resource = [&] {
      cursor_.visit_member("attributes", shared_.arena, [&] { read_attributes(shared_, /*is_resource=*/true); });
    };
    cursor_.visit_header_and_list(
        "resource", "scopeLogs", shared_.arena, read_resource, [&] { writer_.start_resource(); },
        [&] { read_scope_logs(); });
  }

 private:
  void read_scope_logs() {
    writer_.clear_scope();
    cursor_.visit_header_and_list(
        "scope", "logRecords", shared_.arena, [&] { read_scope(); }, [] {}, [&] { read_record(); });
  }

  void read_scope() {
    std::string_view name;
    std::string_view version;
    cursor_.visit_members(shared_.arena, [&](std::string_view key) {
      if (cursor_.consume_null()) return;
      if (key == "attributes") return read_attributes(shared_);
      if (key != "name" && key != "version") return cursor_.skip_value(shared_.arena);
      (key == "name" ? name : version) = cursor_.read_string(shared_.arena);
    });
    writer_.add_scope_name(name, version);
  }

  void read_record() {
    attributes_.clear_fields();
    OtlpRecord record;
    cursor_.visit_members(attributes_.arena, [&](std::string_view key) {
      if (!cursor_.consume_null()) read_record_member(key, record);
    });
    writer_.add_record(record);
  }

  void read_record_member(std::string_view key, OtlpRecord& record) {
    TextArena& arena = attributes_.arena;
    if (key == "timeUnixNano") {
      record.time_ns = read_unsigned(key);
    } else if (key == "observedTimeUnixNano") {
      record.observed_time_ns = read_unsigned(key);
    } else if (key == "severityNumber") {
      record.severity_number =
          cursor_.peek_character() == '"' ? parse_severity(cursor_.read_string(arena)) : read_unsigned(key);
    } else if (key == "severityText") {
      record.severity_text = cursor_.read_as_text(arena);
    } else if (key == "body") {
      record.body = read_any_value(arena);
    } else if (key == "attributes") {
      read_attributes(attributes_);
    } else if (key == "traceId") {
      record.trace_id = read_id();
    } else if (key == "spanId") {
      record.span_id = read_id();
    } else if (key == "flags") {
      record.flags = read_unsigned(key);
    } else if (key == "eventName") {
      record.event_name = cursor_.read_as_text(arena);
    } else if (const std::string_view name = find_canonical_key(key, kRecordKeys); !name.empty()) {
      read_record_member(name, record);
    } else {
      cursor_.skip_value(arena);
    }
  }

  static std::optional<uint64_t> parse_unsigned(std::string_view text) {
    uint64_t value = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
    if (error == std::errc() && end == text.end()) return value;
    // Protobuf's JSON mapping also allows 9.0 and 1.8e18. The significand of long double holds any uint64_t.
    long double number = -1;
    const bool is_number = std::from_chars(text.begin(), text.end(), number).ptr == text.end();
    const bool is_unsigned = is_number && number >= 0 && number < 0x1p64L && number == std::floor(number);
    return is_unsigned ? std::optional(static_cast<uint64_t>(number)) : std::nullopt;
  }

  static uint64_t parse_severity(std::string_view text) {
    return parse_unsigned(text).value_or(parse_severity_name(text));
  }

  // An unreadable value is kept as a field named `key`.
  uint64_t read_unsigned(std::string_view key) {
    const std::string_view text = cursor_.read_as_text(attributes_.arena);
    const std::optional<uint64_t> value = parse_unsigned(text);
    if (!value) attributes_.add_field(key, text);
    return value.value_or(0);
  }

  std::string_view read_id() {
    const std::string_view id = cursor_.read_as_text(attributes_.arena);
    if (std::ranges::none_of(id, absl::ascii_isupper) || !std::ranges::all_of(id, absl::ascii_isxdigit)) return id;
    return attributes_.arena.store_text(absl::AsciiStrToLower({id.data(), id.size()}));
  }

  void read_attributes(FieldList& list, bool is_resource = false) {
    cursor_.visit_elements([&] {
      irregular_key_ = {};
      const auto [key, value] =
          is_at_compact_string_attribute() ? read_compact_string_attribute(list.arena) : read_key_value(list.arena);
      if (cursor_.get_error() != JsonError::kNone) return;
      // The service selects the shard that recognises a retry, and a node of release 0.4.0 ignores such a key.
      if (is_resource && key == "service.name" && !irregular_key_.empty()) {
        throw_failure(ErrorCode::kBadRequest,
                      R"(the resource attribute service.name has the member "{}"; write it as )"
                      R"({{"key":"service.name","value":{{"stringValue":"NAME"}}}})",
                      repair_utf8(irregular_key_.substr(0, 64)));
      }
      writer_.add_attribute(list, key, value);
    });
  }

  // Exporters write most attributes as {"key":"...","value":{"stringValue":"..."}}, which needs no loop over members.
  bool is_at_compact_string_attribute() const {
    return cursor_.has_prefix_at(0, R"({"key":")") && cursor_.has_prefix_at(4, R"(,"value":{"stringValue":")") &&
           cursor_.has_prefix_at(11, "}}");
  }

  std::pair<std::string_view, AnyValue> read_compact_string_attribute(TextArena& arena) {
    cursor_.skip_tokens(3);
    const std::string_view key = cursor_.read_string(arena);
    cursor_.skip_tokens(6);
    const std::string_view value = cursor_.read_string(arena);
    cursor_.skip_tokens(2);
    return {key, {value, FieldType::kString}};
  }

  std::pair<std::string_view, AnyValue> read_key_value(TextArena& arena) {
    std::pair<std::string_view, AnyValue> pair("", {});
    cursor_.visit_members(arena, [&](std::string_view key) {
      if (cursor_.consume_null()) return;
      if (key != "key" && key != "value") {
        const std::string_view name = find_canonical_key(key, kPairKeys);
        if (!name.empty()) irregular_key_ = std::exchange(key, name);
      }
      if (key == "key") {
        pair.first = cursor_.read_string(arena);
      } else if (key == "value") {
        pair.second = read_any_value(arena);
      } else {
        cursor_.skip_value(arena);
      }
    });
    return pair;
  }

  AnyValue read_any_value(TextArena& arena) {
    std::optional<AnyValue> value;
    cursor_.visit_members(arena, [&](std::string_view key) {
      if (!cursor_.consume_null()) read_value_member(key, value, arena);
    });
    return value.value_or(AnyValue{});
  }

  void read_value_member(std::string_view key, std::optional<AnyValue>& value, TextArena& arena) {
    if (key == "stringValue" || key == "bytesValue") {
      value = {cursor_.read_as_text(arena), FieldType::kString};
    } else if (key == "intValue" || key == "doubleValue" || key == "boolValue") {
      const std::string_view text = cursor_.read_as_text(arena);
      value = {text, is_json_literal(text) ? FieldType::kJson : FieldType::kString};
    } else if (key == "arrayValue" || key == "kvlistValue") {
      value = read_container(key == "kvlistValue", arena);
    } else if (value) {
      cursor_.skip_value(arena);
    } else {
      // The content of an unknown kind of value is kept as text, because it may be the record's body.
      irregular_key_ = key;
      const std::string_view name = find_canonical_key(key, kValueKeys);
      read_value_member(name.empty() ? "stringValue" : name, value, arena);
    }
  }

  AnyValue read_container(bool is_map, TextArena& arena) {
    if (containers_.is_at_max_depth()) return {cursor_.read_unparsed_container(), FieldType::kString};
    containers_.start_container(is_map);
    cursor_.visit_member("values", arena, [&] {
      cursor_.visit_elements([&] {
        const auto [key, value] = is_map ? read_key_value(arena) : std::pair(std::string_view(), read_any_value(arena));
        containers_.add_element(key, value);
      });
    });
    return containers_.finish_container(arena);
  }

  OtlpWriter writer_;
  ContainerBuilder containers_;
  JsonCursor& cursor_;
  FieldList& shared_;
  FieldList& attributes_;
  // A member of the current attribute whose name is not that of OTLP's JSON mapping.
  std::string_view irregular_key_;
};

}  // namespace

void decode_otlp_json(std::string_view body, const DecodeParameters& parameters, DecodeContext& context) {
  // Each map of a value takes four levels of JSON.
  constexpr int kMaxDepth = JsonCursor::kMaxDepth + (4 * ContainerBuilder::kMaxValueDepth);
  if (body.empty()) return;
  JsonDecoder decoder(parameters, context);
  TextArena arena;
  context.cursor.read_document(
      body, [&] { context.cursor.visit_required_list("resourceLogs", arena, [&] { decoder.read_resource_logs(); }); },
      kMaxDepth);
}

}  // namespace wintrail
