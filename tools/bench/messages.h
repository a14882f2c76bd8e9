// The text of generated lines. Each `schema_seed` (one per service) fixes the words, keys and stack frames that a
// real program would have in its source; `random` supplies the values, so no two lines repeat.
#pragma once

#include <array>
#include <string>

#include "bench/batch.h"
#include "bench/random.h"

namespace wintrail::bench {

void append_decimal(std::string& output, uint64_t value);
// `digit_count` is at most 16.
void append_hex(std::string& output, uint64_t bits, size_t digit_count);
std::string_view draw_noun(Random& random);

// The log statements of one service, and how often each runs.
class MessageMix {
 public:
  explicit MessageMix(uint64_t schema_seed);
  // Appends about 100 bytes, unescaped, and returns their level.
  Level append_message(std::string& output, Random& random) const;

 private:
  static constexpr size_t kStatementCount = 48;

  uint64_t schema_seed_;
  std::array<uint16_t, kStatementCount> cumulative_weights_{};
};

// Appends 1 to 5 KB, unescaped.
void append_stack_trace(std::string& output, uint64_t schema_seed, Random& random);

// These append JSON members, each after a comma. About 250 bytes of Kubernetes metadata, fixed for each host:
void append_container_fields(std::string& output, std::string_view service, uint64_t schema_seed, uint64_t host_seed);
// About 1,750 bytes of nested objects, whose keys come from a pool of several thousand:
void append_event_fields(std::string& output, uint64_t schema_seed, Random& random);

}  // namespace wintrail::bench
