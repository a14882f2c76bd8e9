#include "part/granule/digit_filter.h"

#include <algorithm>

#include "part/codec/text_codec.h"
#include "part/granule/message_search.h"

namespace wintrail::columnar {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr uint32_t kInverseOfFive = 0xcccccccd;

// Bit i stands for the run i of a substring.
using RunBits = uint8_t;
constexpr size_t kMaxRunCount = 7;
// The bits of the runs say nothing about this template's messages.
constexpr RunBits kUndecidedBit = 0x80;

struct DigitRun {
  std::string_view digits;
  bool starts_number = false;
  bool ends_number = false;
  bool can_be_in_number = false;
};

std::vector<DigitRun> find_digit_runs(std::string_view substring) {
  std::vector<DigitRun> runs;
  for (size_t start = 0, end = 0;
       runs.size() < kMaxRunCount && (start = substring.find_first_of(kDigits, end)) != std::string_view::npos;) {
    end = std::min(substring.find_first_not_of(kDigits, start), substring.size());
    runs.push_back(
        {substring.substr(start, end - start), start > 0, end < substring.size(), end - start <= kMaxNumberDigits});
  }
  return runs;
}

struct DigitPattern {
  uint32_t number = 0;  // In bijective numeration.
  // A number ends with the digits if its difference from `number`, times `factor` and rotated right by `rotation`, is
  // at most max_quotient. That divides multiples of a power of ten exactly, and maps all others above any quotient.
  uint32_t factor = 1;
  int rotation = 0;
  uint32_t max_quotient = UINT32_MAX;
};

DigitPattern make_digit_pattern(std::string_view digits, bool starts_number) {
  DigitPattern pattern;
  for (const char digit : digits) {
    pattern = {(pattern.number * 10) + (digit - '0' + 1), pattern.factor * kInverseOfFive, pattern.rotation + 1,
               pattern.max_quotient / 10};
  }
  if (starts_number) pattern.max_quotient = 0;
  return pattern;
}

// Sets `bit` for each number that contains the run, and returns whether there is any. `prefixes` is overwritten.
WINTRAIL_KERNEL bool match_numbers(std::span<const uint32_t> numbers, const DigitRun& run, RunBits bit,
                                   uint32_t* __restrict prefixes, RunBits* __restrict bits) {
  const DigitPattern pattern = make_digit_pattern(run.digits, run.starts_number);
  uint32_t max_number = 0;
  for (size_t index = 0; index < numbers.size(); ++index)
    max_number = std::max(max_number, prefixes[index] = numbers[index]);
  RunBits all_bits = 0;
  // Each pass compares the ends of the numbers, and then removes their last digit.
  for (; max_number >= pattern.number; max_number = run.ends_number ? 0 : (max_number - 1) / 10) {
    for (size_t index = 0; index < numbers.size(); ++index) {
      const uint32_t number = prefixes[index];
      const uint32_t product = (number - pattern.number) * pattern.factor;
      const uint32_t quotient = (product >> pattern.rotation) | (product << (32 - pattern.rotation));
      const RunBits match = number >= pattern.number && quotient <= pattern.max_quotient ? bit : 0;
      bits[index] |= match;
      all_bits |= match;
      prefixes[index] = (std::max(number, 1U) - 1) / 10;
    }
  }
  return all_bits != 0;
}

// Sets `bits` to kUndecidedBit for the templates in which a variable may be next to a digit or to another variable.
WINTRAIL_KERNEL void mark_adjacent_variables(const StringList& templates, RunBits* bits) {
  const std::string_view text = templates.bytes.get_view();
  size_t index = 0;
  // Windows overlap by a byte, so that each pair of bytes is in one of them.
  for (size_t offset = 0; offset < text.size();) {
    const TextWindow window(&text[offset]);
    const uint64_t variables = window.match_range(kHexPlaceholder, kNumberPlaceholder);
    const uint64_t neighbors = variables | window.match_digits();
    const uint64_t pairs =
        ((variables & (neighbors >> 1)) | (neighbors & (variables >> 1))) & make_low_mask(text.size() - offset);
    if (pairs == 0) {
      offset += TextWindow::kSize - 1;
      continue;
    }
    while (templates.offsets[index + 1] <= offset + std::countr_zero(pairs)) ++index;
    bits[index] = kUndecidedBit;
    offset = templates.offsets[index + 1];
  }
}

// A stream is a stored sequence of variables that rows take in row order: a column, a slot, or the hex values of a
// pattern or of all unstructured messages. Only the streams that have a run are followed through the rows.
class DigitFilter {
 public:
  DigitFilter(MessageCursor& cursor, std::span<const TemplateMatch> matches, std::vector<DigitRun> runs)
      : cursor_(cursor), templates_(cursor.get_templates()), matches_(matches), runs_(std::move(runs)) {}

