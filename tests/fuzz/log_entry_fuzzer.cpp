// Decodes entries and folds the valid ones. Whatever validate_entry admits must leave an exact cover.
#include <fuzzer/FuzzedDataProvider.h>

#include "shard_state/shard_state.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace wintrail;
  FuzzedDataProvider input(data, size);
  ShardState state{.replicas = {NodeId(0), NodeId(1), NodeId(2)}};
  while (input.remaining_bytes() > 0) {
    auto decoded = capture_failure([&] { return decode_entry(input.ConsumeRandomLengthString()); });
    if (!decoded) continue;
    // Random bytes would never match the chain hash.
    decoded->entry.previous = state.head;
    const EncodedEntry encoded = encode_entry(decoded->entry);
    WINTRAIL_CHECK(decode_entry(encoded.bytes).entry.part == encoded.entry.part, "the entry changed in a round trip");
    if (!validate_entry(state, encoded.entry)) continue;
    apply_entry(state, encoded);
    BlockNumber next_block = state.blocks.first;
    for (const LoggedPart& part : state.parts) {
      WINTRAIL_CHECK(part.blocks.first == next_block && !part.blocks.empty(), "no part starts at block {}", next_block);
      next_block = part.blocks.last + 1;
    }
    WINTRAIL_CHECK(next_block == state.blocks.last + 1, "the parts end before block {}", next_block);
  }
  return 0;
}
