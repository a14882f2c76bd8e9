#include "query/shard/message_columns.h"

#include <absl/strings/ascii.h>

#include <array>

#include "common/utf8.h"
#include "query/pipeline/event_members.h"
#include "query/pipeline/json_scanner.h"

namespace wintrail {
namespace {

constexpr uint32_t kUndecidedCode = 1;
constexpr uint32_t kErrorCode = 2;
constexpr std::array<std::string_view, 3> kErrorValues = {"", kUndecidedValue, kJsonError};
constexpr uint64_t kSearchRowCostNs = 10;
// Ingest stores an object below a longer path as JSON text.
constexpr size_t kMaxParentPathBytes = 256;

bool is_json(const ColumnParser& parser) { return parser.source == ColumnSource::kJsonMessage; }

LabelColumn make_code_column(OpenGranule& granule, EntryValues<uint32_t> codes) {
  const RowRange entries = granule.get_defined_entries(codes);
  const uint32_t max_code = std::ranges::max(codes.values.subspan(entries.first, entries.size()));
  return max_code == kAbsentCode ? get_absent_column()
                                 : LabelColumn{codes, std::span(kErrorValues).first(max_code + 1)};
}

// Returns get_code(format) for each message.
template <class GetCode>
LabelColumn map_formats(OpenGranule& granule, GetCode get_code) {
  const EntryValues<MessageFormat> formats{EntryKind::kTemplate, granule.get_reader().read_message_formats()};
  const LabelColumn column = make_code_column(granule, granule.map_entries(formats, get_code));
  if (!column.codes.scope || granule.get_rows().size() == granule.get_index().row_count) return column;
  // The other formats may all belong to other services.
  return make_code_column(granule, {EntryKind::kRow, granule.expand_entries(column.codes, EntryKind::kRow)});
}

LabelColumn mark_undecided_rows(OpenGranule& granule, const LabelColumn& column, std::span<const uint32_t> rows) {
  if (rows.empty()) return column;
  const std::span codes = granule.allocate_array<uint32_t>(granule.get_index().row_count);
  const RowRange range = granule.get_rows();
  std::copy_n(&granule.expand_entries(column.codes, EntryKind::kRow)[range.first], range.size(), &codes[range.first]);
  for (const uint32_t row : rows) codes[row] = kUndecidedCode;
  return make_code_column(granule, {EntryKind::kRow, codes});
}

// The text of a row without a message may be derived from its fields.
LabelColumn mark_empty_messages(OpenGranule& granule, const LabelColumn& column) {
  if (!granule.get_index().traits.has_empty_message) return column;
  return mark_undecided_rows(granule, column, granule.get_reader().find_empty_message_rows());
}

// True on the rows that have a field, a stream label or a level.
EntryValues<bool> read_member_presence(OpenGranule& granule) {
  static constexpr bool kTrue = true;
  const auto& levels = granule.get_index().levels;
  if (std::ranges::count(levels, "") == 0) return {{}, {&kTrue, 1}};
  GranuleReader& reader = granule.get_reader();
  const EntryValues<bool> has_fields = read_trait_presence(granule, kHasKey);
  if (levels.size() == 1 || std::ranges::count(has_fields.values, false) == 0) return has_fields;
  return granule.combine_entries(has_fields, EntryValues<uint8_t>{EntryKind::kRow, reader.read_level_indexes()},
                                 [&](bool has_field, uint8_t level) { return has_field || !levels[level].empty(); });
}

// See LogLine::is_event.
EntryValues<bool> read_event_presence(OpenGranule& granule) {
  static constexpr bool kFalse = false;
  const EntryValues<bool> has_stream_labels = read_stream_presence(granule);
  if (!has_stream_labels.scope && has_stream_labels.values[0]) return {{}, {&kFalse, 1}};
  return granule.combine_entries(
      read_member_presence(granule), has_stream_labels,
      [](bool has_member, bool has_stream_label) { return has_member && !has_stream_label; });
}

LabelColumn mark_event_rows(OpenGranule& granule) {
  return make_code_column(granule, granule.map_entries(read_event_presence(granule), [](bool is_event) {
    return is_event ? kUndecidedCode : kAbsentCode;
  }));
}

bool has_written_level(OpenGranule& granule) {
  return !granule.get_reader().find_columns(ColumnSource::kFields, compute_name_code(kWrittenLevelField)).empty();
}

// True if a bare json stage may give an event the label `name` from something other than a field or its message's JSON.
bool may_restore_member(OpenGranule& granule, const std::string& name) {
  static const NameCode kMarkerCode = compute_name_code(kEventMarkerPrefix);
  if (std::ranges::count(kEventMessageKeys, name) > 0 || name.size() > kMaxParentPathBytes ||
      (name == kLevelLabel && has_written_level(granule))) {
    return true;
  }
  return std::ranges::any_of(
      granule.get_reader().find_columns(ColumnSource::kFields, kMarkerCode), [&](const ColumnKey& key) {
        return is_event_marker(key.path) && may_restore_label(EventMarker::decode_path(key.path), name);
      });
}

// Returns a text that a logfmt pair contains if its key has the label name `name` and it has a value.
std::string get_required_pair_text(std::string_view name) {
  const auto end = std::ranges::find_if(name.rbegin(), name.rend(), absl::ascii_isalnum);
  return std::string(std::find_if_not(end, name.rend(), absl::ascii_isalnum).base(), end.base())
      .append(end == name.rbegin() ? "=" : "");
}

}  // namespace

bool has_plain_path(const ColumnKey& key) {
  const auto is_plain = [](char byte) { return byte == kPathSeparator || absl::ascii_isgraph(byte); };
  const std::string_view path = key.path;
  return !path.empty() && std::ranges::all_of(path, is_plain) && path.front() != kPathSeparator &&
         path.back() != kPathSeparator && path.find(std::string(2, kPathSeparator)) == std::string_view::npos;
}

absl::InlinedVector<ColumnKey, 2> find_parsed_keys(OpenGranule& granule, const ColumnParser& parser,
                                                   const std::string& name) {
  absl::InlinedVector<ColumnKey, 2> keys;
  const std::string& source = parser.paths.empty() ? name : parser.paths.at(name);
  const bool needs_exact_path = is_json(parser) && !parser.paths.empty();
  std::string buffer;
  for (ColumnKey key : granule.get_reader().find_columns(parser.source, compute_name_code(source))) {
    if (key.path != source &&
        (needs_exact_path || (has_plain_path(key) && get_field_label_name(key.path, buffer) != source))) {
      continue;
    }
    key.path = granule.copy_text(key.path);
    keys.push_back(key);
  }
  return keys;
}

bool is_parsed_text_comparable(const ColumnParser& parser, const ColumnKey& key, std::string_view value) {
  // Cleaning gives a space, or with logfmt expressions an empty value.
  const bool may_be_cleaned = value.find(' ') != std::string_view::npos || (value.empty() && !parser.paths.empty());
  if (parser.cleans_values && (may_be_cleaned || value.find(kReplacementText) != std::string_view::npos)) return false;
  if (key.type == FieldType::kString) return !key.may_have_escapes;
  return key.source == ColumnSource::kLogfmtMessage ||
         !(value.empty() || value == "null" || value[0] == '[' || value[0] == '{');
}

LabelColumn read_parsed_column(OpenGranule& granule, const ColumnParser& parser, const ColumnKey& key) {
  LabelColumn column = read_stored_column(granule, key);
  const bool is_json_literal = is_json(parser) && key.type == FieldType::kJson;
  const auto is_skipped = [&](std::string_view text) {
    return is_json_literal ? text == "null" || text.starts_with('[') || text.starts_with('{')
                           : !is_json(parser) && text.empty();
  };
  const bool is_plain = has_plain_path(key);
  const bool has_skipped_value = std::ranges::any_of(column.values.subspan(1), is_skipped);
  const auto needs_cleaning = [&](std::string_view text) {
    return parser.cleans_values && text.find(kReplacementText) != std::string_view::npos;
  };
  if (is_plain && !key.may_have_escapes && !has_skipped_value && std::ranges::none_of(column.values, needs_cleaning))
    return column;

  if (has_skipped_value && parser.paths.empty()) {
    column.codes = granule.map_entries(
        column.codes, [&](uint32_t code) { return is_skipped(column.values[code]) ? kAbsentCode : code; });
  }
  const std::span values = granule.allocate_array<std::string_view>(column.values.size());
  values[kAbsentCode] = {};
  std::string buffer;
  std::ranges::transform(column.values.subspan(1), values.begin() + 1, [&](std::string_view text) -> std::string_view {
    if (!is_plain || needs_cleaning(text)) return kUndecidedValue;
    if (is_json_literal && text == "null") return {};
    if (key.type != FieldType::kString || text.find('\\') == std::string_view::npos) return text;
    if (!unescape_json_string(text, buffer) || !is_valid_utf8(buffer) || needs_cleaning(buffer)) return kUndecidedValue;
    return granule.copy_text(buffer);
  });
  return {column.codes, values};
}

LabelColumn find_unparsed_rows(OpenGranule& granule, const ColumnParser& parser, const std::string& name) {
  GranuleReader& reader = granule.get_reader();
  if (is_json(parser)) {
    const LabelColumn column = map_formats(
        granule, [](MessageFormat format) { return format == MessageFormat::kUnknown ? kUndecidedCode : kAbsentCode; });
    const bool may_be_object = !parser.paths.empty() && reader.has_message_object(parser.paths.at(name));
    return may_be_object ? get_undecided_column() : mark_empty_messages(granule, column);
  }
  const LabelColumn others = map_formats(granule, [&](MessageFormat format) {
    const bool lacks_pairs = format == MessageFormat::kTextWithoutPairs && parser.paths.empty();
    return format == MessageFormat::kLogfmt || lacks_pairs ? kAbsentCode : kUndecidedCode;
  });
  if (!others.codes.scope) return others;
  if (granule.get_index().index == kTupleGranuleIndex) return mark_empty_messages(granule, others);
  std::string text = get_required_pair_text(parser.paths.empty() ? name : parser.paths.at(name));
  // A named key counts even without a value.
  if (!parser.paths.empty() && text.ends_with('=')) text.pop_back();
  const std::span found = reader.find_message_rows(text, granule.get_rows().first, granule.get_rows().end);
  granule.get_slice().add_cost(kSearchRowCostNs * granule.get_index().row_count);
  RowList rows(found.begin(), found.end());
  if (!rows.empty()) {
    keep_rows(rows, [codes = granule.expand_entries(others.codes, EntryKind::kRow)](uint32_t row) {
      return codes[row] != kAbsentCode;
    });
  }
  return mark_empty_messages(granule, mark_undecided_rows(granule, get_absent_column(), rows));
}

LabelColumn find_event_member_rows(OpenGranule& granule, const ColumnParser& parser, const std::string& name) {
  if (!parser.reads_events) return get_absent_column();
  bool is_member = parser.paths.contains(name);
  if (parser.paths.empty()) {
    is_member = parser.restores_members ? may_restore_member(granule, name)
                                        : std::ranges::count(kEventMessageKeys, name) > 0 ||
                                              (name == kLevelLabel && has_written_level(granule));
  }
  return is_member ? mark_event_rows(granule) : get_absent_column();
}

LabelColumn read_member_column(OpenGranule& granule, const ColumnParser& parser, const ColumnKey& key,
                               bool is_first_parser) {
  LabelColumn column = read_stored_column(granule, key);
  const auto is_skipped = [&](std::string_view value) { return is_skipped_member(key.type, value); };
  // An earlier parser has met the skipped field as a conflict.
  const auto is_undecided = [&](std::string_view value) {
    return is_skipped(value) ? !is_first_parser
                             : parser.cleans_values && value.find(kReplacementText) != std::string_view::npos;
  };
  if (std::ranges::any_of(column.values, is_undecided)) {
    const std::span values = granule.allocate_array<std::string_view>(column.values.size());
    std::ranges::replace_copy_if(column.values, values.begin(), is_undecided, kUndecidedValue);
    column.values = values;
  }
  if (std::ranges::any_of(column.values, is_skipped)) {
    const std::span is_code_skipped = granule.allocate_array<bool>(column.values.size());
    std::ranges::transform(column.values, is_code_skipped.begin(), is_skipped);
    column.codes = granule.combine_entries(column.codes, read_stream_presence(granule),
                                           [flags = is_code_skipped.data()](uint32_t code, bool has_stream_labels) {
                                             return flags[code] && !has_stream_labels ? kAbsentCode : code;
                                           });
  }
  return column;
}

LabelColumn read_parser_errors(OpenGranule& granule, const ColumnParser& parser) {
  if (!is_json(parser)) return get_absent_column();
  LabelColumn errors = map_formats(granule, [&](MessageFormat format) {
    if (format == MessageFormat::kJson) return kAbsentCode;
    // With expressions, an array or a string is no error.
    const bool is_error =
        format == MessageFormat::kLogfmt || (format != MessageFormat::kUnknown && parser.paths.empty());
    return is_error ? kErrorCode : kUndecidedCode;
  });
  if (parser.reads_events && errors.values.size() > kErrorCode) {
    const auto excuse_event = [](uint32_t code, bool is_event) {
      return is_event && code == kErrorCode ? kAbsentCode : code;
    };
    errors =
        make_code_column(granule, granule.combine_entries(errors.codes, read_event_presence(granule), excuse_event));
  }
  return mark_empty_messages(granule, errors);
}

}  // namespace wintrail
