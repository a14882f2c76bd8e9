#include "query/pipeline/field_json.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace wintrail {
namespace {

// Returns the first key of a nested path with its separator, and the empty text for a path of one key.
std::string_view get_object_prefix(const Field& field) {
  return field.path.substr(0, field.path.find(kPathSeparator) + 1);
}

bool has_split_object(std::span<const Field> fields) {
  absl::InlinedVector<std::string_view, 16> prefixes;
  std::string_view previous_prefix;
  for (const Field& field : fields) {
    const std::string_view prefix = get_object_prefix(field);
    if (!prefix.empty() && prefix != previous_prefix) prefixes.push_back(prefix);
    previous_prefix = prefix;
  }
  std::ranges::sort(prefixes);
  return std::ranges::adjacent_find(prefixes) != prefixes.end();
}

void join_split_objects(std::span<Field> fields) {
  if (fields.size() < 3 || !has_split_object(fields)) return;
  absl::flat_hash_map<std::string_view, size_t> first_indexes;
  // The index of each field's first sibling, and its own.
  std::vector<std::pair<size_t, size_t>> order;
  for (size_t index = 0; index < fields.size(); ++index) {
    const std::string_view prefix = get_object_prefix(fields[index]);
    order.emplace_back(prefix.empty() ? index : first_indexes.try_emplace(prefix, index).first->second, index);
  }
  std::ranges::sort(order);
  const std::vector<Field> unordered_fields(fields.begin(), fields.end());
  for (size_t index = 0; index < fields.size(); ++index) fields[index] = unordered_fields[order[index].second];
}

void append_key(std::string& output, std::string_view key, JsonStringWriter append_string) {
  if (output.back() != '{') output.push_back(',');
  append_string(output, key);
  output.push_back(':');
}

}  // namespace

void append_field_members(std::string& output, std::span<Field> fields, JsonStringWriter append_string) {
  // Where each open object ends in `fields`. A path can nest deeper than the call stack should.
  absl::InlinedVector<size_t, 8> object_ends = {fields.size()};
  join_split_objects(fields);
  for (size_t index = 0; index < fields.size();) {
    const Field& field = fields[index];
    if (const std::string_view prefix = get_object_prefix(field); !prefix.empty()) {
      append_key(output, prefix.substr(0, prefix.size() - 1), append_string);
      output.push_back('{');
      size_t end = index;
      for (; end < object_ends.back() && fields[end].path.starts_with(prefix); ++end) {
        fields[end].path.remove_prefix(prefix.size());
      }
      object_ends.push_back(end);
      join_split_objects(fields.subspan(index, end - index));
      continue;
    }
    append_key(output, field.path, append_string);
    if (field.type == FieldType::kString) {
      append_string(output, field.value);
    } else {
      output.append(field.value);
    }
    for (++index; object_ends.size() > 1 && object_ends.back() == index; object_ends.pop_back()) output.push_back('}');
  }
}

}  // namespace wintrail
