// Returns a shard's first lines: a LineSearch finds them, and only those that fit the reply are read in full and
// rendered.

#include <algorithm>
#include <mutex>
#include <numeric>

#include "common/checksum.h"
#include "query/shard/line_renderer.h"
#include "query/shard/line_search.h"
#include "query/shard/plan_pool.h"
#include "query/shard/tied_rows.h"
#include "query/tie_history.h"

namespace wintrail {
namespace {

// A larger reply would stall the event loops that copy it. The gateway asks again for the rest.
constexpr uint64_t kMaxReplyBytes = uint64_t{16} << 20;
// A page with more lines than the first renders a sample first, whose size tells how many more fit the reply.
constexpr size_t kMaxUnsampledLineCount = 512;
constexpr size_t kSampleLineCount = 64;
// After a cursor with a lower ordinal, finding the returned lines again is cheaper than locating its row.
constexpr uint64_t kMinNumberedOrdinal = 256;
constexpr uint64_t kMinCachedResultCount = 16;
// What a tail gets of the message of a line that is too large to return.
constexpr size_t kPlaceholderMessageBytes = 1024;

size_t get_byte_count(const ResultLine& line) { return line.text.size() + line.stream.size(); }

// Returns the query that finds the lines of `scan`.
logql::LogQuery make_search_query(const LogScan& scan) {
  logql::LogQuery query = parse_scan_query(scan);
  if (!scan.returns_discarded_rows) return query;
  std::erase_if(query.stages, [](const logql::Stage& stage) {
    const auto* filter = std::get_if<logql::LabelFilter>(&stage);
    return filter == nullptr || !filter->is_in_selector || get_label_source(filter->name) != LabelSource::kService;
  });
  return query;
}

class LogJob : public ScanJob {
 public:
  LogJob(Slice& slice, LogScan scan)
      : context_(slice.context),
        scan_(std::move(scan)),
        max_bytes_(scan_.max_bytes == 0 ? kMaxReplyBytes : std::min(scan_.max_bytes, kMaxReplyBytes)),
        plans_(slice, make_search_query(scan_)),
        search_(context_, scan_, known_, GranuleScanner::searches_ids(*plans_.lease_plan())) {
    if (known_) context_.counted_granules.emplace();
    if (scan_.returns_discarded_rows) row_plans_.emplace(slice, parse_scan_query(scan_));
  }

  bool run_steps(Slice& slice) override {
    const PlanPool::Lease plan = plans_.lease_plan();
    GranuleScanner scanner(*plan, slice);
    bool has_more = true;
    while (has_more && !slice.is_over()) {
      has_more = is_rendering_ ? run_render_step(scanner) : search_.run_step(scanner, pruner_);
    }
    return has_more;
  }

  std::optional<SharedBytes> finish_phase(Slice& slice) override {
    if (!std::exchange(is_rendering_, true)) {
      const PlanPool::Lease plan = plans_.lease_plan();
      GranuleScanner scanner(*plan, slice);
      FoundLines found = search_.take_lines(scanner);
      found_ = std::move(found.lines);
      result_.may_have_more = found.may_have_more;
      is_last_timestamp_complete_ = found.is_last_timestamp_complete;
      line_limit_ = found_.size();
      queue_lines(found_.size() <= kMaxUnsampledLineCount ? found_.size() : kSampleLineCount);
      return std::nullopt;
    }
    if (result_.lines.size() < line_limit_) {
      // The margin saves a last phase for a few lines.
      queue_lines(
          ((max_bytes_ - rendered_bytes_) * result_.lines.size() / std::max<uint64_t>(rendered_bytes_, 1) * 9 / 8) + 1);
      return std::nullopt;
    }
    if (line_limit_ < found_.size()) {
      result_.may_have_more = true;
      result_.next_key = found_[line_limit_].key;
      result_.lines.resize(line_limit_);
    }
    slice.statistics.matched_line_count += result_.lines.size();
    SharedBytes result(encode_value(result_));
    if (cache_key_) cache_result(result);
    return result;
  }

 private:
  // Indexes into found_, of lines in one granule. The first to render is last.
  using RenderTask = std::vector<uint32_t>;

  std::optional<BatchKey> make_cache_key() {
    const Snapshot& snapshot = *context_.snapshot;
    if (context_.caches->lines.get_capacity_bytes() == 0 || scan_.is_forward || scan_.after || scan_.limit == 0 ||
        !scan_.blocks.contains(snapshot.blocks) || plans_.lease_plan()->reads_clock) {
      return std::nullopt;
    }
    const LogScan rendering{.query = scan_.query,
                            .format = scan_.format,
                            .max_bytes = scan_.max_bytes > 0 ? 1U : 0U,
                            .dialect = scan_.dialect,
                            .keeps_oversized_lines = scan_.keeps_oversized_lines,
                            .max_text_bytes = scan_.max_text_bytes};
    return compute_batch_key(plans_.encode_scope(context_.tenant), encode_value(std::pair(snapshot.shard, rendering)));
  }

