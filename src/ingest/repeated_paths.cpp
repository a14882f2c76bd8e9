#include "ingest/repeated_paths.h"

#include <absl/container/flat_hash_map.h>

#include <ranges>

#include "common/checksum.h"
#include "ingest/field_list.h"

namespace wintrail {

void PathFilter::add_paths(std::span<const Field> fields) {
  for (const Field& field : fields) {
    const uint64_t hash = compute_checksum(field.path);
    auto first_bit = hashes_[hash % hashes_.size()];
    auto second_bit = hashes_[(hash >> 32) % hashes_.size()];
    may_have_repeated_path_ |= first_bit && second_bit;
    first_bit = second_bit = true;
  }
}

bool rename_hidden_fields(std::span<Field> fields, TextArena& arena) {
  struct PathUse {
    const Field* last_field = nullptr;
    uint64_t suffix_count = 0;
  };
  absl::flat_hash_map<std::string_view, PathUse> uses;
  for (const Field& field : fields) {
    // Queries already show a field with a core name as NAME_raw.
    uses[field.path] = {&field, find_core_role(field.path, std::equal_to()) != kNoRole ? 1U : 0U};
  }
  bool has_renamed = false;
  for (Field& field : std::views::reverse(fields)) {
    const std::string_view path = field.path;
    PathUse& use = uses.at(path);
    if (field.value == use.last_field->value && field.type == use.last_field->type) continue;
    // Two paths never yield the same new one, so only the original paths can be taken.
    do {
      field.path = ++use.suffix_count == 1 ? arena.store_text(path, "_raw")
                                           : arena.store_text(path, "_raw_", arena.store_integer(use.suffix_count));
    } while (uses.contains(field.path));
    has_renamed = true;
  }
  return has_renamed;
}

}  // namespace wintrail
