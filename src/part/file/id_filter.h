// A bitmap of the hashes in a part's id index. It is built in memory, for a small part in which ids are looked up
// often, and rules most of them out without reading a page. See journal/steady-mix.md.
#pragma once

#include <optional>

#include "part/file/footer.h"
#include "part/granule/id_hash.h"
#include "part/id_substring.h"

namespace wintrail::columnar {

class IdFilter {
 public:
  // Returns how many lookups should precede building the filter, or std::nullopt if the part is too large.
  static std::optional<uint32_t> estimate_lookup_cost(const Footer& footer);

  // The part must have a format version above 1, and a lookup cost.
  IdFilter(const PartInput& file, const Footer& footer);

  bool may_contain_hash(uint32_t hash) const {
    const uint32_t bit = hash >> shift_;
    return ((words_[bit / 64] >> (bit % 64)) & 1) != 0;
  }
  // Like those of PartReader.
  bool may_have_id_tokens(std::span<const std::string> tokens) const;
  bool may_have_id_substring(const IdSubstring& substring) const;
  size_t get_byte_count() const { return words_.size() * sizeof(uint64_t); }

 private:
  IdBounds bounds_;
  unsigned shift_ = 0;
  Buffer<uint64_t> words_;
};

inline size_t estimate_memory_bytes(const IdFilter& filter) { return sizeof filter + filter.get_byte_count(); }

}  // namespace wintrail::columnar
