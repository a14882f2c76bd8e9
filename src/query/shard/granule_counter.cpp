#include "query/shard/granule_counter.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "part/service_key.h"
#include "query/series_key.h"

namespace wintrail {
namespace {

using Mode = LabelSelection::Mode;

constexpr uint64_t kSeriesCostNs = 60;
constexpr uint64_t kCacheHitCostNs = 300;
constexpr uint64_t kHistogramEntryCostNs = 20;
constexpr size_t kMaxCachedSeriesCount = 32;
// About a tenth of a full granule.
constexpr uint32_t kMaxCachedTimestampCount = 1024;
// Up to this many combinations of labels are numbered by multiplication, and more through a hash table.
constexpr uint64_t kMaxDirectGroupCount = 1 << 16;

// Sums of at most 255 fit a byte, which lets the compiler count a whole vector of bytes in two instructions.
uint32_t count_equal_bytes(std::span<const uint8_t> bytes, uint8_t value) {
  constexpr size_t kChunkSize = 224;
  uint32_t count = 0;
  for (size_t offset = 0; offset < bytes.size(); offset += kChunkSize) {
    uint8_t chunk_count = 0;
    for (const uint8_t byte : bytes.subspan(offset, std::min(kChunkSize, bytes.size() - offset)))
      chunk_count += byte == value ? 1 : 0;
    count += chunk_count;
  }
  return count;
}

// Returns the timestamps in a slot of TimeHistogram that a row of the part can have.
TimeRange get_slot_range(int64_t time_slot, const PartSummary& part) {
  constexpr __int128 kSecondNs = 1'000'000'000;
  const auto clamp_time = [&](__int128 time_ns) {
    return static_cast<int64_t>(std::clamp<__int128>(time_ns, part.min_timestamp_ns, part.max_timestamp_ns));
  };
  const __int128 second_ns = (time_slot >> 1) * kSecondNs;
  if (time_slot % 2 == 0) return {clamp_time(second_ns), clamp_time(second_ns)};
  return {clamp_time(second_ns + 1), clamp_time(second_ns + kSecondNs - 1)};
}

std::string_view get_service_name(const LabelSelection& labels) {
  return labels.uses_service_alias ? kServiceAliasLabel : kServiceLabel;
}

bool is_listed(const std::vector<std::string>& names, std::string_view name) {
  return std::ranges::any_of(names, [&](const std::string& listed) { return resolve_label_alias(listed) == name; });
}

// Leaves out the last stages if they cannot change the result, such as the `drop __error__` that Grafana appends.
size_t count_required_stages(const CountScan& scan, const ScanPlan& plan, const std::vector<std::string>& names) {
  const Mode mode = scan.labels.mode;
  if (mode == Mode::kNamed && names.empty() && !scan.counts_bytes) return plan.filtering_stage_count;
  size_t count = plan.line_stages.size();
  for (; count > 0 && (mode == Mode::kNamed || (mode == Mode::kStream && count == 1)); --count) {
    const auto& changed = plan.changed_labels[count - 1];
    if (!changed || std::ranges::any_of(*changed, [&](const std::string& name) { return is_listed(names, name); }))
      break;
  }
  return count;
}

}  // namespace

GranuleCounter::GranuleCounter(const CountScan& scan, const ScanPlan& plan, Slice& slice, SeriesTable& table,
                               std::optional<BatchKey> query_hash)
    : scan_(scan), plan_(plan), slice_(slice), table_(table), scanner_(plan, slice), buckets_(scan) {
  const Mode mode = scan.labels.mode;
  if (mode != Mode::kAllExcept) names_ = scan.labels.names;
  if (mode == Mode::kStream) {
    names_.emplace_back(get_service_name(scan.labels));
    names_.emplace_back(kLevelLabel);
    std::ranges::sort(names_);
    names_.erase(std::ranges::unique(names_).begin(), names_.end());
  }
  std::ranges::transform(names_, std::back_inserter(sources_), get_label_source);
  const LabelSource widest_source = sources_.empty() ? LabelSource::kService : std::ranges::max(sources_);
  stage_count_ = count_required_stages(scan, plan, names_);
  needs_lines_ = stage_count_ > 0 || mode == Mode::kAllExcept || widest_source > LabelSource::kField;
  needs_only_templates_ = !needs_lines_ && !scan.counts_bytes && mode != Mode::kLabelNames &&
                          widest_source < LabelSource::kField && plan.column_filters.empty();
  needs_only_index_ = needs_only_templates_ && plan.message_filters.empty();
  groups_by_service_ = std::ranges::count(sources_, LabelSource::kService) > 0;
  groups_by_level_ = std::ranges::count(sources_, LabelSource::kLevel) > 0;
  query_hash_ = query_hash;
  // The start of a window cuts a run of nearly every service, and cuts the same runs again as the window slides.
  caches_timestamps_ = query_hash && needs_only_index_ && !groups_by_level_ && !plan.level_filters.empty() &&
                       !plan.services && buckets_.find_bucket(scan.time_range.min_ns).max_ns == scan.time_range.max_ns;
}

bool GranuleCounter::count_from_histogram(const ScannedPart& part) {
  if (!needs_only_index_ || groups_by_service_ || !plan_.service_filters.empty()) return false;
  slice_.current_part = part.logged.id;
  const std::shared_ptr<const TimeHistogram> histogram = part.reader->load_time_histogram(slice_.context.tenant);
  if (!histogram) return false;
  SeriesTable part_table(slice_.context.memory, slice_.context.max_series_count);
  for (const auto& [level, counts] : *histogram) {
    if (!scanner_.accepts_level_name(level)) continue;
    make_index_key({}, level);
    slice_.add_cost(kSeriesCostNs + (kHistogramEntryCostNs * counts.size()));
    for (const auto& [time_slot, row_count] : counts) {
      const TimeRange times = get_slot_range(time_slot, part.logged.summary);
      if (!scan_.time_range.overlaps(times.min_ns, times.max_ns)) continue;
      if (!enter_only_bucket(times.min_ns, times.max_ns)) return false;
      part_table.add_count(key_, {bucket_.index, row_count});
    }
  }
  table_.add_table(part_table);
  return true;
}

void GranuleCounter::make_index_key(std::string_view service, std::string_view level) {
  key_.clear();
  for (size_t index = 0; index < names_.size(); ++index) {
    const std::string& name = names_[index];
    append_key_label(key_, name,
                     sources_[index] == LabelSource::kService ? service : get_level_label_value(name, level));
  }
}

bool GranuleCounter::count_from_templates(const ScannedPart& part, GranuleGroup group) {
  if (!templates_.accepts_group(group, scan_.time_range)) return false;
  const Granule& first = *group.front().granule;
  const auto level_counts = templates_.count_group_rows(part, group);
  if (!level_counts) return false;
  if (level_counts->empty()) return true;
  if (!needs_only_templates_ || !enter_only_bucket(first.min_timestamp_ns, group.back().granule->max_timestamp_ns))
    return false;
  for (const auto& [level, row_count] : *level_counts) {
    make_index_key(get_key_service(first.runs[0].service), level);
    add_series_count(row_count);
  }
  return true;
}

void GranuleCounter::count_granule(const ScannedPart& part, const GranuleMatch& match, bool uses_cache) {
  if (!scanner_.open_granule(part, match, scan_.time_range)) return;
  if (needs_only_index_) {
    pending_counts_.resize(scanner_.get_granule().levels.size());
    if (!caches_timestamps_ || !count_from_accepted_timestamps({*query_hash_, part.logged.id, match.granule->index,
                                                                CountCache::kAcceptedTimestamps})) {
      for (const ServiceRun* run : scanner_.get_runs()) count_run_from_index(*run);
    }
    flush_pending_counts();
    return;
  }
  const Granule& granule = *match.granule;
  const bool is_one_run = match.runs.size() == 1;
  if (uses_cache && query_hash_ &&
      enter_only_bucket(is_one_run ? match.runs[0].min_timestamp_ns : granule.min_timestamp_ns,
                        is_one_run ? match.runs[0].max_timestamp_ns : granule.max_timestamp_ns)) {
    count_through_cache({*query_hash_, part.logged.id, granule.index, match.runs[0].first_row});
  } else {
    count_decoded_rows();
  }
}

void GranuleCounter::count_through_cache(const CountCache::Key& key) {
  CountCache& cache = slice_.context.caches->counts;
  if (const std::optional<std::string> cached = cache.find_value(key)) {
    table_.add_encoded_counts(*cached, bucket_.index);
    slice_.add_cost(kCacheHitCostNs);
    return;
  }
  recorded_counts_.emplace(slice_.context.memory, slice_.context.max_series_count);
  count_decoded_rows();
  if (!recorded_counts_) return;
  std::string value = recorded_counts_->encode_counts();
  recorded_counts_.reset();
  if (value.size() <= CountCache::kMaxGranuleValueBytes) cache.insert_value(key, std::move(value));
}

void GranuleCounter::add_series_count(uint64_t count) {
  table_.add_count(key_, {bucket_.index, count});
  if (!recorded_counts_) return;
  recorded_counts_->add_count(key_, {0, count});
  if (recorded_counts_->get_series_count() > kMaxCachedSeriesCount) recorded_counts_.reset();
}

bool GranuleCounter::enter_only_bucket(int64_t min_timestamp_ns, int64_t max_timestamp_ns) {
  if (!scan_.time_range.contains(min_timestamp_ns, max_timestamp_ns)) return false;
  switch_bucket(min_timestamp_ns);
  return max_timestamp_ns <= bucket_.max_ns;
}

void GranuleCounter::count_decoded_rows() {
  const RowList& rows = scanner_.select_rows();
  if (rows.empty()) return;
  if (needs_lines_) {
    count_lines(rows);
  } else if (scan_.labels.mode == Mode::kLabelNames) {
    list_label_names(rows);
  } else {
    count_selected_rows(rows);
  }
  flush_pending_counts();
}

void GranuleCounter::switch_service(std::string_view service) {
  if (groups_by_service_) flush_pending_counts();
  service_ = get_key_service(service);
}

void GranuleCounter::switch_bucket(int64_t timestamp_ns) {
  if (timestamp_ns >= bucket_.min_ns && timestamp_ns <= bucket_.max_ns) return;
  flush_pending_counts();
  bucket_ = buckets_.find_bucket(timestamp_ns);
}

void GranuleCounter::add_pending_count(uint32_t group, uint32_t representative, uint64_t count) {
  // A pending count is one too high, so that a group of empty messages is known to be pending.
  if (pending_counts_[group] == 0) {
    pending_groups_.push_back({group, representative});
    pending_counts_[group] = 1;
  }
  pending_counts_[group] += count;
}

void GranuleCounter::flush_pending_counts() {
  for (const auto [group, representative] : pending_groups_) {
    key_.clear();
    for (size_t index = 0; index < names_.size(); ++index) {
      const std::string& name = names_[index];
      if (sources_[index] == LabelSource::kService) {
        append_key_label(key_, name, service_);
      } else if (needs_only_index_) {
        append_key_label(key_, name, get_level_label_value(name, scanner_.get_granule().levels[representative]));
      } else {
        append_key_label(key_, name, columns_[index]->values[columns_[index]->codes[representative]]);
      }
    }
    add_series_count(std::exchange(pending_counts_[group], 0) - 1);
  }
  slice_.add_cost(kSeriesCostNs * pending_groups_.size());
  pending_groups_.clear();
}

uint32_t GranuleCounter::count_accepted_rows(const ServiceRun& run) const {
  uint32_t count = 0;
  for (const auto [level, row_count] : run.level_counts) count += scanner_.accepts_level(level) ? row_count : 0;
  return count;
}

std::string GranuleCounter::read_accepted_timestamps() {
  const std::span<const int64_t> timestamps = scanner_.read_timestamps();
  const std::span<const uint8_t> levels = scanner_.get_reader().read_level_indexes();
  std::string accepted;
  for (size_t row = 0; row < levels.size(); ++row) {
    if (scanner_.accepts_level(levels[row]))
      accepted.append(reinterpret_cast<const char*>(&timestamps[row]), sizeof(int64_t));
  }
  return accepted;
}

bool GranuleCounter::count_from_accepted_timestamps(const CountCache::Key& key) {
  const TimeRange& range = scan_.time_range;
  const auto is_cut = [&](const ServiceRun* run) {
    return !range.contains(run->min_timestamp_ns, run->max_timestamp_ns);
  };
  if (std::ranges::none_of(scanner_.get_runs(), is_cut)) return false;
  const Granule& granule = scanner_.get_granule();
  uint32_t accepted_count = 0;
  for (const ServiceRun& run : granule.runs) accepted_count += count_accepted_rows(run);
  if (accepted_count > kMaxCachedTimestampCount) return false;
  CountCache& cache = slice_.context.caches->counts;
  std::optional<std::string> cached = cache.find_value(key);
  if (!cached) cache.insert_value(key, cached.emplace(read_accepted_timestamps()));
  if (cached->size() != accepted_count * sizeof(int64_t)) {
    throw_failure(ErrorCode::kCorrupt, "the levels of granule {} disagree with the index", granule.index);
  }
  std::array<int64_t, kMaxCachedTimestampCount> timestamps;
  std::memcpy(timestamps.data(), cached->data(), cached->size());
  slice_.add_cost(kCacheHitCostNs + accepted_count);

  switch_bucket(range.min_ns);
  std::span<const int64_t> remaining(timestamps);
  const ServiceRun* next_run = granule.runs.data();
  for (const ServiceRun* run : scanner_.get_runs()) {
    for (; next_run != run; ++next_run) remaining = remaining.subspan(count_accepted_rows(*next_run));
    const std::span times = remaining.first(count_accepted_rows(*run));
    const ptrdiff_t count =
        std::ranges::upper_bound(times, range.max_ns) - std::ranges::lower_bound(times, range.min_ns);
    switch_service(run->service);
    if (count > 0) add_pending_count(0, 0, count);
  }
  return true;
}

void GranuleCounter::count_run_from_index(const ServiceRun& run) {
  switch_service(run.service);
  if (enter_only_bucket(run.min_timestamp_ns, run.max_timestamp_ns)) {
    for (const auto [level, row_count] : run.level_counts) {
      if (scanner_.accepts_level(level)) add_pending_count(groups_by_level_ ? level : 0, level, row_count);
    }
    return;
  }
  const int64_t* timestamps = scanner_.read_timestamps().data();
  for (RowRange rows = scanner_.find_rows_in_time_range(run); rows.first < rows.end;) {
    switch_bucket(timestamps[rows.first]);
    const uint32_t end = std::upper_bound(timestamps + rows.first, timestamps + rows.end, bucket_.max_ns) - timestamps;
    count_levels({std::exchange(rows.first, end), end});
  }
}

void GranuleCounter::count_levels(RowRange rows) {
  if (!groups_by_level_ && plan_.level_filters.empty()) return add_pending_count(0, 0, rows.end - rows.first);
  const auto levels = scanner_.get_reader().read_level_indexes().subspan(rows.first, rows.end - rows.first);
  for (uint32_t level = 0; level < scanner_.get_granule().levels.size(); ++level) {
    if (!scanner_.accepts_level(level)) continue;
    // A granule has few levels, and one vectorised pass for each beats a histogram's dependent increments.
    const uint32_t count = count_equal_bytes(levels, level);
    if (count > 0) add_pending_count(groups_by_level_ ? level : 0, level, count);
  }
}

void GranuleCounter::assign_groups(const RowList& rows) {
  groups_.assign(rows.size(), 0);
  columns_.assign(names_.size(), nullptr);
  uint64_t group_count = 1;
  for (size_t name_index = 0; name_index < names_.size(); ++name_index) {
    if (sources_[name_index] == LabelSource::kService) continue;
    const LabelColumn& column = *(columns_[name_index] = &scanner_.read_label_column(names_[name_index]));
    const auto value_count = static_cast<uint32_t>(column.values.size());
    group_count *= value_count;
    if (group_count <= kMaxDirectGroupCount) {
      for (size_t index = 0; index < rows.size(); ++index) {
        groups_[index] = groups_[index] * value_count + column.codes[rows[index]];
      }
      continue;
    }
    absl::flat_hash_map<std::pair<uint32_t, uint32_t>, uint32_t> numbers;
    for (size_t index = 0; index < rows.size(); ++index) {
      groups_[index] = numbers.try_emplace({groups_[index], column.codes[rows[index]]}, numbers.size()).first->second;
    }
    group_count = numbers.size();
  }
  pending_counts_.resize(std::max<size_t>(pending_counts_.size(), group_count));
}

void GranuleCounter::count_selected_rows(const RowList& rows) {
  assign_groups(rows);
  size_t index = 0;
  for (const ServiceRun* run : scanner_.get_runs()) {
    const uint32_t end_row = run->first_row + run->row_count;
    if (index == rows.size() || rows[index] >= end_row) continue;
    switch_service(run->service);
    const bool is_one_bucket = enter_only_bucket(run->min_timestamp_ns, run->max_timestamp_ns);
    const int64_t* timestamps = is_one_bucket ? nullptr : scanner_.read_timestamps().data();
    for (; index < rows.size() && rows[index] < end_row; ++index) {
      const uint32_t row = rows[index];
      if (timestamps != nullptr) switch_bucket(timestamps[row]);
      add_pending_count(groups_[index], row, scan_.counts_bytes ? scanner_.read_message(row).size() : 1);
    }
  }
  slice_.add_cost(2 * rows.size());
}

void GranuleCounter::count_lines(const RowList& rows) {
  for (const uint32_t row : rows) {
    LogLine* line = scanner_.read_line(row, stage_count_);
    if (line == nullptr) continue;
    if (scan_.labels.mode == Mode::kLabelNames) {
      for (const Label& label : line->get_labels()) table_.add_count(label.name, {0, 1});
      if (!line->get_service().empty()) table_.add_count(kServiceLabel, {0, 1});
      if (!line->get_level().empty()) table_.add_count(kLevelLabel, {0, 1});
      continue;
    }
    key_ = key_builder_.make_key(*line);
    switch_bucket(line->get_timestamp_ns());
    add_series_count(scan_.counts_bytes ? line->get_message().size() : 1);
  }
}

void GranuleCounter::list_label_names(const RowList& rows) {
  const auto add_if_present = [&](const std::string& name) {
    if (table_.contains_series(name)) return;
    const LabelColumn& column = scanner_.read_label_column(name);
    if (std::ranges::any_of(rows, [&](uint32_t row) { return !column.values[column.codes[row]].empty(); })) {
      table_.add_count(name, {0, 1});
    }
  };
  add_if_present(std::string(kServiceLabel));
  add_if_present(std::string(kLevelLabel));
  GranuleReader& reader = scanner_.get_reader();
  const std::span<const FieldKey> keys = reader.read_field_keys();
  const auto is_selected = [&](const FieldOccurrence& field) { return std::ranges::binary_search(rows, field.row); };
  for (uint32_t index = 0; index < keys.size(); ++index) {
    std::string buffer;
    const std::string name(get_field_label_name(keys[index].path, buffer));
    if (!table_.contains_series(name) &&
        std::ranges::any_of(reader.read_field_column(index).occurrences, is_selected)) {
      table_.add_count(name, {0, 1});
    }
  }
  slice_.add_cost(kSeriesCostNs * keys.size());
}

}  // namespace wintrail
