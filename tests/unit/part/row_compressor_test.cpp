#include "part/codec/row_compressor.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <lz4.h>
#include <sys/mman.h>

#include <set>

#include "common/result.h"
#include "part/codec/simd.h"
#include "part/codec/word_compressor.h"
#include "part/part.h"
#include "part/reader.h"
#include "part/row_batch.h"
#include "support/string_file.h"
#include "unit/part/random_rows.h"

namespace wintrail::columnar {
namespace {

using part_model::draw_text;

// Copies texts to the end of a mapping, so that a read past them faults.
class GuardedBuffer {
 public:
  GuardedBuffer() { mprotect(start_ + kCapacity, kGuardBytes, PROT_NONE); }
  ~GuardedBuffer() { munmap(start_, kCapacity + kGuardBytes); }

  std::string_view store_text(std::string_view text) {
    char* const copy = start_ + kCapacity - text.size();
    return {copy, std::ranges::copy(text, copy).out};
  }

 private:
  static constexpr size_t kCapacity = 4 << 20;
  static constexpr size_t kGuardBytes = 64 << 10;

  char* start_ = static_cast<char*>(
      mmap(nullptr, kCapacity + kGuardBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
};

std::string draw_bytes(SeededRandom& random, size_t size, std::string_view alphabet) {
  std::string bytes(size, 0);
  for (char& byte : bytes)
    byte = alphabet.empty() ? static_cast<char>(random.draw_bits()) : alphabet[random.draw_index(alphabet.size())];
  return bytes;
}

// Has phrases, ids, periodic runs, tables, random bytes and copies of earlier text.
std::string draw_mixed_text(SeededRandom& random, size_t size) {
  std::vector<std::string> phrases(random.draw_element<size_t>({1, 20, 300}));
  for (std::string& phrase : phrases) phrase = draw_text(random, random.draw_element<size_t>({2, 40})) + " ";
  std::string text;
  while (text.size() < size) {
    const size_t length = random.draw_index(random.draw_element<size_t>({40, 400, 3000}));
    const size_t kind = random.draw_index(16);
    if (kind == 0) {
      text += draw_bytes(random, length, random.draw_element<std::string_view>({"", "0123456789abcdef", "\x80\x81"}));
    } else if (kind == 1) {
      const std::string period = draw_bytes(random, 1 + random.draw_index(70), "xyz ");
      for (const size_t end = text.size() + length; text.size() < end;) text += period;
    } else if (kind == 2) {
      for (size_t entry = 0; entry < length / 20; ++entry) text += draw_bytes(random, 3, "") + std::string(17, 0);
    } else if (kind == 3) {
      text += text.substr(random.draw_index(text.size() + 1), length);
    } else {
      text += random.draw_element(phrases);
    }
  }
  text.resize(size);
  return text;
}

std::string compress_text(std::string_view text) {
  ByteBuffer compressed;
  compress_rows(text, compressed);
  return std::string(compressed.get_view());
}

Result<std::string> decompress_text(std::string_view compressed, size_t size, char initial_byte = 0) {
  ByteBuffer input;
  input.append(compressed);
  const ByteBuffer output(size, initial_byte);
  return capture_failure([&] { return decompress_rows(input.get_view(), output), std::string(output.get_view()); });
}

TEST(RowCompressor, RestoresUnpaddedTextAndWritesTheSameBytesWithEveryInstructionSet) {
  const InstructionSet best = selected_instruction_set;
  const absl::Cleanup restore_instruction_set = [best] { selected_instruction_set = best; };
  SeededRandom random(1);
  GuardedBuffer buffer;
  for (int iteration = 0; iteration < 1500; ++iteration) {
    const size_t size = iteration % 500 == 0 ? 1'100'000 : random.draw_index(random.draw_element<size_t>({300, 9000}));
    const std::string_view text = buffer.store_text(draw_mixed_text(random, size));
    const std::string expected = compress_text(text);
    for (const InstructionSet set : {InstructionSet::kBaseline, InstructionSet::kAvx2, InstructionSet::kAvx512}) {
      selected_instruction_set = std::min(set, best);
      ASSERT_TRUE(compress_text(text) == expected) << "iteration " << iteration;
      ASSERT_TRUE(*decompress_text(expected, size) == text) << "iteration " << iteration;
    }
  }
}

TEST(WordCompressor, WritesValidBlocksThatDependOnNeitherThePaddingNorTheInstructionSet) {
  const InstructionSet best = selected_instruction_set;
  const absl::Cleanup restore_instruction_set = [best] { selected_instruction_set = best; };
  SeededRandom random(6);
  GuardedBuffer buffer;
  for (int iteration = 0; iteration < 3000; ++iteration) {
    const size_t size = iteration % 1000 == 0 ? 300'000 : random.draw_index(random.draw_element<size_t>({300, 9000}));
    std::string padded = draw_mixed_text(random, size + kPaddingBytes);
    std::set<std::string> results;
    for (const InstructionSet set : {InstructionSet::kBaseline, InstructionSet::kAvx2, InstructionSet::kAvx512}) {
      selected_instruction_set = std::min(set, best);
      ByteBuffer compressed;
      compress_words(buffer.store_text(padded).substr(0, size), compressed);
      results.emplace(compressed.get_view());
      padded.replace(size, kPaddingBytes, draw_bytes(random, kPaddingBytes, random.draw_bool(0.5) ? "" : "x"));
    }
    ASSERT_EQ(results.size(), 1) << "iteration " << iteration;
    std::string decoded(size, 0);
    ASSERT_EQ(LZ4_decompress_safe(results.begin()->data(), decoded.data(), results.begin()->size(), size), size);
    ASSERT_TRUE(padded.starts_with(decoded)) << "iteration " << iteration;
  }
}

TEST(RowCompressor, RefusesDamagedBlocksOrWritesEveryByteOfTheOutput) {
  SeededRandom random(2);
  int refusal_count = 0;
  for (int iteration = 0; iteration < 5000; ++iteration) {
    const size_t size = 1 + random.draw_index(2000);
    std::string compressed = compress_text(draw_mixed_text(random, size));
    ASSERT_FALSE(decompress_text(compressed.substr(0, random.draw_index(compressed.size())), size));
    ASSERT_FALSE(decompress_text(compressed, size - 1));
    ASSERT_FALSE(decompress_text(compressed, size + 1));
    compressed[random.draw_index(compressed.size())] = static_cast<char>(random.draw_bits());
    if (const Result<std::string> text = decompress_text(compressed, size, 'x')) {
      ASSERT_TRUE(*text == *decompress_text(compressed, size, 'y')) << "iteration " << iteration;
    } else {
      ASSERT_EQ(text.get_error().code, ErrorCode::kCorrupt);
      ++refusal_count;
    }
  }
  EXPECT_GT(refusal_count, 500);
}

TEST(RowCompressor, ShrinksRepetitionsOfAnyPeriodAndScript) {
  SeededRandom random(3);
  std::vector<std::string> periods = {"a", "=", "ab ", std::string(1, 0),
                                      "日本語のログには空白がありません。接続に失敗しました"};
  for (size_t size = 1; size < 300; size += 7) periods.push_back(draw_bytes(random, size, "klmnopqrstuvw "));
  for (const std::string& period : periods) {
    std::string text;
    while (text.size() < 50'000) text += period;
    EXPECT_LT(compress_text(text).size(), text.size() / 6) << period;
  }
}

TEST(RowCompressor, WritesNoMoreThanLz4ForARowBatch) {
  SeededRandom random(4);
  RowBatchBuilder builder;
  for (int64_t row = 0; row < 2000; ++row) {
    const std::string service = fmt::format("checkout-{}", random.draw_index(30));
    const std::string host = fmt::format("{}-{:05x}", service, 7919 * random.draw_index(5));
    const std::string trace_id = draw_bytes(random, 32, "0123456789abcdef");
    const std::string message =
        fmt::format("{} /orders/{} answered with status {} after {} ms", random.draw_element({"GET", "POST"}),
                    random.draw_index(100'000), random.draw_element({200, 404}), random.draw_index(900));
    const std::array fields = {Field{"host", host, FieldType::kString}, Field{"trace", trace_id, FieldType::kString}};
    builder.add_row({1'800'000'000'000'000'000 + (row * 31'000), service, "info", message, fields});
  }
  const SharedBytes batch = builder.finish();
  std::string output(LZ4_compressBound(batch.size()), 0);
  EXPECT_LE(compress_text(batch.get_view()).size(),
            LZ4_compress_default(batch.data(), output.data(), batch.size(), output.size()));
}

TEST(RowCompressor, ShrinksTheRecordsOfAnInsertedPartOnlyIfItMayBeUsed) {
  SeededRandom random(5);
  RowBatchBuilder builder;
  std::vector<std::string> digests;
  for (int64_t row = 0; row < 400; ++row) {
    const std::string& digest = digests.emplace_back(draw_bytes(random, 64, "0123456789abcdef"));
    const std::array fields = {Field{"image", "registry.example/shop/checkout", FieldType::kString},
                               Field{"digest", digest, FieldType::kString}};
    builder.add_row({row, "checkout", "info", "pulled", fields});
  }
  const KeyedRows batch{.rows = builder.finish()};
  const BuiltPart previous = build_part({&batch, 1}, 0);
  const BuiltPart current = build_part({&batch, 1}, 0, std::nullopt, /*may_use_row_codec=*/true);
  // LZ4 does not pack the digits.
  EXPECT_LT(current.bytes.size(), previous.bytes.size() - (16 * digests.size()));

  PartCache cache(1 << 20);
  const PartReader reader(cache, PartId(1), make_part_input(current.bytes));
  const std::vector<GranuleMatch> matches = reader.find_granules({});
  ASSERT_EQ(matches.size(), 1);
  GranuleReader granule;
  granule.open_granule(reader, matches[0].granule);
  for (uint32_t row = 0; row < digests.size(); ++row) EXPECT_EQ(granule.read_row(row).fields[1].value, digests[row]);
}

}  // namespace
}  // namespace wintrail::columnar
