// A copy in memory of the id index of a small part, which rules an id out without a read. See journal/id-lookups.md.
#pragma once

#include <optional>

#include "part/file/footer.h"
#include "part/id_substring.h"

namespace wintrail::columnar {

class CachedIdIndex {
 public:
  // Returns how many lookups cost as much as the copy, or std::nullopt if the index is too large.
  static std::optional<uint32_t> estimate_lookup_cost(const Footer& footer);
  // Returns std::nullopt only if `waits` is false and a page is not in the page cache. It has then started the read.
  // The part must have a format version above 1, and a lookup cost.
  static std::optional<CachedIdIndex> read_index(const PartInput& file, const Footer& footer, bool waits);

  bool has_hash(uint32_t hash) const;
  // False only if no row has all `tokens`, or has `substring`.
  bool may_have_id_tokens(std::span<const std::string> tokens) const;
  bool may_have_id_substring(const IdSubstring& substring) const;
  size_t get_byte_count() const;

 private:
  uint32_t format_version_ = 0;
  IdBounds bounds_;
  // Their offsets are into bytes_.
  std::vector<IdSegment> segments_;
  // Every page has been verified.
  ByteBuffer bytes_;
};

inline size_t estimate_memory_bytes(const CachedIdIndex& index) { return sizeof index + index.get_byte_count(); }

}  // namespace wintrail::columnar
