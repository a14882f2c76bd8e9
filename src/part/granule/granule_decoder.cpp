#include "part/granule/granule_decoder.h"

#include "part/codec/integer_codec.h"

namespace wintrail::columnar {
namespace {

struct TimeGaps {
  const uint32_t* low_halves;
  const uint32_t* high_halves;
  uint64_t unit_ns;
};

// Sets the timestamps after the first. Returns false unless they ascend to run.max_timestamp_ns.
WINTRAIL_KERNEL bool sum_gaps(TimeGaps gaps, const ServiceRun& run, int64_t* timestamps) {
  using Halves = uint32_t __attribute__((ext_vector_type(8)));
  using Words = uint64_t __attribute__((ext_vector_type(8)));
  const size_t count = run.row_count - 1;
  const auto first_ns = static_cast<uint64_t>(*timestamps++ = run.min_timestamp_ns);
  // The halves are also summed separately, which cannot overflow.
  uint64_t low_total = 0;
  uint64_t high_total = 0;
  for (size_t index = 0; index < count; ++index) {
    low_total += gaps.low_halves[index];
    high_total += gaps.high_halves[index];
  }
  Words total = 0;
  // The last vector passes the end of the run, into the next one or the padding.
  for (size_t index = 0; index < count; index += 8) {
    Halves low;
    Halves high;
    std::memcpy(&low, gaps.low_halves + index, sizeof low);
    std::memcpy(&high, gaps.high_halves + index, sizeof high);
    Words sums = (__builtin_convertvector(high, Words) << 32) | __builtin_convertvector(low, Words);
    sums += __builtin_shufflevector(Words(0), sums, 0, 8, 9, 10, 11, 12, 13, 14);
    sums += __builtin_shufflevector(Words(0), sums, 0, 0, 8, 9, 10, 11, 12, 13);
    sums += __builtin_shufflevector(Words(0), sums, 0, 0, 0, 0, 8, 9, 10, 11);
    const Words times_ns = first_ns + ((total + sums) * gaps.unit_ns);
    total += __builtin_shufflevector(sums, sums, 7, 7, 7, 7, 7, 7, 7, 7);
    std::memcpy(timestamps + index, &times_ns, sizeof times_ns);
  }
  return run.min_timestamp_ns + (((__int128{high_total} << 32) + low_total) * gaps.unit_ns) == run.max_timestamp_ns;
}

}  // namespace

void GranuleDecoder::open_granule(const PartInput& file, const Granule& granule) {
  granule_ = &granule;
  finished_steps_ = 0;
  sections_.open_granule(file, granule);
  fields_.open_granule(sections_, granule);
}

template <class Decode>
void GranuleDecoder::run_step(Step step, Decode decode) {
  if (is_finished(step)) return;
  decode();
  finished_steps_ |= 1U << step;
}

std::span<const int64_t> GranuleDecoder::read_timestamps() {
  run_step(kTimestamps, [&] {
    ByteReader input = sections_.load_section(kTimestampSection);
    const Buffer<uint32_t> low_halves(granule_->row_count - granule_->runs.size());
    const Buffer<uint32_t> high_halves(low_halves.size());
    read_integers(input, low_halves);
    read_integers(input, high_halves);
    timestamps_.resize(granule_->row_count);
    TimeGaps gaps{low_halves.data(), high_halves.data(), granule_->location->time_unit_ns};
    for (const ServiceRun& run : granule_->runs) {
      check_format(run_kernel<sum_gaps>(gaps, run, &timestamps_[run.first_row]), "timestamps disagree with the index");
      gaps.low_halves += run.row_count - 1;
      gaps.high_halves += run.row_count - 1;
    }
  });
  return timestamps_;
}

std::span<const uint8_t> GranuleDecoder::read_level_indexes() {
  run_step(kLevels, [&] {
    ByteReader input = sections_.load_section(kLevelSection);
    const Buffer<uint32_t> indexes(granule_->row_count);
    read_integers(input, indexes);
    check_format(find_max_value(indexes) < granule_->levels.size(), "a row refers to no level");
    level_indexes_.resize(indexes.size());
    std::ranges::copy(indexes, level_indexes_.begin());
  });
  return level_indexes_;
}

std::span<const uint32_t> GranuleDecoder::read_block_indexes() {
  run_step(kBlocks, [&] {
    ByteReader input = sections_.load_section(kBlockSection);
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

ColumnTable* GranuleDecoder::open_message_table() {
  if (!granule_->location->has_message_table()) return nullptr;
  run_step(kMessageTable, [&] {
    message_table_.open_table(sections_, granule_->location->message_table_section + kMessageKeySection,
                              sections_.size(), granule_->row_count);
  });
  return &message_table_;
}

MessageTableReader& GranuleDecoder::read_members() {
  run_step(kMembers, [&] {
    const size_t first_section = granule_->location->message_table_section;
    sections_.read_sections(first_section, sections_.size());
    check_format(open_message_table()->get_entry_count() == read_stored_templates().templates.size(),
                 "templates disagree with their table");
    members_.read_members(sections_.load_section(first_section + kMemberSection), *open_message_table());
  });
  return members_;
}

// Sets template_row_counts_. Returns null if the granule has no message table.
MessageTableReader* GranuleDecoder::arrange_variables() {
  const bool has_table = granule_->location->has_message_table();
  run_step(kVariableLayout, [&] {
    if (has_table) read_members();
    template_row_counts_ = count_index_uses(read_row_templates(), read_stored_templates().templates.size());
    if (has_table) members_.arrange_variables(template_row_counts_);
  });
  return has_table ? &members_ : nullptr;
}

const MessageDecoder& GranuleDecoder::read_stored_templates() {
  run_step(kStoredTemplates, [&] {
    ByteReader input = sections_.load_section(kTemplateSection);
    has_only_tails_ = granule_->location->has_message_table() && input.read_bounded_varint(1) != 0;
    messages_.read_templates(input, granule_->row_count);
    template_index_input_ = input;
  });
  return messages_;
}

const MessageDecoder& GranuleDecoder::read_templates() {
  read_stored_templates();
  if (has_only_tails_) read_members().restore_templates(messages_.templates);
  has_only_tails_ = false;
  return messages_;
}

std::span<const uint32_t> GranuleDecoder::read_row_templates() {
  run_step(kRowTemplates, [&] {
    const ColumnTable* const table = open_message_table();
    const size_t template_count = table != nullptr ? table->get_entry_count() : read_templates().templates.size();
    ByteReader input = table != nullptr
                           ? sections_.load_section(granule_->location->message_table_section + kRowTemplateSection)
                           : template_index_input_;
    messages_.template_indexes.resize(granule_->row_count);
    check_format(
        read_dictionary_indexes(input, messages_.template_indexes, list_run_sizes(*granule_)) == template_count,
        "template indexes disagree with their dictionary");
    if (table == nullptr) template_index_input_ = input;
  });
  return messages_.template_indexes;
}

void GranuleDecoder::read_line_counts() {
  run_step(kLineCounts, [&] {
    if (read_stored_templates().lines.empty()) return;
    if (!granule_->location->has_message_table()) read_row_templates();
    messages_.lines.read_line_counts(template_index_input_, granule_->row_count);
  });
}

const LineDecoder& GranuleDecoder::read_line_dictionary() {
  run_step(kLineDictionary, [&] {
    read_stored_templates();
    messages_.lines.read_dictionary();
  });
  return messages_.lines;
}

const LineDecoder& GranuleDecoder::read_lines() {
  run_step(kLineIndexes, [&] {
    read_line_dictionary();
    read_line_counts();
    messages_.lines.read_indexes();
  });
  return messages_.lines;
}

const MessageDecoder& GranuleDecoder::read_template_indexes() {
  run_step(kTemplateIndexes, [&] {
    read_templates();
    read_row_templates();
    check_format(
        !granule_->location->has_message_table() || message_table_.get_entry_count() == messages_.templates.size(),
        "templates disagree with their table");
    read_line_counts();
  });
  return messages_;
}

const MessageDecoder& GranuleDecoder::read_messages() {
  run_step(kVariables, [&] {
    read_template_indexes();
    messages_.locate_variables();
    const ByteReader input = sections_.load_section(kVariableSection);
    if (!granule_->location->has_message_table()) return messages_.read_variables(input);
    arrange_variables();
    members_.restore_variables(input, template_row_counts_, messages_);
  });
  return messages_;
}

MessageCursor& GranuleDecoder::open_message_cursor() {
  run_step(kMessageCursor, [&] {
    MessageTableReader* const table = arrange_variables();
    message_cursor_.open_granule({messages_.templates, read_row_templates(), template_row_counts_},
                                 sections_.load_section(kVariableSection), table);
  });
  return message_cursor_;
}

void GranuleDecoder::render_message(uint32_t row, ByteBuffer& message) {
  if (is_finished(kVariables)) {
    messages_.render_row(row, message);
  } else if (!open_message_cursor().render_row(row, has_only_tails_, message)) {
    read_messages().render_row(row, message);
  }
  if (messages_.lines.empty()) return;
  read_line_counts();
  if (messages_.lines.has_row_lines(row)) read_lines().append_row_text(row, message);
}

bool GranuleDecoder::find_in_variables(absl::FunctionRef<bool(std::string_view)> is_found) {
  if (is_found(sections_.load_section(kVariableSection).get_remaining_bytes())) return true;
  ColumnTable* const table = open_message_table();
  if (table == nullptr) return false;
  table->read_all_pages();
  for (uint32_t key = 0; key < table->get_keys().size(); ++key) {
    if (const std::string_view payload = table->read_payload(key); !payload.empty() && is_found(payload)) return true;
  }
  return false;
}

void GranuleDecoder::keep_only_rows() {
  read_lines();
  fields_.keep_only_records();
  sections_.release_bytes();
  if (!granule_->location->has_message_table()) return;
  message_table_.release_pages();
  members_ = {};
}

}  // namespace wintrail::columnar
