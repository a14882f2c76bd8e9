#include "part/part_writer.h"

#include "part/service_alias.h"

namespace wintrail::columnar {

PartWriter::PartWriter(WritableFile* output, uint64_t salt, const Options& options)
    : options_(options),
      output_(output, salt),
      index_(output_, options.effort),
      id_index_(output_, options.effort, options.format_version),
      batch_keys_(output_) {
  summary_.format_version = footer_.format_version = options.format_version;
}

void PartWriter::add_rollups(std::span<const RollupBuilder::Source> sources, uint64_t min_source_row_count,
                             std::function<void()> check_cancellation) {
  rollups_ = std::make_unique<RollupBuilder>(output_, sources, min_source_row_count, std::move(check_cancellation));
}

void PartWriter::begin_service(std::string_view service, bool is_overlapped) {
  if (encoder_.get_row_count() >= options_.min_granule_rows ||
      (encoder_.get_run_count() == 1 && encoder_.get_weight() >= kFullGranuleWeight / 2)) {
    end_granule();
  }
  service_ = service;
  is_overlapped_ = is_overlapped;
  is_run_open_ = false;
}

bool PartWriter::is_granule_copyable() const {
  const size_t row_count = encoder_.get_row_count();
  return encoder_.get_run_count() == 1 && (!is_overlapped_ || row_count == 1) &&
         (row_count >= kMaxGranuleRows * 3 / 4 || encoder_.get_weight() >= kFullGranuleWeight / 2);
}

void PartWriter::end_granule() {
  if (encoder_.get_row_count() == 0) return;
  encoder_.resolve_queues();
  const bool is_copyable = is_granule_copyable();
  const bool holds_bytes = rollups_ && rollups_->needs_bytes(encoder_.get_weight());
  if (holds_bytes) output_.hold_sections();
  const Granule& granule =
      encoder_.write_granule(output_, is_copyable ? Effort::kHigh : options_.effort, options_.may_use_row_codec);
  if (rollups_)
    rollups_->add_granule(granule, output_.get_salt(), holds_bytes ? output_.release_sections() : "",
                          &encoder_.get_messages());
  GranuleLocation location = *granule.location;
  location.is_copyable = is_copyable;
  id_hashes_.clear();
  location.id_bounds = encoder_.collect_ids(id_hashes_);
  const uint32_t granule_index = record_granule(granule, location);
  if (counts_rows_) histogram_.add_granule(granule, encoder_.get_timestamps(), encoder_.get_level_indexes());
  id_index_.add_granule(granule_index, id_hashes_, is_copyable);
  encoder_.clear();
  is_run_open_ = false;
}

uint32_t PartWriter::copy_granule(const PartInput& source, const Granule& granule, std::string_view bytes,
                                  uint32_t block_index_offset) {
  end_granule();
  GranuleLocation location = *granule.location;
  location.offset = output_.get_offset();
  location.base_block_index += block_index_offset;
  uint64_t offset = 0;
  for (const uint32_t size : location.section_sizes) {
    output_.copy_section(source, granule.location->offset + offset, bytes.substr(offset, size));
    offset += size;
  }
  if (rollups_) rollups_->add_granule(granule, source.get_salt(), bytes, nullptr);
  return record_granule(granule, location);
}

uint32_t PartWriter::record_granule(const Granule& granule, const GranuleLocation& location) {
  if (segment_.row_count == 0) segment_ = {granule.min_timestamp_ns, granule.max_timestamp_ns};
  segment_ = {std::min(segment_.min_timestamp_ns, granule.min_timestamp_ns),
              std::max(segment_.max_timestamp_ns, granule.max_timestamp_ns), segment_.row_count + granule.row_count};
  for (const ServiceRun& run : granule.runs) {
    if (is_alias_key(run.service)) summary_.alias_row_count += run.row_count;
  }
  footer_.trait_bits |= encode_traits(granule.traits);
  id_bounds_.add_bounds(location.id_bounds);
  if (!location.has_field_table) footer_.unindexed_granules.push_back(get_granule_count());
  return index_.add_granule(granule, location);
}

void PartWriter::end_segment(bool is_outlying, std::span<const SourceSegment> sources) {
  end_granule();
  if (segment_.row_count == 0) return;
  if (rollups_) rollups_->end_segment(sources);
  const bool is_first = summary_.row_count == 0;
  summary_.min_timestamp_ns = std::min(is_first ? INT64_MAX : summary_.min_timestamp_ns, segment_.min_timestamp_ns);
  summary_.max_timestamp_ns = std::max(is_first ? INT64_MIN : summary_.max_timestamp_ns, segment_.max_timestamp_ns);
  summary_.row_count += segment_.row_count;
  summary_.segments.push_back(segment_);
  footer_.segments.push_back({segment_, index_.write_page(), is_outlying});
  segment_ = {};
}

BatchKeyWriter& PartWriter::begin_batch_keys() {
  footer_.index_pages = index_.finish();
  footer_.id_segments = id_index_.finish();
  return batch_keys_;
}

PartSummary PartWriter::finish(uint32_t block_count, int64_t key_window_end_ns, const TieGaps& tie_gaps) {
  footer_.block_count = block_count;
  footer_.trait_bits |= encode_id_bounds(id_bounds_);
  footer_.key_window_end_ns = key_window_end_ns;
  footer_.granule_count = get_granule_count();
  footer_.key_pages = batch_keys_.finish();
  footer_.time_histogram = histogram_.finish(output_);
  footer_.time_histogram_version = kTimeHistogramVersion;
  write_tie_gaps(output_, tie_gaps, footer_);
  if (rollups_) footer_.rollup_directory = rollups_->finish();
  write_footer(output_, footer_);
  if (summary_.segments.size() == 1) summary_.segments.clear();
  summary_.byte_count = output_.get_offset();
  summary_.salt = output_.get_salt();
  summary_.checksum = output_.finish();
  return summary_;
}

}  // namespace wintrail::columnar
