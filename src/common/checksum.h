// XXH3, with the instruction set selected at run time. The values are part of the stored and wire formats.
#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "common/ids.h"

struct XXH3_state_s;

namespace wintrail {

uint64_t compute_checksum(std::string_view bytes);

// Hashes `body` together with `context`, which holds everything else that distinguishes the batch.
BatchKey compute_batch_key(std::string_view context, std::string_view body);

// Gives the same value as compute_checksum over the concatenation of the appended ranges.
class StreamingChecksum {
 public:
  StreamingChecksum();
  void append(std::string_view bytes);
  uint64_t get_value() const;

 private:
  struct Deleter {
    void operator()(XXH3_state_s* state) const;
  };
  std::unique_ptr<XXH3_state_s, Deleter> state_;
};

}  // namespace wintrail
