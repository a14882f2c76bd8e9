#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>

#include "common/json_text.h"
#include "part/row.h"

namespace wintrail {

using JsonStringWriter = absl::FunctionRef<void(std::string& output, std::string_view text)>;

// Appends `fields` as members of the JSON object that is open at the end of `output`, with their nesting restored. The
// members of a nested object move next to its first member, so that it is written once. This reorders `fields` and
// changes their paths.
void append_field_members(std::string& output, std::span<Field> fields,
                          JsonStringWriter append_string = append_json_string);

}  // namespace wintrail
