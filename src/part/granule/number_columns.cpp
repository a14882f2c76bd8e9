#include "part/granule/number_columns.h"

#include "part/codec/integer_codec.h"
#include "part/granule/message_template.h"
#include "part/granule/number_directory.h"

namespace wintrail::columnar {
namespace {

// Contexts are hashed without resolving collisions, which only cost space.
constexpr unsigned kContextBits = 13;
constexpr uint32_t kMinColumnSize = 48;

WINTRAIL_KERNEL void assign_columns(const TemplateUses& uses, size_t number_count, NumberLayout& layout) {
  const StringList& templates = uses.templates;
  const Buffer<uint32_t> counted =
      uses.use_counts.empty() ? count_index_uses(uses.template_indexes, templates.size()) : Buffer<uint32_t>();
  const std::span<const uint32_t> use_counts = uses.use_counts.empty() ? counted : uses.use_counts;
  layout.first_slots.resize(templates.size() + 1);
  // Each holds its context at first, and then its column.
  Buffer<uint16_t>& slots = layout.slot_columns;
  slots.resize(0);
  Buffer<uint32_t> context_sizes(size_t{1} << kContextBits, 0);
  for (size_t index = 0; index < templates.size(); ++index) {
    const MessageTemplate message_template(templates[index]);
    const std::string_view text = message_template.get_text();
    const uint32_t use_count = use_counts[index];
    layout.first_slots[index] = slots.size();
    uint16_t* slot = slots.extend(use_count == 0 ? 0 : message_template.get_number_count());
    const uint16_t* const end = slots.end();
    for (size_t offset = 0; slot != end; offset += TextWindow::kSize) {
      check_format(offset < text.size(), "a template lacks a placeholder");
      uint64_t placeholders =
          TextWindow(&text[offset]).match_byte(kNumberPlaceholder) & make_low_mask(text.size() - offset);
      for (; placeholders != 0 && slot != end; placeholders &= placeholders - 1, ++slot) {
        *slot = hash_number_context(text, offset + std::countr_zero(placeholders), kContextBits);
        context_sizes[*slot] += use_count;
      }
    }
  }
  layout.first_slots.back() = slots.size();

  Buffer<uint16_t> context_columns(context_sizes.size(), 0);
  Buffer<uint32_t>& column_sizes = layout.column_offsets;
  column_sizes.assign(1, number_count);
  for (uint16_t& slot : slots) {
    if (context_sizes[slot] >= kMinColumnSize) {
      context_columns[slot] = column_sizes.size();
      column_sizes[0] -= context_sizes[slot];
      column_sizes.push_back(std::exchange(context_sizes[slot], 0));
    }
    slot = context_columns[slot];
  }
  column_sizes.push_back(0);
  convert_counts_to_offsets(column_sizes);
}

// Returns the column of each number in row order.
WINTRAIL_KERNEL Buffer<uint16_t> list_columns(const NumberLayout& layout, std::span<const uint32_t> template_indexes) {
  Buffer<uint16_t> columns(layout.column_offsets.back());
  uint16_t* column = columns.data();
  const uint32_t* const first_slots = layout.first_slots.data();
  for (const uint16_t* const slots = layout.slot_columns.data(); const uint32_t index : template_indexes) {
    const size_t slot_count = first_slots[index + 1] - first_slots[index];
    copy_padded(column, slots + first_slots[index], slot_count * sizeof *column);
    column += slot_count;
  }
  return columns;
}

std::span<uint32_t> get_column_values(const NumberLayout& layout, size_t column, const Buffer<uint32_t>& values) {
  return {values.data() + layout.column_offsets[column], values.data() + layout.column_offsets[column + 1]};
}

}  // namespace

void write_numbers(ByteBuffer& output, const TemplateUses& uses, std::span<const uint32_t> numbers, Effort effort) {
  const bool splits_by_context = effort == Effort::kHigh && numbers.size() >= 2 * kMinColumnSize;
  write_varint(output, static_cast<uint64_t>(splits_by_context));
  NumberDirectoryWriter directory(output);
  if (!splits_by_context) {
    directory.add_column(numbers, /*is_series=*/false);
    write_integers(output, numbers, effort);
    return directory.write_directory();
  }

  NumberLayout layout;
  run_kernel<assign_columns>(uses, numbers.size(), layout);
  const Buffer<uint16_t> columns = run_kernel<list_columns>(layout, uses.template_indexes);
  // Filling it brings it into the cache faster than the scattered stores would.
  const Buffer<uint32_t> values(numbers.size(), 0);
  Buffer<uint32_t> cursors;
  cursors.append(layout.column_offsets);
#pragma unroll 4
  for (const uint16_t* column = columns.data(); const uint32_t number : numbers) values[cursors[*column++]++] = number;
  for (size_t column = 0; column + 1 < cursors.size(); ++column) {
    directory.add_column(get_column_values(layout, column, values), /*is_series=*/true);
    write_series(output, get_column_values(layout, column, values), effort);
  }
  directory.write_directory();
}

void read_numbers(ByteReader& input, const TemplateUses& uses, std::span<uint32_t> numbers) {
  if (input.read_bounded_varint(numbers.empty() ? 0 : 1) == 0) return read_integers(input, numbers);

  NumberLayout layout;
  run_kernel<assign_columns>(uses, numbers.size(), layout);
  const Buffer<uint16_t> columns = run_kernel<list_columns>(layout, uses.template_indexes);
  const Buffer<uint32_t> values(numbers.size());
  const Buffer<uint32_t>& cursors = layout.column_offsets;
  for (size_t column = 0; column + 1 < cursors.size(); ++column)
    read_series(input, get_column_values(layout, column, values));
  for (size_t index = 0; index < numbers.size(); ++index) numbers[index] = values[cursors[columns[index]]++];
}

void NumberCursor::open_columns(ByteReader input, const TemplateUses& uses, size_t number_count) {
  is_split_ = input.read_bounded_varint(number_count == 0 ? 0 : 1) != 0;
  if (is_split_) {
    run_kernel<assign_columns>(uses, number_count, layout_);
  } else {
    layout_.first_slots.assign(uses.templates.size() + 1, 0);
    for (size_t index = 0; index < uses.templates.size(); ++index) {
      if (uses.use_counts[index] > 0)
        layout_.first_slots[index] = MessageTemplate(uses.templates[index]).get_number_count();
    }
    layout_.slot_columns.assign(convert_counts_to_offsets(layout_.first_slots), 0);
    layout_.column_offsets.assign(1, 0);
    layout_.column_offsets.push_back(number_count);
  }
  cursors_.clear();
  cursors_.append(layout_.column_offsets);
  inputs_.assign(1, input);
  is_decoded_.assign(cursors_.size(), false);
  values_.resize(number_count);
}

std::span<const uint32_t> NumberCursor::read_column(size_t column) {
  const std::span<uint32_t> values = get_column_values(layout_, column, values_);
  if (is_decoded_[column]) return values;
  while (inputs_.size() <= column) {
    ByteReader input = inputs_.back();
    read_leading_series(input, get_column_values(layout_, inputs_.size() - 1, values_).size(), {});
    inputs_.push_back(input);
  }
  ByteReader input = inputs_[column];
  (is_split_ ? read_series : read_integers)(input, values);
  is_decoded_[column] = true;
  return values;
}

void NumberCursor::append_numbers(size_t template_index, Buffer<uint32_t>& numbers) {
  const std::span<const uint16_t> columns = layout_.get_slot_columns(template_index);
  for (const uint16_t column : columns) {
    if (!is_decoded_[column]) read_column(column);
  }
  uint32_t* number = numbers.extend(columns.size());
  for (const uint16_t column : columns) *number++ = values_[cursors_[column]++];
  skip_rows(template_index, UINT32_MAX);
}

}  // namespace wintrail::columnar
