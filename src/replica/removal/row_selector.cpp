#include "replica/removal/row_selector.h"

#include "runtime/async.h"

namespace wintrail {
namespace {

// The scan of a tiered part mostly waits for its requests.
constexpr size_t kMaxConcurrentScanCount = 16;

Task<std::pair<PartId, Result<RowMask>>> identify_scan(PartId id, Task<Result<RowMask>> scan) {
  co_return std::pair(id, co_await scan);
}

}  // namespace

Task<std::map<PartId, Result<RowMask>>> select_group_rows(Runtime& runtime, const RowSelector& select_rows,
                                                          std::shared_ptr<const Snapshot> snapshot, size_t first_index,
                                                          BlockRange blocks) {
  TaskGroup<std::pair<PartId, Result<RowMask>>> scans(runtime);
  const auto& parts = snapshot->parts;
  const size_t max_count = parts[first_index].part.is_remote() ? kMaxConcurrentScanCount : 1;
  for (size_t index = first_index; index < std::min(parts.size(), first_index + max_count); ++index) {
    const LoggedPart& part = parts[index].part;
    if (index > first_index && (!part.is_remote() || !part.blocks.overlaps(blocks))) break;
    scans.spawn_task(identify_scan(part.id, select_rows(snapshot, parts[index], blocks)));
  }
  std::map<PartId, Result<RowMask>> masks;
  while (auto mask = co_await scans.wait_for_result()) masks.insert(std::move(*mask));
  co_return masks;
}

}  // namespace wintrail
