#include "part/granule/granule_encoder.h"

#include "part/codec/integer_codec.h"

namespace wintrail::columnar {
namespace {

// Divides each offset by 1,000 if all are multiples of it.
WINTRAIL_KERNEL bool divide_by_thousand(std::span<uint64_t> offsets) {
  // Multiplying by the inverse of 125 and rotating divides multiples exactly, and maps all others above any quotient.
  const auto divide = [](uint64_t offset) { return std::rotr(offset * 0x1cac083126e978d5, 3); };
  uint64_t max_quotient = 0;
  for (const uint64_t offset : offsets) max_quotient = std::max(max_quotient, divide(offset));
  if (max_quotient > UINT64_MAX / 1000) return false;
  for (uint64_t& offset : offsets) offset = divide(offset);
  return true;
}

}  // namespace

void GranuleEncoder::describe_runs() {
  runs_.resize(run_starts_.size());
  run_sizes_.resize(run_starts_.size());
  level_counts_.resize(std::min(get_row_count(), runs_.size() * levels_.size()));
  level_names_.resize(levels_.size());
  for (size_t level = 0; level < levels_.size(); ++level) level_names_[level] = levels_.get_strings()[level];
  granule_ = {0, static_cast<uint32_t>(get_row_count()), INT64_MAX, INT64_MIN, level_names_, runs_, &location_};
  const Buffer<uint32_t> row_counts(levels_.size(), 0);
  LevelCount* next_count = level_counts_.data();
  for (size_t index = 0; index < runs_.size(); ++index) {
    const uint32_t first_row = run_starts_[index];
    const uint32_t end_row = index + 1 < runs_.size() ? run_starts_[index + 1] : get_row_count();
    for (size_t row = first_row; row < end_row; ++row) ++row_counts[level_indexes_[row]];
    const LevelCount* first_count = next_count;
    for (uint32_t level = 0; level < row_counts.size(); ++level) {
      *next_count = {level, row_counts[level]};
      next_count += static_cast<size_t>(std::exchange(row_counts[level], 0) != 0);
    }
    run_sizes_[index] = end_row - first_row;
    runs_[index] = {services_[index],         first_row,
                    run_sizes_[index],        timestamps_[first_row],
                    timestamps_[end_row - 1], {first_count, next_count}};
    granule_.min_timestamp_ns = std::min(granule_.min_timestamp_ns, runs_[index].min_timestamp_ns);
    granule_.max_timestamp_ns = std::max(granule_.max_timestamp_ns, runs_[index].max_timestamp_ns);
  }
}

// The gaps within each run, whose first timestamp is in the index, as a column of low halves and one of high halves.
void GranuleEncoder::write_timestamps(ByteBuffer& output, Effort effort) {
  const Buffer<uint64_t> offsets(get_row_count());
  for (size_t row = 0; row < offsets.size(); ++row) {
    offsets[row] = static_cast<uint64_t>(timestamps_[row]) - static_cast<uint64_t>(granule_.min_timestamp_ns);
  }
  location_.time_unit_ns = 1;
  while (location_.time_unit_ns < 1'000'000'000 && run_kernel<divide_by_thousand>(offsets))
    location_.time_unit_ns *= 1000;
  const Buffer<uint32_t> low_halves(get_row_count() - runs_.size());
  const Buffer<uint32_t> high_halves(low_halves.size());
  size_t gap_index = 0;
  for (const ServiceRun& run : runs_) {
    for (size_t row = run.first_row + 1; row < run.first_row + run.row_count; ++row, ++gap_index) {
      const uint64_t gap = offsets[row] - offsets[row - 1];
      low_halves[gap_index] = gap;
      high_halves[gap_index] = gap >> 32;
    }
  }
  write_integers(output, low_halves, effort);
  write_integers(output, high_halves, effort);
}

// The differences within each run, which starts from the base.
void GranuleEncoder::write_block_indexes(ByteBuffer& output, Effort effort) {
  location_.base_block_index = std::ranges::min(block_indexes_);
  const Buffer<uint32_t> steps(get_row_count());
  for (size_t row = 1; row < steps.size(); ++row)
    steps[row] = encode_zigzag(block_indexes_[row] - block_indexes_[row - 1]);
  for (const uint32_t row : run_starts_) steps[row] = encode_zigzag(block_indexes_[row] - location_.base_block_index);
  write_integers(output, steps, effort);
}

const Granule& GranuleEncoder::write_granule(SectionWriter& output, Effort effort, bool may_use_row_codec) {
  const Effort dictionary_effort = effort == Effort::kLow && may_use_row_codec ? Effort::kLowest : effort;
  describe_runs();
  granule_.traits.has_empty_message = messages_.measure_messages(runs_);
  fields_.describe_keys(granule_.traits);
  if (!may_have_written_escape_ && !messages_.has_copied_rows())
    may_have_written_escape_ = messages_.may_contain("\\u") || fields_.may_contain("\\u");
  location_.has_field_table = effort == Effort::kHigh;
  const bool has_message_table = location_.has_field_table && messages_.prepare_table();
  location_.offset = output.get_offset();
  location_.weight = std::min<size_t>(get_weight(), UINT32_MAX);
  section_sizes_.clear();
  const auto end_section = [&] { section_sizes_.push_back(output.end_section().byte_count); };
  ByteBuffer& buffer = output.get_buffer();
  write_timestamps(buffer, effort);
  end_section();
  write_integers(buffer, level_indexes_, effort);
  end_section();
  write_block_indexes(buffer, effort);
  end_section();
  messages_.write_templates(buffer, run_sizes_, effort, dictionary_effort);
  end_section();
  messages_.write_variables(buffer, effort);
  end_section();
  if (location_.has_field_table) {
    fields_.write_table_sections(buffer, run_sizes_, end_section);
  } else {
    fields_.write_sections(buffer, run_sizes_, dictionary_effort, end_section);
  }
  location_.message_table_section = section_sizes_.size();
  if (has_message_table) messages_.write_table_sections(buffer, run_sizes_, end_section);
  location_.section_sizes = section_sizes_;
  return granule_;
}

IdBounds GranuleEncoder::collect_ids(Buffer<uint32_t>& hashes) const {
  const IdBounds bounds = messages_.collect_ids(hashes);
  // The text of a row without a message is its fields, with their names.
  fields_.collect_ids(hashes, granule_.traits.has_empty_message);
  return granule_.traits.has_empty_message ? IdBounds() : bounds;
}

void GranuleEncoder::clear() {
  services_.clear();
  run_starts_.clear();
  levels_.clear();
  level_cache_.clear();
  timestamps_.clear();
  block_indexes_.clear();
  level_indexes_.clear();
  messages_.clear();
  fields_.clear();
}

void GranuleEncoder::limit_epoch() {
  if (!fields_.needs_restart() && !messages_.are_handles_exhausted()) return;
  fields_.restart();
  messages_.restart_handles();
  ++epoch_;
}

}  // namespace wintrail::columnar
