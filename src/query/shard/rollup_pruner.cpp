#include "query/shard/rollup_pruner.h"

#include "part/codec/integer_codec.h"
#include "query/shard/rollup_matches.h"

namespace wintrail {

using namespace columnar;

namespace {

constexpr uint64_t kSearchRowCostNs = 20;
constexpr uint64_t kRunCostNs = 30;
constexpr uint64_t kCellCostNs = 10;
// A search moves on in time, so it seldom needs again what it forgets at this size.
constexpr uint64_t kMaxKnownBytes = uint64_t{8} << 20;
constexpr uint64_t kEntryOverheadBytes = 96;

constexpr int64_t kMaxSparseRowsPerMinute = 2;

// The rows of a skewed clock span hours. They may all be far from the bound at which a scan starts, which the index
// does not tell.
bool is_cut_and_sparse(const ServiceRun& run, TimeRange time_range) {
  return !time_range.contains(run.min_timestamp_ns, run.max_timestamp_ns) &&
         2 * run.row_count <= kMaxSparseRowsPerMinute * (int64_t{find_minute_slot(run.max_timestamp_ns)} -
                                                         find_minute_slot(run.min_timestamp_ns));
}

}  // namespace

bool RollupPruner::uses_fragments(const RollupEntry& entry) const {
  return search_.get_filter().requires_substring() && entry.has_section(kFragmentSection);
}

RollupPruner::PossibleCells RollupPruner::search_rollup(Slice& slice, const ScannedPart& part, const RollupEntry& entry,
                                                        std::optional<std::string_view> service_key) {
  const std::shared_ptr<const RollupCells> loaded_cells = load_rollup_cells(part.reader, entry);
  const RollupCells& cells = *loaded_cells;
  const Buffer<uint32_t> services = service_key ? Buffer<uint32_t>(1, find_rollup_service(cells, *service_key, 0))
                                                : list_indexes(cells.services.size());
  slice.add_cost(kCellCostNs * (cells.cell_offsets[services.back() + 1] - cells.cell_offsets[services[0]]));
  const FragmentFilter::CellMatches matches = uses_fragments(entry)
                                                  ? search_.count_cell_rows(slice, part, entry, cells, services)
                                                  : FragmentFilter::CellMatches();
  PossibleCells possible{.hints = matches.hints, .byte_count = kEntryOverheadBytes + cells.levels.bytes.size()};
  for (size_t row_class = 0; row_class < cells.levels.size(); ++row_class)
    possible.levels.emplace_back(cells.levels[row_class]);
  for (const uint32_t service : services) {
    std::vector<PossibleCell> service_cells;
    for (uint32_t cell = cells.cell_offsets[service]; cell < cells.cell_offsets[service + 1]; ++cell) {
      if (matches.row_counts.empty() || matches.row_counts[cell] > 0)
        service_cells.push_back({cells.slots[cell], cells.classes[cell]});
    }
    if (service_cells.empty() && cells.cell_offsets[service] < cells.cell_offsets[service + 1]) continue;
    possible.byte_count += kEntryOverheadBytes + cells.services[service].size() + std::span(service_cells).size_bytes();
    possible.cells.emplace(cells.services[service], std::move(service_cells));
  }
  return possible;
}

// Returns null if `row_count` more rows should be scanned instead.
std::shared_ptr<const RollupPruner::PossibleCells> RollupPruner::load_cells(GranuleScanner& scanner,
                                                                            const ScannedPart& part,
                                                                            const RollupEntry& entry,
                                                                            std::optional<std::string_view> service_key,
                                                                            uint64_t row_count) {
  std::unique_lock lock(mutex_);
  if (byte_count_ > kMaxKnownBytes) {
    rollups_.clear();
    byte_count_ = 0;
  }
  std::shared_ptr<KnownRollup>& slot =
      rollups_[{part.logged.id, entry.offset, std::optional<std::string>(service_key)}];
  const std::shared_ptr<KnownRollup> known = slot ? slot : slot = std::make_shared<KnownRollup>();
  lock.unlock();
  const std::scoped_lock rollup_lock(known->mutex);
  if (known->possible) return known->possible;
  Slice& slice = scanner.get_granule().get_slice();
  const uint64_t scan_cost_ns = kSearchRowCostNs * row_count;
  const uint64_t earlier_cost_ns = std::exchange(known->scan_cost_ns, known->scan_cost_ns + scan_cost_ns);
  // Decoding the cells costs more than the timestamps of one granule, so it pays only if they are kept.
  const bool is_preferred = uses_fragments(entry)
                                ? !scanner.get_plan().services ||
                                      FragmentSearch::is_preferred(slice, part, entry, scan_cost_ns, earlier_cost_ns)
                                : are_rollup_cells_cached(*part.reader, entry) || part.reader->decoded.has_room();
  if (!is_preferred) return nullptr;
  known->possible = std::make_shared<const PossibleCells>(search_rollup(slice, part, entry, service_key));
  lock.lock();
  byte_count_ += known->possible->byte_count;
  return known->possible;
}

std::optional<TimeRange> RollupPruner::find_possible_times(GranuleScanner& scanner, const ScannedPart& part,
                                                           std::span<const GranuleMatch> group, TimeRange time_range,
                                                           SearchHints& hints) {
  if (part.logged.summary.format_version <= kPartFormatVersion) return time_range;
  const auto has_other_service = [&](const GranuleMatch& match) {
    return match.runs.size() > 1 || match.runs[0].service != group[0].runs[0].service;
  };
  const auto& services = scanner.get_plan().services;
  const bool is_one_service = services && services->size() == 1 && std::ranges::none_of(group, has_other_service);
  const bool uses_cells = is_one_service && group.size() == 1 && is_cut_and_sparse(group[0].runs[0], time_range);
  if ((!uses_cells && !search_.get_filter().requires_substring()) ||
      are_granules_in_stub(part.reader->get_file(), group))
    return time_range;
  Slice& slice = scanner.get_granule().get_slice();
  slice.current_part = part.logged.id;
  const std::shared_ptr<const RollupDirectory> directory = part.reader->load_rollup_directory();
  const RollupEntry* entry = nullptr;
  std::shared_ptr<const PossibleCells> possible;
  SearchHints shared_hints{UINT32_MAX, UINT32_MAX};
  std::optional<TimeRange> times;
  for (const GranuleMatch& match : group) {
    slice.add_cost(kRunCostNs * match.runs.size());
    const bool uses_levels = !scanner.get_plan().level_filters.empty() && scanner.are_filters_in_index(part, &match);
    for (const ServiceRun& run : match.runs) {
      if (entry == nullptr || run.service > entry->last_service) {
        entry = find_rollup(*directory, match.granule->segment_index, run.service);
        if (entry == nullptr || (!uses_cells && !uses_fragments(*entry))) return time_range;
        possible = load_cells(scanner, part, *entry, is_one_service ? std::optional(run.service) : std::nullopt,
                              group.size() * match.granule->row_count);
        if (!possible) return time_range;
        shared_hints.absent_filters &= possible->hints.absent_filters;
        shared_hints.filters_absent_from_lines &= possible->hints.filters_absent_from_lines;
      }
      if (times) continue;
      times = possible->find_times(run, time_range, uses_levels ? &scanner : nullptr);
      if (times && (group.size() > 1 || match.runs.size() > 1)) times = time_range;
    }
  }
  hints = shared_hints;
  return times;
}

std::optional<TimeRange> RollupPruner::PossibleCells::find_times(const ServiceRun& run, TimeRange time_range,
                                                                 const GranuleScanner* scanner) const {
  const auto found = cells.find(absl::string_view(run.service.data(), run.service.size()));
  if (found == cells.end() || !time_range.overlaps(run.min_timestamp_ns, run.max_timestamp_ns)) return std::nullopt;
  if (found->second.empty()) return time_range;
  const int64_t min_ns = std::max(run.min_timestamp_ns, time_range.min_ns);
  const int64_t max_ns = std::min(run.max_timestamp_ns, time_range.max_ns);
  const std::span run_cells(std::ranges::lower_bound(found->second, find_minute_slot(min_ns), {}, &PossibleCell::slot),
                            std::ranges::upper_bound(found->second, find_minute_slot(max_ns), {}, &PossibleCell::slot));
  const auto is_accepted = [&](PossibleCell cell) {
    return scanner == nullptr || scanner->accepts_level_name(levels[cell.row_class]);
  };
  const auto first = std::ranges::find_if(run_cells, is_accepted);
  if (first == run_cells.end()) return std::nullopt;
  const auto last = std::find_if(run_cells.rbegin(), run_cells.rend(), is_accepted);
  return TimeRange{std::max(min_ns, get_slot_times(first->slot).min_ns),
                   std::min(max_ns, get_slot_times(last->slot).max_ns)};
}

}  // namespace wintrail
