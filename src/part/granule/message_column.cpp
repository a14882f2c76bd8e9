#include "part/granule/message_column.h"

#include <numeric>

#include "part/codec/integer_codec.h"
#include "part/granule/id_hash.h"
#include "part/granule/message_ids.h"
#include "part/granule/number_columns.h"

namespace wintrail::columnar {

void MessageDecoder::read_templates(ByteReader& input, size_t row_count) {
  read_strings(input, row_count, templates);
  for (size_t index = 0; index < templates.size(); ++index) {
    check_format(templates[index].size() >= MessageTemplate::kTrailerBytes, "a template lacks its trailer");
  }
  lines.locate_dictionary(input);
}

void MessageDecoder::locate_variables() {
  const size_t row_count = template_indexes.size();
  number_offsets.resize(row_count + 1);
  hex_offsets.resize(row_count + 1);
  uint32_t number_count = 0;
  uint32_t hex_count = 0;
  for (size_t row = 0; row < row_count; ++row) {
    const MessageTemplate message_template(templates[template_indexes[row]]);
    number_offsets[row] = std::exchange(number_count, number_count + message_template.get_number_count());
    hex_offsets[row] = std::exchange(hex_count, hex_count + message_template.get_hex_count());
  }
  number_offsets.back() = number_count;
  hex_offsets.back() = hex_count;
}

void MessageDecoder::read_variables(ByteReader input) {
  read_strings(input, hex_offsets.back(), hex_values, Alphabet::kHex);
  check_format(hex_values.size() == hex_offsets.back(), "hex values disagree with their templates");
  numbers.resize(number_offsets.back());
  read_numbers(input, {templates, template_indexes}, numbers);
}

void MessageEncoder::prefetch_rows(const MessageDecoder& source, uint32_t row, uint32_t row_count,
                                   const SourceMap& map) {
  prefetch_next_line(&source.template_indexes[row]);
  prefetch_next_line(&source.number_offsets[row]);
  prefetch_next_line(&source.hex_offsets[row]);
  source.lines.prefetch_after(row);
  const uint32_t* numbers = &source.numbers[source.number_offsets[row + row_count]];
  for (size_t offset = 0; offset < 64; offset += 16) prefetch_next_line(numbers + offset);
  source.hex_values.prefetch_after(source.hex_offsets[row]);
  // Entries are in order of first use, so new ones follow the greatest index.
  const uint32_t index = std::ranges::max(source.template_indexes.get_span(row, row_count));
  prefetch_next_line(&map.template_handles[index]);
  source.templates.prefetch_after(index);
}

void MessageEncoder::split_queue() {
  const std::span<const std::string_view> messages(queue_.data(), std::exchange(queue_size_, 0));
  const StringList& templates = splitter_.split_messages(messages, numbers_, hex_values_);
  templates_.add_texts(templates);
  for (size_t index = 0; index < messages.size(); ++index) {
    if (!needs_id_scan(MessageTemplate(templates[index]))) continue;
    collect_id_hashes(messages[index], scanned_id_hashes_, &scanned_id_bounds_);
  }
  queued_weight_ = 0;
}

bool MessageEncoder::prepare_table() {
  const StringList& templates = templates_.get_dictionary().get_strings();
  const StringList& entries = lines_.get_dictionary();
  const Buffer<FurtherLines> entry_kinds(entries.size(), FurtherLines::kWithoutEqualsSign);
  visit_strings_containing(entries.bytes.get_view(), entries.offsets, 0, "=",
                           [&](size_t entry) { entry_kinds[entry] = FurtherLines::kAny; });
  const Buffer<FurtherLines> template_lines(templates.size(), FurtherLines::kNone);
  lines_.visit_rows([&](size_t row, std::span<const uint32_t> lines) {
    FurtherLines& kind = template_lines[templates_.get_indexes()[row]];
    for (const uint32_t line : lines) kind = std::max(kind, entry_kinds[line]);
  });
  return has_table_ = table_.prepare_table(templates, templates_.get_indexes(), template_lines);
}

void MessageEncoder::write_templates(ByteBuffer& output, std::span<const uint32_t> run_sizes, Effort effort,
                                     Effort line_effort) const {
  // Every search decompresses the templates. While they are few, zstd would save less than a byte for each row.
  constexpr size_t kMinZstdBytesPerRow = 32;
  const StringList& templates = templates_.get_dictionary().get_strings();
  const bool are_many = templates.bytes.size() >= kMinZstdBytesPerRow * templates_.size();
  if (has_table_) write_varint(output, static_cast<uint64_t>(are_many));
  const StringList tails = has_table_ && are_many ? table_.list_tails() : StringList();
  const StringList& stored = has_table_ && are_many ? tails : templates;
  // A search that decompresses as many bytes of lines gains as much from their higher effort as it loses here.
  const bool has_many_lines = 2 * lines_.get_dictionary().bytes.size() >= stored.bytes.size();
  const Effort template_effort = are_many || has_many_lines ? effort : Effort::kLow;
  const auto select_text_effort = [&](Effort base_effort) {
    return base_effort == Effort::kHigh && has_many_lines ? Effort::kHighest : base_effort;
  };
  write_lengths(output, stored, template_effort);
  // A merge must repeat the bytes that an earlier release logged.
  const auto write_template_text = effort == Effort::kLow ? write_compressed_words : write_compressed;
  write_template_text(output, stored.bytes.get_view(), select_text_effort(template_effort));
  lines_.write_dictionary(output, effort, select_text_effort(line_effort));
  if (!has_table_) write_dictionary_indexes(output, templates_.get_indexes(), run_sizes, effort);
  lines_.write_indexes(output, templates_.size());
}

void MessageEncoder::write_variables(ByteBuffer& output, Effort effort) {
  if (has_table_) return table_.write_variables(output, numbers_, hex_values_);
  write_strings(output, hex_values_, effort, Alphabet::kHex);
  write_numbers(output, {templates_.get_dictionary().get_strings(), templates_.get_indexes()}, numbers_, effort);
}

void MessageEncoder::measure_copied_messages(std::span<ServiceRun> runs) const {
  // The size of a template's text, and its numbers of numbers and hex values.
  using Counts = uint64_t __attribute__((ext_vector_type(2)));
  const StringList& templates = templates_.get_dictionary().get_strings();
  const Buffer<Counts> template_counts(templates.size());
  for (size_t index = 0; index < templates.size(); ++index) {
    const MessageTemplate entry(templates[index]);
    template_counts[index] =
        Counts{entry.get_text().size(), (uint64_t{entry.get_hex_count()} << 32) | entry.get_number_count()};
  }
  const Buffer<uint64_t> line_byte_counts(runs.size(), 0);
  lines_.visit_rows([&, run = size_t{0}](size_t row, std::span<const uint32_t> lines) mutable {
    while (row >= runs[run].first_row + runs[run].row_count) ++run;
    for (const uint32_t line : lines) line_byte_counts[run] += lines_.get_dictionary()[line].size();
  });
  const uint32_t* numbers = numbers_.data();
  const uint32_t* hex_offset = hex_values_.offsets.data();
  for (const uint64_t* line_byte_count = line_byte_counts.data(); ServiceRun & run : runs) {
    Counts totals = 0;
    for (const uint32_t index : templates_.get_indexes().subspan(run.first_row, run.row_count))
      totals += template_counts[index];
    const size_t number_count = totals[1] & UINT32_MAX;
    const size_t hex_count = totals[1] >> 32;
    const uint64_t byte_count = totals[0] - number_count - hex_count + *line_byte_count++ +
                                (hex_offset[hex_count] - *hex_offset) +
                                run_kernel<count_digits>(std::span(numbers, number_count));
    if (byte_count < UINT32_MAX) run.message_byte_count = byte_count;
    numbers += number_count;
    hex_offset += hex_count;
  }
}

bool MessageEncoder::measure_messages(std::span<ServiceRun> runs) const {
  if (has_copied_rows()) {
    measure_copied_messages(runs);
  } else {
    for (ServiceRun& run : runs) {
      const std::span<const uint32_t> sizes = message_sizes_.get_span(run.first_row, run.row_count);
      const uint64_t byte_count = std::accumulate(sizes.begin(), sizes.end(), uint64_t{0});
      if (byte_count < UINT32_MAX) run.message_byte_count = byte_count;
    }
  }
  const Buffer<uint32_t>& offsets = templates_.get_dictionary().get_strings().offsets;
  return std::ranges::adjacent_find(offsets, [](uint32_t start, uint32_t end) {
           return end - start == MessageTemplate::kTrailerBytes;
         }) != offsets.end();
}

IdBounds MessageEncoder::collect_ids(Buffer<uint32_t>& hashes) const {
  const StringList& templates = templates_.get_dictionary().get_strings();
  const SplitMessages messages = get_split_messages();
  collect_word_hashes(hex_values_, hashes);
  IdBounds bounds = collect_hex_runs(messages, lines_.get_dictionary(), hashes);
  // Line feeds separate the entries, so they are scanned as one text.
  collect_id_hashes(lines_.get_dictionary().bytes.get_view(), hashes, &bounds);
  bool needs_rendering = false;
  for (size_t index = 0; index < templates.size(); ++index) {
    const MessageTemplate message_template(templates[index]);
    if (!message_template.has_text_ids()) continue;
    needs_rendering |= message_template.has_variables();
    if (!message_template.has_variables()) collect_id_hashes(message_template.get_text(), hashes, &bounds);
  }
  if (!has_copied_rows()) {
    hashes.append(scanned_id_hashes_);
    bounds.add_bounds(scanned_id_bounds_);
  } else if (needs_rendering) {
    collect_variable_ids(messages, hashes, bounds);
  }
  return bounds;
}

bool MessageEncoder::may_contain(std::string_view text) const {
  return find_substring(templates_.get_dictionary().get_strings().bytes.get_view(), text, 0) !=
             std::string_view::npos ||
         find_substring(lines_.get_dictionary().bytes.get_view(), text, 0) != std::string_view::npos;
}

void MessageEncoder::clear() {
  templates_.clear();
  numbers_.clear();
  hex_values_.clear();
  lines_.clear();
  has_table_ = false;
  scanned_id_hashes_.clear();
  scanned_id_bounds_ = kBoundsWithoutIds;
  message_sizes_.clear();
}

}  // namespace wintrail::columnar
