// Builds rollups from the granules that a merge writes. It decodes them as a query does, so both see the same columns.
#pragma once

#include "part/rollup/aggregate_collector.h"
#include "part/rollup/fragment_collector.h"

namespace wintrail::columnar {

class RowSummarizer {
 public:
  explicit RowSummarizer(RollupWriter& writer) : writer_(writer) {}

  // False for a granule whose decoding would double the memory that a very long row takes.
  static bool needs_bytes(size_t granule_weight);
  // `bytes` are the sections of `granule`, whose checksums have `salt`. They may be empty unless needs_bytes, and are
  // copied before anything is written. `encoder` has written them with high effort, or is null.
  void add_granule(const Granule& granule, uint64_t salt, std::string_view bytes, const MessageEncoder* encoder);
  // Must precede RollupWriter::end_segment.
  void finish_service();

 private:
  void open_granule(const MessageEncoder* encoder);
  void enter_service(std::string_view service);
  void add_run(const ServiceRun& run);

  RollupWriter& writer_;
  FragmentCollector fragments_{writer_};
  AggregateCollector aggregates_{writer_};
  bool has_service_ = false;
  GranuleDecoder decoder_;
  ColumnReader columns_;
  std::optional<MessageRows> messages_;
  // By row.
  Buffer<uint32_t> message_sizes_;
  Buffer<uint32_t> class_keys_;  // Indexes into known_classes_.
  Buffer<MinuteSlot> slots_;
  Buffer<uint32_t> classes_;
  Buffer<uint32_t> cells_;

  // By level index and ClassTag. An element is valid for the rows from its first_row on that share a run and a slot.
  struct KnownClass {
    uint32_t first_row = UINT32_MAX;
    uint32_t row_class = 0;
    uint32_t cell = 0;
  };
  Buffer<KnownClass> known_classes_;
};

}  // namespace wintrail::columnar
