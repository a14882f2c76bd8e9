#include <gmock/gmock.h>

#include <thread>

#include "part/service_alias.h"
#include "support/part_model.h"
#include "support/test_tier.h"
#include "support/version_one_parts.h"
#include "tier/remote_read_scope.h"

namespace wintrail::part_model {
namespace {

constexpr PartId kId(7);
constexpr int64_t kFutureTimeNs = 1'000'000'000'000'000;

std::string make_id(uint64_t index) { return fmt::format("id0{:016x}", index * 0x9e3779b97f4a7c15); }

// Row R has the ids from R * `ids_per_row` on.
BuiltPart make_part(uint64_t row_count, uint64_t ids_per_row, Rows rows = {}) {
  for (uint64_t row = 0; row < row_count; ++row) {
    std::string message;
    for (uint64_t index = 0; index < ids_per_row; ++index) message += make_id((row * ids_per_row) + index) + " ";
    rows.push_back({static_cast<int64_t>(row), "service", "info", message});
  }
  return merge_in_memory(std::vector{build_block(rows)});
}

class RemotePartTest : public testing::Test {
 protected:
  void upload_part(BuiltPart built, const StubOptions& options = {}) {
    part_ = std::move(built);
    plan_ = tier_.upload_part(kId, *make_part_input(part_.bytes), part_.summary, options);
  }
  std::unique_ptr<PartInput> make_input() const { return tier_.make_input(kId, part_.summary.salt, plan_); }
  std::string& get_object() { return tier_.bucket.objects.at(plan_.object.address.name).bytes; }

  Result<std::string> read_file(uint64_t offset, uint64_t byte_count) const {
    const RemoteReadScope scope;
    return capture_failure([&] { return std::string(make_input()->read_range(offset, byte_count).get_view()); });
  }
  Result<std::string> read_file() const { return read_file(0, part_.bytes.size()); }

  // Decodes every matching granule.
  Result<size_t> count_granules(const GranuleFilter& filter, bool reads_rows = true) const {
    return capture_failure([&] {
      PartCache cache(1 << 20);
      const PartReader reader(cache, kId, make_input());
      GranuleReader granule_reader;
      const std::vector<GranuleMatch> matches = reader.find_granules(filter);
      for (const GranuleMatch& match : matches) {
        granule_reader.open_granule(reader, match.granule);
        if (reads_rows) granule_reader.read_row(0);
      }
      return matches.size();
    });
  }

