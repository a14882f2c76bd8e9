#include "replica/insert/key_archive.h"

#include <spdlog/spdlog.h>

#include "replica/insert/insert_messages.h"

namespace wintrail {
namespace {

constexpr Duration kFilterIdleTime = 1min;
constexpr Duration kWriteRetryDelay = 30s;

}  // namespace

void KeyArchive::add_keys(std::shared_ptr<const KeyIndex> keys, BlockRange blocks) {
  unwritten_keys_ = std::move(keys);
  tasks_.spawn_task(write_file(blocks));
}

Task<> KeyArchive::write_file(BlockRange blocks) {
  NodeContext& context = core_.context;
  while (blocks.last >= first_kept_block_) {
    // Under the name of a temporary part, a file that a crash leaves is deleted like one.
    auto owned = core_.directory.make_file(PartId(context.runtime.draw_random()), /*is_temporary=*/true);
    const auto file = co_await run_work(
        context.runtime, WorkClass::kTransfer,
        [&file_system = context.file_system, owned = std::move(owned), keys = unwritten_keys_, blocks,
         reserved_bytes = context.options.reserved_disk_bytes] {
          return std::make_shared<const KeyFile>(file_system, owned->path, *keys, blocks.first, reserved_bytes);
        });
    if (file) {
      files_.push_back({*file, blocks.last});
      ++last_file_number_;
      break;
    }
    spdlog::warn("shard {}: the batch keys of blocks {} to {} stay in memory: {}", core_.shard, blocks.first,
                 blocks.last, file.get_error().message);
    co_await sleep_for(context.runtime, kWriteRetryDelay);
  }
  unwritten_keys_.reset();
}

void KeyArchive::expire_keys(BlockNumber first_kept_block) {
  first_kept_block_ = first_kept_block;
  while (!files_.empty() && files_.front().last_block < first_kept_block) close_first_file();
  if (core_.context.get_time() < search_time_ + kFilterIdleTime) return;
  for (File& file : files_) file.filter.reset();
}

void KeyArchive::remove_all_keys() {
  tasks_.cancel_tasks();
  unwritten_keys_.reset();
  while (!files_.empty()) close_first_file();
  first_kept_block_ = {};
  ++generation_;
}

// Closing frees the file's blocks, which can wait for the disk.
void KeyArchive::close_first_file() {
  core_.context.runtime.submit_work(
      WorkClass::kTransfer, [file = std::move(files_.front())]() mutable { file = {}; }, [] {});
  files_.pop_front();
}

bool KeyArchive::has_searched(const ArchivedKeys& archived) const {
  return files_.empty() || (archived.generation == generation_ && archived.last_file_number == last_file_number_);
}

Task<Result<std::vector<KeyArchive::File>>> KeyArchive::load_filters(ArchivedKeys& archived) {
  const auto lock = co_await filter_lock_.acquire_permit();
  search_time_ = core_.context.get_time();
  archived = {generation_, last_file_number_};
  std::vector<File> files(files_.begin(), files_.end());
  if (std::ranges::count(files, nullptr, &File::filter) == 0) co_return files;
  auto loaded = co_await run_work(core_.context.runtime, WorkClass::kSeal, [files]() mutable {
    for (File& file : files) {
      if (!file.filter) file.filter = std::make_shared<const KeyFile::Filter>(file.file->read_filter());
    }
    return std::move(files);
  });
  if (!loaded) co_return loaded;
  for (const File& file : *loaded) {
    if (const auto kept = std::ranges::find(files_, file.file, &File::file); kept != files_.end()) *kept = file;
  }
  co_return loaded;
}

Task<Status> KeyArchive::search_keys(std::vector<BatchKey> keys, ArchivedKeys& archived) {
  ArchivedKeys result;
  auto files = co_await load_filters(result);
  if (!files) co_return files.get_error();
  auto blocks =
      co_await run_work(core_.context.runtime, WorkClass::kSeal, [files = std::move(*files), keys = std::move(keys)] {
        KeyBlocks found;
        for (const File& file : files) file.file->find_blocks(*file.filter, keys, found);
        std::vector<BatchKey> omission_keys;
        omission_keys.reserve(found.size());
        for (const auto& [key, block] : found) omission_keys.push_back(make_omission_key(key));
        // The order of a hash table differs between processes, and a simulated disk draws a
        // fault for each read.
        std::ranges::sort(omission_keys);
        for (const File& file : files) file.file->find_blocks(*file.filter, omission_keys, found);
        return found;
      });
  if (!blocks) co_return blocks.get_error();
  result.blocks = std::move(*blocks);
  archived = std::move(result);
  co_return Ok{};
}

std::optional<BlockNumber> KeyArchive::find_block(const BatchKey& key, const ArchivedKeys& archived) const {
  std::optional<BlockNumber> block = is_writing() ? unwritten_keys_->find_block(key) : std::nullopt;
  if (!block && archived.generation == generation_) {
    if (const auto found = archived.blocks.find(key); found != archived.blocks.end()) block = found->second;
  }
  return block >= first_kept_block_ ? block : std::nullopt;
}

uint64_t KeyArchive::count_bytes() const {
  uint64_t byte_count = is_writing() ? unwritten_keys_->count_bytes() : 0;
  for (const File& file : files_) byte_count += file.filter ? file.filter->count_bytes() : 0;
  return byte_count;
}

}  // namespace wintrail
