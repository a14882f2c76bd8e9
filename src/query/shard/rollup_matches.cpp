#include "query/shard/rollup_matches.h"

#include <absl/container/flat_hash_map.h>

#include <ranges>

namespace wintrail {

using namespace columnar;

namespace {

bool lists_service(const RollupEntry& entry, uint32_t segment_index, std::string_view service_key) {
  return entry.segment_index == segment_index && entry.first_service <= service_key &&
         service_key <= entry.last_service;
}

DecodedCache::Key make_cell_key(const RollupEntry& entry) {
  return {DecodedCache::Kind::kRollupCells, 0, 0, entry.offset};
}

}  // namespace

const RollupEntry* find_rollup(const RollupDirectory& directory, uint32_t segment_index, std::string_view service_key) {
  const auto next = std::ranges::partition_point(directory.rollups, [&](const RollupEntry& entry) {
    return std::pair<uint32_t, std::string_view>(entry.segment_index, entry.last_service) <
           std::pair(segment_index, service_key);
  });
  return next != directory.rollups.end() && lists_service(*next, segment_index, service_key) ? &*next : nullptr;
}

bool are_rollup_cells_cached(const CachingPartReader& part, const RollupEntry& entry) {
  return part.decoded.find_value<RollupCells>(make_cell_key(entry)) != nullptr;
}

std::shared_ptr<const RollupCells> load_rollup_cells(const std::shared_ptr<const CachingPartReader>& part,
                                                     const RollupEntry& entry) {
  const DecodedCache::Key key = make_cell_key(entry);
  if (const auto* cached = part->decoded.find_value<RollupCells>(key)) return {part, cached};
  auto cells = std::make_shared<const RollupCells>(part->get_file(), entry);
  if (part->decoded.has_room()) part->decoded.insert_value(key, cells, cells->estimate_memory_bytes());
  return cells;
}

uint32_t find_rollup_service(const RollupCells& cells, std::string_view service_key, uint32_t hint) {
  const uint32_t count = cells.services.size();
  for (uint32_t service = hint; service < std::min(hint + 2, count); ++service) {
    if (cells.services[service] == service_key) return service;
  }
  const uint32_t service = *std::ranges::partition_point(
      std::views::iota(0U, count), [&](uint32_t index) { return cells.services[index] < service_key; });
  check_format(service < count && cells.services[service] == service_key, "a rollup lacks a service of its range");
  return service;
}

bool are_granules_in_stub(const PartInput& file, std::span<const GranuleMatch> matches) {
  return std::ranges::all_of(
      matches, [&](const GranuleMatch& match) { return file.has_stub_granules(match.granule->max_timestamp_ns); });
}

std::vector<RollupMatches> take_rollup_matches(const RollupDirectory& directory, std::vector<GranuleMatch>& matches) {
  std::vector<RollupMatches> groups;
  if (directory.rollups.empty()) return groups;
  absl::flat_hash_map<const RollupEntry*, size_t> group_indexes;
  RollupMatches* group = nullptr;
  for (GranuleMatch& match : std::exchange(matches, {})) {
    const uint32_t segment_index = match.granule->segment_index;
    for (std::span runs = match.runs; !runs.empty();) {
      if (group == nullptr || !lists_service(*group->rollup, segment_index, runs[0].service)) {
        group = nullptr;
        if (const RollupEntry* const rollup = find_rollup(directory, segment_index, runs[0].service)) {
          const auto [index, is_new] = group_indexes.try_emplace(rollup, groups.size());
          group = is_new ? &groups.emplace_back(rollup) : &groups[index->second];
        }
      }
      const auto is_in_group = [&](const ServiceRun& run) {
        return group != nullptr ? run.service <= group->rollup->last_service
                                : find_rollup(directory, segment_index, run.service) == nullptr;
      };
      const auto end = group != nullptr ? std::partition_point(runs.begin() + 1, runs.end(), is_in_group)
                                        : std::find_if_not(runs.begin() + 1, runs.end(), is_in_group);
      (group != nullptr ? group->matches : matches)
          .push_back({end == runs.end() ? std::exchange(match.granule, nullptr) : match.granule,
                      {runs.begin(), end},
                      match.requires_id_after_escape});
      runs = {end, runs.end()};
    }
  }
  return groups;
}

}  // namespace wintrail