  TestTier tier_{/*cache_bytes=*/8 << 20};
  BuiltPart part_;
  ObjectPlan plan_;
};

TEST_F(RemotePartTest, EveryRangeHasTheBytesOfThePart) {
  upload_part(make_part(30'000, 10));
  EXPECT_EQ(compute_checksum(get_object()), plan_.object.checksum);
  EXPECT_TRUE(get_object().starts_with(part_.bytes.get_view()) && get_object().ends_with(plan_.stub.get_view()));
  SeededRandom random(1);
  for (int index = 0; index < 300; ++index) {
    const uint64_t offset = random.draw_index(part_.bytes.size());
    const uint64_t byte_count = random.draw_index(part_.bytes.size() - offset + 1) >> random.draw_index(20);
    ASSERT_TRUE(*read_file(offset, byte_count) == part_.bytes.get_view().substr(offset, byte_count)) << offset;
  }
  EXPECT_EQ(read_file(part_.bytes.size(), 1).get_error().code, ErrorCode::kCorrupt);
}

TEST_F(RemotePartTest, PartOfFormatVersionOneIsReadWhole) {
  const SharedBytes bytes = decode_base64(kVersionOnePart);
  upload_part({{.checksum = compute_checksum(bytes.get_view()),
                .byte_count = bytes.size(),
                .salt = read_part_salt(StringReadableFile(bytes))},
               bytes});
  EXPECT_TRUE(*read_file() == bytes.get_view());
}

TEST_F(RemotePartTest, DamagedPartIsNotUploaded) {
  BuiltPart part = make_part(100, 1);
  std::string bytes(part.bytes.get_view());
  bytes[10] ^= 1;
  part.bytes = SharedBytes(bytes);
  EXPECT_EQ(capture_failure([&] { upload_part(part); }).get_error().code, ErrorCode::kCorrupt);
  EXPECT_EQ(tier_.bucket.objects.size(), 1);
}

TEST_F(RemotePartTest, IdLookupTakesOneRequestForAllSegments) {
  constexpr uint64_t kIdsPerRow = 100;
  constexpr uint64_t kRowCount = 55'000;
  upload_part(make_part(kRowCount, kIdsPerRow));
  ASSERT_GT(plan_.object.byte_count, part_.bytes.size() + plan_.stub.size()) << "the object has no id table";
  EXPECT_LT(plan_.stub.size(), part_.bytes.size() / 200);
  OpenPart local(part_.bytes);
  const auto check_lookups = [&](uint64_t first_index, uint64_t max_request_count) {
    for (uint64_t index = first_index; index < kRowCount * kIdsPerRow; index += 100'003) {
      const std::string id = make_id(index);
      const RemoteReadScope scope;
      const uint64_t read_count = tier_.bucket.read_count;
      EXPECT_EQ(*count_granules({.id_tokens = find_id_tokens(id)}, /*reads_rows=*/false),
                local.reader.find_granules({.id_tokens = find_id_tokens(id)}).size());
      EXPECT_LE(tier_.bucket.read_count - read_count, max_request_count);
    }
  };
  check_lookups(0, 1);
  // The part's file from a backup repairs a lost object, although it has no id table.
  get_object().resize(part_.bytes.size());
  check_lookups(1, UINT64_MAX);
}

TEST_F(RemotePartTest, ScanReadsAheadAndEachByteOnce) {
  upload_part(make_part(300'000, 2));
  const RemoteReadScope scope;
  const size_t granule_count = *count_granules({});
  EXPECT_LT(tier_.bucket.read_count, granule_count / 3);
  EXPECT_LE(tier_.bucket.read_byte_count, part_.bytes.size());
}

TEST_F(RemotePartTest, IndexAliasRowsAndFutureRowsNeedNoRequest) {
  const std::string id = make_id(1U << 30);
  const std::string alias_key = make_alias_key("", "alias", "service");
  upload_part(make_part(30'000, 1, {{kFutureTimeNs, "service", "info", id}, {kAliasTimestampNs, alias_key}}),
              {.keeps_batch_keys = true, .future_time_ns = kFutureTimeNs});
  EXPECT_GT(*count_granules({}, /*reads_rows=*/false), 2);
  EXPECT_EQ(*count_granules({.service = alias_key}), 1);
  EXPECT_EQ(*count_granules({.min_timestamp_ns = kFutureTimeNs, .id_tokens = find_id_tokens(id)}), 1);
  EXPECT_EQ(read_batch_keys(*make_input(), 0, 0).size(), 1);
  EXPECT_EQ(count_granules({}).get_error().code, ErrorCode::kNeedsRemoteRead);
  EXPECT_EQ(tier_.bucket.read_count, 0);
}

TEST_F(RemotePartTest, TooManyFutureRowsStayInTheObject) {
  upload_part(make_part(30'000, 1), {.future_time_ns = 0, .max_future_bytes = 1000});
  EXPECT_EQ(plan_.object.local_time_ns, INT64_MAX);
  EXPECT_LT(plan_.stub.size(), 2000);
}

TEST_F(RemotePartTest, DamageInTransitIsRetriedAndNeverCached) {
  upload_part(make_part(1000, 1));
  tier_.bucket.faults.damaged_read_probability = 1;
  EXPECT_EQ(read_file().get_error().code, ErrorCode::kObjectUnavailable);
  tier_.bucket.faults = {};
  tier_.clock.run_for(1s);
  EXPECT_TRUE(*read_file() == part_.bytes.get_view());
}

TEST_F(RemotePartTest, DamagedOrMissingObjectIsLostOnlyBesideTheMarker) {
  upload_part(make_part(1000, 1));
  get_object()[5] ^= 1;
  EXPECT_EQ(read_file().get_error().code, ErrorCode::kObjectLost);
  tier_.bucket.objects.erase(plan_.object.address.name);
  EXPECT_EQ(read_file().get_error().code, ErrorCode::kObjectLost);
  tier_.bucket.objects.clear();
  EXPECT_EQ(read_file().get_error().code, ErrorCode::kObjectUnavailable);
}

TEST_F(RemotePartTest, NoFlippedBitOfTheStubBlamesTheObjectOrYieldsOtherRows) {
  upload_part(make_part(10'000, 1));
  const std::string stub(plan_.stub.get_view());
  for (size_t index = 0; index < stub.size(); ++index) {
    std::string damaged = stub;
    damaged[index] ^= 4;
    plan_.stub = SharedBytes(damaged);
    const RemoteReadScope scope;
    const auto rows = capture_failure([&] {
      PartCache cache(0);
      // Another id each time, so that the extents are fetched and verified again.
      const PartReader reader(cache, kId, tier_.make_input(PartId(100 + index), part_.summary.salt, plan_));
      GranuleReader granule_reader;
      granule_reader.open_granule(reader, reader.find_granules({}).at(0).granule);
      return std::string(granule_reader.read_message(1));
    });
    ASSERT_TRUE(rows ? *rows == make_id(1) + " " : rows.get_error().code == ErrorCode::kCorrupt) << index;
  }
}

TEST_F(RemotePartTest, AfterAFailedReadOthersFailWithoutARequestUntilATestSucceeds) {
  upload_part(make_part(1000, 1));
  tier_.bucket.faults.refusal_probability = 1;
  EXPECT_THAT(read_file().get_error().message, testing::HasSubstr("the object storage at simulated is unavailable"));
  const uint64_t read_count = tier_.bucket.read_count;
  EXPECT_EQ(read_file().get_error().code, ErrorCode::kObjectUnavailable);
  EXPECT_EQ(tier_.bucket.read_count, read_count);
  tier_.clock.run_for(1s);
  EXPECT_FALSE(read_file());
  EXPECT_EQ(tier_.bucket.read_count, read_count + 1);
  tier_.bucket.faults = {};
  tier_.clock.run_for(1s);
  EXPECT_TRUE(read_file());
}

TEST(ExtentCache, ThreadsShareFetchesAndSurviveTheirFailures) {
  constexpr size_t kExtentCount = 500;
  ExtentCache cache(1 << 20);
  std::atomic<size_t> request_count = 0;
  std::atomic<size_t> fetched_count = 0;
  const auto fetch = [&](ExtentCache::IndexRange range) {
    std::this_thread::yield();
    if (++request_count % 3 == 0) throw_failure(ErrorCode::kObjectUnavailable, "the request was dropped");
    std::vector<SharedBytes> extents;
    for (size_t index = range.first; index < range.end; ++index) extents.emplace_back(std::to_string(index));
    fetched_count += extents.size();
    return extents;
  };
  const auto scan_extents = [&](bool is_forward) {
    for (size_t count = 0; count < kExtentCount;) {
      const size_t index = is_forward ? count : kExtentCount - 1 - count;
      const auto bytes =
          capture_failure([&] { return cache.load_extent(kId, {index, index + 1}, {0, kExtentCount}, fetch); });
      EXPECT_TRUE(!bytes || bytes->get_view() == std::to_string(index));
      if (bytes) ++count;
    }
  };
  {
    std::vector<std::jthread> threads(8);
    for (size_t index = 0; index < threads.size(); ++index) threads[index] = std::jthread(scan_extents, index % 2 == 0);
  }
  EXPECT_EQ(fetched_count, kExtentCount);
}

}  // namespace
}  // namespace wintrail::part_model
