#include "recovery/block_quarantine.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include <algorithm>

#include "common/timestamp.h"
#include "part/reader.h"
#include "part/service_alias.h"

namespace wintrail {
namespace {

constexpr const char* kDirectorySuffix = "/quarantine";
constexpr Duration kScanInterval = 5s;
constexpr uint64_t kCacheBytes = uint64_t{1} << 20;

uint64_t count_block_files(FileSystem& file_system, const std::string& path) {
  return std::ranges::count_if(file_system.list_directory(path),
                               [](const DirectoryEntry& entry) { return entry.name.ends_with(".part"); });
}

}  // namespace

void visit_part_rows(std::unique_ptr<PartInput> input, const std::function<void(RowLocation, const Row&)>& visit,
                     const RowMask& mask) {
  uint64_t row_index = 0;
  PartCache cache(kCacheBytes);
  const PartReader part(cache, PartId(1), std::move(input));
  GranuleReader reader;
  for (const GranuleMatch& match : part.find_granules({})) {
    reader.open_granule(part, match.granule);
    const auto block_indexes = reader.read_block_indexes();
    const std::vector<uint32_t> masked_rows = mask.list_rows(match.granule->index);
    for (uint32_t row = 0; row < block_indexes.size(); ++row, ++row_index) {
      if (!std::ranges::binary_search(masked_rows, row)) visit({block_indexes[row], row_index}, reader.read_row(row));
    }
  }
}

void visit_file_lines(FileSystem& file_system, const std::string& path, const std::function<void(const Row&)>& visit) {
  const uint64_t salt = read_part_salt(*file_system.open_file(path));
  visit_part_rows(std::make_unique<PartInput>(salt, file_system, path), [&](RowLocation /*location*/, const Row& row) {
    if (!is_alias_key(row.service)) visit(row);
  });
}

std::string describe_deletion(const DeletionRequest& deletion) {
  return fmt::format("deletion {:016x} ({}, from {} through {})", deletion.id,
                     deletion.tenant.empty() ? "default tenant" : "tenant " + deletion.tenant,
                     deletion.min_time_ns == INT64_MIN ? "the first line" : format_rfc3339(deletion.min_time_ns),
                     deletion.max_time_ns == INT64_MAX ? "the last line" : format_rfc3339(deletion.max_time_ns));
}

std::optional<ShardId> parse_quarantined_shard(std::string_view file_name) {
  const std::string_view text = file_name.substr(file_name.find('-', 1) + 1);
  ShardId shard;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), shard.value);
  return error == std::errc() && end != text.end() && *end == '-' ? std::optional(shard) : std::nullopt;
}

Status check_empty_quarantine(FileSystem& file_system, const std::string& data_directory) {
  const std::string path = data_directory + kDirectorySuffix;
  const auto count = capture_failure([&] { return count_block_files(file_system, path); });
  if (!count && count.get_error().code != ErrorCode::kNotFound) return count.get_error();
  if (!count || *count == 0) return Ok{};
  return make_error(ErrorCode::kConflict,
                    "{} holds {} blocks that may be the only copy of acknowledged lines; insert them with wintrail "
                    "admin recover-quarantine before you erase this disk",
                    path, *count);
}

BlockQuarantine::BlockQuarantine(NodeEnvironment environment, const std::string& data_directory, uint64_t& block_count)
    : runtime_(environment.runtime),
      file_system_(environment.file_system),
      path_(data_directory + kDirectorySuffix),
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
      "{}/{} holds lines that may have been acknowledged, and that may or may not be stored; insert the absent ones "
      "with wintrail admin recover-quarantine",
      path_, name);
  ++added_count_;
  added_.notify_all();
  co_return Ok{};
}

Task<> BlockQuarantine::maintain_directory() {
  while (true) {
    const uint64_t added_count = added_count_;
    const auto count = co_await run_work(runtime_, WorkClass::kTransfer,
                                         std::bind_front(count_block_files, std::ref(file_system_), path_));
    const bool is_known = count || count.get_error().code == ErrorCode::kNotFound;
    if (is_known) block_count_ = count ? *count : 0;
    co_await added_.wait_until(is_known && block_count_ == 0 ? kNoDeadline : runtime_.get_time() + kScanInterval,
                               [&] { return added_count_ != added_count; });
  }
}

}  // namespace wintrail
