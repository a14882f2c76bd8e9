#include "replica/membership/retirement_record.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace wintrail {
namespace {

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

}  // namespace

Task<Result<EpochPosition>> read_retirement(NodeContext& context, ShardId shard) {
  const auto records =
      co_await run_work(context.runtime, WorkClass::kDisk,
                        std::bind_front(list_records, std::ref(context.file_system), context.data_directory, shard));
  if (!records && records.get_error().code != ErrorCode::kNotFound) co_return records.get_error();
  co_return !records || records->empty() ? EpochPosition() : *records->rbegin();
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
