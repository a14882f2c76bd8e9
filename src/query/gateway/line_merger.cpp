#include "query/gateway/line_merger.h"

#include <algorithm>
#include <cmath>

namespace wintrail {
namespace {

// A shard that has all of a page of 100 lines in one granule can return it in one round.
constexpr size_t kMinRequestLines = 128;

}  // namespace

LineMerger::LineMerger(std::vector<ShardQueryRequest> requests, uint32_t limit, std::shared_ptr<QueryMemory> memory)
    : next_requests_(std::move(requests)),
      capacity_(size_t{limit} + 1),
      is_forward_(!next_requests_.empty() && next_requests_[0].log_scan->is_forward),
      memory_(std::move(memory)) {
  for (ShardQueryRequest& request : next_requests_) {
    const size_t share = std::max(capacity_ * 5 / (4 * next_requests_.size()), kMinRequestLines);
    request.log_scan->limit = limit == 0 ? 0 : std::min(capacity_, share);
    // Two standard deviations above the mean, if the lines are spread over the shards at random.
    const double mean = static_cast<double>(capacity_) / static_cast<double>(next_requests_.size());
    request.log_scan->sufficient_line_count = static_cast<uint32_t>(mean + 2 * std::sqrt(mean)) + 1;
    requests_[request.shard] = request;
  }
}

bool LineMerger::precedes(const LineKey& left, const LineKey& right) const {
  const auto order = std::tie(left.timestamp_ns, left.shard, left.block, left.service) <=>
                     std::tie(right.timestamp_ns, right.shard, right.block, right.service);
  if (order == 0) return left.ordinal < right.ordinal;
  return is_forward_ == (order < 0);
}

void LineMerger::merge_lines(std::vector<ResultLine> lines) {
  std::vector<ResultLine> merged;
  merged.reserve(std::min(capacity_, lines_.size() + lines.size()));
  auto old_line = lines_.begin();
  auto new_line = lines.begin();
  while (merged.size() < capacity_ && (old_line != lines_.end() || new_line != lines.end())) {
    const bool takes_new =
        old_line == lines_.end() || (new_line != lines.end() && precedes(new_line->key, old_line->key));
    merged.push_back(std::move(takes_new ? *new_line++ : *old_line++));
  }
  lines_ = std::move(merged);
}

void LineMerger::add_replies(const std::vector<std::pair<ShardId, ShardQueryReply>>& replies) {
  std::vector<ShardQueryRequest*> unfinished;
  for (const auto& [shard, reply] : replies) {
    auto result = decode_value<LogScanResult>(reply.results.at(0));
    if (result.may_have_more && !result.lines.empty()) {
      // Later rounds read the blocks of the first, whose position the answer reports, even from another replica.
      ShardQueryRequest& request = requests_.at(shard);
      request.requirement = {.min_position = reply.position, .allows_stale = true};
      request.log_scan->blocks.last = std::min(request.log_scan->blocks.last, reply.last_block);
      request.log_scan->after = result.lines.back().key;
      unfinished.push_back(&request);
    }
    const size_t old_count = lines_.size();
    merge_lines(std::move(result.lines));
    memory_->add_bytes((lines_.size() - old_count) * sizeof(ResultLine));
  }
  for (ShardQueryRequest* request : unfinished) {
    LogScan& scan = *request->log_scan;
    const auto is_settled = [&](const ResultLine& line) { return !precedes(*scan.after, line.key); };
    const size_t settled_count = std::ranges::partition_point(lines_, is_settled) - lines_.begin();
    if (settled_count == capacity_) continue;
    scan.limit = std::min(capacity_ - settled_count, size_t{4} * scan.limit);
    scan.sufficient_line_count = scan.limit;
    if (lines_.size() == capacity_) {
      (is_forward_ ? scan.time_range.max_ns : scan.time_range.min_ns) = lines_.back().key.timestamp_ns;
    }
    next_requests_.push_back(*request);
  }
}

}  // namespace wintrail
