#include "part/granule/digit_filter.h"

#include <algorithm>

namespace wintrail::columnar {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr uint32_t kInverseOfFive = 0xcccccccd;
// Comparing this many numbers costs about a fifth of rendering a row.
constexpr size_t kComparisonsPerRow = 40;
// These cost little beside decoding the numbers, and cover an IP address.
constexpr size_t kMinPassCount = 3;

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

// Sets `bit` for each number that ends with the pattern, and then removes its last digit.
WINTRAIL_KERNEL void match_number_ends(std::span<uint32_t> numbers, DigitPattern pattern, uint8_t bit,
                                       uint8_t* __restrict bits) {
  for (size_t index = 0; index < numbers.size(); ++index) {
    const uint32_t number = numbers[index];
    const uint32_t product = (number - pattern.number) * pattern.factor;
    const uint32_t quotient = (product >> pattern.rotation) | (product << (32 - pattern.rotation));
    bits[index] |= number >= pattern.number && quotient <= pattern.max_quotient ? bit : 0;
    numbers[index] = (std::max(number, 1U) - 1) / 10;
  }
}

WINTRAIL_KERNEL bool has_adjacent_variable(std::string_view text) {
  // Windows overlap by a byte, so that each pair of bytes is in one of them.
  for (size_t offset = 0; offset < text.size(); offset += TextWindow::kSize - 1) {
    const TextWindow window(&text[offset]);
    const uint64_t valid_bytes = make_low_mask(text.size() - offset);
    const uint64_t variables = window.match_range(kHexPlaceholder, kNumberPlaceholder) & valid_bytes;
    const uint64_t neighbors = variables | (window.match_digits() & valid_bytes);
    if ((variables & ((neighbors << 1) | (neighbors >> 1))) != 0) return true;
  }
  return false;
}

// Returns the union of bits[first] to bits[end - 1].
uint8_t unite_bits(const Buffer<uint8_t>& bits, size_t first, size_t end) {
  uint64_t united = 0;
  do {
    united |= load_unaligned<uint64_t>(bits.data() + first) & make_low_mask(8 * (end - first));
    first += 8;
  } while (first < end);
  united |= united >> 32;
  united |= united >> 16;
  return united | (united >> 8);
}

}  // namespace

DigitFilter::DigitFilter(const MessageDecoder& messages, std::string_view substring, std::string_view hex_run,
                         size_t candidate_count)
    : messages_(messages),
      template_bits_(messages.templates.size(), kUnknownBits),
      // The extra element allocates the padding of an empty list.
      number_bits_(messages.numbers.size() + 1, 0),
      hex_bits_(messages.hex_values.size() + 1, 0) {
  // A substring with a line feed may continue in the lines of a message.
  if (substring.find('\n') != std::string_view::npos) return;
  // A long hex run rules out more rows than its digits would, and is in no number.
  std::vector<DigitRun> runs = hex_run.empty() ? find_digit_runs(substring) : std::vector{DigitRun{hex_run}};
  std::ranges::sort(runs, {}, &DigitRun::pass_count);
  size_t pass_budget = kMinPassCount + (kComparisonsPerRow * candidate_count / number_bits_.size());
  for (const DigitRun& run : runs) {
    if (runs_.size() == kMaxRunCount || run.pass_count > pass_budget) break;
    pass_budget -= run.pass_count;
    const auto bit = static_cast<RunBits>(1U << runs_.size());
    runs_.push_back(run.digits);
    all_bits_ |= bit;
    mark_variables(run, bit);
  }
}

std::vector<DigitFilter::DigitRun> DigitFilter::find_digit_runs(std::string_view substring) {
  std::vector<DigitRun> runs;
  for (size_t start = 0, end = 0; (start = substring.find_first_of(kDigits, end)) != std::string_view::npos;) {
    end = std::min(substring.find_first_not_of(kDigits, start), substring.size());
    const size_t position_count = kMaxNumberDigits + 1 - std::min(end - start, kMaxNumberDigits + 1);
    runs.push_back({substring.substr(start, end - start), start > 0,
                    end < substring.size() ? std::min<size_t>(position_count, 1) : position_count});
  }
  return runs;
}

void DigitFilter::mark_variables(const DigitRun& run, RunBits bit) {
  const StringList& hex_values = messages_.hex_values;
  size_t index = 0;
  for (size_t offset = 0;
       (offset = find_substring(hex_values.bytes.get_view(), run.digits, offset)) != std::string_view::npos;
       offset = hex_values.offsets[index + 1]) {
    while (hex_values.offsets[index + 1] <= offset) ++index;
    hex_bits_[index] |= bit;
  }
  if (run.pass_count == 0) return;
  const DigitPattern pattern = make_digit_pattern(run.digits, run.starts_number);
  Buffer<uint32_t> numbers;
  numbers.append(messages_.numbers);
  for (size_t pass = 0; pass < run.pass_count; ++pass) {
    run_kernel<match_number_ends>(numbers, pattern, bit, number_bits_.data());
  }
}

DigitFilter::RunBits DigitFilter::find_template_runs(std::string_view text) const {
  if (run_kernel<has_adjacent_variable>(text)) return all_bits_;
  RunBits bits = 0;
  for (size_t index = 0; index < runs_.size(); ++index) {
    if (find_substring(text, runs_[index], 0) != std::string_view::npos) bits |= 1U << index;
  }
  return bits;
}

bool DigitFilter::may_match_row(uint32_t row) {
  if (runs_.empty()) return true;
  const uint32_t template_index = messages_.template_indexes[row];
  RunBits& template_bits = template_bits_[template_index];
  if (template_bits == kUnknownBits) {
    template_bits = find_template_runs(MessageTemplate(messages_.templates[template_index]).get_text());
  }
  return (template_bits | unite_bits(number_bits_, messages_.number_offsets[row], messages_.number_offsets[row + 1]) |
          unite_bits(hex_bits_, messages_.hex_offsets[row], messages_.hex_offsets[row + 1])) == all_bits_;
}

}  // namespace wintrail::columnar
