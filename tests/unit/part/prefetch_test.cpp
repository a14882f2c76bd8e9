#include <gtest/gtest.h>

#include <set>

#include "support/part_model.h"
#include "support/seeded_random.h"
#include "support/string_file.h"

namespace wintrail::part_model {
namespace {

constexpr uint64_t kPageBytes = 4096;

// A page cache that starts empty.
struct PageCache {
  // Returns true if every page of the range was cached.
  bool load_pages(uint64_t offset, uint64_t byte_count) {
    const size_t old_count = pages.size();
    for (uint64_t page = offset / kPageBytes; page * kPageBytes < offset + byte_count; ++page) pages.insert(page);
    return pages.size() == old_count;
  }

  std::set<uint64_t> pages;
  uint64_t miss_count = 0;
  uint64_t prefetch_count = 0;
};

class CachedFile final : public ReadableFile {
 public:
  CachedFile(const SharedBytes& bytes, PageCache& cache) : file_(bytes), cache_(cache) {}

  uint64_t get_size() const override { return file_.get_size(); }
  void read_bytes(uint64_t offset, std::span<char> buffer) const override { read_cached_bytes(offset, buffer); }
  bool read_cached_bytes(uint64_t offset, std::span<char> buffer) const override {
    file_.read_bytes(offset, buffer);
    const bool is_cached = cache_.load_pages(offset, buffer.size());
    cache_.miss_count += is_cached ? 0 : 1;
    return is_cached;
  }
  void prefetch_bytes(uint64_t offset, uint64_t byte_count) const override {
    cache_.load_pages(offset, byte_count);
    ++cache_.prefetch_count;
  }

 private:
  StringReadableFile file_;
  PageCache& cache_;
};

class PrefetchTest : public testing::Test {
 protected:
  static constexpr size_t kMinGranuleCount = 50;

  // Incompressible messages make the granules much larger than the column that is read.
  static BuiltPart build_large_part() {
    SeededRandom random(1);
    Rows rows(30'000);
    for (int64_t time_ns = 0; OwnedRow & row : rows) {
      row = {++time_ns, "api", "info", std::string(2000, ' '), {{"host", random.draw_bool(0.5) ? "a" : "b"}}};
      for (char& byte : std::span(row.message).first(200)) byte = static_cast<char>('g' + random.draw_index(20));
    }
    return build_block(rows);
  }

  void read_hosts(const GranuleMatch& match) {
    reader_.open_granule(part_, match.granule);
    EXPECT_EQ(
        reader_.read_column(reader_.find_columns(ColumnSource::kFields, compute_name_code("host"))[0])->values.size(),
        3);
  }

  const SharedBytes bytes_ = build_large_part().bytes;
  PageCache pages_;
  PartCache cache_{1 << 20};
  const PartReader part_{cache_, PartId(1),
                         std::make_unique<PartInput>(read_part_salt(StringReadableFile(bytes_)),
                                                     [this] { return std::make_unique<CachedFile>(bytes_, pages_); })};
  const std::vector<GranuleMatch> matches_ = part_.find_granules({});
  GranuleReader reader_;
};

TEST_F(PrefetchTest, ScansPrefetchOnlyTheirSections) {
  ASSERT_GE(matches_.size(), kMinGranuleCount);
  for (const bool is_forward : {true, false}) {
    pages_ = {};
    for (size_t index = 0; index < matches_.size(); ++index)
      read_hosts(matches_[is_forward ? index : matches_.size() - 1 - index]);
    EXPECT_LE(pages_.miss_count, matches_.size() / 4);
    EXPECT_LE(pages_.pages.size() * kPageBytes, bytes_.size() / 4);
  }
  pages_.prefetch_count = 0;
  for (const GranuleMatch& match : matches_) read_hosts(match);
  EXPECT_EQ(pages_.prefetch_count, 0);
}

TEST_F(PrefetchTest, ScatteredReadsPrefetchNothing) {
  for (size_t index = 0; index < matches_.size(); index += 7) read_hosts(matches_[index]);
  EXPECT_GE(pages_.miss_count, kMinGranuleCount / 7);
  EXPECT_EQ(pages_.prefetch_count, 0);
}

}  // namespace
}  // namespace wintrail::part_model
