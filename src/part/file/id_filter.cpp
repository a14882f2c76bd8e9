#include "part/file/id_filter.h"

#include <algorithm>
#include <bit>

#include "part/file/id_segment.h"
#include "part/file/index_page.h"

namespace wintrail::columnar {
namespace {

// Building a filter is one step of a scan, which this bounds to about 2 ms.
constexpr size_t kMaxPageCount = 256;
// A page has 512 to 1,024 entries, so 3 to 6% of absent hashes pass.
constexpr unsigned kBitsPerPageLog2 = 14;
constexpr uint32_t kLookupsPerPage = 2;

size_t count_pages(const Footer& footer) {
  size_t count = 0;
  for (const IdSegment& segment : footer.id_segments) count += segment.page_bounds.size();
  return count;
}

}  // namespace

std::optional<uint32_t> IdFilter::estimate_lookup_cost(const Footer& footer) {
  const size_t page_count = count_pages(footer);
  if (page_count > kMaxPageCount) return std::nullopt;
  // A node may have more such parts than it keeps open, and then no reader would count a second lookup.
  return page_count <= 1 ? 0 : kLookupsPerPage * page_count;
}

IdFilter::IdFilter(const PartInput& file, const Footer& footer)
    : bounds_(decode_id_bounds(footer.trait_bits)),
      shift_(kIdHashBits - kBitsPerPageLog2 - std::countr_zero(std::bit_ceil(count_pages(footer)))),
      words_((size_t{1} << (kIdHashBits - shift_)) / 64, 0) {
  IdSegmentReader reader(file, footer.format_version);
  for (const IdSegment& segment : footer.id_segments) {
    for (size_t page = 0; page < segment.page_bounds.size(); ++page)
      reader.mark_page_hashes(segment, page, shift_, words_);
  }
}

bool IdFilter::may_have_id_tokens(std::span<const std::string> tokens) const {
  return std::ranges::all_of(tokens, [&](const std::string& token) { return may_contain_hash(hash_id_token(token)); });
}

bool IdFilter::may_have_id_substring(const IdSubstring& substring) const {
  return !substring.is_indexed(bounds_) || may_have_id_tokens({&substring.token, 1});
}

}  // namespace wintrail::columnar
