#include "part/merge_source.h"

namespace wintrail::columnar {

MergeSource::MergeSource(const PartInput& file, uint32_t block_index_offset)
    : file_(file),
      footer_(read_footer(file)),
      block_index_offset_(block_index_offset),
      granule_map_(footer_.granule_count, kDroppedGranule) {
  advance_granule();
}

void MergeSource::advance_granule() {
  row_ = 0;
  if (granule_ != nullptr && granule_ != &page_->get_granules().back()) {
    ++granule_;
  } else if (next_page_index_ < footer_.index_pages.size()) {
    page_ = std::make_unique<IndexPage>(file_, footer_.index_pages[next_page_index_++]);
    granule_ = page_->get_granules().data();
  } else {
    granule_ = nullptr;
    decoded_ = {};
    return;
  }
  run_ = granule_->runs.data();
  timestamp_ns_ = run_->min_timestamp_ns;
}

bool MergeSource::advance_run() {
  const ServiceRun previous = *run_;
  if (run_ != &granule_->runs.back()) {
    timestamp_ns_ = (++run_)->min_timestamp_ns;
    check_format(previous.service < run_->service, "services are not sorted");
    return false;
  }
  const std::string previous_service(previous.service);
  advance_granule();
  if (is_exhausted()) return false;
  const auto order = run_->service <=> previous_service;
  check_format(order > 0 || (order == 0 && timestamp_ns_ >= previous.max_timestamp_ns), "granules are not sorted");
  return order == 0;
}

void MergeSource::decode_granule() {
  decoded_.decoder.open_granule(file_, *granule_);
  decoded_.decoder.read_all_sections();
  decoded_.timestamps = decoded_.decoder.read_timestamps();
  decoded_.level_indexes = decoded_.decoder.read_level_indexes();
  decoded_.block_indexes = decoded_.decoder.read_block_indexes();
  decoded_.messages = &decoded_.decoder.read_messages();
  decoded_.fields = &decoded_.decoder.read_all_fields();
  decoded_.decoder.keep_only_rows();
  decoded_.mapped_granule = kUnmappedIndex;
  decoded_.mapped_epoch = 0;
}

// A merge reads about 20 arrays of each source, which are more streams than the processor's prefetcher follows.
void MergeSource::prefetch_rows(uint32_t row) const {
  if (granule_->row_count - row <= kPrefetchInterval) return;
  prefetch_next_line(&decoded_.timestamps[row + kPrefetchInterval]);
  prefetch_next_line(&decoded_.level_indexes[row]);
  prefetch_next_line(&decoded_.block_indexes[row]);
  MessageEncoder::prefetch_rows(*decoded_.messages, row, kPrefetchInterval, decoded_.message_map);
  FieldEncoder::prefetch_rows(*decoded_.fields, row, kPrefetchInterval, decoded_.field_map);
}

void MergeSource::reset_maps(uint32_t output_granule, uint64_t epoch) {
  decoded_.mapped_granule = output_granule;
  decoded_.level_map.assign(granule_->levels.size(), kUnmappedIndex);
  if (std::exchange(decoded_.mapped_epoch, epoch) == epoch) return;
  decoded_.message_map.reset(*decoded_.messages);
  decoded_.field_map.reset(*decoded_.fields);
}

void MergeSource::copy_granule(PartWriter& writer) {
  decoded_.decoder.open_granule(file_, *granule_);
  const std::string_view bytes = decoded_.decoder.read_all_sections();
  granule_map_[granule_->index] = writer.copy_granule(file_, *granule_, bytes, block_index_offset_);
  // Every source would otherwise keep a buffer as large as its largest row.
  if (bytes.size() > kFullGranuleWeight) decoded_ = {};
  row_ = granule_->row_count;
}

std::span<const int64_t> MergeSource::take_rows(RowKey end_key) {
  if (row_ == 0) decode_granule();
  std::span<const int64_t> timestamps = decoded_.timestamps.subspan(row_, run_->first_row + run_->row_count - row_);
  if (get_last_key() >= end_key) {
    timestamps = {timestamps.begin(), std::ranges::partition_point(timestamps, [&](int64_t timestamp_ns) {
                    return RowKey{timestamp_ns, block_index_offset_} < end_key;
                  })};
    timestamp_ns_ = decoded_.timestamps[row_ + timestamps.size()];
  }
  row_ += timestamps.size();
  return timestamps;
}

bool MergeSource::advance_cursor(PartWriter& writer) {
  if (row_ == granule_->row_count) writer.resolve_queues();
  return row_ < run_->first_row + run_->row_count || advance_run();
}

void MergeSource::copy_ids(IdIndexWriter& id_index) const {
  for (const IdSegment& segment : footer_.id_segments) id_index.copy_segment(file_, segment, granule_map_);
}

}  // namespace wintrail::columnar
