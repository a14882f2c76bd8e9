#include "part/file/time_histogram.h"

#include <algorithm>
#include <array>

#include "common/encoding.h"
#include "part/service_key.h"

namespace wintrail::columnar {
namespace {

// These bound the memory of a merge. A part that exceeds one has no histogram, and queries read its granules.
constexpr size_t kMaxEntryCount = size_t{1} << 18;
constexpr size_t kMaxLevelCount = 256;
constexpr size_t kMaxLevelCountWithTenants = 4096;
constexpr size_t kMaxLevelBytes = 256;

constexpr int64_t kSecondNs = 1'000'000'000;

int64_t compute_slot(int64_t timestamp_ns) {
  const int64_t fraction_ns = timestamp_ns % kSecondNs;
  return (2 * (timestamp_ns / kSecondNs)) + (fraction_ns > 0 ? 1 : 0) - (fraction_ns < 0 ? 1 : 0);
}

TimeHistogram read_time_histogram(const PartInput& file, FileRange range) {
  ByteBuffer buffer;
  const std::string_view bytes = read_section(file, range, buffer).get_remaining_bytes();
  auto histogram = decode_value<TimeHistogram>(SharedBytes(nullptr, bytes));
  for (auto& [level, counts] : histogram) {
    int64_t previous_slot = 0;
    for (auto& [time_slot, row_count] : counts) {
      check_format(!__builtin_add_overflow(previous_slot, time_slot, &time_slot) &&
                       time_slot >= compute_slot(INT64_MIN) && time_slot <= compute_slot(INT64_MAX),
                   "a slot of the time histogram is out of range");
      previous_slot = time_slot;
    }
  }
  return histogram;
}

}  // namespace

TenantHistograms read_tenant_histograms(const PartInput& file, FileRange range) {
  TenantHistograms histograms;
  for (auto& [key, counts] : read_time_histogram(file, range))
    histograms[std::string(get_key_tenant(key))][key] = std::move(counts);
  return histograms;
}

size_t estimate_memory_bytes(const TenantHistograms& histograms) {
  size_t byte_count = sizeof(TenantHistograms);
  for (const auto& [tenant, histogram] : histograms) {
    byte_count += sizeof(TenantHistograms::value_type) + tenant.capacity();
    for (const auto& entry : histogram)
      byte_count += sizeof entry + entry.first.capacity() + (entry.second.capacity() * sizeof entry.second[0]);
  }
  return byte_count;
}

void TimeHistogramWriter::add_count(std::string_view level, int64_t time_slot, uint64_t row_count) {
  if (is_omitted_ || row_count == 0) return;
  auto counts = counts_.find(level);
  if (counts == counts_.end()) counts = counts_.try_emplace(std::string(level)).first;
  const auto [entry, is_new] = counts->second.try_emplace(time_slot);
  entry->second += row_count;
  entry_count_ += is_new ? 1 : 0;
  is_omitted_ =
      entry_count_ > kMaxEntryCount || counts_.size() > kMaxLevelCountWithTenants || level.size() > kMaxLevelBytes;
}

void TimeHistogramWriter::add_granule(const Granule& granule, std::span<const int64_t> timestamps,
                                      std::span<const uint32_t> level_indexes) {
  for (auto run = granule.runs.begin(); run != granule.runs.end() && !is_omitted_;) {
    const std::string_view tenant = get_key_tenant(run->service);
    const uint32_t first_row = run->first_row;
    run = std::find_if(run, granule.runs.end(),
                       [&](const ServiceRun& next) { return get_key_tenant(next.service) != tenant; });
    const uint32_t row_count = (run == granule.runs.end() ? granule.row_count : run->first_row) - first_row;
    std::vector<std::string> keys;
    for (const std::string_view level : granule.levels) {
      // Such a level is not UTF-8, and could pass for the key of another tenant.
      is_omitted_ |= level.starts_with(kTenantSeparator);
      keys.push_back(make_service_key(tenant, level));
    }
    add_rows(timestamps.subspan(first_row, row_count), level_indexes.subspan(first_row, row_count), keys);
  }
}

void TimeHistogramWriter::add_rows(std::span<const int64_t> timestamps, std::span<const uint32_t> level_indexes,
                                   std::span<const std::string> levels) {
  // A granule has few distinct (slot, level) pairs, so a direct-mapped table absorbs nearly every row.
  struct Counter {
    int64_t time_slot = 0;
    uint32_t level_index = 0;
    uint32_t row_count = 0;
  };
  std::array<Counter, 64> counters{};
  for (size_t row = 0; row < timestamps.size(); ++row) {
    const int64_t time_slot = compute_slot(timestamps[row]);
    const uint32_t level_index = level_indexes[row];
    Counter& counter = counters[((static_cast<uint64_t>(time_slot) * 7) + level_index) % counters.size()];
    if (counter.time_slot != time_slot || counter.level_index != level_index) [[unlikely]] {
      add_count(levels[counter.level_index], counter.time_slot, counter.row_count);
      counter = {time_slot, level_index, 0};
    }
    ++counter.row_count;
  }
  for (const Counter& counter : counters) {
    if (counter.row_count > 0) add_count(levels[counter.level_index], counter.time_slot, counter.row_count);
  }
}

void TimeHistogramWriter::add_part(const PartInput& file, FileRange range) {
  is_omitted_ |= range.byte_count == 0;
  if (is_omitted_) return;
  for (const auto& [level, counts] : read_time_histogram(file, range)) {
    for (const auto& [time_slot, row_count] : counts) add_count(level, time_slot, row_count);
  }
}

void TimeHistogramWriter::remove_row(std::string_view service_key, std::string_view level, int64_t timestamp_ns) {
  if (is_omitted_) return;
  const auto counts = counts_.find(make_service_key(get_key_tenant(service_key), level));
  check_format(counts != counts_.end() && counts->second.contains(compute_slot(timestamp_ns)),
               "the time histogram lacks a row");
  if (--counts->second[compute_slot(timestamp_ns)] == 0) counts->second.erase(compute_slot(timestamp_ns));
  if (counts->second.empty()) counts_.erase(counts);
}

FileRange TimeHistogramWriter::finish(SectionWriter& output) {
  const auto default_tenant_end = counts_.lower_bound(std::string(1, kTenantSeparator));
  if (is_omitted_ || std::cmp_greater(std::distance(counts_.begin(), default_tenant_end), kMaxLevelCount)) return {};
  TimeHistogram histogram;
  for (const auto& [level, unsorted_counts] : counts_) {
    auto& counts = histogram[level];
    counts.assign(unsorted_counts.begin(), unsorted_counts.end());
    std::ranges::sort(counts);
    int64_t previous_slot = 0;
    for (auto& [time_slot, row_count] : counts) {
      const int64_t gap = time_slot - previous_slot;
      previous_slot = std::exchange(time_slot, gap);
    }
  }
  output.get_buffer().append(encode_value(histogram));
  return output.end_section();
}

}  // namespace wintrail::columnar