  std::optional<KnownLines> find_known_lines() const {
    const auto cached = cache_key_ ? context_.caches->lines.find_value(*cache_key_) : nullptr;
    if (!cached || !cached->origin.is_prefix_of(*context_.snapshot)) return std::nullopt;
    return KnownLines{cached->time_range, cached->origin.blocks.last,
                      decode_value<LogScanResult>(cached->result).lines};
  }

  void cache_result(const SharedBytes& result) {
    ResultCache<CachedLines>& cache = context_.caches->lines;
    TimeRange time_range = scan_.time_range;
    if (result_.may_have_more) {
      if (result_.lines.empty() || result_.lines.back().key.timestamp_ns == time_range.max_ns) return;
      time_range.min_ns =
          result_.lines.back().key.timestamp_ns + (is_last_timestamp_complete_ && !result_.next_key ? 0 : 1);
    }
    // Only its granule gives a line's row number.
    const auto is_numbered = [](const ResultLine& line) { return line.key.ordinal > kMaxUnrecordedTieCount; };
    if (result.size() > cache.get_capacity_bytes() / kMinCachedResultCount ||
        std::ranges::any_of(result_.lines, is_numbered))
      return;
    cache.insert_value(*cache_key_, {ResultOrigin(*context_.snapshot, scan_.time_range.min_ns), time_range, result});
  }

  // True if a TieHistory may not locate the line at `index` of the reply after a deletion. The history also remembers
  // deleted lines, so it can be full, or already incomplete, at a low ordinal.
  bool needs_row_numbers(size_t index) const {
    const LineKey& key = found_[index].key;
    const std::optional<LineKey>& cursor = scan_.after;
    if (key.ordinal > kMaxUnrecordedTieCount) return true;
    return cursor &&
           std::tie(key.timestamp_ns, key.shard, key.block, key.service) ==
               std::tie(cursor->timestamp_ns, cursor->shard, cursor->block, cursor->service) &&
           (cursor->original_row_number > 0 || scan_.tie_history.row_hashes.size() + index >= kMaxUnrecordedTieCount);
  }

  // Lets the next phase render up to `line_count` more lines.
  void queue_lines(size_t line_count) {
    absl::flat_hash_map<std::pair<const ScannedPart*, uint32_t>, size_t> task_indexes;
    const size_t first = result_.lines.size();
    for (size_t index = first; index < std::min(first + line_count, found_.size()); ++index) {
      const FoundLine& line = found_[index];
      result_.lines.push_back({line.key});
      if (line.known_line != nullptr) {
        result_.lines.back().text = line.known_line->text;
        result_.lines.back().stream = line.known_line->stream;
        rendered_bytes_ += get_byte_count(*line.known_line);
        continue;
      }
      const auto [entry, is_new] = task_indexes.try_emplace(
          {line.granule->part.get(), line.granule->match.granule->index}, render_tasks_.size());
      if (is_new) render_tasks_.emplace_back();
      render_tasks_[entry->second].push_back(index);
      if (!needs_row_numbers(index)) continue;
      if (numbering_tasks_.empty() || numbering_tasks_.back().second != index)
        numbering_tasks_.emplace_back(index, index);
      numbering_tasks_.back().second = index + 1;
    }
    drop_excess_lines();
    // Leading lines are rendered first, because they decide whether the others fit.
    std::ranges::reverse(render_tasks_);
    std::ranges::for_each(render_tasks_, std::ranges::reverse);
  }

  bool run_render_step(GranuleScanner& scanner) {
    std::unique_lock lock(mutex_);
    if (!render_tasks_.empty()) {
      RenderTask task = std::move(render_tasks_.back());
      render_tasks_.pop_back();
      lock.unlock();
      render_lines(std::move(task), scanner);
      return true;
    }
    if (numbering_tasks_.empty()) return false;
    const auto [first, end] = numbering_tasks_.back();
    numbering_tasks_.pop_back();
    lock.unlock();
    const ScannedGranule& granule = *found_[first].granule;
    const TiedRows rows(scanner.get_granule(), *granule.part, granule.match.granule->segment_index, found_[first].key,
                        scan_.is_forward);
    const OriginalRowNumbers numbers(*granule.part, context_.tenant, found_[first].key, scan_.is_forward);
    for (size_t index = first; index < end; ++index) {
      LineKey& key = result_.lines[index].key;
      const uint64_t row_number =
          rows.get_row_number(make_row_location(found_[index].granule->match.granule->index, found_[index].row));
      key.original_row_number = numbers.convert_row_number(row_number);
      // A row number would count masked rows, which the part's rewrite removes.
      if (key.ordinal >= kMinNumberedOrdinal && !granule.part->logged.mask) key.row_number = row_number;
    }
    return true;
  }

  // A gateway holds the other shards' lines beside it, and a peer message has at most 256 MiB.
  uint64_t get_max_line_bytes() const { return std::min(context_.memory.get_max_bytes(), uint64_t{256} << 20) / 8 * 7; }

