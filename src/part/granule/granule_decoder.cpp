#include "part/granule/granule_decoder.h"

#include "part/codec/integer_codec.h"

namespace wintrail::columnar {
namespace {

// Reading all of a granule this small costs less than a second system call.
constexpr size_t kMaxSingleReadBytes = 8 << 10;

}  // namespace

void GranuleDecoder::open_granule(const PartInput& file, const Granule& granule) {
  file_ = &file;
  granule_ = &granule;
  has_template_indexes_ = false;
  has_field_rows_ = false;
  sections_.assign(1, {});
  for (const uint32_t size : granule.location->section_sizes) sections_.push_back({sections_.back().offset + size});
  bytes_.clear();
}

void GranuleDecoder::load_sections(size_t first_index, size_t end_index) {
  if (bytes_.empty()) {
    check_range(*file_, {granule_->location->offset, sections_.back().offset});
    bytes_.resize(sections_.back().offset);
    if (bytes_.size() <= kMaxSingleReadBytes) std::tie(first_index, end_index) = std::pair(0, sections_.size() - 1);
  }
  while (first_index < end_index && sections_[first_index].is_loaded) ++first_index;
  if (first_index == end_index) return;
  const uint64_t start = sections_[first_index].offset;
  file_->read_bytes(granule_->location->offset + start, bytes_.get_span(start, sections_[end_index].offset - start));
  for (size_t index = first_index; index < end_index; ++index) {
    verify_section(*file_, granule_->location->offset + sections_[index].offset,
                   bytes_.get_view().substr(sections_[index].offset, granule_->location->section_sizes[index]));
    sections_[index].is_loaded = true;
  }
}

ByteReader GranuleDecoder::load_section(size_t index) {
  load_sections(index, index + 1);
  return ByteReader({&bytes_[sections_[index].offset], granule_->location->section_sizes[index] - sizeof(uint64_t)});
}

template <class Decode>
void GranuleDecoder::decode_section(size_t index, Decode decode) {
  if (sections_[index].is_decoded) return;
  decode(load_section(index));
  sections_[index].is_decoded = true;
}

Buffer<uint32_t> GranuleDecoder::list_run_sizes() const {
  Buffer<uint32_t> run_sizes;
  for (const ServiceRun& run : granule_->runs) run_sizes.push_back(run.row_count);
  return run_sizes;
}

std::string_view GranuleDecoder::read_all_sections() {
  load_sections(0, sections_.size() - 1);
  return bytes_.get_view();
}

std::span<const int64_t> GranuleDecoder::read_timestamps() {
  decode_section(kTimestampSection, [&](ByteReader input) {
    const Buffer<uint32_t> low_halves(granule_->row_count - granule_->runs.size());
    const Buffer<uint32_t> high_halves(low_halves.size());
    read_integers(input, low_halves);
    read_integers(input, high_halves);
    timestamps_.resize(granule_->row_count);
    const uint64_t unit_ns = granule_->location->time_unit_ns;
    size_t gap_index = 0;
    for (const ServiceRun& run : granule_->runs) {
      int64_t previous_ns = timestamps_[run.first_row] = run.min_timestamp_ns;
      bool is_sorted = true;
      for (int64_t& timestamp_ns : timestamps_.get_span(run.first_row + 1, run.row_count - 1)) {
        const uint64_t gap = (uint64_t{high_halves[gap_index]} << 32) | low_halves[gap_index];
        const auto next_ns = static_cast<int64_t>(static_cast<uint64_t>(previous_ns) + (gap * unit_ns));
        is_sorted &= next_ns >= previous_ns;
        timestamp_ns = previous_ns = next_ns;
        ++gap_index;
      }
      check_format(is_sorted && previous_ns == run.max_timestamp_ns, "timestamps disagree with the index");
    }
  });
  return timestamps_;
}

std::span<const uint8_t> GranuleDecoder::read_level_indexes() {
  decode_section(kLevelSection, [&](ByteReader input) {
    const Buffer<uint32_t> indexes(granule_->row_count);
    read_integers(input, indexes);
    check_format(find_max_value(indexes) < granule_->levels.size(), "a row refers to no level");
    level_indexes_.resize(indexes.size());
    std::ranges::copy(indexes, level_indexes_.begin());
  });
  return level_indexes_;
}

std::span<const uint32_t> GranuleDecoder::read_block_indexes() {
  decode_section(kBlockSection, [&](ByteReader input) {
    block_indexes_.resize(granule_->row_count);
    read_integers(input, block_indexes_);
    for (const ServiceRun& run : granule_->runs) {
      uint32_t block_index = granule_->location->base_block_index;
      for (uint32_t& element : block_indexes_.get_span(run.first_row, run.row_count)) {
        element = block_index += decode_zigzag(element);
      }
    }
  });
  return block_indexes_;
}

const MessageDecoder& GranuleDecoder::read_templates() {
  decode_section(kTemplateSection, [&](ByteReader input) {
    messages_.read_templates(input, granule_->row_count);
    template_index_input_ = input;
  });
  return messages_;
}

const MessageDecoder& GranuleDecoder::read_template_indexes() {
  if (has_template_indexes_) return messages_;
  read_templates();
  ByteReader input = template_index_input_;
  messages_.read_template_indexes(input, granule_->row_count, list_run_sizes());
  has_template_indexes_ = true;
  return messages_;
}

const MessageDecoder& GranuleDecoder::read_messages() {
  read_template_indexes();
  decode_section(kVariableSection, [&](ByteReader input) { messages_.read_variables(input); });
  return messages_;
}

ByteBuffer GranuleDecoder::read_hex_text() {
  ByteReader input = load_section(kVariableSection);
  StringList hex_values;
  read_strings(input, size_t{granule_->row_count} * MessageTemplate::kMaxHexCount, hex_values, Alphabet::kHex);
  return std::move(hex_values.bytes);
}

FieldDecoder& GranuleDecoder::read_field_keys() {
  decode_section(kShapeSection, [&](ByteReader input) {
    fields_.read_shapes(input, list_run_sizes(), granule_->row_count, sections_.size() - 1 - kFirstFieldPageSection);
  });
  return fields_;
}

void GranuleDecoder::read_field_page(size_t page_index) {
  decode_section(kFirstFieldPageSection + page_index, [&](ByteReader input) { fields_.read_page(input, page_index); });
}

void GranuleDecoder::read_hex_fields() {
  decode_section(kHexFieldSection, [&](ByteReader input) { fields_.read_hex_values(input); });
}

const FieldDecoder& GranuleDecoder::read_field_values(uint32_t key_index) {
  if (read_field_keys().is_hex_key(key_index)) {
    read_hex_fields();
  } else {
    read_field_page(fields_.get_page_index(key_index));
  }
  return fields_;
}

FieldDecoder& GranuleDecoder::read_all_fields() {
  if (has_field_rows_) return fields_;
  load_sections(kShapeSection, sections_.size() - 1);
  read_field_keys();
  read_hex_fields();
  for (size_t page = 0; kFirstFieldPageSection + page + 1 < sections_.size(); ++page) read_field_page(page);
  fields_.assemble_records();
  has_field_rows_ = true;
  return fields_;
}

}  // namespace wintrail::columnar
