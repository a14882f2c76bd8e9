#include "query/shard/index_counter.h"

#include <algorithm>

#include "part/service_key.h"

namespace wintrail {
namespace {

constexpr uint64_t kCacheHitCostNs = 300;
constexpr uint64_t kHistogramEntryCostNs = 20;
// About a tenth of a full granule.
constexpr uint32_t kMaxCachedTimestampCount = 1024;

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
  const auto clamp_time = [&](__int128 time_ns) {
    return static_cast<int64_t>(std::clamp<__int128>(time_ns, part.min_timestamp_ns, part.max_timestamp_ns));
  };
  const __int128 second_ns = __int128{time_slot >> 1} * kSecondNs;
  if (time_slot % 2 == 0) return {clamp_time(second_ns), clamp_time(second_ns)};
  return {clamp_time(second_ns + 1), clamp_time(second_ns + kSecondNs - 1)};
}

}  // namespace

IndexCounter::IndexCounter(const CountScan& scan, GranuleScanner& scanner, SeriesGrouper& grouper, SeriesWriter& writer)
    : scan_(scan),
      plan_(scanner.get_plan()),
      scanner_(scanner),
      granule_(scanner.get_granule()),
      slice_(granule_.get_slice()),
      grouper_(grouper),
      writer_(writer) {
  // The start of a window cuts a run of nearly every service, and cuts the same runs again as the window slides.
  caches_timestamps_ = !groups_by_level_ && !plan_.level_filters.empty() && !plan_.services &&
                       WindowBuckets(scan).find_bucket(scan.time_range.min_ns).max_ns == scan.time_range.max_ns;
}

bool IndexCounter::is_count_in_index(const ScannedPart& part, const GranuleMatch* match) const {
  return !selects_blocks_ && !scan_.counts_bytes && scan_.accumulation == Accumulation::kCount &&
         grouper_.is_in_index(part, match);
}

bool IndexCounter::count_from_histogram(const ScannedPart& part) {
  if (part.mask != nullptr || groups_by_service_ || !plan_.service_filters.empty() || !plan_.column_filters.empty() ||
      !plan_.message_filters.empty()) {
    return false;
  }
  slice_.current_part = part.logged.id;
  if (!is_count_in_index(part, nullptr) || !scanner_.are_filters_in_index(part, nullptr)) return false;
  const std::shared_ptr<const TimeHistogram> histogram = part.reader->load_time_histogram(slice_.context.tenant);
  if (!histogram) return false;

  struct LevelBucket {
    const std::string* level_key;
    int64_t timestamp_ns;
    uint64_t row_count;
  };
  std::vector<LevelBucket> cells;
  for (const auto& [key, counts] : *histogram) {
    if (get_key_tenant(key) != slice_.context.tenant || !scanner_.accepts_level_name(get_key_service(key))) continue;
    const auto is_early = [&](const auto& count) {
      return get_slot_range(count.first, part.logged.summary).max_ns < writer_.get_time_range().min_ns;
    };
    for (const auto& [time_slot, row_count] : std::span(std::ranges::partition_point(counts, is_early), counts.end())) {
      const TimeRange times = get_slot_range(time_slot, part.logged.summary);
      if (times.min_ns > writer_.get_time_range().max_ns) break;
      slice_.add_cost(kHistogramEntryCostNs);
      if (!writer_.enter_only_bucket(times.min_ns, times.max_ns)) return false;
      const int64_t bucket_start_ns = writer_.get_bucket().min_ns;
      if (cells.empty() || cells.back().level_key != &key || cells.back().timestamp_ns != bucket_start_ns) {
        cells.push_back({&key, bucket_start_ns, 0});
      }
      cells.back().row_count += row_count;
    }
  }
  for (const std::string* level_key = nullptr; const LevelBucket& cell : cells) {
    if (std::exchange(level_key, cell.level_key) != cell.level_key) writer_.reset_groups(1);
    writer_.enter_bucket(cell.timestamp_ns);
    writer_.add_count(
        0, [&]() -> auto& { return grouper_.make_index_key({}, get_key_service(*level_key)); }, cell.row_count);
    slice_.statistics += {.scanned_line_count = cell.row_count, .matched_line_count = cell.row_count};
  }
  return true;
}

void IndexCounter::count_open_granule() {
  if (caches_timestamps_ && count_from_accepted_timestamps()) return;
  for (const ServiceRun* run : scanner_.get_runs()) count_run(*run);
}

bool IndexCounter::count_open_granule_bytes() {
  const Granule& index = granule_.get_index();
  const bool needs_levels = groups_by_level_ || !scanner_.accepts_all_levels();
  const auto is_size_known = [&](const ServiceRun* run) {
    return run->message_byte_count && (!needs_levels || run->level_counts.size() == 1) &&
           writer_.enter_only_bucket(run->min_timestamp_ns, run->max_timestamp_ns);
  };
  // The text of a row without a message may be derived from its fields.
  if (selects_blocks_ || index.traits.has_empty_message ||
      !grouper_.is_in_index(granule_.get_part(), &granule_.get_match()) ||
      !std::ranges::all_of(scanner_.get_runs(), is_size_known)) {
    return false;
  }
  for (const ServiceRun* run : scanner_.get_runs()) {
    const std::string_view level = index.levels[run->level_counts[0].level_index];
    writer_.enter_bucket(run->min_timestamp_ns);
    writer_.reset_groups(1);
    writer_.add_count(
        0, [&]() -> auto& { return grouper_.make_index_key(run->service, level); }, *run->message_byte_count);
    slice_.statistics.matched_line_count += run->row_count;
  }
  return true;
}

