// Work that may wait for object storage, which only WorkClass::kObjectTransfer may do outside queries.
#pragma once

#include "replica/node_context.h"
#include "tier/remote_read_scope.h"

namespace wintrail {

// Like run_work. The function must own the ObjectClient or the files that it uses.
template <class Function>
Task<ResultOf<Function>> run_object_work(Runtime& runtime, Function function) {
  return run_work(runtime, WorkClass::kObjectTransfer, [function = std::move(function)]() mutable {
    const RemoteReadScope scope;
    return function();
  });
}

// Like run_work, for a function that reads parts. If one of them needs its object, the function runs again.
template <class Function>
Task<ResultOf<Function>> run_part_reads(Runtime& runtime, WorkClass work_class, Function function) {
  auto result = co_await run_work(runtime, work_class, function);
  if (result || result.get_error().code != ErrorCode::kNeedsRemoteRead) co_return result;
  co_return co_await run_object_work(runtime, std::move(function));
}

// Bounds the memory of a transfer, and is large enough that a request's latency does not bound its speed.
inline constexpr uint64_t kObjectChunkBytes = uint64_t{8} << 20;

// Is awaited with each chunk.
using ChunkConsumer = std::function<Task<Status>(SharedBytes chunk)>;

// Reads the first `byte_count` bytes of an object. Fails with kCorrupt unless they have `checksum`, which may be due to
// damage in transit.
Task<Status> download_object(NodeContext& context, ObjectAddress address, uint64_t byte_count, uint64_t checksum,
                             ChunkConsumer consume = {});

// An object ends with a copy of its stub.
Task<Result<SharedBytes>> read_stored_stub(NodeContext& context, LoggedPart stub);

Task<Result<std::map<std::string, uint64_t>>> list_objects(NodeContext& context, ObjectAddress directory);

// Reads again from each location whose last read has failed, so that the status shows its recovery. Never returns.
Task<> test_failed_locations(NodeContext& context);

// The directory of the shard's new objects in `location`.
ObjectAddress get_shard_objects_address(const ClusterMap& map, const std::string& location, ShardId shard);

}  // namespace wintrail
