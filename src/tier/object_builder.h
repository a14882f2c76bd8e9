// Divides a part into a stub and an object; see stub_format.h. Blocks, and throws Failure.
#pragma once

#include "object_store/object_store.h"
#include "part/file/section.h"
#include "part/part.h"
#include "tier/remote_object.h"

namespace wintrail {

// The stub keeps every byte other than granules, rollups, id pages, row origins and key pages. It also keeps the
// granules of alias rows.
struct StubOptions {
  bool keeps_batch_keys = false;
  // It also keeps the granules with a row from this time on, so that one wrong clock does not make the queries of the
  // last hour depend on the object. It keeps none if they exceed `max_future_bytes`.
  int64_t future_time_ns = INT64_MAX;
  uint64_t max_future_bytes = uint64_t{16} << 20;
};

struct ObjectPlan {
  // Without its address and source_id.
  RemoteObject object;
  SharedBytes stub;
  // The ranges of the part's file that the object consists of, before the stub.
  std::vector<columnar::FileRange> ranges;
};

// Reads the whole part. Throws kCorrupt unless it matches `summary`, and kCancelled soon after `is_cancelled` is set.
ObjectPlan plan_object(const PartInput& part, const PartSummary& summary, const StubOptions& options,
                       const std::atomic<bool>& is_cancelled);

// Reads the part again. Before it yields the last byte, it throws kCorrupt unless the bytes are those that were
// planned. The arguments must outlive it.
ChunkSource make_object_source(const PartInput& part, const ObjectPlan& plan, const std::atomic<bool>& is_cancelled);

}  // namespace wintrail
