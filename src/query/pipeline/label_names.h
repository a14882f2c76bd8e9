// How a label's name resolves on a stored row, before any stage has run. In order of precedence:
//
//   1. A stream label.
//   2. The last field with that name. One that is named like a stream label of its row gets kConflictSuffix.
//   3. A built-in label, if it is visible. It also replaces an empty value of 1 or 2.
//
// No stored label replaces the dialect's routing label, or the native `message` and `timestamp`: it gets a suffix. The
// native `level` is always the row's normalised level. On a row with stream labels, no field replaces `service_name`,
// unless that is only the built-in kPlaceholderService.
#pragma once

#include <string>
#include <string_view>

#include "part/row.h"
#include "query/logql/ast.h"

namespace wintrail {

inline constexpr std::string_view kServiceLabel = "service";
inline constexpr std::string_view kServiceAliasLabel = "service_name";
inline constexpr std::string_view kLevelLabel = "level";
// The level, or "unknown" for a line without one, as Grafana expects.
inline constexpr std::string_view kDetectedLevelLabel = "detected_level";
inline constexpr std::string_view kMessageLabel = "message";
inline constexpr std::string_view kTimestampLabel = "timestamp";
inline constexpr std::string_view kErrorLabel = "__error__";
inline constexpr std::string_view kErrorDetailsLabel = "__error_details__";
// What ingest stores for a line without a service. No client has pushed it, so it hides no parsed label.
inline constexpr std::string_view kPlaceholderService = "unknown_service";
// Appended to a name that is already taken.
inline constexpr std::string_view kConflictSuffix = "_extracted";
// The same for a stored name, in the native dialect.
inline constexpr std::string_view kRawSuffix = "_raw";

// Where the value of a built-in label comes from. Every other name has kField.
enum class LabelSource : uint8_t { kService, kLevel, kField, kMessage, kTimestamp };

LabelSource get_label_source(std::string_view name);
// Maps service_name to service, and detected_level to level.
std::string_view resolve_label_alias(std::string_view name);
// True for those four names.
inline bool has_label_alias(std::string_view name) { return get_label_source(name) <= LabelSource::kLevel; }

// Returns the value of the built-in label `name`, whose source is kLevel, on a row with `level`.
std::string_view get_level_label_value(std::string_view name, std::string_view level);

// In the Loki dialect, a pushed stream has only the two labels that Loki adds to it.
inline bool is_built_in_visible(std::string_view name, bool has_stream_labels, logql::Dialect dialect) {
  return !has_stream_labels || dialect == logql::Dialect::kNative || name == kServiceAliasLabel ||
         name == kDetectedLevelLabel;
}

// The only label by which a query may skip shards.
inline std::string_view get_routing_label(logql::Dialect dialect) {
  return dialect == logql::Dialect::kNative ? kServiceLabel : kServiceAliasLabel;
}

// See LogLine::is_event.
inline bool has_events(logql::Dialect dialect, logql::LabelRules rules) {
  return dialect == logql::Dialect::kLoki || rules == logql::LabelRules::kCurrent;
}

// False if a native line shows no renamed member under the label name `name`. See shown_fields.h.
bool may_be_renamed_label(std::string_view name);

// Returns the label name of a stored field or stream label. The result refers to `path` or to `buffer`.
std::string_view get_field_label_name(std::string_view path, std::string& buffer);

// True if a query that names `queried_name` reads the label `label_name`: the same name, or its folded spelling.
bool is_label_named(std::string_view label_name, std::string_view queried_name);

// True if a native line shows a stage's label `message` or `timestamp` as `queried_name`.
bool is_extracted_name(std::string_view label_name, std::string_view queried_name);

}  // namespace wintrail
