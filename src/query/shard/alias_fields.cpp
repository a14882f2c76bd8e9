#include "query/shard/alias_fields.h"

#include "part/service_alias.h"

namespace wintrail {
namespace {

constexpr size_t kMaxCachedKeyCount = 1024;

}  // namespace

BlockNumber AliasFields::find_first_block(const LoggedPart& part, const PartReader& reader,
                                          std::string_view service_key, std::string_view value) {
  const std::string_view service = get_key_service(service_key);
  if (value.empty() || value == service || value.size() > kMaxServiceBytes) return part.blocks.first;
  if (part_id_ != part.id || first_blocks_.size() >= kMaxCachedKeyCount) *this = {};
  part_id_ = part.id;
  const auto [entry, is_new] =
      first_blocks_.try_emplace(make_alias_key(get_key_tenant(service_key), value, service), UINT64_MAX);
  if (!is_new) return entry->second;
  for (const GranuleMatch& match :
       reader.find_granules({.service = entry->first, .max_timestamp_ns = kAliasTimestampNs})) {
    if (part.blocks.first == part.blocks.last) return entry->second = part.blocks.first;
    if (granule_index_ != match.granule->index) {
      thread_local GranuleReader granule_reader;
      granule_reader.open_granule(reader, match.granule);
      const std::span<const uint32_t> indexes = granule_reader.read_block_indexes();
      block_indexes_.assign(indexes.begin(), indexes.end());
      granule_index_ = match.granule->index;
    }
    entry->second = std::min(entry->second, part.blocks.first + block_indexes_[match.runs[0].first_row]);
  }
  return entry->second;
}

}  // namespace wintrail
