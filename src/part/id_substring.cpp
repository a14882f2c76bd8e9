#include "part/id_substring.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "part/id_token.h"

namespace wintrail {
namespace {

using Kind = IdSubstring::Kind;

constexpr std::string_view kHexDigits = "0123456789abcdef";
constexpr std::string_view kUuidShape = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx";
constexpr size_t kLastUuidGroupSize = 12;

bool has_only_digits(std::string_view text) { return std::ranges::all_of(text, absl::ascii_isdigit); }

bool starts_with_uuid(std::string_view text) {
  return std::ranges::equal(text.substr(0, kUuidShape.size()), kUuidShape, [](char byte, char shape) {
    return shape == '-' ? byte == '-' : kHexDigits.find(byte) != std::string_view::npos;
  });
}

}  // namespace

IdBounds IdBounds::decode_bits(uint32_t bits) {
  const auto take_field = [&](uint32_t max_value) { return ~std::exchange(bits, bits / (max_value + 1)) & max_value; };
  const uint32_t number_size = take_field(kUnknownNumberSize);
  return {take_field(kUnknownSize),       take_field(kUnknownSize), take_field(1) != 0,
          take_field(kUnknownDigitCount), take_field(1) != 0,       number_size};
}

uint32_t IdBounds::encode_bits() const {
  uint32_t bits = 0;
  const auto prepend_field = [&](uint32_t value, uint32_t max_value) {
    bits = (bits * (max_value + 1)) + max_value - std::min(value, max_value);
  };
  prepend_field(may_have_literal_hex_run ? 1 : 0, 1);
  prepend_field(max_literal_digit_count, kUnknownDigitCount);
  prepend_field(may_have_unindexed_uuid ? 1 : 0, 1);
  prepend_field(max_word_size, kUnknownSize);
  prepend_field(max_hex_size, kUnknownSize);
  prepend_field(max_number_size, kUnknownNumberSize);
  return bits;
}

void IdBounds::add_bounds(const IdBounds& other) {
  max_hex_size = std::max(max_hex_size, other.max_hex_size);
  max_word_size = std::max(max_word_size, other.max_word_size);
  may_have_unindexed_uuid |= other.may_have_unindexed_uuid;
  max_literal_digit_count = std::max(max_literal_digit_count, other.max_literal_digit_count);
  may_have_literal_hex_run |= other.may_have_literal_hex_run;
  max_number_size = std::max(max_number_size, other.max_number_size);
}

bool IdSubstring::is_indexed(const IdBounds& bounds) const {
  const size_t size = std::min<size_t>(token.size(), IdBounds::kUnknownSize - 1);
  switch (kind) {
    case Kind::kUuidGroup:
      return !bounds.may_have_unindexed_uuid;
    case Kind::kWholeHexRun:
      return bounds.max_hex_size < IdBounds::kUnknownSize;
    case Kind::kHexRun:
      return bounds.max_hex_size <= size;
    case Kind::kDigits:
      return bounds.max_number_size < IdBounds::kUnknownNumberSize &&
             std::max({bounds.max_hex_size, bounds.max_word_size, bounds.max_number_size}) <= size;
    case Kind::kWord:
      return bounds.max_word_size <= size;
  }
  return false;
}

std::optional<IdSubstring> find_id_substring(std::string_view text) {
  std::optional<IdSubstring> best;
  const auto add_candidate = [&](Kind kind, std::string_view token) {
    if (!best || kind < best->kind || (kind == best->kind && token.size() > best->token.size()))
      best = {kind, std::string(token)};
  };
  for (size_t start = 0, end = 0; (start = text.find_first_of(kHexDigits, end)) != std::string_view::npos;) {
    end = std::min(text.find_first_not_of(kHexDigits, start), text.size());
    const std::string_view run = text.substr(start, end - start);
    if (run.size() < kMinIdTokenLength) continue;
    if (const std::string_view rest = text.substr(end - kUuidShape.find('-')); starts_with_uuid(rest))
      add_candidate(Kind::kUuidGroup, rest.substr(kUuidShape.size() - kLastUuidGroupSize, kLastUuidGroupSize));
    if (!has_only_digits(run)) add_candidate(start > 0 && end < text.size() ? Kind::kWholeHexRun : Kind::kHexRun, run);
  }
  // A token of hex digits with a letter is a better candidate already.
  for (const std::string_view token : find_id_tokens(text))
    add_candidate(has_only_digits(token) ? Kind::kDigits : Kind::kWord, token);
  return best;
}

}  // namespace wintrail
