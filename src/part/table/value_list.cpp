#include "part/table/value_list.h"

#include <optional>

#include "part/codec/integer_codec.h"

namespace wintrail::columnar {
namespace {

// A shorter list is stored whole.
constexpr size_t kMinAnalysedCount = 32;
constexpr size_t kMaxPrefixBytes = TextWindow::kSize;

// Returns the prefix that all `values` share, and sets `digits` to the rest of each, unless that has other bytes.
WINTRAIL_KERNEL std::optional<std::string_view> split_common_prefix(const StringList& values, StringList& digits) {
  const TextWindow first(values[0].begin());
  size_t prefix_size = std::min(values[0].size(), kMaxPrefixBytes);
  for (size_t index = 1; index < values.size(); ++index) {
    const std::string_view value = values[index];
    const size_t equal_count = std::countr_one(first.match_window(TextWindow(value.begin())));
    prefix_size = std::min({prefix_size, value.size(), equal_count});
    if (index == kMinAnalysedCount - 1 && !is_hex_text(value.substr(prefix_size))) return std::nullopt;
  }
  digits.bytes.reserve_tail(values.bytes.size());
  digits.offsets.reserve_tail(values.size());
  for (size_t index = 0; index < values.size(); ++index) digits.push_back(values[index].substr(prefix_size));
  if (!is_hex_text(digits.bytes.get_view())) return std::nullopt;
  return values[0].substr(0, prefix_size);
}

WINTRAIL_KERNEL void join_prefix(std::string_view prefix, const StringList& digits, StringList& values) {
  const size_t byte_count = digits.bytes.size() + (prefix.size() * digits.size());
  check_format(byte_count <= kMaxTextBytes, "a page's values are too large");
  values.bytes.resize(byte_count);
  values.offsets.resize(digits.size() + 1);
  char* output = values.bytes.data();
  for (size_t index = 0; index < digits.size(); ++index) {
    output = append_short_text(append_short_text(output, prefix), digits[index]);
    values.offsets[index + 1] = output - values.bytes.data();
  }
}

bool try_write_prefixed_values(ByteBuffer& output, const StringList& values) {
  StringList digits;
  const std::optional<std::string_view> prefix = run_kernel<split_common_prefix>(values, digits);
  if (!prefix) return false;
  write_varint(output, 0);
  write_text(output, *prefix);
  write_strings(output, digits, Effort::kHigh, Alphabet::kHex);
  return true;
}

bool try_write_distinct_values(ByteBuffer& output, const StringList& values, Alphabet alphabet) {
  const Buffer<uint32_t> indexes(values.size());
  StringDictionary dictionary;
  dictionary.clear(values.size());
  dictionary.intern_strings(values, indexes.data());
  if (4 * dictionary.size() > 3 * values.size()) return false;
  write_strings(output, dictionary.get_strings(), Effort::kHigh, alphabet);
  write_integers(output, indexes, Effort::kHigh);
  return true;
}

}  // namespace

void write_value_list(ByteBuffer& output, const StringList& values, Alphabet alphabet, bool may_repeat) {
  if (values.size() >= kMinAnalysedCount) {
    if (may_repeat && try_write_distinct_values(output, values, alphabet)) return;
    if (alphabet == Alphabet::kAny && try_write_prefixed_values(output, values)) return;
  }
  write_strings(output, values, Effort::kHigh, alphabet);
}

void read_value_list(ByteReader& input, size_t count, StringList& values, Alphabet alphabet) {
  const size_t stored_count = ByteReader(input).read_varint();
  if (stored_count == count) return read_strings(input, count, values, alphabet);
  StringList stored;
  if (stored_count == 0) {
    input.read_varint();
    const std::string_view prefix = input.read_bytes(input.read_bounded_varint(kMaxPrefixBytes));
    read_strings(input, count, stored, Alphabet::kHex);
    check_format(stored.size() == count, "a column lacks values");
    return run_kernel<join_prefix>(prefix, stored, values);
  }
  read_strings(input, count, stored, alphabet);
  const Buffer<uint32_t> indexes(count);
  read_integers(input, indexes);
  check_format(find_max_value(indexes) < stored.size(), "a column lacks values");
  uint64_t byte_count = 0;
  for (const uint32_t index : indexes) byte_count += stored[index].size();
  check_format(byte_count <= kMaxTextBytes, "a page's values are too large");
  run_kernel<gather_strings>(stored, indexes, values);
}

}  // namespace wintrail::columnar
