// Compares the columns of the granule that a reader has open with its expected rows.
#pragma once

#include "support/part_model.h"
#include "support/seeded_random.h"

namespace wintrail::part_model {

void check_field_columns(GranuleReader& reader, const Rows& rows, SeededRandom& random);
void check_random_rows(GranuleReader& reader, const Rows& rows, SeededRandom& random);
void check_substring_search(GranuleReader& reader, const Rows& rows, SeededRandom& random);
void check_field_search(GranuleReader& reader, const Rows& rows, SeededRandom& random);
// Returns the format of each row.
std::vector<MessageFormat> check_message_columns(GranuleReader& reader, const Rows& rows, SeededRandom& random);

}  // namespace wintrail::part_model
