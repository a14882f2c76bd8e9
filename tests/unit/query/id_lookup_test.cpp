// The reads of an id lookup, on a modeled page cache.

#include <gtest/gtest.h>

#include <set>

#include "unit/query/test_shard.h"

namespace wintrail {
namespace {

// Requested pages arrive together, once a read waits for any page.
struct ModeledDisk {
  static constexpr uint64_t kPageBytes = 4096;
  using Page = std::pair<std::string, uint64_t>;

  // Returns true if the range is cached.
  bool request_range(const std::string& path, uint64_t offset, uint64_t byte_count) {
    bool is_cached = true;
    for (uint64_t index = offset / kPageBytes; index * kPageBytes < offset + byte_count; ++index) {
      if (cached_pages.contains({path, index})) continue;
      requested_pages.emplace(path, index);
      is_cached = false;
    }
    return is_cached;
  }

  std::set<Page> requested_pages;
  std::set<Page> cached_pages;
  uint64_t read_count = 0;
  uint64_t wait_count = 0;
};

class ModeledFile final : public ReadableFile {
 public:
  ModeledFile(ModeledDisk& disk, std::string path, std::unique_ptr<ReadableFile> file)
      : disk_(disk), path_(std::move(path)), file_(std::move(file)) {}

  uint64_t get_size() const override { return file_->get_size(); }
  void read_bytes(uint64_t offset, std::span<char> buffer) const override {
    if (read_cached_bytes(offset, buffer)) return;
    ++disk_.wait_count;
    disk_.cached_pages.merge(disk_.requested_pages);
    file_->read_bytes(offset, buffer);
  }
  bool read_cached_bytes(uint64_t offset, std::span<char> buffer) const override {
    ++disk_.read_count;
    if (!disk_.request_range(path_, offset, buffer.size())) return false;
    file_->read_bytes(offset, buffer);
    return true;
  }
  void prefetch_bytes(uint64_t offset, uint64_t byte_count) const override {
    disk_.request_range(path_, offset, byte_count);
  }

 private:
  ModeledDisk& disk_;
  std::string path_;
  std::unique_ptr<ReadableFile> file_;
};

class IdLookupTest : public testing::Test {
 protected:
  static constexpr uint64_t kFirstAbsentNumber = uint64_t{1} << 40;

  static std::string format_id(uint64_t number) {
    return fmt::format("a{:015x}", ((number + 1) * uint64_t{0x9e3779b97f4a7c15}) >> 4);
  }

  void insert_parts(size_t part_count, size_t row_count, bool merges) {
    for (size_t part = 0; part < part_count; ++part) {
      std::vector<TestRow> rows(row_count);
      for (TestRow& row : rows) {
        row = {static_cast<int64_t>(id_count), fmt::format("service-{}", id_count % 99)};
        for (int index = 0; index < 10; ++index) row.message += format_id(id_count++) + " ";
      }
      shard.insert_rows(std::move(rows));
      if (merges) shard.merge_parts(shard.get_part_count() - 1, shard.get_part_count());
    }
    shard.set_file_wrapper([this](const std::string& path, std::unique_ptr<ReadableFile> file) {
      return std::make_unique<ModeledFile>(disk, path, std::move(file));
    });
  }

  size_t count_lines(const std::string& filter) {
    return shard.run_scan(LogScan{.query = "{} " + filter, .limit = 100}).lines.size();
  }
  size_t look_up_id(uint64_t number) { return count_lines(fmt::format("|= `{}`", format_id(number))); }

  ModeledDisk disk;
  TestShard shard;
  uint64_t id_count = 0;
};

TEST_F(IdLookupTest, ColdPartsAreReadTogetherAndThenReadAhead) {
  constexpr size_t kPartCount = 6;
  insert_parts(kPartCount, 40'000, /*merges=*/true);
  disk = {};
  EXPECT_EQ(look_up_id(kFirstAbsentNumber), 0);
  // For the footers, and for the id pages.
  EXPECT_EQ(disk.wait_count, 2);
  EXPECT_LT(disk.cached_pages.size(), 8 * kPartCount);
  for (uint64_t index = 1; index < 100; ++index) EXPECT_EQ(look_up_id(kFirstAbsentNumber + index), 0);
  // Each part has about 170 pages of 4 KiB, so single pages would make nearly every lookup wait.
  EXPECT_LT(disk.wait_count, 60);
  disk.read_count = 0;
  EXPECT_EQ(look_up_id(kFirstAbsentNumber - 1), 0);
  EXPECT_EQ(disk.read_count, kPartCount);
}

TEST_F(IdLookupTest, SmallPartsNeedNoReadAfterTheFirstLookup) {
  insert_parts(40, 100, /*merges=*/false);
  EXPECT_EQ(look_up_id(kFirstAbsentNumber), 0);
  EXPECT_LE(disk.wait_count, 2);
  disk = {};
  for (uint64_t index = 1; index <= 100; ++index) EXPECT_EQ(look_up_id(kFirstAbsentNumber + index), 0);
  // One lookup in 25 passes a wrong granule.
  EXPECT_LT(disk.read_count, 50);
}

TEST_F(IdLookupTest, PendingPartsLoseNoLine) {
  insert_parts(2, 40'000, /*merges=*/true);
  insert_parts(100, 10, /*merges=*/false);
  for (uint64_t number = id_count; number > 0; number -= std::max<uint64_t>(100, (id_count - number) / 40 * 10)) {
    disk = {};
    const std::string id = format_id(number - 1);
    ASSERT_EQ(count_lines(fmt::format(R"(|~ `\b({}|{})\b`)", format_id(kFirstAbsentNumber), id)), 1) << number;
    disk = {};
    ASSERT_EQ(count_lines(fmt::format(R"(|= `{} {}`)", format_id(number - 2), id)), 1) << number;
    if (number < id_count / 4) break;
  }
}

}  // namespace
}  // namespace wintrail
