#include <cmath>
#include <limits>

#include "part/codec/integer_codec.h"
#include "part/granule/field_record.h"
#include "part/table/column_page.h"
#include "part/table/value_list.h"

namespace wintrail::columnar {

ColumnPageWriter::ColumnPageWriter(const TableColumns& columns, std::span<const uint32_t> kinds,
                                   const StringList& payloads, std::span<const uint32_t> wide_entries,
                                   size_t entry_count)
    : columns_(columns), kinds_(kinds), payloads_(payloads), wide_entry_count_(wide_entries.size()) {
  if (!wide_entries.empty()) wide_indexes_.assign(entry_count, UINT32_MAX);
  for (size_t index = 0; index < wide_entries.size(); ++index) wide_indexes_[wide_entries[index]] = index;
}

// Such a column is sparse even among the wide entries, so each cell is a run, and the lengths take no space.
bool ColumnPageWriter::try_add_wide_entries(std::span<const Cell> cells) {
  if (cells.empty() || cells.size() > wide_entry_count_) return false;
  uint32_t* gap = run_gaps_.reserve_tail(cells.size());
  for (uint32_t previous = 0; const Cell& cell : cells) {
    const uint32_t index = wide_indexes_[cell.entry];
    if (index == UINT32_MAX) return false;
    *gap++ = index - std::exchange(previous, index);
  }
  run_gaps_.set_end(gap);
  std::fill_n(run_lengths_.extend(cells.size()), cells.size(), 1);
  run_counts_.push_back(cells.size());
  return true;
}

// A gap is the distance from the last entry of the previous run, or from 0. So only a first or repeated entry has 0.
void ColumnPageWriter::add_entries(std::span<const Cell> cells) {
  if (cells.empty()) return run_counts_.push_back(0);
  uint32_t* const gaps = run_gaps_.reserve_tail(cells.size() + 1);
  uint32_t* const starts = run_lengths_.reserve_tail(cells.size() + 1);
  gaps[0] = cells[0].entry;
  starts[0] = 0;
  size_t run_count = 1;
#pragma unroll 4
  for (size_t index = 1; index < cells.size(); ++index) {
    const uint32_t gap = cells[index].entry - cells[index - 1].entry;
    gaps[run_count] = gap;
    starts[run_count] = index;
    run_count += static_cast<size_t>(gap != 1);
  }
  starts[run_count] = cells.size();
  for (size_t run = 0; run < run_count; ++run) starts[run] = starts[run + 1] - starts[run];
  run_gaps_.set_end(gaps + run_count);
  run_lengths_.set_end(starts + run_count);
  run_counts_.push_back(run_count);
}

WINTRAIL_KERNEL bool ColumnPageWriter::parse_decimals(uint32_t key) {
  parsed_decimals_.resize(columns_.get_value_count(key));
  for (size_t index = 0; index < parsed_decimals_.size(); ++index) {
    const std::optional<Decimal> decimal = parse_decimal(columns_.values[columns_.value_offsets[key] + index]);
    if (!decimal) return false;
    parsed_decimals_[index] = *decimal;
  }
  return true;
}

ValueEncoding ColumnPageWriter::add_values(uint32_t key) {
  const std::span<const uint32_t> indexes = columns_.get_value_indexes(key);
  const size_t value_count = columns_.get_value_count(key);
  if (is_hex_kind(kinds_[key])) {
    ranks_.append(indexes);
    return ValueEncoding::kHexRanks;
  }
  const bool are_decimals = run_kernel<&ColumnPageWriter::parse_decimals>(this, key);
  const bool has_indexes = !are_decimals || 4 * value_count <= 3 * indexes.size();
  if (value_count == 1 && has_indexes) {
    // A reader ignores the first rank, so these take no space.
    std::fill_n(ranks_.extend(indexes.size()), indexes.size(), 1);
  } else if (has_indexes) {
    ranks_.append(indexes);
    convert_indexes_to_ranks(ranks_.get_span(ranks_.size() - indexes.size(), indexes.size()));
  }
  if (!are_decimals) {
    const Alphabet alphabet = run_kernel<select_alphabet>(columns_.get_value_bytes(key), value_count);
    texts_[static_cast<size_t>(alphabet)].append(columns_.values, columns_.value_offsets[key], value_count);
    return static_cast<ValueEncoding>(alphabet);
  }
  const size_t first = decimals_.size();
  decimals_.resize(first + (has_indexes ? value_count : indexes.size()));
  for (size_t index = first; index < decimals_.size(); ++index) {
    const Decimal decimal = parsed_decimals_[has_indexes ? index - first : indexes[index - first]];
    decimals_.low_halves[index] = decimal.mantissa;
    decimals_.high_halves[index] = decimal.mantissa >> 32;
    decimals_.formats[index] = decimal.format;
  }
  return has_indexes ? ValueEncoding::kDecimals : ValueEncoding::kUnindexedDecimals;
}

void ColumnPageWriter::write_number_range(ByteBuffer& output) const {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  NumberRange range{kInfinity, -kInfinity};
  for (const Decimal decimal : parsed_decimals_) {
    const std::optional<double> number = convert_to_double(decimal);
    range = {std::min(range.min_value, number.value_or(-kInfinity)),
             std::max(range.max_value, number.value_or(kInfinity))};
  }
  write_fixed(output, range);
}

void ColumnPageWriter::write_page(ByteBuffer& output, std::span<const uint32_t> keys) {
  for (Buffer<uint32_t>* column : {&encodings_, &run_counts_, &run_gaps_, &run_lengths_, &ranks_}) column->clear();
  decimals_.resize(0);
  for (StringList& texts : texts_) texts.clear();
  size_t cell_count = 0;
  ValueEncoding encoding{};
  for (const uint32_t key : keys) {
    const bool is_wide = try_add_wide_entries(columns_.get_cells(key));
    if (!is_wide) add_entries(columns_.get_cells(key));
    encoding = add_values(key);
    encodings_.push_back(static_cast<uint32_t>(encoding) + (is_wide ? kWideEntriesFlag : 0));
    cell_count += columns_.get_cells(key).size();
  }
  write_integers(output, encodings_, Effort::kHigh);
  if (keys.size() == 1 && has_decimals(encoding)) write_number_range(output);
  write_count(output, cell_count);
  for (const Buffer<uint32_t>* column : {&run_counts_, &run_gaps_, &run_lengths_})
    write_integers(output, *column, Effort::kHigh);
  write_ranks(output, ranks_);
  if (decimals_.size() > 0) write_series(output, decimals_.low_halves, Effort::kHigh);
  write_integers(output, decimals_.high_halves, Effort::kHigh);
  write_integers(output, decimals_.formats, Effort::kHigh);
  for (size_t alphabet = 0; alphabet < kAlphabetCount; ++alphabet) {
    if (texts_[alphabet].size() > 0)
      write_value_list(output, texts_[alphabet], static_cast<Alphabet>(alphabet), keys.size() > 1);
  }
  if (payloads_.size() == 0) return;
  for (const uint32_t key : keys) write_text(output, payloads_[key]);
}

}  // namespace wintrail::columnar
