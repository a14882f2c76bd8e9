#include "replica/block_quarantine.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "part/reader.h"

namespace wintrail {
namespace {

constexpr Duration kScanInterval = 5s;
constexpr uint64_t kCacheBytes = uint64_t{1} << 20;

// Returns the number of the remaining files. Their names start with the insert time.
uint64_t remove_expired_files(FileSystem& file_system, const std::string& path, int64_t min_insert_time_ns) {
  uint64_t file_count = 0;
  for (const DirectoryEntry& entry : file_system.list_directory(path)) {
    int64_t insert_time_ns = INT64_MAX;
    std::from_chars(entry.name.data(), entry.name.data() + entry.name.size(), insert_time_ns);
    if (insert_time_ns < min_insert_time_ns) {
      file_system.remove_path(path + "/" + entry.name);
    } else if (entry.name.ends_with(".part")) {
      ++file_count;
    }
  }
  return file_count;
}

}  // namespace

void visit_part_rows(std::unique_ptr<PartInput> input, const std::function<void(uint64_t, const Row&)>& visit,
                     const RowMask& mask) {
  PartCache cache(kCacheBytes);
  const PartReader part(cache, PartId(1), std::move(input));
  GranuleReader reader;
  for (const GranuleMatch& match : part.find_granules({})) {
    reader.open_granule(part, match.granule);
    const auto block_indexes = reader.read_block_indexes();
    const std::vector<uint32_t> masked_rows = mask.list_rows(match.granule->index);
    for (uint32_t row = 0; row < block_indexes.size(); ++row) {
      if (!std::ranges::binary_search(masked_rows, row)) visit(block_indexes[row], reader.read_row(row));
    }
  }
}

bool is_quarantined_block_of_shard(std::string_view file_name, ShardId shard) {
  return file_name.substr(file_name.find('-', 1) + 1).starts_with(fmt::format("{}-", shard));
}

BlockQuarantine::BlockQuarantine(NodeEnvironment environment, std::string path, uint64_t& block_count)
    : runtime_(environment.runtime),
      file_system_(environment.file_system),
      directory_(environment.directory),
      path_(std::move(path)),
      block_count_(block_count),
      added_(runtime_) {
  tasks_.spawn_task(maintain_directory());
}

Task<Status> BlockQuarantine::add_block(std::string name, int64_t insert_time_ns, SharedBytes part_bytes) {
  name = fmt::format("{}-{}.part", insert_time_ns, name);
  const Status status =
      co_await run_work(runtime_, WorkClass::kTransfer, [&file_system = file_system_, path = path_, name, part_bytes] {
        file_system.create_directories(path);
        replace_file(file_system, path, name, part_bytes.get_view());
      });
  if (!status) co_return status;
  spdlog::error(
      "{}/{} holds lines that may have been acknowledged, and that may or may not be stored; read them with "
      "wintrail admin export-quarantine",
      path_, name);
  ++added_count_;
  added_.notify_all();
  co_return Ok{};
}

Task<> BlockQuarantine::maintain_directory() {
  // The monotonic clock measures the age from here on, so a jump of the wall clock deletes nothing.
  const int64_t clock_offset_ns = runtime_.get_unix_time_ns() - runtime_.get_time().time_since_epoch().count();
  const TimePoint first_removal_time = runtime_.get_time() + 1h;
  while (true) {
    const uint64_t added_count = added_count_;
    const std::optional<Duration> retention = directory_.get_map()->retention;
    const TimePoint now = runtime_.get_time();
    const int64_t time_ns = std::min(runtime_.get_unix_time_ns(), now.time_since_epoch().count() + clock_offset_ns);
    // A clock that is wrong at the start has an hour to be corrected.
    const int64_t min_time_ns = retention && now >= first_removal_time ? time_ns - retention->count() : INT64_MIN;
    const auto count =
        co_await run_work(runtime_, WorkClass::kTransfer,
                          std::bind_front(remove_expired_files, std::ref(file_system_), path_, min_time_ns));
    const bool is_known = count || count.get_error().code == ErrorCode::kNotFound;
    if (is_known) block_count_ = count ? *count : 0;
    co_await added_.wait_until(is_known && block_count_ == 0 ? kNoDeadline : runtime_.get_time() + kScanInterval,
                               [&] { return added_count_ != added_count; });
  }
}

}  // namespace wintrail
