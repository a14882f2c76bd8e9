#pragma once

#include <cstdint>
#include <string_view>

#include "part/file/batch_keys.h"
#include "part/file/id_index.h"
#include "part/file/index_page.h"
#include "part/file/row_origins.h"
#include "part/file/tie_gap_section.h"
#include "part/file/time_histogram.h"
#include "part/granule/granule_encoder.h"
#include "part/part.h"
#include "part/rollup/rollup_builder.h"

namespace wintrail::columnar {

// Cuts sorted rows into granules and writes a part: first rows and copied granules, then copied id segments, then
// batch keys.
class PartWriter {
 public:
  struct Options {
    // For the indexes, and granules that are not copyable.
    Effort effort;
    // A granule ends at the first change of service after it has this many rows.
    size_t min_granule_rows;
    bool may_use_row_codec = false;  // See BlockRows.
    // A later one requires add_rollups.
    uint32_t format_version = kPartFormatVersion;
  };

  // Without `output`, take_bytes returns the file after finish.
  PartWriter(WritableFile* output, uint64_t salt, const Options& options);

  // Must precede the first row. See RollupBuilder for the arguments.
  void add_rollups(std::span<const RollupBuilder::Source> sources, uint64_t min_source_row_count,
                   std::function<void()> check_cancellation);

  // The following rows belong to `service`, which must be padded and stay valid. `is_overlapped` predicts that
  // rows of neighbouring parts sort among them, so that no merge could copy their granules.
  void begin_service(std::string_view service, bool is_overlapped);
  GranuleEncoder& get_encoder() { return encoder_; }
  // Returns the encoder to which exactly one row must now be added.
  [[gnu::always_inline]] GranuleEncoder& begin_row() {
    if (encoder_.is_full()) [[unlikely]] {
      encoder_.resolve_queues();
      if (encoder_.is_full()) end_granule();
    }
    if (!is_run_open_) encoder_.begin_run(service_);
    is_run_open_ = true;
    return encoder_;
  }
  // Indexes that the encoder returned are valid for as long as this is unchanged.
  uint32_t get_granule_count() const { return index_.get_granule_count(); }
  void end_granule();
  // The rows since the previous call, if any, form a time segment. It must follow the last row.
  // A merge names the `sources` of those rows.
  void end_segment(bool is_outlying, std::span<const SourceSegment> sources = {});
  // Must be called before the memory of an added row is released.
  void resolve_queues() { encoder_.resolve_queues(); }

  // Appends the verified `bytes` of another part's granule, and returns its index.
  uint32_t copy_granule(const PartInput& source, const Granule& granule, std::string_view bytes,
                        uint32_t block_index_offset);

  IdIndexWriter& get_id_index() { return id_index_; }
  // A merge adds its sources' histograms before its first row, and its rows are then not counted.
  void add_source_histogram(const PartInput& file, const Footer& footer) {
    histogram_.add_part(file, footer.time_histogram);
    counts_rows_ = false;
  }
  TimeHistogramWriter& get_histogram() { return histogram_; }
  // Ends the rows and the id index.
  BatchKeyWriter& begin_batch_keys();
  // Call this after begin_batch_keys, and before its first block.
  void add_row_origins(std::span<const BlockRows::Piece> pieces, std::span<const uint32_t> row_batch_indexes) {
    footer_.row_origins = write_row_origins(output_, pieces, row_batch_indexes);
  }

  PartSummary finish(uint32_t block_count, int64_t key_window_end_ns, const TieGaps& tie_gaps = {});
  void reserve_bytes(size_t byte_count) { output_.get_buffer().reserve_tail(byte_count); }
  ByteBuffer take_bytes() { return std::move(output_.get_buffer()); }

 private:
  bool is_granule_copyable() const;
  uint32_t record_granule(const Granule& granule, const GranuleLocation& location);

  Options options_;
  SectionWriter output_;
  IndexWriter index_;
  IdIndexWriter id_index_;
  BatchKeyWriter batch_keys_;
  TimeHistogramWriter histogram_;
  std::unique_ptr<RollupBuilder> rollups_;
  bool counts_rows_ = true;
  Footer footer_;
  PartSummary summary_;
  TimeSegment segment_;
  GranuleEncoder encoder_;
  Buffer<uint32_t> id_hashes_;
  IdBounds id_bounds_ = kBoundsWithoutIds;
  std::string_view service_;
  bool is_run_open_ = false;
  bool is_overlapped_ = false;
};

}  // namespace wintrail::columnar
