// A row as pipeline stages see it: a line of text and a set of labels. label_names.h says how stored names resolve. A
// label that a stage adds ranks below the stored labels and above the built-in ones.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/strings/string_view.h>

#include <array>
#include <memory>
#include <memory_resource>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "query/pipeline/label_names.h"

namespace wintrail {

struct Label {
  enum class Origin : uint8_t { kStream, kField, kStage };
  // What the json stage leaves of a field that is no label of the event's text. A native line shows all three kinds.
  enum class Visibility : uint8_t {
    kListed,
    kUnlisted,  // Only a query that names it finds it.
    kHidden,
  };

  std::string_view name;
  std::string_view value;
  Origin origin = Origin::kStage;
  const Field* field = nullptr;  // For kStream and kField.

  bool is_parsed = false;        // A field that a parser has found in the derived text. It tells series apart.
  bool is_renamed_null = false;  // A stored JSON null, which is no quantity under its new name either.

  Visibility visibility = Visibility::kListed;
  bool is_member = false;  // A field that stands for a parsed label of an event.
  // It has an event's message, so a parser that finds its name in that message replaces it.
  bool is_message = false;
  bool is_alias = false;  // And the event had another key for its message.

  bool is_listed() const { return visibility == Visibility::kListed; }
  // Columns do not tell an empty field from an absent one.
  std::optional<std::string_view> find_value() const {
    return value.empty() && origin != Origin::kStage && !is_member ? std::nullopt : std::optional(value);
  }
};

using LabelIndexes = std::unordered_map<std::string_view, size_t>;

class LogLine {
 public:
  // The line refers to the text and fields of `row`. Its service may be a service key.
  void load_row(const Row& row, logql::Dialect dialect = logql::Dialect::kNative,
                logql::LabelRules rules = logql::LabelRules::kCurrent);

  logql::Dialect get_dialect() const { return dialect_; }
  bool has_current_rules() const { return rules_ == logql::LabelRules::kCurrent; }
  int64_t get_timestamp_ns() const { return timestamp_ns_; }
  // Returns the line's text. That of an event without a message is the JSON object of its fields.
  std::string_view get_message() const { return is_message_derived_ ? get_derived_text() : message_; }
  bool is_message_derived() const { return is_message_derived_; }
  // True for a row that ingest has made of a JSON object, until a stage replaces its text. Loki would have stored that
  // object as the line, so json reads its members, and in the Loki dialect a parsed `level` keeps its name.
  bool is_event() const { return is_event_; }
  // The stored fields as a JSON object.
  std::string_view get_derived_text() const;
  // The size of the stored text, and of all that stages have added.
  size_t get_text_bytes() const { return text_bytes_; }
  // These three describe the stored row, whatever the stages have done.
  bool has_stream_labels() const { return has_stream_labels_; }
  std::span<const Field> get_fields() const { return fields_; }    // Without the marker.
  const Field* get_event_marker() const { return event_marker_; }  // Null if it has none.

  // All but the built-in labels. Several fields may have one name, in which case the last one counts.
  const std::vector<Label>& get_labels() const { return labels_; }
  std::vector<Label>& get_mutable_labels() { return labels_; }
  // The empty fields under a built-in label's name, which are no labels, but which stages remove like labels.
  const std::vector<Label>& get_empty_built_in_fields() const { return empty_built_in_fields_; }
  // The built-in service_name and detected_level (without "unknown"). Empty if a stage has removed them.
  std::string_view get_service() const { return service_; }
  std::string_view get_level() const { return level_; }
  bool has_service() const { return !service_.empty(); }
  bool has_level() const { return !level_.empty(); }
  // No stage changes these two.
  std::string_view get_stored_service() const { return stored_service_; }
  std::string_view get_stored_level() const { return stored_level_; }
  // These resolve built-in labels too.
  std::optional<std::string_view> find_label_value(std::string_view name);
  // The same, but a field that is a JSON null has no value to convert.
  std::optional<std::string_view> find_quantity_text(std::string_view name);
  std::string_view get_label_value(std::string_view name) { return find_label_value(name).value_or(""); }
  // Returns the __error__ that a stage has set, or the empty text.
  std::string_view get_error() const;

  // The results of an unwrap stage.
  double get_sample() const { return sample_; }
  std::string_view get_sample_label() const { return sample_label_; }

  // The text that these take must live until the next load_row.
  void set_message(std::string_view message, bool is_same_event = false);
  void set_label(std::string_view name, std::string_view value, bool is_renamed_null = false);
  // Adds kConflictSuffix if a stored label has the name. Replaces the label of a stage only if `replaces_stage_label`,
  // and a field with the suffixed name only in the Loki dialect. Returns true if it has set a label called `name`.
  bool add_parsed_label(std::string_view name, std::string_view value, bool replaces_stage_label = false);
  // The same without a limit on the number of labels, since the query names each capture.
  bool add_captured_label(std::string_view name, std::string_view value, bool replaces_stage_label = false);
  // If the text is derived and `name` is one of its fields, marks that as parsed and returns true.
  // `indexes` speeds up the calls of one stage on a wide line. It starts empty.
  bool mark_parsed_field(std::string_view name, LabelIndexes& indexes);
  // Marks each field that is neither null nor an array or object as parsed.
  void mark_parsed_fields();
  // Adds a member of an event unless a label has `name`. Returns true if that label is a field with `value`, and then
  // marks it as parsed, or if there was none.
  bool add_event_label(std::string_view name, std::string_view value);
  // Adds a member of an event, under the name that it would get on a pushed line. If a label has that name, it stays
  // unless `replaces_label`.
  void add_member_label(Label label, bool replaces_label = false);
  // For a parser that has found structure in the message, which then is not the value of an alias.
  void remove_message_aliases();
  // Returns false, after setting __error__, if the line can take no more parsed labels.
  bool check_label_count();
  // In the Loki dialect, adds an empty label unless the line has a value for `name`.
  void add_empty_label(std::string_view name);
  // Only the Loki dialect keeps the details.
  void set_error(std::string_view error, std::string_view details);
  void set_conversion_error(std::string_view error, logql::LabelFilter::Kind kind, std::string_view value);
  void set_sample(std::string_view label_name, double sample);
  // From a parser on, `message` and `timestamp` mean parsed labels, except on a native query's row without a stream.
  void begin_parsing();

