// Finds a shard's first `limit` lines in two phases. The search visits parts and granules in the order of their best
// possible timestamp, keeps only the locations of the best rows, and ends when nothing left can beat them. Only the
// winners are then read in full and rendered.

#include <algorithm>
#include <mutex>
#include <utility>

#include "part/service_key.h"
#include "query/shard/line_renderer.h"
#include "query/shard/plan_pool.h"
#include "query/shard/template_scanner.h"

namespace wintrail {
namespace {

// A larger reply would stall the event loops that copy it. The gateway asks again for the rest.
constexpr size_t kMaxReplyBytes = size_t{16} << 20;
// A page with more lines than the first renders a sample first, whose size tells how many more fit the reply.
constexpr size_t kMaxUnsampledLineCount = 512;
constexpr size_t kSampleLineCount = 64;

// The granules of this many of the newest blocks are cached. They fill the default capacity at the floor load.
constexpr uint64_t kCachedBlockCount = 4;

// A search that has read this many granules without a match consults template summaries. Building one costs
// more than most searches do.
constexpr uint64_t kMinFailedGranuleCount = 32;

// A part that has not been opened yet, or else a group of its granules, or one granule.
struct Candidate {
  int64_t best_time_rank = 0;
  const VisiblePart* visible_part = nullptr;
  std::shared_ptr<const ScannedPart> part;
  GranuleMatch match;
  std::vector<GranuleMatch> group;
};

// Ascends in the direction of the scan: a backward scan complements each field. A part's rows are sorted by service,
// so `location` orders equal timestamps of one block as LineKey does.
struct Rank {
  int64_t time = 0;
  uint64_t block = 0;
  uint64_t location = 0;

  auto operator<=>(const Rank&) const = default;
};

struct Hit {
  Rank rank;
  std::shared_ptr<const Candidate> candidate;
  const ServiceRun* run = nullptr;
  uint32_t row = 0;
};

class LogJob : public ScanJob {
 public:
  LogJob(ScanContext& context, LogScan scan)
      : context_(context), scan_(std::move(scan)), plans_(parse_scan_query(scan_)) {
    if (scan_.limit == 0 || (scan_.after && !start_after_cursor())) return;
    for (const VisiblePart& visible : context.snapshot->parts) {
      const LoggedPart& part = visible.part;
      if (part.blocks.last >= scan_.blocks.first && part.blocks.first <= scan_.blocks.last &&
          scan_.time_range.overlaps(part.summary.min_timestamp_ns, part.summary.max_timestamp_ns)) {
        push_candidate({get_best_time_rank(part.summary), &visible});
      }
    }
  }

  bool run_steps(Slice& slice) override {
    const PlanPool::Lease plan = plans_.lease_plan();
    GranuleScanner scanner(*plan, slice);
    TemplateScanner templates(scanner, slice);
    bool has_more = true;
    while (has_more && !slice.is_over()) {
      has_more = is_rendering_ ? render_next_granule(scanner) : search_next_candidate(scanner, templates);
    }
    scanner.close_granule();
    return has_more;
  }

  std::optional<SharedBytes> finish_phase() override {
    if (!std::exchange(is_rendering_, true)) {
      prepare_rendering();
      queue_lines(render_tasks_.size() <= kMaxUnsampledLineCount ? render_tasks_.size() : kSampleLineCount);
      return std::nullopt;
    }
    if (queued_task_count_ < render_tasks_.size() && rendered_bytes_ < kMaxReplyBytes) {
      // The margin saves a last phase for a few lines.
      queue_lines(((kMaxReplyBytes - rendered_bytes_) * queued_task_count_ / rendered_bytes_ * 9 / 8) + 1);
      return std::nullopt;
    }
    result_.may_have_more |= queued_task_count_ < render_tasks_.size();
    result_.lines.resize(queued_task_count_);
    size_t byte_count = 0;
    const auto end = std::ranges::find_if(result_.lines, [&](const ResultLine& line) {
      return std::exchange(byte_count, byte_count + line.text.size() + line.stream.size()) > kMaxReplyBytes;
    });
    result_.may_have_more |= end != result_.lines.end();
    result_.lines.erase(end, result_.lines.end());
    return SharedBytes(encode_value(result_));
  }

 private:
  template <class Integer>
  Integer orient_value(Integer value) const {
    return scan_.is_forward ? value : ~value;
  }