  // With `is_exact`, a message that has the runs has the substring.
  Buffer<TemplateMatch> match_rows(bool is_exact) {
    const Buffer<RunBits> template_bits = match_template_texts();
    const auto classify_row = [&](size_t index, RunBits bits) {
      if (!is_candidate(index) || (bits & kUndecidedBit) != 0) return matches_[index];
      if (bits != make_low_mask(runs_.size())) return TemplateMatch::kNever;
      return is_exact ? TemplateMatch::kAlways : TemplateMatch::kDependsOnVariables;
    };
    const Buffer<TemplateMatch> template_matches(templates_.size());
    for (size_t index = 0; index < templates_.size(); ++index)
      template_matches[index] = classify_row(index, template_bits[index]);
    const std::span<const uint32_t> indexes = cursor_.get_template_indexes();
    Buffer<TemplateMatch> matches = expand_template_matches(template_matches, indexes);

    row_bits_.assign(indexes.size(), 0);
    match_columns();
    match_hex_values();
    if (MessageTableReader* table = cursor_.get_table()) match_table_variables(*table);
    for (size_t start = 0; start < indexes.size(); start += TextWindow::kSize) {
      uint64_t rows = ~TextWindow(reinterpret_cast<const char*>(&row_bits_[start])).match_byte(0) &
                      make_low_mask(indexes.size() - start);
      for (; rows != 0; rows &= rows - 1) {
        const size_t row = start + std::countr_zero(rows);
        matches[row] = classify_row(indexes[row], template_bits[indexes[row]] | row_bits_[row]);
      }
    }
    return matches;
  }

 private:
  static constexpr uint32_t kNoMatch = UINT32_MAX;

  bool is_candidate(size_t index) const { return matches_[index] == TemplateMatch::kDependsOnVariables; }

  Buffer<RunBits> match_template_texts() const {
    Buffer<RunBits> bits(templates_.size(), 0);
    run_kernel<mark_adjacent_variables>(templates_, bits.data());
    for (size_t run = 0; run < runs_.size(); ++run) {
      visit_strings_containing(templates_.bytes.get_view(), templates_.offsets, MessageTemplate::kTrailerBytes,
                               runs_[run].digits, [&](size_t index) { bits[index] |= 1U << run; });
    }
    return bits;
  }

  // Calls match(run, its bit, bits) for each run. Returns the offset of the bits in variable_bits_, or kNoMatch.
  template <class Match>
  uint32_t match_variables(size_t count, Match match) {
    RunBits* const bits = variable_bits_.reserve_tail(count);
    std::fill_n(bits, count, 0);
    bool has_match = false;
    for (size_t run = 0; run < runs_.size(); ++run)
      has_match |= match(runs_[run], static_cast<RunBits>(1U << run), bits);
    return has_match ? variable_bits_.extend(count) - variable_bits_.data() : kNoMatch;
  }

  uint32_t match_number_list(std::span<const uint32_t> numbers) {
    prefixes_.resize(numbers.size());
    return match_variables(numbers.size(), [&](const DigitRun& run, RunBits bit, RunBits* bits) {
      return run.can_be_in_number && run_kernel<match_numbers>(numbers, run, bit, prefixes_.data(), bits);
    });
  }

