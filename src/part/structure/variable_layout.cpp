#include "part/structure/variable_layout.h"

#include "part/codec/integer_codec.h"
#include "part/codec/text_codec.h"
#include "part/granule/limits.h"
#include "part/granule/message_template.h"
#include "part/granule/number_directory.h"

namespace wintrail::columnar {
namespace {

constexpr uint32_t kMinColumnSize = 48;
constexpr unsigned kMaxContextBits = 13;

// Writes `count` values from `first` on, `step` apart, and returns their end.
[[gnu::always_inline]] inline uint32_t* fill_padded(uint32_t* destination, size_t count, uint32_t first,
                                                    uint32_t step) {
  using Values = uint32_t __attribute__((ext_vector_type(8)));
  Values values = first + (step * Values{0, 1, 2, 3, 4, 5, 6, 7});
  size_t index = 0;
  do {
    std::memcpy(destination + index, &values, sizeof values);
    values += 8 * step;
    index += 8;
  } while (index < count);
  return destination + count;
}

// Sets `positions` to cursors[run]++ for each run of each row's template.
[[gnu::always_inline]] inline void advance_cursors(const ShapeList& template_runs,
                                                   std::span<const uint32_t> template_indexes, uint32_t* cursors,
                                                   Buffer<uint32_t>& positions) {
  size_t count = 0;
  for (const uint32_t index : template_indexes) count += template_runs[index].size();
  positions.resize(count);
  if (count == 0) return;
  uint32_t* next = positions.data();
  for (const uint32_t index : template_indexes) {
    copy_padded(next, template_runs[index].data(), template_runs[index].size_bytes());
    next += template_runs[index].size();
  }
#pragma unroll 4
  for (uint32_t& position : positions) position = cursors[position]++;
}

}  // namespace

UnstructuredMessages::UnstructuredMessages(const StringList& templates, const ShapeList& members,
                                           std::span<const uint32_t> template_row_counts) {
  use_counts.append(template_row_counts);
  for (size_t index = 0; index < members.size(); ++index) use_counts[index] *= members[index].empty() ? 1 : 0;
  for (size_t index = 0; index < templates.size(); ++index) {
    totals.number_count += use_counts[index] * MessageTemplate(templates[index]).get_number_count();
    totals.hex_count += use_counts[index] * MessageTemplate(templates[index]).get_hex_count();
  }
}

ByteBuffer read_hex_bytes(ByteReader input) {
  StringList hex_values;
  if (!input.empty()) read_strings(input, kMaxGranuleRows * MessageTemplate::kMaxHexCount, hex_values, Alphabet::kHex);
  return std::move(hex_values.bytes);
}

void VariableLayout::clear() {
  patterns_.clear();
  slot_offsets_.clear();
  column_offsets_.resize(1);
  key_starts_.resize(1);
}

// Returns the number of hex values up to the end of `patterns`.
WINTRAIL_KERNEL uint32_t VariableLayout::find_slots(std::span<Pattern> patterns) {
  uint64_t number_count = get_number_count();
  uint64_t hex_count = get_hex_count();
  slots_.clear();
  for (Pattern& pattern : patterns) {
    pattern.first_slot = slot_offsets_.size() + slots_.size();
    pattern.first_hex_value = hex_count;
    for (size_t offset = 0; offset < pattern.text.size(); offset += TextWindow::kSize) {
      const TextWindow window(&pattern.text[offset]);
      const uint64_t valid_bytes = make_low_mask(pattern.text.size() - offset);
      pattern.hex_count += std::popcount(window.match_byte(kHexPlaceholder) & valid_bytes);
      for (uint64_t bits = window.match_byte(kNumberPlaceholder) & valid_bytes; bits != 0; bits &= bits - 1) {
        slots_.push_back(
            {hash_number_context(pattern.text, offset + std::countr_zero(bits), kMaxContextBits), pattern.use_count});
        ++pattern.number_count;
      }
    }
    number_count += uint64_t{pattern.number_count} * pattern.use_count;
    hex_count += uint64_t{pattern.hex_count} * pattern.use_count;
    check_format(number_count <= kMaxGranuleRows * MessageTemplate::kMaxNumberCount &&
                     hex_count <= kMaxGranuleRows * MessageTemplate::kMaxHexCount,
                 "patterns have too many variables");
  }
  return hex_count;
}

// Contexts are hashed without resolving collisions, which only cost space.
void VariableLayout::assign_columns() {
  const unsigned shift = kMaxContextBits - std::min<unsigned>(kMaxContextBits, std::bit_width(slots_.size()) + 6);
  const Buffer<uint32_t> context_sizes(size_t{1} << (kMaxContextBits - shift), 0);
  const Buffer<uint16_t> context_columns(context_sizes.size(), 0);
  for (Slot& slot : slots_) context_sizes[slot.context >>= shift] += slot.use_count;
  Buffer<uint32_t> cursors(1, 0);
  for (Slot& slot : slots_) {
    if (context_sizes[slot.context] >= kMinColumnSize && context_columns[slot.context] == 0) {
      context_columns[slot.context] = cursors.size();
      cursors.push_back(0);
    }
    cursors[slot.context = context_columns[slot.context]] += slot.use_count;
  }
  for (uint32_t& cursor : cursors) {
    const uint32_t size = std::exchange(cursor, column_offsets_.back());
    if (size > 0) column_offsets_.push_back(cursor + size);
  }
  for (const Slot& slot : slots_)
    slot_offsets_.push_back(std::exchange(cursors[slot.context], cursors[slot.context] + slot.use_count));
}

void VariableLayout::end_key() {
  const uint32_t hex_count =
      run_kernel<&VariableLayout::find_slots>(this, std::span(patterns_).subspan(key_starts_.back().pattern));
  if (!slots_.empty()) assign_columns();
  key_starts_.push_back(
      {static_cast<uint32_t>(patterns_.size()), static_cast<uint32_t>(column_offsets_.size() - 1), hex_count});
}

void VariableLayout::write_key_variables(ByteBuffer& output, size_t key, Variables& variables) const {
  const KeyStart start = key_starts_[key];
  const KeyStart end = key_starts_[key + 1];
  if (end.hex_value == start.hex_value && end.column == start.column) return;
  StringList hex_values;
  hex_values.append(variables.hex_values, start.hex_value, end.hex_value - start.hex_value);
  write_strings(output, hex_values, Effort::kHigh, Alphabet::kHex);
  NumberDirectoryWriter directory(output);
  for (size_t column = start.column; column < end.column; ++column) {
    const std::span numbers =
        variables.numbers.get_span(column_offsets_[column], column_offsets_[column + 1] - column_offsets_[column]);
    directory.add_column(numbers, /*is_series=*/true);
    write_series(output, numbers, Effort::kHigh);
  }
  directory.write_directory();
}

void VariableLayout::read_key_variables(ByteReader input, size_t key, Buffer<uint32_t>& numbers,
                                        StringList& hex_values) const {
  const KeyStart start = key_starts_[key];
  const KeyStart end = key_starts_[key + 1];
  hex_values.clear();
  numbers.resize(get_number_count());
  if (end.hex_value == start.hex_value && end.column == start.column) return;
  read_strings(input, end.hex_value - start.hex_value, hex_values, Alphabet::kHex);
  check_format(hex_values.size() == end.hex_value - start.hex_value, "hex values disagree with their patterns");
  for (size_t column = start.column; column < end.column; ++column)
    read_series(input,
                numbers.get_span(column_offsets_[column], column_offsets_[column + 1] - column_offsets_[column]));
}

WINTRAIL_KERNEL VariableLayout::Positions VariableLayout::compute_positions(
    const StringList& templates, const ShapeList& members, std::span<const uint32_t> template_indexes) const {
  // For each template, the slot of each number and the pattern of each hex value. Unstructured ones share a last one.
  ShapeList number_runs;
  ShapeList hex_runs;
  for (size_t index = 0; index < templates.size(); ++index) {
    const MessageTemplate message_template(templates[index]);
    uint32_t* number_run = number_runs.keys.extend(message_template.get_number_count());
    uint32_t* hex_run = hex_runs.keys.extend(message_template.get_hex_count());
    for (const uint32_t member : members[index]) {
      const Pattern& pattern = patterns_[member];
      check_format(pattern.number_count <= number_runs.keys.end() - number_run &&
                       pattern.hex_count <= hex_runs.keys.end() - hex_run,
                   "patterns have more variables than their template");
      number_run = fill_padded(number_run, pattern.number_count, pattern.first_slot, 1);
      hex_run = fill_padded(hex_run, pattern.hex_count, member, 0);
    }
    if (members[index].empty()) {
      std::fill(number_run, number_runs.keys.end(), slot_offsets_.size());
      std::fill(hex_run, hex_runs.keys.end(), patterns_.size());
    } else {
      check_format(number_run == number_runs.keys.end() && hex_run == hex_runs.keys.end(),
                   "patterns have fewer variables than their template");
    }
    number_runs.offsets.push_back(number_runs.keys.size());
    hex_runs.offsets.push_back(hex_runs.keys.size());
  }
  Positions positions;
  Buffer<uint32_t> cursors;
  cursors.append(slot_offsets_);
  cursors.push_back(get_number_count());
  advance_cursors(number_runs, template_indexes, cursors.data(), positions.numbers);
  cursors.clear();
  for (const Pattern& pattern : patterns_) cursors.push_back(pattern.first_hex_value);
  cursors.push_back(get_hex_count());
  advance_cursors(hex_runs, template_indexes, cursors.data(), positions.hex_values);
  return positions;
}

void VariableLayout::arrange_table(const TablePatterns& table, std::span<const uint32_t> template_row_counts) {
  const Buffer<uint32_t> use_counts(table.texts.size(), 0);
  for (size_t index = 0; index < template_row_counts.size(); ++index) {
    for (const uint32_t row_count = template_row_counts[index]; const uint32_t pattern : table.members[index])
      use_counts[pattern] += row_count;
  }
  clear();
  for (uint32_t pattern = 0; const uint32_t end : table.key_ends) {
    for (; pattern < end; ++pattern) add_pattern(table.texts[pattern], use_counts[pattern]);
    end_key();
  }
}

VariableLayout::Positions VariableLayout::locate_variables(const StringList& templates, const ShapeList& members,
                                                           std::span<const uint32_t> template_indexes) const {
  return run_kernel<&VariableLayout::compute_positions>(this, templates, members, template_indexes);
}

}  // namespace wintrail::columnar
