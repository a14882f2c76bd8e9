#pragma once

#include <cstdint>

namespace wintrail {

// Whether the messages that share a template pass a filter. The greater of two is their disjunction, and the lesser
// their conjunction.
enum class TemplateMatch : uint8_t { kNever, kDependsOnVariables, kAlways };

// Offsets in a template or a message.
struct TextRange {
  uint32_t start = 0;
  uint32_t end = 0;

  uint32_t size() const { return end - start; }
  bool operator==(const TextRange&) const = default;
};

}  // namespace wintrail
