#include "part/template_reader.h"

#include "part/granule/granule_decoder.h"

namespace wintrail {

using namespace columnar;

namespace {

WINTRAIL_KERNEL void render_row_ranges(const MessageDecoder& messages, std::span<const uint32_t> rows,
                                       std::span<const TextRange> ranges, StringList& texts) {
  struct Slice {
    std::string_view text;  // Null until a row has the template.
    PlaceholderCounts skipped;
    PlaceholderCounts counts;
  };
  const Buffer<Slice> slices(ranges.size(), {});
  for (const uint32_t row : rows) {
    const uint32_t index = messages.template_indexes[row];
    Slice& slice = slices[index];
    if (slice.text.data() == nullptr) {
      const std::string_view text = messages.templates[index];
      slice.text = text.substr(ranges[index].start, ranges[index].end - ranges[index].start);
      slice.skipped = count_placeholders(text.substr(0, ranges[index].start));
      slice.counts = count_placeholders(slice.text);
    }
    const std::span numbers(&messages.numbers[messages.number_offsets[row] + slice.skipped.number_count],
                            slice.counts.number_count);
    const size_t hex_index = messages.hex_offsets[row] + slice.skipped.hex_count;
    const size_t hex_end = hex_index + slice.counts.hex_count;
    char* const output =
        texts.bytes.reserve_tail(slice.text.size() + (kMaxNumberDigits * numbers.size()) +
                                 (messages.hex_values.offsets[hex_end] - messages.hex_values.offsets[hex_index]));
    texts.bytes.set_end(substitute_variables(slice.text, numbers, messages.hex_values, hex_index, hex_end, output));
    texts.offsets.push_back(texts.bytes.size());
  }
}

}  // namespace

TemplateReader::TemplateReader(GranuleReader& reader)
    : decoder_(reader.get_decoder()), messages_(decoder_.read_template_indexes()) {}

size_t TemplateReader::get_template_count() const { return messages_.templates.size(); }
std::span<const uint32_t> TemplateReader::get_row_templates() const { return messages_.template_indexes; }

std::optional<std::string_view> TemplateReader::find_template_text(uint32_t template_index) const {
  const MessageTemplate entry(messages_.templates[template_index]);
  const PlaceholderCounts counts = run_kernel<count_placeholders>(entry.get_text());
  if (counts.number_count != entry.get_number_count() || counts.hex_count != entry.get_hex_count()) return std::nullopt;
  return entry.get_text();
}

bool TemplateReader::has_row_lines(uint32_t row) const { return messages_.lines.has_row_lines(row); }
const StringList& TemplateReader::read_line_dictionary() { return decoder_.read_line_dictionary().get_dictionary(); }
std::span<const uint32_t> TemplateReader::read_row_lines(uint32_t row) {
  return decoder_.read_lines().get_row_lines(row);
}

void TemplateReader::render_ranges(std::span<const uint32_t> rows, std::span<const TextRange> ranges,
                                   StringList& texts) {
  texts.clear();
  if (!rows.empty()) run_kernel<render_row_ranges>(decoder_.read_messages(), rows, ranges, texts);
}

}  // namespace wintrail
