// The columns of a granule of an unmerged part, through its DecodedCache. Such a granule stores whole records, so
// decoding one key costs as much as decoding all, and the column is a fiftieth of that. For one thread.
#pragma once

#include "part/granule/column_matcher.h"
#include "part/reader.h"
#include "query/shard/decoded_cache.h"

namespace wintrail {

class CachedColumns final : public ColumnProvider {
 public:
  // `reader` has just opened `granule`, and from here on gets its columns from this object. All must outlive that.
  void attach_reader(GranuleReader& reader, const Granule& granule, DecodedCache& cache);

  std::span<const int64_t> read_timestamps() override;
  std::span<const uint8_t> read_level_indexes() override;
  std::span<const ColumnKey> find_columns(ColumnSource source, NameCode name) override;
  std::optional<Column> read_column(const ColumnKey& key) override;
  std::optional<MatchColumn> match_column(const ColumnKey& key, std::string_view value) override;
  std::optional<NumberColumn> read_number_column(const ColumnKey& key) override;
  std::optional<NumberRange> read_number_range(const ColumnKey& key) override {
    return stored_->read_number_range(key);
  }
  std::span<const uint32_t> read_row_entries(EntryKind kind) override;
  std::span<const uint32_t> read_entry_row_counts(EntryKind kind) override;
  std::span<const uint8_t> read_record_traits() override;
  std::span<const MessageFormat> read_message_formats() override;
  bool has_message_object(std::string_view path) override { return stored_->has_message_object(path); }

 private:
  // Returns the view of a cached Copy of read().
  template <class Copy, class Read>
  auto load_copy(DecodedCache::Kind kind, uint8_t source, uint64_t argument, Read read);

  ColumnProvider* stored_ = nullptr;
  const Granule* granule_ = nullptr;
  DecodedCache* cache_ = nullptr;
  columnar::ColumnMatcher matcher_;
  // These are asked for by row. Each is empty until then.
  std::span<const int64_t> timestamps_;
  std::span<const uint8_t> level_indexes_;
  std::span<const uint32_t> row_records_;
  std::span<const uint32_t> row_templates_;
};

}  // namespace wintrail