  template <class Bounded>
  int64_t get_best_time_rank(const Bounded& rows) const {
    return orient_value(scan_.is_forward ? rows.min_timestamp_ns : rows.max_timestamp_ns);
  }

  // Returns false if no timestamp can follow the cursor.
  bool start_after_cursor() {
    const LineKey& cursor = *scan_.after;
    const ShardId shard = context_.snapshot->shard;
    int64_t first_time_rank = orient_value(cursor.timestamp_ns);
    if (orient_value(shard.value) < orient_value(cursor.shard.value) &&
        __builtin_add_overflow(first_time_rank, 1, &first_time_rank)) {
      return false;
    }
    int64_t& first_ns = scan_.is_forward ? scan_.time_range.min_ns : scan_.time_range.max_ns;
    first_ns = orient_value(std::max(orient_value(first_ns), first_time_rank));
    if (shard == cursor.shard) {
      capacity_ += std::min<uint64_t>(cursor.ordinal, UINT32_MAX);
    } else {
      scan_.after.reset();
    }
    return true;
  }

  // Rows that equal the cursor stay, because their ordinals are known only once all of them are.
  bool precedes_cursor(int64_t timestamp_ns, BlockNumber block, std::string_view service) const {
    if (!scan_.after || timestamp_ns != scan_.after->timestamp_ns) return false;
    const auto order = std::pair(block, get_key_service(service)) <=>
                       std::pair(scan_.after->block, std::string_view(scan_.after->service));
    return scan_.is_forward ? order < 0 : order > 0;
  }

  void push_candidate(Candidate candidate) {
    candidates_.push_back(std::move(candidate));
    std::ranges::push_heap(candidates_, std::greater(), &Candidate::best_time_rank);
  }

  // True if no remaining candidate can hold a row that precedes `hit`.
  bool is_settled(const Hit& hit) const {
    return candidates_.empty() || hit.rank.time < candidates_.front().best_time_rank;
  }

  bool has_sufficient_hits() const {
    const size_t sufficient_count = capacity_ - scan_.limit + scan_.sufficient_line_count;
    return sufficient_count < capacity_ && hits_.size() >= sufficient_count &&
           std::cmp_greater_equal(
               std::ranges::count_if(hits_, [this](const Hit& hit) { return is_settled(hit); }), sufficient_count);
  }

  bool search_next_candidate(GranuleScanner& scanner, TemplateScanner& templates) {
    std::unique_lock lock(mutex_);
    const bool is_full = !hits_.empty() && hits_.size() == capacity_;
    const Rank worst = is_full ? hits_.front().rank : Rank{INT64_MAX, UINT64_MAX, UINT64_MAX};
    if (candidates_.empty() || candidates_.front().best_time_rank > worst.time || has_sufficient_hits()) return false;
    std::ranges::pop_heap(candidates_, std::greater(), &Candidate::best_time_rank);
    Candidate candidate = std::move(candidates_.back());
    candidates_.pop_back();
    lock.unlock();

    TimeRange time_range = scan_.time_range;
    int64_t& last_ns = scan_.is_forward ? time_range.max_ns : time_range.min_ns;
    last_ns = orient_value(std::min(orient_value(last_ns), worst.time));
    if (candidate.visible_part != nullptr) {
      expand_part(*candidate.visible_part, time_range, scanner, templates);
    } else if (!candidate.group.empty()) {
      expand_group(candidate, templates);
    } else {
      search_granule(std::make_shared<const Candidate>(std::move(candidate)), time_range, worst, scanner);
    }
    return true;
  }

  void expand_part(const VisiblePart& visible, TimeRange time_range, GranuleScanner& scanner,
                   const TemplateScanner& templates) {
    const auto part = std::make_shared<ScannedPart>(context_, visible);
    part->uses_granule_cache =
        context_.caches->granules.is_enabled() &&
        context_.snapshot->blocks.last.value - visible.part.blocks.first.value < kCachedBlockCount;
    std::vector<GranuleMatch> matches = scanner.find_candidate_granules(*part, time_range);
    const std::scoped_lock lock(mutex_);
    for (std::span remaining(matches); !remaining.empty();) {
      const std::span group = remaining.first(templates.find_first_group(remaining).size());
      remaining = remaining.subspan(group.size());
      if (!templates.accepts_group(group, time_range)) {
        push_granules(part, group);
        continue;
      }
      const int64_t rank = get_best_time_rank(*(scan_.is_forward ? group.front() : group.back()).granule);
      push_candidate({rank, nullptr, part, {}, {std::move_iterator(group.begin()), std::move_iterator(group.end())}});
    }
  }

