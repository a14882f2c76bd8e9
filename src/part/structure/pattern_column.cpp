#include "part/structure/pattern_column.h"

#include <absl/strings/ascii.h>

#include <limits>
#include <numeric>

#include "part/codec/byte_lookup.h"
#include "part/codec/decimal.h"
#include "part/codec/text_codec.h"
#include "part/granule/message_search.h"
#include "part/granule/message_template.h"

namespace wintrail::columnar {
namespace {

// Thousands of rows can share a long pattern. Beyond this size they are cheaper to read one at a time.
constexpr size_t kMaxRenderedBytes = 16 << 20;

constexpr auto kNumberByte = static_cast<char>(kNumberPlaceholder);

[[gnu::always_inline]] inline std::pair<uint32_t, uint32_t> find_bounds(std::span<const uint32_t> numbers) {
  uint32_t min_number = UINT32_MAX;
  uint32_t max_number = 0;
  for (const uint32_t number : numbers) {
    min_number = std::min(min_number, number);
    max_number = std::max(max_number, number);
  }
  return {min_number, max_number};
}

// Returns the least number with as many digits as `number`.
[[gnu::always_inline]] inline int32_t find_least_number(uint32_t number) {
  int32_t least = 1;
#pragma unroll
  for (const uint32_t min_number : kMinNumbers) least = number >= min_number ? static_cast<int32_t>(min_number) : least;
  return least;
}

// Whether each number of a pattern's values is a whole run of digits, and there is no other variable.
bool has_only_separate_numbers(std::string_view pattern) {
  const auto is_digit = [](char byte) { return absl::ascii_isdigit(byte) || byte == kNumberByte; };
  return pattern.find(static_cast<char>(kHexPlaceholder)) == std::string_view::npos &&
         std::ranges::adjacent_find(pattern, [&](char left, char right) {
           return is_digit(left) && is_digit(right) && (left == kNumberByte || right == kNumberByte);
         }) == pattern.end();
}

}  // namespace

bool PatternColumn::open_column(const ColumnValues& column, std::span<const uint32_t> template_row_counts) {
  if (run_kernel<has_repeated_entry>(column.entries)) return false;
  const Buffer<uint32_t> use_counts(column.values.size(), 0);
  template_patterns_.assign(template_row_counts.size(), 0);
  for (size_t cell = 0; cell < column.entries.size(); ++cell) {
    use_counts[column.value_indexes[cell]] += template_row_counts[column.entries[cell]];
    template_patterns_[column.entries[cell]] = column.value_indexes[cell] + 1;
  }
  layout_.clear();
  for (size_t index = 0; index < use_counts.size(); ++index)
    layout_.add_pattern(column.values[index], use_counts[index]);
  layout_.end_key();
  is_uniform_ = column.values.size() == 1 && column.entries.size() == template_row_counts.size();
  variables_.hex_values.clear();
  values_.clear();
  size_t rendered_byte_count = 0;
  for (const Pattern& pattern : layout_.get_patterns())
    rendered_byte_count += pattern.has_variables() ? pattern.text.size() * pattern.use_count : 0;
  return rendered_byte_count <= kMaxRenderedBytes;
}

// Calls evaluate(pattern, outputs), which sets one output for each use, or only one if the pattern has no variables.
// Returns false as soon as `evaluate` does. Unless is_uniform_, `outputs` starts with that of the rows without the key.
template <class T, class Evaluate>
bool PatternColumn::evaluate_uses(T absent, Buffer<T>& outputs, Evaluate evaluate) const {
  outputs.assign(is_uniform_ ? 0 : 1, absent);
  return std::ranges::all_of(layout_.get_patterns(), [&](const Pattern& pattern) {
    return evaluate(pattern, outputs.extend(pattern.has_variables() || is_uniform_ ? pattern.use_count : 1));
  });
}

// Turns the result of evaluate_uses into one for each row.
template <class T>
WINTRAIL_KERNEL void PatternColumn::spread_outputs(std::span<const uint32_t> row_templates, Buffer<T>& results) const {
  constexpr size_t kRunSize = TextWindow::kSize;
  struct Cursor {
    uint32_t position;
    uint32_t step;
  };
  const size_t row_count = row_templates.size();
  // Only row counts that disagree with the rows could pass it.
  const uint32_t last_position = results.size() - 1;
  results.extend(kRunSize);
  const Buffer<T> outputs = std::exchange(results, Buffer<T>(row_count + kRunSize));
  results.resize(row_count);
  Buffer<Cursor> cursors(1, {});
  uint32_t dominant_pattern = 0;
  for (uint32_t position = 1; const Pattern& pattern : layout_.get_patterns()) {
    if (pattern.has_variables() && pattern.use_count >= row_count - (row_count / 16)) dominant_pattern = cursors.size();
    cursors.push_back({position, pattern.has_variables() ? 1U : 0U});
    position += pattern.has_variables() ? pattern.use_count : 1;
  }
  const auto copy_row = [=, patterns = template_patterns_.data(), all_cursors = cursors.data(), source = outputs.data(),
                         destination = results.data()](size_t row) {
    Cursor& cursor = all_cursors[patterns[row_templates[row]]];
    destination[row] = source[std::min(std::exchange(cursor.position, cursor.position + cursor.step), last_position)];
  };
  if (dominant_pattern == 0) {
    for (size_t row = 0; row < row_count; ++row) copy_row(row);
    return;
  }
  // Nearly all rows have one pattern, whose outputs are copied in runs.
  const Buffer<uint8_t> template_flags(template_patterns_.size());
  std::ranges::transform(template_patterns_, template_flags.begin(),
                         [=](uint32_t pattern) { return pattern == dominant_pattern ? 1 : 0; });
  const Buffer<uint8_t> row_flags(row_count);
  look_up_bytes(template_flags, row_templates, row_flags.data());
  for (size_t row = 0, position = cursors[dominant_pattern].position; row < row_count;) {
    const size_t count = std::countr_one(TextWindow(reinterpret_cast<const char*>(&row_flags[row])).match_byte(1));
    std::memcpy(&results[row], &outputs[std::min<size_t>(position, last_position)], kRunSize * sizeof(T));
    position += count;
    row += count;
    if (count < kRunSize && row < row_count) copy_row(row++);
  }
}

template <class T>
void PatternColumn::spread_to_rows(RowTemplateReader read_row_templates, Buffer<T>& results) const {
  if (!is_uniform_) run_kernel<&PatternColumn::spread_outputs<T>>(this, read_row_templates(), results);
}

// Numbers the distinct values of a pattern in order of first use. Returns false if its variables exceed 64 bits.
WINTRAIL_KERNEL bool PatternColumn::group_equal_uses(const Pattern& pattern, uint32_t* codes,
                                                     Buffer<uint32_t>& first_uses) const {
  if (pattern.hex_count > 0) return false;
  const Buffer<uint64_t> key_storage(pattern.use_count, 0);
  uint64_t* const keys = key_storage.data();
  unsigned bit_count = 0;
  for (size_t slot = 0; slot < pattern.number_count; ++slot) {
    const std::span<const uint32_t> numbers = get_slot_numbers(pattern, slot);
    const auto [min_number, max_number] = find_bounds(numbers);
    if (max_number <= min_number) continue;
    const unsigned width = std::bit_width(max_number - min_number);
    bit_count += width;
    if (bit_count > 64) return false;
    for (size_t use = 0; use < numbers.size(); ++use) keys[use] = (keys[use] << width) | (numbers[use] - min_number);
  }
  // Keys that fit the table are their own hashes.
  const unsigned hash_bits = std::bit_width(pattern.use_count) + 2;
  const unsigned table_bits = std::clamp(bit_count, 1U, hash_bits);
  const uint64_t factor =
      bit_count <= hash_bits ? uint64_t{1} << (64 - table_bits) : load_unaligned<uint64_t>(get_hash_seeds()) | 1;
  // Each is 0, or the first use of a key plus 1.
  const Buffer<uint16_t> table(size_t{1} << table_bits, 0);
  first_uses.clear();
  uint32_t* const uses = first_uses.reserve_tail(pattern.use_count);
  uint32_t code_count = 0;
  for (uint32_t use = 0; use < pattern.use_count; ++use) {
    size_t slot = (keys[use] * factor) >> (64 - table_bits);
    // Whether a key is new is unpredictable, so only collisions take a branch.
    uint32_t first_use = std::min(table[slot] - 1U, use);
    while (keys[first_use] != keys[use]) [[unlikely]] {
      slot = (slot + 1) & (table.size() - 1);
      first_use = std::min(table[slot] - 1U, use);
    }
    table[slot] = first_use + 1;
    uses[code_count] = use;
    codes[use] = code_count;
    codes[use] = codes[first_use];
    code_count += static_cast<uint32_t>(first_use == use);
  }
  first_uses.set_end(uses + code_count);
  return true;
}

// Appends the value of each of `uses`.
WINTRAIL_KERNEL void PatternColumn::render_uses(const Pattern& pattern, std::span<const uint32_t> uses,
                                                StringList& texts) const {
  // The text before a variable, and the text of its number in each of `uses`, which is null for a hex value.
  struct Step {
    std::string_view literal;
    const uint64_t* number_texts;
  };
  if (uses.empty()) return;
  Buffer<Step> steps;
  const Buffer<uint32_t> numbers(uses.size());
  const Buffer<uint64_t> number_texts(uses.size() * pattern.number_count);
  uint64_t* next_texts = number_texts.data();
  // Numbers that never vary become part of the text.
  const ByteBuffer literals(pattern.text.size() + (kMaxNumberDigits * pattern.number_count));
  const char* literal_start = literals.data();
  char* literal_end = literals.data();
  for (size_t slot = 0; const char byte : pattern.text) {
    const uint64_t* slot_texts = nullptr;
    if (byte == kNumberByte) {
      std::ranges::transform(uses, numbers.begin(),
                             [all = get_slot_numbers(pattern, slot++)](uint32_t use) { return all[use]; });
      const auto [min_number, max_number] = find_bounds(numbers);
      format_numbers(numbers.get_span(0, min_number == max_number ? 1 : numbers.size()), next_texts);
      if (min_number == max_number) {
        literal_end = append_number_text(literal_end, *next_texts);
        continue;
      }
      slot_texts = std::exchange(next_texts, next_texts + uses.size());
    } else if (!is_placeholder(byte)) {
      *literal_end++ = byte;
      continue;
    }
    steps.push_back({{std::exchange(literal_start, literal_end), literal_end}, slot_texts});
  }
  const StringList& hex_values = variables_.hex_values;
  const uint32_t* const hex_offsets = &hex_values.offsets[pattern.first_hex_value];
  const size_t max_byte_count =
      (literals.size() * uses.size()) + hex_offsets[size_t{pattern.hex_count} * pattern.use_count] - hex_offsets[0];
  char* output = texts.bytes.reserve_tail(max_byte_count);
  const char* const start = texts.bytes.data();
  uint32_t* offset = texts.offsets.extend(uses.size());
  const std::span<const Step> all_steps = steps;
  for (size_t index = 0; index < uses.size(); ++index) {
    size_t hex_index = pattern.first_hex_value + (uses[index] * pattern.hex_count);
    for (const Step& step : all_steps) {
      output = append_short_text(output, step.literal);
      output = step.number_texts != nullptr ? append_number_text(output, step.number_texts[index])
                                            : append_short_text(output, hex_values[hex_index++]);
    }
    output = append_short_text(output, {literal_start, literal_end});
    *offset++ = output - start;
  }
  texts.bytes.set_end(output);
}

StringList PatternColumn::render_all_uses(const Pattern& pattern) const {
  const Buffer<uint32_t> uses(pattern.use_count);
  std::iota(uses.begin(), uses.end(), 0);
  StringList texts;
  run_kernel<&PatternColumn::render_uses>(this, pattern, uses, texts);
  return texts;
}

Column PatternColumn::render_values(RowTemplateReader read_row_templates) {
  if (!values_.empty()) return {EntryKind::kRow, codes_, values_};
  texts_.clear();
  texts_.offsets.push_back(0);
  Buffer<uint32_t> first_uses;
  ValueInterner interner;
  evaluate_uses(kAbsentCode, codes_, [&](const Pattern& pattern, uint32_t* codes) {
    const uint32_t first_code = texts_.size();
    if (!pattern.has_variables()) {
      *codes = first_code;
      texts_.push_back(pattern.text);
      return true;
    }
    if (run_kernel<&PatternColumn::group_equal_uses>(this, pattern, codes, first_uses)) {
      run_kernel<&PatternColumn::render_uses>(this, pattern, first_uses, texts_);
    } else {
      const StringList texts = render_all_uses(pattern);
      const Buffer<Cell> cells(texts.size());
      for (size_t use = 0; use < texts.size(); ++use)
        cells[use] = {0, texts.offsets[use], static_cast<uint32_t>(texts[use].size())};
      const StringList& distinct = interner.intern_cells(texts.bytes.data(), cells, codes);
      texts_.append(distinct, 0, distinct.size());
    }
    for (uint32_t& code : std::span(codes, pattern.use_count)) code += first_code;
    return true;
  });
  spread_to_rows(read_row_templates, codes_);
  values_.resize(texts_.size());
  for (size_t index = 0; index < texts_.size(); ++index) values_[index] = texts_[index];
  return {EntryKind::kRow, codes_, values_};
}

// Sets the matches of the uses whose numbers differ to kDifferent. Returns false if no use can equal `value`.
WINTRAIL_KERNEL bool PatternColumn::match_numbers(const Pattern& pattern, std::string_view value,
                                                  ValueMatch* matches) const {
  for (size_t slot = 0; const char byte : pattern.text) {
    if (byte != kNumberByte) {
      if (!value.starts_with(byte)) return false;
      value.remove_prefix(1);
      continue;
    }
    const std::string_view digits(value.begin(), std::ranges::find_if_not(value, absl::ascii_isdigit));
    if (digits.empty() || digits.size() > kMaxNumberDigits) return false;
    value.remove_prefix(digits.size());
    uint32_t expected = 0;
    for (const char digit : digits) expected = (10 * expected) + (digit - '0' + 1);
    const std::span<const uint32_t> numbers = get_slot_numbers(pattern, slot++);
    for (size_t use = 0; use < numbers.size(); ++use) {
      matches[use] = std::min(matches[use], numbers[use] == expected ? ValueMatch::kEqual : ValueMatch::kDifferent);
    }
  }
  return value.empty();
}

MatchColumn PatternColumn::match_value(std::string_view value, RowTemplateReader read_row_templates) {
  const auto match_text = [&](std::string_view text) {
    return text == value ? ValueMatch::kEqual : ValueMatch::kDifferent;
  };
  evaluate_uses(ValueMatch::kAbsent, matches_, [&](const Pattern& pattern, ValueMatch* matches) {
    if (!pattern.has_variables()) {
      *matches = match_text(pattern.text);
    } else if (has_only_separate_numbers(pattern.text)) {
      std::fill_n(matches, pattern.use_count, ValueMatch::kEqual);
      if (!run_kernel<&PatternColumn::match_numbers>(this, pattern, value, matches)) {
        std::fill_n(matches, pattern.use_count, ValueMatch::kDifferent);
      }
    } else {
      const StringList texts = render_all_uses(pattern);
      for (size_t use = 0; use < texts.size(); ++use) matches[use] = match_text(texts[use]);
    }
    return true;
  });
  if (std::memchr(matches_.data(), static_cast<int>(ValueMatch::kEqual), matches_.size()) != nullptr) {
    spread_to_rows(read_row_templates, matches_);
    return {EntryKind::kRow, matches_};
  }
  matches_.resize(template_patterns_.size());
  std::ranges::transform(template_patterns_, matches_.begin(),
                         [](uint32_t pattern) { return pattern == 0 ? ValueMatch::kAbsent : ValueMatch::kDifferent; });
  return {EntryKind::kTemplate, matches_};
}

// Sets `uses` to those whose value may contain `digits`, in any order.
WINTRAIL_KERNEL void PatternColumn::select_uses(const Pattern& pattern, std::string_view digits,
                                                Buffer<uint32_t>& uses) const {
  if (digits.empty() || !has_only_separate_numbers(pattern.text) ||
      pattern.text.find(digits) != std::string_view::npos) {
    uses.resize(pattern.use_count);
    return std::iota(uses.begin(), uses.end(), 0);
  }
  uses.clear();
  for (size_t slot = 0; slot < pattern.number_count && digits.size() <= kMaxNumberDigits; ++slot) {
    const std::span<const uint32_t> numbers = get_slot_numbers(pattern, slot);
    if (find_bounds(numbers).second < kMinNumbers[digits.size() - 1]) continue;
    const Buffer<uint64_t> texts(numbers.size());
    format_numbers(numbers, texts.data());
    const std::string_view bytes(reinterpret_cast<const char*>(texts.data()), sizeof(uint64_t) * texts.size());
    for (size_t offset = 0; (offset = find_substring(bytes, digits, offset)) != std::string_view::npos;
         offset = sizeof(uint64_t) * (uses.back() + 1)) {
      uses.push_back(offset / sizeof(uint64_t));
    }
    if (uses.size() < pattern.use_count) continue;
    uses.resize(pattern.use_count);
    return std::iota(uses.begin(), uses.end(), 0);
  }
}

void PatternColumn::mark_substring_rows(const PatternSearch& search, RowTemplateReader read_row_templates,
                                        std::span<uint8_t> row_matches) const {
  Buffer<uint32_t> uses;
  StringList texts;
  ByteBuffer folded;
  Buffer<uint8_t> key_matches;
  evaluate_uses(uint8_t{0}, key_matches, [&](const Pattern& pattern, uint8_t* matches) {
    std::fill_n(matches, pattern.has_variables() ? pattern.use_count : 1, 0);
    if (search.pattern_matches[&pattern - layout_.get_patterns().data()] != TemplateMatch::kDependsOnVariables)
      return true;
    run_kernel<&PatternColumn::select_uses>(this, pattern, find_longest_digit_run(search.substring), uses);
    texts.clear();
    run_kernel<&PatternColumn::render_uses>(this, pattern, uses, texts);
    if (search.ignores_ascii_case) fold_ascii_case(texts.bytes.get_view(), folded);
    const std::string_view bytes = (search.ignores_ascii_case ? folded : texts.bytes).get_view();
    for (size_t index = 0, offset = 0;
         (offset = find_substring(bytes, search.substring, offset)) != std::string_view::npos;
         offset = texts.offsets[index + 1]) {
      while (texts.offsets[index + 1] <= offset) ++index;
      matches[uses[index]] |= static_cast<uint8_t>(offset + search.substring.size() <= texts.offsets[index + 1]);
    }
    return true;
  });
  if (std::memchr(key_matches.data(), 1, key_matches.size()) == nullptr) return;
  spread_to_rows(read_row_templates, key_matches);
  std::ranges::transform(key_matches, row_matches, row_matches.begin(), std::bit_or());
}

// Returns false unless the pattern is a decimal of placeholders, and its digits and divisors are exact as doubles.
WINTRAIL_KERNEL bool PatternColumn::convert_uses(const Pattern& pattern, double* numbers) const {
  constexpr double kMaxExactInteger = 0x1p53 - 1;
  constexpr double kMaxExactPower = 1e22;
  const bool is_negative = pattern.text.starts_with('-');
  const std::string_view text = pattern.text.substr(is_negative ? 1 : 0);
  const size_t integer_slot_count = std::min(text.find('.'), text.size());
  if (pattern.number_count + (integer_slot_count < text.size() ? 1 : 0) != text.size() || text.front() == '.' ||
      text.back() == '.') {
    return false;
  }
  if (pattern.text.size() == 1) {
    const std::span<const uint32_t> digits = get_slot_numbers(pattern, 0);
    // The conversion to doubles would otherwise halve the width of the comparisons.
    const Buffer<int32_t> integers(digits.size());
    std::ranges::transform(digits, integers.begin(),
                           [](uint32_t number) { return number - find_least_number(number); });
    std::ranges::copy(integers, numbers);
    return true;
  }
  const Buffer<double> divisor_storage(pattern.use_count, is_negative ? -1 : 1);
  double* __restrict const divisors = divisor_storage.data();
  std::fill_n(numbers, pattern.use_count, 0);
  for (size_t slot = 0; slot < pattern.number_count; ++slot) {
    const std::span<const uint32_t> digits = get_slot_numbers(pattern, slot);
    for (size_t use = 0; use < digits.size(); ++use) {
      const int32_t base = find_least_number(digits[use]);
      const double power = (9 * base) + 1;
      numbers[use] = (numbers[use] * power) + static_cast<int32_t>(digits[use] - base);
      divisors[use] *= slot < integer_slot_count ? 1 : power;
    }
  }
  size_t inexact_count = 0;
  for (size_t use = 0; use < pattern.use_count; ++use) {
    inexact_count += static_cast<size_t>(numbers[use] > kMaxExactInteger) +
                     static_cast<size_t>(std::abs(divisors[use]) > kMaxExactPower);
    numbers[use] /= divisors[use];
  }
  return inexact_count == 0;
}

std::optional<NumberColumn> PatternColumn::convert_numbers(RowTemplateReader read_row_templates) {
  const auto convert_pattern = [&](const Pattern& pattern, double* numbers) {
    if (pattern.has_variables()) return run_kernel<&PatternColumn::convert_uses>(this, pattern, numbers);
    const std::optional<Decimal> decimal = parse_decimal(pattern.text);
    const std::optional<double> number = decimal ? convert_to_double(*decimal) : std::nullopt;
    *numbers = number.value_or(0);
    return number.has_value();
  };
  if (!evaluate_uses(std::numeric_limits<double>::quiet_NaN(), numbers_, convert_pattern)) return std::nullopt;
  spread_to_rows(read_row_templates, numbers_);
  return NumberColumn{EntryKind::kRow, numbers_};
}

}  // namespace wintrail::columnar
