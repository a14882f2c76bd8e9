#include "part/rollup/aggregate_collector.h"

#include "part/codec/integer_codec.h"
#include "part/event_marker.h"
#include "part/table/name_code.h"

namespace wintrail::columnar {
namespace {

// Reading a column costs as much as a pass over the granule, so a key must be frequent in the granule and in its run.
constexpr uint32_t kFrequentRowCount = 16;
constexpr uint32_t kMaxRowsPerKeyRow = 8;
// With more values than this in a granule, a key must have several rows for each.
constexpr size_t kFreeValueCount = 16;
constexpr size_t kMinRowsPerValue = 3;
constexpr size_t kMaxValueBytes = 256;
constexpr size_t kMaxKeysPerName = 4;
// All event markers have one name, and each service of a granule may have others.
constexpr size_t kMaxMarkerCount = 64;
// With more keys than these, they are data.
constexpr size_t kMaxMessageKeyCount = 1024;
constexpr size_t kMaxServiceNameCount = 1 << 14;

bool is_structured(MessageFormat format) { return format == MessageFormat::kJson || format == MessageFormat::kLogfmt; }

}  // namespace

void AggregateCollector::open_granule(GranuleDecoder& decoder, ColumnReader& columns, const MessageRows& messages) {
  decoder_ = &decoder;
  columns_ = &columns;
  keys_.clear();
  named_columns_.clear();
  list_field_keys();
  has_structured_message_ = std::ranges::any_of(messages.formats, is_structured);
  if (has_structured_message_) list_message_keys();
  size_t max_entry_count = 0;
  for (const EntryKind kind : {EntryKind::kRecord, EntryKind::kTemplate}) {
    if (kind == EntryKind::kTemplate && !has_structured_message_) break;
    const std::span<const uint32_t> row_counts = columns.read_entry_row_counts(kind);
    max_entry_count = std::max(max_entry_count, row_counts.size());
    for (uint32_t entry = 0; entry < row_counts.size(); ++entry) {
      for (const uint32_t key : get_entry_keys(kind, entry))
        keys_[get_first_key(kind) + key].row_count += row_counts[entry];
    }
  }
  entry_row_counts_.assign(max_entry_count, 0);
}

void AggregateCollector::list_field_keys() {
  const KeyList& list = decoder_->get_fields().read_key_list();
  const Buffer<NameCoder> parents(list.parents.size());
  for (size_t index = 0; index < parents.size(); ++index) parents[index] = NameCoder().append(list.parents[index]);
  for (size_t key = 0; key < list.size(); ++key) {
    NameCoder coder = parents[list.parent_indexes[key]];
    keys_.push_back({ColumnSource::kFields, coder.append(list.leaves[list.leaf_indexes[key]]).get_code(),
                     is_hex_kind(list.kinds[key])});
  }
  field_key_count_ = keys_.size();
}

void AggregateCollector::list_message_keys() {
  const std::span<const ColumnKey> keys = columns_->list_message_keys();
  are_message_keys_listed_ = keys.size() <= kMaxMessageKeyCount;
  Buffer<PairCount> pairs;
  for (uint32_t key = 0; are_message_keys_listed_ && key < keys.size(); ++key) {
    keys_.push_back({keys[key].source, compute_name_code(keys[key].path)});
    for (const uint32_t entry : columns_->read_key_templates(keys[key].index)) pairs.push_back({entry, key, 1});
  }
  combine_pair_counts(pairs);
  template_keys_.clear();
  const PairCount* pair = pairs.begin();
  for (size_t entry = 0, count = columns_->read_message_formats().size(); entry < count; ++entry) {
    for (; pair != pairs.end() && pair->major == entry; ++pair) template_keys_.keys.push_back(pair->minor);
    template_keys_.offsets.push_back(template_keys_.keys.size());
  }
}

std::span<const uint32_t> AggregateCollector::get_entry_keys(EntryKind kind, uint32_t entry) {
  return kind == EntryKind::kRecord ? decoder_->get_fields().read_record_keys(entry) : template_keys_[entry];
}

void AggregateCollector::begin_service() {
  tables_.begin_service(writer_.get_aggregates());
  name_states_.clear();
  is_service_dropped_ = false;
}

// Adds to run_keys_, and sets their run_row_count.
void AggregateCollector::count_run_keys(const ServiceRun& run, EntryKind kind) {
  run_entries_.resize(run.row_count);
  uint32_t* next_entry = run_entries_.data();
  for (const uint32_t entry : columns_->read_row_entries(kind).subspan(run.first_row, run.row_count)) {
    *next_entry = entry;
    next_entry += entry_row_counts_[entry]++ == 0 ? 1 : 0;
  }
  run_entries_.set_end(next_entry);
  for (const uint32_t entry : run_entries_) {
    const uint32_t row_count = std::exchange(entry_row_counts_[entry], 0);
    for (const uint32_t key : get_entry_keys(kind, entry)) {
      uint32_t& count = keys_[get_first_key(kind) + key].run_row_count;
      if (std::exchange(count, count + row_count) == 0) run_keys_.push_back(get_first_key(kind) + key);
    }
    if (kind == EntryKind::kTemplate && !are_message_keys_listed_)
      is_service_dropped_ |= is_structured(columns_->read_message_formats()[entry]);
  }
}

AggregateCollector::NamedColumns& AggregateCollector::find_columns(const GranuleKey& key) {
  const auto [entry, is_new] = named_columns_.try_emplace({key.source, key.name});
  NamedColumns& named = entry->second;
  if (!is_new) return named;
  const std::span<const ColumnKey> keys = columns_->find_columns(key.source, key.name);
  named.is_readable =
      keys.size() <= (!keys.empty() && is_event_marker(keys[0].path) ? kMaxMarkerCount : kMaxKeysPerName);
  for (size_t index = 0; named.is_readable && index < keys.size(); ++index) {
    const ColumnKey& column_key = keys[index];
    // A key whose values look like trace ids only in part is listed twice.
    const auto is_same = [&](const ColumnKey& other) {
      return other.path == column_key.path && other.type == column_key.type;
    };
    named.is_readable = std::ranges::count_if(keys, is_same) == 1;
    named.value_count += columns_->read_min_value_count(column_key);
    named.columns.push_back({column_key, std::string(column_key.path)});
  }
  return named;
}

AggregateCollector::NamedColumns& AggregateCollector::read_columns(const GranuleKey& key) {
  NamedColumns& named = find_columns(key);
  if (std::exchange(named.is_read, true) || !named.is_readable) return named;
  named.value_count = 0;
  for (StoredColumn& stored : named.columns) {
    const std::optional<Column> column = columns_->read_column(stored.key);
    named.is_readable = column.has_value();
    if (!column) break;
    named.value_count += column->values.size() - 1;
    stored.column = *column;
    if (column->entry_kind != EntryKind::kRow) stored.row_entries = columns_->read_row_entries(column->entry_kind);
  }
  return named;
}

// For the last run of a service. It spares interning values that the TableBuilder would reject.
bool AggregateCollector::has_few_values(const NamedColumns& named, const ServiceRun& run) {
  const size_t max_count = TableBuilder::get_max_value_count(writer_.get_service_row_count());
  if (std::min<size_t>(named.value_count, run.row_count) <= max_count) return true;
  return std::ranges::all_of(named.columns, [&](const StoredColumn& stored) {
    while (code_marks_.size() < stored.column.values.size()) code_marks_.push_back(0);
    uint32_t end = run.first_row;
    size_t count = 0;
    for (; end < run.first_row + run.row_count && count <= max_count; ++end)
      count += 1 - std::exchange(code_marks_[stored.get_code(end)], 1);
    for (uint32_t row = run.first_row; row < end; ++row) code_marks_[stored.get_code(row)] = 0;
    return count <= max_count;
  });
}

bool AggregateCollector::is_worth_adding(const GranuleKey& key, const ServiceRun& run) {
  // Every count with a json stage needs the markers, however rare the first one is.
  static const NameCode kMarkerCode = compute_name_code(kEventMarkerPrefix);
  if (key.source == ColumnSource::kFields && key.name == kMarkerCode &&
      std::ranges::all_of(find_columns(key).columns, is_event_marker, &StoredColumn::path)) {
    return tables_.accepts_new_keys();
  }
  const uint32_t granule_row_count = decoder_->get_granule().row_count;
  if (!tables_.accepts_new_keys() || key.is_hex || key.run_row_count * kMaxRowsPerKeyRow < run.row_count ||
      key.row_count < std::min(kFrequentRowCount, granule_row_count / kMaxRowsPerKeyRow)) {
    return false;
  }
  // Durations and sizes fail this before their numbers are formatted.
  const size_t max_value_count = std::max<size_t>(kFreeValueCount, key.row_count / kMinRowsPerValue);
  if (find_columns(key).value_count > max_value_count) return false;
  const NamedColumns& named = read_columns(key);
  return named.is_readable && named.value_count <= max_value_count &&
         (&run == &decoder_->get_granule().runs.back() || has_few_values(named, run));
}

// Returns false if the name of `key` cannot be covered.
bool AggregateCollector::add_values(const GranuleKey& key, const ServiceRun& run) {
  NamedColumns& named = read_columns(key);
  if (!named.is_readable) return false;
  AggregateWriter& aggregates = writer_.get_aggregates();
  for (StoredColumn& stored : named.columns) {
    const auto rows = std::views::iota(run.first_row, run.first_row + run.row_count);
    if (std::ranges::all_of(rows, [&](uint32_t row) { return stored.get_code(row) == kAbsentCode; })) continue;
    if (std::exchange(stored.generation, writer_.get_generation()) != writer_.get_generation()) {
      padded_path_.clear();
      padded_path_.append(stored.path);
      stored.key.path = padded_path_.get_view();
      stored.key_id = aggregates.intern_key(stored.key);
      stored.value_ids.assign(stored.column.values.size(), UINT32_MAX);
      stored.value_ids[kAbsentCode] = 0;
    }
    const std::span<uint32_t> values = tables_.find_new_values(stored.key_id);
    if (values.empty()) return false;
    if (is_event_marker(stored.path)) {
      // Counts read only the paths of a service's markers, and a constant takes no column of its tables.
      std::ranges::fill(values, aggregates.intern_value(stored.key_id, padded_path_.get_view().substr(0, 0)));
      continue;
    }
    const uint32_t* const codes = stored.column.codes.data();
    if (stored.row_entries.empty()) {
      std::copy_n(codes + run.first_row, run.row_count, values.begin());
    } else {
      std::ranges::transform(stored.row_entries.subspan(run.first_row, run.row_count), values.begin(),
                             [codes](uint32_t entry) { return codes[entry]; });
    }
    for (uint32_t* const ids = stored.value_ids.data(); uint32_t& value : values) {
      if (ids[value] == UINT32_MAX) [[unlikely]] {
        const std::string_view text = stored.column.values[value];
        if (text.size() > kMaxValueBytes) {
          std::ranges::fill(values, 0);
          return false;
        }
        ids[value] = aggregates.intern_value(stored.key_id, text);
      }
      value = ids[value];
    }
  }
  return true;
}

void AggregateCollector::add_run(const ServiceRun& run, std::span<const MinuteSlot> slots,
                                 std::span<const uint32_t> classes) {
  if (is_service_dropped_) return;
  run_keys_.clear();
  count_run_keys(run, EntryKind::kRecord);
  if (has_structured_message_) count_run_keys(run, EntryKind::kTemplate);
  tables_.add_rows(slots, classes);
  for (const uint32_t index : run_keys_) {
    GranuleKey& key = keys_[index];
    const uint32_t hash = hash_key_name(key.source, key.name);
    const auto [state, is_new] = name_states_.try_emplace(hash, true);
    if (state->second && ((is_new && !is_worth_adding(key, run)) || !add_values(key, run))) {
      state->second = false;
      writer_.get_aggregates().add_uncovered_name(hash);
    }
    key.run_row_count = 0;
  }
  is_service_dropped_ |= name_states_.size() > kMaxServiceNameCount;
  count_rows(/*is_last=*/false);
}

void AggregateCollector::count_rows(bool is_last) {
  AggregateWriter& aggregates = writer_.get_aggregates();
  for (const uint32_t key : tables_.count_rows(is_last)) {
    const uint32_t hash = aggregates.get_key_name_hash(key);
    if (std::exchange(name_states_[hash], false)) aggregates.add_uncovered_name(hash);
  }
}

void AggregateCollector::finish_service() {
  if (is_service_dropped_) return writer_.get_aggregates().drop_service();
  count_rows(/*is_last=*/true);
}

}  // namespace wintrail::columnar