  uint32_t match_hex_list(const StringList& values) {
    return match_variables(values.size(), [&](const DigitRun& run, RunBits bit, RunBits* bits) {
      bool has_match = false;
      visit_strings_containing(values.bytes.get_view(), values.offsets, 0, run.digits, [&](size_t index) {
        bits[index] |= bit;
        has_match = true;
      });
      return has_match;
    });
  }

  // The stream is `count` variables of a list with the offset `list_offset`. Returns its index, or kNoMatch.
  uint32_t add_stream(uint32_t list_offset, size_t first, size_t count) {
    if (list_offset == kNoMatch) return kNoMatch;
    const std::span<const RunBits> bits = variable_bits_.get_span(list_offset + first, count);
    if (std::ranges::count(bits, 0) == std::ssize(bits)) return kNoMatch;
    cursors_.push_back(list_offset + first);
    return cursors_.size() - 1;
  }

  // `template_streams` has, for each template, the stream of each variable that is in one.
  void follow_streams(const ShapeList& template_streams) {
    if (template_streams.keys.empty()) return;
    const std::span<const uint32_t> indexes = cursor_.get_template_indexes();
    const Buffer<uint32_t> rows(indexes.size());
    const uint32_t* const offsets = template_streams.offsets.data();
    uint32_t* next_row = rows.data();
#pragma unroll 4
    for (uint32_t row = 0; row < indexes.size(); ++row) {
      *next_row = row;
      next_row += static_cast<size_t>(offsets[indexes[row]] != offsets[indexes[row] + 1]);
    }
    uint32_t* const cursors = cursors_.data();
    const RunBits* const variable_bits = variable_bits_.data();
    for (const uint32_t row : std::span(rows.data(), next_row)) {
      RunBits bits = 0;
#pragma clang loop vectorize(disable) unroll(disable)
      for (const uint32_t stream : template_streams[indexes[row]]) bits |= variable_bits[cursors[stream]++];
      row_bits_[row] |= bits;
    }
  }

  void match_columns() {
    if (std::ranges::none_of(runs_, &DigitRun::can_be_in_number)) return;
    NumberCursor& numbers = cursor_.get_numbers();
    const NumberLayout& layout = numbers.get_layout();
    // Looking for the columns that no candidate has pays only if the candidates are few.
    const bool needs_all = 2 * std::ranges::count(matches_, TemplateMatch::kDependsOnVariables) > std::ssize(matches_);
    const Buffer<bool> is_needed(layout.column_offsets.size() - 1, needs_all);
    for (size_t index = 0; index < templates_.size() && !needs_all; ++index) {
      if (!is_candidate(index)) continue;
      for (const uint16_t column : layout.get_slot_columns(index)) is_needed[column] = true;
    }
    const Buffer<uint32_t> column_streams(is_needed.size(), kNoMatch);
    for (size_t column = 0; column < is_needed.size(); ++column) {
      if (!is_needed[column]) continue;
      const std::span<const uint32_t> values = numbers.read_column(column);
      column_streams[column] = add_stream(match_number_list(values), 0, values.size());
    }
    if (cursors_.empty()) return;

    ShapeList streams{Buffer<uint32_t>(layout.first_slots.size()), Buffer<uint32_t>(layout.slot_columns.size())};
    const Buffer<uint32_t> slot_offsets(layout.slot_columns.size() + 1);
    uint32_t count = 0;
    for (uint32_t* offset = slot_offsets.data(); const uint16_t column : layout.slot_columns) {
      *offset++ = count;
      streams.keys[count] = column_streams[column];
      count += static_cast<uint32_t>(column_streams[column] != kNoMatch);
    }
    slot_offsets.back() = count;
    std::ranges::transform(layout.first_slots, streams.offsets.begin(),
                           [&](uint32_t slot) { return slot_offsets[slot]; });
    follow_streams(streams);
  }

  void match_hex_values() {
    ShapeList streams{Buffer<uint32_t>(templates_.size() + 1, 0)};
    bool is_needed = false;
    for (size_t index = 0; index < templates_.size(); ++index) {
      streams.offsets[index] = cursor_.is_unstructured(index) ? MessageTemplate(templates_[index]).get_hex_count() : 0;
      is_needed |= streams.offsets[index] > 0 && is_candidate(index);
    }
    if (!is_needed) return;
    const StringList& values = cursor_.read_hex_values();
    const uint32_t stream = add_stream(match_hex_list(values), 0, values.size());
    if (stream == kNoMatch) return;
    streams.keys.assign(convert_counts_to_offsets(streams.offsets), stream);
    follow_streams(streams);
  }

