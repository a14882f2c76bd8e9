#include "part/granule/version_one_pages.h"

#include "part/codec/integer_codec.h"
#include "part/granule/field_record.h"

namespace wintrail::columnar {
namespace {

// The columns of a page that have fewer occurrences share one integer column.
constexpr size_t kMinSeparateColumnSize = 256;

// A page has a list of values for each alphabet up to the greatest of its columns, and at least two.
size_t count_value_lists(std::span<const uint32_t> alphabets) {
  return size_t{std::max(find_max_value(alphabets), 1U)} + 1;
}

}  // namespace

void VersionOnePages::read_layout(ByteReader& input, GranuleSections& sections,
                                  std::span<const uint32_t> occurrence_counts) {
  sections_ = &sections;
  const size_t page_count = sections.size() - kRecordSection;
  const Buffer<uint32_t> key_counts(page_count);
  read_integers(input, key_counts);
  pages_.resize(page_count);
  columns_.resize(occurrence_counts.size());
  uint32_t key = 0;
  uint32_t occurrence_count = 0;
  for (uint32_t page_index = 0; page_index < page_count; ++page_index) {
    check_format(key_counts[page_index] <= occurrence_counts.size() - key, "field pages have too many keys");
    pages_[page_index].first_key = key;
    pages_[page_index].key_count = key_counts[page_index];
    pages_[page_index].is_decoded = false;
    for (const size_t end = key + key_counts[page_index]; key < end; ++key) {
      columns_[key] = {page_index, occurrence_count, occurrence_counts[key]};
      occurrence_count += occurrence_counts[key];
    }
  }
  check_format(key == occurrence_counts.size(), "field pages have too few keys");
  value_indexes_.resize(occurrence_count);
}

// Returns the number of distinct values.
uint32_t VersionOnePages::read_value_indexes(ByteReader& input, std::span<Column> columns) {
  const auto get_indexes = [&](const Column& column) {
    return value_indexes_.get_span(column.first_occurrence, column.occurrence_count);
  };
  size_t shared_count = 0;
  for (const Column& column : columns) {
    if (column.occurrence_count < kMinSeparateColumnSize) {
      shared_count += column.occurrence_count;
    } else {
      read_integers(input, get_indexes(column));
    }
  }
  const Buffer<uint32_t> shared_ranks(shared_count);
  read_integers(input, shared_ranks);
  const uint32_t* next_rank = shared_ranks.data();
  uint32_t value_count = 0;
  for (Column& column : columns) {
    if (column.occurrence_count < kMinSeparateColumnSize) {
      next_rank = std::ranges::copy_n(next_rank, column.occurrence_count, get_indexes(column).begin()).in;
    }
    column.value_count = convert_ranks_to_indexes(get_indexes(column));
    column.first_value = std::exchange(value_count, value_count + column.value_count);
  }
  return value_count;
}

void VersionOnePages::read_page(ByteReader input, Page& page) {
  const std::span<Column> columns = columns_.get_span(page.first_key, page.key_count);
  const uint32_t value_count = read_value_indexes(input, columns);
  const Buffer<uint32_t> alphabets(columns.size());
  read_integers(input, alphabets);
  const size_t list_count = count_value_lists(alphabets);
  check_format(list_count <= kAlphabetCount, "a field column has an unknown alphabet");
  for (size_t list = 0; list < list_count; ++list) {
    read_strings(input, value_count, page.value_lists[list], static_cast<Alphabet>(list));
  }
  page.values.resize(value_count);
  std::array<size_t, kAlphabetCount> next_indexes{};
  for (size_t index = 0; index < columns.size(); ++index) {
    const StringList& list = page.value_lists[alphabets[index]];
    size_t& next_index = next_indexes[alphabets[index]];
    check_format(columns[index].value_count <= list.size() - next_index, "a field column lacks values");
    for (std::string_view& value : page.values.get_span(columns[index].first_value, columns[index].value_count)) {
      value = list[next_index++];
    }
  }
}

ColumnValues VersionOnePages::read_indexed_values(uint32_t key) {
  const Column& column = columns_[key];
  Page& page = pages_[column.page_index];
  if (!page.is_decoded) read_page(sections_->load_section(kRecordSection + column.page_index), page);
  page.is_decoded = true;
  return {{},
          value_indexes_.get_span(column.first_occurrence, column.occurrence_count),
          page.values.get_span(column.first_value, column.value_count)};
}

}  // namespace wintrail::columnar
