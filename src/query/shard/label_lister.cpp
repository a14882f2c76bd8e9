#include "query/shard/label_lister.h"

#include <absl/container/flat_hash_set.h>

namespace wintrail {
namespace {

constexpr uint64_t kKeyCostNs = 60;

}  // namespace

void LabelLister::add_name(std::string_view name) {
  Slice& slice = scanner_.get_granule().get_slice();
  slice.context.check_cancellation();
  slice.add_cost(kKeyCostNs);
  if (table_.get_series_count() < max_name_count_) table_.add_count(name, {0, 1});
}

void LabelLister::add_line_names(const LogLine& line) {
  if (!line.get_service().empty()) add_name(kServiceLabel);
  if (!line.get_level().empty()) add_name(kLevelLabel);
  for (const Label& label : line.get_labels()) add_name(label.name);
}

void LabelLister::add_row_names(const RowList& rows) {
  OpenGranule& granule = scanner_.get_granule();
  GranuleReader& reader = granule.get_reader();
  add_name(kServiceLabel);
  const auto has_level = [&](uint32_t row) {
    return !granule.get_index().levels[reader.read_level_indexes()[row]].empty();
  };
  if (!table_.contains_series(kLevelLabel) && std::ranges::any_of(rows, has_level)) add_name(kLevelLabel);

  const std::span<const FieldKey> keys = reader.read_field_keys();
  std::string buffer;
  absl::flat_hash_set<NameCode> stream_names;
  for (const FieldKey& key : keys) {
    if (is_stream_label(key.path)) stream_names.insert(compute_name_code(key.path));
  }
  enum class KeyState : uint8_t { kNew, kListed, kDependsOnRecord };
  std::vector<KeyState> key_states(keys.size());
  std::vector<bool> is_record_listed(granule.get_index().row_count);
  const std::span<const uint32_t> records = reader.read_row_entries(EntryKind::kRecord);
  for (const uint32_t row : rows) {
    if (is_record_listed[records[row]]) continue;
    is_record_listed[records[row]] = true;
    bool needs_line = false;
    for (const uint32_t key : reader.read_record_keys(records[row])) {
      if (key_states[key] == KeyState::kNew) {
        // A field is renamed on the rows that have a stream label of its name.
        const std::string_view path = keys[key].path;
        const bool may_conflict =
            !stream_names.empty() && !is_stream_label(path) && stream_names.contains(compute_name_code(path));
        key_states[key] = may_conflict ? KeyState::kDependsOnRecord : KeyState::kListed;
        if (!may_conflict) add_name(get_field_label_name(path, buffer));
      }
      needs_line |= key_states[key] == KeyState::kDependsOnRecord;
    }
    if (needs_line) add_line_names(scanner_.read_accepted_line(row));
  }
}

}  // namespace wintrail
