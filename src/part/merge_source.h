#pragma once

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "part/granule/granule_decoder.h"
#include "part/part_writer.h"

namespace wintrail::columnar {

// A cursor over the rows of one source of a merge. It holds one index page, and decodes a granule only when a row of it
// is due.
class MergeSource {
 public:
  // The source's blocks start at `block_index_offset` in the result, which also orders it among the sources.
  MergeSource(const ReadableFile& file, uint32_t block_index_offset);

  const Footer& get_footer() const { return footer_; }
  uint32_t get_block_index_offset() const { return block_index_offset_; }

  bool is_exhausted() const { return granule_ == nullptr; }
  // The sort key of the next row. The service is padded, and valid until the cursor moves.
  std::string_view get_service() const { return run_->service; }
  int64_t get_timestamp() const { return timestamp_ns_; }

  // Writes the rows of the current run up to and including `max_timestamp_ns`, which is at least get_timestamp().
  // Returns whether the next row has the same service.
  bool move_rows(int64_t max_timestamp_ns, PartWriter& writer);

  // Adds the id index entries of the granules that were copied.
  void copy_ids(IdIndexWriter& id_index) const;

 private:
  // The decoded granule, and the indexes in the writer's granule of its dictionary entries.
  struct Decoded {
    GranuleDecoder decoder;
    std::span<const int64_t> timestamps;
    std::span<const uint8_t> level_indexes;
    std::span<const uint32_t> block_indexes;
    const MessageDecoder* messages = nullptr;
    const FieldDecoder* fields = nullptr;

    uint32_t mapped_granule = kUnmappedIndex;
    Buffer<uint32_t> level_map;
    Buffer<uint32_t> template_map;
    Buffer<uint32_t> key_map;
    Buffer<uint32_t> entry_map;
  };

  void decode_granule();
  void reset_maps(uint32_t output_granule);
  WINTRAIL_KERNEL void copy_rows(int64_t max_timestamp_ns, PartWriter& writer);
  bool advance_run();
  void advance_granule();

  const ReadableFile& file_;
  Footer footer_;
  uint32_t block_index_offset_;
  // For each granule, its index in the result, or kDroppedGranule if it was repacked.
  std::vector<uint32_t> granule_map_;

  size_t next_page_index_ = 0;
  std::unique_ptr<IndexPage> page_;
  const Granule* granule_ = nullptr;
  const ServiceRun* run_ = nullptr;
  uint32_t row_ = 0;
  int64_t timestamp_ns_ = 0;
  Decoded decoded_;
};

}  // namespace wintrail::columnar
