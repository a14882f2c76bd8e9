#include "query/tie_history.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>

#include "common/checksum.h"
#include "part/tie_gaps.h"

namespace wintrail {
namespace {

// Each adds 11 characters to a cursor.
constexpr size_t kMaxHashCount = 128;
static_assert(kMaxHashCount >= kMaxUnrecordedTieCount);
constexpr int kHashBitCount = 49;

void add_line(TieHistory& history, const LineKey& key) {
  if (key.ordinal == 1 || key.row_hash == 0 || history.row_hashes.size() != history.line_counts.size()) {
    history = {.is_complete = key.ordinal == 1 && key.row_hash != 0};
  }
  if (key.row_hash == 0) return;
  uint64_t line_count = history.is_complete ? 1 : 0;
  ptrdiff_t index = std::ranges::find(history.row_hashes, key.row_hash) - history.row_hashes.begin();
  if (index < std::ssize(history.row_hashes)) {
    line_count = history.line_counts[index] == 0 ? 0 : history.line_counts[index] + 1;
  } else if (history.row_hashes.size() >= kMaxHashCount) {
    index = 0;
    history.is_complete = false;
  }
  if (index < std::ssize(history.row_hashes)) {
    history.row_hashes.erase(history.row_hashes.begin() + index);
    history.line_counts.erase(history.line_counts.begin() + index);
  }
  history.row_hashes.push_back(key.row_hash);
  history.line_counts.push_back(line_count);
}

}  // namespace

uint64_t hash_row_content(const Row& row) {
  uint64_t hash = 0;
  const auto add_value = [&hash](uint64_t value) { hash = (std::rotl(hash, 23) ^ value) * 0x9e3779b97f4a7c15; };
  add_value(compute_checksum(row.level));
  add_value(compute_checksum(row.message));
  for (const Field& field : row.fields) {
    add_value(compute_checksum(field.path) + static_cast<uint64_t>(field.type));
    add_value(compute_checksum(field.value));
  }
  return std::max<uint64_t>(hash >> (64 - kHashBitCount), 1);
}

void extend_tie_history(TieHistory& history, std::span<const ResultLine> lines) {
  if (lines.empty()) return;
  const LineKey& last_key = lines.back().key;
  if (!last_key.mask_position) {
    history = {};
    return;
  }
  for (const ResultLine& line : lines.last(std::min<uint64_t>(last_key.ordinal, lines.size()))) {
    add_line(history, line.key);
  }
}

std::optional<uint64_t> count_delivered_lines(const TieHistory& history, std::span<const uint64_t> row_hashes) {
  if (history.row_hashes.size() != history.line_counts.size()) return std::nullopt;
  absl::flat_hash_map<uint64_t, std::vector<uint64_t>> ordinals;
  for (const uint64_t hash : history.row_hashes) ordinals[hash];
  for (size_t index = 0; index < row_hashes.size(); ++index) {
    if (const auto entry = ordinals.find(row_hashes[index]); entry != ordinals.end())
      entry->second.push_back(index + 1);
  }
  // The latest content that remains is that of the last delivered line that remains.
  for (size_t index = history.row_hashes.size(); index-- > 0;) {
    const std::vector<uint64_t>& remaining = ordinals[history.row_hashes[index]];
    if (remaining.empty()) continue;
    const uint64_t line_count = remaining.size() == 1 ? 1 : history.line_counts[index];
    if (line_count == 0 || line_count > remaining.size()) return std::nullopt;
    return remaining[line_count - 1];
  }
  return history.is_complete || row_hashes.empty() ? std::optional<uint64_t>(0) : std::nullopt;
}

}  // namespace wintrail
