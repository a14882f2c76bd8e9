// Parts of format version 1 in base64. No program writes that version now, so never change them.
#pragma once

#include "support/part_model.h"

namespace wintrail::part_model {

// The rows of these four are in unit/part/stored_format_test.cpp.
extern const std::string_view kVersionOnePart;
extern const std::string_view kVersionOneInsertedPart;
extern const std::string_view kVersionOneWidePart;
extern const std::string_view kVersionOneMergedWidePart;

SharedBytes decode_base64(std::string_view text);

// Returns the stored block of version 1 that has the rows of `part`. Aborts if there is none.
BuiltPart find_version_one_block(const BuiltPart& part);

}  // namespace wintrail::part_model
