// Checks compress_rows, decompress_rows and compress_words with every instruction set. Each buffer has exactly the
// documented padding, so AddressSanitizer reports any access beyond it.
#include <fuzzer/FuzzedDataProvider.h>
#include <lz4.h>

#include <optional>
#include <vector>

#include "common/result.h"
#include "part/codec/row_compressor.h"
#include "part/codec/simd.h"
#include "part/codec/word_compressor.h"

namespace wintrail::columnar {
namespace {

std::vector<char> copy_with_padding(std::string_view text, size_t padding_size, char padding_byte) {
  std::vector<char> copy(text.size() + padding_size, padding_byte);
  text.copy(copy.data(), text.size());
  return copy;
}

// Returns the result of `function`, which must depend on neither the instruction set nor its padding byte.
template <class Function>
auto run_with_every_instruction_set(Function function) {
  static const InstructionSet kBestSet = selected_instruction_set;
  selected_instruction_set = InstructionSet::kBaseline;
  auto expected = function(' ');
  for (const InstructionSet set : {InstructionSet::kAvx2, InstructionSet::kAvx512}) {
    selected_instruction_set = std::min(set, kBestSet);
    WINTRAIL_CHECK(function(set == InstructionSet::kAvx2 ? 0 : 'a') == expected,
                   "the result of instruction set {} differs from the baseline's", static_cast<int>(set));
  }
  return expected;
}

// Returns nothing if the decoder refuses `compressed`.
std::optional<std::string> decompress_text(std::string_view compressed, size_t text_size) {
  return run_with_every_instruction_set([&](char padding_byte) -> std::optional<std::string> {
    const std::vector<char> input = copy_with_padding(compressed, kPaddingBytes, padding_byte);
    std::vector<char> output(text_size + kPaddingBytes, padding_byte);
    const Status status =
        capture_failure([&] { decompress_rows({input.data(), compressed.size()}, {output.data(), text_size}); });
    if (status) return std::string(output.data(), text_size);
    WINTRAIL_CHECK(status.get_error().code == ErrorCode::kCorrupt, "unexpected failure: {}",
                   status.get_error().message);
    return std::nullopt;
  });
}

// Literals alternate with copies, which may overlap their source, so that a short input gives long and distant matches.
std::string consume_text(FuzzedDataProvider& input) {
  constexpr size_t kMaxTextBytes = 80 << 10;
  std::string text;
  while (input.remaining_bytes() > 0 && text.size() < kMaxTextBytes) {
    text += input.ConsumeBytesAsString(input.ConsumeIntegral<uint8_t>());
    if (text.empty()) continue;
    const auto distance = input.ConsumeIntegralInRange<size_t>(1, text.size());
    const size_t max_size = input.ConsumeIntegral<uint8_t>() == 1 ? UINT16_MAX : UINT8_MAX;
    for (auto size = input.ConsumeIntegralInRange<size_t>(0, max_size); size > 0; --size)
      text.push_back(text[text.size() - distance]);
  }
  return text;
}

// Returns the compressed text.
std::string check_row_round_trip(std::string_view text) {
  const std::string compressed = run_with_every_instruction_set([&](char padding_byte) {
    const std::vector<char> copy = copy_with_padding(text, 0, padding_byte);
    ByteBuffer output;
    compress_rows({copy.data(), text.size()}, output);
    return std::string(output.get_view());
  });
  WINTRAIL_CHECK(decompress_text(compressed, text.size()) == text, "compress_rows changed {} bytes", text.size());
  return compressed;
}

void check_word_round_trip(std::string_view text) {
  const std::string compressed = run_with_every_instruction_set([&](char padding_byte) {
    const std::vector<char> copy = copy_with_padding(text, kPaddingBytes, padding_byte);
    ByteBuffer output;
    compress_words({copy.data(), text.size()}, output);
    return std::string(output.get_view());
  });
  std::string decoded(text.size(), 0);
  const int size = LZ4_decompress_safe(compressed.data(), decoded.data(), compressed.size(), decoded.size());
  WINTRAIL_CHECK(size == std::ssize(text) && decoded == text, "compress_words changed {} bytes", text.size());
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  // No mutation of raw bytes would make a block's counts agree, so the decoder gets a valid block with edits.
  std::vector<std::pair<uint16_t, uint8_t>> edits(input.ConsumeIntegralInRange(1, 4));
  for (auto& [offset, byte] : edits) {
    offset = input.ConsumeIntegral<uint16_t>();
    byte = input.ConsumeIntegral<uint8_t>();
  }
  const std::string text = consume_text(input);
  check_word_round_trip(text);
  std::string compressed = check_row_round_trip(text);
  if (compressed.empty()) return 0;
  for (const auto& [offset, byte] : edits) compressed[offset % compressed.size()] = static_cast<char>(byte);
  decompress_text(compressed, text.size());
  return 0;
}

}  // namespace wintrail::columnar