// Consecutive granules of one service keep their series. A group is the number of a level, or the one after those.
void IndexCounter::enter_run(const ServiceRun& run) {
  if (service_generation_ == writer_.get_generation() && (!groups_by_service_ || service_ == run.service)) return;
  writer_.reset_groups(GranuleScanner::kMaxLevelNumberCount + 1);
  service_generation_ = writer_.get_generation();
  if (groups_by_service_) service_ = run.service;
}

void IndexCounter::add_level_count(const ServiceRun& run, uint32_t level_index, uint64_t row_count) {
  if (row_count == 0) return;
  const std::string_view level = granule_.get_index().levels[level_index];
  const uint32_t group =
      groups_by_level_ ? scanner_.find_level_number(level).value_or(GranuleScanner::kMaxLevelNumberCount) : 0;
  if (group == GranuleScanner::kMaxLevelNumberCount) writer_.reset_group(group);
  writer_.add_count(group, [&]() -> auto& { return grouper_.make_index_key(run.service, level); }, row_count);
  slice_.statistics.matched_line_count += row_count;
}

uint32_t IndexCounter::count_accepted_rows(const ServiceRun& run) const {
  uint32_t count = 0;
  for (const auto [level, row_count] : run.level_counts) count += scanner_.accepts_level(level) ? row_count : 0;
  return count;
}

const columnar::Buffer<int64_t>* IndexCounter::load_accepted_timestamps() {
  using Timestamps = columnar::Buffer<int64_t>;
  const Granule& granule = granule_.get_index();
  if (granule.levels.size() > 64) return nullptr;
  uint64_t level_bits = 0;
  for (size_t level = 0; level < granule.levels.size(); ++level)
    level_bits |= uint64_t{scanner_.accepts_level(level)} << level;
  DecodedCache& cache = granule_.get_part().reader->decoded;
  const DecodedCache::Key key{DecodedCache::Kind::kAcceptedTimestamps, granule.index, 0, level_bits};
  if (const auto* cached = cache.find_value<Timestamps>(key)) return cached;

  uint32_t accepted_count = 0;
  for (const ServiceRun& run : granule.runs) accepted_count += count_accepted_rows(run);
  if (accepted_count > kMaxCachedTimestampCount || !cache.has_room()) return nullptr;
  const std::span<const int64_t> timestamps = granule_.read_timestamps();
  const std::span<const uint8_t> levels = granule_.get_reader().read_level_indexes();
  int64_t* const first = granule_.allocate_array<int64_t>(levels.size() + 1).data();
  int64_t* end = first;
  for (size_t row = 0; row < levels.size(); ++row) {
    *end = timestamps[row];
    end += (level_bits >> levels[row]) & 1;
  }
  if (end - first != accepted_count)
    throw_failure(ErrorCode::kCorrupt, "the levels of granule {} disagree with the index", granule.index);
  const auto accepted = std::make_shared<Timestamps>();
  accepted->append({first, end});
  return cache.insert_value(key, accepted, accepted_count * sizeof(int64_t));
}

bool IndexCounter::count_from_accepted_timestamps() {
  const TimeRange& range = writer_.get_time_range();
  const auto is_cut = [&](const ServiceRun* run) {
    return !writer_.enter_only_bucket(run->min_timestamp_ns, run->max_timestamp_ns);
  };
  if (std::ranges::none_of(scanner_.get_runs(), is_cut)) return false;
  const columnar::Buffer<int64_t>* const timestamps = load_accepted_timestamps();
  if (timestamps == nullptr) return false;
  slice_.add_cost(kCacheHitCostNs + timestamps->size());

  std::span<const int64_t> remaining = *timestamps;
  const ServiceRun* next_run = granule_.get_index().runs.data();
  for (const ServiceRun* run : scanner_.get_runs()) {
    for (; next_run != run; ++next_run) remaining = remaining.subspan(count_accepted_rows(*next_run));
    const std::span times = remaining.first(count_accepted_rows(*run));
    const auto end = std::ranges::upper_bound(times, range.max_ns);
    enter_run(*run);
    for (auto first = std::ranges::lower_bound(times, range.min_ns); first < end;) {
      writer_.enter_bucket(*first);
      const auto bucket_end = std::upper_bound(first, end, writer_.get_bucket().max_ns);
      add_level_count(*run, 0, bucket_end - std::exchange(first, bucket_end));
    }
  }
  return true;
}

void IndexCounter::count_run(const ServiceRun& run) {
  enter_run(run);
  if (writer_.enter_only_bucket(run.min_timestamp_ns, run.max_timestamp_ns)) {
    if (!groups_by_level_) return add_level_count(run, 0, count_accepted_rows(run));
    for (const auto [level, row_count] : run.level_counts) {
      if (scanner_.accepts_level(level)) add_level_count(run, level, row_count);
    }
    return;
  }
  const int64_t* timestamps = granule_.read_timestamps().data();
  for (RowRange rows = scanner_.find_rows_in_time_range(run); rows.first < rows.end;) {
    writer_.enter_bucket(timestamps[rows.first]);
    const uint32_t end =
        rows.first + count_leading_times({timestamps + rows.first, rows.size()}, writer_.get_bucket().max_ns);
    count_levels(run, {std::exchange(rows.first, end), end});
  }
}

void IndexCounter::count_levels(const ServiceRun& run, RowRange rows) {
  if (!groups_by_level_ && plan_.level_filters.empty()) return add_level_count(run, 0, rows.size());
  const auto levels = granule_.get_reader().read_level_indexes().subspan(rows.first, rows.size());
  for (const auto [level, row_count] : run.level_counts) {
    // A granule has few levels, and one vectorised pass for each beats a histogram's dependent increments.
    if (scanner_.accepts_level(level)) add_level_count(run, level, count_equal_bytes(levels, level));
  }
}

}  // namespace wintrail