  // Adds kConflictSuffix to each `service_name` field for whose value `is_displaced` holds.
  template <class Predicate>
  void displace_alias_fields(Predicate is_displaced) {
    for (Label& label : labels_) {
      if (label.origin == Label::Origin::kField && label.name == kServiceAliasLabel && is_displaced(label.value))
        label.name = copy_text(name_buffer_.assign(label.name).append(kConflictSuffix));
    }
  }

  // Removes each label, built-in ones included, for which is_listed(name, value) is `removes_listed`.
  template <class Predicate>
  void remove_labels(Predicate is_listed, bool removes_listed = true) {
    const auto is_built_in_removed = [&](std::string_view name, std::string_view alias, std::string_view value) {
      return ((is_alias_of_built_in(name) && is_listed(name, value)) ||
              is_listed(alias, get_level_label_value(alias, value))) == removes_listed;
    };
    if (is_built_in_removed(kServiceLabel, kServiceAliasLabel, service_)) remove_service();
    if (is_built_in_removed(kLevelLabel, kDetectedLevelLabel, level_)) remove_level();
    const auto is_removed = [&](const Label& label) { return is_listed(label.name, label.value) == removes_listed; };
    std::erase_if(labels_, is_removed);
    std::erase_if(empty_built_in_fields_, is_removed);
  }

  // Keeps a copy of `text` until the next load_row. Throws Failure(kLimitExceeded) if stages inflate the line without
  // bound.
  std::string_view store_text(std::string_view text);
  // Like store_text, but without its limits: a stored line must be readable.
  std::string_view copy_text(std::string_view text);
  // Like store_text, for the content of a JSON string. Returns std::nullopt if it has an invalid escape.
  std::optional<std::string_view> store_unescaped_text(std::string_view content);
  // Throws as store_text would for a text of `byte_count` bytes.
  void check_growth(size_t byte_count) const;
  // is_extracted_name, under this line's dialect.
  bool is_shown_as(std::string_view label_name, std::string_view queried_name) const;

 private:
  struct KnownName {
    std::string_view text;
    bool is_ascii = true;
  };

  struct TextStorage {
    std::array<char, 4096> first_block;
    std::pmr::monotonic_buffer_resource arena{first_block.data(), first_block.size()};
    // The label names of the first paths of all rows so far, since deriving one costs more than the rest of a field.
    absl::flat_hash_map<absl::string_view, KnownName> known_names;
    std::pmr::monotonic_buffer_resource name_arena;
    size_t known_name_bytes = 0;
  };

  // Returns `value` as valid UTF-8, and charges it, because a series key or a result will copy it.
  std::string_view accept_value(std::string_view value);
  KnownName find_field_name(std::string_view path);
  void load_label(const Field& field);
  void rename_conflicting_fields();
  void rename_reserved_labels();
  // True if the line has a service that a client has named, and no stage has removed.
  bool has_named_service() const { return !service_.empty() && service_ != kPlaceholderService; }
  Label* find_label(std::string_view name);
  // Returns the value that a native line shows under `name`, unless exactly one label has that name.
  std::optional<std::string_view> find_renamed_value(std::string_view name) const;
  // True if `name`, which is service or level, is another name of service_name or detected_level on this line.
  bool is_alias_of_built_in(std::string_view name) const {
    return is_built_in_visible(name, has_stream_labels_, dialect_);
  }
  // A row without stream labels has its service and level in their role. Returns that one, if `name` is its name.
  std::string_view* find_implicit_stream_label(std::string_view name);
  void remove_service();
  void remove_level();
  std::string_view replace_invalid_utf8(std::string_view text);

  logql::Dialect dialect_ = logql::Dialect::kNative;
  logql::LabelRules rules_ = logql::LabelRules::kCurrent;
  int64_t timestamp_ns_ = 0;
  std::string_view service_;
  std::string_view level_;
  std::string_view stored_service_;
  std::string_view stored_level_;
  std::string_view message_;
  std::span<const Field> fields_;
  const Field* event_marker_ = nullptr;
  std::vector<Label> labels_;
  std::vector<Label> empty_built_in_fields_;
  double sample_ = 0;
  std::string_view sample_label_;

  bool has_stream_labels_ = false;
  bool has_non_ascii_names_ = false;
  bool has_error_ = false;  // A stage has set __error__, but a later one may have removed it.
  bool is_message_derived_ = false;
  bool is_event_ = false;
  // An empty field `level` marks that the level comes from the message, so that a parsed one keeps its name.
  bool is_level_detected_ = false;
  bool is_level_removed_ = false;
  bool are_line_labels_hidden_ = false;  // The built-in `message` and `timestamp`.

  mutable std::string derived_text_;  // Empty until it is first read.
  std::string unescaped_text_;
  std::string name_buffer_;
  std::unique_ptr<TextStorage> storage_ = std::make_unique_for_overwrite<TextStorage>();
  size_t remaining_bytes_ = 0;
  size_t text_bytes_ = 0;
};

}  // namespace wintrail
