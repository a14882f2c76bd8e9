#include "common/crc32c.h"

#include <boost/crc.hpp>
#include <cstring>

namespace wintrail {
namespace {

#if defined(__x86_64__)
// Removes the whole words from `bytes`. Boost's table would take longer than decompressing and decoding them.
[[gnu::target("sse4.2")]] uint32_t consume_words(std::string_view& bytes, uint32_t previous_checksum) {
  uint64_t remainder = ~previous_checksum;
  for (uint64_t word = 0; bytes.size() >= sizeof word; bytes.remove_prefix(sizeof word)) {
    std::memcpy(&word, bytes.data(), sizeof word);
    remainder = __builtin_ia32_crc32di(remainder, word);
  }
  return ~static_cast<uint32_t>(remainder);
}
#endif

}  // namespace

uint32_t compute_crc32c(std::string_view bytes, uint32_t previous_checksum) {
#if defined(__x86_64__)
  if (__builtin_cpu_supports("sse4.2")) previous_checksum = consume_words(bytes, previous_checksum);
#endif
  boost::crc_optimal<32, 0x1edc6f41, 0xffffffff, 0xffffffff, true, true> crc(
      __builtin_bitreverse32(~previous_checksum));
  crc.process_bytes(bytes.data(), bytes.size());
  return crc.checksum();
}

}  // namespace wintrail