  void expand_group(Candidate& candidate, TemplateScanner& templates) {
    if (failed_granule_count_ >= kMinFailedGranuleCount) {
      const auto level_counts = templates.count_group_rows(*candidate.part, candidate.group);
      if (level_counts && level_counts->empty()) return;
    }
    const std::scoped_lock lock(mutex_);
    push_granules(candidate.part, candidate.group);
  }

  void push_granules(const std::shared_ptr<const ScannedPart>& part, std::span<GranuleMatch> matches) {
    for (GranuleMatch& match : matches) {
      const int64_t rank =
          match.runs.size() == 1 ? get_best_time_rank(match.runs[0]) : get_best_time_rank(*match.granule);
      push_candidate({rank, nullptr, part, std::move(match)});
    }
  }

  void search_granule(const std::shared_ptr<const Candidate>& candidate, TimeRange time_range, const Rank& worst,
                      GranuleScanner& scanner) {
    if (!scanner.open_granule(*candidate->part, candidate->match, time_range)) return;
    const RowList& rows = scanner.select_rows();
    failed_granule_count_ += rows.empty() ? 1 : 0;
    if (rows.empty()) return;
    const BlockRange blocks = candidate->part->logged.blocks;
    const std::span<const int64_t> timestamps = scanner.read_timestamps();
    const uint32_t* block_indexes =
        blocks.first == blocks.last ? nullptr : scanner.get_reader().read_block_indexes().data();
    const uint64_t granule_location = uint64_t{scanner.get_granule().index} << 32;

    const size_t stage_count = scanner.get_plan().filtering_stage_count;

    std::vector<Hit> hits;
    auto run_end = rows.begin();
    for (const ServiceRun* run : scanner.get_runs()) {
      const auto run_begin =
          std::exchange(run_end, std::lower_bound(run_end, rows.end(), run->first_row + run->row_count));
      // A run is in rank order, so only its first capacity_ matches can count.
      const size_t max_hit_count = hits.size() + capacity_;
      for (ptrdiff_t index = 0; index < run_end - run_begin && hits.size() < max_hit_count; ++index) {
        const uint32_t row = scan_.is_forward ? run_begin[index] : run_end[-1 - index];
        const BlockNumber block = blocks.first + (block_indexes == nullptr ? 0 : block_indexes[row]);
        const Rank rank{orient_value(timestamps[row]), orient_value(block.value), orient_value(granule_location | row)};
        if (rank > worst) break;
        if (scan_.blocks.contains({block, block}) && !precedes_cursor(timestamps[row], block, run->service) &&
            (stage_count == 0 || scanner.read_line(row, stage_count) != nullptr)) {
          hits.push_back({rank, nullptr, run, row});
        }
      }
    }
    // Rendering often reads only this granule.
    if (!hits.empty()) scanner.keep_granule();
    keep_best_hits(hits, candidate);
  }

  void keep_best_hits(std::vector<Hit>& hits, const std::shared_ptr<const Candidate>& candidate) {
    const std::scoped_lock lock(mutex_);
    const size_t old_count = hits_.size();
    for (Hit& hit : hits) {
      if (hits_.size() == capacity_) {
        if (hit.rank > hits_.front().rank) continue;
        std::ranges::pop_heap(hits_, {}, &Hit::rank);
        hits_.pop_back();
      }
      hit.candidate = candidate;
      hits_.push_back(std::move(hit));
      std::ranges::push_heap(hits_, {}, &Hit::rank);
    }
    context_.memory.add_bytes((hits_.size() - old_count) * sizeof(Hit));
  }