  void match_table_variables(MessageTableReader& table) {
    const VariableLayout& layout = table.get_layout();
    const Buffer<bool> is_needed(layout.get_patterns().size(), false);
    for (size_t index = 0; index < templates_.size(); ++index) {
      if (!is_candidate(index)) continue;
      for (const uint32_t pattern : table.get_member_patterns()[index]) is_needed[pattern] = true;
    }
    ShapeList pattern_streams;
    // The patterns of a key are consecutive.
    uint32_t key = UINT32_MAX;
    uint32_t number_offset = 0;
    uint32_t hex_offset = 0;
    const auto add_uses = [&](uint32_t stream, size_t use_count) {
      if (stream != kNoMatch) std::fill_n(pattern_streams.keys.extend(use_count), use_count, stream);
    };
    for (size_t index = 0; const VariableLayout::Pattern& pattern : layout.get_patterns()) {
      if (is_needed[index++] && pattern.has_variables()) {
        const size_t first_number = layout.get_first_number(pattern.key);
        if (std::exchange(key, pattern.key) != pattern.key) {
          hex_offset = match_hex_list(table.load_key_variables(key));
          number_offset =
              match_number_list(table.get_numbers().first(layout.get_first_number(key + 1)).subspan(first_number));
        }
        for (size_t slot = pattern.first_slot; slot < pattern.first_slot + pattern.number_count; ++slot)
          add_uses(add_stream(number_offset, layout.get_slot_offset(slot) - first_number, pattern.use_count), 1);
        add_uses(add_stream(hex_offset, pattern.first_hex_value - layout.get_first_hex_value(key),
                            size_t{pattern.use_count} * pattern.hex_count),
                 pattern.hex_count);
      }
      pattern_streams.offsets.push_back(pattern_streams.keys.size());
    }
    if (pattern_streams.keys.empty()) return;
    ShapeList streams;
    for (size_t index = 0; index < templates_.size(); ++index) {
      for (const uint32_t pattern : table.get_member_patterns()[index]) streams.keys.append(pattern_streams[pattern]);
      streams.offsets.push_back(streams.keys.size());
    }
    follow_streams(streams);
  }

  MessageCursor& cursor_;
  const StringList& templates_;
  std::span<const TemplateMatch> matches_;
  std::vector<DigitRun> runs_;

  // The runs that each variable has, for the lists that have any.
  Buffer<RunBits> variable_bits_;
  // For each stream, the position of its next variable there.
  Buffer<uint32_t> cursors_;
  Buffer<RunBits> row_bits_;
  Buffer<uint32_t> prefixes_;
};

}  // namespace

bool has_digit_run(std::span<const uint32_t> numbers, std::string_view digits, bool ends_number) {
  const Buffer<uint32_t> prefixes(numbers.size());
  const Buffer<RunBits> bits(numbers.size(), 0);
  return run_kernel<match_numbers>(numbers, DigitRun{.digits = digits, .ends_number = ends_number}, RunBits{1},
                                   prefixes.data(), bits.data());
}

Buffer<TemplateMatch> match_rows_by_digits(MessageCursor& cursor, std::span<const TemplateMatch> matches,
                                           std::string_view substring, std::string_view hex_run) {
  // A long hex run rules out more rows than its digits would, and is in no number.
  std::vector<DigitRun> runs = hex_run.empty() ? find_digit_runs(substring) : std::vector{DigitRun{hex_run}};
  // A substring with a line feed may continue in the lines of a message.
  if (runs.empty() || substring.find('\n') != std::string_view::npos)
    return expand_template_matches(matches, cursor.get_template_indexes());
  const bool is_exact = runs[0].digits.size() == substring.size();
  return DigitFilter(cursor, matches, std::move(runs)).match_rows(is_exact);
}

}  // namespace wintrail::columnar
