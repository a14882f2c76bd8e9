#include "ingest/field_list.h"

#include <absl/container/flat_hash_set.h>

#include <array>

#include "common/result.h"
#include "ingest/level.h"
#include "ingest/object_scanner.h"
#include "ingest/text.h"

namespace wintrail {
namespace {

constexpr std::string_view kSeparator(&kPathSeparator, 1);
constexpr std::string_view kServicePrefix = "service.";
// Beyond this many suffixes a name may repeat, which bounds the search for a unique one.
constexpr int kMaxSuffixCount = 4;

std::string_view make_unique_name(FieldList& list, CoreRole role) {
  static constexpr std::array<std::string_view, 4> kRawNames = {"timestamp_raw", "service_raw", "level_raw",
                                                                "message_raw"};
  std::string_view name = kRawNames[role];
  const auto uses_name = [&](const Field& field) { return has_first_key(field.path, name); };
  for (int count = 1; count < kMaxSuffixCount && std::ranges::any_of(list.fields, uses_name); ++count) {
    name = list.arena.store_text(name, "_raw");
  }
  return name;
}

std::string_view get_first_key(std::string_view path) { return path.substr(0, path.find(kPathSeparator)); }

// Returns "version" for a field "service.version", and so on.
absl::flat_hash_set<std::string_view> list_dotted_service_members(const FieldList& list) {
  absl::flat_hash_set<std::string_view> members;
  for (const Field& field : list.fields) {
    if (field.path.starts_with(kServicePrefix)) members.insert(get_first_key(field.path.substr(kServicePrefix.size())));
  }
  return members;
}

[[gnu::noinline]] void rename_fields(FieldList& list) {
  const auto dotted_members = list_dotted_service_members(list);
  std::array<std::string_view, kNoRole> object_names;
  std::array<int, kNoRole> leaf_counts{};
  for (Field& field : list.fields) {
    const CoreRole role = find_core_role(field.path, has_first_key);
    if (role == kNoRole) continue;
    const std::string_view suffix = field.path.substr(kCoreNames[role].size());
    if (suffix.empty()) {
      field.path = ++leaf_counts[role] <= kMaxSuffixCount ? make_unique_name(list, role)
                                                          : list.arena.store_text(field.path, "_raw");
    } else if (role == kServiceRole && !dotted_members.contains(get_first_key(suffix.substr(1)))) {
      field.path = list.arena.store_text(kServicePrefix, suffix.substr(1));
    } else {
      if (object_names[role].empty()) object_names[role] = make_unique_name(list, role);
      field.path = list.arena.store_text(object_names[role], suffix);
    }
  }
}

[[gnu::always_inline]] inline void add_string_member(FieldList& event, std::string_view key, std::string_view value) {
  const CoreRole role = find_core_role(key, std::equal_to());
  if (role == kNoRole || event.core_values[role].data() != nullptr) return event.add_field(key, value);
  event.core_values[role] = value;
}

struct FieldCollector {
  [[gnu::always_inline]] bool add_leaf(const ScannedLeaf& leaf) const {
    if (!leaf.parent.empty()) {
      event.add_field(event.arena.join_padded(leaf.parent, leaf.key), leaf.value, leaf.type);
    } else if (leaf.type == FieldType::kString) {
      add_string_member(event, leaf.key, leaf.value);
    } else {
      event.add_field(leaf.key, leaf.value, leaf.type);
    }
    return true;
  }
  static void change_parent() {}

  FieldList& event;
};

WINTRAIL_KERNEL const char* collect_fields(std::string_view text, FieldList& event) {
  const FieldCollector collector{event};
  event.string_stops.index_text(text);
  return ObjectScanner(text, event.string_stops, event.arena).scan_object(collector);
}

}  // namespace

bool FieldList::scan_event(std::string_view line) {
  core_values = {};
  return columnar::run_kernel<&collect_fields>(line, *this) == line.end();
}

void FieldList::read_object(JsonCursor& cursor) {
  cursor.visit_members(
      arena, [&](std::string_view key, std::string_view value) { add_field(key, value); },
      [&](std::string_view key, std::string_view text) { add_field(key, text, FieldType::kJson); },
      [&](std::string_view key) { read_value(cursor, key); });
}

void FieldList::read_event(JsonCursor& cursor) {
  core_values = {};
  const auto add_string = [this](std::string_view key, std::string_view value)
                              __attribute__((always_inline)) { add_string_member(*this, key, value); };
  cursor.visit_members(
      arena, add_string, [&](std::string_view key, std::string_view text) { add_field(key, text, FieldType::kJson); },
      [&](std::string_view key) { read_value(cursor, key); });
}

void FieldList::read_value(JsonCursor& cursor, std::string_view path) {
  const char first = cursor.peek_character();
  if (first == '"' || cursor.is_at_non_finite_number()) return add_field(path, cursor.read_as_text(arena));
  if (first != '{' || cursor.is_at_empty_object() || path.size() > kMaxParentPathBytes) {
    return add_field(path, cursor.read_json_text(arena), FieldType::kJson);
  }
  const std::string_view parent = arena.store_text(path, kSeparator);
  cursor.visit_members(
      arena, [&](std::string_view key, std::string_view value) { add_field(arena.join_padded(parent, key), value); },
      [&](std::string_view key, std::string_view text) {
        add_field(arena.join_padded(parent, key), text, FieldType::kJson);
      },
      [&](std::string_view key) { read_value(cursor, arena.join_padded(parent, key)); });
}

std::string FieldList::describe_field_limit() { return fmt::format("more than {} fields", kMaxFieldCount); }

void FieldList::throw_too_many_fields() {
  throw_failure(ErrorCode::kTooLarge, "a line has {}", describe_field_limit());
}

size_t FieldList::find_field(std::string_view path) const {
  const auto is_match = [&](const Field& field) { return are_texts_equal(field.path, path); };
  return std::ranges::find_if(fields, is_match) - fields.begin();
}

std::string_view FieldList::take_field(size_t index) {
  const std::string_view value = fields[index].value;
  fields.erase(fields.begin() + static_cast<ptrdiff_t>(index));
  return value;
}

std::string_view FieldList::convert_level(Field& field, bool& is_consumed) {
  field.path = "level";
  std::string_view level = normalize_level(field.value);
  const bool is_text = field.type == FieldType::kString;
  const bool is_usable = field.value.size() <= kMaxLevelBytes && (is_text || is_number(field));
  if (level.empty() && is_usable) level = field.value;
  is_consumed = is_text && are_texts_equal(level, field.value);
  return level;
}

void FieldList::rename_reserved_fields() {
  const auto is_reserved = [](const Field& field) { return has_core_first_key(field.path); };
  if (std::ranges::any_of(fields, is_reserved)) rename_fields(*this);
}

}  // namespace wintrail
