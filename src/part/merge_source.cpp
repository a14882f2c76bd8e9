#include "part/merge_source.h"

#include "part/codec/radix_sort.h"

namespace wintrail::columnar {

MergeSource::MergeSource(SourcePart& part, size_t segment_index, uint32_t result_format_version)
    : part_(part),
      block_index_offset_(part.block_index_offset),
      has_result_format_(part.footer.format_version == result_format_version),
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
  decoded_.messages.decoder = &decoded_.decoder.read_messages();
  decoded_.fields.decoder = &decoded_.decoder.get_fields();
  decoded_.decoder.keep_only_rows();
  decoded_.max_row_weight = decoded_.messages.bound_row_weight() + decoded_.fields.bound_row_weight() +
                            std::ranges::max(granule_->levels, {}, &std::string_view::size).size();
  decoded_.mapped_granule = kUnmappedIndex;
  decoded_.mapped_epoch = 0;
}

// A merge reads about 20 arrays of each source, which are more streams than the processor's prefetcher follows.
void MergeSource::prefetch_rows(uint32_t row) const {
  if (granule_->row_count - row <= kPrefetchInterval) return;
  prefetch_next_line(&decoded_.timestamps[row + kPrefetchInterval]);
  prefetch_next_line(&decoded_.level_indexes[row]);
  prefetch_next_line(&decoded_.block_indexes[row]);
  decoded_.messages.prefetch_rows(row, kPrefetchInterval);
  decoded_.fields.prefetch_rows(row, kPrefetchInterval);
}

void MergeSource::reset_maps(uint32_t output_granule, GranuleEncoder& encoder) {
  decoded_.mapped_granule = output_granule;
  decoded_.level_map.assign(granule_->levels.size(), kUnmappedIndex);
  if (std::exchange(decoded_.mapped_epoch, encoder.get_epoch()) == encoder.get_epoch()) return;
  decoded_.messages.reset_handles();
  decoded_.fields.reset_handles();
  encoder.get_fields().intern_all_keys(decoded_.fields);
}

// A loop for each column keeps its state in registers, and overlaps the cache misses of many rows.
void MergeSource::copy_rows(std::span<const DueRow> rows, MergeSource* const* sources, uint32_t output_granule,
                            GranuleEncoder& encoder) {
  std::array<MessageEncoder::Source*, kMaxCopiedRows> message_sources;
  std::array<FieldEncoder::Source*, kMaxCopiedRows> field_sources;
  std::array<uint32_t, kMaxCopiedRows> source_rows;
  const GranuleEncoder::RowKeys keys = encoder.add_row_keys(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    const uint32_t row = rows[index].get_row();
    MergeSource& source = *sources[rows[index].get_source_index()];
    Decoded& decoded = source.decoded_;
    if (decoded.mapped_granule != output_granule) [[unlikely]] {
      source.reset_maps(output_granule, encoder);
    }
    if (row % kPrefetchInterval == 0) [[unlikely]] {
      source.prefetch_rows(row);
    }
    uint32_t& level_index = decoded.level_map[decoded.level_indexes[row]];
    if (level_index == kUnmappedIndex) [[unlikely]] {
      level_index = encoder.intern_level(source.granule_->levels[decoded.level_indexes[row]]);
    }
    keys.timestamps[index] = rows[index].timestamp_ns;
    keys.level_indexes[index] = level_index;
    keys.block_indexes[index] = decoded.block_indexes[row] + source.block_index_offset_;
    message_sources[index] = &decoded.messages;
    field_sources[index] = &decoded.fields;
    source_rows[index] = row;
  }
  encoder.get_messages().copy_rows({message_sources.data(), rows.size()}, source_rows.data());
  encoder.get_fields().copy_rows({field_sources.data(), rows.size()}, source_rows.data());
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
