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
constexpr const char* kReportExtension = ".deletion";
constexpr Duration kScanInterval = 5s;
constexpr uint64_t kCacheBytes = uint64_t{1} << 20;

struct QuarantineContents {
  uint64_t block_count = 0;
  std::vector<std::string> deletion_reports;
};

QuarantineContents read_contents(FileSystem& file_system, const std::string& path) {
  const auto entries = capture_failure([&] { return file_system.list_directory(path); });
  QuarantineContents contents;
  if (!entries && entries.get_error().code == ErrorCode::kNotFound) return contents;
  for (const DirectoryEntry& entry : *entries) {
    contents.block_count += entry.name.ends_with(".part") ? 1 : 0;
    if (!entry.name.ends_with(kReportExtension)) continue;
    const std::string report_path = fmt::format("{}/{}", path, entry.name);
    contents.deletion_reports.push_back(
        fmt::format("{}; repeat it, then delete {}", read_whole_file(file_system, report_path), report_path));
  }
  return contents;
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
  if (file_name.find('-', 1) == std::string_view::npos) return std::nullopt;
  const std::string_view text = file_name.substr(file_name.find('-', 1) + 1);
  ShardId shard;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), shard.value);
  return error == std::errc() && end != text.end() && *end == '-' ? std::optional(shard) : std::nullopt;
}

Status check_empty_quarantine(FileSystem& file_system, const std::string& data_directory) {
  const std::string path = data_directory + kDirectorySuffix;
  const auto contents = capture_failure([&] { return read_contents(file_system, path); });
  if (!contents) return contents.get_error();
  if (!contents->deletion_reports.empty()) return Error{ErrorCode::kConflict, contents->deletion_reports.front()};
  if (contents->block_count == 0) return Ok{};
  return make_error(ErrorCode::kConflict,
                    "{} holds {} blocks that may be the only copy of acknowledged lines; insert them with wintrail "
                    "admin recover-quarantine before you erase this disk",
                    path, contents->block_count);
}

BlockQuarantine::BlockQuarantine(NodeEnvironment environment, const std::string& data_directory,
                                 ReplicaStatistics& statistics)
    : runtime_(environment.runtime),
      file_system_(environment.file_system),
      path_(data_directory + kDirectorySuffix),
      statistics_(statistics),
      added_(runtime_) {
  tasks_.spawn_task(maintain_directory());
}

Task<Status> BlockQuarantine::add_block(std::string name, int64_t insert_time_ns, SharedBytes part_bytes) {
  name = fmt::format("{}-{}.part", insert_time_ns, name);
  if (const Status status = co_await add_file(name, std::move(part_bytes)); !status) co_return status;
  spdlog::error(
      "{}/{} holds lines that may have been acknowledged, and that may or may not be stored; insert the absent ones "
      "with wintrail admin recover-quarantine",
      path_, name);
  co_return Ok{};
}

Task<Status> BlockQuarantine::report_unrepeated_deletion(ShardId shard, DeletionRequest deletion) {
  const std::string report = fmt::format("shard {} may still have lines of {}", shard, describe_deletion(deletion));
  spdlog::error("{}", report);
  // Without a hyphen, the name is not that of a block, which would delay the completion of the repeated deletion.
  return add_file(fmt::format("{:016x}_{}{}", deletion.id, shard, kReportExtension), SharedBytes(std::string(report)));
}

Task<Status> BlockQuarantine::add_file(std::string name, SharedBytes contents) {
  const Status status =
      co_await run_work(runtime_, WorkClass::kTransfer, [&file_system = file_system_, path = path_, name, contents] {
        file_system.create_directories(path);
        replace_file(file_system, path, name, contents.get_view());
      });
  ++added_count_;
  added_.notify_all();
  co_return status;
}

Task<> BlockQuarantine::maintain_directory() {
  while (true) {
    const uint64_t added_count = added_count_;
    const auto contents = co_await run_work(runtime_, WorkClass::kTransfer,
                                            std::bind_front(read_contents, std::ref(file_system_), path_));
    if (contents) {
      statistics_.quarantined_block_count = contents->block_count;
      statistics_.unrepeated_deletions = contents->deletion_reports;
    }
    const bool is_empty = contents && contents->block_count == 0 && contents->deletion_reports.empty();
    co_await added_.wait_until(is_empty ? kNoDeadline : runtime_.get_time() + kScanInterval,
                               [&] { return added_count_ != added_count; });
  }
}

}  // namespace wintrail
