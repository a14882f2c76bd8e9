#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>
#include <set>
#include <thread>

#include "part/file/footer.h"
#include "part/file/row_origins.h"
#include "part/row_batch.h"
#include "support/string_file.h"
#include "unit/part/random_rows.h"

namespace wintrail::part_model {
namespace {

constexpr int64_t kSecondNs = 1'000'000'000;

std::string make_request_id(int64_t number) { return fmt::format("a1{:016x}", number * uint64_t{0x9e3779b97f4a7c15}); }

// One service, one row for each nanosecond.
Rows make_sequential_rows(int64_t first_number, int64_t count) {
  Rows rows;
  for (int64_t number = first_number; number < first_number + count; ++number) {
    rows.push_back(
        {number, "api", "info", fmt::format("request {} took {} ms", make_request_id(number), number % 977)});
  }
  return rows;
}

template <class Function>
std::optional<ErrorCode> capture_error_code(Function function) {
  const auto result = capture_failure(function);
  return result ? std::nullopt : std::optional(result.get_error().code);
}

std::vector<uint64_t> list_key_blocks(const BuiltPart& part, uint64_t min_block_index, int64_t min_insert_time_ns) {
  std::vector<uint64_t> indexes;
  for (const BlockKeys& block : read_batch_keys(*make_part_input(part.bytes), min_block_index, min_insert_time_ns)) {
    indexes.push_back(block.block_index);
  }
  return indexes;
}

TEST(RowBatch, ReturnsItsRowsAndIsReusable) {
  RowBatchBuilder builder;
  const Field fields[] = {{"a", "1", FieldType::kJson}, {"a", "1"}, {"", ""}};
  for (const size_t row_count : {3, 0, 20'000, 1}) {
    Rows expected;
    for (size_t index = 0; index < row_count; ++index) {
      const Row row{-static_cast<int64_t>(index), "api", "", "text", std::span(fields).subspan(index % 4)};
      builder.add_row(row);
      expected.push_back(copy_row(row, 0));
    }
    EXPECT_EQ(builder.get_row_count(), row_count);
    const uint64_t byte_count = builder.get_byte_count();
    const SharedBytes batch = builder.finish();
    if (row_count > 0) EXPECT_EQ(batch.size(), byte_count);
    Rows rows;
    visit_batch_rows(batch, [&](const Row& row) { rows.push_back(copy_row(row, 0)); });
    EXPECT_TRUE(rows == expected);
  }
}

TEST(RowBatch, PutsSharedFieldsBeforeThoseOfEachRow) {
  SeededRandom random(1);
  RowGenerator generator(random);
  RowBatchBuilder expected;
  RowBatchBuilder actual;
  SharedFields shared_fields;
  const auto list_fields = [](const OwnedRow& row) {
    std::vector<Field> fields;
    fields.reserve(row.fields.size());
    for (const OwnedField& field : row.fields) fields.push_back({field.path, field.value, field.type});
    return fields;
  };
  const auto decode_rows = [](const SharedBytes& batch) {
    Rows rows;
    visit_batch_rows(batch, [&](const Row& row) { rows.push_back(copy_row(row, 0)); });
    return rows;
  };
  for (const OwnedRow& stream : generator.draw_block(200)) {
    const std::vector<Field> leading_fields = list_fields(stream);
    shared_fields.encode_fields(leading_fields);
    for (const OwnedRow& entry : generator.draw_block(random.draw_index(8))) {
      std::vector<Field> fields = random.draw_bool(0.6) ? std::vector<Field>() : list_fields(entry);
      actual.add_row({entry.timestamp_ns, stream.service, entry.level, entry.message, fields}, shared_fields);
      fields.insert(fields.begin(), leading_fields.begin(), leading_fields.end());
      expected.add_row({entry.timestamp_ns, stream.service, entry.level, entry.message, fields});
      if (random.draw_bool(0.1)) ASSERT_TRUE(decode_rows(actual.finish()) == decode_rows(expected.finish()));
    }
  }
}

TEST(RowBatch, KeepsMoreServicesAndShapesThanItsHintsCanIndex) {
  Rows rows;
  for (int64_t index = 0; index < 140'000; ++index) {
    const std::string name = std::to_string(index / 2);
    rows.push_back({index, name, "info", "", {{fmt::format("{}{}id", name, kPathSeparator), "1"}}});
  }
  EXPECT_TRUE(OpenPart(build_block(rows, rows.size()).bytes).read_all_rows() == compute_expected_rows({&rows, 1}));
}

TEST(RowBatch, ReadsNoPageAfterOrBeforeItsTexts) {
  const size_t page_size = sysconf(_SC_PAGESIZE);
  auto* const pages = static_cast<char*>(mmap(nullptr, 3 * page_size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  ASSERT_EQ(mprotect(pages + page_size, page_size, PROT_READ | PROT_WRITE), 0);
  std::fill_n(pages + page_size, page_size, 'a');
  const std::string_view page(pages + page_size, page_size);
  RowBatchBuilder builder;
  Rows expected;
  for (size_t size = 0; size <= 70; ++size) {
    for (size_t gap = 0; gap <= 70; ++gap) {
      for (const std::string_view text : {page.substr(gap, size), page.substr(page_size - gap - size, size)}) {
        const Field field{text, text};
        const Row row{0, text, text, text, {&field, 1}};
        builder.add_row(row);
        expected.push_back(copy_row(row, 0));
      }
    }
  }
  munmap(pages, 3 * page_size);
  Rows rows;
  visit_batch_rows(builder.finish(), [&](const Row& row) { rows.push_back(copy_row(row, 0)); });
  EXPECT_TRUE(rows == expected);
}

TEST(RowBatch, IsRejectedWhenTruncated) {
  const SharedBytes batch = encode_batch(make_sequential_rows(0, 3));
  for (size_t size = 0; size < batch.size(); ++size) {
    const KeyedRows truncated{{}, SharedBytes(std::string(batch.get_view().substr(0, size)))};
    EXPECT_EQ(capture_error_code([&] { build_part({&truncated, 1}, 0); }), ErrorCode::kCorrupt) << size;
  }
}

TEST(Part, KeepsVeryLargeRows) {
  SeededRandom random(1);
  std::vector<Rows> blocks{make_sequential_rows(0, 100), make_sequential_rows(50, 100)};
  while (blocks[0][60].message.size() < (8 << 20)) blocks[0][60].message += draw_text(random, 100);
  blocks[1][20].fields = {{std::string(1 << 20, 'k'), std::string(5 << 20, 'a')}};
  blocks[1][21].service = std::string(1 << 20, 's');
  for (int key = 0; key < 200'000; ++key) blocks[1][22].fields.push_back({fmt::format("k{}", key), "1"});
  blocks[1][23].fields.assign(2'000'000, {"a", ""});
  const BuiltPart merged = merge_in_memory(std::vector{build_block(blocks[0]), build_block(blocks[1])});
  EXPECT_TRUE(OpenPart(merged.bytes).read_all_rows() == compute_expected_rows(blocks));
}

TEST(Part, DetectsEveryFlippedByteAndTruncation) {
  Rows rows = make_sequential_rows(0, 40);
  rows[3].fields = {{"host", "a"}, {"trace", "0123456789abcdef"}};
  const BuiltPart part = build_block(rows);
  const std::string_view token = "0123456789abcdef";
  const auto read_everything = [&](const std::string& bytes) {
    OpenPart open_part{SharedBytes(bytes)};
    open_part.read_all_rows();
    open_part.reader.load_time_histogram();
    open_part.reader.find_granules({.id_tokens = {&token, 1}});
    read_batch_keys(*make_part_input(SharedBytes(bytes)), 0, 0);
    read_row_origins(*make_part_input(SharedBytes(bytes)), rows.size());
  };
  for (size_t offset = 0; offset < part.bytes.size(); ++offset) {
    std::string bytes(part.bytes.get_view());
    bytes[offset] ^= static_cast<char>(1 << (offset % 8));
    EXPECT_EQ(capture_error_code([&] { read_everything(bytes); }), ErrorCode::kCorrupt) << offset;
    EXPECT_EQ(capture_error_code([&] { read_everything(bytes.substr(0, offset)); }), ErrorCode::kCorrupt) << offset;
  }
}

TEST(Merge, CopiesFullGranulesAndVerifiesThem) {
  std::vector parts{build_block(make_sequential_rows(0, 20'000)), build_block(make_sequential_rows(20'000, 20'000))};
  const BuiltPart merged = merge_in_memory(parts);
  const std::string_view source = parts[1].bytes.get_view().substr(0, 100'000);
  const size_t middle_offset = merged.bytes.get_view().find(source.substr(50'000, 1000));
  ASSERT_NE(middle_offset, std::string_view::npos);
  const std::string_view copy = merged.bytes.get_view().substr(middle_offset - 50'000, source.size());
  ASSERT_EQ(copy.size(), source.size());
  // Only the 8-byte checksums of a few dozen sections differ.
  EXPECT_LE(std::inner_product(source.begin(), source.end(), copy.begin(), 0, std::plus(), std::not_equal_to()),
            8 * 32);
  std::string bytes(parts[1].bytes.get_view());
  bytes[50'000] ^= 1;
  parts[1].bytes = SharedBytes(bytes);
  EXPECT_EQ(capture_error_code([&] { merge_in_memory(parts); }), ErrorCode::kCorrupt);
}

// Discards the bytes, and records the largest growth of the heap that it sees.
class HeapSamplingFile final : public WritableFile {
 public:
  void append_bytes(std::string_view) override { peak_bytes_ = std::max(peak_bytes_, measure_heap_bytes()); }
  void sync_data() override {}
  size_t get_peak_growth_mib() const { return (peak_bytes_ - initial_bytes_) >> 20; }

 private:
  static size_t measure_heap_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

  size_t initial_bytes_ = measure_heap_bytes();
  size_t peak_bytes_ = initial_bytes_;
};

TEST(Merge, NeedsBoundedMemoryWhenAllSourcesHaveAFullGranuleOpen) {
  Rows rows = make_sequential_rows(0, 400);
  for (OwnedRow& row : rows) {
    for (int field = 0; field < 60; ++field) {
      row.fields.push_back(
          {fmt::format("key{}", (row.timestamp_ns * 7 + field) % 1000), std::to_string(row.timestamp_ns)});
    }
  }
  const BuiltPart part = build_block(rows);
  std::vector<std::unique_ptr<PartInput>> files(128);
  for (auto& file : files) file = make_part_input(part.bytes);
  HeapSamplingFile output;
  EXPECT_EQ(merge_parts(files, output, std::atomic<bool>(false)).row_count, 128 * rows.size());
  EXPECT_LT(output.get_peak_growth_mib(), 140);
}

TEST(Part, IntactBytesOfAnotherPartAreCorrupt) {
  const BuiltPart expected = build_block(make_sequential_rows(0, 100), 100, 5);
  const BuiltPart other = build_block(make_sequential_rows(0, 100), 100, 6);
  const auto make_input = [&](const BuiltPart& actual) {
    return std::make_unique<PartInput>(expected.summary.salt,
                                       [&] { return std::make_unique<StringReadableFile>(actual.bytes); });
  };
  std::vector<std::unique_ptr<PartInput>> files;
  files.push_back(make_input(other));
  StringWritableFile output;
  EXPECT_EQ(capture_error_code([&] { merge_parts(files, output, std::atomic<bool>(false)); }), ErrorCode::kCorrupt);

  // With the footer and the index in the cache, only the granule's own checksums are left to notice.
  PartCache cache(1 << 20);
  PartReader(cache, PartId(1), make_input(expected)).find_granules({});
  const PartReader reader(cache, PartId(1), make_input(other));
  const std::vector<GranuleMatch> matches = reader.find_granules({});
  GranuleReader granule_reader;
  granule_reader.open_granule(reader, matches.at(0).granule);
  EXPECT_EQ(capture_error_code([&] { granule_reader.read_timestamps(); }), ErrorCode::kCorrupt);
}

TEST(Merge, StopsWhenCancelled) {
  std::vector<std::unique_ptr<PartInput>> files;
  files.push_back(make_part_input(build_block(make_sequential_rows(0, 10)).bytes));
  StringWritableFile output;
  EXPECT_EQ(capture_error_code([&] { merge_parts(files, output, std::atomic<bool>(true)); }), ErrorCode::kCancelled);
}

TEST(BatchKeys, AreSelectedByBlockOrByInsertTime) {
  std::vector<BuiltPart> parts;
  for (const int64_t insert_time_ns : {10, 50, 20, 30})
    parts.push_back(build_block(make_sequential_rows(0, 5), 2, insert_time_ns));
  const BuiltPart merged = merge_in_memory(parts);
  EXPECT_EQ(list_key_blocks(merged, 3, 40), (std::vector<uint64_t>{1, 3}));
  EXPECT_EQ(list_key_blocks(merged, 4, 51), std::vector<uint64_t>{});
  const std::vector<BlockKeys> blocks = read_batch_keys(*make_part_input(merged.bytes), 0, 0);
  ASSERT_EQ(blocks.size(), 4);
  EXPECT_EQ(blocks[2].insert_time_ns, 20);
  EXPECT_EQ(blocks[2].keys, (std::vector<BatchKey>{{20, 0, 0}, {20, 0, 1}, {20, 0, 2}}));
}

TEST(BatchKeys, LeaveAMergeOnlyOutsideBothWindows) {
  for (const auto& [interval_ns, expected_first_block] :
       {std::pair<int64_t, uint64_t>{10 * kSecondNs, 399}, {kSecondNs / 10, 0}, {kSecondNs * 36 / 38, 199}}) {
    std::vector<BuiltPart> parts;
    parts.reserve(4000);
    for (int64_t block = 0; block < 4000; ++block) {
      parts.push_back(build_block(make_sequential_rows(0, 1), 1, block * interval_ns));
    }
    const std::vector<uint64_t> blocks = list_key_blocks(merge_in_memory(parts), 0, 0);
    EXPECT_EQ(blocks.front(), expected_first_block);
    EXPECT_EQ(blocks.size(), 4000 - expected_first_block);
  }
}

TEST(IdIndex, SelectsFewGranules) {
  constexpr int64_t kBlockRows = 400'000;
  // 1,000 lookups, each with 1.2 million chances in 2^27 of a false positive.
  std::vector<BuiltPart> parts;
  parts.reserve(3);
  for (int64_t block = 0; block < 3; ++block) {
    parts.push_back(build_block(make_sequential_rows(block * kBlockRows, kBlockRows)));
  }
  const SharedBytes bytes = merge_in_memory(parts).bytes;
  const OpenPart part(bytes);
  size_t match_count = 0;
  for (int64_t number = 0; number < 3 * kBlockRows; number += 1200) {
    const std::string id = make_request_id(number);
    const auto matches = part.reader.find_granules({.id_tokens = find_id_tokens(id)});
    ASSERT_TRUE(std::ranges::any_of(matches, [&](const GranuleMatch& match) {
      return match.granule->min_timestamp_ns <= number && number <= match.granule->max_timestamp_ns;
    }));
    match_count += matches.size();
  }
  EXPECT_LT(match_count, 1025);
}

TEST(PartCache, StaysWithinItsCapacityUnderConcurrentReaders) {
  const BuiltPart part = build_block(make_sequential_rows(0, 100));
  PartCache cache(20'000);
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (uint64_t id = 0; id < 2000; ++id) {
        const PartReader reader(cache, PartId(id), make_part_input(part.bytes));
        EXPECT_EQ(reader.find_granules({"api"}).at(0).runs[0].row_count, 100);
        EXPECT_LE(cache.get_used_bytes(), 20'000);
      }
    });
  }
}

TEST(PartCache, AnswersWithoutOpeningTheFile) {
  const BuiltPart part = build_block(make_sequential_rows(0, 100));
  PartCache cache(1 << 20);
  int open_count = 0;
  const auto open_file = [&] { return ++open_count, std::make_unique<StringReadableFile>(part.bytes); };
  for (int query = 0; query < 2; ++query)
    EXPECT_EQ(PartReader(cache, PartId(1), std::make_unique<PartInput>(part.summary.salt, open_file))
                  .find_granules({})
                  .size(),
              1);
  EXPECT_EQ(open_count, 1);
}

// A template, dictionary entry, key, level or index entry that outlived its row would change the size.
TEST(PartMerge, SizeDoesNotDependOnTheContentsOfOmittedRows) {
  for (const size_t merge_count : {0, 1}) {
    std::set<uint64_t> byte_counts;
    for (uint64_t seed = 0; seed < 6; ++seed) {
      SeededRandom random(seed);
      const auto draw_word = [&] {
        std::string word(random.draw_integer(1, 30), ' ');
        for (char& letter : word) letter = static_cast<char>('g' + random.draw_index(20));
        return word;
      };
      Rows rows = make_sequential_rows(0, 900);
      for (size_t index = 0; index < rows.size(); ++index) {
        OwnedRow& row = rows[index];
        row.fields = {{"pod", fmt::format("pod-{}", index % 7)}};
        if (index % 3 == 0) row.message = fmt::format(R"({{"user":"name{}","status":"ok"}})", index % 5);
        if (index % 3 == 1) row.message += "\n" + std::string(600, 'x') + "\n  at a frame that repeats";
        if (index % 100 != 50) continue;
        row.level = draw_word();
        row.message = std::array{fmt::format("{} {}", draw_word(), make_request_id(random.draw_index(1000))),
                                 fmt::format(R"({{"{}":"{}","status":"ok"}})", draw_word(), draw_word()),
                                 fmt::format("{}\n{:y<600}\n{}", draw_word(), draw_word(), draw_word())}[index % 3];
        row.fields = {
            {"pod", draw_word()}, {draw_word(), draw_word()}, {"trace_id", fmt::format("{:016x}", random.draw_bits())}};
      }
      BuiltPart part = build_block(rows);
      if (merge_count > 0) part = merge_in_memory({&part, 1});
      const auto mask = std::make_shared<RowMask>();
      OpenPart open_part(part.bytes);
      open_part.visit_granules({}, [&](const GranuleMatch& match) {
        for (uint32_t row = 0; const int64_t timestamp_ns : open_part.granule_reader.read_timestamps()) {
          if (timestamp_ns % 100 == 50) mask->add_rows(match.granule->index, {&row, 1});
          ++row;
        }
      });
      ASSERT_EQ(mask->row_count, 9);
      byte_counts.insert(merge_in_memory({&part, 1}, {.omitted_rows = {mask}}).summary.byte_count);
    }
    EXPECT_EQ(byte_counts.size(), 1) << testing::PrintToString(byte_counts);
  }
}

}  // namespace
}  // namespace wintrail::part_model
