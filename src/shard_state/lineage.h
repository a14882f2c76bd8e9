// Orders the histories that give-ups create. A history replaces another only if it descends from it. The operator's
// choice between two incomparable ones is a give-up too, which descends from both. See docs/internals/replication.md.
#pragma once

#include <algorithm>
#include <set>
#include <vector>

#include "common/ids.h"

namespace wintrail {

// Random, and never 0. It also identifies the Lineage that the give-up has created.
using GiveUpId = StrongInteger<struct GiveUpIdTag, uint64_t>;

struct Lineage {
  // The give-ups that led to this history, oldest first.
  std::vector<GiveUpId> kept_ids;
  // Those of the histories that the operator has rejected.
  std::set<GiveUpId> abandoned_ids;

  bool operator==(const Lineage&) const = default;
  // 0 before the first give-up.
  GiveUpId get_id() const { return kept_ids.empty() ? GiveUpId() : kept_ids.back(); }
  bool has_kept(GiveUpId id) const { return id == GiveUpId() || std::ranges::count(kept_ids, id) > 0; }
  bool has_id(GiveUpId id) const { return has_kept(id) || abandoned_ids.contains(id); }
  bool has_abandoned(const Lineage& other) const { return abandoned_ids.contains(other.get_id()); }
  // Also true if the two are equal.
  bool descends_from(const Lineage& other) const { return has_id(other.get_id()); }
};

}  // namespace wintrail
