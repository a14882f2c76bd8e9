#include "disk/posix_file_system.h"

#include <random>

#include "support/loopback_support.h"

namespace wintrail {
namespace {

class PosixFileSystemTest : public testing::Test {
 protected:
  TemporaryDirectory directory;
  std::unique_ptr<FileSystem> files = make_posix_file_system();
  std::string path = directory.get_path() + "/file";
};

TEST_F(PosixFileSystemTest, RandomAppendsAndSyncsKeepTheExactContents) {
  const std::string source = make_random_bytes(size_t{5} << 20);
  for (const WriteMode mode : {WriteMode::kBulk, WriteMode::kSmallAppends}) {
    std::mt19937_64 engine(7);
    auto file = files->create_file(path, mode);
    std::string expected;
    for (int step = 0; step < 120; ++step) {
      const size_t size = engine() % 4 == 0 ? 4096 * (engine() % 3) : engine() % (size_t{2} << (engine() % 22));
      const std::string_view bytes = std::string_view(source).substr(engine() % 1000, size);
      file->append_bytes(bytes);
      expected += bytes;
      if (engine() % 3 != 0) continue;
      file->sync_data();
      ASSERT_TRUE(read_whole_file(*files, path) == expected) << "step " << step;
    }
  }
}

// Such appends bypass the buffer, unless it holds earlier bytes or the file ends within a block.
TEST_F(PosixFileSystemTest, AppendsFromAlignedMemoryKeepTheExactContents) {
  const std::string buffer = make_random_bytes(size_t{4} << 20);
  const std::string_view source =
      std::string_view(buffer).substr((0 - reinterpret_cast<uintptr_t>(buffer.data())) % 4096);
  auto file = files->create_file(path, WriteMode::kBulk);
  std::string expected;
  for (const size_t size : {1 << 20, 3 << 20, 4096, 1 << 20, 0, (1 << 20) + 100, 1 << 20, 0, 1 << 20, 0}) {
    file->append_bytes(source.substr(0, size));
    expected += source.substr(0, size);
    if (size > 0) continue;
    file->sync_data();
    ASSERT_TRUE(read_whole_file(*files, path) == expected) << expected.size();
  }
}

TEST_F(PosixFileSystemTest, BulkReadsReturnTheBytesOfAnyRangeAndFailPastTheEnd) {
  std::mt19937_64 engine(7);
  for (const size_t file_size : {size_t{100}, size_t{1} << 20, (size_t{3} << 20) + 5}) {
    const std::string contents = make_random_bytes(file_size);
    replace_file(*files, directory.get_path(), "file", contents);
    const auto file = files->open_bulk_file(path);
    ASSERT_EQ(file->get_size(), file_size);
    for (int step = 0; step < 100; ++step) {
      const size_t size = std::min<size_t>(engine() % (size_t{2} << (engine() % 22)), file_size);
      const size_t offset = step % 4 == 0 ? file_size - size : engine() % (file_size - size + 1);
      std::string buffer(size, '\0');
      file->read_bytes(offset, buffer);
      ASSERT_TRUE(buffer == contents.substr(offset, size)) << size << " bytes at " << offset;
      ASSERT_TRUE(file->read_range(offset, size).get_view() == buffer) << size << " bytes at " << offset;
    }
    for (const size_t offset : {file_size - 1, file_size, file_size + 5000}) {
      std::string buffer(2, '\0');
      EXPECT_EQ(capture_failure([&] { file->read_bytes(offset, buffer); }).get_error().code, ErrorCode::kCorrupt);
      EXPECT_EQ(capture_failure([&] { file->read_range(offset, 2); }).get_error().code, ErrorCode::kCorrupt);
    }
  }
}

TEST_F(PosixFileSystemTest, AnOpenReaderKeepsTheReplacedFile) {
  replace_file(*files, directory.get_path(), "file", "old");
  const auto reader = files->open_file(path);
  files->create_file(path, WriteMode::kBulk);
  std::string contents(3, '\0');
  reader->read_bytes(0, contents);
  EXPECT_EQ(contents, "old");
  EXPECT_EQ(capture_failure([&] { reader->read_bytes(1, contents); }).get_error().code, ErrorCode::kCorrupt);
}

TEST_F(PosixFileSystemTest, ListsAndRemovesDirectories) {
  files->create_directories(directory.get_path() + "/b/c/d");
  replace_file(*files, directory.get_path(), "a", "12345");
  const std::vector<DirectoryEntry> entries = files->list_directory(directory.get_path());
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(std::tuple(entries[0].name, entries[0].byte_count, entries[0].is_directory), std::tuple("a", 5, false));
  EXPECT_EQ(std::tuple(entries[1].name, entries[1].is_directory), std::tuple("b", true));
  for (const char* name : {"/a", "/b", "/missing"}) files->remove_path(directory.get_path() + name);
  EXPECT_TRUE(files->list_directory(directory.get_path()).empty());
  EXPECT_GT(files->get_free_bytes(directory.get_path()), 0);
}

TEST_F(PosixFileSystemTest, MissingPathsAreNotFound) {
  EXPECT_EQ(capture_failure([&] { files->open_file(path); }).get_error().code, ErrorCode::kNotFound);
  EXPECT_EQ(capture_failure([&] { files->list_directory(path); }).get_error().code, ErrorCode::kNotFound);
}

TEST_F(PosixFileSystemTest, ADirectoryHasOneLockHolder) {
  const auto try_lock = [&] { return capture_failure([&] { return lock_directory(directory.get_path()); }); };
  {
    const FileDescriptor lock = lock_directory(directory.get_path());
    EXPECT_EQ(try_lock().get_error().code, ErrorCode::kConflict);
  }
  EXPECT_TRUE(try_lock());
}

}  // namespace
}  // namespace wintrail
