// Measures the memory and CPU time of one shard's batch keys, all in memory or the older ones in files. It follows the
// steps of Deduplicator and KeyArchive without a cluster. See journal/key-files.md.
#include <CLI/CLI.hpp>
#include <deque>
#include <random>

#include "common/result.h"
#include "cpu_time.h"
#include "disk/posix_file_system.h"
#include "replica/insert/key_file.h"

namespace wintrail {
namespace {

struct Options {
  std::string directory;
  uint64_t keys_per_block = 14'500;
  uint64_t block_count = 4000;
  uint64_t files_per_window = 24;
};

class WindowKeys {
 public:
  explicit WindowKeys(const Options& options) : options_(options) {}

  // What only a writer does. Returns the number of keys that it has read from the files.
  size_t find_keys(std::span<const BatchKey> keys) const {
    KeyBlocks blocks;
    for (const File& file : files_) file.file.find_blocks(file.filter, keys, blocks);
    for (size_t index = 0; index < keys.size(); ++index) {
      index_->prefetch_key(keys[std::min(index + 8, keys.size() - 1)]);
      WINTRAIL_CHECK(!index_->find_block(keys[index]) && !blocks.contains(keys[index]), "a new key was found");
    }
    return blocks.size();
  }

  void add_block(BlockNumber block, std::span<const BatchKey> keys) {
    const BlockNumber first_kept_block = block + 1 - options_.block_count;
    index_->add_keys(block, keys);
    index_->compact_tables();
    index_->expire_keys(first_kept_block);
    while (!files_.empty() && files_.front().last_block < first_kept_block) files_.pop_front();
    if (options_.files_per_window == 0 || block + 1 < first_block_ + (options_.block_count / options_.files_per_window))
      return;
    KeyFile file(*file_system_, options_.directory + "/keys.tmp", *std::exchange(index_, std::make_unique<KeyIndex>()),
                 std::exchange(first_block_, block + 1), 0);
    KeyFile::Filter filter = file.read_filter();
    files_.push_back({std::move(file), std::move(filter), block});
  }

  uint64_t count_standby_bytes() const { return index_->count_bytes(); }
  uint64_t count_filter_bytes() const {
    uint64_t byte_count = 0;
    for (const File& file : files_) byte_count += file.filter.count_bytes();
    return byte_count;
  }

 private:
  struct File {
    KeyFile file;
    KeyFile::Filter filter;
    BlockNumber last_block;
  };

  Options options_;
  std::unique_ptr<FileSystem> file_system_ = make_posix_file_system();
  std::unique_ptr<KeyIndex> index_ = std::make_unique<KeyIndex>();
  BlockNumber first_block_{1};
  std::deque<File> files_;
};

void run_benchmark(const Options& options) {
  WindowKeys window(options);
  std::mt19937 engine(std::random_device{}());
  const auto draw_word = [&] { return static_cast<uint32_t>(engine()); };
  std::vector<BatchKey> keys(options.keys_per_block);
  const uint64_t measured_count = options.block_count / 4;
  double lookup_seconds = 0;
  double add_seconds = 0;
  double byte_count = 0;
  double read_count = 0;
  for (BlockNumber block(1); block.value <= options.block_count + measured_count; block = block + 1) {
    for (BatchKey& key : keys) key = {draw_word(), draw_word(), draw_word()};
    if (block.value <= options.block_count) {
      window.add_block(block, keys);
      continue;
    }
    const double start_seconds = read_cpu_seconds();
    read_count += static_cast<double>(window.find_keys(keys));
    const double middle_seconds = read_cpu_seconds();
    window.add_block(block, keys);
    lookup_seconds += middle_seconds - start_seconds;
    add_seconds += read_cpu_seconds() - middle_seconds;
    byte_count += static_cast<double>((2 * window.count_standby_bytes()) + window.count_filter_bytes());
  }
  const auto key_count = static_cast<double>(measured_count * options.keys_per_block);
  fmt::print(
      "{:.2f} bytes a key on writer and standby; {:.0f} ns to look one up, {:.0f} to add it; {:.0f} reads a block\n",
      byte_count / key_count / static_cast<double>(options.block_count), 1e9 * lookup_seconds / key_count,
      1e9 * add_seconds / key_count, read_count / static_cast<double>(measured_count));
}

}  // namespace
}  // namespace wintrail

int main(int argument_count, char** arguments) {
  wintrail::Options options;
  CLI::App app("Measure the batch keys of one shard");
  app.add_option("directory", options.directory, "For the files")->required();
  app.add_option("--keys-per-block", options.keys_per_block);
  app.add_option("--blocks", options.block_count, "In the window");
  app.add_option("--files", options.files_per_window, "In the window; 0 keeps every key in memory");
  CLI11_PARSE(app, argument_count, arguments);
  wintrail::run_benchmark(options);
}
