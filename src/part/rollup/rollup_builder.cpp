#include "part/rollup/rollup_builder.h"

#include "part/rollup/rollup_merger.h"
#include "part/rollup/row_summarizer.h"

namespace wintrail::columnar {
namespace {

// For the largest rollup of each source together.
constexpr uint64_t kMaxDecodedSourceBytes = uint64_t{96} << 20;

uint64_t count_rows(std::span<const RollupBuilder::Source> sources) {
  uint64_t row_count = 0;
  for (const RollupBuilder::Source& source : sources) {
    for (const SegmentEntry& segment : source.footer.segments) row_count += segment.rows.row_count;
  }
  return row_count;
}

uint64_t count_bytes(std::span<const RollupBuilder::Source> sources) {
  uint64_t byte_count = 0;
  for (const RollupBuilder::Source& source : sources) byte_count += source.file.get_size();
  return byte_count;
}

struct SourceDirectory {
  const PartInput* file = nullptr;
  RollupDirectory directory;
};

// Returns nothing unless the rollups of `sources` can be merged.
std::vector<SourceDirectory> read_directories(std::span<const RollupBuilder::Source> sources) {
  std::vector<SourceDirectory> directories;
  uint64_t decoded_bytes = 0;
  for (const RollupBuilder::Source& source : sources) {
    // A rollup would keep the counts and the text of omitted rows.
    if (source.has_omitted_rows) return {};
    RollupDirectory directory = read_rollup_directory(source.file, source.footer.rollup_directory);
    if (!directory.is_complete && source.footer.granule_count > 0) return {};
    if (!directory.rollups.empty())
      decoded_bytes += std::ranges::max(directory.rollups, {}, &RollupEntry::decoded_byte_count).decoded_byte_count;
    if (decoded_bytes > kMaxDecodedSourceBytes) return {};
    directories.push_back({&source.file, std::move(directory)});
  }
  return directories;
}

}  // namespace

struct RollupBuilder::State {
  RollupWriter writer;
  std::function<void()> check_cancellation;
  // Exactly one of these two is set.
  std::vector<SourceDirectory> sources;
  std::optional<RowSummarizer> summarizer;
};

RollupBuilder::RollupBuilder(SectionWriter& output, std::span<const Source> sources, uint64_t min_source_row_count,
                             std::function<void()> check_cancellation)
    : state_(
          new State{RollupWriter(output, count_bytes(sources), count_rows(sources)), std::move(check_cancellation)}) {
  if (count_rows(sources) / sources.size() >= min_source_row_count) state_->sources = read_directories(sources);
  if (state_->sources.empty()) state_->summarizer.emplace(state_->writer);
}

RollupBuilder::~RollupBuilder() = default;

bool RollupBuilder::needs_bytes(size_t granule_weight) const {
  return state_->summarizer && RowSummarizer::needs_bytes(granule_weight);
}

void RollupBuilder::add_granule(const Granule& granule, uint64_t salt, std::string_view bytes,
                                const MessageEncoder* encoder) {
  if (state_->summarizer) state_->summarizer->add_granule(granule, salt, bytes, encoder);
}

void RollupBuilder::end_segment(std::span<const SourceSegment> sources) {
  if (state_->summarizer) {
    state_->summarizer->finish_service();
  } else {
    std::vector<RollupSource> segments;
    for (const SourceSegment& source : sources) {
      const auto& [file, directory] = state_->sources[source.source_index];
      segments.push_back(
          {file, std::ranges::equal_range(directory.rollups, source.segment_index, {}, &RollupEntry::segment_index)});
    }
    merge_rollups(segments, state_->writer, state_->check_cancellation);
  }
  state_->writer.end_segment();
}

FileRange RollupBuilder::finish() { return state_->writer.finish(); }

}  // namespace wintrail::columnar
