#include "query/shard/granule_scanner.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstring>
#include <numeric>
#include <unordered_set>

#include "part/file/cached_id_index.h"
#include "part/service_key.h"
#include "query/shard/address_filter.h"
#include "query/shard/regex_filter.h"

namespace wintrail {
namespace {

// Beyond this many index lookups in a part, listing all its services is cheaper.
constexpr size_t kMaxLookupCount = 128;

// Fewer rows are not worth building the states of an automaton for.
constexpr size_t kMinAutomatonRowCount = 4;
// With this many candidates among 64 rows, they are listed by ranges.
constexpr int kMinDenseCandidateCount = 56;
// Rough costs, which only decide where slices end.
constexpr uint64_t kLookupCostNs = 3000;
constexpr uint64_t kCachedIdIndexCostNs = 500;
constexpr uint64_t kRunCostNs = 20;
constexpr uint64_t kSearchRowCostNs = 10;
constexpr uint64_t kStageCostNs = 150;

// Keeps the rows that are in `others`, or else those that are not.
void intersect_rows(RowList& rows, std::span<const uint32_t> others, bool keeps_members = true) {
  auto next = others.begin();
  keep_rows(rows, [&](uint32_t row) {
    while (next != others.end() && *next < row) ++next;
    return (next != others.end() && *next == row) == keeps_members;
  });
}

void add_rows(RowList& rows, std::span<const uint32_t> added) {
  if (added.empty()) return;
  if (rows.empty()) return rows.assign(added.begin(), added.end());
  RowList united;
  united.reserve(rows.size() + added.size());
  std::ranges::set_union(rows, added, std::back_inserter(united));
  rows = std::move(united);
}

// What rejects rows. Each array is by row, and padded.
struct RowConditions {
  const Verdict* verdicts = nullptr;  // Null if none is kRejected.
  const uint8_t* levels = nullptr;    // Null if all are accepted.
  std::span<const uint8_t> accepted_levels;
};

// Writes the rows of `range` that are not rejected, and returns the end of them. `output` is padded by a window.
WINTRAIL_KERNEL uint32_t* list_candidate_rows(RowConditions conditions, RowRange range, uint32_t* output) {
  using columnar::TextWindow;
  for (uint32_t row = range.first; row < range.end; row += TextWindow::kSize) {
    uint64_t candidates = columnar::make_low_mask(range.end - row);
    if (conditions.verdicts != nullptr) {
      const TextWindow window(reinterpret_cast<const char*>(&conditions.verdicts[row]));
      candidates &= ~window.match_byte(static_cast<uint8_t>(Verdict::kRejected));
    }
    if (conditions.levels != nullptr) {
      const TextWindow window(reinterpret_cast<const char*>(&conditions.levels[row]));
      uint64_t accepted = 0;
      for (const uint8_t level : conditions.accepted_levels) accepted |= window.match_byte(level);
      candidates &= accepted;
    }
    if (std::popcount(candidates) < kMinDenseCandidateCount) {
      for (; candidates != 0; candidates &= candidates - 1) *output++ = row + std::countr_zero(candidates);
      continue;
    }
    for (uint32_t first = row; candidates != 0;) {
      const int skipped_count = std::countr_zero(candidates);
      const int count = std::countr_one(candidates >>= skipped_count);
      first += skipped_count;
      for (uint32_t index = 0; index < TextWindow::kSize; ++index) output[index] = first + index;
      output += count;
      first += count;
      candidates = candidates >> (count - 1) >> 1;
    }
  }
  return output;
}

bool accepts_value(const std::vector<ColumnFilter>& filters, std::string_view value) {
  return std::ranges::all_of(filters, [&](const ColumnFilter& filter) {
    return filter.predicate->matches_labels([&](std::string_view name) { return get_level_label_value(name, value); });
  });
}

bool are_in_index(const std::vector<ColumnFilter>& filters, const ScannedPart& part, const GranuleMatch* match) {
  return std::ranges::all_of(filters,
                             [&](const ColumnFilter& filter) { return part.is_filter_in_index(filter, match); });
}

bool may_index_miss_id(const ScanPlan& plan, const PartSummary& part) {
  return part.may_have_id_after_escape && std::ranges::any_of(plan.message_filters, [](const MessagePredicate& filter) {
           return !filter.is_negated() && filter.may_id_follow_escape();
         });
}

}  // namespace

GranuleScanner::GranuleScanner(const ScanPlan& plan, Slice& slice) : plan_(plan), slice_(slice) {
  for (const ColumnFilter& filter : plan.column_filters) {
    if (filter.is_late || !filter.operands.empty() || filter.reads_error || !filter.label.parsers.empty() ||
        filter.label.raw_source_code || filter.label.source != LabelSource::kField ||
        (filter.predicate && filter.predicate->matches_value(""))) {
      continue;
    }
    required_fields_.push_back({filter.label.name_code});
    const std::vector<std::string>* values = filter.predicate ? filter.predicate->find_accepted_values() : nullptr;
    if (values != nullptr && values->size() == 1) required_fields_.back().value = values->front();
  }
}

// True if a line filter finds its text in a service or a level of `part`, which the id index does not hold.
bool GranuleScanner::has_built_in_match(const ScannedPart& part, TimeRange time_range,
                                        std::optional<uint32_t> segment_index) {
  if (std::ranges::none_of(plan_.message_filters, &MessagePredicate::searches_service_and_level)) return false;
  const std::vector<GranuleMatch> matches = part.reader->find_granules({.min_timestamp_ns = time_range.min_ns,
                                                                        .max_timestamp_ns = time_range.max_ns,
                                                                        .tenant = slice_.context.tenant,
                                                                        .segment_index = segment_index});
  std::unordered_set<std::string_view> values;
  for (const GranuleMatch& match : matches) {
    for (const std::string_view level : match.granule->levels) values.insert(level);
    for (const ServiceRun& run : match.runs) values.insert(get_key_service(run.service));
  }
  slice_.add_cost(kLookupCostNs + kRunCostNs * matches.size() + kStageCostNs * values.size());
  return std::ranges::any_of(plan_.message_filters, [&](const MessagePredicate& filter) {
    return std::ranges::any_of(values, [&](std::string_view value) { return filter.is_found_in_built_in(value); });
  });
}

bool GranuleScanner::searches_ids(const ScanPlan& plan) {
  return !plan.services && (!plan.id_token_sets.empty() || !plan.id_substrings.empty()) &&
         std::ranges::none_of(plan.message_filters, &MessagePredicate::searches_service_and_level);
}

IdPresence GranuleScanner::probe_ids(const VisiblePart& visible, ProbeWait wait) {
  // The index of a tiered part is in its object, and the query may need only the stub.
  if (visible.part.is_remote() || (!plan_.id_token_sets.empty() && may_index_miss_id(plan_, visible.part.summary)))
    return IdPresence::kPossible;
  slice_.current_part = visible.part.id;
  ScanCaches& caches = *slice_.context.caches;
  const auto index = caches.indexes.find_id_index(visible.part.id);
  const auto reader = index ? nullptr : caches.open_parts.open_part(visible);
  const auto convert_presence = [](bool is_possible) {
    return is_possible ? IdPresence::kPossible : IdPresence::kAbsent;
  };
  const bool has_tokens = !plan_.id_token_sets.empty();
  const size_t id_count = has_tokens ? plan_.id_token_sets.size() : plan_.id_substrings.size();
  slice_.add_cost((index ? kCachedIdIndexCostNs : kLookupCostNs) * id_count);
  IdPresence presence = IdPresence::kAbsent;
  for (size_t id = 0; id < id_count && presence != IdPresence::kPossible; ++id) {
    if (index) {
      presence = convert_presence(has_tokens ? index->may_have_id_tokens(plan_.id_token_sets[id])
                                             : index->may_have_id_substring(plan_.id_substrings[id]));
    } else {
      presence = std::max(presence, has_tokens ? reader->probe_id_tokens(plan_.id_token_sets[id], wait)
                                               : reader->probe_id_substring(plan_.id_substrings[id], wait));
    }
  }
  return presence;
}

std::vector<GranuleMatch> GranuleScanner::find_candidate_granules(const ScannedPart& part, TimeRange time_range,
                                                                  std::optional<uint32_t> segment_index) {
  slice_.current_part = part.logged.id;
  std::span token_sets = part.logged.summary.format_version > 1 ? plan_.id_token_sets : plan_.value_id_token_sets;
  if (!token_sets.empty() && has_built_in_match(part, time_range, segment_index)) token_sets = {};
  std::vector<GranuleMatch> indexed = look_up_granules(part, time_range, segment_index, token_sets);
  if (token_sets.empty() || !may_index_miss_id(plan_, part.logged.summary)) return indexed;
  std::unordered_set<uint32_t> indexed_granules;
  for (const GranuleMatch& match : indexed) indexed_granules.insert(match.granule->index);
  std::vector<GranuleMatch> matches = look_up_granules(part, time_range, segment_index, {});
  for (GranuleMatch& match : matches) match.requires_id_after_escape = !indexed_granules.contains(match.granule->index);
  std::erase_if(matches, [](const GranuleMatch& match) {
    return match.requires_id_after_escape &&
           std::atomic_ref(match.granule->escaped_id_state) == Granule::AliasState::kAbsent;
  });
  return matches;
}

std::vector<GranuleMatch> GranuleScanner::look_up_granules(const ScannedPart& part, TimeRange time_range,
                                                           std::optional<uint32_t> segment_index,
                                                           std::span<const std::vector<std::string>> token_sets) {
  const std::string& tenant = slice_.context.tenant;
  const auto substrings = token_sets.empty() ? std::span(plan_.id_substrings) : std::span<const IdSubstring>();
  const size_t token_set_count = std::max<size_t>({token_sets.size(), substrings.size(), 1});
  const bool looks_up_services = plan_.services && plan_.services->size() * token_set_count <= kMaxLookupCount;
  std::vector<GranuleMatch> matches;
  for (size_t index = 0; index < token_set_count * (looks_up_services ? plan_.services->size() : 1); ++index) {
    slice_.context.check_cancellation();
    std::vector<std::string_view> tokens;
    if (!token_sets.empty()) {
      const std::vector<std::string>& token_set = token_sets[index % token_set_count];
      tokens.assign(token_set.begin(), token_set.end());
    }
    GranuleFilter filter{.min_timestamp_ns = time_range.min_ns,
                         .max_timestamp_ns = time_range.max_ns,
                         .id_tokens = tokens,
                         .tenant = tenant,
                         .segment_index = segment_index,
                         .required_fields = required_fields_,
                         .id_substring = substrings.empty() ? nullptr : &substrings[index % token_set_count]};
    std::string service_key;
    if (looks_up_services) {
      filter.service = service_key = make_service_key(tenant, (*plan_.services)[index / token_set_count]);
      // An escape in the query can spell the tenant separator.
      if (get_key_tenant(service_key) != tenant) continue;
    }
    std::vector<GranuleMatch> found = part.reader->find_granules(filter);
    slice_.add_cost(kLookupCostNs + kRunCostNs * found.size());
    if (matches.empty()) {
      matches = std::move(found);
    } else {
      std::ranges::move(found, std::back_inserter(matches));
    }
  }
  if (token_set_count > 1) {
    const auto get_key = [](const GranuleMatch& match) {
      return std::pair(match.granule->index, match.runs[0].first_row);
    };
    std::ranges::sort(matches, {}, get_key);
    matches.erase(std::ranges::unique(matches, {}, get_key).begin(), matches.end());
  }
  return matches;
}

bool GranuleScanner::are_filters_in_index(const ScannedPart& part, const GranuleMatch* match) const {
  return are_in_index(plan_.service_filters, part, match) && are_in_index(plan_.level_filters, part, match);
}

bool GranuleScanner::open_granule(const ScannedPart& part, const GranuleMatch& match, TimeRange time_range,
                                  SearchHints hints) {
  hints_ = std::move(hints);
  time_range_ = time_range;
  verdicts_.reset();
  row_checks_.clear();
  slice_.add_cost(kRunCostNs * (match.runs.size() + 1));
  are_services_in_index_ = are_in_index(plan_.service_filters, part, &match);
  are_levels_in_index_ = are_in_index(plan_.level_filters, part, &match);

  accepted_levels_.assign(match.granule->levels.size(), 1);
  if (are_levels_in_index_ && !plan_.level_filters.empty()) {
    std::ranges::transform(match.granule->levels, accepted_levels_.begin(),
                           [this](std::string_view level) { return decide_level(level); });
  }
  const auto is_accepted = [&](const LevelCount& count) { return accepts_level(count.level_index); };
  runs_.clear();
  for (const ServiceRun& run : match.runs) {
    if (time_range.overlaps(run.min_timestamp_ns, run.max_timestamp_ns) &&
        (!hints_.selected_runs || std::ranges::binary_search(*hints_.selected_runs, &run)) &&
        (plan_.level_filters.empty() || std::ranges::any_of(run.level_counts, is_accepted)) &&
        (plan_.service_filters.empty() || !are_services_in_index_ || accepts_service(run.service))) {
      runs_.push_back(&run);
    }
  }
  granule_.open(
      part, match,
      runs_.empty() ? RowRange{} : RowRange{runs_[0]->first_row, runs_.back()->first_row + runs_.back()->row_count});
  if (match.requires_id_after_escape && !runs_.empty() && !granule_.has_row_with_id_after_escape()) runs_.clear();
  return !runs_.empty();
}

bool GranuleScanner::claim_statistics(const ScannedPart& part, const GranuleMatch& match) const {
  ScanContext& context = slice_.context;
  if (!context.counted_granules) return true;
  const std::scoped_lock lock(context.statistics_mutex);
  return context.counted_granules->emplace(part.logged.id, match.granule->index, match.runs[0].first_row).second;
}

void GranuleScanner::record_statistics() {
  if (!hints_.selected_runs && !claim_statistics(granule_.get_part(), granule_.get_match())) return;
  // Another tenant's rows affect the size of a granule, whether it is read, and whether its index decides a filter.
  const Granule& index = granule_.get_index();
  const bool is_mixed = get_key_tenant(index.runs.front().service) != get_key_tenant(index.runs.back().service);
  const auto has_accepted_level = [&](const LevelCount& count) {
    return decide_level(index.levels[count.level_index]);
  };
  const auto is_accepted = [&](const ServiceRun& run) {
    return (plan_.service_filters.empty() || accepts_service(run.service)) &&
           (plan_.level_filters.empty() || std::ranges::any_of(run.level_counts, has_accepted_level));
  };
  const bool needs_filters = !(are_services_in_index_ && are_levels_in_index_) && is_shared_granule(index);
  uint64_t row_count = 0;
  for (const ServiceRun* run : runs_) row_count += !needs_filters || is_accepted(*run) ? run->row_count : 0;
  if (!hints_.selected_runs) slice_.statistics.scanned_line_count += row_count;
  if (is_mixed) {
    slice_.statistics.scanned_byte_count += row_count * sizeof(int64_t);
  } else if (granule_.has_reader()) {
    slice_.statistics.scanned_byte_count += row_count * estimate_decoded_bytes(index) / index.row_count;
  }
}

bool GranuleScanner::accepts_level_name(std::string_view level) const {
  return accepts_value(plan_.level_filters, level);
}

// Nearly all granules have the same few short levels.
std::optional<uint32_t> GranuleScanner::find_level_number(std::string_view level) {
  if (level.size() >= sizeof(uint64_t)) return std::nullopt;
  const uint64_t bytes = columnar::load_unaligned<uint64_t>(level.begin()) & columnar::make_low_mask(8 * level.size());
  const uint64_t word = (bytes << 8) | level.size();
  const auto known = std::ranges::find(known_levels_, word, &KnownLevel::word);
  if (known != known_levels_.end()) return known - known_levels_.begin();
  if (known_levels_.size() == kMaxLevelNumberCount) return std::nullopt;
  known_levels_.push_back({word, accepts_level_name(level)});
  return known_levels_.size() - 1;
}

bool GranuleScanner::decide_level(std::string_view level) {
  const std::optional<uint32_t> number = find_level_number(level);
  return number ? known_levels_[*number].is_accepted : accepts_level_name(level);
}

bool GranuleScanner::accepts_service(std::string_view service_key) {
  const std::string_view service = get_key_service(service_key);
  granule_.begin_value(service);
  if (plan_.services) return accepts_value(plan_.service_filters, service);
  const auto [decision, is_new] = service_decisions_.try_emplace(absl::string_view(service.data(), service.size()));
  if (is_new) {
    slice_.context.check_cancellation();
    decision->second = accepts_value(plan_.service_filters, service);
    slice_.add_cost(kStageCostNs * plan_.service_filters.size());
  }
  return decision->second;
}

Verdicts GranuleScanner::evaluate_label_filters() {
  const Verdicts verdicts = evaluate_early_filters();
  if (!plan_.has_late_filters()) return verdicts;
  return granule_.map_entries(verdicts, [](Verdict verdict) { return std::min(verdict, Verdict::kUndecided); });
}

Verdicts GranuleScanner::evaluate_early_filters() {
  if (verdicts_) return *verdicts_;
  Verdicts verdicts = make_uniform_verdicts(Verdict::kAccepted);
  const auto apply_filters = [&](const std::vector<ColumnFilter>& filters) {
    for (const ColumnFilter& filter : filters) {
      if (!filter.is_late) verdicts = apply_column_filter(granule_, filter, verdicts);
    }
  };
  if (!are_services_in_index_) apply_filters(plan_.service_filters);
  if (!are_levels_in_index_) apply_filters(plan_.level_filters);
  apply_filters(plan_.column_filters);
  return verdicts_.emplace(verdicts);
}

RowRange GranuleScanner::find_rows_in_time_range(const ServiceRun& run) {
  RowRange rows{run.first_row, run.first_row + run.row_count};
  if (time_range_.contains(run.min_timestamp_ns, run.max_timestamp_ns)) return rows;
  const int64_t* timestamps = granule_.read_timestamps().data();
  rows.first = std::lower_bound(timestamps + rows.first, timestamps + rows.end, time_range_.min_ns) - timestamps;
  rows.end = std::upper_bound(timestamps + rows.first, timestamps + rows.end, time_range_.max_ns) - timestamps;
  return rows;
}

RowList& GranuleScanner::select_rows(RowRange range, BlockRange blocks) {
  select_by_labels_and_time(range, evaluate_early_filters());
  if (const RowMask* const mask = granule_.get_part().mask) {
    intersect_rows(rows_, mask->list_rows(granule_.get_index().index), /*keeps_members=*/false);
  }
  if (!blocks.contains(granule_.get_part().logged.blocks)) {
    keep_rows(rows_, [&](uint32_t row) {
      const BlockNumber block = granule_.read_block(row);
      return blocks.contains({block, block});
    });
  }
  for (const MessagePredicate& filter : plan_.message_filters) apply_message_filter(filter);
  granule_.set_selected_rows(rows_);
  if (plan_.has_late_filters()) apply_late_filters();
  return rows_;
}

RowList& GranuleScanner::select_rows_by_labels() {
  select_by_labels_and_time(kAllRows, evaluate_early_filters());
  granule_.set_selected_rows(rows_);
  if (plan_.has_late_filters()) apply_late_filters();
  return rows_;
}

void GranuleScanner::apply_late_filters() {
  Verdicts verdicts = evaluate_early_filters();
  std::span<const Verdict> row_verdicts;
  for (const ColumnFilter& filter : plan_.column_filters) {
    if (!filter.is_late || rows_.empty()) continue;
    verdicts = apply_column_filter(granule_, filter, verdicts);
    row_verdicts = granule_.expand_to_rows(verdicts, rows_);
    keep_rows(rows_, [&](uint32_t row) { return row_verdicts[row] != Verdict::kRejected; });
  }
  for (const uint32_t row : rows_) {
    if (row_verdicts[row] == Verdict::kUndecided) require_check({&row, 1}, RowCheck::kAllStages);
  }
}

void GranuleScanner::select_by_labels_and_time(RowRange range, Verdicts verdicts) {
  rows_.clear();
  if (is_uniformly(verdicts, Verdict::kRejected)) return;
  RowConditions conditions;
  if (verdicts.scope) conditions.verdicts = granule_.expand_entries(verdicts, EntryKind::kRow).data();
  absl::InlinedVector<uint8_t, 8> levels;
  if (!accepts_all_levels()) {
    for (size_t level = 0; level < accepted_levels_.size(); ++level) {
      if (accepts_level(level)) levels.push_back(level);
    }
    conditions.levels = granule_.get_reader().read_level_indexes().data();
    conditions.accepted_levels = levels;
  }
  uint32_t* const first =
      granule_.allocate_array<uint32_t>(granule_.get_rows().size() + columnar::TextWindow::kSize).data();
  uint32_t* end = first;
  for (const ServiceRun* run : runs_) {
    const RowRange rows{std::max(run->first_row, range.first), std::min(run->first_row + run->row_count, range.end)};
    if (rows.first >= rows.end) continue;
    uint32_t* const run_first = end;
    end = columnar::run_kernel<list_candidate_rows>(conditions, rows, end);
    if (end == run_first || time_range_.contains(run->min_timestamp_ns, run->max_timestamp_ns)) continue;
    const RowRange timely_rows = find_rows_in_time_range(*run);
    const uint32_t* timely_first = std::lower_bound(run_first, end, timely_rows.first);
    end = std::shift_left(run_first, std::lower_bound(run_first, end, timely_rows.end), timely_first - run_first);
  }
  rows_.assign(first, end);
  slice_.add_cost(rows_.size());
  const RowRange entries = granule_.get_defined_entries(verdicts);
  if (std::memchr(&verdicts.values[entries.first], static_cast<int>(Verdict::kUndecided), entries.size()) == nullptr)
    return;
  for (const uint32_t row : rows_) {
    if (!verdicts.scope || conditions.verdicts[row] == Verdict::kUndecided)
      require_check({&row, 1}, RowCheck::kAllStages);
  }
}

void GranuleScanner::require_check(std::span<const uint32_t> rows, RowCheck check) {
  if (!rows.empty()) row_checks_.resize(granule_.get_index().row_count);
  for (const uint32_t row : rows) row_checks_[row] = std::max(row_checks_[row], check);
}

GranuleScanner::FoundRows GranuleScanner::find_substring_rows(const MessagePredicate& predicate) {
  if (predicate.get_substrings().empty())
    return predicate.is_substring_search() ? FoundRows{rows_} : FoundRows{{}, rows_};
  const auto is_hinted = [index = &predicate - plan_.message_filters.data()](uint32_t bits) {
    return index < 32 && ((bits >> index) & 1) != 0;
  };
  if (is_hinted(hints_.absent_filters)) return {};
  GranuleReader& reader = granule_.get_reader();
  const RowRange span{rows_.front(), rows_.back() + 1};
  FoundRows found;
  if (predicate.has_only_address_ranges() && !predicate.searches_fields()) {
    found.possible = rows_;
    found.certain = take_rows_with_address(granule_, predicate, found.possible);
    return found;
  }
  for (const RequiredLiteral& substring : predicate.get_substrings()) {
    slice_.context.check_cancellation();
    RowList& rows = substring.is_sufficient ? found.certain : found.possible;
    add_rows(rows, reader.find_message_rows(
                       substring.text, span.first, span.end, substring.ignores_case,
                       is_hinted(hints_.filters_absent_from_lines) || !granule_.may_lines_contain(substring)));
    if (predicate.searches_fields()) add_rows(rows, reader.find_field_rows(substring.text, substring.ignores_case));
    slice_.add_cost(kSearchRowCostNs * span.size());
  }
  if (span.size() > rows_.size() || predicate.searches_fields()) {
    intersect_rows(found.certain, rows_);
    intersect_rows(found.possible, rows_);
  }
  intersect_rows(found.possible, found.certain, /*keeps_members=*/false);
  return found;
}

// Returns the selected rows in whose service or level `predicate` is found.
RowList GranuleScanner::find_built_in_rows(const MessagePredicate& predicate) {
  absl::InlinedVector<bool, 8> level_matches;
  for (const std::string_view level : granule_.get_index().levels) {
    level_matches.push_back(predicate.is_found_in_built_in(level));
  }
  const bool has_level_match = std::ranges::find(level_matches, true) != level_matches.end();
  const uint8_t* const levels = has_level_match ? granule_.get_reader().read_level_indexes().data() : nullptr;
  RowList found;
  auto row = rows_.begin();
  for (const ServiceRun* run : runs_) {
    const bool is_service_match = predicate.is_found_in_built_in(get_key_service(run->service));
    for (; row != rows_.end() && *row < run->first_row + run->row_count; ++row) {
      if (is_service_match || (levels != nullptr && level_matches[levels[*row]])) found.push_back(*row);
    }
  }
  slice_.add_cost(kStageCostNs * (runs_.size() + level_matches.size()) + rows_.size());
  return found;
}

void GranuleScanner::apply_message_filter(const MessagePredicate& predicate) {
  if (rows_.empty() || !predicate.searches_service_and_level()) return apply_text_filter(predicate);
  const RowList found = find_built_in_rows(predicate);
  intersect_rows(rows_, found, /*keeps_members=*/false);
  apply_text_filter(predicate);
  if (!predicate.is_negated()) add_rows(rows_, found);
}

void GranuleScanner::apply_text_filter(const MessagePredicate& predicate) {
  if (rows_.empty()) return;
  // The text of a row without a message may be derived from its fields.
  RowList empty_rows;
  if (granule_.get_index().traits.has_empty_message && !predicate.searches_fields()) {
    add_rows(empty_rows, granule_.get_reader().find_empty_message_rows());
    intersect_rows(empty_rows, rows_);
    require_check(empty_rows, RowCheck::kAllStages);
  }
  FoundRows found = find_substring_rows(predicate);
  if (found.possible.size() >= kMinAutomatonRowCount) {
    if (TemplateAutomaton* const automaton = plan_.find_automaton(predicate))
      add_rows(found.certain, take_matching_rows(granule_, *automaton, found.possible));
  }
  require_check(found.possible, predicate.searches_fields() ? RowCheck::kAllStages : RowCheck::kMessage);
  if (predicate.is_negated()) {
    intersect_rows(rows_, found.certain, /*keeps_members=*/false);
  } else {
    rows_.assign(found.certain.begin(), found.certain.end());
    add_rows(rows_, found.possible);
  }
  add_rows(rows_, empty_rows);
}

LogLine& GranuleScanner::load_line(uint32_t row) {
  const Row stored = granule_.read_row(row);
  line_.load_row(stored, plan_.dialect, plan_.label_rules);
  if (!line_.has_stream_labels()) {
    line_.displace_alias_fields([&](std::string_view value) {
      const BlockNumber first_block = granule_.find_first_alias_block(stored.service, value);
      return first_block > granule_.get_part().logged.blocks.first && first_block > granule_.read_block(row);
    });
  }
  slice_.add_cost(plan_.stages.size() * (kStageCostNs + stored.message.size()));
  return line_;
}

bool GranuleScanner::verify_message(uint32_t row) {
  if (get_row_check(row) == RowCheck::kNone) return true;
  const std::string_view message = granule_.read_message(row);
  try {
    return std::ranges::all_of(plan_.message_filters, [&](const MessagePredicate& filter) {
      return filter.is_substring_search() || filter.searches_fields() || filter.matches_message(message);
    });
  } catch (const Failure& failure) {
    if (!plan_.keeps_oversized_lines || failure.get_error().code != ErrorCode::kLimitExceeded) throw;
    return plan_.run_all_stages(load_line(row));
  }
}

bool GranuleScanner::verify_row(uint32_t row) {
  if (get_row_check(row) == RowCheck::kAllStages) return plan_.run_all_stages(load_line(row));
  return verify_message(row) &&
         (plan_.filtering_stage_count == 0 || plan_.run_stages(load_line(row), plan_.filtering_stage_count));
}

LogLine* GranuleScanner::read_matching_line(uint32_t row) {
  const bool is_match = get_row_check(row) == RowCheck::kAllStages
                            ? plan_.run_all_stages(load_line(row))
                            : verify_message(row) && plan_.run_stages(load_line(row), plan_.stages.size());
  return is_match ? &line_ : nullptr;
}

LogLine& GranuleScanner::read_accepted_line(uint32_t row) {
  if (!plan_.run_stages(load_line(row), plan_.stages.size())) {
    throw_failure(ErrorCode::kInternal, "the pipeline discarded a line that it had accepted");
  }
  return line_;
}

}  // namespace wintrail
