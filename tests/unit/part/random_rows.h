// Seeded rows that exercise the boundaries of the part format.
#pragma once

#include <string>

#include "support/part_model.h"
#include "support/seeded_random.h"

namespace wintrail::part_model {

// Words, numbers, hex ids, UUIDs, other scripts and invalid UTF-8, joined with and without separators.
std::string draw_text(SeededRandom& random, size_t max_piece_count);

// Each instance draws its own numbers of services, templates and keys, and its own time distribution.
class RowGenerator {
 public:
  explicit RowGenerator(SeededRandom& random);

  // Successive blocks advance in time, and may overlap.
  Rows draw_block(size_t row_count);

 private:
  std::string draw_message();
  int64_t draw_timestamp();

  SeededRandom& random_;
  std::vector<std::string> services_;
  std::vector<std::string> levels_;
  std::vector<std::string> phrases_;
  size_t key_count_;
  size_t max_field_count_;
  bool has_short_values_;
  int64_t time_unit_ns_;
  uint64_t jitter_;
  double skew_probability_;
  double structure_probability_;
  uint64_t first_layout_;
  int64_t clock_ = 1'000'000;
};

}  // namespace wintrail::part_model
