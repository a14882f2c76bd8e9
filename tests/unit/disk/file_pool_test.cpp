#include "disk/file_pool.h"

#include <filesystem>

#include "disk/posix_file_system.h"
#include "support/loopback_support.h"

namespace wintrail {
namespace {

class FilePoolTest : public testing::Test {
 protected:
  FilePoolTest() { replace_file(*file_system, directory.get_path(), "file", "contents"); }

  static ptrdiff_t count_descriptors() {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  }

  TemporaryDirectory directory;
  std::unique_ptr<FileSystem> file_system = make_posix_file_system();
  std::string path = directory.get_path() + "/file";
};

TEST_F(FilePoolTest, ConsecutiveReadsBeyondTheCapacityShareOneDescriptor) {
  const auto file = FilePool(*file_system, 0).open_file(path);
  // Another open would now fail.
  file_system->remove_path(path);
  EXPECT_EQ(file->get_size(), 8U);
  EXPECT_EQ(file->read_range(3, 5).size(), 5U);
}

TEST_F(FilePoolTest, BoundsItsDescriptorsAndClosesThemWithTheirFiles) {
  const FilePool pool(*file_system, 10);
  const ptrdiff_t initial_count = count_descriptors();
  std::vector<std::unique_ptr<ReadableFile>> files(200);
  for (auto& file : files) file = pool.open_file(path);
  for (const auto& file : files) EXPECT_EQ(file->get_size(), 8U);
  EXPECT_EQ(count_descriptors(), initial_count + 10 + 16);
  files.clear();
  EXPECT_EQ(count_descriptors(), initial_count);
}

TEST_F(FilePoolTest, ReturnsSpareDescriptorsOnDemand) {
  const auto spare_descriptors = std::make_shared<SpareDescriptors>();
  spare_descriptors->set_count(100);
  const FilePool pool(*file_system, 10, spare_descriptors);
  const ptrdiff_t initial_count = count_descriptors();
  std::vector<std::unique_ptr<ReadableFile>> files(200);
  for (auto& file : files) file = pool.open_file(path);
  EXPECT_EQ(count_descriptors(), initial_count + 10 + 100 + 16);
  spare_descriptors->set_count(5);
  EXPECT_EQ(count_descriptors(), initial_count + 10 + 5 + 16);
  for (const auto& file : files) EXPECT_EQ(file->get_size(), 8U);
  files.clear();
  EXPECT_EQ(count_descriptors(), initial_count);
}

}  // namespace
}  // namespace wintrail
