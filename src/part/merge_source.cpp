#include "part/merge_source.h"

#include "part/codec/radix_sort.h"

namespace wintrail::columnar {

MergeSource::MergeSource(SourcePart& part, size_t segment_index)
    : part_(part),
      block_index_offset_(part.block_index_offset),
      has_result_format_(part.footer.format_version >= kPartFormatVersion),
      next_page_index_(segment_index == 0 ? 0 : part.footer.segments[segment_index - 1].end_page),
      end_page_index_(part.footer.segments[segment_index].end_page) {
  advance_granule();
}

void MergeSource::advance_granule() {
  row_ = 0;
  if (granule_ != nullptr && granule_ != &page_->get_granules().back()) {
    ++granule_;
  } else if (next_page_index_ < end_page_index_) {
    page_ = std::make_unique<IndexPage>(part_.file, part_.footer, next_page_index_++);
    granule_ = page_->get_granules().data();
  } else {
    granule_ = nullptr;
    decoded_ = {};
    return;
  }
  if (part_.omitted_rows != nullptr) omitted_rows_ = part_.omitted_rows->list_rows(granule_->index);
  is_copyable_ = granule_->location->is_copyable && has_result_format_ && omitted_rows_.empty();
  open_run(granule_->runs.front());
}

void MergeSource::open_run(const ServiceRun& run) {
  run_ = &run;
  timestamp_ns_ = run.min_timestamp_ns;
  service_prefix_ = (__uint128_t{load_sort_key(run.service, 0)} << 64) | load_sort_key(run.service, sizeof(uint64_t));
}

bool MergeSource::advance_run() {
  const ServiceRun previous = *run_;
  if (run_ != &granule_->runs.back()) {
    open_run(run_[1]);
    check_format(is_padded_text_less(previous.service, run_->service), "services are not sorted");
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
  decoded_.decoder.open_granule(part_.file, *granule_);
  decoded_.decoder.read_all_sections();
  decoded_.timestamps = decoded_.decoder.read_timestamps();
  decoded_.level_indexes = decoded_.decoder.read_level_indexes();
  decoded_.block_indexes = decoded_.decoder.read_block_indexes();
  decoded_.messages = &decoded_.decoder.read_messages();
  decoded_.fields = &decoded_.decoder.get_fields();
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

void MergeSource::reset_maps(uint32_t output_granule, GranuleEncoder& encoder) {
  decoded_.mapped_granule = output_granule;
  decoded_.level_map.assign(granule_->levels.size(), kUnmappedIndex);
  if (std::exchange(decoded_.mapped_epoch, encoder.get_epoch()) == encoder.get_epoch()) return;
  decoded_.message_map.reset(*decoded_.messages);
  decoded_.field_map.reset(*decoded_.fields);
  encoder.get_fields().intern_all_keys(*decoded_.fields, decoded_.field_map);
}

void MergeSource::copy_granule(PartWriter& writer) {
  decoded_.decoder.open_granule(part_.file, *granule_);
  const std::string_view bytes = decoded_.decoder.read_all_sections();
  part_.granule_map[granule_->index] = writer.copy_granule(part_.file, *granule_, bytes, block_index_offset_);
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

bool MergeSource::omit_row(uint32_t row, TimeHistogramWriter& histogram) const {
  if (!std::ranges::binary_search(omitted_rows_, row)) return false;
  histogram.remove_row(run_->service, granule_->levels[decoded_.level_indexes[row]], decoded_.timestamps[row]);
  return true;
}

}  // namespace wintrail::columnar
