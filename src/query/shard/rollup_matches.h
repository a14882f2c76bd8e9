// Relates the runs of candidate granules to the rollups of their part.
#pragma once

#include "part/rollup/cell_section.h"
#include "query/shard/open_parts.h"

namespace wintrail {

// Returns the rollup that lists `service_key` in the time segment, or null.
const columnar::RollupEntry* find_rollup(const columnar::RollupDirectory& directory, uint32_t segment_index,
                                         std::string_view service_key);

bool are_rollup_cells_cached(const CachingPartReader& part, const columnar::RollupEntry& entry);
std::shared_ptr<const columnar::RollupCells> load_rollup_cells(const std::shared_ptr<const CachingPartReader>& part,
                                                               const columnar::RollupEntry& entry);

// Returns the index of `service_key`, which the rollup must list. It is found fastest at or just after `hint`.
uint32_t find_rollup_service(const columnar::RollupCells& cells, std::string_view service_key, uint32_t hint);

// True if the part is tiered and its stub has all of `matches`. Its rollups are in the object, and must then not be
// read.
bool are_granules_in_stub(const PartInput& file, std::span<const GranuleMatch> matches);

struct RollupMatches {
  const columnar::RollupEntry* rollup = nullptr;
  std::vector<GranuleMatch> matches;
};

// Takes the runs that a rollup lists out of `matches`. A match is split if its runs belong to several.
std::vector<RollupMatches> take_rollup_matches(const columnar::RollupDirectory& directory,
                                               std::vector<GranuleMatch>& matches);

}  // namespace wintrail