  void render_lines(RenderTask task, GranuleScanner& scanner) {
    const ScannedGranule& granule = *found_[task.back()].granule;
    scanner.open_granule(*granule.part, granule.match, scan_.time_range);
    std::string buffer;
    const LineRenderer renderer(scan_.format, /*defers_escapes=*/scan_.max_bytes > 0);
    const PlanPool::Lease row_plan = row_plans_ ? row_plans_->lease_plan() : nullptr;
    std::vector<size_t> offsets = {0};
    std::vector<uint64_t> row_hashes;
    for (auto index = task.rbegin(); index != task.rend() && *index < line_limit_ && buffer.size() <= max_bytes_ &&
                                     !scanner.get_granule().is_step_over();
         ++index) {
      const FoundLine& found = found_[*index];
      const auto render_line = [&](const LogLine& line) {
        renderer.append_text(buffer, line, found.key);
        offsets.push_back(buffer.size());
        renderer.append_stream(buffer, line);
        offsets.push_back(buffer.size());
      };
      const size_t line_offset = buffer.size();
      // The stages would take long on a message that is left out anyway.
      const bool is_omitted =
          scan_.max_text_bytes > 0 && scanner.get_granule().read_message(found.row).size() > scan_.max_text_bytes;
      LogLine* const line = is_omitted ? nullptr : &scanner.read_accepted_line(found.row);
      if (line != nullptr && (!row_plan || row_plan->run_all_stages(*line))) {
        render_line(*line);
      } else {
        offsets.insert(offsets.end(), 2, line_offset);
      }
      if (scan_.max_text_bytes > 0 && offsets.end()[-2] - line_offset > scan_.max_text_bytes) {
        buffer.resize(line_offset);
        buffer.shrink_to_fit();
        std::fill(offsets.end() - 2, offsets.end(), line_offset);
      }
      if (scan_.keeps_oversized_lines && buffer.size() - line_offset > get_max_line_bytes()) {
        buffer.resize(line_offset);
        buffer.shrink_to_fit();
        offsets.resize(offsets.size() - 2);
        const Row row = scanner.get_granule().read_row(found.row);
        LogLine placeholder;
        placeholder.load_row({row.timestamp_ns, row.service, row.level}, scan_.dialect);
        placeholder.set_message(row.message.substr(0, kPlaceholderMessageBytes));
        placeholder.set_error(kLimitError, "");
        render_line(placeholder);
      }
      row_hashes.push_back(found.key.mask_position ? hash_row_content(scanner.get_granule().read_row(found.row)) : 0);
    }
    const SharedBytes bytes(std::move(buffer));
    const auto get_piece = [&](size_t index) {
      return bytes.make_slice(bytes.get_view().substr(offsets[index], offsets[index + 1] - offsets[index]));
    };
    const std::scoped_lock lock(mutex_);
    for (size_t piece = 0; piece + 1 < offsets.size() && task.back() < line_limit_; piece += 2) {
      ResultLine& line = result_.lines[task.back()];
      task.pop_back();
      line.key.row_hash = row_hashes[piece / 2];
      line.text = get_piece(piece);
      line.stream = get_piece(piece + 1);
      rendered_bytes_ += get_byte_count(line);
    }
    drop_excess_lines();
    if (!task.empty() && task.back() < line_limit_) render_tasks_.push_back(std::move(task));
    // A first line of any size must be readable, so no more than max_bytes_ counts against the query's limit.
    const uint64_t charged_bytes = std::clamp(rendered_bytes_, charged_bytes_, max_bytes_);
    context_.memory.add_bytes(charged_bytes - std::exchange(charged_bytes_, charged_bytes));
  }

  void drop_excess_lines() {
    if (rendered_bytes_ <= max_bytes_) return;
    const size_t min_count = scan_.needs_first_line || scan_.max_bytes == 0 ? 1 : 0;
    size_t count = std::min<size_t>(line_limit_, result_.lines.size());
    while (rendered_bytes_ > max_bytes_ && count > min_count) {
      ResultLine& line = result_.lines[--count];
      rendered_bytes_ -= get_byte_count(line);
      line.text = line.stream = {};
    }
    line_limit_ = count;
  }

  ScanContext& context_;
  LogScan scan_;
  uint64_t max_bytes_;
  PlanPool plans_;
  std::optional<PlanPool> row_plans_;  // Of the whole query, if plans_ only select its services.
  RollupPruner pruner_{plans_.lease_plan()->message_filters};
  std::optional<BatchKey> cache_key_ = make_cache_key();  // Set if the cache applies.
  std::optional<KnownLines> known_ = find_known_lines();
  LineSearch search_;
  bool is_rendering_ = false;
  bool is_last_timestamp_complete_ = false;
  std::vector<FoundLine> found_;
  // The lines from this index on do not fit the reply.
  std::atomic<size_t> line_limit_ = 0;

  std::mutex mutex_;
  std::vector<RenderTask> render_tasks_;
  // Ranges of found_ whose keys differ only in the ordinal.
  std::vector<std::pair<size_t, size_t>> numbering_tasks_;
  uint64_t rendered_bytes_ = 0;
  uint64_t charged_bytes_ = 0;
  LogScanResult result_;  // Has a line for each one that has been queued.
};

}  // namespace

std::unique_ptr<ScanJob> make_log_job(Slice& slice, LogScan scan) {
  return std::make_unique<LogJob>(slice, std::move(scan));
}

}  // namespace wintrail
