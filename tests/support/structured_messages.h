// Random JSON and logfmt messages, and parsers of whole messages that share no code with the part format.
#pragma once

#include "support/part_model.h"
#include "support/seeded_random.h"

namespace wintrail::part_model {

// `layout_seed` selects the keys and the kinds of their values, and `random` the values.
std::string draw_json_message(uint64_t layout_seed, SeededRandom& random);
std::string draw_logfmt_message(uint64_t layout_seed, SeededRandom& random);

// These return the members as ColumnKey describes them, or none unless the message has that MessageFormat.
std::vector<OwnedField> parse_json_members(std::string_view message);
std::vector<OwnedField> parse_logfmt_members(std::string_view message);

}  // namespace wintrail::part_model
