// Gives the columns of column.h for every layout of a granule. GranuleReader describes the methods.
#pragma once

#include <deque>
#include <optional>

#include "part/column.h"
#include "part/granule/granule_decoder.h"

namespace wintrail::columnar {

class ColumnReader {
 public:
  // `decoder` has just opened a granule, and must outlive the calls that follow.
  void open_granule(GranuleDecoder& decoder);

  std::span<const ColumnKey> find_columns(ColumnSource source, NameCode name);
  std::optional<Column> read_column(const ColumnKey& key);
  std::optional<MatchColumn> match_column(const ColumnKey& key, std::string_view value);
  std::span<const uint32_t> read_row_entries(EntryKind kind);
  std::span<const uint32_t> read_entry_row_counts(EntryKind kind);
  std::span<const MessageFormat> read_message_formats();

 private:
  struct Storage {
    Occurrences occurrences;
    Buffer<uint32_t> codes;
  };

  GranuleDecoder* decoder_ = nullptr;
  Buffer<ColumnKey> keys_;
  // The first storage_count_ hold results for this granule; the others keep their buffers.
  std::deque<Storage> storage_;
  size_t storage_count_ = 0;
  Buffer<ValueMatch> matches_;
  Buffer<uint32_t> record_row_counts_;
  Buffer<uint32_t> template_row_counts_;
  Buffer<MessageFormat> formats_;
};

}  // namespace wintrail::columnar
