// Adds up the rollups of a merge's sources, without reading a granule.
#pragma once

#include <functional>

#include "part/rollup/rollup_writer.h"

namespace wintrail::columnar {

// One time segment of a source, whose directory is complete.
struct RollupSource {
  const PartInput* file = nullptr;
  std::span<const RollupEntry> rollups;
};

// Adds the services of `sources` to the current segment of `writer`. It holds one decoded rollup of each source.
void merge_rollups(std::span<const RollupSource> sources, RollupWriter& writer,
                   const std::function<void()>& check_cancellation);

}  // namespace wintrail::columnar
