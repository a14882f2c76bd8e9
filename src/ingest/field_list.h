// The fields of one row while it is decoded, and the text that they refer to.
#pragma once

#include <array>
#include <vector>

#include "common/result.h"
#include "ingest/json_cursor.h"
#include "ingest/string_stop_index.h"
#include "part/event_marker.h"

namespace wintrail {

[[gnu::always_inline]] inline bool has_first_key(std::string_view path, std::string_view key) {
  return path.size() >= key.size() && (path.size() == key.size() || path[key.size()] == kPathSeparator) &&
         std::memcmp(path.data(), key.data(), key.size()) == 0;
}

// Constant names let the compiler compare words instead of calling memcmp.
template <class Predicate>
[[gnu::always_inline]] inline CoreRole find_core_role(std::string_view path, Predicate is_match) {
  if (path.size() < kCoreNames[kLevelRole].size()) return kNoRole;
  if (path[0] == 't') return is_match(path, kCoreNames[kTimestampRole]) ? kTimestampRole : kNoRole;
  if (path[0] == 's') return is_match(path, kCoreNames[kServiceRole]) ? kServiceRole : kNoRole;
  if (path[0] == 'l') return is_match(path, kCoreNames[kLevelRole]) ? kLevelRole : kNoRole;
  return is_match(path, kCoreNames[kMessageRole]) ? kMessageRole : kNoRole;
}

[[gnu::always_inline]] inline bool has_core_first_key(std::string_view path) {
  return find_core_role(path, has_first_key) != kNoRole;
}

// The value of each string member that has exactly a core name. Null data if there is none.
using CoreValues = std::array<std::string_view, kNoRole>;

// A value is empty if the cursor failed while reading it.
inline bool is_number(const Field& field) {
  return field.type == FieldType::kJson && !field.value.empty() && field.value[0] <= '9';
}

struct FieldList {
  // Every leaf repeats its parents' path, so an object below a longer path is kept as JSON text instead.
  static constexpr size_t kMaxParentPathBytes = 256;
  // A field takes up to 60 times the memory of its JSON text.
  static constexpr size_t kMaxFieldCount = 250'000;
  // Room for the fields that a decoder adds to an event.
  static constexpr size_t kMaxAddedFieldCount = 16;

  void clear_fields() {
    fields.clear();
    arena.clear_text();
  }
  [[gnu::always_inline]] void add_field(std::string_view path, std::string_view value,
                                        FieldType type = FieldType::kString) {
    // Counting bytes saves a division.
    if (std::span(fields).size_bytes() >= (kMaxFieldCount + kMaxAddedFieldCount) * sizeof(Field))
      throw_too_many_fields();
    // Arguments of emplace_back would be stored in words and reloaded in vectors, which stalls store forwarding.
    Field& field = fields.emplace_back();
    field.path = path;
    field.value = value;
    field.type = type;
  }

  // Reads an object and adds a field for each of its leaves.
  void read_object(JsonCursor& cursor);
  // The same, but the first string member with each core name goes to `core_values` instead. No alias can outrank
  // those, so this spares most events the search for aliases.
  void read_event(JsonCursor& cursor);
  // The same for a `line` that meets the conditions of ObjectScanner. Returns false, with this list in any state, if
  // the scanner declines the line or does not reach its end.
  bool scan_event(std::string_view line);
  // Reads any value and adds it, or its leaves, at `path`.
  void read_value(JsonCursor& cursor, std::string_view path);

  // Calls read_fields(). Returns false, with this list in any state, if that exceeds kMaxFieldCount.
  template <class Reader>
  bool read_within_limit(Reader read_fields) try {
    read_fields();
    return fields.size() <= kMaxFieldCount;
  } catch (const Failure&) {
    return false;
  }
  static std::string describe_field_limit();

  // Returns the index of the first field at `path`, or fields.size().
  size_t find_field(std::string_view path) const;
  // Removes the field and returns its value.
  std::string_view take_field(size_t index);

  // Returns the row's level, given the field that holds it. Renames the field to `level`, and returns in `is_consumed`
  // whether the level says all that the field did. If not, rename_reserved_fields turns it into level_raw.
  static std::string_view convert_level(Field& field, bool& is_consumed);

  // Queries return timestamp, service, level and message beside the fields, so a field with one of these names gets
  // the suffix _raw, as often as it takes to make the name unique. Members of a `service` object, as in the Elastic
  // Common Schema, get a dotted name instead.
  void rename_reserved_fields();

  [[noreturn]] static void throw_too_many_fields();

  std::vector<Field> fields;
  CoreValues core_values;
  TextArena arena;
  StringStopIndex string_stops;  // Only scan_event uses it.
};

}  // namespace wintrail
