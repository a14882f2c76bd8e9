#include "part/merge_source.h"

namespace wintrail::columnar {

MergeSource::MergeSource(const ReadableFile& file, uint32_t block_index_offset)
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
  decoded_.timestamps = decoded_.decoder.read_timestamps();
  decoded_.level_indexes = decoded_.decoder.read_level_indexes();
  decoded_.block_indexes = decoded_.decoder.read_block_indexes();
  decoded_.messages = &decoded_.decoder.read_messages();
  decoded_.fields = &decoded_.decoder.read_all_fields();
  decoded_.decoder.keep_only_rows();
  decoded_.mapped_granule = kUnmappedIndex;
}

void MergeSource::reset_maps(uint32_t output_granule) {
  decoded_.mapped_granule = output_granule;
  decoded_.level_map.assign(granule_->levels.size(), kUnmappedIndex);
  decoded_.template_map.assign(decoded_.messages->templates.size(), kUnmappedIndex);
  decoded_.key_map.assign(decoded_.fields->get_keys().size(), kUnmappedIndex);
  decoded_.entry_map.assign(decoded_.fields->get_entries().size(), kUnmappedIndex);
}

WINTRAIL_KERNEL void MergeSource::copy_rows(int64_t max_timestamp_ns, PartWriter& writer) {
  const uint32_t end_row = run_->first_row + run_->row_count;
  uint32_t row = row_;
  do {
    GranuleEncoder& encoder = writer.begin_row();
    if (decoded_.mapped_granule != writer.get_granule_count()) reset_maps(writer.get_granule_count());
    uint32_t& level_index = decoded_.level_map[decoded_.level_indexes[row]];
    if (level_index == kUnmappedIndex)
      level_index = encoder.intern_level(granule_->levels[decoded_.level_indexes[row]]);
    encoder.add_row_key(decoded_.timestamps[row], decoded_.block_indexes[row] + block_index_offset_, level_index);
    encoder.get_messages().copy_row(*decoded_.messages, row, decoded_.template_map.data());
    encoder.get_fields().copy_row(*decoded_.fields, row, decoded_.key_map.data(), decoded_.entry_map.data());
    ++row;
  } while (row < end_row && decoded_.timestamps[row] <= max_timestamp_ns);
  row_ = row;
  __builtin_prefetch(decoded_.timestamps.data() + row + 8);
}

bool MergeSource::move_rows(int64_t max_timestamp_ns, PartWriter& writer) {
  if (row_ == 0) {
    decoded_.decoder.open_granule(file_, *granule_);
    const std::string_view bytes = decoded_.decoder.read_all_sections();
    if (granule_->max_timestamp_ns <= max_timestamp_ns &&
        is_copyable(granule_->runs.size(), granule_->row_count, granule_->location->weight)) {
      granule_map_[granule_->index] = writer.copy_granule(*granule_, bytes, block_index_offset_);
      // Every source would otherwise keep a buffer as large as its largest row.
      if (bytes.size() > kFullGranuleWeight) decoded_ = {};
      return advance_run();
    }
    decode_granule();
  }
  run_kernel<&MergeSource::copy_rows>(this, max_timestamp_ns, writer);
  if (row_ == granule_->row_count) writer.resolve_queues();
  if (row_ == run_->first_row + run_->row_count) return advance_run();
  timestamp_ns_ = decoded_.timestamps[row_];
  return true;
}

void MergeSource::copy_ids(IdIndexWriter& id_index) const {
  for (const IdSegment& segment : footer_.id_segments) id_index.copy_segment(file_, segment, granule_map_);
}

}  // namespace wintrail::columnar
