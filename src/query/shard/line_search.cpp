#include "query/shard/line_search.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "part/service_key.h"
#include "query/shard/tied_rows.h"
#include "query/tie_history.h"

namespace wintrail {
namespace {

// A search of all services or of a tiered part consults rollups only once it has read this many granules without a
// match. They cost more than most such searches do.
constexpr uint64_t kMinFailedGranuleCount = 8;
constexpr size_t kMaxGroupGranuleCount = 32;
// The reads of so many parts from the disk overlap.
constexpr uint32_t kMaxCheckedPartCount = 64;

// Returns how many of `matches`, from the first, are consecutive granules that hold only one service.
size_t count_group_granules(std::span<const GranuleMatch> matches) {
  const Granule& first = *matches.front().granule;
  if (first.runs.size() > 1) return 1;
  size_t count = 1;
  for (; count < std::min(matches.size(), kMaxGroupGranuleCount); ++count) {
    const Granule& next = *matches[count].granule;
    if (next.index != first.index + count || next.runs.size() > 1 || next.runs[0].service != first.runs[0].service)
      break;
  }
  return count;
}

// Returns how many of `matches`, from the first, have one run with the same service and the same single timestamp.
size_t count_tied_granules(std::span<const GranuleMatch> matches) {
  const ServiceRun& first = matches[0].runs[0];
  const auto is_tied = [&](const GranuleMatch& match) {
    return match.runs.size() == 1 && match.runs[0].max_timestamp_ns == first.min_timestamp_ns &&
           match.runs[0].min_timestamp_ns == first.min_timestamp_ns && match.runs[0].service == first.service;
  };
  return std::ranges::find_if_not(matches, is_tied) - matches.begin();
}

// Returns the part of `block`, the first part if that block has expired, or null if the snapshot ends before it.
const LoggedPart* find_part_of_block(const Snapshot& snapshot, BlockNumber block) {
  const auto visible = std::ranges::lower_bound(snapshot.parts, block, {},
                                                [](const VisiblePart& other) { return other.part.blocks.last; });
  return visible == snapshot.parts.end() ? nullptr : &visible->part;
}

[[noreturn]] void refuse_moved_cursor(const LogScan& scan) {
  if (scan.is_continuation) {
    throw_failure(ErrorCode::kDataUnavailable, "lines were deleted while the query read them; repeat the request");
  }
  throw_failure(
      ErrorCode::kBadRequest,
      "a deletion may have moved the cursor among the lines with timestamp {}; repeat the request without the cursor",
      scan.after->timestamp_ns);
}

// True if a deletion may have changed the ordinal of the cursor's line.
bool may_cursor_have_moved(const ScanContext& context, const LogScan& scan) {
  const Snapshot& snapshot = *context.snapshot;
  const LineKey& cursor = *scan.after;
  if (!cursor.mask_position || snapshot.has_same_masks(*cursor.mask_position, cursor.timestamp_ns)) return false;
  if (*cursor.mask_position > snapshot.get_mask_position()) {
    if (*cursor.mask_position <= snapshot.position) refuse_moved_cursor(scan);
    throw_failure(ErrorCode::kDataUnavailable, "the cursor needs position {} of shard {}, and the replica has {}",
                  *cursor.mask_position, snapshot.shard, snapshot.position);
  }
  const LoggedPart* const part = find_part_of_block(snapshot, cursor.block);
  const auto tenant = snapshot.tenant_mask_positions.find(get_tenant_slot(context.tenant));
  return part != nullptr && part->get_deleted_row_count() > 0 && tenant != snapshot.tenant_mask_positions.end() &&
         tenant->second > *cursor.mask_position;
}

}  // namespace

template <class Bounded>
LineSearch::Rank LineSearch::get_best_rank(const Bounded& rows, const LoggedPart& part, TimeRange time_range) const {
  return scan_.is_forward ? make_rank(std::max(rows.min_timestamp_ns, time_range.min_ns), part.blocks.first, 0)
                          : make_rank(std::min(rows.max_timestamp_ns, time_range.max_ns), part.blocks.last, UINT64_MAX);
}

// In the direction of the scan.
uint32_t LineSearch::get_first_row(std::span<const ServiceRun> runs) const {
  return scan_.is_forward ? runs.front().first_row : runs.back().first_row + runs.back().row_count - 1;
}

uint32_t LineSearch::get_last_row(std::span<const ServiceRun> runs) const {
  return scan_.is_forward ? runs.back().first_row + runs.back().row_count - 1 : runs.front().first_row;
}

LineSearch::LineSearch(ScanContext& context, LogScan scan, const std::optional<KnownLines>& known, bool searches_ids)
    : context_(context), scan_(std::move(scan)), searches_ids_(searches_ids) {
  if (scan_.limit == 0 || (scan_.after && !start_after_cursor())) return;
  // Parts are pushed best first, so that none moves up the heap.
  const auto parts = context.snapshot->find_parts_since(scan_.time_range.min_ns);
  searches_ids_ ? unchecked_parts_.reserve(parts.size()) : candidates_.reserve(parts.size());
  if (known && scan_.time_range.overlaps(known->time_range.min_ns, known->time_range.max_ns)) {
    start_from_known_lines(*known);
  } else {
    for (size_t index = 0; index < parts.size(); ++index)
      add_part(parts[scan_.is_forward ? index : parts.size() - 1 - index], {scan_.time_range, scan_.blocks});
  }
  for (uint32_t first = 0; first < unchecked_parts_.size(); first += kMaxCheckedPartCount)
    push_unchecked_parts({first, std::min<uint32_t>(first + kMaxCheckedPartCount, unchecked_parts_.size())});
}

void LineSearch::add_part(const VisiblePart& visible, Scope scope) {
  const LoggedPart& part = visible.part;
  if (part.blocks.last < scope.blocks.first || part.blocks.first > scope.blocks.last ||
      !scope.time_range.overlaps(part.summary.min_timestamp_ns, part.summary.max_timestamp_ns)) {
    return;
  }
  if (!searches_ids_) return push_segments(visible, scope);
  const auto overlaps_scope = [&](const TimeSegment& segment) {
    return scope.time_range.overlaps(segment.min_timestamp_ns, segment.max_timestamp_ns);
  };
  if (part.summary.segments.empty() || std::ranges::any_of(part.summary.segments, overlaps_scope))
    unchecked_parts_.push_back({&visible, scope});
}

void LineSearch::push_unchecked_parts(RowRange indexes) {
  Rank rank{INT64_MAX, UINT64_MAX, UINT64_MAX};
  for (const auto& [visible, scope, wait] : std::span(unchecked_parts_).subspan(indexes.first, indexes.size()))
    rank = std::min(rank, get_best_rank(visible->part.summary, visible->part, scope.time_range));
  push_candidate({.kind = Candidate::Kind::kParts, .best_rank = rank, .remaining_rows = indexes});
}

// A part whose probe is pending moves to the end of `indexes`, which no other step uses.
void LineSearch::check_parts(RowRange indexes, GranuleScanner& scanner) {
  do {
    UncheckedPart& part = unchecked_parts_[indexes.first];
    const IdPresence presence = scanner.probe_ids(*part.visible, part.wait);
    if (presence == IdPresence::kPending) {
      part.wait = part.wait == ProbeWait::kNothing ? ProbeWait::kFooter : ProbeWait::kIdPages;
      std::rotate(&part, &part + 1, &part + indexes.size());
      continue;
    }
    ++indexes.first;
    if (presence == IdPresence::kAbsent) continue;
    const std::scoped_lock lock(mutex_);
    push_segments(*part.visible, part.scope);
  } while (indexes.size() > 0 && !scanner.get_granule().get_slice().is_over());
  if (indexes.size() == 0) return;
  const std::scoped_lock lock(mutex_);
  push_unchecked_parts(indexes);
}

void LineSearch::push_segments(const VisiblePart& visible, Scope scope) {
  const LoggedPart& part = visible.part;
  const auto segments = list_time_segments(part.summary);
  for (uint32_t index = 0; index < segments.size(); ++index) {
    if (!scope.time_range.overlaps(segments[index].min_timestamp_ns, segments[index].max_timestamp_ns)) continue;
    push_candidate({.best_rank = get_best_rank(segments[index], part, scope.time_range),
                    .scope = scope,
                    .visible_part = &visible,
                    .segment_index = index});
  }
}

// A known line and a searched row differ in timestamp or block, so known lines need locations only among themselves.
void LineSearch::start_from_known_lines(const KnownLines& known) {
  const TimeRange all = scan_.time_range;
  const TimeRange covered{std::max(all.min_ns, known.time_range.min_ns), std::min(all.max_ns, known.time_range.max_ns)};
  std::vector<Hit> hits;
  for (const ResultLine& line : known.lines) {
    if (!covered.contains(line.key.timestamp_ns, line.key.timestamp_ns)) continue;
    hits.push_back({.rank = make_rank(line.key.timestamp_ns, line.key.block, UINT64_MAX - hits.size()),
                    .known_line = &line,
                    .may_tie_with_next = line.key.mask_position.has_value()});
  }
  keep_best_hits(hits, nullptr);
  for (const VisiblePart& visible : std::views::reverse(context_.snapshot->find_parts_since(all.min_ns))) {
    if (visible.part.blocks.first > known.last_block) {
      add_part(visible, {all, scan_.blocks});
      continue;
    }
    add_part(visible, {covered, {known.last_block + 1, scan_.blocks.last}});
    if (covered.max_ns < all.max_ns) add_part(visible, {{covered.max_ns + 1, all.max_ns}, scan_.blocks});
    if (covered.min_ns > all.min_ns) add_part(visible, {{all.min_ns, covered.min_ns - 1}, scan_.blocks});
  }
}

// Returns false if no timestamp can follow the cursor.
bool LineSearch::start_after_cursor() {
  const LineKey& cursor = *scan_.after;
  const ShardId shard = context_.snapshot->shard;
  int64_t first_time_rank = orient_value(cursor.timestamp_ns);
  if (orient_value(shard.value) < orient_value(cursor.shard.value) &&
      __builtin_add_overflow(first_time_rank, 1, &first_time_rank)) {
    return false;
  }
  int64_t& first_ns = scan_.is_forward ? scan_.time_range.min_ns : scan_.time_range.max_ns;
  first_ns = orient_value(std::max(orient_value(first_ns), first_time_rank));
  may_cursor_have_moved_ =
      shard == cursor.shard && (cursor.ordinal == LineKey::kUnknownOrdinal || may_cursor_have_moved(context_, scan_));
  // The row number may be from a replica that has already removed this part's masked rows.
  if (const LoggedPart* part = find_part_of_block(*context_.snapshot, cursor.block);
      may_cursor_have_moved_ || (part != nullptr && part->mask)) {
    scan_.after->row_number = 0;
  }
  if (shard != cursor.shard) {
    scan_.after.reset();
  } else if (cursor.row_number == 0) {
    capacity_ += std::min<uint64_t>(cursor.ordinal, UINT32_MAX);
  }
  return true;
}

// Without a row number, rows that equal the cursor stay, because their ordinals are known only once all of them are.
bool LineSearch::precedes_cursor(const Rank& rank, std::string_view service_key) const {
  const std::optional<LineKey>& cursor = scan_.after;
  if (!cursor || orient_value(rank.time) != cursor->timestamp_ns) return false;
  const auto order = std::pair(orient_value(rank.block), get_key_service(service_key)) <=>
                     std::pair(cursor->block.value, std::string_view(cursor->service));
  if (order == 0) return cursor->row_number > 0 && rank.location <= cursor_location_;
  return scan_.is_forward == (order < 0);
}

// True if no remaining candidate can hold a row that precedes `hit`.
bool LineSearch::is_settled(const Hit& hit) const {
  return candidates_.empty() || hit.rank < candidates_.front().best_rank;
}

bool LineSearch::has_sufficient_hits() const {
  const size_t sufficient_count = capacity_ - scan_.limit + scan_.sufficient_line_count;
  return sufficient_count < capacity_ && hits_.size() >= sufficient_count &&
         std::cmp_greater_equal(
             std::ranges::count_if(hits_, [this](const Hit& hit) { return is_settled(hit); }), sufficient_count);
}

void LineSearch::push_candidate(Candidate candidate) {
  candidates_.push_back(std::move(candidate));
  std::ranges::push_heap(candidates_, std::greater(), &Candidate::best_rank);
}

void LineSearch::push_granules(const std::shared_ptr<const ScannedPart>& part, std::span<GranuleMatch> matches,
                               Scope scope) {
  const BlockRange blocks = part->logged.blocks;
  for (GranuleMatch& match : matches) {
    const Granule& granule = *match.granule;
    const uint64_t last_location = make_row_location(granule.index, get_last_row(match.runs));
    const Rank worst_rank = scan_.is_forward ? make_rank(granule.max_timestamp_ns, blocks.last, last_location)
                                             : make_rank(granule.min_timestamp_ns, blocks.first, last_location);
    if (precedes_cursor(worst_rank, (scan_.is_forward ? match.runs.back() : match.runs.front()).service)) continue;
    Rank rank = match.runs.size() == 1 ? get_best_rank(match.runs[0], part->logged, scope.time_range)
                                       : get_best_rank(granule, part->logged, scope.time_range);
    rank.location = orient_value(make_row_location(granule.index, get_first_row(match.runs)));
    push_candidate({Candidate::Kind::kGranule, rank, scope, nullptr, {part, std::move(match)}});
  }
}

bool LineSearch::run_step(GranuleScanner& scanner, RollupPruner& pruner) {
  std::unique_lock lock(mutex_);
  const bool is_full = !hits_.empty() && hits_.size() == capacity_;
  const Rank worst = is_full ? hits_.front().rank : Rank{INT64_MAX, UINT64_MAX, UINT64_MAX};
  if (candidates_.empty() || candidates_.front().best_rank > worst || has_sufficient_hits()) return false;
  std::ranges::pop_heap(candidates_, std::greater(), &Candidate::best_rank);
  Candidate candidate = std::move(candidates_.back());
  candidates_.pop_back();
  lock.unlock();

  TimeRange time_range = candidate.scope.time_range;
  int64_t& last_ns = scan_.is_forward ? time_range.max_ns : time_range.min_ns;
  last_ns = orient_value(std::min(orient_value(last_ns), worst.time));
  switch (candidate.kind) {
    case Candidate::Kind::kParts:
      check_parts(candidate.remaining_rows, scanner);
      break;
    case Candidate::Kind::kSegment:
      expand_segment(candidate, time_range, scanner);
      break;
    case Candidate::Kind::kGroup:
      if (!prune_candidate(candidate, scanner, pruner)) expand_group(std::move(candidate));
      break;
    case Candidate::Kind::kTiedGroup:
      expand_tied_group(std::move(candidate), scanner);
      break;
    case Candidate::Kind::kGranule:
      if (prune_candidate(candidate, scanner, pruner)) break;
      search_granule(std::move(candidate), time_range, worst, scanner);
  }
  return true;
}

void LineSearch::expand_segment(const Candidate& candidate, TimeRange time_range, GranuleScanner& scanner) {
  const VisiblePart& visible = *candidate.visible_part;
  const uint32_t segment_index = candidate.segment_index;
  const auto part = std::make_shared<ScannedPart>(context_, visible);
  std::vector<GranuleMatch> matches = scanner.find_candidate_granules(*part, time_range, segment_index);
  if (const std::optional<LineKey>& cursor = scan_.after;
      cursor && cursor->row_number > 0 && visible.part.blocks.contains({cursor->block, cursor->block})) {
    const TiedRows rows(scanner.get_granule(), *part, segment_index, *cursor, scan_.is_forward);
    const std::optional<uint64_t> location = rows.find_location(cursor->row_number);
    if (!rows.empty()) cursor_location_ = location ? orient_value(*location) : UINT64_MAX;
  }
  const std::scoped_lock lock(mutex_);
  for (std::span remaining(matches); !remaining.empty();) {
    const size_t tied_count = count_tied_granules(remaining);
    const bool is_tied = tied_count > 1;
    const std::span group = remaining.first(is_tied ? tied_count : count_group_granules(remaining));
    remaining = remaining.subspan(group.size());
    if (group.size() == 1) {
      push_granules(part, group, candidate.scope);
      continue;
    }
    const Rank rank =
        get_best_rank((scan_.is_forward ? group.front() : group.back()).runs[0], visible.part, time_range);
    if (is_tied && scan_.is_forward) std::ranges::reverse(group);
    push_candidate({is_tied ? Candidate::Kind::kTiedGroup : Candidate::Kind::kGroup,
                    rank,
                    candidate.scope,
                    nullptr,
                    {part},
                    {std::move_iterator(group.begin()), std::move_iterator(group.end())}});
  }
}

bool LineSearch::prune_candidate(Candidate& candidate, GranuleScanner& scanner, RollupPruner& pruner) {
  const bool is_rollup_cheap = scanner.get_plan().services && !candidate.granule.part->logged.is_remote();
  if (candidate.is_pruned || (!is_rollup_cheap && failed_granule_count_ < kMinFailedGranuleCount)) return false;
  const bool is_group = candidate.kind == Candidate::Kind::kGroup;
  const std::optional<TimeRange> times = pruner.find_possible_times(
      scanner, *candidate.granule.part, is_group ? std::span(candidate.group) : std::span(&candidate.granule.match, 1),
      candidate.scope.time_range, candidate.hints);
  if (!times) return true;
  const int64_t best_time = orient_value(scan_.is_forward ? times->min_ns : times->max_ns);
  if (best_time <= candidate.best_rank.time) return false;
  candidate.best_rank = {best_time, 0, 0};
  candidate.is_pruned = true;
  const std::scoped_lock lock(mutex_);
  push_candidate(std::move(candidate));
  return true;
}

void LineSearch::expand_group(Candidate candidate) {
  const std::scoped_lock lock(mutex_);
  push_granules(candidate.granule.part, candidate.group, candidate.scope);
}

// The index does not order these granules against other rows of their timestamp, but their rows are in rank order. So
// those before the cursor are skipped by bisection, and the first row of each bounds all that follow.
void LineSearch::expand_tied_group(Candidate candidate, GranuleScanner& scanner) {
  const std::shared_ptr<const ScannedPart> part = candidate.granule.part;
  const auto read_rank = [&](const GranuleMatch& match, uint32_t row) {
    scanner.open_granule(*part, match, {});
    const BlockNumber block = scanner.get_granule().read_block(row);
    return make_rank(match.runs[0].min_timestamp_ns, block, make_row_location(match.granule->index, row));
  };
  const auto has_remaining_rows = [&](const GranuleMatch& match) {
    return !scan_.after || !precedes_cursor(read_rank(match, get_last_row(match.runs)), match.runs[0].service);
  };
  std::vector<GranuleMatch>& group = candidate.group;
  if (!has_remaining_rows(group.back()))
    group.erase(std::ranges::partition_point(group, has_remaining_rows), group.end());
  if (group.empty()) return;
  GranuleMatch first = std::move(group.back());
  group.pop_back();
  const Rank first_rank = read_rank(first, get_first_row(first.runs));
  if (!group.empty()) candidate.best_rank = read_rank(group.back(), get_first_row(group.back().runs));
  const std::scoped_lock lock(mutex_);
  push_candidate({Candidate::Kind::kGranule, first_rank, candidate.scope, nullptr, {part, std::move(first)}});
  if (!group.empty()) push_candidate(std::move(candidate));
}

bool LineSearch::may_tie_with_next(std::span<const int64_t> timestamps, const ServiceRun& run, uint32_t row) const {
  const uint32_t next_row = scan_.is_forward ? row + 1 : row - 1;
  // The run may continue in the next granule.
  if (next_row >= timestamps.size()) return true;
  return next_row - run.first_row < run.row_count && timestamps[next_row] == timestamps[row];
}

void LineSearch::search_granule(Candidate candidate, TimeRange time_range, const Rank& worst, GranuleScanner& scanner) {
  const auto granule = std::make_shared<const ScannedGranule>(candidate.granule);
  if (!scanner.open_granule(*granule->part, granule->match, time_range, candidate.hints)) return;
  const RowList& rows = scanner.select_rows(candidate.remaining_rows, candidate.scope.blocks);
  if (candidate.remaining_rows.size() == kAllRows.size()) scanner.record_statistics();
  failed_granule_count_ += rows.empty() ? 1 : 0;
  if (rows.empty()) return;
  const std::span<const int64_t> timestamps = scanner.get_granule().read_timestamps();
  const std::span<const ServiceRun* const> runs = scanner.get_runs();

  std::vector<Hit> hits;
  int64_t best_skipped_time = INT64_MAX;
  std::optional<uint32_t> next_row;  // Set if the step ends before the granule does.
  for (size_t run_index = 0; run_index < runs.size() && !next_row; ++run_index) {
    const ServiceRun* run = runs[scan_.is_forward ? run_index : runs.size() - 1 - run_index];
    const auto run_begin = std::ranges::lower_bound(rows, run->first_row);
    const auto run_end = std::lower_bound(run_begin, rows.end(), run->first_row + run->row_count);
    // A run is in rank order, so only its first capacity_ matches can count.
    const size_t max_hit_count = hits.size() + capacity_;
    for (ptrdiff_t index = 0; index < run_end - run_begin && !next_row; ++index) {
      const uint32_t row = scan_.is_forward ? run_begin[index] : run_end[-1 - index];
      const Rank rank = make_rank(timestamps[row], scanner.get_granule().read_block(row),
                                  make_row_location(granule->match.granule->index, row));
      if (rank > worst || hits.size() == max_hit_count) {
        best_skipped_time = std::min(best_skipped_time, rank.time);
        break;
      }
      if (precedes_cursor(rank, run->service)) continue;
      if (scanner.get_granule().is_step_over()) {
        next_row = row;
      } else if (scanner.verify_row(row)) {
        hits.push_back({rank, nullptr, run, row, nullptr, may_tie_with_next(timestamps, *run, row)});
      }
    }
  }
  // Rendering often reads only this granule.
  if (!hits.empty()) scanner.get_granule().keep_decoded_columns();
  const std::scoped_lock lock(mutex_);
  best_skipped_time_ = std::min(best_skipped_time_, best_skipped_time);
  keep_best_hits(hits, granule);
  if (!next_row) return;
  RowRange& remaining = candidate.remaining_rows;
  remaining = scan_.is_forward ? RowRange{*next_row, remaining.end} : RowRange{remaining.first, *next_row + 1};
  push_candidate(std::move(candidate));
}

void LineSearch::keep_best_hits(std::vector<Hit>& hits, const std::shared_ptr<const ScannedGranule>& granule) {
  const size_t old_count = hits_.size();
  // No lower limit would spare a query the lines that tie with its cursor.
  size_t tied_count = 0;
  for (Hit& hit : hits) {
    if (hits_.size() == capacity_) {
      best_skipped_time_ = std::min(best_skipped_time_, std::max(hit.rank, hits_.front().rank).time);
      if (hit.rank > hits_.front().rank) continue;
      std::ranges::pop_heap(hits_, {}, &Hit::rank);
      hits_.pop_back();
    } else if (scan_.after && orient_value(hit.rank.time) == scan_.after->timestamp_ns &&
               orient_value(hit.rank.block) == scan_.after->block.value && hits_.size() >= scan_.limit) {
      ++tied_count;
    }
    hit.granule = granule;
    hits_.push_back(std::move(hit));
    std::ranges::push_heap(hits_, {}, &Hit::rank);
  }
  context_.memory.add_bytes((hits_.size() - old_count - tied_count) * sizeof(Hit));
  if (tied_count > 0) context_.memory.add_working_bytes(tied_count * sizeof(Hit));
}

// Returns how many of `tied_hits` the cursor's original row number covers, or std::nullopt if that is unknown.
std::optional<uint64_t> LineSearch::count_passed_hits(std::span<const Hit> tied_hits, GranuleScanner& scanner) const {
  const LineKey& cursor = *scan_.after;
  if (cursor.original_row_number == 0 || tied_hits.empty()) return std::nullopt;
  const ScannedGranule& granule = *tied_hits.front().granule;
  const OriginalRowNumbers numbers(*granule.part, context_.tenant, cursor, scan_.is_forward);
  if (!numbers.are_known()) return std::nullopt;
  const TiedRows rows(scanner.get_granule(), *granule.part, granule.match.granule->segment_index, cursor,
                      scan_.is_forward);
  const auto is_passed = [&](const Hit& hit) {
    return numbers.convert_row_number(rows.get_row_number(orient_value(hit.rank.location))) <=
           cursor.original_row_number;
  };
  return std::ranges::partition_point(tied_hits, is_passed) - tied_hits.begin();
}

// The hits begin with the remaining lines that tie with the cursor, and include every one that it had passed.
void LineSearch::relocate_cursor(GranuleScanner& scanner) {
  LineKey& cursor = *scan_.after;
  std::vector<uint64_t> row_hashes;
  const ScannedGranule* open_granule = nullptr;
  for (const Hit& hit : hits_) {
    if (row_hashes.size() == cursor.ordinal || orient_value(hit.rank.time) != cursor.timestamp_ns ||
        orient_value(hit.rank.block) != cursor.block.value || get_key_service(hit.run->service) != cursor.service) {
      break;
    }
    context_.check_cancellation();
    if (std::exchange(open_granule, hit.granule.get()) != hit.granule.get()) {
      scanner.open_granule(*hit.granule->part, hit.granule->match, scan_.time_range);
    }
    row_hashes.push_back(hash_row_content(scanner.get_granule().read_row(hit.row)));
  }
  std::optional<uint64_t> delivered_count = count_delivered_lines(scan_.tie_history, row_hashes);
  if (!delivered_count) delivered_count = count_passed_hits(std::span(hits_).first(row_hashes.size()), scanner);
  if (!delivered_count) refuse_moved_cursor(scan_);
  cursor.ordinal = *delivered_count;
}

FoundLines LineSearch::take_lines(GranuleScanner& scanner) {
  FoundLines found{.may_have_more = !candidates_.empty() || (capacity_ > 0 && hits_.size() == capacity_)};
  std::erase_if(hits_, [this](const Hit& hit) { return !is_settled(hit); });
  if (!candidates_.empty()) best_skipped_time_ = std::min(best_skipped_time_, candidates_.front().best_rank.time);
  candidates_.clear();
  std::ranges::sort(hits_, {}, &Hit::rank);
  if (may_cursor_have_moved_) relocate_cursor(scanner);
  found.is_last_timestamp_complete =
      !hits_.empty() && hits_.size() <= scan_.limit && hits_.back().rank.time < best_skipped_time_;
  const std::optional<LineKey>& cursor = scan_.after;
  // After a cursor with a row number, the ordinals continue from its own.
  LineKey key = cursor && cursor->row_number > 0 ? *cursor : LineKey{.shard = context_.snapshot->shard};
  key.row_number = key.original_row_number = 0;
  for (Hit& hit : hits_) {
    const auto identity = std::tuple(
        orient_value(hit.rank.time), BlockNumber(orient_value(hit.rank.block)),
        hit.known_line != nullptr ? std::string_view(hit.known_line->key.service) : get_key_service(hit.run->service));
    key.ordinal = identity == std::tie(key.timestamp_ns, key.block, key.service) ? key.ordinal + 1 : 1;
    std::tie(key.timestamp_ns, key.block, key.service) = identity;
    if (cursor && identity == std::tie(cursor->timestamp_ns, cursor->block, cursor->service) &&
        key.ordinal <= cursor->ordinal) {
      continue;
    }
    if (found.lines.size() == scan_.limit) {
      found.may_have_more = true;
      break;
    }
    key.mask_position = hit.may_tie_with_next || scan_.returns_discarded_rows
                            ? std::optional(context_.snapshot->get_mask_position())
                            : std::nullopt;
    // The gateway compares this with the key of a backlog, which no deletion in another part has moved.
    if (scan_.returns_discarded_rows && hit.granule && hit.granule->part->logged.get_deleted_row_count() == 0)
      key.mask_position = Position(0);
    key.row_hash = hit.known_line != nullptr ? hit.known_line->key.row_hash : 0;
    found.lines.push_back({key, std::move(hit.granule), hit.row, hit.known_line});
  }
  hits_ = {};
  return found;
}

}  // namespace wintrail
