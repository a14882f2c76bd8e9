// Checks of the location of tiered parts. They block, and throw Failure.
#pragma once

#include "object_store/object_store.h"

namespace wintrail {

// Returns the normal form of what the operator has typed. Throws kBadRequest.
std::string parse_tier_location(std::string_view text);
// Throws kBadRequest.
void check_tier_age(Duration min_age);

// A write would create a mistyped directory, and some servers a mistyped bucket, so this lists `directory` instead. The
// location must also be outside `data_directory`, unless that is empty.
void check_location_root(ObjectStore& store, const std::string& directory, const std::string& data_directory);

}  // namespace wintrail
