#include "part/codec/decimal.h"

#include <array>

#include "part/codec/simd.h"

namespace wintrail::columnar {
namespace {

constexpr uint64_t kEightDigitLimit = 100'000'000;

// Returns the 8 digits of `value`, which is below 10^8, as bytes from 0 to 9 with the first digit lowest.
uint64_t split_into_digits(uint64_t value) {
  const uint64_t quads = (value / 10000) | ((value % 10000) << 32);
  const uint64_t high_pairs = ((quads * 10486) >> 20) & 0x0000007f0000007f;
  const uint64_t pairs = high_pairs | ((quads - (100 * high_pairs)) << 16);
  const uint64_t tens = ((pairs * 103) >> 10) & 0x000f000f000f000f;
  return tens | ((pairs - (10 * tens)) << 8);
}

constexpr uint64_t kEachByte = 0x0101010101010101;

}  // namespace

char* format_decimal(Decimal decimal, char* destination) {
  const size_t scale = decimal.format / 2;
  *destination = '-';
  destination += decimal.format % 2;
  size_t integer_size = 0;
  if (decimal.mantissa < kEightDigitLimit && scale < 8) [[likely]] {
    const uint64_t digits = split_into_digits(decimal.mantissa);
    const size_t zero_count = std::min<size_t>(std::countr_zero(digits) / 8, 7 - scale);
    const uint64_t text = digits + ('0' * kEachByte);
    integer_size = 8 - scale - zero_count;
    store_unaligned(destination, text >> (8 * zero_count));
    store_unaligned(destination + integer_size + 1, std::rotl(text, 8 * scale));
  } else {
    const std::array<uint64_t, 3> groups = {
        split_into_digits(decimal.mantissa / kEightDigitLimit / kEightDigitLimit) + ('0' * kEachByte),
        split_into_digits(decimal.mantissa / kEightDigitLimit % kEightDigitLimit) + ('0' * kEachByte),
        split_into_digits(decimal.mantissa % kEightDigitLimit) + ('0' * kEachByte)};
    std::string_view text(reinterpret_cast<const char*>(groups.data()), sizeof groups);
    text.remove_prefix(std::min(text.find_first_not_of('0'), text.size() - scale - 1));
    integer_size = text.copy(destination, text.size() - scale);
    text.copy(destination + integer_size + 1, scale, integer_size);
  }
  destination[integer_size] = '.';
  return destination + integer_size + (scale > 0 ? scale + 1 : 0);
}

}  // namespace wintrail::columnar
