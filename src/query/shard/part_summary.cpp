#include "query/shard/part_summary.h"

#include <absl/container/flat_hash_map.h>

#include "common/checksum.h"
#include "part/codec/radix_sort.h"
#include "part/rollup/rollup_format.h"
#include "query/encoded_counts.h"
#include "query/series_key.h"
#include "query/shard/count_job.h"

namespace wintrail {
namespace {

using columnar::find_minute_slot;
using columnar::get_slot_times;

constexpr size_t kMaxLabelCount = 8;
// A dashboard's refreshes read a part once or twice, and then continue from their cached results.
constexpr uint32_t kMinScanCount = 3;
// A table is started once the scans have cost about as much as it will, and is abandoned at a multiple of their cost.
// After that, or after its eviction, their cost must grow by a factor, so the waste is at most a constant multiple.
constexpr int64_t kBuildRowCostNs = 10;
constexpr int64_t kMaxInitialCostNs = 2'000'000;
constexpr int64_t kMaxCostFactor = 16;
constexpr int64_t kRetryCostFactor = 4;
// With more series, or with few rows in each, a table is hardly cheaper than the rows.
constexpr uint64_t kMaxSeriesCount = 1 << 16;
constexpr uint64_t kFreeSeriesCount = 1024;
constexpr uint64_t kMinRowsPerSeries = 3;
constexpr columnar::MinuteSlot kMaxCellCount = 1024;
// Each row outside the cells takes an entry. More of them are left to scans.
constexpr uint64_t kMaxOutlierCount = 1 << 16;
constexpr uint64_t kMaxCacheShare = 8;
constexpr uint64_t kEntryCostNs = 30;

// Returns false if a label's value alone may not decide `filter`.
bool add_filter_names(const ColumnFilter& filter, logql::Dialect dialect, std::vector<std::string>& names) {
  if (!filter.predicate || filter.reads_error || filter.label.format) return false;
  if (filter.operands.empty()) {
    names.push_back(filter.label.name);
    return filter.label.dialect == dialect;
  }
  return std::ranges::all_of(filter.operands,
                             [&](const ColumnFilter& operand) { return add_filter_names(operand, dialect, names); });
}

TimeSegment find_largest_segment(const PartSummary& part) {
  return std::ranges::max(list_time_segments(part), {}, &TimeSegment::row_count);
}

// Numbers distinct texts.
class TextIndexes {
 public:
  uint32_t intern_text(std::string_view text) {
    const auto [entry, is_new] = indexes_.try_emplace(absl::string_view(text.data(), text.size()), texts_.size());
    if (is_new) texts_.emplace_back(text);
    return entry->second;
  }
  std::optional<uint32_t> find_text(std::string_view text) const {
    const auto entry = indexes_.find(absl::string_view(text.data(), text.size()));
    return entry == indexes_.end() ? std::nullopt : std::optional(entry->second);
  }
  size_t size() const { return texts_.size(); }
  std::vector<std::string>& get_texts() { return texts_; }

