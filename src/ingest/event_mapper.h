// Turns the fields of a JSON log event into a row, by finding its timestamp, service, level and message under the
// names that loggers use. Whatever is not taken for one of those stays a field, and a marker records the rest.
#pragma once

#include <array>

#include "common/timestamp.h"
#include "ingest/field_list.h"
#include "ingest/marker_writer.h"
#include "ingest/row_sink.h"

namespace wintrail {

struct FieldAlias;

// Loggers number their levels on different scales: 40 is a warning in pino and an error in Python. If `level_text` is a
// number, returns the level that another of `fields` gives by name. Otherwise returns an empty string.
std::string_view find_level_name(std::string_view level_text, std::span<const Field> fields);

class EventMapper {
 public:
  // Both arguments must outlive the mapper.
  EventMapper(const InsertRequest& request, RowSink& sink);

  // `event` comes from FieldList::read_event.
  // `fallback_service` applies if neither the event nor the parameters name a service. The last `added_field_count`
  // fields are not from the event.
  void add_event(FieldList& event, uint64_t line_number, std::string_view fallback_service = kUnknownService,
                 size_t added_field_count = 0);
  // Adds a line that is not a JSON object.
  void add_text(std::string_view text, std::span<const Field> fields = {},
                std::string_view fallback_service = kUnknownService);

  // The rest is for JsonLineEncoder.
  bool has_custom_names() const { return has_custom_names_; }
  bool detects_wrapped_levels() const { return detects_wrapped_levels_; }
  // Null until the cluster has kEventMarkerFormatVersion.
  MarkerWriter* find_marker_writer() { return marker_writer_ ? &*marker_writer_ : nullptr; }
  std::string_view get_default_service() const { return default_service_; }
  std::optional<int64_t> parse_timestamp_text(std::string_view text) {
    const std::optional<int64_t> timestamp_ns = timestamp_parser_.parse_text(text);
    // As a Unix time, 202701101000 is in 1976, and 2027011010 in 2034.
    const int64_t now_ns = sink_.get_arrival_time_ns();
    const bool is_usual =
        !timestamp_ns || (*timestamp_ns >= int64_t{1'000'000'000'000'000'000} && *timestamp_ns <= now_ns);
    return is_usual || !is_date_without_separators(text, now_ns) ? timestamp_ns : std::nullopt;
  }
  std::optional<int64_t> parse_field_timestamp(const Field& field, const FieldAlias& alias);

 private:
  // The best field found so far for one role.
  struct Candidate {
    Field* field = nullptr;
    const FieldAlias* alias = nullptr;
  };

  // Returns false, with `event` unchanged, unless it has all four core values in a usual form.
  bool add_canonical_event(FieldList& event);
  void add_aliased_event(FieldList& event, uint64_t line_number, std::string_view fallback_service);
  std::string_view consume_member(Field& field, CoreRole role);
  // `level_path` is what the event called the field that has `level_text` and the path `level`, if there is one.
  void rename_reserved_fields(FieldList& event, std::string_view level_path, std::string_view level_text);
  void add_marked_row(FieldList& event, Row& row, std::optional<int64_t> timestamp_ns);
  void select_candidates(FieldList& event);
  void select_custom_candidates(FieldList& event);
  CoreRole find_custom_role(const Field& field) const;
  void replace_unlikely_timestamp(FieldList& event, int64_t& timestamp_ns);
  void warn_about_timestamp_object(const FieldList& event, uint64_t line_number);
  std::optional<int64_t> take_timestamp(FieldList& event, uint64_t line_number);
  std::string_view take_service(const FieldList& event, std::string_view fallback_service);
  std::string_view take_level(FieldList& event);
  std::string_view take_message(FieldList& event);
  bool is_collected_line(const FieldList& event) const;

  RowSink& sink_;
  TimestampParser timestamp_parser_;
  std::string_view default_service_;
  // Indexed by role, like candidates_.
  std::array<std::string_view, kNoRole> custom_names_;
  bool has_custom_names_ = false;
  bool names_containers_by_pod_label_;
  bool detects_wrapped_levels_;  // Release 0.3.0 does not know the mark of a detected level.
  // The one field of the sink's stream of text lines. Its value is empty until the first line.
  Field text_label_;
  std::array<Candidate, kNoRole> candidates_;
  // How many fields of the event have an alias of each role.
  std::array<uint32_t, kNoRole> alias_counts_{};

  std::optional<MarkerWriter> marker_writer_;
  // For the marker of the current event.
  WrittenKeys written_keys_;
  std::vector<RenamedKey<std::string_view>> renamed_keys_;
  std::string_view time_text_;
  std::vector<std::string_view> written_paths_;
};

}  // namespace wintrail
