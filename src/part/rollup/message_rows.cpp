#include "part/rollup/message_rows.h"

#include <numeric>

namespace wintrail::columnar {
namespace {

SplitMessages get_split_messages(const MessageDecoder& decoder) {
  return {decoder.templates, decoder.template_indexes, decoder.numbers, decoder.hex_values};
}

// Sets totals[i] to how many more digits than placeholders the first i of `numbers` have.
WINTRAIL_KERNEL void sum_extra_digits(std::span<const uint32_t> numbers, uint32_t* __restrict totals) {
  totals[0] = 0;
  for (size_t index = 0; index < numbers.size(); ++index) {
    uint32_t count = 0;
#pragma unroll
    for (size_t digit = 1; digit < kMaxNumberDigits; ++digit) count += numbers[index] >= kMinNumbers[digit] ? 1 : 0;
    totals[index + 1] = count;
  }
  std::partial_sum(totals, totals + numbers.size() + 1, totals);
}

}  // namespace

MessageRows::MessageRows(const MessageEncoder& encoder)
    : messages(encoder.get_split_messages()),
      lines(encoder.get_lines().get_dictionary()),
      formats(encoder.get_formats()) {
  encoder.get_lines().visit_rows(
      [&](uint32_t row, std::span<const uint32_t> indexes) { row_lines.push_back({row, indexes}); });
}

MessageRows::MessageRows(GranuleDecoder& decoder, ColumnReader& columns)
    : messages(get_split_messages(decoder.read_messages())),
      lines(decoder.read_lines().get_dictionary()),
      formats(columns.read_message_formats()) {
  const LineDecoder& line_decoder = decoder.read_lines();
  for (uint32_t row = 0; row < messages.template_indexes.size(); ++row) {
    if (line_decoder.has_row_lines(row)) row_lines.push_back({row, line_decoder.get_row_lines(row)});
  }
}

Buffer<uint32_t> MessageRows::measure_messages() const {
  struct TemplateSize {
    uint32_t byte_count;  // With one digit for each number, and without the hex values.
    uint16_t number_count;
    uint16_t hex_count;
  };
  const Buffer<TemplateSize> template_sizes(messages.templates.size());
  for (size_t index = 0; index < template_sizes.size(); ++index) {
    const MessageTemplate entry(messages.templates[index]);
    template_sizes[index] = {static_cast<uint32_t>(entry.get_text().size() - entry.get_hex_count()),
                             static_cast<uint16_t>(entry.get_number_count()),
                             static_cast<uint16_t>(entry.get_hex_count())};
  }
  const Buffer<uint32_t> digit_totals(messages.numbers.size() + 1);
  run_kernel<sum_extra_digits>(messages.numbers, digit_totals.data());
  Buffer<uint32_t> sizes(messages.template_indexes.size());
  const uint32_t* digit_total = digit_totals.data();
  const uint32_t* hex_offset = messages.hex_values.offsets.data();
  for (uint32_t* size = sizes.data(); const uint32_t index : messages.template_indexes) {
    const auto [byte_count, number_count, hex_count] = template_sizes[index];
    *size++ = byte_count + (digit_total[number_count] - *digit_total) + (hex_offset[hex_count] - *hex_offset);
    digit_total += number_count;
    hex_offset += hex_count;
  }
  for (const auto& [row, indexes] : row_lines) {
    for (const uint32_t line : indexes) sizes[row] += lines[line].size();
  }
  return sizes;
}

}  // namespace wintrail::columnar
