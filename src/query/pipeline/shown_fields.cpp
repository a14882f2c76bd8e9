#include "query/pipeline/shown_fields.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <bitset>
#include <ranges>
#include <unordered_set>

#include "part/column.h"

namespace wintrail {
namespace {

using Origin = Label::Origin;

// A field whose key is not a stored one, so that another member of the line may have it.
struct DerivedKey {
  size_t field_index;
  std::string_view suffix;  // Appended if the key is taken.
  bool is_stored_label = false;

  // The lowest rank keeps a key. Of several stored labels, queries read the last.
  int64_t get_rank() const { return static_cast<int64_t>(field_index + 1) * (is_stored_label ? -1 : 1); }
};

std::string_view get_first_key(std::string_view path) { return path.substr(0, path.find(kPathSeparator)); }

std::string make_numbered_key(std::string_view key, std::string_view suffix, size_t number) {
  return fmt::format("{}{}_{}", key, key.ends_with(suffix) ? "" : suffix, number);
}

// Renames the fields of `derived_keys`, which ascend by index, until no other member of the line has their key. `texts`
// holds the new paths.
void rename_duplicate_keys(std::span<Field> fields, std::span<DerivedKey> derived_keys,
                           std::forward_list<std::string>& texts) {
  if (derived_keys.empty()) return;
  if (derived_keys.size() == 1) {
    // Many lines have only level_raw, and need no hash set.
    const std::string_view key = get_first_key(fields[derived_keys[0].field_index].path);
    if (std::ranges::count_if(fields, [&](const Field& field) { return field.path.starts_with(key); }) == 1) return;
  }
  absl::flat_hash_set<std::string_view> keys(fields.size());
  for (size_t index = 0; index < fields.size(); ++index) {
    if (!std::ranges::binary_search(derived_keys, index, {}, &DerivedKey::field_index))
      keys.insert(get_first_key(fields[index].path));
  }
  std::ranges::sort(derived_keys, {}, &DerivedKey::get_rank);
  // The members of an object share its new key, which is empty until it is chosen.
  absl::flat_hash_map<std::string_view, std::string_view> object_keys;
  std::vector<DerivedKey> duplicates;
  for (const DerivedKey& derived : derived_keys) {
    const std::string_view path = fields[derived.field_index].path;
    const std::string_view key = get_first_key(path);
    const bool is_nested = key.size() < path.size();
    const bool is_new = keys.insert(key).second;
    if (is_nested ? object_keys.try_emplace(key, is_new ? key : "").first->second.empty() : !is_new)
      duplicates.push_back(derived);
  }
  size_t key_number = 0;
  for (const DerivedKey& duplicate : duplicates) {
    std::string_view& path = fields[duplicate.field_index].path;
    const std::string_view key = get_first_key(path);
    std::string_view scalar_key;
    std::string_view& new_key = key.size() < path.size() ? object_keys[key] : scalar_key;
    if (new_key.empty()) {
      std::string& text = texts.emplace_front(key).append(duplicate.suffix);
      if (keys.contains(text)) text.append(duplicate.suffix);
      // Further suffixes would take quadratic space.
      while (keys.contains(text)) text = make_numbered_key(key, duplicate.suffix, ++key_number);
      keys.insert(new_key = text);
    }
    path = texts.emplace_front(new_key).append(path.substr(key.size()));
  }
}

// False only if no path is repeated, and none is that of an object too. It spares most lines the exact search.
bool may_have_hidden_scalar(std::span<const Field> fields) {
  constexpr size_t kBitCount = 4096;
  std::bitset<kBitCount> hashes;
  std::bitset<kBitCount> sizes;
  const auto get_bits = [&](std::string_view path) {
    const uint64_t hash = std::hash<std::string_view>()(path);
    return std::pair(hashes[hash % kBitCount], hashes[(hash >> 32) % kBitCount]);
  };
  for (const Field& field : fields) {
    auto [first_bit, second_bit] = get_bits(field.path);
    if (first_bit && second_bit) return true;
    first_bit = second_bit = sizes[field.path.size() % kBitCount] = true;
  }
  for (const Field& field : fields) {
    for (size_t size = 0; (size = field.path.find(kPathSeparator, size)) != std::string_view::npos; ++size) {
      if (!sizes[size % kBitCount]) continue;
      if (const auto [first_bit, second_bit] = get_bits(field.path.substr(0, size)); first_bit && second_bit)
        return true;
    }
  }
  return false;
}

// At any depth, gives kRawSuffix to each scalar whose key an object or a later scalar has. Of equal scalars, one stays.
void rename_hidden_scalars(ShownFields& shown) {
  if (!may_have_hidden_scalar(shown.fields)) return;
  std::vector<std::string_view> paths;
  absl::flat_hash_set<NameCode> names;
  for (const Field& field : shown.fields) {
    paths.push_back(field.path);
    names.insert(compute_name_code(field.path));
  }
  std::ranges::sort(paths);
  const auto is_object = [&](std::string_view path) {
    const std::string prefix = std::string(path) + kPathSeparator;
    const auto member = std::ranges::lower_bound(paths, std::string_view(prefix));
    return member != paths.end() && member->starts_with(prefix);
  };
  absl::flat_hash_map<std::string_view, Field> last_fields;
  std::vector<Field> kept_fields;
  size_t key_number = 0;
  for (Field field : std::views::reverse(shown.fields)) {
    const auto [last, is_last] = last_fields.try_emplace(field.path, field);
    if (!is_last && last->second.value == field.value && last->second.type == field.type) continue;
    if (!is_last || is_object(field.path)) {
      std::string& path = shown.texts.emplace_front(field.path).append(kRawSuffix);
      const auto is_taken = [&] { return names.contains(compute_name_code(path)) || is_object(path); };
      if (is_taken()) path.append(kRawSuffix);
      while (is_taken()) path = make_numbered_key(field.path, kRawSuffix, ++key_number);
      names.insert(compute_name_code(field.path = path));
    }
    kept_fields.push_back(field);
  }
  shown.fields.assign(kept_fields.rbegin(), kept_fields.rend());
}

}  // namespace

ShownFields::ShownFields(const LogLine& line, bool reserves_provenance_keys)
    : built_ins{{{kServiceLabel, line.get_service()},
                 {kLevelLabel, line.get_level()},
                 {kMessageLabel, line.is_message_derived() ? "" : line.get_message()}}} {
  absl::InlinedVector<DerivedKey, 32> derived_keys;
  std::optional<bool> stores_service_name;
  // The built-in service_name displaces the member `name` of an object `service`, but does not split that object.
  const auto stays_in_object = [&](const Field& field) {
    if (get_first_key(field.path) != kServiceLabel ||
        field.path.substr(kServiceLabel.size()) != std::string{kPathSeparator} + "name")
      return false;
    if (!stores_service_name) {
      stores_service_name =
          std::ranges::count(line.get_fields(), std::string(kStreamLabelPrefix).append(kServiceAliasLabel),
                             &Field::path) > 0;
    }
    return !*stores_service_name;
  };
  // An OTLP record may have an attribute `level` beside the level_raw of its severity text.
  const bool has_raw_level =
      line.has_stream_labels() && std::ranges::count(line.get_labels(), "level_raw", &Label::name) > 0;
  for (const Label& label : line.get_labels()) {
    const bool is_stored = label.origin != Origin::kStage;
    Field field = is_stored ? *label.field : Field{label.name, label.value};
    std::string_view suffix = is_stored ? "" : kConflictSuffix;  // Empty for a stored key.
    if (label.origin == Origin::kStream) field.path.remove_prefix(kStreamLabelPrefix.size());
    // A displaced field has the name that queries use.
    if (label.origin == Origin::kField && label.name.ends_with(kConflictSuffix) &&
        label.name != get_field_label_name(field.path, texts.emplace_front()) && !stays_in_object(field)) {
      field.path = label.name;
      suffix = kConflictSuffix;
    }
    auto* const built_in =
        std::ranges::find(built_ins, field.path == kDetectedLevelLabel ? "" : resolve_label_alias(label.name),
                          [](const auto& member) { return member.first; });
    if (is_stored && built_in != built_ins.end() && built_in->second == field.value) {
      // Under an alias, only a stream label that hides no other one is redundant.
      const bool is_only_stream_label =
          label.origin == Origin::kStream && std::ranges::count(line.get_labels(), label.name, &Label::name) == 1;
      if (built_in->first == field.path || is_only_stream_label) continue;
    }
    if (!is_stored && (label.name == kServiceLabel || label.name == kLevelLabel)) {
      built_in->second = label.value;
      continue;
    }
    const std::string_view name = get_first_key(field.path);
    const bool is_built_in = get_label_source(name) != LabelSource::kField && resolve_label_alias(name) == name;
    if (is_built_in || (reserves_provenance_keys && (name == "_shard" || name == "_block"))) {
      const std::string_view raw_suffix = has_raw_level && name == kLevelLabel ? "_raw_raw" : kRawSuffix;
      suffix = is_built_in && is_stored ? kRawSuffix : kConflictSuffix;
      field.path =
          texts.emplace_front(std::string(field.path).insert(name.size(), suffix == kRawSuffix ? raw_suffix : suffix));
    }
    if (!suffix.empty()) derived_keys.push_back({fields.size(), suffix, is_stored});
    fields.push_back(field);
  }
  std::unordered_set<std::string_view> paths;  // Of the first `listed_count` fields.
  size_t listed_count = 0;
  // An empty field under a built-in name or its alias is no label.
  for (const Label& label : line.get_empty_built_in_fields()) {
    if (label.origin == Origin::kStream) continue;
    const Field& field = *label.field;
    const std::string_view name = get_first_key(field.path);
    const bool is_alias = resolve_label_alias(label.name) != label.name;
    // On a row without stream labels, it only marks an event whose message is empty.
    if (!is_alias && !line.has_stream_labels()) continue;
    if (!is_alias || name == kServiceLabel) {
      derived_keys.push_back({fields.size(), kRawSuffix});
      fields.push_back({texts.emplace_front(field.path).insert(name.size(), kRawSuffix)});
      continue;
    }
    while (listed_count < fields.size()) paths.insert(fields[listed_count++].path);
    const bool is_displaced = paths.contains(field.path);
    if (name == field.path) derived_keys.push_back({fields.size(), kConflictSuffix});
    fields.push_back(is_displaced ? Field{texts.emplace_front(std::string(field.path).append(kConflictSuffix))}
                                  : field);
  }
  rename_duplicate_keys(fields, {derived_keys.data(), derived_keys.size()}, texts);
  rename_hidden_scalars(*this);
}

std::optional<std::string_view> ShownFields::find_value(std::string_view name) const {
  std::string buffer;
  for (const Field& field : std::views::reverse(fields)) {
    if (is_label_named(get_field_label_name(field.path, buffer), name)) return field.value;
  }
  return std::nullopt;
}

}  // namespace wintrail
