// Format version 1 wrote no alias rows, and selected a row only by its service. So a `service_name` field replaces that
// label only if its part has the alias row in the same block or an earlier one. For one thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "query/shard/scan_job.h"

namespace wintrail {

class AliasFields {
 public:
  // Returns the first block of `part` in which such a field with `value` is the label of a row with `service_key`.
  BlockNumber find_first_block(const LoggedPart& part, const PartReader& reader, std::string_view service_key,
                               std::string_view value);

 private:
  PartId part_id_;
  absl::flat_hash_map<std::string, BlockNumber> first_blocks_;  // By alias key.
  std::optional<uint32_t> granule_index_;                       // Of block_indexes_.
  std::vector<uint32_t> block_indexes_;
};

}  // namespace wintrail
