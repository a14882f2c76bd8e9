#pragma once

#include <span>
#include <string>

#include "part/row.h"

namespace wintrail {

// Appends `fields` as members of the JSON object that is open at the end of `output`, with their nesting restored. The
// members of a nested object move next to its first member, so that it is written once. This reorders `fields` and
// changes their paths.
void append_field_members(std::string& output, std::span<Field> fields);

}  // namespace wintrail
