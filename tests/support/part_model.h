// Rows that own their text, and the expected results of part operations on them.
#pragma once

#include <cstdint>
#include <functional>
#include <ostream>
#include <string>
#include <vector>

#include "part/part.h"
#include "part/reader.h"

namespace wintrail::part_model {

struct OwnedField {
  std::string path;
  std::string value;
  FieldType type = FieldType::kString;

  bool operator==(const OwnedField&) const = default;
};

struct OwnedRow {
  int64_t timestamp_ns = 0;
  std::string service;
  std::string level;
  std::string message;
  std::vector<OwnedField> fields;
  uint32_t block_index = 0;

  bool operator==(const OwnedRow&) const = default;
};

std::ostream& operator<<(std::ostream& stream, const OwnedRow& row);

using Rows = std::vector<OwnedRow>;

OwnedRow copy_row(const Row& row, uint32_t block_index);
SharedBytes encode_batch(std::span<const OwnedRow> rows);

// Builds one block from batches of up to `batch_row_count` rows.
BuiltPart build_block(const Rows& rows, size_t batch_row_count = 50, int64_t insert_time_ns = 0);
BuiltPart merge_in_memory(std::span<const BuiltPart> sources, const MergeOptions& options = {});

// Their merge has wide entries, a coded key directory, shared and prefixed values, sparse ranks, and an id index with
// lists and shortened hashes. A stored part holds these rows, so they must not change.
Rows make_rare_key_rows();

// Returns the rows that a part of `blocks` must hold, in the order that each of its time segments has.
Rows compute_expected_rows(std::span<const Rows> blocks);

// A part in memory, with a cache of its own.
struct OpenPart {
  explicit OpenPart(const SharedBytes& bytes);

  // Calls `visit` with `granule_reader` opened on each match.
  void visit_granules(const GranuleFilter& filter, const std::function<void(const GranuleMatch&)>& visit);
  Rows read_granule_rows(const Granule& granule);
  // In the order of compute_expected_rows.
  Rows read_all_rows();

  PartCache cache{1 << 20};
  PartReader reader;
  GranuleReader granule_reader;
};

}  // namespace wintrail::part_model
