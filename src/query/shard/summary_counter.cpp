#include "query/shard/summary_counter.h"

#include "query/series_key.h"

namespace wintrail {
namespace {

using Entry = PartSummaryTable::Entry;

// Each range that is left to a scan decodes the granules of all small services again.
constexpr size_t kMaxCutCellCount = 2;
constexpr size_t kMaxKnownGroupCount = 32;
constexpr uint64_t kTableCostNs = 1000;
constexpr uint64_t kProfileCostNs = 10;
constexpr uint64_t kEvaluationCostNs = 150;

const LabelPredicate& find_first_leaf(const LabelPredicate& predicate) {
  return predicate.is_leaf() ? predicate : find_first_leaf(predicate.get_operands()[0]);
}

// True if `predicate` may set __error__.
bool has_invalid_value(const LabelPredicate& predicate, const auto& get_value) {
  if (predicate.is_leaf()) return predicate.is_invalid_value(get_value(predicate.get_name()));
  return std::ranges::any_of(predicate.get_operands(),
                             [&](const LabelPredicate& operand) { return has_invalid_value(operand, get_value); });
}

}  // namespace

SummaryCounter::SummaryCounter(const SummaryLabels& labels, const CountScan& scan, GranuleScanner& scanner,
                               SeriesWriter& writer)
    : labels_(labels), scan_(scan), granule_(scanner.get_granule()), slice_(granule_.get_slice()), writer_(writer) {
  const ScanPlan& plan = scanner.get_plan();
  for (const auto* filters : {&plan.service_filters, &plan.level_filters, &plan.column_filters}) {
    for (const ColumnFilter& filter : *filters) {
      const bool reads_service = find_first_leaf(*filter.predicate).get_name() == labels.service_name;
      (reads_service ? service_predicates_ : profile_predicates_).push_back(&*filter.predicate);
    }
  }
}

TimeRanges SummaryCounter::select_times(const PartSummaryTable& table) {
  const TimeRange range = writer_.get_time_range();
  if (!range.overlaps(table.time_range.min_ns, table.time_range.max_ns)) return {};
  TimeRanges cut_cells;
  for (const TimeRange cell : table.cells) {
    if (range.overlaps(cell.min_ns, cell.max_ns) && !writer_.enter_only_bucket(cell.min_ns, cell.max_ns))
      cut_cells.push_back(cell);
  }
  if (cut_cells.size() > kMaxCutCellCount) cut_cells = {{cut_cells[0].min_ns, cut_cells.back().max_ns}};
  return subtract_ranges(
      {{std::max(range.min_ns, table.time_range.min_ns), std::min(range.max_ns, table.time_range.max_ns)}}, cut_cells);
}

uint32_t SummaryCounter::evaluate_profile(std::string_view profile_labels) {
  slice_.context.check_cancellation();
  granule_.begin_value(profile_labels);
  slice_.add_cost(kEvaluationCostNs * (1 + profile_predicates_.size()));
  const auto get_value = [&](std::string_view name) {
    std::string_view found;
    visit_key_labels(profile_labels, [&](std::string_view other, std::string_view value) {
      if (other == name) found = value;
    });
    return found;
  };
  for (const LabelPredicate* predicate : profile_predicates_) {
    if (has_invalid_value(*predicate, get_value)) return kUndecided;
    if (!predicate->matches_labels(get_value)) return kRejected;
  }
  Group group;
  std::string* key = &group.first;
  for (const std::string& name : scan_.labels.names) {
    name == labels_.service_name ? void(key = &group.second) : append_key_label(*key, name, get_value(name));
  }
  const auto [entry, is_new] = group_indexes_.try_emplace(group, groups_.size());
  if (is_new) groups_.push_back(std::move(group));
  return entry->second;
}

std::span<uint32_t> SummaryCounter::find_known_series(const ServiceList& services, uint32_t group) {
  auto known = std::ranges::find_if(known_series_, [&](const KnownSeries& other) {
    return other.group == group && other.longest_size == services.longest_size;
  });
  if (known == known_series_.end()) {
    if (known_series_.size() == kMaxKnownGroupCount) return {};
    known = known_series_.insert(known, {services.longest_size, group});
  }
  if (known->series.size() < services.end_offsets.size()) {
    slice_.add_cost(services.end_offsets.size() - known->series.size());
    known->series.resize(services.end_offsets.size(), kUndecided);
  }
  return known->series;
}

uint32_t SummaryCounter::evaluate_service(std::string_view service, uint32_t group) {
  slice_.add_cost(kEvaluationCostNs * (1 + service_predicates_.size()));
  for (const LabelPredicate* predicate : service_predicates_) {
    slice_.context.check_cancellation();
    granule_.begin_value(service);
    if (!predicate->matches_labels([&](std::string_view) { return service; })) return kRejected;
  }
  const auto& [prefix, suffix] = groups_[group];
  key_.clear();
  if (!prefix.empty()) key_.append(prefix);
  if (groups_by_service_) append_key_label(key_, labels_.service_name, service);
  if (!suffix.empty()) key_.append(suffix);
  return writer_.get_table().find_series(key_.get_view());
}

TimeRanges SummaryCounter::count_table(const PartSummaryTable& table) {
  struct SelectedEntries {
    std::span<const Entry> entries;
    uint32_t group;
  };
  slice_.add_cost(kTableCostNs + (kProfileCostNs * table.profiles.size()));
  const TimeRanges times = select_times(table);
  std::vector<SelectedEntries> selected;
  for (uint32_t first = 0; const PartSummaryTable::Profile& profile : table.profiles) {
    const std::span entries = std::span(table.entries).first(profile.end_entry).subspan(first);
    first = profile.end_entry;
    auto known = profile_groups_.find(profile.hash);
    if (known != profile_groups_.end() && known->second == kRejected) continue;
    for (const TimeRange range : times) {
      const std::span timely(std::ranges::lower_bound(entries, range.min_ns, {}, &Entry::time_ns),
                             std::ranges::upper_bound(entries, range.max_ns, {}, &Entry::time_ns));
      if (timely.empty()) continue;
      if (known == profile_groups_.end()) {
        // A value fails the query only if a scan selects one of its rows.
        const Result<uint32_t> group = capture_failure([&] { return evaluate_profile(profile.labels); });
        const bool exceeds_limit = !group && group.get_error().code == ErrorCode::kLimitExceeded;
        known = profile_groups_.emplace(profile.hash, exceeds_limit ? kUndecided : *group).first;
      }
      if (known->second == kUndecided) return {writer_.get_time_range()};
      if (known->second != kRejected) selected.push_back({timely, known->second});
    }
  }

  uint64_t row_count = 0;
  for (const auto& [entries, group] : selected) {
    const std::span<uint32_t> known_series = find_known_series(*table.services, group);
    for (const Entry& entry : entries) {
      uint32_t series = known_series.empty() ? kUndecided : known_series[entry.service];
      if (series == kUndecided) [[unlikely]] {
        series = evaluate_service(table.services->get_name(entry.service), group);
        if (!known_series.empty()) known_series[entry.service] = series;
      }
      if (series == kRejected) continue;
      writer_.enter_bucket(entry.time_ns);
      writer_.add_series_count(series, entry.row_count);
      row_count += entry.row_count;
    }
  }
  slice_.statistics += {.scanned_line_count = row_count, .matched_line_count = row_count};
  return subtract_ranges({writer_.get_time_range()}, times);
}

}  // namespace wintrail
