#include "replica/membership/retirement_record.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "common/record.h"
#include "replica/log/log_messages.h"

namespace wintrail {
namespace {

constexpr const char* kInferredFileName = "inferred_retirements";
constexpr Duration kInferenceInterval = 1s;

using ShardPositions = std::map<ShardId, EpochPosition>;

struct InferredRetirements {
  bool is_complete = false;
  // The default position for a shard that was placed here, perhaps by a fork of the map.
  ShardPositions positions;
};

std::string format_record_name(ShardId shard, EpochPosition position) {
  return fmt::format("retired-{}-{}-{}", shard, position.epoch, position.position);
}

// In ascending order. A crash can leave more than one.
std::set<EpochPosition> list_records(FileSystem& file_system, const std::string& directory, ShardId shard) {
  std::set<EpochPosition> records;
  for (const DirectoryEntry& entry : file_system.list_directory(directory)) {
    const std::vector<std::string> fields = absl::StrSplit(entry.name, '-');
    EpochPosition record;
    if (fields.size() == 4 && absl::SimpleAtoi(fields[2], &record.epoch.value) &&
        absl::SimpleAtoi(fields[3], &record.position.value) && entry.name == format_record_name(shard, record)) {
      records.insert(record);
    }
  }
  return records;
}

// Returns std::nullopt if there is no file. An empty or damaged one is incomplete.
std::optional<InferredRetirements> read_inferred_file(FileSystem& file_system, const std::string& directory) {
  const auto bytes = capture_failure([&] { return read_whole_file(file_system, directory + "/" + kInferredFileName); });
  if (!bytes && bytes.get_error().code == ErrorCode::kNotFound) return std::nullopt;
  std::string_view input = *bytes;
  const auto payload = consume_record(input);
  return payload ? decode_value<InferredRetirements>(*payload) : InferredRetirements{};
}

bool has_older_directory(const NodeContext& context) {
  const auto& map = context.directory.get_loaded_map();
  return map && !map->has_supported_format();
}

// The empty file outlasts the raise, which replaces the saved map.
InferredRetirements open_inferred_file(FileSystem& file_system, const std::string& directory, bool is_older_directory) {
  if (auto inferred = read_inferred_file(file_system, directory)) return *inferred;
  if (!is_older_directory) return {.is_complete = true};
  file_system.create_file(directory + "/" + kInferredFileName, WriteMode::kSmallAppends)->sync_data();
  file_system.sync_directory(directory);
  return {};
}

// Yields a position of `shard` after this node has left it, once two replicas have fsynced it. `candidates` keeps that
// position between calls, because the head of a busy log is never fsynced yet.
Task<std::optional<EpochPosition>> find_durable_position(NodeContext& context, ShardId shard,
                                                         ShardPositions& candidates) {
  for (const NodeId node : ReplicaSet(context.get_placement(shard).replicas)) {
    const auto reply = co_await call_node(context.network, node, SyncLogRequest{shard});
    if (!reply || !reply->is_current || reply->addresses.contains(context.node)) continue;
    EpochPosition& candidate = candidates[shard];
    if (candidate.epoch != reply->epoch) candidate = {reply->epoch, reply->head.position};
    if (reply->quorum_durable_position >= candidate.position) co_return candidate;
  }
  co_return std::nullopt;
}

}  // namespace

Task<Result<EpochPosition>> read_retirement(NodeContext& context, ShardId shard) {
  const auto position = co_await run_work(
      context.runtime, WorkClass::kDisk,
      [&file_system = context.file_system, directory = context.data_directory, shard] {
        std::set<EpochPosition> records = list_records(file_system, directory, shard);
        records.insert(read_inferred_file(file_system, directory).value_or(InferredRetirements{}).positions[shard]);
        return *records.rbegin();
      });
  if (!position && position.get_error().code == ErrorCode::kNotFound) co_return EpochPosition();
  co_return position;
}

Task<Result<bool>> has_unknown_retirement(NodeContext& context, ShardId shard) {
  const auto inferred =
      co_await run_work(context.runtime, WorkClass::kDisk,
                        std::bind_front(read_inferred_file, std::ref(context.file_system), context.data_directory));
  if (!inferred) co_return inferred.get_error();
  if (!*inferred) co_return has_older_directory(context);
  const auto entry = (*inferred)->positions.find(shard);
  co_return entry == (*inferred)->positions.end() ? !(*inferred)->is_complete : entry->second == EpochPosition();
}

Task<> infer_retirements(NodeContext& context) {
  ShardPositions candidates;
  for (;; co_await sleep_for(context.runtime, kInferenceInterval)) {
    auto inferred = co_await run_work(context.runtime, WorkClass::kDisk,
                                      std::bind_front(open_inferred_file, std::ref(context.file_system),
                                                      context.data_directory, has_older_directory(context)));
    if (!inferred) continue;
    if (inferred->is_complete) co_return;
    const size_t known_count = inferred->positions.size();
    inferred->is_complete = true;
    for (ShardId shard; shard.value < context.directory.get_map()->shards.size(); shard = shard + 1) {
      if (context.is_placed_here(shard)) inferred->positions.try_emplace(shard);
      if (inferred->positions.contains(shard)) continue;
      const std::optional<EpochPosition> position = co_await find_durable_position(context, shard, candidates);
      if (position) inferred->positions[shard] = *position;
      inferred->is_complete &= position.has_value();
    }
    if (!inferred->is_complete && inferred->positions.size() == known_count) continue;
    std::string bytes;
    append_record(bytes, encode_value(*inferred));
    // The next round reads the file again, and so repeats a write that has failed.
    (void)co_await run_work(context.runtime, WorkClass::kDisk,
                            [&file_system = context.file_system, directory = context.data_directory, bytes] {
                              replace_file(file_system, directory, kInferredFileName, bytes);
                            });
  }
}

Task<Status> record_retirement(NodeContext& context, ShardId shard, EpochPosition position) {
  return run_work(context.runtime, WorkClass::kDisk,
                  [&file_system = context.file_system, directory = context.data_directory, shard, position] {
                    const auto make_path = [&](EpochPosition record) {
                      return directory + "/" + format_record_name(shard, record);
                    };
                    file_system.create_file(make_path(position), WriteMode::kSmallAppends)->sync_data();
                    file_system.sync_directory(directory);
                    for (const EpochPosition record : list_records(file_system, directory, shard)) {
                      if (record < position) file_system.remove_path(make_path(record));
                    }
                  });
}

}  // namespace wintrail
