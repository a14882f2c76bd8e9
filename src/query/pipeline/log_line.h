// A row as pipeline stages see it: a message and a set of labels. An empty label is the same as an absent one.
#pragma once

#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "part/row.h"

namespace wintrail {

inline constexpr std::string_view kServiceLabel = "service";
inline constexpr std::string_view kServiceAliasLabel = "service_name";
inline constexpr std::string_view kLevelLabel = "level";
// The level, or "unknown" for a line without one, as Grafana expects.
inline constexpr std::string_view kDetectedLevelLabel = "detected_level";
inline constexpr std::string_view kMessageLabel = "message";
inline constexpr std::string_view kTimestampLabel = "timestamp";
inline constexpr std::string_view kErrorLabel = "__error__";
// Appended to a name that is already taken.
inline constexpr std::string_view kConflictSuffix = "_extracted";

// Where the value of a label comes from, before any stage has run.
enum class LabelSource : uint8_t { kService, kLevel, kField, kMessage, kTimestamp };

LabelSource get_label_source(std::string_view name);
// Maps service_name to service, and detected_level to level.
std::string_view resolve_label_alias(std::string_view name);
// Returns the value of the label `name`, whose source is kLevel, on a row with `level`.
std::string_view get_level_label_value(std::string_view name, std::string_view level);
// Returns the label name of a stored field. The result refers to `path` or to `buffer`.
std::string_view get_field_label_name(std::string_view path, std::string& buffer);

struct Label {
  enum class Origin : uint8_t { kStream, kField, kStage };

  std::string_view name;
  std::string_view value;
  Origin origin = Origin::kStage;
  const Field* field = nullptr;  // For kField.
};

class LogLine {
 public:
  // The line refers to the text and fields of `row`.
  void load_row(const Row& row);

  int64_t get_timestamp_ns() const { return timestamp_ns_; }
  std::string_view get_message() const { return message_; }
  // Several fields may have one name, in which case the last one counts.
  const std::vector<Label>& get_labels() const { return labels_; }
  // Resolves aliases, `message` and `timestamp` too.
  std::string_view get_label_value(std::string_view name);

  // The text that these take must live until the next load_row.
  void set_message(std::string_view message) { message_ = replace_invalid_utf8(message); }
  void set_label(std::string_view name, std::string_view value);
  // Like set_label, but adds kConflictSuffix rather than replace a stored label.
  void add_parsed_label(std::string_view name, std::string_view value);
  template <class Predicate>
  void remove_labels(Predicate should_remove) {
    std::erase_if(labels_, should_remove);
  }

  // Keeps `text` until the next load_row. Throws Failure(kLimitExceeded) if stages inflate the line without bound.
  std::string_view store_text(std::string text);
  // Throws as store_text would for a text of `byte_count` bytes.
  void check_growth(size_t byte_count) const;

 private:
  const Label* find_label(std::string_view name) const;
  std::string_view replace_invalid_utf8(std::string_view text);

  int64_t timestamp_ns_ = 0;
  std::string_view message_;
  std::vector<Label> labels_;
  std::deque<std::string> stored_texts_;
  size_t remaining_bytes_ = 0;
};

}  // namespace wintrail
