#include "object_store/object_store.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/loopback_support.h"

namespace wintrail {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;

TEST(ObjectLocation, MisspelledUrlIsNoDirectory) {
  for (const char* location : {"s3:/bucket", "S3:bucket/logs", "file://host/logs"})
    EXPECT_THROW(open_object_store(location), Failure);
}

TEST(ObjectLocation, S3PrefixWithAnEmptySegmentIsRefused) {
  EXPECT_THAT([] { open_object_store("s3://logs/a//b"); }, testing::ThrowsMessage<Failure>(HasSubstr("no empty")));
}

class DirectoryStoreTest : public testing::Test {
 protected:
  DirectoryStoreTest() {
    store_->write_object("shard/a", 10, [] { return std::string("0123456789"); }, 0s);
  }

  ErrorCode get_read_error(const std::string& name, uint64_t offset, uint64_t byte_count) {
    return capture_failure([&] { return store_->read_range(name, offset, byte_count, 1s); }).get_error().code;
  }

  TemporaryDirectory directory_;
  std::unique_ptr<ObjectStore> store_ = open_object_store("file://" + directory_.get_path());
};

TEST_F(DirectoryStoreTest, RangeIsExactOrFails) {
  EXPECT_EQ(store_->read_range("shard/a", 7, 3, 1s), "789");
  EXPECT_EQ(get_read_error("shard/a", 7, 4), ErrorCode::kCorrupt);
  EXPECT_EQ(get_read_error("shard/b", 0, 1), ErrorCode::kNotFound);
}

TEST_F(DirectoryStoreTest, AbortRemovesOnlyTheTemporaryFilesOfItsName) {
  for (const char* name : {"a.tmp17", "ab.tmp17"}) std::ofstream(directory_.get_path() + "/shard/" + name) << "rows";
  store_->abort_writes("shard/a");
  EXPECT_THAT(store_->list_objects("shard", 0s), ElementsAre(Key("shard/a"), Key("shard/ab.tmp17")));
}

TEST_F(DirectoryStoreTest, RemovalFromAMissingDirectoryDoesNothing) {
  EXPECT_NO_THROW(store_->remove_object("other/a"));
}

}  // namespace
}  // namespace wintrail