  // Gives each hit after the cursor a line with its key.
  void prepare_rendering() {
    result_.may_have_more = !candidates_.empty() || (capacity_ > 0 && hits_.size() == capacity_);
    std::erase_if(hits_, [this](const Hit& hit) { return !is_settled(hit); });
    candidates_.clear();
    std::ranges::sort(hits_, {}, &Hit::rank);
    LineKey key{.shard = context_.snapshot->shard};
    for (const Hit& hit : hits_) {
      const auto identity = std::tuple(orient_value(hit.rank.time), BlockNumber(orient_value(hit.rank.block)),
                                       get_key_service(hit.run->service));
      key.ordinal = identity == std::tie(key.timestamp_ns, key.block, key.service) ? key.ordinal + 1 : 1;
      std::tie(key.timestamp_ns, key.block, key.service) = identity;
      const std::optional<LineKey>& cursor = scan_.after;
      if (cursor && identity == std::tie(cursor->timestamp_ns, cursor->block, cursor->service) &&
          key.ordinal <= cursor->ordinal) {
        continue;
      }
      if (result_.lines.size() == scan_.limit) {
        result_.may_have_more = true;
        break;
      }
      render_tasks_.push_back({&hit, result_.lines.size()});
      result_.lines.push_back({key});
    }
  }

  // Lets the next phase render up to `line_count` more lines, grouped by granule.
  void queue_lines(size_t line_count) {
    const auto tasks =
        std::span(render_tasks_)
            .subspan(queued_task_count_, std::min(line_count, render_tasks_.size() - queued_task_count_));
    queued_task_count_ += tasks.size();
    std::ranges::sort(tasks, {}, [](const RenderTask& task) {
      const Hit& hit = *task.hit;
      return std::tuple(hit.candidate->part->logged.blocks.first, hit.candidate->match.granule->index, hit.row);
    });
  }

  bool render_next_granule(GranuleScanner& scanner) {
    std::unique_lock lock(mutex_);
    const auto first = render_tasks_.begin() + static_cast<ptrdiff_t>(started_task_count_);
    const auto end = render_tasks_.begin() + static_cast<ptrdiff_t>(queued_task_count_);
    if (first == end) return false;
    const Candidate& candidate = *first->hit->candidate;
    const std::span tasks(first, std::find_if(first, end, [&](const RenderTask& task) {
                            const Candidate& other = *task.hit->candidate;
                            return other.part != candidate.part ||
                                   other.match.granule->index != candidate.match.granule->index;
                          }));
    started_task_count_ += tasks.size();
    lock.unlock();

    scanner.open_granule(*candidate.part, candidate.match, scan_.time_range);
    std::string buffer;
    std::vector<size_t> offsets = {0};
    for (const RenderTask& task : tasks) {
      const LogLine* line = scanner.read_line(task.hit->row, scanner.get_plan().line_stages.size());
      if (line == nullptr) throw_failure(ErrorCode::kInternal, "the pipeline discarded a line that it had accepted");
      append_line_text(buffer, *line, result_.lines[task.line_index].key, scan_.format);
      offsets.push_back(buffer.size());
      append_line_stream(buffer, *line, scan_.format);
      context_.memory.add_bytes(buffer.size() - offsets.end()[-2]);
      offsets.push_back(buffer.size());
    }
    rendered_bytes_ += buffer.size();
    const SharedBytes bytes(std::move(buffer));
    const auto get_piece = [&](size_t index) {
      return bytes.make_slice(bytes.get_view().substr(offsets[index], offsets[index + 1] - offsets[index]));
    };
    for (size_t index = 0; index < tasks.size(); ++index) {
      result_.lines[tasks[index].line_index].text = get_piece(2 * index);
      result_.lines[tasks[index].line_index].stream = get_piece(2 * index + 1);
    }
    return true;
  }

  struct RenderTask {
    const Hit* hit = nullptr;
    size_t line_index = 0;
  };

  ScanContext& context_;
  LogScan scan_;
  PlanPool plans_;
  // The limit, plus the rows that equal the cursor and have been returned.
  size_t capacity_ = scan_.limit;
  bool is_rendering_ = false;
  std::atomic<uint64_t> failed_granule_count_ = 0;

  std::mutex mutex_;
  std::vector<Candidate> candidates_;  // A heap with the most promising one first.
  std::vector<Hit> hits_;              // During the search, a heap with the worst one first.
  std::vector<RenderTask> render_tasks_;
  size_t queued_task_count_ = 0;
  size_t started_task_count_ = 0;
  std::atomic<size_t> rendered_bytes_ = 0;
  LogScanResult result_;
};

}  // namespace

std::unique_ptr<ScanJob> make_log_job(ScanContext& context, LogScan scan) {
  return std::make_unique<LogJob>(context, std::move(scan));
}

}  // namespace wintrail
