#include "query/shard/label_reader.h"

#include <array>

#include "part/service_key.h"

namespace wintrail {
namespace {

constexpr std::array<uint32_t, 2> kConstantCodes = {kAbsentCode, 1};
constexpr std::array<std::string_view, 2> kSpecialValues = {"", kUndecidedValue};
constexpr LabelColumn kAbsentColumn{{{}, std::span(kConstantCodes).first(1)}, std::span(kSpecialValues).first(1)};
constexpr LabelColumn kUndecidedColumn{{{}, std::span(kConstantCodes).last(1)}, kSpecialValues};

// Each key costs a pass over the granule, so with more than this it is cheaper to read rows.
constexpr size_t kMaxKeyCount = 16;
constexpr uint64_t kColumnCostNs = 2000;
constexpr uint64_t kValueCostNs = 20;

}  // namespace

LabelColumn get_undecided_column() { return kUndecidedColumn; }

LabelColumn read_stored_column(OpenGranule& granule, const ColumnKey& key) {
  const std::optional<Column> stored = granule.get_reader().read_column(key);
  if (!stored) return kUndecidedColumn;
  granule.get_slice().add_cost(kColumnCostNs + (kValueCostNs * stored->values.size()) + stored->codes.size());
  return {{stored->entry_kind, stored->codes}, stored->values};
}

EntryValues<bool> read_stream_presence(OpenGranule& granule) {
  static constexpr bool kFalse = false;
  if (!granule.get_index().traits.has_stream_label) return {{}, {&kFalse, 1}};
  GranuleReader& reader = granule.get_reader();
  const std::span<const FieldKey> keys = reader.read_field_keys();
  const std::span presence = granule.allocate_array<bool>(reader.read_entry_row_counts(EntryKind::kRecord).size());
  for (uint32_t record = 0; record < presence.size(); ++record) {
    presence[record] = std::ranges::any_of(reader.read_record_keys(record),
                                           [&](uint32_t key) { return is_stream_label(keys[key].path); });
  }
  if (std::ranges::find(presence, false) == presence.end()) return {{}, presence.first(1)};
  return {EntryKind::kRecord, presence};
}

LabelReader::LabelReader(OpenGranule& granule, const LabelReference& label) : granule_(granule), label_(label) {
  if (granule.get_part().is_label_in_index(label, granule.get_index().traits)) return;
  granule.get_slice().add_cost(kColumnCostNs);
  std::string buffer;
  bool has_folded_name = false;
  for (const ColumnKey& key : granule.get_reader().find_columns(ColumnSource::kFields, label.name_code)) {
    const std::string_view name = get_field_label_name(key.path, buffer);
    if (!is_label_named(name, label.name)) continue;
    has_folded_name |= name != label.name;
    keys_.push_back({key, is_stream_label(key.path) ? 0U : 1U});
  }
  // A stream label hides only the fields with exactly its name.
  for (RankedKey& key : keys_) key.rank = has_folded_name ? 0 : key.rank;
  std::ranges::sort(keys_, {}, &RankedKey::rank);
}

const ColumnKey* LabelReader::find_only_key() const {
  return keys_.size() == 1 && label_.source == LabelSource::kField ? &keys_[0].key : nullptr;
}

LabelColumn LabelReader::read_column() {
  if (keys_.size() > kMaxKeyCount) return kUndecidedColumn;
  LabelColumn column = kAbsentColumn;
  for (const auto* key = keys_.begin(); key != keys_.end();) {
    LabelColumn rank_column = kAbsentColumn;
    for (const uint32_t rank = key->rank; key != keys_.end() && key->rank == rank; ++key) {
      rank_column = overlay_column(rank_column, read_key_column(key->key), /*is_conflict_undecided=*/true);
    }
    column = overlay_column(column, rank_column, /*is_conflict_undecided=*/false);
  }
  if (label_.source == LabelSource::kField) return column;
  const RowRange entries = granule_.get_defined_entries(column.codes);
  if (std::ranges::count(column.codes.values.subspan(entries.first, entries.size()), kAbsentCode) == 0) return column;
  return overlay_column(column, read_built_in_column(), /*is_conflict_undecided=*/false);
}

LabelColumn LabelReader::read_key_column(const ColumnKey& key) {
  LabelColumn column = read_stored_column(granule_, key);
  if (label_.source != LabelSource::kField) {
    column.codes = granule_.map_entries(
        column.codes, [&](uint32_t code) { return column.values[code].empty() ? kAbsentCode : code; });
  }
  return column;
}

LabelColumn LabelReader::read_built_in_column() {
  const Granule& index = granule_.get_index();
  std::optional<EntryValues<bool>> is_hidden;
  if (!is_built_in_visible(label_.name, index.traits.has_stream_label, label_.dialect)) {
    is_hidden = read_stream_presence(granule_);
    if (!is_hidden->scope) return kAbsentColumn;
  }
  const bool is_service = label_.source == LabelSource::kService;
  const std::span<const ServiceRun> runs = granule_.get_runs();
  const std::span values =
      granule_.allocate_array<std::string_view>(1 + (is_service ? runs.size() : index.levels.size()));
  values[kAbsentCode] = {};
  for (size_t code = 1; code < values.size(); ++code) {
    values[code] = is_service ? get_key_service(runs[code - 1].service)
                              : get_level_label_value(label_.name, index.levels[code - 1]);
  }
  LabelColumn column{kUndecidedColumn.codes, values};
  if (values.size() > 2 && is_service) {
    const std::span codes = granule_.allocate_array<uint32_t>(index.row_count);
    for (uint32_t code = 0; const ServiceRun& run : runs) std::fill_n(&codes[run.first_row], run.row_count, ++code);
    column.codes = {EntryKind::kRow, codes};
  } else if (values.size() > 2) {
    column.codes =
        granule_.map_entries(EntryValues<uint8_t>{EntryKind::kRow, granule_.get_reader().read_level_indexes()},
                             [](uint8_t level) { return level + 1U; });
  }
  if (is_hidden) {
    column.codes = granule_.combine_entries(column.codes, *is_hidden,
                                            [](uint32_t code, bool hides) { return hides ? kAbsentCode : code; });
  }
  return column;
}

LabelColumn LabelReader::overlay_column(const LabelColumn& upper, const LabelColumn& lower,
                                        bool is_conflict_undecided) {
  if (upper.values.size() == 1) return lower;
  if (lower.values.size() == 1) return upper;
  const auto offset = static_cast<uint32_t>(upper.values.size());
  const std::span values = granule_.allocate_array<std::string_view>(offset + lower.values.size());
  std::ranges::copy(lower.values, std::ranges::copy(upper.values, values.begin()).out);
  values[offset + kAbsentCode] = is_conflict_undecided ? kUndecidedValue : "";
  return {granule_.combine_entries(upper.codes, lower.codes,
                                   [=](uint32_t upper_code, uint32_t lower_code) {
                                     if (lower_code == kAbsentCode) return upper_code;
                                     if (upper_code == kAbsentCode) return offset + lower_code;
                                     return is_conflict_undecided ? offset + kAbsentCode : upper_code;
                                   }),
          values};
}

}  // namespace wintrail
