#include "query/gateway/line_merger.h"

#include <algorithm>
#include <cmath>

#include "query/gateway/shard_client.h"
#include "query/tie_history.h"

namespace wintrail {
namespace {

// A shard that has all of a page of 100 lines in one granule can return it in one round.
constexpr size_t kMinRequestLines = 128;
// A search of this many shards often finds nothing in most. It must not wait for the link credit of full replies.
constexpr size_t kMinSparseShardCount = 4;
// Beyond this many shards, a page grows rather than let each request return only a few lines.
constexpr uint64_t kMaxPageDivisor = 128;

}  // namespace

LineMerger::LineMerger(uint32_t limit, bool is_forward, uint64_t page_bytes, std::shared_ptr<QueryMemory> memory)
    : capacity_(limit == 0 ? 0 : size_t{limit} + 1),
      is_forward_(is_forward),
      page_bytes_(page_bytes),
      memory_(std::move(memory)) {}

void LineMerger::add_shards(std::vector<ShardQueryRequest> requests) {
  for (ShardQueryRequest& request : requests) {
    size_t share = std::max(capacity_ * 5 / (4 * requests.size()), kMinRequestLines);
    if (requests.size() >= kMinSparseShardCount) share = std::min<size_t>(share, kMaxUnpacedLineCount);
    request.log_scan->limit = std::min(capacity_, share);
    // Two standard deviations above the mean, if the lines are spread over the shards at random.
    const double mean = static_cast<double>(capacity_) / static_cast<double>(requests.size());
    request.log_scan->sufficient_line_count = static_cast<uint32_t>(mean + 2 * std::sqrt(mean)) + 1;
    const ShardId shard = request.shard;
    sources_[shard].request = std::move(request);
  }
}

bool LineMerger::precedes(const LineKey& left, const LineKey& right) const {
  const auto order = std::tie(left.timestamp_ns, left.shard, left.block, left.service) <=>
                     std::tie(right.timestamp_ns, right.shard, right.block, right.service);
  if (order == 0) return left.ordinal < right.ordinal;
  return is_forward_ == (order < 0);
}

size_t LineMerger::count_preceding_lines(const Source& source) const {
  const auto is_preceding = [&](const ResultLine& line) { return !precedes(*source.frontier, line.key); };
  return std::ranges::partition_point(lines_, is_preceding) - lines_.begin();
}

const LineMerger::Source* LineMerger::find_blocking_source() const {
  const Source* blocking = nullptr;
  for (const auto& [shard, source] : sources_) {
    if (source.frontier && (blocking == nullptr || precedes(*source.frontier, *blocking->frontier))) blocking = &source;
  }
  return blocking;
}

size_t LineMerger::count_final_lines() const {
  const Source* blocking = find_blocking_source();
  return blocking == nullptr ? lines_.size() : count_preceding_lines(*blocking);
}

std::vector<ShardQueryRequest> LineMerger::make_requests() {
  memory_->release_bytes(std::exchange(releasable_bytes_, 0));
  const Source* blocking = find_blocking_source();
  const size_t final_count = count_final_lines();
  uint64_t final_bytes = 0;
  for (size_t index = 0; index < final_count; ++index) final_bytes += get_line_bytes(lines_[index]);
  // The last page must know whether more lines follow.
  const bool is_page_ready = final_bytes >= page_bytes_ / 2 && final_count + 1 != capacity_;

  std::vector<ShardQueryRequest> requests;
  const auto active_count = static_cast<uint64_t>(
      std::ranges::count_if(sources_, [](const auto& entry) { return entry.second.is_new || entry.second.frontier; }));
  for (auto& [shard, source] : sources_) {
    LogScan& scan = *source.request.log_scan;
    scan.max_bytes = (page_bytes_ / std::clamp<uint64_t>(active_count, 1, kMaxPageDivisor)) + 1;
    if (!std::exchange(source.is_new, false)) {
      if (is_page_ready || !source.frontier) continue;
      const size_t preceding_count = count_preceding_lines(source);
      scan.needs_first_line = &source == blocking;
      if (preceding_count == capacity_) continue;
      // Another shard is asked ahead of need only if its buffer is low and its next line may fit.
      const bool may_be_oversized = source.is_frontier_pending && source.buffered_bytes == 0;
      if (!scan.needs_first_line && (source.buffered_bytes > scan.max_bytes / 2 || may_be_oversized)) continue;
      // Often one shard has a long run of the lines, such as those of one upload.
      if (scan.needs_first_line) scan.max_bytes = std::max(scan.max_bytes, page_bytes_ / 8);
      scan.limit = std::min(capacity_ - preceding_count, size_t{4} * scan.limit);
      scan.sufficient_line_count = scan.limit;
      if (lines_.size() == capacity_) {
        (is_forward_ ? scan.time_range.max_ns : scan.time_range.min_ns) = lines_.back().key.timestamp_ns;
      }
    }
    requests.push_back(source.request);
  }
  return requests;
}

void LineMerger::release_bytes(const ResultLine& line) {
  sources_.at(line.key.shard).buffered_bytes -= get_line_bytes(line);
  releasable_bytes_ += get_line_bytes(line);
}

void LineMerger::merge_lines(std::vector<ResultLine> lines) {
  const auto is_ordered = [this](const ResultLine* left, const ResultLine* right) {
    return precedes(left->key, right->key);
  };
  const auto get_address = [](ResultLine& line) { return &line; };
  std::vector<ResultLine*> old_order(lines_.size());
  std::vector<ResultLine*> new_order(lines.size());
  std::ranges::transform(lines_, old_order.begin(), get_address);
  std::ranges::transform(lines, new_order.begin(), get_address);
  std::ranges::sort(new_order, is_ordered);
  std::vector<ResultLine*> order(old_order.size() + new_order.size());
  std::ranges::merge(old_order, new_order, order.begin(), is_ordered);
  std::deque<ResultLine> merged;
  for (ResultLine* line : order) merged.size() < capacity_ ? merged.push_back(std::move(*line)) : release_bytes(*line);
  lines_ = std::move(merged);
}

void LineMerger::add_replies(const std::vector<std::pair<ShardId, ShardQueryReply>>& replies) {
  std::vector<ResultLine> lines;
  for (const auto& [shard, reply] : replies) {
    auto result = decode_value<LogScanResult>(reply.results.at(0));
    Source& source = sources_.at(shard);
    source.has_reply = true;
    // Later rounds read the blocks of the first, whose position the answer reports, even from another replica.
    LogScan& scan = *source.request.log_scan;
    source.request.requirement = {
        .min_position = reply.position, .allows_stale = true, .min_position_hash = reply.unconfirmed_hash};
    scan.blocks.last = std::min(scan.blocks.last, reply.last_block);
    if (!result.lines.empty()) {
      scan.after = result.lines.back().key;
      scan.is_continuation = true;
      extend_tie_history(scan.tie_history, result.lines);
    }
    source.is_frontier_pending = result.next_key.has_value();
    // A shard's search costs in proportion to the limit, however few of the lines fit.
    if (source.is_frontier_pending) scan.limit = (result.lines.size() / 2) + 1;
    source.frontier = std::move(result.next_key);
    if (!source.frontier && result.may_have_more && !result.lines.empty()) source.frontier = scan.after;

    uint64_t byte_count = 0;
    for (const ResultLine& line : result.lines) byte_count += get_line_bytes(line);
    source.buffered_bytes += byte_count;
    memory_->release_bytes(reply.results[0].size());
    memory_->add_bytes(byte_count);
    std::ranges::move(result.lines, std::back_inserter(lines));
  }
  merge_lines(std::move(lines));
}

std::vector<ResultLine> LineMerger::take_page() {
  const size_t line_count = std::min(count_final_lines(), std::max<size_t>(capacity_, 1) - 1);
  std::vector<ResultLine> page;
  page.reserve(line_count);
  for (; page.size() < line_count; lines_.pop_front()) {
    release_bytes(lines_.front());
    page.push_back(std::move(lines_.front()));
  }
  capacity_ -= line_count;
  return page;
}

void LineMerger::skip_lines(TimeRange time_range, uint32_t limit) {
  for (const ResultLine& line : std::exchange(lines_, {})) release_bytes(line);
  capacity_ = size_t{limit} + 1;
  std::vector<ShardQueryRequest> requests;
  for (auto& [shard, source] : std::exchange(sources_, {})) {
    if (!source.has_reply) continue;
    LogScan& scan = *requests.emplace_back(std::move(source.request)).log_scan;
    scan.time_range = time_range;
    scan.after.reset();
    scan.tie_history = {};
    scan.needs_first_line = false;
  }
  add_shards(std::move(requests));
}

bool LineMerger::is_finished() const { return capacity_ <= 1 || find_blocking_source() == nullptr; }

}  // namespace wintrail
