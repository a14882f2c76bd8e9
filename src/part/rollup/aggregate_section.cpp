#include "part/rollup/aggregate_section.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <numeric>
#include <ranges>

#include "part/codec/integer_codec.h"
#include "part/codec/text_codec.h"

namespace wintrail::columnar {
namespace {

// A collision only makes a query scan.
constexpr unsigned kNameHashBits = 26;
// These bound the memory of the writer and of a query.
constexpr size_t kMaxTupleCount = 1 << 16;
constexpr size_t kMaxTableCountCount = 1 << 20;
// A table with more counts than the first must have this many rows for each.
constexpr size_t kFreeCountCount = 1 << 14;
constexpr size_t kMinRowsPerCount = 4;

// The stored kind of a key. Its tag in the writer lacks the last flag.
constexpr uint32_t kSourceMask = 3;
constexpr uint32_t kJsonTypeFlag = 4;
constexpr uint32_t kEscapeFlag = 8;

}  // namespace

uint32_t hash_key_name(ColumnSource source, NameCode name) {
  const auto bits = static_cast<uint64_t>(name);
  return ((bits ^ (bits >> 32)) + static_cast<uint64_t>(source)) * 0x9e3779b97f4a7c15 >> (64 - kNameHashBits);
}

uint32_t AggregateWriter::Table::intern_tuple(std::span<const uint32_t> tuple) {
  const uint32_t index = tuples_.intern({reinterpret_cast<const char*>(tuple.data()), tuple.size_bytes()});
  if (index == hints_.size()) hints_.push_back(0);
  return index;
}

bool AggregateWriter::Table::is_too_large() const {
  return tuples_.size() > kMaxTupleCount || counts_.size() > kMaxTableCountCount;
}

uint32_t AggregateWriter::Table::get_value(uint32_t tuple, size_t column) const {
  return load_unaligned<uint32_t>(tuples_.get_strings()[tuple].data() + (sizeof(uint32_t) * column));
}

uint32_t AggregateWriter::intern_key(const ColumnKey& key) {
  const uint32_t id = key_paths_.intern(
      key.path, static_cast<uint32_t>(key.source) | (key.type == FieldType::kJson ? kJsonTypeFlag : 0));
  if (id == keys_.size()) keys_.push_back({hash_key_name(key.source, compute_name_code(key.path))});
  keys_[id].may_have_escapes |= key.may_have_escapes;
  return id;
}

AggregateWriter::Table& AggregateWriter::add_table(std::span<const uint32_t> keys) {
  if (table_count_ == tables_.size()) tables_.emplace_back();
  Table& table = tables_[table_count_++];
  table.keys_.assign(keys.begin(), keys.end());
  table.tuples_.clear(0);
  table.counts_.clear();
  table.hints_.clear();
  return table;
}

void AggregateWriter::add_uncovered_names(const std::shared_ptr<const Buffer<uint32_t>>& hashes) {
  if (hashes->empty()) return;
  const auto known = std::ranges::find(shared_names_.rbegin(), shared_names_.rend(), hashes, &SharedNames::hashes);
  (known == shared_names_.rend() ? shared_names_.emplace_back(hashes) : *known).services.push_back(get_service_index());
}

uint32_t AggregateWriter::store_key(uint32_t key) {
  if (keys_[key].stored_index == UINT32_MAX) {
    keys_[key].stored_index = stored_keys_.size();
    stored_keys_.push_back(key);
  }
  return keys_[key].stored_index;
}

uint32_t AggregateWriter::store_value(uint32_t key, uint32_t value) {
  if (value == 0) return kAbsentCode;
  while (value >= value_codes_.size()) value_codes_.push_back(0);
  if (value_codes_[value] == 0) {
    keys_[key].stored_values.push_back(value);
    value_codes_[value] = keys_[key].stored_values.size();
  }
  return value_codes_[value];
}

// `columns` are those of the tuples that are not constant.
void AggregateWriter::write_table(Table& table, std::span<const uint32_t> columns, std::span<const MinuteSlot> slots) {
  const uint32_t tuple_count = table.tuples_.size();
  const size_t offset = table_bytes_.size();
  for (uint32_t tuple = 0; tuple < tuple_count; ++tuple) {
    write_varint(table_bytes_, table.get_value(tuple, 0));
    for (const uint32_t column : columns)
      write_varint(table_bytes_, store_value(table.keys_[column - 1], table.get_value(tuple, column)));
  }
  CountListWriter list(table_bytes_);
  uint64_t rank = 0;
  for (const auto [slot, tuple, row_count] : table.counts_.get_counts()) {
    while (rank < slots.size() && slots[rank] != static_cast<MinuteSlot>(slot ^ Table::kSignBit)) ++rank;
    list.add_count((rank * tuple_count) + tuple, row_count);
  }
  write_varint(records_.bytes, columns.size());
  for (const uint32_t column : columns) write_varint(records_.bytes, store_key(table.keys_[column - 1]));
  for (const uint64_t number : {uint64_t{tuple_count}, offset, table_bytes_.size() - offset})
    write_varint(records_.bytes, number);
}

void AggregateWriter::finish_service(std::span<const MinuteSlot> slots, uint64_t row_count) {
  using Indexes = absl::InlinedVector<uint32_t, 16>;
  const size_t table_count = std::exchange(table_count_, 0);
  if (!std::exchange(are_service_keys_known_, true)) return records_.offsets.push_back(records_.bytes.size());
  Indexes covered_keys;
  absl::InlinedVector<std::pair<uint32_t, uint32_t>, 16> constants;
  absl::InlinedVector<std::pair<Table*, Indexes>, 4> stored_tables;
  for (size_t index = 0; index < table_count; ++index) {
    Table& table = tables_[index];
    if (table.is_too_large() || table.tuples_.size() == 0 ||
        table.counts_.combine_counts().size() > std::max(kFreeCountCount, row_count / kMinRowsPerCount)) {
      continue;
    }
    Indexes columns;
    for (uint32_t column = 1; column <= table.keys_.size(); ++column) {
      const uint32_t key = table.keys_[column - 1];
      const uint32_t value = table.get_value(0, column);
      const bool is_new = std::ranges::find(covered_keys, key) == covered_keys.end();
      if (is_new) covered_keys.push_back(key);
      if (std::ranges::any_of(std::views::iota(size_t{1}, table.tuples_.size()),
                              [&](uint32_t tuple) { return table.get_value(tuple, column) != value; })) {
        columns.push_back(column);
      } else if (is_new && value != 0) {
        constants.emplace_back(key, value);
      }
    }
    if (!columns.empty()) stored_tables.emplace_back(&table, std::move(columns));
  }
  for (size_t index = 0; index < table_count; ++index) {
    for (const uint32_t key : tables_[index].keys_) {
      if (std::ranges::find(covered_keys, key) == covered_keys.end()) add_uncovered_name(keys_[key].name_hash);
    }
  }
  write_varint(records_.bytes, constants.size());
  for (const auto [key, value] : constants) {
    write_varint(records_.bytes, store_key(key));
    write_varint(records_.bytes, store_value(key, value));
  }
  for (const auto& [table, columns] : stored_tables) write_table(*table, columns, slots);
  records_.offsets.push_back(records_.bytes.size());
}

size_t AggregateWriter::get_weight() const {
  size_t shared_name_count = 0;
  for (const SharedNames& names : shared_names_) shared_name_count += names.hashes->size();
  return key_paths_.get_strings().bytes.size() + values_.get_strings().bytes.size() + (8 * values_.size()) +
         records_.bytes.size() + table_bytes_.size() + (4 * uncovered_names_.size()) + (shared_name_count / 2);
}

// Leaves in uncovered_names_, by service, the names that a stored key has. Returns the others.
Buffer<uint32_t> AggregateWriter::split_uncovered_names() {
  absl::flat_hash_set<uint32_t> stored_names;
  for (const uint32_t key : stored_keys_) stored_names.insert(keys_[key].name_hash);
  absl::flat_hash_set<uint32_t> unlisted_names;
  Buffer<PairCount> listed_names;
  const auto add_name = [&](uint32_t hash, std::span<const uint32_t> services) {
    if (!stored_names.contains(hash)) return static_cast<void>(unlisted_names.insert(hash));
    for (const uint32_t service : services) listed_names.push_back({service, hash, 1});
  };
  for (const PairCount& name : uncovered_names_) add_name(name.minor, {&name.major, 1});
  for (const SharedNames& names : shared_names_) {
    for (const uint32_t hash : *names.hashes) add_name(hash, names.services);
  }
  combine_pair_counts(listed_names);
  uncovered_names_ = std::move(listed_names);
  Buffer<uint32_t> hashes(unlisted_names.size());
  std::ranges::copy(unlisted_names, hashes.begin());
  std::ranges::sort(hashes);
  return hashes;
}

void AggregateWriter::write_sections(ByteBuffer& key_output, ByteBuffer& value_output, ByteBuffer& table_output) {
  StringList paths;
  Buffer<uint32_t> kinds;
  Buffer<uint32_t> value_counts;
  Buffer<uint32_t> value_sizes;
  for (StringList values; const uint32_t key : stored_keys_) {
    paths.push_back(key_paths_.get_strings()[key]);
    kinds.push_back(key_paths_.get_tags()[key] | (keys_[key].may_have_escapes ? kEscapeFlag : 0));
    values.clear();
    for (const uint32_t value : keys_[key].stored_values) values.push_back(values_.get_strings()[value - 1]);
    const size_t start = value_output.size();
    write_strings(value_output, values, Effort::kHigh);
    value_counts.push_back(values.size());
    value_sizes.push_back(value_output.size() - start);
  }
  write_strings(key_output, paths, Effort::kHigh);
  for (const Buffer<uint32_t>* column : {&kinds, &value_counts, &value_sizes})
    write_integers(key_output, *column, Effort::kHigh);
  const Buffer<uint32_t> unlisted_names = split_uncovered_names();
  std::adjacent_difference(unlisted_names.begin(), unlisted_names.end(), unlisted_names.begin());
  write_sized_integers(key_output, unlisted_names);

  StringList records;
  const PairCount* name = uncovered_names_.begin();
  for (uint32_t service = 0; service < records_.size(); ++service) {
    const PairCount* const first_name = name;
    while (name != uncovered_names_.end() && name->major == service) ++name;
    if (!records_[service].empty()) {
      write_varint(records.bytes, name - first_name);
      for (const PairCount& listed : std::span(first_name, name)) write_varint(records.bytes, listed.minor);
      records.bytes.append(records_[service]);
    }
    records.offsets.push_back(records.bytes.size());
  }
  Buffer<uint32_t> record_sizes(records.size());
  for (size_t service = 0; service < records.size(); ++service) record_sizes[service] = records[service].size();
  write_integers(key_output, record_sizes, Effort::kHigh);
  key_output.append(records.bytes);
  table_output = std::move(table_bytes_);
}

RollupAggregates::RollupAggregates(const PartInput& file, const RollupEntry& entry, const RollupCells& cells)
    : file_(file), entry_(entry), cells_(cells) {
  ByteReader input = entry.read_section(file, kAggregateKeySection, key_bytes_);
  read_strings(input, kMaxRollupElementCount, paths_);
  const Buffer<uint32_t> kinds(paths_.size());
  value_counts_.resize(paths_.size());
  read_integers(input, kinds);
  read_integers(input, value_counts_);
  value_offsets_ = read_offsets(input, paths_.size(), entry.section_sizes[kAggregateValueSection]);
  for (uint32_t key = 0; key < paths_.size(); ++key) {
    const auto source = static_cast<ColumnSource>(kinds[key] & kSourceMask);
    check_format(source <= ColumnSource::kLogfmtMessage, "a key of a rollup has an unknown source");
    keys_.push_back({paths_[key], (kinds[key] & kJsonTypeFlag) != 0 ? FieldType::kJson : FieldType::kString, source,
                     key, (kinds[key] & kEscapeFlag) != 0});
    key_names_.push_back(compute_name_code(paths_[key]));
  }
  values_.resize(keys_.size());
  Buffer<uint32_t> names = read_sized_integers(input);
  std::partial_sum(names.begin(), names.end(), names.begin());
  unlisted_names_ = std::make_shared<const Buffer<uint32_t>>(std::move(names));
  record_offsets_ = read_offsets(input, cells.services.size(), UINT32_MAX);
  records_ = input.read_bytes(record_offsets_.back());
}

bool RollupAggregates::read_service(size_t service, ServiceAggregates& aggregates) const {
  ByteReader input(records_.substr(record_offsets_[service], record_offsets_[service + 1] - record_offsets_[service]));
  if (input.empty()) return false;
  const size_t max_count = input.get_remaining_bytes().size();
  const auto read_key = [&] {
    const uint64_t key = input.read_varint();
    check_format(key < keys_.size(), "a service refers to no key of its rollup");
    return static_cast<uint32_t>(key);
  };
  aggregates.uncovered_names.resize(input.read_bounded_varint(max_count));
  for (uint32_t& hash : aggregates.uncovered_names) hash = input.read_bounded_varint(UINT32_MAX);
  aggregates.constants.resize(input.read_bounded_varint(max_count));
  for (auto& [key, code] : aggregates.constants) {
    key = read_key();
    code = input.read_bounded_varint(value_counts_[key]);
  }
  aggregates.tables.clear();
  aggregates.table_keys.clear();
  // Each key takes a byte, so the spans stay valid.
  aggregates.table_keys.reserve_tail(max_count);
  while (!input.empty()) {
    const size_t key_count = input.read_bounded_varint(input.get_remaining_bytes().size());
    const uint32_t* const keys = aggregates.table_keys.end();
    for (size_t index = 0; index < key_count; ++index) aggregates.table_keys.push_back(read_key());
    aggregates.tables.push_back({{keys, key_count},
                                 input.read_bounded_varint(kMaxRollupElementCount),
                                 input.read_bounded_varint(UINT32_MAX),
                                 input.read_bounded_varint(UINT32_MAX)});
  }
  return true;
}

std::string_view RollupAggregates::load_section(RollupSection section, ByteBuffer& bytes) {
  if (bytes.empty()) {
    ByteBuffer verified;
    entry_.read_section(file_, section, verified);
    bytes = std::move(verified);
  }
  return bytes.get_view();
}

std::span<const std::string_view> RollupAggregates::read_values(uint32_t key) {
  if (values_[key]) return values_[key]->views;
  ByteReader input(load_section(kAggregateValueSection, value_bytes_)
                       .substr(value_offsets_[key], value_offsets_[key + 1] - value_offsets_[key]));
  auto values = std::make_unique<Values>();
  read_strings(input, kMaxRollupElementCount, values->texts);
  check_format(values->texts.size() == value_counts_[key], "the values of a rollup's key disagree with their count");
  values->views.push_back({});
  for (size_t index = 0; index < values->texts.size(); ++index) values->views.push_back(values->texts[index]);
  return (values_[key] = std::move(values))->views;
}

void RollupAggregates::read_table(size_t service, const AggregateTable& table, TupleCounts& output, SlotRange slots) {
  ByteReader section(load_section(kAggregateTableSection, table_bytes_));
  section.read_bytes(table.offset);
  ByteReader input(section.read_bytes(table.byte_count));
  check_format(table.tuple_count * (1 + table.keys.size()) <= table.byte_count, "a table is too short for its tuples");
  uint32_t* code = output.tuples.extend(table.tuple_count * (1 + table.keys.size()));
  const uint32_t* const value_counts = value_counts_.data();
  for (uint32_t tuple = 0; tuple < table.tuple_count; ++tuple) {
    const uint64_t row_class = input.read_varint();
    check_format(row_class < cells_.levels.size(), "a tuple refers to no row class");
    *code++ = row_class;
    for (const uint32_t key : table.keys) *code++ = input.read_bounded_varint(value_counts[key]);
  }
  const MinuteSlot* slot = cells_.slots.data() + cells_.cell_offsets[service];
  const MinuteSlot* const end = cells_.slots.data() + cells_.cell_offsets[service + 1];
  uint64_t slot_start = 0;
  // Each count takes a byte.
  TupleCount* count = output.counts.reserve_tail(table.byte_count);
  visit_count_list(input, uint64_t{table.tuple_count} * (end - slot), [&](uint64_t index, uint32_t row_count) {
    for (; index - slot_start >= table.tuple_count; slot_start += table.tuple_count) {
      slot = std::find_if(slot, end, [first = *slot](MinuteSlot other) { return other != first; });
      check_format(slot != end, "a table has more slots than its service");
    }
    *count = {*slot, static_cast<uint32_t>(index - slot_start), row_count};
    count += *slot >= slots.first && *slot <= slots.last ? 1 : 0;
  });
  output.counts.set_end(count);
}

}  // namespace wintrail::columnar
