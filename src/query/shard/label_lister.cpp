#include "query/shard/label_lister.h"

#include <absl/container/flat_hash_set.h>

#include "part/event_marker.h"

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

bool LabelLister::is_listed(std::string_view built_in_name, bool has_stream_labels) const {
  return is_built_in_visible(built_in_name, has_stream_labels, scanner_.get_plan().dialect);
}

bool LabelLister::lists_fields() const { return scanner_.get_plan().dialect == logql::Dialect::kNative; }

void LabelLister::add_service_name(bool has_stream_labels) {
  add_name(is_listed(kServiceLabel, has_stream_labels) ? kServiceLabel : kServiceAliasLabel);
}

void LabelLister::add_line_names(const LogLine& line) {
  if (line.has_service()) add_service_name(line.has_stream_labels());
  if (line.has_level() && is_listed(kLevelLabel, line.has_stream_labels())) {
    add_name(kLevelLabel);
  }
  for (const Label& label : line.get_labels()) {
    if (label.is_listed() && (label.origin == Label::Origin::kStream || lists_fields())) add_name(label.name);
  }
}

void LabelLister::add_row_names(const RowList& rows) {
  OpenGranule& granule = scanner_.get_granule();
  GranuleReader& reader = granule.get_reader();
  const std::span<const FieldKey> keys = reader.read_field_keys();
  std::string buffer;
  absl::flat_hash_set<NameCode> stream_names;
  for (const FieldKey& key : keys) {
    if (is_stream_label(key.path)) stream_names.insert(compute_name_code(key.path));
  }
  if (!stream_names.empty()) stream_names.insert(compute_name_code(kServiceAliasLabel));
  // A field is renamed on the rows that have a stream label of its name. With a built-in name, it is a label only if it
  // is not empty, and it may be renamed.
  const auto depends_on_row = [&](std::string_view path, std::string_view name) {
    const LabelSource source = get_label_source(name);
    if (is_stream_label(path)) {
      return source > LabelSource::kField ||
             (source == LabelSource::kService &&
              !granule.get_part().is_label_in_index({std::string(name)}, &granule.get_match()));
    }
    return (source != LabelSource::kField && (source != LabelSource::kLevel || !table_.contains_series(name))) ||
           (!stream_names.empty() && stream_names.contains(compute_name_code(path)));
  };
  enum class KeyState : uint8_t { kNew, kListed, kDependsOnRow };
  std::vector<KeyState> key_states(keys.size());
  // For each record that has been listed: whether it has a stream label.
  std::vector<std::optional<bool>> stream_flags(granule.get_index().row_count);
  // For each record: the first row at which it may have other names, because that row has another service.
  std::vector<uint32_t> listed_ends(granule.get_index().row_count);
  const std::span<const uint32_t> records = reader.read_row_entries(EntryKind::kRecord);
  const ServiceRun* run = granule.get_runs().data();
  for (const uint32_t row : rows) {
    if (row < listed_ends[records[row]]) continue;
    std::optional<bool>& has_stream_labels = stream_flags[records[row]];
    has_stream_labels = false;
    bool needs_line = false;
    for (const uint32_t key : reader.read_record_keys(records[row])) {
      const std::string_view path = keys[key].path;
      if (!is_stream_label(path) && (!lists_fields() || is_event_marker(path))) continue;
      if (key_states[key] == KeyState::kNew) {
        const std::string_view name = get_field_label_name(path, buffer);
        key_states[key] = depends_on_row(path, name) ? KeyState::kDependsOnRow : KeyState::kListed;
        if (key_states[key] == KeyState::kListed) add_name(name);
      }
      needs_line |= key_states[key] == KeyState::kDependsOnRow;
      if (is_stream_label(path)) has_stream_labels = true;
    }
    if (needs_line) add_line_names(scanner_.read_accepted_line(row));
    while (row >= run->first_row + run->row_count) ++run;
    listed_ends[records[row]] = needs_line ? run->first_row + run->row_count : UINT32_MAX;
  }

  for (const bool has_stream_labels : {false, true}) {
    if (std::ranges::find(stream_flags, has_stream_labels) != stream_flags.end()) add_service_name(has_stream_labels);
  }
  const auto has_level = [&](uint32_t row) {
    return is_listed(kLevelLabel, *stream_flags[records[row]]) &&
           !granule.get_index().levels[reader.read_level_indexes()[row]].empty();
  };
  if (!table_.contains_series(kLevelLabel) && std::ranges::any_of(rows, has_level)) add_name(kLevelLabel);
}

}  // namespace wintrail
