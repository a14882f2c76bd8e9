// Older batch keys are in files, and only a replica that looks keys up holds their filters.
#include "replica/insert/key_file.h"
#include "simulation/scenario.h"

namespace wintrail {
namespace {

std::vector<BatchKey> make_keys(uint64_t first_id, uint64_t count) {
  std::vector<BatchKey> keys(count);
  for (uint64_t index = 0; index < count; ++index) keys[index] = compute_piece_key(PieceId(first_id + index));
  return keys;
}

// Flips one bit of a file just before it loses its name.
class DamagingFileSystem : public MemoryFileSystem {
 public:
  void remove_path(const std::string& path) override {
    if (damaged_bit) flip_bit(path, *damaged_bit);
    MemoryFileSystem::remove_path(path);
  }

  std::optional<uint64_t> damaged_bit;
};

TEST(KeyFile, FindsTheLatestBlockOfExactlyItsKeys) {
  constexpr uint64_t kKeyCount = 100'000;
  const BlockNumber first_block(UINT32_MAX);
  const auto index = std::make_unique<KeyIndex>();
  index->add_keys(first_block, make_keys(0, kKeyCount));
  index->add_keys(first_block + 7, make_keys(0, 10));
  MemoryFileSystem disk;
  disk.create_directories("/keys");
  const KeyFile file(disk, "/keys/file", *index, first_block, 0);
  EXPECT_TRUE(disk.list_directory("/keys").empty());
  const KeyFile::Filter filter = file.read_filter();
  EXPECT_LT(filter.count_bytes(), 2.3 * kKeyCount);

  KeyBlocks blocks;
  file.find_blocks(filter, make_keys(kKeyCount, kKeyCount), blocks);
  EXPECT_LT(blocks.size(), kKeyCount / 2000);
  file.find_blocks(filter, make_keys(0, kKeyCount), blocks);
  EXPECT_EQ(blocks.size(), kKeyCount);
  for (uint64_t id = 0; id < kKeyCount; ++id)
    ASSERT_EQ(blocks[compute_piece_key(PieceId(id))], first_block + (id < 10 ? 7 : 0));
}

TEST(KeyFile, NoticesEveryFlippedBit) {
  const std::vector<BatchKey> keys = make_keys(0, 5);
  const auto index = std::make_unique<KeyIndex>();
  index->add_keys(BlockNumber(1), keys);
  DamagingFileSystem disk;
  disk.create_directories("/keys");
  // More than the file has.
  for (disk.damaged_bit = 0; disk.damaged_bit < 8 * 256; ++*disk.damaged_bit) {
    const KeyFile file(disk, "/keys/file", *index, BlockNumber(1), 0);
    KeyBlocks blocks;
    const Status status = capture_failure([&] { file.find_blocks(file.read_filter(), keys, blocks); });
    ASSERT_FALSE(status) << *disk.damaged_bit;
    ASSERT_EQ(status.get_error().code, ErrorCode::kCorrupt);
  }
}

class ArchivedBatchKeys : public Scenario {
 protected:
  static constexpr uint64_t kBlockCount = 24;
  static constexpr uint64_t kKeysPerBlock = 10'000;
  static constexpr uint64_t kKeyCount = kBlockCount * kKeysPerBlock;

  ArchivedBatchKeys() {
    options.replica.key_files_per_window = 3600;
    options.replica.min_keys_per_file = 2 * kKeysPerBlock;
  }

  void insert_blocks() {
    cluster->disable_checks();
    for (uint64_t block = 0; block < kBlockCount; ++block) {
      ASSERT_EQ(*count_duplicates(kNodeA, block * kKeysPerBlock, kKeysPerBlock, 1), 0);
      cluster->run_for(1s);
    }
    // The statistics follow with the next block.
    insert_pieces(kNodeA, 1);
    cluster->run_for(1s);
  }

  // Inserts `count` pieces, whose ids are `stride` apart.
  Result<uint64_t> count_duplicates(NodeId writer, uint64_t first_index, uint64_t count, uint64_t stride) {
    InsertShardRequest request;
    for (uint64_t index = 0; index < count; ++index)
      request.batches.push_back(make_insert_request({PieceId(1000 + first_index + (index * stride))}));
    const auto outcomes = cluster->run_call(cluster->run_on_node<std::vector<PieceOutcome>>(
        writer, [&](NodeProcess& process) { return process.host->insert_pieces(request); }));
    if (!outcomes) return outcomes.get_error();
    uint64_t duplicate_count = 0;
    for (const PieceOutcome& outcome : *outcomes) {
      if (outcome.error) return *outcome.error;
      duplicate_count += outcome.reply.is_duplicate ? 1 : 0;
    }
    return duplicate_count;
  }

  Result<uint64_t> retry_one_piece_per_block(NodeId writer) {
    return count_duplicates(writer, 0, kBlockCount, kKeysPerBlock);
  }
};

TEST_F(ArchivedBatchKeys, TakeLittleMemoryAndAreFoundByWriterAndStandby) {
  start_cluster();
  insert_blocks();
  EXPECT_LT(get_statistics(kNodeA).key_index_bytes, 4 * kKeyCount);
  EXPECT_LT(get_statistics(kNodeB).key_index_bytes, 1.5 * kKeyCount);
  EXPECT_EQ(*retry_one_piece_per_block(kNodeA), kBlockCount);
  cluster->cut_power(kNodeA);
  EXPECT_EQ(*retry_one_piece_per_block(kNodeB), kBlockCount);
}

TEST_F(ArchivedBatchKeys, ComeFromThePartsAgainAfterAReadError) {
  start_cluster();
  insert_blocks();
  cluster->get_disk(kNodeA).set_fault_hook([](FileOperation operation, const std::string& path) {
    const bool fails = operation == FileOperation::kRead && path.ends_with(".tmp");
    return fails ? std::optional(ErrorCode::kDiskFailure) : std::nullopt;
  });
  const Result<uint64_t> result = retry_one_piece_per_block(kNodeA);
  ASSERT_FALSE(result);
  EXPECT_FALSE(result.get_error().is_outcome_unknown);
  cluster->get_disk(kNodeA).set_fault_hook({});
  EXPECT_EQ(*retry_one_piece_per_block(kNodeA), kBlockCount);
}

TEST_F(ArchivedBatchKeys, StayInMemoryWhileNoFileCanBeWritten) {
  start_cluster();
  // A part loses its temporary name by a rename, and a key file by a removal.
  cluster->get_disk(kNodeA).set_fault_hook([](FileOperation operation, const std::string& path) {
    const bool fails = operation == FileOperation::kRemove && path.ends_with(".tmp");
    return fails ? std::optional(ErrorCode::kDiskFailure) : std::nullopt;
  });
  insert_blocks();
  EXPECT_GT(get_statistics(kNodeA).key_index_bytes, 14 * kKeyCount);
  EXPECT_EQ(*retry_one_piece_per_block(kNodeA), kBlockCount);
}

}  // namespace
}  // namespace wintrail
