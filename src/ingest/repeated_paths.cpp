#include "ingest/repeated_paths.h"

#include <absl/container/flat_hash_map.h>
// A path is so short that the calls of compute_checksum would take longer than its hash.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <ranges>

#include "ingest/field_list.h"
#include "part/column.h"

namespace wintrail {

[[gnu::flatten]] void PathFilter::add_paths(std::span<const Field> fields) {
  for (const Field& field : fields) {
    const uint64_t hash = XXH3_64bits(field.path.data(), field.path.size());
    auto first_bit = hashes_[hash % hashes_.size()];
    auto second_bit = hashes_[(hash >> 32) % hashes_.size()];
    may_have_repeated_path_ |= first_bit && second_bit;
    first_bit = second_bit = true;
  }
}

bool rename_hidden_fields(std::span<Field> fields, TextArena& arena) {
  absl::flat_hash_map<std::string_view, const Field*> last_fields;
  for (const Field& field : fields) last_fields[field.path] = &field;
  // Has every label that is taken, by its code, because filters do not tell url_raw from url.raw.
  absl::flat_hash_map<NameCode, uint64_t> suffix_counts;
  for (Field& field : std::views::reverse(fields)) {
    const std::string_view path = field.path;
    const Field& last_field = *last_fields.at(path);
    if (field.value == last_field.value && field.type == last_field.type) continue;
    if (suffix_counts.empty()) {
      for (const Field& other : fields) suffix_counts[compute_name_code(other.path)] = 0;
    }
    // Queries show a field with a core name as NAME_raw, and `level` also as level_raw_raw.
    const bool is_raw_name_shown = find_core_role(path, std::equal_to()) != kNoRole || path == "level_raw";
    const NameCode code = compute_name_code(path);
    uint64_t count = std::max<uint64_t>(suffix_counts[code], is_raw_name_shown ? 1 : 0);
    do {
      field.path =
          ++count == 1 ? arena.store_text(path, "_raw") : arena.store_text(path, "_raw_", arena.store_integer(count));
    } while (!suffix_counts.emplace(compute_name_code(field.path), 0).second);
    suffix_counts[code] = count;
  }
  return !suffix_counts.empty();
}

}  // namespace wintrail
