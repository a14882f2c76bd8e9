#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "part/granule/granule_decoder.h"
#include "part/part_writer.h"

namespace wintrail::columnar {

// Orders the rows of one service across sources.
struct RowKey {
  int64_t timestamp_ns;
  // The source's block index offset.
  uint64_t rank;

  auto operator<=>(const RowKey&) const = default;
};

// One source of a merge.
struct SourcePart {
  const PartInput& file;
  Footer footer;
  // Its blocks start here in the result, which also orders it among the sources.
  uint32_t block_index_offset = 0;
  const RowMask* omitted_rows = nullptr;
  // For each granule, its index in the result, or kDroppedGranule unless it was copied.
  std::vector<uint32_t> granule_map;
};

// A cursor over one time segment of a source. It holds one index page, and decodes a granule only when a row of it is
// due.
class MergeSource {
 public:
  MergeSource(SourcePart& part, size_t segment_index);

  uint32_t get_block_index_offset() const { return block_index_offset_; }

  bool is_exhausted() const { return granule_ == nullptr; }
  // Of the next row. The service is padded, and valid until advance_cursor.
  std::string_view get_service() const { return run_->service; }
  // Its first 16 bytes, in an integer that orders like them.
  __uint128_t get_service_prefix() const { return service_prefix_; }
  RowKey get_next_key() const { return {timestamp_ns_, block_index_offset_}; }
  uint32_t get_row() const { return row_; }
  // Of the current run's last row.
  RowKey get_last_key() const { return {run_->max_timestamp_ns, block_index_offset_}; }
  // If so, the service may continue in the next granule.
  bool is_in_last_run() const { return run_ == &granule_->runs.back(); }
  bool is_at_copyable_granule() const { return row_ == 0 && is_copyable_; }

  // Each consumes rows of the current run, and advance_cursor must follow.
  void copy_granule(PartWriter& writer);
  // Takes the rows before `end_key`, which the next row is, for copy_row. Returns their timestamps.
  std::span<const int64_t> take_rows(RowKey end_key);
  // Returns whether the next row has the same service.
  bool advance_cursor(PartWriter& writer);

  // Adds a row that was taken to `encoder`, whose granule will have the index `output_granule`.
  [[gnu::always_inline]] void copy_row(uint32_t row, int64_t timestamp_ns, uint32_t output_granule,
                                       GranuleEncoder& encoder) {
    if (decoded_.mapped_granule != output_granule) [[unlikely]] {
      reset_maps(output_granule, encoder);
    }
    if (row % kPrefetchInterval == 0) [[unlikely]] {
      prefetch_rows(row);
    }
    uint32_t& level_index = decoded_.level_map[decoded_.level_indexes[row]];
    if (level_index == kUnmappedIndex) [[unlikely]] {
      level_index = encoder.intern_level(granule_->levels[decoded_.level_indexes[row]]);
    }
    encoder.add_row_key(timestamp_ns, decoded_.block_indexes[row] + block_index_offset_, level_index);
    encoder.get_messages().copy_row(*decoded_.messages, row, decoded_.message_map);
    encoder.get_fields().copy_row(*decoded_.fields, row, decoded_.field_map);
  }

  bool has_omitted_rows() const { return !omitted_rows_.empty(); }
  // For a row that was taken. If it is to be omitted, removes it from `histogram` and returns true.
  bool omit_row(uint32_t row, TimeHistogramWriter& histogram) const;

 private:
  static constexpr uint32_t kPrefetchInterval = 8;

  // The decoded granule, and the indexes in the writer's granule of its dictionary entries.
  struct Decoded {
    GranuleDecoder decoder;
    std::span<const int64_t> timestamps;
    std::span<const uint8_t> level_indexes;
    std::span<const uint32_t> block_indexes;
    const MessageDecoder* messages = nullptr;
    const FieldDecoder* fields = nullptr;

    uint32_t mapped_granule = kUnmappedIndex;
    uint64_t mapped_epoch = 0;
    Buffer<uint32_t> level_map;
    MessageEncoder::SourceMap message_map;
    FieldEncoder::SourceMap field_map;
  };

  void decode_granule();
  void prefetch_rows(uint32_t row) const;
  void reset_maps(uint32_t output_granule, GranuleEncoder& encoder);
  void open_run(const ServiceRun& run);
  bool advance_run();
  void advance_granule();

  SourcePart& part_;
  uint32_t block_index_offset_;
  bool has_result_format_;

  size_t next_page_index_;
  size_t end_page_index_;
  std::unique_ptr<IndexPage> page_;
  const Granule* granule_ = nullptr;
  // Of granule_.
  std::vector<uint32_t> omitted_rows_;
  bool is_copyable_ = false;
  const ServiceRun* run_ = nullptr;
  __uint128_t service_prefix_ = 0;
  uint32_t row_ = 0;
  int64_t timestamp_ns_ = 0;
  Decoded decoded_;
};

}  // namespace wintrail::columnar
