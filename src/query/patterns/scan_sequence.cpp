#include "query/patterns/scan_sequence.h"

#include "common/json_text.h"

namespace wintrail {

Task<Result<LogResult>> ScanSequence::read_lines(LogScan scan) {
  scan.dialect = dialect_;
  Result<LogResult> result = co_await gateway_.query_logs(std::move(scan), get_options());
  if (result) add_coverage(result->coverage);
  co_return result;
}

MergedCounts ScanSequence::merge_replies(const std::vector<CountScan>& scans, const ShardCounts& counts,
                                         const CancellationFlag& is_cancelled) {
  counts.memory->release_bytes(count_result_bytes(counts.replies));  // The mergers count them.
  MergedCounts merged{{}, counts.memory, is_cancelled};
  for (size_t index = 0; index < scans.size(); ++index) {
    CountMerger& merger = merged.scans.emplace_back(scans[index], *counts.memory, is_cancelled);
    for (const auto& [shard, reply] : counts.replies) merger.add_result(reply.results.at(index));
  }
  return merged;
}

ReadOptions ScanSequence::get_options() const {
  ReadOptions options = options_;
  options.elapsed_time = get_runtime().get_time() - start_time_;
  return options;
}

void ScanSequence::add_coverage(const Coverage& coverage) {
  for (const auto& [shard, position] : coverage.positions) {
    Position& earliest = coverage_.positions.try_emplace(shard, position).first->second;
    earliest = std::min(earliest, position);
  }
  for (const ShardId shard : coverage.missing_shards) {
    if (std::ranges::count(coverage_.missing_shards, shard) == 0) coverage_.missing_shards.push_back(shard);
  }
  coverage_.statistics += coverage.statistics;
  coverage_.elapsed_time = get_runtime().get_time() - start_time_;
}

std::string quote_logql_string(std::string_view text) {
  const auto needs_escape = [](char byte) { return byte == '`' || static_cast<uint8_t>(byte) < ' '; };
  if (text.find_first_of("\"\\") != std::string_view::npos && std::ranges::none_of(text, needs_escape))
    return fmt::format("`{}`", text);
  // LogQL accepts all escapes that this writes.
  std::string quoted;
  append_json_string(quoted, text);
  return quoted;
}

}  // namespace wintrail
