#include "query/shard/rollup_counter.h"

#include <map>
#include <numeric>

#include "part/codec/radix_sort.h"
#include "query/distribution.h"
#include "query/sort_key.h"

namespace wintrail {

using namespace columnar;

namespace {

constexpr uint32_t kUndecidedCount = FragmentFilter::kUndecidedCount;
constexpr uint32_t kNoTuple = UINT32_MAX;

// These decide whether to read a rollup or its granules. A rollup below the first cost is always read.
constexpr uint64_t kNegligibleCostNs = 50'000;
constexpr uint64_t kTimestampRowCostNs = 3;
constexpr uint64_t kColumnRowCostNs = 8;
constexpr uint64_t kEntryCountSpeedup = 3;
constexpr uint64_t kTableByteCostNs = 4;
constexpr uint64_t kSearchRowCostNs = 20;
constexpr uint64_t kCellByteCostNs = 3;
constexpr uint64_t kCountCostNs = 5;

// Each cut or undecided minute is scanned by itself. With more of them, that would decode a long run many times.
constexpr size_t kMaxCutSlotCount = 2;
constexpr size_t kMinRunsPerScannedSlot = 2;
// With fewer, the granules of a part of each minute are most of them.
constexpr size_t kMinRunsPerDividedSlot = 3;
constexpr int64_t kMinuteNs = 60 * kSecondNs;
constexpr int64_t kMinRowsPerMinute = 1000;
constexpr int64_t kSampledMinuteCount = 4;
constexpr size_t kMaxNameCount = 64;

}  // namespace

std::vector<KeyName> RollupQuery::get_names() const {
  const std::scoped_lock lock(mutex_);
  return names_;
}

void RollupQuery::add_names(std::span<const KeyName> names) {
  const std::scoped_lock lock(mutex_);
  for (const KeyName& name : names) {
    if (std::ranges::count(names_, name) == 0) names_.push_back(name);
  }
}

RollupCounter::RollupCounter(const CountScan& scan, GranuleScanner& scanner, SeriesGrouper& grouper,
                             SeriesWriter& writer, RollupQuery& query)
    : scan_(scan),
      plan_(scanner.get_plan()),
      scanner_(scanner),
      granule_(scanner.get_granule()),
      slice_(granule_.get_slice()),
      grouper_(grouper),
      writer_(writer),
      query_(query) {}

bool RollupCounter::can_count(const PartScope& scope) const {
  return !grouper_.needs_lines() && !plan_.reads_signatures && scan_.labels.mode != LabelSelection::Mode::kLabelNames &&
         !needs_timestamps(scan_.accumulation) && scope.blocks.contains(scope.part->part.blocks) &&
         (plan_.message_filters.empty() || query_.get_filter().is_useful());
}

bool RollupCounter::is_useful(const PartScope& scope) const {
  return scope.part->part.summary.format_version > kPartFormatVersion &&
         (query_.get_filter().requires_substring() || can_count(scope));
}

std::optional<uint32_t> RollupCounter::select_summarized_segment(const ScannedPart& part,
                                                                 const PartScope& scope) const {
  // The index of fields or ids may rule out most granules. Statistics that count each granule once need the granules.
  if (!is_useful(scope) || !can_count(scope) || scope.times || part.mask != nullptr || part.logged.is_remote() ||
      plan_.services || !plan_.column_filters.empty() || !plan_.id_token_sets.empty() || !plan_.id_substrings.empty() ||
      slice_.context.counted_granules || !scanner_.are_filters_in_index(part, nullptr)) {
    return std::nullopt;
  }
  const std::vector<TimeSegment> segments = list_time_segments(part.logged.summary);
  const auto largest = std::ranges::max_element(segments, {}, &TimeSegment::row_count);
  const __int128 covered_ns = __int128{std::min(largest->max_timestamp_ns, scope.time_range.max_ns)} -
                              std::max(largest->min_timestamp_ns, scope.time_range.min_ns);
  const __int128 length_ns = __int128{largest->max_timestamp_ns} - largest->min_timestamp_ns;
  // With few rows in each minute, a scan may be cheaper than the rollups, and only the index tells.
  const bool is_dense = largest->row_count >= kMinRowsPerMinute * (1 + (length_ns / kMinuteNs));
  return is_dense && 4 * covered_ns >= length_ns ? std::optional<uint32_t>(largest - segments.begin()) : std::nullopt;
}

void RollupCounter::prefetch_rollups(const ScannedPart& part, std::span<const RollupMatches> groups) const {
  const bool searches = !plan_.message_filters.empty();
  const bool reads_keys = !searches && (!plan_.column_filters.empty() || !grouper_.is_in_index(part, nullptr));
  for (const RollupMatches& group : groups) {
    if (are_rollup_cells_cached(*part.reader, *group.rollup)) return;
  }
  for (const RollupMatches& group : groups) {
    const auto prefetch_sections = [&](RollupSection first, RollupSection end) {
      const auto sizes = group.rollup->section_sizes.begin();
      if (const uint64_t byte_count = std::reduce(sizes + first, sizes + end, uint64_t{0}); byte_count > 0)
        part.reader->get_file().prefetch_bytes(std::reduce(sizes, sizes + first, group.rollup->offset), byte_count);
    };
    prefetch_sections(kCellSection, searches ? kAggregateKeySection : kFragmentSection);
    if (reads_keys) prefetch_sections(kAggregateKeySection, kRollupSectionCount);
  }
}

const RollupCounter::KnownSlot& RollupCounter::classify_slot(MinuteSlot slot) {
  KnownSlot& known = known_slots_[static_cast<uint32_t>(slot) % known_slots_.size()];
  if (known.slot == slot) [[likely]] {
    return known;
  }
  const SlotTimes times = get_slot_times(slot);
  const int64_t min_ns = std::max(times.min_ns, row_times_.min_ns);
  const int64_t max_ns = std::min(times.max_ns, row_times_.max_ns);
  const SlotState state = min_ns > max_ns || !writer_.may_count_times(min_ns, max_ns) ? SlotState::kOutside
                          : writer_.enter_only_bucket(min_ns, max_ns)                 ? SlotState::kWhole
                                                                                      : SlotState::kCut;
  known = {.slot = slot, .state = state, .bucket = writer_.get_bucket()};
  if (state == SlotState::kCut && may_move_rows_ && writer_.get_time_range().contains(min_ns, max_ns))
    divide_slot(known, {min_ns, max_ns});
  return known;
}

void RollupCounter::divide_slot(KnownSlot& known, TimeRange times) {
  writer_.enter_bucket(times.min_ns);
  const WindowBuckets::Bucket first = writer_.get_bucket();
  writer_.enter_bucket(times.max_ns);
  const WindowBuckets::Bucket last = writer_.get_bucket();
  if (last.index != first.index + 1) return;
  const bool is_first_shorter = first.max_ns - times.min_ns < times.max_ns - last.min_ns;
  known.row_source = is_first_shorter ? RowSource::kNextBucket : RowSource::kPreviousBucket;
  known.bucket = is_first_shorter ? last : first;
  known.moved_times = is_first_shorter ? TimeRange{times.min_ns, first.max_ns} : TimeRange{last.min_ns, times.max_ns};
}

// Buckets are regular, so a few minutes stand for all.
bool RollupCounter::has_whole_minute() {
  const auto is_whole = [&](const KnownSlot& slot) {
    return slot.state == SlotState::kWhole || slot.row_source != RowSource::kNone;
  };
  const MinuteSlot first = find_minute_slot(std::max(writer_.get_time_range().min_ns, row_times_.min_ns));
  const MinuteSlot last = find_minute_slot(std::min(writer_.get_time_range().max_ns, row_times_.max_ns));
  if (first == last) return is_whole(classify_slot(first));
  const MinuteSlot start = std::max<int64_t>(first, ((int64_t{first} + last) / 2) - kSampledMinuteCount) | 1;
  for (MinuteSlot slot = start; slot <= last && slot < start + (2 * kSampledMinuteCount); slot += 2) {
    if (is_whole(classify_slot(slot))) return true;
  }
  return false;
}

// Sets runs_ to those that the index does not reject. Returns false if scanning them is cheaper than the rollup.
bool RollupCounter::select_runs(const ScannedPart& part, const RollupMatches& candidates) {
  const RollupEntry& entry = *candidates.rollup;
  const bool searches = !plan_.message_filters.empty();
  if (!searches && !scan_.counts_bytes && plan_.column_filters.empty() && grouper_.is_in_index(part, nullptr) &&
      scanner_.are_filters_in_index(part, nullptr) && writer_.enter_only_bucket(row_times_.min_ns, row_times_.max_ns)) {
    return false;
  }
  runs_.clear();
  uint64_t scan_cost_ns = 0;
  bool needs_columns = false;
  bool needs_rows = plan_.sample || !plan_.column_filters.empty() || !plan_.level_filters.empty();
  are_levels_in_index_ = true;
  for (uint32_t index = 0; index < candidates.matches.size(); ++index) {
    const GranuleMatch& match = candidates.matches[index];
    if (!scanner_.open_granule(part, match, writer_.get_time_range())) continue;
    bool is_cut = scan_.counts_bytes;
    for (const ServiceRun* run : scanner_.get_runs()) {
      runs_.push_back({run, index});
      is_cut = is_cut || !writer_.enter_only_bucket(run->min_timestamp_ns, run->max_timestamp_ns);
    }
    are_levels_in_index_ = are_levels_in_index_ && scanner_.are_filters_in_index(part, &match);
    needs_columns =
        needs_columns || !are_levels_in_index_ || !plan_.column_filters.empty() || !grouper_.is_in_index(part, &match);
    needs_rows = needs_rows || is_cut;
    scan_cost_ns += match.granule->row_count * (searches || scan_.counts_bytes ? kSearchRowCostNs
                                                : needs_columns                ? kColumnRowCostNs
                                                : is_cut                       ? kTimestampRowCostNs
                                                                               : 0);
  }
  if (searches) return scan_cost_ns > 0 && FragmentSearch::is_preferred(slice_, part, entry, scan_cost_ns);
  uint64_t cost_ns = kCellByteCostNs * entry.section_sizes[kCellSection];
  if (needs_columns) {
    const uint64_t table_bytes = entry.section_sizes[kAggregateTableSection];
    cost_ns +=
        entry.section_sizes[kAggregateKeySection] + ((entry.section_sizes[kAggregateValueSection] + table_bytes) / 2);
    if (!needs_rows) {
      // Whole granules are counted by their records or templates, which beats tables with few rows for each count.
      scan_cost_ns /= kEntryCountSpeedup;
      cost_ns += kTableByteCostNs * table_bytes;
    }
  }
  if (scan_cost_ns == 0 || cost_ns > std::max(scan_cost_ns, kNegligibleCostNs)) return false;
  slice_.add_cost(cost_ns);
  return true;
}

void RollupCounter::sort_runs() {
  uint32_t hint = 0;
  for (SelectedRun& selected : runs_)
    hint = selected.service = find_rollup_service(*cells_, selected.run->service, hint);
  if (!std::ranges::is_sorted(runs_, {}, &SelectedRun::service))
    std::ranges::sort(runs_, {}, [](const SelectedRun& run) { return std::pair(run.service, run.match); });
}

void RollupCounter::list_services(const ScannedPart& part, std::span<const GranuleMatch> matches) {
  uint32_t last_match = UINT32_MAX;
  bool adds_statistics = false;
  for (const SelectedRun& selected : runs_) {
    if (std::exchange(last_match, selected.match) != selected.match)
      adds_statistics = scanner_.claim_statistics(part, matches[selected.match]);
    if (adds_statistics) slice_.statistics.scanned_line_count += selected.run->row_count;
  }
  sort_runs();
  services_.clear();
  for (const SelectedRun& selected : runs_) {
    if (services_.empty() || services_.back().index != selected.service)
      services_.push_back({selected.service, {&selected, 0}});
    Service& service = services_.back();
    service.runs = {service.runs.data(), &selected + 1};
    // The counts include deleted rows.
    service.is_undecided |= part.has_masked_rows(*matches[selected.match].granule);
  }
}

void RollupCounter::list_all_services() {
  are_levels_in_index_ = true;
  services_.clear();
  for (uint32_t index = 0; index < cells_->services.size(); ++index) {
    if (plan_.service_filters.empty() || scanner_.accepts_service(cells_->services[index]))
      services_.push_back({index});
  }
}

bool RollupCounter::is_unknown(const Service& service) const {
  return cells_->cell_offsets[service.index] == cells_->cell_offsets[service.index + 1];
}

// For the result of list_all_services. It opens no granule, which would end the life of results_.
void RollupCounter::attach_runs(const RollupMatches& candidates) {
  runs_.clear();
  for (uint32_t index = 0; index < candidates.matches.size(); ++index) {
    for (const ServiceRun& run : candidates.matches[index].runs) {
      if (writer_.get_time_range().overlaps(run.min_timestamp_ns, run.max_timestamp_ns)) runs_.push_back({&run, index});
    }
  }
  sort_runs();
  for (Service& service : services_)
    service.runs = std::ranges::equal_range(runs_, service.index, {}, &SelectedRun::service);
}

uint64_t RollupCounter::select_cells() {
  const Buffer<uint32_t> class_masks(cells_->levels.size());
  for (size_t row_class = 0; row_class < class_masks.size(); ++row_class) {
    const bool is_accepted = !are_levels_in_index_ || scanner_.accepts_level_name(cells_->levels[row_class]);
    class_masks[row_class] = is_accepted ? UINT32_MAX : 0;
  }
  const MinuteSlot first_slot = find_minute_slot(writer_.get_time_range().min_ns);
  const MinuteSlot last_slot = find_minute_slot(writer_.get_time_range().max_ns);
  const MinuteSlot* const slots = cells_->slots.data();
  const uint32_t* const classes = cells_->classes.data();
  const uint32_t* const row_counts =
      (plan_.message_filters.empty() ? cells_->row_counts : cell_matches_.row_counts).data();
  selected_cells_.clear();
  const uint32_t* const all_row_counts = cells_->row_counts.data();
  uint64_t total_row_count = 0;
  for (Service& service : services_) {
    const MinuteSlot* const end = slots + cells_->cell_offsets[service.index + 1];
    const MinuteSlot* slot = std::lower_bound(slots + cells_->cell_offsets[service.index], end, first_slot);
    service.first_cell = selected_cells_.size();
    TupleCount* output = selected_cells_.reserve_tail(end - slot);
    // Whether a cell is selected is unpredictable, so this has no branch.
    for (const uint32_t* const masks = class_masks.data(); slot != end && *slot <= last_slot; ++slot) {
      const uint32_t cell = slot - slots;
      total_row_count += all_row_counts[cell];
      *output = {*slot, classes[cell], row_counts[cell], cell};
      output += (row_counts[cell] & masks[classes[cell]]) != 0 ? 1 : 0;
    }
    selected_cells_.set_end(output);
    service.end_cell = selected_cells_.size();
  }
  return total_row_count;
}

// Sets counts_, and adds to tuples_ the services whose labels it may decide.
void RollupCounter::list_tuples(bool reads_labels) {
  const bool accepts_tables = !scan_.counts_bytes && plan_.message_filters.empty();
  counts_.clear();
  for (Service& service : services_) {
    const std::span cells = selected_cells_.get_span(service.first_cell, service.end_cell - service.first_cell);
    service.first_count = counts_.size();
    if (!cells.empty() && !(reads_labels && tuples_->add_service(service.index, cells, accepts_tables, counts_))) {
      for (const TupleCount& cell : cells) counts_.push_back({cell.slot, kNoTuple, cell.row_count});
    }
    service.end_count = counts_.size();
  }
  slice_.add_cost(kCountCostNs * counts_.size());
}

// Sets results_. Returns false if the query needs stored rows.
bool RollupCounter::evaluate_tuples(const ScannedPart& part) try {
  tuple_match_ = tuples_->make_match();
  const bool has_runs = scanner_.open_granule(part, tuple_match_, {});
  granule_.attach_columns(*tuples_);
  const std::span verdicts = granule_.allocate_array<Verdict>(tuple_match_.granule->row_count);
  std::ranges::fill(verdicts, Verdict::kRejected);
  results_ = {verdicts};
  if (!has_runs) return true;
  const RowList& rows = scanner_.select_rows_by_labels();
  if (rows.empty()) return true;
  grouper_.read_columns();
  if (grouper_.needs_representative_row()) return false;
  grouper_.mark_undecided_rows(rows);
  // The text of a row without a message may be derived from its fields.
  const bool are_sizes_unknown = scan_.counts_bytes && tuple_match_.granule->traits.has_empty_message;
  for (const uint32_t row : rows) {
    const bool is_decided =
        scanner_.get_row_check(row) == RowCheck::kNone && !(are_sizes_unknown && tuples_->has_empty_message(row));
    verdicts[row] = is_decided ? Verdict::kAccepted : Verdict::kUndecided;
  }
  results_.groups = granule_.expand_to_rows(grouper_.assign_groups(rows), rows);
  if (plan_.sample) results_.samples = granule_.expand_to_rows(read_samples(granule_, *plan_.sample), rows);
  writer_.reset_groups(grouper_.get_group_count());
  return true;
} catch (const RowsUnavailable&) {
  return false;
}

// Which keys a label depends on is only known once it has been resolved. So that is repeated until it asks for no new
// one, which after a job's first rollup is the first time.
void RollupCounter::evaluate_labels(const ScannedPart& part, const RollupEntry& entry) {
  while (true) {
    names_ = query_.get_names();
    if (names_.size() > kMaxNameCount || (!names_.empty() && !entry.has_section(kAggregateKeySection))) break;
    if (!names_.empty() && !aggregates_) aggregates_.emplace(part.reader->get_file(), entry, *cells_);
    tuples_.emplace(*cells_, aggregates_ ? &*aggregates_ : nullptr, names_);
    list_tuples(/*reads_labels=*/true);
    if (tuples_->empty()) return;
    const bool is_evaluated = evaluate_tuples(part);
    if (!tuples_->get_missing_names().empty()) {
      query_.add_names(tuples_->get_missing_names());
    } else if (is_evaluated) {
      return;
    } else {
      break;
    }
  }
  list_tuples(/*reads_labels=*/false);
}

// Keeps the counts of `service` that have rows which may match, and notes the slots that must be scanned.
void RollupCounter::select_counts(Service& service) {
  const bool has_line_filters = !plan_.message_filters.empty();
  uint32_t end = service.first_count;
  MinuteSlot last_scanned_slot = INT32_MIN;
  service.first_scanned_slot = scanned_slots_.size();
  for (uint32_t index = service.first_count; index < service.end_count; ++index) {
    const TupleCount count = counts_[index];
    const Verdict verdict = count.tuple == kNoTuple ? Verdict::kUndecided : results_.verdicts[count.tuple];
    if (verdict == Verdict::kRejected) continue;
    const SlotState state = classify_slot(count.slot).state;
    if (state == SlotState::kOutside) continue;
    const bool is_undecided = verdict == Verdict::kUndecided ||
                              (has_line_filters && (count.row_count == kUndecidedCount || scan_.counts_bytes));
    if ((state == SlotState::kCut || is_undecided) && std::exchange(last_scanned_slot, count.slot) != count.slot) {
      scanned_slots_.push_back(count.slot);
      if (state == SlotState::kCut) cut_slots_.insert(count.slot);
      service.has_undecided_slot |= state == SlotState::kWhole;
    }
    service.has_undecided_count |= is_undecided;
    counts_[end++] = count;
  }
  service.end_count = end;
  service.end_scanned_slot = scanned_slots_.size();
}

std::span<const MinuteSlot> RollupCounter::get_scanned_slots(const Service& service) const {
  return scanned_slots_.get_span(service.first_scanned_slot, service.end_scanned_slot - service.first_scanned_slot);
}

// Follows select_counts for all services.
void RollupCounter::count_service(Service& service) {
  const std::span<const MinuteSlot> scanned_slots = get_scanned_slots(service);
  const std::span counts = counts_.get_span(service.first_count, service.end_count - service.first_count);
  service.is_undecided |= is_unknown(service) || (!counts.empty() && counts[0].tuple == kNoTuple) ||
                          ((service.has_undecided_slot || cut_slots_.size() > kMaxCutSlotCount) &&
                           scanned_slots.size() * kMinRunsPerScannedSlot > service.runs.size());
  if (service.is_undecided) return;
  service.moves_rows = may_move_rows_ && !service.has_undecided_count &&
                       scanned_slots.size() * kMinRunsPerDividedSlot <= service.runs.size();
  if (!scanned_slots.empty()) {
    const auto is_scanned = [&](MinuteSlot slot) {
      return !(service.moves_rows && classify_slot(slot).row_source != RowSource::kNone) &&
             std::ranges::binary_search(scanned_slots, slot);
    };
    service.end_count -= std::ranges::remove_if(counts, is_scanned, &TupleCount::slot).size();
  }
  if (service.first_count == service.end_count) return;
  if (grouper_.depends_on_run()) writer_.reset_groups(grouper_.get_group_count());
  plan_.sample ? add_samples(service) : add_counts(service);
}

// Returns the group of `tuple`, whose series has then been found.
uint32_t RollupCounter::find_group(uint32_t tuple) {
  const uint32_t group = results_.groups[tuple];
  writer_.find_series(group, [&] {
    const std::span runs = tuple_match_.runs;
    while (tuple >= runs[tuple_run_].first_row + runs[tuple_run_].row_count) ++tuple_run_;
    key_.clear();
    grouper_.append_group_key(key_, runs[tuple_run_], EntryKind::kRow, tuple);
    return key_.get_view();
  });
  return group;
}

void RollupCounter::add_counts(const Service& service) {
  for (uint32_t index = service.first_count; index < service.end_count; ++index) {
    const TupleCount count = counts_[index];
    writer_.set_bucket(classify_slot(count.slot).bucket);
    writer_.add_count(find_group(count.tuple), scan_.counts_bytes ? byte_counts_[count.cell] : count.row_count);
    slice_.statistics.matched_line_count += count.row_count;
  }
}

// The tuples are ranked by group and sample once, so that sorting the counts by rank gives each bucket's distributions.
void RollupCounter::add_samples(const Service& service) {
  struct RankedTuple {
    uint64_t key;
    uint32_t group;
    uint32_t tuple;
  };
  const std::span counts = counts_.get_span(service.first_count, service.end_count - service.first_count);
  const auto [first_tuple, last_tuple] = std::ranges::minmax(counts, {}, &TupleCount::tuple);
  Buffer<RankedTuple> ranked;
  for (uint32_t tuple = first_tuple.tuple; tuple <= last_tuple.tuple; ++tuple) {
    if (results_.verdicts[tuple] == Verdict::kAccepted)
      ranked.push_back({make_sort_key(results_.samples[tuple]), results_.groups[tuple], tuple});
  }
  radix_sort(ranked, 64, [](const RankedTuple& tuple) { return tuple.key; });
  radix_sort(ranked, std::bit_width(grouper_.get_group_count() - 1),
             [](const RankedTuple& tuple) { return tuple.group; });
  const Buffer<uint32_t> ranks(last_tuple.tuple - first_tuple.tuple + 1);
  for (uint32_t rank = 0; rank < ranked.size(); ++rank) ranks[ranked[rank].tuple - first_tuple.tuple] = rank;

  std::vector<WindowBuckets::Bucket> buckets;
  Buffer<PairCount> rank_counts;
  for (const TupleCount& count : counts) {
    const KnownSlot& slot = classify_slot(count.slot);
    if (buckets.empty() || buckets.back().index != slot.bucket.index) buckets.push_back(slot.bucket);
    rank_counts.push_back(
        {static_cast<uint32_t>(buckets.size() - 1), ranks[count.tuple - first_tuple.tuple], count.row_count});
    slice_.statistics.matched_line_count += count.row_count;
  }
  combine_pair_counts(rank_counts);
  Distribution distribution;
  for (const PairCount* count = rank_counts.begin(); count != rank_counts.end(); distribution.clear()) {
    const PairCount first = *count;
    for (; count != rank_counts.end() && count->major == first.major &&
           ranked[count->minor].group == ranked[first.minor].group;
         ++count) {
      const uint64_t key = ranked[count->minor].key;
      if (distribution.empty() || distribution.back().key != key) distribution.push_back({key, 0});
      distribution.back().count += count->count;
    }
    writer_.set_bucket(buckets[first.major]);
    writer_.add_distribution(find_group(ranked[first.minor].tuple), distribution);
  }
  slice_.add_cost(4 * kCountCostNs * counts.size());
}

std::vector<RemainingScan> RollupCounter::list_remaining_scans(std::span<const GranuleMatch> matches) {
  // By slot. Undecided services have no slot.
  std::map<std::pair<std::optional<MinuteSlot>, RowSource>, std::vector<SelectedRun>> runs_by_slot;
  for (const Service& service : services_) {
    if (!service.is_undecided && get_scanned_slots(service).empty()) continue;
    const std::span counts = counts_.get_span(service.first_count, service.end_count - service.first_count);
    for (const SelectedRun& selected : service.runs) {
      const MinuteSlot first_slot = find_minute_slot(selected.run->min_timestamp_ns);
      const MinuteSlot last_slot = find_minute_slot(selected.run->max_timestamp_ns);
      if (service.is_undecided) {
        const auto count = std::ranges::lower_bound(counts, first_slot, {}, &TupleCount::slot);
        if (is_unknown(service) || (count != counts.end() && count->slot <= last_slot))
          runs_by_slot[{}].push_back(selected);
        continue;
      }
      const std::span<const MinuteSlot> slots = get_scanned_slots(service);
      for (auto slot = std::ranges::lower_bound(slots, first_slot); slot != slots.end() && *slot <= last_slot; ++slot) {
        const KnownSlot& known = classify_slot(*slot);
        const RowSource source = service.moves_rows ? known.row_source : RowSource::kNone;
        if (source == RowSource::kNone ||
            known.moved_times.overlaps(selected.run->min_timestamp_ns, selected.run->max_timestamp_ns)) {
          runs_by_slot[{*slot, source}].push_back(selected);
        }
      }
    }
  }
  std::vector<RemainingScan> scans;
  for (auto& [key, runs] : runs_by_slot) {
    const auto [slot, source] = key;
    RemainingScan& scan =
        scans.emplace_back(writer_.get_time_range(), std::vector<GranuleMatch>(), cell_matches_.hints, source);
    if (source != RowSource::kNone) {
      scan.time_range = classify_slot(*slot).moved_times;
    } else if (slot) {
      const SlotTimes times = get_slot_times(*slot);
      scan.time_range = {std::max(scan.time_range.min_ns, times.min_ns),
                         std::min(scan.time_range.max_ns, times.max_ns)};
    }
    std::ranges::sort(runs, {}, &SelectedRun::match);
    std::vector<const ServiceRun*> selected_runs;
    for (uint32_t last_match = UINT32_MAX; const SelectedRun& selected : runs) {
      if (std::exchange(last_match, selected.match) != selected.match) scan.matches.push_back(matches[selected.match]);
      selected_runs.push_back(selected.run);
    }
    std::ranges::sort(selected_runs);
    scan.hints.selected_runs = std::make_shared<const std::vector<const ServiceRun*>>(std::move(selected_runs));
  }
  return scans;
}

std::vector<RemainingScan> RollupCounter::count_rollup(const ScannedPart& part, const PartScope& scope,
                                                       RollupMatches candidates, DeferredMatches* deferred) {
  const RollupEntry& entry = *candidates.rollup;
  const PartSummary& summary = part.logged.summary;
  row_times_ = {summary.min_timestamp_ns, summary.max_timestamp_ns};
  if (entry.segment_index < summary.segments.size()) {
    const TimeSegment& segment = summary.segments[entry.segment_index];
    row_times_ = {segment.min_timestamp_ns, segment.max_timestamp_ns};
  }
  known_slots_.fill({});
  const bool searches = !plan_.message_filters.empty();
  const auto is_short = [](const GranuleMatch& match) {
    const ServiceRun& run = match.runs[0];
    return match.granule->runs.size() == 1 &&
           __int128{run.max_timestamp_ns} - run.min_timestamp_ns < kMinuteNs / kMinRunsPerDividedSlot;
  };
  // The index alone counts a short granule as cheaply.
  may_move_rows_ = can_move_rows(scan_) && !scope.times && can_count(scope) &&
                   (searches || !plan_.column_filters.empty() || !grouper_.is_in_index(part, nullptr)) &&
                   2 * std::ranges::count_if(candidates.matches, is_short) > std::ssize(candidates.matches);
  const bool counts_rows = can_count(scope) && has_whole_minute();
  if (deferred != nullptr && (!counts_rows || (searches && !entry.has_section(kFragmentSection))))
    return count_rollup(part, scope, {&entry, deferred->take_matches(scanner_, part, entry)}, nullptr);
  if ((!counts_rows && !query_.get_filter().requires_substring()) ||
      (searches && !entry.has_section(kFragmentSection)) || (deferred == nullptr && !select_runs(part, candidates))) {
    return {{writer_.get_time_range(), std::move(candidates.matches)}};
  }

  slice_.current_part = part.logged.id;
  tuples_.reset();
  aggregates_.reset();
  cells_ = load_rollup_cells(part.reader, entry);
  if (scan_.counts_bytes) byte_counts_ = cells_->read_byte_counts();
  if (deferred != nullptr) {
    slice_.add_cost(kCellByteCostNs * entry.section_sizes[kCellSection]);
    list_all_services();
  } else {
    list_services(part, candidates.matches);
  }
  if (searches) {
    std::vector<uint32_t> indexes(services_.size());
    std::ranges::transform(services_, indexes.begin(), &Service::index);
    cell_matches_ = query_.get_search().count_cell_rows(slice_, part, entry, *cells_, indexes);
  }
  const uint64_t row_count = select_cells();
  if (deferred != nullptr) slice_.statistics.scanned_line_count += row_count;
  counts_rows ? evaluate_labels(part, entry) : list_tuples(/*reads_labels=*/false);
  cut_slots_.clear();
  scanned_slots_.clear();
  for (Service& service : services_) select_counts(service);
  if (deferred != nullptr && (!scanned_slots_.empty() || std::ranges::any_of(services_, [this](const Service& service) {
        return is_unknown(service);
      }))) {
    candidates.matches = deferred->take_matches(scanner_, part, entry);
    attach_runs(candidates);
  }
  tuple_run_ = 0;
  for (Service& service : services_) count_service(service);
  return list_remaining_scans(candidates.matches);
}

}  // namespace wintrail
