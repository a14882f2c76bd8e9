#pragma once

#include <cstdint>

namespace wintrail {

// Whether the messages that share a template pass a filter. The greater of two is their disjunction, and the lesser
// their conjunction.
enum class TemplateMatch : uint8_t { kNever, kDependsOnVariables, kAlways };

}  // namespace wintrail
