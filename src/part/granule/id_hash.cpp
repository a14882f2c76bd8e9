#include "part/granule/id_hash.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "part/id_token.h"

namespace wintrail {
namespace columnar {
namespace {

static_assert(kMinIdTokenLength == 8, "find_id_ranges looks at 8 bytes");

// `text` must be padded.
template <class Visit>
[[gnu::always_inline]] inline void visit_id_tokens(std::string_view text, Visit visit) {
  for (size_t offset = 0; offset + kMinIdTokenLength <= text.size();) {
    const TextWindow window(&text[offset]);
    const uint64_t word_bytes = window.match_word_bytes() & make_low_mask(text.size() - offset);
    const uint64_t ranges = find_id_ranges(word_bytes, window.match_digits());
    if (ranges == 0) {
      offset += kIdScanStride;
      continue;
    }
    const size_t range_start = std::countr_zero(ranges);
    const uint64_t earlier_separators = ~word_bytes & make_low_mask(range_start);
    size_t start = offset + std::bit_width(earlier_separators);
    if (earlier_separators == 0) {
      while (start > 0 && (TextWindow(&text[start - 1]).match_word_bytes() & 1) != 0) --start;
    }
    size_t end = offset + range_start + std::countr_one(word_bytes >> range_start);
    if (end == offset + TextWindow::kSize)
      end += count_leading_matches<&TextWindow::match_word_bytes>(text.substr(end));
    visit(std::string_view(&text[start], end - start));
    offset = end;
  }
}

[[gnu::always_inline]] inline uint32_t compute_token_hash(std::string_view token) {
  return XXH3_64bits(token.data(), token.size()) >> (64 - kIdHashBits);
}

WINTRAIL_KERNEL void hash_tokens(std::string_view text, Buffer<uint32_t>& hashes, IdBounds* bounds) {
  visit_id_tokens(text, [&](std::string_view token) __attribute__((always_inline)) {
    hashes.push_back(compute_token_hash(token));
    if (bounds != nullptr) add_token_size(token, *bounds);
  });
}

}  // namespace

uint32_t hash_id_token(std::string_view token) { return compute_token_hash(token); }

void collect_id_hashes(std::string_view text, Buffer<uint32_t>& hashes, IdBounds* bounds) {
  run_kernel<hash_tokens>(text, hashes, bounds);
}

[[gnu::flatten]] void collect_word_hashes(const StringList& words, Buffer<uint32_t>& hashes) {
  uint32_t* output = hashes.reserve_tail(words.size());
  for (size_t index = 0; index < words.size(); ++index) {
    if (words[index].size() >= kMinIdTokenLength) *output++ = compute_token_hash(words[index]);
  }
  hashes.set_end(output);
}

}  // namespace columnar

std::vector<std::string_view> find_id_tokens(std::string_view text) {
  columnar::ByteBuffer padded;
  padded.append(text);
  std::vector<std::string_view> tokens;
  columnar::visit_id_tokens(padded.get_view(), [&](std::string_view token) {
    tokens.push_back(text.substr(token.data() - padded.data(), token.size()));
  });
  return tokens;
}

}  // namespace wintrail
