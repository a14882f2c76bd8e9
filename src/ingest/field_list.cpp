#include "ingest/field_list.h"

#include <array>

#include "ingest/level.h"
#include "ingest/utf8.h"

namespace wintrail {
namespace {

constexpr std::string_view kSeparator(&kPathSeparator, 1);
constexpr std::array<std::string_view, 4> kReservedNames = {"timestamp", "service", "level", "message"};
constexpr size_t kServiceIndex = 1;
// Beyond this many suffixes a name may repeat, which bounds the search for a unique one.
constexpr int kMaxSuffixCount = 4;

bool has_first_key(std::string_view path, std::string_view key) {
  return path.size() >= key.size() && (path.size() == key.size() || path[key.size()] == kPathSeparator) &&
         are_texts_equal({path.data(), key.size()}, key);
}

// Returns an index into kReservedNames, or its size.
size_t find_reserved_name(std::string_view path) {
  if (path.empty()) return kReservedNames.size();
  const size_t index = path[0] == 's' ? 1 : path[0] == 'l' ? 2 : path[0] == 'm' ? 3 : 0;
  return has_first_key(path, kReservedNames[index]) ? index : kReservedNames.size();
}

std::string_view make_unique_name(FieldList& list, size_t reserved_index) {
  static constexpr std::array<std::string_view, 4> kRawNames = {"timestamp_raw", "service_raw", "level_raw",
                                                                "message_raw"};
  std::string_view name = kRawNames[reserved_index];
  const auto uses_name = [&](const Field& field) { return has_first_key(field.path, name); };
  for (int count = 1; count < kMaxSuffixCount && std::ranges::any_of(list.fields, uses_name); ++count) {
    name = list.arena.store_text(name, "_raw");
  }
  return name;
}

}  // namespace

void FieldList::read_object(JsonCursor& cursor) {
  cursor.visit_members(arena, [&](std::string_view key) {
    cursor.peek_character() == '"' ? add_field(key, cursor.read_string(arena)) : read_value(cursor, key);
  });
}

void FieldList::read_value(JsonCursor& cursor, std::string_view path) {
  const char first = cursor.peek_character();
  if (first == '"') {
    add_field(path, cursor.read_string(arena));
  } else if (first != '{' || cursor.is_at_empty_object() || path.size() > kMaxParentPathBytes) {
    add_field(path, cursor.read_json_text(arena), FieldType::kJson);
  } else {
    cursor.visit_members(arena,
                         [&](std::string_view key) { read_value(cursor, arena.store_text(path, kSeparator, key)); });
  }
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
  const bool is_usable = field.value.size() <= kMaxLevelBytes && (is_text || field.value[0] <= '9');
  if (level.empty() && is_usable) level = field.value;
  is_consumed = is_text && are_texts_equal(level, field.value);
  return level;
}

std::string_view FieldList::take_level(size_t index) {
  bool is_consumed = false;
  const std::string_view level = convert_level(fields[index], is_consumed);
  if (is_consumed) take_field(index);
  return level;
}

void FieldList::rename_reserved_fields() {
  std::array<std::string_view, kReservedNames.size()> object_names;
  std::array<int, kReservedNames.size()> leaf_counts{};
  for (Field& field : fields) {
    const size_t index = find_reserved_name(field.path);
    if (index == kReservedNames.size()) continue;
    const std::string_view suffix = field.path.substr(kReservedNames[index].size());
    if (suffix.empty()) {
      field.path = ++leaf_counts[index] <= kMaxSuffixCount ? make_unique_name(*this, index)
                                                           : arena.store_text(field.path, "_raw");
    } else if (index == kServiceIndex) {
      field.path = arena.store_text("service.", suffix.substr(1));
    } else {
      if (object_names[index].empty()) object_names[index] = make_unique_name(*this, index);
      field.path = arena.store_text(object_names[index], suffix);
    }
  }
}

}  // namespace wintrail
