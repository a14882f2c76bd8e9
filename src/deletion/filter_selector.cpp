#include "deletion/filter_selector.h"

#include "query/pipeline/scan_query.h"
#include "query/shard/granule_scanner.h"
#include "query/shard/plan_pool.h"
#include "replica/tier/object_work.h"

namespace wintrail {
namespace {

constexpr Duration kSliceLength = 5ms;
// A deletion reads each part once, and must not evict what queries have cached.
const QueryOptions kScanOptions{
    .index_cache_bytes = uint64_t{1} << 20, .max_open_part_count = 0, .count_cache_bytes = 0};

// The scan of one part.
struct PartScan {
  VisiblePart visible;
  BlockRange blocks;
  std::optional<ScannedPart> part;
  std::vector<GranuleMatch> matches;
  size_t next_match_index = 0;
  uint32_t next_row = 0;
  RowMask mask;
};

class FilterScan {
 public:
  FilterScan(Runtime& runtime, FileSystem& file_system, const DeleteLinesRequest& request)
      : runtime_(runtime),
        last_block_(request.bound ? request.bound->last_block : BlockNumber(UINT64_MAX)),
        scan_{.query = request.filter,
              .time_range = {request.deletion.min_time_ns, request.deletion.max_time_ns},
              .dialect = request.dialect},
        context_{nullptr,
                 std::make_shared<ScanCaches>(kScanOptions, file_system),
                 0,
                 QueryMemory(kScanOptions, std::make_shared<std::atomic<uint64_t>>(0)),
                 request.deletion.tenant,
                 request.label_rules} {}

  Runtime& get_runtime() const { return runtime_; }
  const TimeRange& get_time_range() const { return scan_.time_range; }
  BlockNumber get_last_block() const { return last_block_; }
  void cancel() { context_.is_cancelled = true; }

  // Blocks, and throws Failure. Returns true if the part needs another slice.
  bool run_slice(std::shared_ptr<const Snapshot> snapshot, PartScan& scan) {
    context_.snapshot = std::move(snapshot);
    // A snapshot that outlived the scan would keep rewritten files on the disk.
    const absl::Cleanup release_snapshot = [this] { context_.snapshot.reset(); };
    Slice slice{context_, runtime_, kSliceLength};
    if (!plans_) plans_.emplace(slice, parse_scan_query(scan_));
    const PlanPool::Lease plan = plans_->lease_plan();
    GranuleScanner scanner(*plan, slice);
    if (!scan.part) {
      scan.matches = scanner.find_candidate_granules(scan.part.emplace(context_, scan.visible), scan_.time_range);
      if (scan.visible.mask) scan.mask = *scan.visible.mask;
    }
    while (scan.next_match_index < scan.matches.size() && !slice.is_over()) {
      scan.next_row = scan_granule(scanner, scan);
      if (scan.next_row == 0) ++scan.next_match_index;
    }
    return scan.next_match_index < scan.matches.size();
  }

 private:
  // Returns the row to continue at, or 0 at the end of the granule.
  uint32_t scan_granule(GranuleScanner& scanner, PartScan& scan) const {
    const GranuleMatch& match = scan.matches[scan.next_match_index];
    if (!scanner.open_granule(*scan.part, match, scan_.time_range)) return 0;
    RowList accepted_rows;
    uint32_t next_row = 0;
    for (const uint32_t row : scanner.select_rows({scan.next_row, UINT32_MAX}, scan.blocks)) {
      if (scanner.verify_row(row)) accepted_rows.push_back(row);
      if (!scanner.get_granule().is_step_over()) continue;
      next_row = row + 1;
      break;
    }
    scan.mask.add_rows(match.granule->index, accepted_rows);
    return next_row;
  }

  Runtime& runtime_;
  const BlockNumber last_block_;
  const LogScan scan_;
  ScanContext context_;
  std::optional<PlanPool> plans_;
};

Task<Result<RowMask>> select_rows(std::shared_ptr<FilterScan> filter, std::shared_ptr<const Snapshot> snapshot,
                                  VisiblePart visible, BlockRange blocks) {
  const PartSummary& summary = visible.part.summary;
  blocks.last = std::min(blocks.last, filter->get_last_block());
  if (!blocks.overlaps(visible.part.blocks) ||
      !filter->get_time_range().overlaps(summary.min_timestamp_ns, summary.max_timestamp_ns)) {
    co_return visible.mask ? *visible.mask : RowMask();
  }
  const auto scan = std::make_shared<PartScan>(std::move(visible), blocks);
  absl::Cleanup cancel_scan = [&filter] { filter->cancel(); };
  for (bool has_more = true; has_more;) {
    const auto run_slice = [filter, snapshot, scan] { return filter->run_slice(snapshot, *scan); };
    const Result<bool> result =
        co_await (scan->visible.part.is_remote() ? run_object_work(filter->get_runtime(), run_slice)
                                                 : run_work(filter->get_runtime(), WorkClass::kLongQuery, run_slice));
    if (!result) co_return result.get_error();
    has_more = *result;
  }
  std::move(cancel_scan).Cancel();
  co_return std::move(scan->mask);
}

}  // namespace

RowSelector make_filter_selector(Runtime& runtime, FileSystem& file_system, const DeleteLinesRequest& request) {
  const auto make_filter = [&runtime, &file_system, request] {
    return std::make_shared<FilterScan>(runtime, file_system, request);
  };
  // A FilterScan runs one slice at a time.
  return [make_filter, local_filter = make_filter()](std::shared_ptr<const Snapshot> snapshot,
                                                     const VisiblePart& visible, BlockRange blocks) {
    return select_rows(visible.part.is_remote() ? make_filter() : local_filter, std::move(snapshot), visible, blocks);
  };
}

}  // namespace wintrail
