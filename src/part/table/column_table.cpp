#include "part/table/column_table.h"

#include <numeric>

namespace wintrail::columnar {
namespace {

// A column's weight estimates the time to decode it, in cells. See journal/column-tables.md.
constexpr size_t kFullPageWeight = 2048;
constexpr size_t kMinSeparateColumnWeight = 256;

Buffer<uint32_t> divide_into_pages(const TableContent& content) {
  Buffer<uint32_t> page_ends;
  size_t page_weight = kFullPageWeight;
  for (uint32_t end = 0; const uint32_t key : content.key_order) {
    const size_t weight = content.columns.get_cells(key).size() + (content.columns.get_value_bytes(key).size() / 4) +
                          (content.payloads.size() == 0 ? 0 : content.payloads[key].size() / 8);
    const bool is_separate = weight >= kMinSeparateColumnWeight;
    if (is_separate || page_weight >= kFullPageWeight) {
      page_ends.extend(1);
      page_weight = 0;
    }
    page_ends.back() = ++end;
    page_weight += is_separate ? kFullPageWeight : weight;
  }
  return page_ends;
}

// Returns the entries with over twice the mean number of cells, if the table has many keys.
Buffer<uint32_t> find_wide_entries(const TableColumns& columns, std::span<const uint32_t> cell_counts) {
  constexpr size_t kMinKeyCount = 128;
  Buffer<uint32_t> entries;
  if (columns.size() < kMinKeyCount) return entries;
  for (size_t entry = 0; entry < cell_counts.size(); ++entry) {
    if (cell_counts[entry] * cell_counts.size() > 2 * columns.cells.size()) entries.push_back(entry);
  }
  return entries;
}

void write_wide_entries(ByteBuffer& output, std::span<const uint32_t> entries) {
  if (entries.empty()) return;
  const Buffer<uint32_t> gaps(entries.size());
  std::adjacent_difference(entries.begin(), entries.end(), gaps.begin());
  write_varint(output, gaps.size());
  write_integers(output, gaps, Effort::kHigh);
}

}  // namespace

void write_column_table(ByteBuffer& output, const TableContent& content, const std::function<void()>& end_section) {
  const Buffer<uint32_t> page_ends = divide_into_pages(content);
  write_varint(output, content.entry_row_counts.size());
  write_key_directory(output, content.keys, content.key_order, content.columns.cells.size());
  write_packed_array(output, page_ends);
  write_integers(output, content.entry_row_counts, Effort::kHigh);
  write_integers(output, content.entry_tags, Effort::kHigh);
  const Buffer<uint32_t> wide_entries = find_wide_entries(content.columns, content.entry_cell_counts);
  write_wide_entries(output, wide_entries);
  end_section();
  ColumnPageWriter writer(content.columns, content.keys.kinds, content.payloads, wide_entries,
                          content.entry_row_counts.size());
  for (size_t first_key = 0; const uint32_t end_key : page_ends) {
    writer.write_page(output, content.key_order.subspan(first_key, end_key - first_key));
    end_section();
    first_key = end_key;
  }
}

void ColumnTable::open_table(GranuleSections& sections, size_t first_section, size_t end_section, size_t row_count) {
  sections_ = &sections;
  first_page_section_ = first_section + 1;
  row_count_ = row_count;
  ByteReader input = sections.load_section(first_section);
  entry_count_ = input.read_bounded_varint(row_count);
  check_format(entry_count_ > 0, "a column table has no entries");
  keys_.read_directory(input);
  page_ends_ = {input, end_section - first_page_section_};
  entry_input_ = input;
  has_entry_row_counts_ = has_entry_tags_ = has_wide_entries_ = false;
  pages_.assign(page_ends_.size(), nullptr);
  used_page_count_ = 0;
  last_range_ = {};
}

std::span<const uint32_t> ColumnTable::read_entry_row_counts() {
  if (has_entry_row_counts_) return entry_row_counts_;
  ByteReader input = entry_input_;
  entry_row_counts_.resize(entry_count_);
  read_integers(input, entry_row_counts_);
  check_format(std::accumulate(entry_row_counts_.begin(), entry_row_counts_.end(), uint64_t{0}) == row_count_,
               "the row counts of entries disagree with their granule");
  has_entry_row_counts_ = true;
  return entry_row_counts_;
}

std::span<const uint32_t> ColumnTable::read_entry_tags() {
  if (has_entry_tags_) return entry_tags_;
  ByteReader input = entry_input_;
  read_leading_integers(input, entry_count_, {});
  entry_tags_.resize(entry_count_);
  read_integers(input, entry_tags_);
  has_entry_tags_ = true;
  return entry_tags_;
}

std::span<const uint32_t> ColumnTable::read_wide_entries() {
  if (has_wide_entries_) return wide_entries_;
  ByteReader input = entry_input_;
  read_leading_integers(input, entry_count_, {});
  read_leading_integers(input, entry_count_, {});
  wide_entries_.resize(input.read_bounded_varint(entry_count_));
  read_integers(input, wide_entries_);
  uint64_t total = 0;
  for (uint32_t& entry : wide_entries_) entry = total += entry;
  check_format(total < entry_count_, "a wide entry is not in its table");
  has_wide_entries_ = true;
  return wide_entries_;
}

ColumnTable::PageRange ColumnTable::find_page(uint32_t key) const {
  const std::ranges::iota_view<uint32_t, uint32_t> pages(0, page_ends_.size());
  const uint32_t page =
      std::ranges::partition_point(pages, [&](uint32_t index) { return page_ends_[index] <= key; }) - pages.begin();
  check_format(page < page_ends_.size() && page_ends_[page] <= keys_.size(), "a key has no page");
  const uint32_t first_key = page == 0 ? 0 : page_ends_[page - 1];
  return {page, first_key, page_ends_[page] - first_key};
}

ColumnTable::PageColumn ColumnTable::load_column(uint32_t key) {
  if (key - last_range_.first_key >= last_range_.key_count) last_range_ = find_page(key);
  ColumnPage*& page = pages_[last_range_.page];
  if (page == nullptr) {
    if (used_page_count_ == page_storage_.size()) page_storage_.emplace_back();
    page_storage_[used_page_count_].read_page(sections_->load_section(first_page_section_ + last_range_.page),
                                              last_range_.key_count, entry_count_,
                                              [this] { return read_wide_entries(); });
    page = &page_storage_[used_page_count_++];
  }
  return {*page, key - last_range_.first_key};
}

std::span<const uint32_t> ColumnTable::read_entries(uint32_t key) {
  const auto [page, column] = load_column(key);
  return page.list_entries(column);
}

std::span<const uint32_t> ColumnTable::read_value_indexes(uint32_t key) {
  const auto [page, column] = load_column(key);
  return page.get_value_indexes(column);
}

uint32_t ColumnTable::read_value_count(uint32_t key) {
  const auto [page, column] = load_column(key);
  return page.get_value_count(column);
}

ColumnValues ColumnTable::read_indexed_values(uint32_t key) {
  const auto [page, column] = load_column(key);
  const ColumnValues result{{}, page.get_value_indexes(column), page.list_values(column)};
  check_format(result.value_indexes.empty() || !result.values.empty(), "a column has hex ranks in place of values");
  return result;
}

ColumnValues ColumnTable::read_column(uint32_t key) {
  ColumnValues column = read_indexed_values(key);
  column.entries = read_entries(key);
  return column;
}

std::string_view ColumnTable::read_value(uint32_t key, uint32_t entry, uint32_t rank, DecimalText& text) {
  const auto [page, column] = load_column(key);
  return page.find_value(column, entry, rank, text);
}

bool ColumnTable::read_numbers(uint32_t key, Buffer<double>& numbers) {
  const auto [page, column] = load_column(key);
  return page.list_numbers(column, numbers);
}

std::optional<NumberRange> ColumnTable::read_number_range(uint32_t key) {
  const PageRange range = find_page(key);
  if (range.key_count != 1) return std::nullopt;
  return ColumnPage::read_number_range(sections_->load_section(first_page_section_ + range.page));
}

std::string_view ColumnTable::read_payload(uint32_t key) {
  const auto [page, column] = load_column(key);
  return page.get_payload(column);
}

void ColumnTable::release_pages() {
  std::ranges::fill(pages_, nullptr);
  page_storage_.clear();
  used_page_count_ = 0;
}

}  // namespace wintrail::columnar
