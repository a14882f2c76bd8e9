// Writes and reads a column table (table_columns.h). Its first section holds the number of entries, the key directory,
// the end of each page among the keys, and for each entry its row count and a tag. The wide entries may follow, as a
// count and gaps. They have most of the rare keys, whose columns take fewer bits to select among them alone.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "part/granule/granule_sections.h"
#include "part/table/column_page.h"
#include "part/table/key_directory.h"

namespace wintrail::columnar {

struct TableContent {
  TableKeys keys;
  std::span<const uint32_t> key_order;  // From sort_table_keys.
  const TableColumns& columns;
  const StringList& payloads;  // One for each key, or none.
  std::span<const uint32_t> entry_row_counts;
  // A record's number of hex values, or a template's MessageFormat.
  std::span<const uint32_t> entry_tags;
  std::span<const uint32_t> entry_cell_counts;
};

// Calls `end_section` after each section.
void write_column_table(ByteBuffer& output, const TableContent& content, const std::function<void()>& end_section);

// Decodes each page on first use. Keys are numbered in directory order. Results are valid until the next open_table.
class ColumnTable {
 public:
  // Reads the directory. The table has the sections from `first_section` to before `end_section`.
  void open_table(GranuleSections& sections, size_t first_section, size_t end_section, size_t row_count);

  const KeyDirectory& get_keys() const { return keys_; }
  size_t get_entry_count() const { return entry_count_; }
  std::span<const uint32_t> read_entry_row_counts();
  std::span<const uint32_t> read_entry_tags();

  // Spares a system call for each page.
  void read_all_pages() { sections_->read_sections(first_page_section_, first_page_section_ + page_ends_.size()); }
  std::span<const uint32_t> read_entries(uint32_t key);
  std::span<const uint32_t> read_value_indexes(uint32_t key);
  uint32_t read_value_count(uint32_t key);
  // For a key that is not a hex key. It omits the entries, which the shapes of a table imply.
  ColumnValues read_indexed_values(uint32_t key);
  // The same with the entries.
  ColumnValues read_column(uint32_t key);
  // See ColumnPage::find_value.
  std::string_view read_value(uint32_t key, uint32_t entry, uint32_t rank, DecimalText& text);
  bool read_numbers(uint32_t key, Buffer<double>& numbers);
  std::optional<NumberRange> read_number_range(uint32_t key);
  std::string_view read_payload(uint32_t key);

  void release_pages();

 private:
  struct PageRange {
    uint32_t page;
    uint32_t first_key;
    uint32_t key_count;
  };
  struct PageColumn {
    ColumnPage& page;
    size_t column;
  };

  std::span<const uint32_t> read_wide_entries();
  PageRange find_page(uint32_t key) const;
  PageColumn load_column(uint32_t key);

  GranuleSections* sections_ = nullptr;
  size_t first_page_section_ = 0;
  size_t row_count_ = 0;
  size_t entry_count_ = 0;
  KeyDirectory keys_;
  PackedArray page_ends_;
  // At the first of the next three.
  ByteReader entry_input_;
  Buffer<uint32_t> entry_row_counts_;
  Buffer<uint32_t> entry_tags_;
  Buffer<uint32_t> wide_entries_;
  bool has_entry_row_counts_ = false;
  bool has_entry_tags_ = false;
  bool has_wide_entries_ = false;

  // For each page, null until it is decoded. The first used_page_count_ of `page_storage_` are in use.
  std::vector<ColumnPage*> pages_;
  std::deque<ColumnPage> page_storage_;
  size_t used_page_count_ = 0;
  PageRange last_range_{};
};

}  // namespace wintrail::columnar
