#include "part/table/column_page.h"

#include <numeric>

#include "part/codec/integer_codec.h"
#include "part/table/value_list.h"

namespace wintrail::columnar {
namespace {

ValueEncoding parse_encoding(uint32_t stored) {
  stored &= ~kWideEntriesFlag;
  check_format(stored <= static_cast<uint32_t>(ValueEncoding::kHexRanks), "a column has an unknown encoding");
  return static_cast<ValueEncoding>(stored);
}

}  // namespace

std::optional<NumberRange> ColumnPage::read_number_range(ByteReader input) {
  uint32_t encoding = 0;
  read_integers(input, {&encoding, 1});
  if (!has_decimals(parse_encoding(encoding))) return std::nullopt;
  return input.read_fixed<NumberRange>();
}

void ColumnPage::read_page(ByteReader input, size_t column_count, size_t entry_count,
                           const std::function<std::span<const uint32_t>()>& read_wide_entries) {
  entry_count_ = entry_count;
  const Buffer<uint32_t> encodings(column_count);
  read_integers(input, encodings);
  columns_.resize(column_count);
  for (size_t column = 0; column < column_count; ++column)
    columns_[column] = {parse_encoding(encodings[column]), (encodings[column] & kWideEntriesFlag) != 0};
  if (std::ranges::any_of(columns_, &Layout::is_wide)) wide_entries_ = read_wide_entries();
  if (column_count == 1 && has_decimals(columns_[0].encoding)) input.read_fixed<NumberRange>();
  read_runs(input);
  read_value_indexes(input);
  read_values(input);
  if (input.empty()) return;
  for (Layout& column : columns_) column.payload = input.read_text();
}

void ColumnPage::read_runs(ByteReader& input) {
  const uint32_t cell_count = input.read_count();
  Buffer<uint32_t> run_offsets(columns_.size());
  read_integers(input, run_offsets);
  run_offsets.push_back(0);
  check_format(convert_counts_to_offsets(run_offsets) <= cell_count, "a page has more runs than cells");
  for (Buffer<uint32_t>* column : {&run_gaps_, &run_lengths_}) {
    column->resize(run_offsets.back());
    read_integers(input, *column);
  }
  uint64_t end_cell = 0;
  for (size_t index = 0; index < columns_.size(); ++index) {
    Layout& column = columns_[index];
    column.first_run = run_offsets[index];
    column.run_count = run_offsets[index + 1] - run_offsets[index];
    column.first_cell = end_cell;
    for (const uint32_t length : run_lengths_.get_span(column.first_run, column.run_count)) end_cell += length;
    column.cell_count = end_cell - column.first_cell;
  }
  check_format(end_cell == cell_count, "run lengths disagree with their total");
  entries_.resize(cell_count);
  value_indexes_.resize(cell_count);
}

void ColumnPage::read_value_indexes(ByteReader& input) {
  size_t rank_count = 0;
  for (const Layout& column : columns_)
    rank_count += column.encoding == ValueEncoding::kUnindexedDecimals ? 0 : column.cell_count;
  // The ranks are read into the end, and move forward past the columns that have none.
  uint32_t* ranks = value_indexes_.end() - rank_count;
  read_integers(input, {ranks, rank_count});
  for (Layout& column : columns_) {
    const std::span<uint32_t> indexes = value_indexes_.get_span(column.first_cell, column.cell_count);
    if (column.encoding == ValueEncoding::kUnindexedDecimals) {
      std::iota(indexes.begin(), indexes.end(), 0);
      column.value_count = column.cell_count;
      continue;
    }
    if (ranks != indexes.data()) std::memmove(indexes.data(), ranks, indexes.size_bytes());
    ranks += indexes.size();
    if (column.encoding != ValueEncoding::kHexRanks) column.value_count = convert_ranks_to_indexes(indexes);
  }
}

void ColumnPage::read_values(ByteReader& input) {
  // Of each alphabet, and then of decimals.
  std::array<uint32_t, kAlphabetCount + 1> stored_counts{};
  uint32_t value_count = 0;
  for (Layout& column : columns_) {
    uint32_t& stored_count = stored_counts[std::min(static_cast<size_t>(column.encoding), kAlphabetCount)];
    column.first_stored_value = std::exchange(stored_count, stored_count + column.value_count);
    column.first_value = std::exchange(value_count, value_count + column.value_count);
  }
  values_.resize(value_count);
  decimals_.resize(stored_counts.back());
  if (decimals_.size() > 0) {
    read_series(input, decimals_.low_halves);
    read_integers(input, decimals_.high_halves);
    read_integers(input, decimals_.formats);
    check_format(find_max_value(decimals_.formats) <= Decimal::kMaxFormat, "a decimal has an unknown format");
    decimal_text_.clear();
  }
  for (size_t alphabet = 0; alphabet < kAlphabetCount; ++alphabet) {
    if (stored_counts[alphabet] > 0)
      read_value_list(input, stored_counts[alphabet], texts_[alphabet], static_cast<Alphabet>(alphabet));
  }
}

std::span<const uint32_t> ColumnPage::list_entries(size_t column) {
  Layout& layout = columns_[column];
  const std::span<uint32_t> entries = entries_.get_span(layout.first_cell, layout.cell_count);
  if (layout.has_entries) return entries;
  const size_t entry_count = layout.is_wide ? wide_entries_.size() : entry_count_;
  uint32_t* output = entries.data();
  uint64_t entry = 0;
  for (size_t run = layout.first_run; run < layout.first_run + layout.run_count; ++run) {
    const uint32_t length = run_lengths_[run];
    entry += run_gaps_[run];
    check_format(length > 0 && entry + length <= entry_count, "a column refers to no entry");
    std::iota(output, output + length, static_cast<uint32_t>(entry));
    output += length;
    entry += length - 1;
  }
  if (layout.is_wide)
    std::ranges::transform(entries, entries.begin(), [&](uint32_t index) { return wide_entries_[index]; });
  layout.has_entries = true;
  return entries;
}

std::span<const std::string_view> ColumnPage::list_values(size_t column) {
  Layout& layout = columns_[column];
  const std::span<std::string_view> values = values_.get_span(layout.first_value, layout.value_count);
  if (std::exchange(layout.has_values, true) || values.empty()) return values;
  size_t index = layout.first_stored_value;
  if (!has_decimals(layout.encoding)) {
    for (std::string_view& value : values) value = texts_[static_cast<size_t>(layout.encoding)][index++];
    return values;
  }
  // Room for all columns, so that the values of earlier ones never move.
  if (decimal_text_.empty()) decimal_text_.reserve_tail(kMaxDecimalTextBytes * decimals_.size());
  char* end = decimal_text_.end();
  for (std::string_view& value : values) {
    const char* const start = end;
    end = format_decimal(decimals_[index++], end);
    value = {start, end};
  }
  decimal_text_.set_end(end);
  return values;
}

std::string_view ColumnPage::find_value(size_t column, uint32_t entry, uint32_t rank, DecimalText& text) {
  const Layout& layout = columns_[column];
  size_t cell = rank;
  if (layout.run_count == 1 && !layout.is_wide) {
    cell += entry - run_gaps_[layout.first_run];
  } else {
    const std::span<const uint32_t> entries = list_entries(column);
    cell += std::ranges::lower_bound(entries, entry) - entries.begin();
  }
  check_format(cell < layout.cell_count && layout.value_count > 0, "a column lacks a record's value");
  const size_t index = layout.first_stored_value + value_indexes_[layout.first_cell + cell];
  if (!has_decimals(layout.encoding)) return texts_[static_cast<size_t>(layout.encoding)][index];
  return {text.data(), format_decimal(decimals_[index], text.data())};
}

bool ColumnPage::list_numbers(size_t column, Buffer<double>& numbers) const {
  const Layout& layout = columns_[column];
  if (!has_decimals(layout.encoding)) return false;
  numbers.resize(layout.value_count);
  for (size_t index = 0; index < numbers.size(); ++index) {
    const std::optional<double> number = convert_to_double(decimals_[layout.first_stored_value + index]);
    if (!number) return false;
    numbers[index] = *number;
  }
  return true;
}

}  // namespace wintrail::columnar
