#include "part/granule/number_columns.h"

#include "part/codec/integer_codec.h"
#include "part/granule/message_template.h"

namespace wintrail::columnar {
namespace {

// Contexts are hashed without resolving collisions, which only cost space.
constexpr unsigned kContextBits = 13;
constexpr uint32_t kMinColumnSize = 48;

struct NumberLayout {
  // For each number in row order.
  Buffer<uint16_t> columns;
  Buffer<uint32_t> column_sizes;
};

WINTRAIL_KERNEL void assign_columns(const StringList& templates, std::span<const uint32_t> template_indexes,
                                    size_t number_count, NumberLayout& layout) {
  Buffer<uint32_t> use_counts(templates.size(), 0);
  for (const uint32_t index : template_indexes) ++use_counts[index];

  // A slot is a number placeholder of a template. It holds its context at first, and then its column.
  Buffer<uint32_t> first_slots(templates.size() + 1);
  Buffer<uint16_t> slots;
  Buffer<uint32_t> context_sizes(size_t{1} << kContextBits, 0);
  for (size_t index = 0; index < templates.size(); ++index) {
    const MessageTemplate message_template(templates[index]);
    const std::string_view text = message_template.get_text();
    first_slots[index] = slots.size();
    uint16_t* slot = slots.extend(message_template.get_number_count());
    for (size_t offset = 0; slot != slots.end(); offset += TextWindow::kSize) {
      check_format(offset < text.size(), "a template lacks a placeholder");
      uint64_t placeholders =
          TextWindow(&text[offset]).match_byte(kNumberPlaceholder) & make_low_mask(text.size() - offset);
      for (; placeholders != 0 && slot != slots.end(); placeholders &= placeholders - 1, ++slot) {
        *slot = hash_number_context(text, offset + std::countr_zero(placeholders), kContextBits);
        context_sizes[*slot] += use_counts[index];
      }
    }
  }
  first_slots.back() = slots.size();

  Buffer<uint16_t> context_columns(context_sizes.size(), 0);
  layout.column_sizes.assign(1, number_count);
  for (uint16_t& slot : slots) {
    if (context_sizes[slot] >= kMinColumnSize) {
      context_columns[slot] = layout.column_sizes.size();
      layout.column_sizes[0] -= context_sizes[slot];
      layout.column_sizes.push_back(std::exchange(context_sizes[slot], 0));
    }
    slot = context_columns[slot];
  }

  layout.columns.resize(number_count);
  uint16_t* column = layout.columns.data();
  for (const uint32_t index : template_indexes) {
    const size_t slot_count = first_slots[index + 1] - first_slots[index];
    copy_padded(column, &slots[first_slots[index]], slot_count * sizeof *column);
    column += slot_count;
  }
}

Buffer<uint32_t> compute_column_offsets(const NumberLayout& layout) {
  Buffer<uint32_t> offsets;
  offsets.append(layout.column_sizes);
  convert_counts_to_offsets(offsets);
  return offsets;
}

}  // namespace

void write_numbers(ByteBuffer& output, const StringList& templates, std::span<const uint32_t> template_indexes,
                   std::span<const uint32_t> numbers, Effort effort) {
  const bool splits_by_context = effort == Effort::kHigh && numbers.size() >= 2 * kMinColumnSize;
  write_varint(output, static_cast<uint64_t>(splits_by_context));
  if (!splits_by_context) return write_integers(output, numbers, effort);
  NumberLayout layout;
  run_kernel<assign_columns>(templates, template_indexes, numbers.size(), layout);
  const Buffer<uint32_t> values(numbers.size());
  const Buffer<uint32_t> cursors = compute_column_offsets(layout);
#pragma unroll 4
  for (const uint16_t* column = layout.columns.data(); const uint32_t number : numbers)
    values[cursors[*column++]++] = number;
  for (size_t column = 0; column < cursors.size(); ++column) {
    write_series(output, values.get_span(cursors[column] - layout.column_sizes[column], layout.column_sizes[column]),
                 effort);
  }
}

void read_numbers(ByteReader& input, const StringList& templates, std::span<const uint32_t> template_indexes,
                  std::span<uint32_t> numbers) {
  if (input.read_bounded_varint(numbers.empty() ? 0 : 1) == 0) return read_integers(input, numbers);
  NumberLayout layout;
  run_kernel<assign_columns>(templates, template_indexes, numbers.size(), layout);
  const Buffer<uint32_t> values(numbers.size());
  const Buffer<uint32_t> cursors = compute_column_offsets(layout);
  for (size_t column = 0; column < cursors.size(); ++column) {
    read_series(input, values.get_span(cursors[column], layout.column_sizes[column]));
  }
  for (size_t index = 0; index < numbers.size(); ++index) numbers[index] = values[cursors[layout.columns[index]]++];
}

}  // namespace wintrail::columnar
