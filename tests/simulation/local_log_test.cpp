// How a local log tells a torn append from damage.
#include "replica/log/local_log.h"

#include <gtest/gtest.h>

#include "common/encoding.h"
#include "common/record.h"
#include "support/memory_file_system.h"

namespace wintrail {
namespace {

const LogFileHeader kHeader{.checkpoint = {Epoch(1)}};

TEST(LocalLog, PowerCutDuringAnAppendOfSeveralEntriesIsNoDamage) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    MemoryFileSystem disk(seed);
    disk.create_directories("/data");
    {
      LocalLog log(disk, "/data", {});
      log.rewrite_file(kHeader);
      log.append_entries({"synced"});
      disk.halt_after(1);
      ASSERT_FALSE(capture_failure([&] { log.append_entries(std::vector(20, std::string(100, 'x'))); }));
    }
    disk.cut_power();
    const LogFileContents contents = LocalLog(disk, "/data", {}).read_file();
    ASSERT_EQ(contents.entries.at(0), "synced");
    ASSERT_FALSE(contents.is_damaged) << "seed " << seed;
  }
}

TEST(LocalLog, FlippedBitBeforeTheLastAppendIsDamage) {
  MemoryFileSystem disk;
  disk.create_directories("/data");
  LocalLog log(disk, "/data", {});
  log.rewrite_file(kHeader);
  const size_t start_offset = disk.find_contents("/data/log")->size();
  log.append_entries({"first", "second"});
  const size_t end_offset = disk.find_contents("/data/log")->size();
  log.append_entries({"third"});
  for (size_t offset = start_offset; offset < end_offset; ++offset) {
    std::string bytes(*disk.find_contents("/data/log"));
    bytes[offset] ^= 1;
    EXPECT_TRUE(parse_log_file(bytes).is_damaged) << "offset " << offset;
  }
}

TEST(LocalLog, AnyRecordAfterABadOneIsDamageInAFileOfAnEarlierRelease) {
  std::string bytes;
  append_record(bytes, '\1' + encode_value(kHeader));
  append_record(bytes, "first");
  bytes.back() ^= 1;
  append_record(bytes, "second");
  EXPECT_TRUE(parse_log_file(bytes).is_damaged);
}

// They decode every record after the header, and skip an entry that does not follow the head.
TEST(LocalLog, EarlierReleasesSkipTheMarkerOfAnAppend) {
  MemoryFileSystem disk;
  disk.create_directories("/data");
  LocalLog log(disk, "/data", {});
  log.rewrite_file(kHeader);
  log.append_entries({"first"});
  std::string_view bytes = *disk.find_contents("/data/log");
  consume_record(bytes);
  EXPECT_EQ(decode_entry(std::string(*consume_record(bytes))).entry.previous, ChainPoint());
}

}  // namespace
}  // namespace wintrail
