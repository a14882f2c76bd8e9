// Gives a merged part its rollups: from those of the sources if it can, and otherwise from the rows.
#pragma once

#include <functional>
#include <memory>

#include "part/reader.h"
#include "part/time_segments.h"

namespace wintrail::columnar {

class MessageEncoder;

class RollupBuilder {
 public:
  struct Source {
    const PartInput& file;  // It must outlive the builder.
    const Footer& footer;
    bool has_omitted_rows = false;
  };

  // See MergeOptions for `min_source_row_count`.
  RollupBuilder(SectionWriter& output, std::span<const Source> sources, uint64_t min_source_row_count,
                std::function<void()> check_cancellation);
  ~RollupBuilder();

  bool needs_bytes(size_t granule_weight) const;
  // For each granule of the result, in order. See RowSummarizer.
  void add_granule(const Granule& granule, uint64_t salt, std::string_view bytes, const MessageEncoder* encoder);
  void end_segment(std::span<const SourceSegment> sources);
  // Returns the range of the directory.
  FileRange finish();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace wintrail::columnar
