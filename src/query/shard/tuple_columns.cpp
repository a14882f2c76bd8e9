#include "query/shard/tuple_columns.h"

#include <array>

#include "part/codec/integer_codec.h"
#include "part/granule/limits.h"
#include "query/shard/message_columns.h"

namespace wintrail {

using namespace columnar;

namespace {

// A decoder may look at the size of any section before it reads one.
constexpr std::array<uint32_t, kFieldKeySection + 1> kSectionSizes{};

}  // namespace

TupleColumns::TupleColumns(const RollupCells& cells, RollupAggregates* aggregates, std::span<const KeyName> names)
    : cells_(cells), aggregates_(aggregates), names_(names), class_tuples_(cells.levels.size(), UINT32_MAX) {
  if (names.empty()) return;
  for (const auto& [source, name] : names) {
    name_hashes_.push_back(hash_key_name(source, name));
    has_unlisted_name_ |= std::ranges::binary_search(*aggregates->get_unlisted_names(), name_hashes_.back());
  }
  for (const ColumnKey& key : aggregates->get_keys()) {
    if (std::ranges::count(names, KeyName(key.source, aggregates->get_key_names()[key.index])) > 0)
      columns_.push_back({key.index});
  }
  key_columns_.resize(aggregates->get_keys().size());
  for (KeyColumn& column : columns_) key_columns_[column.key] = &column;
}

// Reads service_. Sets `table` to the smallest that has every column which varies, if any does.
bool TupleColumns::find_table(uint32_t service, const AggregateTable*& table) {
  if (names_.empty()) return true;
  if (has_unlisted_name_ || !aggregates_->read_service(service, service_) ||
      std::ranges::find_first_of(service_.uncovered_names, name_hashes_) != service_.uncovered_names.end()) {
    return false;
  }
  const auto is_column = [&](uint32_t key) { return key_columns_[key] != nullptr; };
  if (std::ranges::none_of(service_.table_keys, is_column)) return true;
  for (const AggregateTable& candidate : service_.tables) {
    const auto is_lacking = [&](uint32_t key) {
      return is_column(key) && std::ranges::count(candidate.keys, key) == 0;
    };
    if ((table == nullptr || candidate.byte_count < table->byte_count) &&
        std::ranges::none_of(service_.table_keys, is_lacking)) {
      table = &candidate;
    }
  }
  return table != nullptr;
}

void TupleColumns::read_cells(std::span<const TupleCount> cells) {
  TupleCount* output = tuples_.counts.extend(cells.size());
  for (uint32_t* const class_tuples = class_tuples_.data(); TupleCount count : cells) {
    if (class_tuples[count.tuple] == UINT32_MAX) {
      class_tuples[count.tuple] = tuples_.tuples.size();
      tuples_.tuples.push_back(count.tuple);
    }
    count.tuple = class_tuples[count.tuple];
    *output++ = count;
  }
  for (const uint32_t row_class : tuples_.tuples) class_tuples_[row_class] = UINT32_MAX;
}

bool TupleColumns::add_service(uint32_t service, std::span<const TupleCount> cells, bool accepts_table,
                               Buffer<TupleCount>& counts) {
  const AggregateTable* table = nullptr;
  if (!find_table(service, table) || (!accepts_table && table != nullptr)) return false;
  const size_t first_count = counts.size();
  tuples_.tuples.clear();
  tuples_.counts.swap(counts);
  table != nullptr ? aggregates_->read_table(service, *table, tuples_, {cells.front().slot, cells.back().slot})
                   : read_cells(cells);
  tuples_.counts.swap(counts);
  const std::span<const uint32_t> keys = table != nullptr ? table->keys : std::span<uint32_t>();
  const size_t width = 1 + keys.size();
  const uint32_t first_row = classes_.size();
  const uint32_t row_count = tuples_.tuples.size() / width;
  check_format(row_count > 0, "a table of a rollup has no tuple");
  for (TupleCount& count : counts.get_span(first_count, counts.size() - first_count)) count.tuple += first_row;
  const auto copy_column = [&](size_t column, uint32_t* output) {
    for (uint32_t row = 0; row < row_count; ++row) output[row] = tuples_.tuples[(row * width) + column];
  };
  copy_column(0, classes_.extend(row_count));
  for (KeyColumn& column : columns_) std::fill_n(column.codes.extend(row_count), row_count, kAbsentCode);
  for (const auto [key, code] : service_.constants) {
    if (key_columns_[key] == nullptr) continue;
    key_columns_[key]->is_present = true;
    std::fill_n(&key_columns_[key]->codes[first_row], row_count, code);
  }
  for (size_t index = 0; index < keys.size(); ++index) {
    if (key_columns_[keys[index]] == nullptr) continue;
    key_columns_[keys[index]]->is_present = true;
    copy_column(1 + index, &key_columns_[keys[index]]->codes[first_row]);
  }
  runs_.push_back({cells_.services[service], first_row, row_count});
  return true;
}

GranuleMatch TupleColumns::make_match() {
  // A rollup does not say which built-in labels a key may replace, so LabelReader looks for such keys.
  RowTraits traits{false, false, true, true, true, true};
  std::vector<uint32_t> class_levels(cells_.levels.size(), UINT32_MAX);
  level_indexes_.resize(classes_.size());
  record_traits_.resize(classes_.size());
  formats_.resize(classes_.size());
  for (size_t row = 0; row < classes_.size(); ++row) {
    const ClassTag tag = ClassTag::decode(cells_.tags[classes_[row]]);
    uint32_t& level = class_levels[classes_[row]];
    if (level == UINT32_MAX) {
      level = std::ranges::find(levels_, cells_.levels[classes_[row]]) - levels_.begin();
      if (level == levels_.size()) levels_.push_back(cells_.levels[classes_[row]]);
      check_format(levels_.size() <= kMaxGranuleLevels, "a rollup has too many levels");
      traits.has_empty_message |= tag.has_empty_message;
      traits.has_stream_label |= (tag.record_traits & kHasStreamLabel) != 0;
    }
    level_indexes_[row] = level;
    record_traits_[row] = tag.record_traits;
    formats_[row] = tag.format;
  }
  for (uint32_t level = 0; level < levels_.size(); ++level) level_counts_.push_back({level, 1});
  for (ServiceRun& run : runs_) run.level_counts = level_counts_;
  location_ = {.section_sizes = kSectionSizes, .message_table_section = kSectionSizes.size()};
  const Granule granule{.index = kTupleGranuleIndex,
                        .row_count = static_cast<uint32_t>(classes_.size()),
                        .levels = levels_,
                        .runs = runs_,
                        .location = &location_,
                        .traits = traits,
                        .alias_state = Granule::AliasState::kPresent};
  return {std::make_shared<const Granule>(granule), runs_};
}

std::span<const ColumnKey> TupleColumns::find_columns(ColumnSource source, NameCode name) {
  found_keys_.clear();
  if (std::ranges::count(names_, KeyName(source, name)) == 0) missing_names_.emplace_back(source, name);
  for (const KeyColumn& column : columns_) {
    const ColumnKey& key = aggregates_->get_keys()[column.key];
    if (column.is_present && key.source == source && aggregates_->get_key_names()[column.key] == name)
      found_keys_.push_back(key);
  }
  return found_keys_;
}

std::optional<Column> TupleColumns::read_column(const ColumnKey& key) {
  return Column{EntryKind::kRow, key_columns_[key.index]->codes, aggregates_->read_values(key.index)};
}

std::span<const uint32_t> TupleColumns::read_row_entries(EntryKind /*kind*/) {
  if (row_entries_.empty()) row_entries_ = list_indexes(classes_.size());
  return row_entries_;
}

std::span<const uint32_t> TupleColumns::read_entry_row_counts(EntryKind /*kind*/) {
  if (entry_row_counts_.empty()) entry_row_counts_.assign(classes_.size(), 1);
  return entry_row_counts_;
}

}  // namespace wintrail
