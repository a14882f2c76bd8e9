#include "replica/tier/object_work.h"

#include "tier/object_client.h"

namespace wintrail {
namespace {

constexpr Duration kLocationTestInterval = 5s;

}  // namespace

Task<Status> download_object(NodeContext& context, ObjectAddress address, uint64_t byte_count, uint64_t checksum,
                             ChunkConsumer consume) {
  const auto actual = std::make_shared<StreamingChecksum>();
  TimePoint next_time = context.get_time();
  for (uint64_t offset = 0; offset < byte_count; offset += kObjectChunkBytes) {
    co_await sleep_until(context.runtime, next_time);
    next_time =
        context.get_time() + 1us * (kObjectChunkBytes * 1'000'000 / context.options.objects.transfer_bytes_per_second);
    auto chunk = co_await run_object_work(context.runtime, [=, client = context.objects] {
      SharedBytes bytes(client->read_range(address, offset, std::min(kObjectChunkBytes, byte_count - offset)));
      actual->append(bytes.get_view());
      return bytes;
    });
    if (!chunk) co_return chunk.get_error();
    if (!consume) continue;
    if (const Status status = co_await consume(std::move(*chunk)); !status) co_return status;
  }
  if (actual->get_value() == checksum) co_return Ok{};
  co_return make_error(ErrorCode::kCorrupt, "the object {}/{} has checksum {:016x}; expected {:016x}", address.location,
                       address.name, actual->get_value(), checksum);
}

Task<Result<SharedBytes>> read_stored_stub(NodeContext& context, LoggedPart stub) {
  return run_object_work(context.runtime, [client = context.objects, stub = std::move(stub)] {
    const RemoteObject& object = *stub.remote_object;
    return SharedBytes(client->read_range(
        object.address, object.byte_count - stub.summary.byte_count, stub.summary.byte_count,
        [&](std::string_view candidate) { return compute_checksum(candidate) == stub.summary.checksum; }));
  });
}

Task<Result<ObjectSizes>> list_objects(NodeContext& context, ObjectAddress directory) {
  return run_object_work(context.runtime, [client = context.objects, directory = std::move(directory)] {
    return client->list_objects(directory);
  });
}

Task<> test_failed_locations(NodeContext& context) {
  while (true) {
    co_await context.tick.wait_for_notification(kNoDeadline);
    if (context.objects->describe_read_failure().empty()) continue;
    (void)co_await run_object_work(context.runtime, [client = context.objects] { client->repeat_failed_reads(); });
    co_await sleep_for(context.runtime, kLocationTestInterval);
  }
}

ObjectAddress get_shard_objects_address(const ClusterMap& map, const std::string& location, ShardId shard) {
  return {location, format_shard_directory(format_cluster_directory(map.cluster_id, map.bootstrap_id), shard)};
}

}  // namespace wintrail
