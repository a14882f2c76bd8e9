#include "common/checksum.h"

#include <xxhash.h>
#if defined(__x86_64__)
#include <xxh_x86dispatch.h>
#endif

#include <array>

namespace wintrail {

uint64_t compute_checksum(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

BatchKey compute_batch_key(std::string_view context, std::string_view body) {
  const std::array hashes = {XXH3_128bits(context.data(), context.size()), XXH3_128bits(body.data(), body.size())};
  const XXH128_hash_t hash = XXH3_128bits(hashes.data(), sizeof hashes);
  return {static_cast<uint32_t>(hash.high64 >> 32), static_cast<uint32_t>(hash.high64),
          static_cast<uint32_t>(hash.low64)};
}

StreamingChecksum::StreamingChecksum() : state_(XXH3_createState()) { XXH3_64bits_reset(state_.get()); }

void StreamingChecksum::append(std::string_view bytes) { XXH3_64bits_update(state_.get(), bytes.data(), bytes.size()); }

uint64_t StreamingChecksum::get_value() const { return XXH3_64bits_digest(state_.get()); }

void StreamingChecksum::Deleter::operator()(XXH3_state_s* state) const { XXH3_freeState(state); }

}  // namespace wintrail
