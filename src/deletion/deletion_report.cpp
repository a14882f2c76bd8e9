#include "deletion/deletion_report.h"

namespace wintrail {
namespace {

// Shards drop their oldest records at different times, so those would look unacknowledged.
constexpr size_t kMaxReportCount = kMaxLoggedDeletionCount / 2;

}  // namespace

std::vector<DeletionReport> make_deletion_reports(std::span<const ShardDeletions> shards) {
  struct Totals {
    DeletionReport report;
    uint32_t confirmed_shard_count = 0;
  };
  std::map<std::pair<int64_t, uint64_t>, Totals> requests;
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    const auto& [log, pending_work] = shards[shard];
    for (const LoggedDeletion& deletion : log.deletions) {
      auto& [report, confirmed_shard_count] = requests[{deletion.request.creation_time_ns, deletion.request.id}];
      report.request = deletion.request;
      report.line_count += deletion.row_count;
      confirmed_shard_count += deletion.is_confirmed ? 1 : 0;
      if (deletion.position <= log.completed_position) continue;
      report.state = DeletionState::kHidden;
      if (report.pending_work.empty() && !pending_work.empty()) {
        report.pending_work = fmt::format("shard {}: {}", shard, pending_work);
      }
    }
  }
  while (requests.size() > kMaxReportCount) requests.erase(requests.begin());
  std::vector<DeletionReport> reports;
  for (auto& [key, totals] : requests) {
    if (totals.confirmed_shard_count < totals.report.request.shard_count)
      totals.report.state = DeletionState::kUnacknowledged;
    reports.push_back(std::move(totals.report));
  }
  return reports;
}

}  // namespace wintrail