 private:
  absl::flat_hash_map<std::string, uint32_t> indexes_;
  std::vector<std::string> texts_;
};

// Returns a list with all of `services`, and sets the index that each has in it. It is `previous` or extends it, unless
// that is null, most of its services are gone, or another thread has extended it.
std::shared_ptr<const ServiceList> make_service_list(std::shared_ptr<const ServiceList> previous, TextIndexes& services,
                                                     std::vector<uint32_t>& indexes) {
  if (previous && previous->end_offsets.size() > kFreeSeriesCount + (2 * services.size())) previous.reset();
  ServiceList list = previous ? *previous : ServiceList{std::make_shared<std::atomic<size_t>>(0)};
  size_t old_size = list.end_offsets.size();
  indexes.assign(services.size(), UINT32_MAX);
  for (uint32_t index = 0; index < old_size; ++index) {
    if (const std::optional<uint32_t> service = services.find_text(list.get_name(index))) indexes[*service] = index;
  }
  for (size_t service = 0; service < indexes.size(); ++service) {
    if (indexes[service] != UINT32_MAX) continue;
    indexes[service] = list.end_offsets.size();
    list.end_offsets.push_back(list.names.append(services.get_texts()[service]).size());
  }
  if (previous && list.end_offsets.size() == old_size) return previous;
  if (!list.longest_size->compare_exchange_strong(old_size, list.end_offsets.size()))
    list.longest_size = std::make_shared<std::atomic<size_t>>(list.end_offsets.size());
  list.names.shrink_to_fit();
  list.end_offsets.shrink_to_fit();
  return std::make_shared<const ServiceList>(std::move(list));
}

}  // namespace

uint64_t PartSummaryTable::get_byte_count() const {
  uint64_t byte_count =
      (cells.capacity() * sizeof(TimeRange)) + services->get_byte_count() + (entries.capacity() * sizeof(Entry));
  for (const Profile& profile : profiles) byte_count += sizeof profile + profile.labels.capacity();
  return byte_count;
}

std::string_view ServiceList::get_name(uint32_t service) const {
  const uint32_t offset = service == 0 ? 0 : end_offsets[service - 1];
  return {names.data() + offset, end_offsets[service] - offset};
}

std::optional<SummaryLabels> SummaryLabels::select_labels(const ScanContext& context, const CountScan& scan,
                                                          const ScanPlan& plan) {
  const auto is_label_filter = [](const PlannedStage& stage) {
    return stage.may_discard &&
           (stage.role == PlannedStage::Role::kReplaced || stage.role == PlannedStage::Role::kReplacedWithEffect);
  };
  // The index leads the counts of one service or id to few rows.
  if (scan.accumulation != Accumulation::kCount || scan.counts_bytes || may_stop_early(scan) ||
      scan.labels.mode != LabelSelection::Mode::kNamed || plan.services || !plan.id_token_sets.empty() ||
      !plan.message_filters.empty() || !std::ranges::all_of(plan.stages, is_label_filter)) {
    return std::nullopt;
  }
  SummaryLabels labels{.names = scan.labels.names, .dialect = plan.dialect};
  const auto is_service = [](const std::string& name) { return get_label_source(name) == LabelSource::kService; };
  for (const auto* filters : {&plan.service_filters, &plan.level_filters, &plan.column_filters}) {
    for (const ColumnFilter& filter : *filters) {
      std::vector<std::string> names;
      if (!add_filter_names(filter, plan.dialect, names)) return std::nullopt;
      // A filter is evaluated either for each service or for each profile.
      if (std::ranges::any_of(names, is_service) &&
          (std::ranges::count(names, names[0]) < std::ssize(names) || filter.predicate->may_set_error())) {
        return std::nullopt;
      }
      labels.names.insert(labels.names.end(), names.begin(), names.end());
    }
  }
  std::ranges::sort(labels.names);
  labels.names.erase(std::ranges::unique(labels.names).begin(), labels.names.end());
  const auto is_column = [&](const std::string& name) {
    return !name.starts_with("__") && plan.find_label_reference(name, plan.dialect);
  };
  // A part's time histogram has the counts by level.
  const auto is_level = [](const std::string& name) { return get_label_source(name) == LabelSource::kLevel; };
  if (std::ranges::all_of(labels.names, is_level)) return std::nullopt;
  if (labels.names.size() > kMaxLabelCount || !std::ranges::all_of(labels.names, is_column)) return std::nullopt;
  if (const auto service = std::ranges::find_if(labels.names, is_service); service != labels.names.end())
    labels.service_name = *service;
  labels.scope = encode_value(std::pair(context.tenant, labels.names)) +
                 encode_value(std::pair(context.label_rules, labels.dialect));
  return labels;
}

BatchKey SummaryLabels::make_cache_key(PartId part) const { return compute_batch_key(scope, encode_value(part)); }

std::unique_ptr<SummaryBuilder> SummaryBuilder::start_builder(const SummaryLabels& labels, const VisiblePart& part,
                                                              const std::shared_ptr<SummaryDemand>& demand) {
  const int64_t initial_cost_ns = std::min<uint64_t>(kBuildRowCostNs * part.part.summary.row_count, kMaxInitialCostNs);
  if (demand->scan_count < kMinScanCount ||
      demand->cost_ns < std::max<int64_t>(initial_cost_ns, demand->required_cost_ns))
    return nullptr;
  const TimeSegment segment = find_largest_segment(part.part.summary);
  if (!is_window_cacheable({segment.min_timestamp_ns, segment.max_timestamp_ns}) ||
      find_minute_slot(segment.max_timestamp_ns) - find_minute_slot(segment.min_timestamp_ns) >= kMaxCellCount ||
      demand->is_building.exchange(true)) {
    return nullptr;
  }
  return std::make_unique<SummaryBuilder>(labels, part, demand);
}

SummaryBuilder::SummaryBuilder(const SummaryLabels& labels, const VisiblePart& part,
                               std::shared_ptr<SummaryDemand> demand)
    : labels_(labels),
      part_(part),
      demand_(std::move(demand)),
      remaining_cost_ns_(kMaxCostFactor * std::max<int64_t>(demand_->cost_ns, kMaxInitialCostNs / kMaxCostFactor)) {
  const PartSummary& summary = part.part.summary;
  const TimeSegment segment = find_largest_segment(summary);
  cell_times_ = {segment.min_timestamp_ns, segment.max_timestamp_ns};
  // Alias rows have the least timestamp.
  time_range_ = {std::max<int64_t>(summary.min_timestamp_ns, 0), summary.max_timestamp_ns};
  if (summary.row_count - segment.row_count <= kMaxOutlierCount && is_window_cacheable(time_range_)) return;
  // The rollups that count the other times need whole minutes.
  time_range_ = cell_times_ = {get_slot_times(find_minute_slot(cell_times_.min_ns)).min_ns,
                               get_slot_times(find_minute_slot(cell_times_.max_ns)).max_ns};
}

void SummaryBuilder::start_job(Slice& slice) {
  CountScan scan{.query = "{}",
                 .time_range = time_range_,
                 .labels = {.names = labels_.names},
                 .sufficient_series_count =
                     std::min(kFreeSeriesCount + (part_.part.summary.row_count / kMinRowsPerSeries), kMaxSeriesCount),
                 .dialect = labels_.dialect};
  TimeRanges ranges = subtract_ranges({time_range_}, {cell_times_});
  if (counts_.empty()) {
    // Each bucket is then a minute slot.
    scan.time_range = {get_slot_times(find_minute_slot(cell_times_.min_ns) & ~1).min_ns, cell_times_.max_ns};
    scan.step = 1min;
    scan.range = 1min + 1ns;
    ranges = {cell_times_};
  }
  std::vector<PartScope> scopes;
  for (const TimeRange range : ranges) scopes.push_back({&part_, range});
  job_ = make_summary_count_job(slice, std::move(scan), std::move(scopes));
}

// Returns false when counts_ is complete. Throws Failure(kLimitExceeded) if the table is not worth building.
bool SummaryBuilder::run_job(Slice& slice) {
  if (remaining_cost_ns_ < 0) throw_failure(ErrorCode::kLimitExceeded, "a summary costs far more than its scans");
  if (!job_) start_job(slice);
  if (job_->run_steps(slice)) return true;
  const std::optional<SharedBytes> encoded = job_->finish_phase(slice);
  if (!encoded) return true;
  job_.reset();
  const auto result = decode_value<CountScanResult>(*encoded);
  if (result.is_truncated) throw_failure(ErrorCode::kLimitExceeded, "a summary has too many series");
  counts_.push_back(result.counts);
  return counts_.size() == 1 && !cell_times_.contains(time_range_.min_ns, time_range_.max_ns);
}

bool SummaryBuilder::run_steps(Slice& slice) {
  const ScanStatistics statistics = slice.statistics;
  const int64_t initial_remaining_ns = slice.remaining_ns;
  const Result<bool> has_more = capture_failure([&] { return run_job(slice); });
  remaining_cost_ns_ -= initial_remaining_ns - slice.remaining_ns;
  slice.statistics = statistics;
  // A table only prepares for later queries, so its size must not fail this one.
  if (has_more ||
      (has_more.get_error().code != ErrorCode::kLimitExceeded && has_more.get_error().code != ErrorCode::kOverloaded)) {
    if (*has_more) return true;
    PartSummaryTable table = make_table(slice.context);
    slice.add_cost(kEntryCostNs * table.entries.size());
    ResultCache<CachedSummary>& cache = slice.context.caches->summaries;
    if (table.get_byte_count() <= cache.get_capacity_bytes() / kMaxCacheShare)
      cache.insert_value(labels_.make_cache_key(part_.part.id), {std::move(table)});
  }
  demand_->required_cost_ns = kRetryCostFactor * std::max<int64_t>(demand_->cost_ns, kMaxInitialCostNs);
  return false;
}

PartSummaryTable SummaryBuilder::make_table(const ScanContext& context) const {
  PartSummaryTable table{.time_range = time_range_};
  const columnar::MinuteSlot first_slot = find_minute_slot(cell_times_.min_ns);
  for (columnar::MinuteSlot slot = first_slot; slot <= find_minute_slot(cell_times_.max_ns); ++slot) {
    const columnar::SlotTimes times = get_slot_times(slot);
    table.cells.push_back({std::max(times.min_ns, cell_times_.min_ns), std::min(times.max_ns, cell_times_.max_ns)});
  }
  struct ProfileEntry {
    PartSummaryTable::Entry entry;
    uint32_t profile;
  };
  columnar::Buffer<ProfileEntry> entries;
  TextIndexes profiles;
  TextIndexes services;
  std::string profile_labels;
  std::vector<BucketEntry> buckets;
  for (const SharedBytes& counts : counts_) {
    visit_encoded_series(counts.get_view(), [&](std::string_view key, std::string_view log) {
      std::string_view service_name;
      profile_labels.clear();
      visit_key_labels(key, [&](std::string_view name, std::string_view value) {
        name == labels_.service_name ? void(service_name = value) : append_key_label(profile_labels, name, value);
      });
      const uint32_t profile = profiles.intern_text(profile_labels);
      const uint32_t service = services.intern_text(service_name);
      buckets.clear();
      read_log_entries(log, Accumulation::kCount, buckets);
      for (const BucketEntry& bucket : buckets) {
        const int64_t time_ns = &counts == counts_.data() ? table.cells.at(bucket.bucket - (first_slot & 1)).min_ns
                                                          : time_range_.min_ns + static_cast<int64_t>(bucket.bucket);
        for (uint64_t remaining = bucket.count; remaining > 0; remaining -= entries.back().entry.row_count)
          entries.push_back(
              {{time_ns, service, static_cast<uint32_t>(std::min<uint64_t>(remaining, UINT32_MAX))}, profile});
      }
    });
  }
  radix_sort(entries, std::bit_width<uint64_t>(time_range_.max_ns - time_range_.min_ns),
             [&](const ProfileEntry& entry) -> uint64_t { return entry.entry.time_ns - time_range_.min_ns; });
  radix_sort(entries, std::bit_width(profiles.get_texts().size()),
             [](const ProfileEntry& entry) { return entry.profile; });
  for (std::string& labels : profiles.get_texts())
    table.profiles.push_back({compute_batch_key({}, labels), std::move(labels)});
  const BatchKey list_key = compute_batch_key(labels_.scope + "services", encode_value(context.snapshot->shard));
  const std::shared_ptr<const CachedSummary> previous = context.caches->summaries.find_value(list_key);
  std::vector<uint32_t> service_indexes;
  table.services = make_service_list(previous ? previous->services : nullptr, services, service_indexes);
  context.caches->summaries.insert_value(list_key, {.services = table.services});
  table.entries.reserve(entries.size());
  for (const auto& [entry, profile] : entries) {
    table.entries.push_back({entry.time_ns, service_indexes[entry.service], entry.row_count});
    table.profiles[profile].end_entry = table.entries.size();
  }
  return table;
}

}  // namespace wintrail
