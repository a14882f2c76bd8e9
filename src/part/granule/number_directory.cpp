#include "part/granule/number_directory.h"

#include "part/codec/integer_codec.h"
#include "part/granule/digit_filter.h"
#include "part/granule/limits.h"
#include "part/granule/message_template.h"

namespace wintrail::columnar {
namespace {

constexpr uint8_t kLongSizeTag = 255;
constexpr uint32_t kMinListedNumber = kMinNumbers[kMinListedDigitCount - 1];

// Removes the value from the end of `bytes`.
template <class T>
T take_last_value(std::string_view& bytes) {
  check_format(bytes.size() >= sizeof(T), "variables lack their directory");
  bytes.remove_suffix(sizeof(T));
  return load_unaligned<T>(bytes.end());
}

struct ListedColumn {
  Buffer<uint32_t> read_numbers() const {
    Buffer<uint32_t> numbers(size);
    ByteReader bytes = input;
    (is_series ? read_series : read_integers)(bytes, numbers);
    return numbers;
  }

  ByteReader input;
  uint32_t size = 0;
  uint32_t max_number = 0;
  bool is_series = false;
};

Buffer<ListedColumn> read_directory(std::string_view variables) {
  uint32_t size = take_last_value<uint8_t>(variables);
  if (size == kLongSizeTag) size = take_last_value<uint32_t>(variables);
  check_format(size <= variables.size(), "a directory is larger than its variables");
  ByteReader directory(variables.substr(variables.size() - size));
  variables.remove_suffix(size);
  Buffer<ListedColumn> columns;
  for (size_t remaining_count = kMaxGranuleRows * MessageTemplate::kMaxNumberCount; !directory.empty();) {
    const ByteReader input(variables.substr(variables.size() - directory.read_bounded_varint(variables.size())));
    const uint32_t count = directory.read_bounded_varint(remaining_count);
    const uint32_t description = directory.read_bounded_varint(UINT32_MAX);
    check_format(description / 2 >= kMinListedNumber, "a directory lists a column of short numbers");
    remaining_count -= count;
    columns.push_back({input, count, description / 2, description % 2 != 0});
  }
  return columns;
}

// True if one of `numbers` has kMaxNumberDigits, and starts with `digits`, of which there are at most as many.
WINTRAIL_KERNEL bool has_full_number_with_prefix(std::span<const uint32_t> numbers, std::string_view digits) {
  uint32_t first = 0;
  uint32_t count = 1;
  for (size_t index = 0; index < kMaxNumberDigits; ++index) {
    first = (10 * first) + 1 + (index < digits.size() ? digits[index] - '0' : 0);
    count *= index < digits.size() ? 1 : 10;
  }
  uint32_t min_difference = UINT32_MAX;
  for (const uint32_t number : numbers) min_difference = std::min(min_difference, number - first);
  return min_difference < count;
}

}  // namespace

void NumberDirectoryWriter::add_column(std::span<const uint32_t> numbers, bool is_series) {
  if (const uint32_t max_number = find_max_value(numbers); max_number >= kMinListedNumber)
    entries_.push_back({output_.size(), static_cast<uint32_t>(numbers.size()), max_number, is_series});
}

void NumberDirectoryWriter::write_directory() {
  const size_t start = output_.size();
  for (const Entry& entry : entries_) {
    write_varint(output_, start - entry.offset);
    write_varint(output_, entry.size);
    write_varint(output_, (2 * entry.max_number) + (entry.is_series ? 1 : 0));
  }
  const size_t size = output_.size() - start;
  if (size >= kLongSizeTag) write_fixed<uint32_t>(output_, size);
  write_fixed<uint8_t>(output_, std::min<size_t>(size, kLongSizeTag));
}

// A longer run than kMaxNumberDigits is cut into numbers from its end, so each but the first is full.
bool may_numbers_contain(std::string_view variables, std::string_view digits) {
  const Buffer<ListedColumn> columns = read_directory(variables);
  // Bit i is set if a full number starts with what follows the first i digits.
  uint32_t cuts = 0;
  for (const ListedColumn& column : columns) {
    if (column.max_number < kMinNumbers[std::min(digits.size(), kMaxNumberDigits) - 1]) continue;
    const Buffer<uint32_t> numbers = column.read_numbers();
    if (digits.size() <= kMaxNumberDigits && has_digit_run(numbers, digits, /*ends_number=*/false)) return true;
    if (column.max_number < kMinNumbers.back()) continue;
    for (size_t cut = 1; cut < digits.size() && cut <= kMaxNumberDigits; ++cut) {
      if (run_kernel<has_full_number_with_prefix>(numbers, digits.substr(cut, kMaxNumberDigits))) cuts |= 1U << cut;
    }
  }
  if (cuts == 0) return false;
  const size_t min_cut = std::countr_zero(cuts);
  return min_cut < kMinListedDigitCount ||
         std::ranges::any_of(
             columns,
             [&](const ListedColumn& column) {
               if (column.max_number < kMinNumbers[min_cut - 1]) return false;
               const Buffer<uint32_t> numbers = column.read_numbers();
               for (uint32_t bits = cuts; bits != 0; bits &= bits - 1) {
                 if (has_digit_run(numbers, digits.substr(0, std::countr_zero(bits)), /*ends_number=*/true))
                   return true;
               }
               return false;
             });
}

uint32_t find_value_limit(std::string_view variables) {
  uint32_t max_number = kMinListedNumber;
  for (const ListedColumn& column : read_directory(variables)) max_number = std::max(max_number, column.max_number);
  const size_t digit_count = std::ranges::upper_bound(kMinNumbers, max_number) - kMinNumbers.begin();
  // With leading zeros, the greatest number can be less than a shorter one.
  return std::max(max_number - kMinNumbers[digit_count - 1], 9 * kMinNumbers[digit_count - 2]) + 1;
}

}  // namespace wintrail::columnar
