#include "simulation/log_model.h"

#include <algorithm>

namespace wintrail {
namespace {

// `range` must consist of whole target parts: no earlier merge may straddle one of its ends.
void check_tiling(const ModelEntry& added, BlockRange range) {
  bool is_tiled = !range.empty() && added.blocks.contains(range);
  for (const ModelEntry* earlier = added.previous; earlier != nullptr && is_tiled; earlier = earlier->previous) {
    const BlockRange merged = earlier->entry.part.blocks;
    if (earlier->entry.type != EntryType::kMergeParts) continue;
    is_tiled = range.contains(merged) || merged.last < range.first || range.last < merged.first;
  }
  if (!is_tiled) {
    throw_failure(ErrorCode::kInternal, "blocks {} to {} are not whole target parts at position {}", range.first,
                  range.last, added.point.position);
  }
}

}  // namespace

bool is_predecessor(const ModelBlock* block, const ModelBlock* tip) {
  if (block == nullptr) return true;
  while (tip != nullptr && tip->number > block->number) tip = tip->previous;
  return tip == block;
}

bool is_ancestor(const ModelEntry* ancestor, const ModelEntry* entry) {
  while (entry != nullptr && entry != ancestor) entry = entry->previous;
  return entry != nullptr;
}

const ModelEntry* LogModel::add_entry(const EncodedEntry& encoded) {
  if (find_entry(encoded.point) != nullptr) return nullptr;
  const LogEntry& entry = encoded.entry;
  const ModelEntry* const previous = find_entry(entry.previous);
  if (previous == nullptr && entry.previous.position != Position(0)) {
    throw_failure(ErrorCode::kInternal, "entry {} follows one that the store never held", encoded.point.position);
  }
  ModelEntry& added = entries_[{encoded.point.position, encoded.point.hash}];
  added = {entry, encoded.point, previous, previous != nullptr ? previous->blocks : BlockRange{},
           previous != nullptr ? previous->last_block : nullptr};
  added.last_renewal = entry.key_renewal ? &added : previous != nullptr ? previous->last_renewal : nullptr;
  const BlockRange range = entry.part.blocks;
  if (entry.type == EntryType::kCreatePart) {
    if (range != BlockRange{added.blocks.last + 1, added.blocks.last + 1}) {
      throw_failure(ErrorCode::kInternal, "block {} follows block {}", range.first, added.blocks.last);
    }
    added.blocks.last = range.last;
    added.last_block = &blocks_.emplace_back(ModelBlock{range.last, added.last_block, &added});
    add_part(added);
  } else if (entry.type == EntryType::kMergeParts || entry.type == EntryType::kCommitUpload) {
    check_tiling(added, range);
    add_part(added);
  } else if (entry.type == EntryType::kDropRange) {
    if (range.last + 1 != added.blocks.first) check_tiling(added, {added.blocks.first, range.last});
    added.blocks.first = range.last + 1;
  }
  return &added;
}

void LogModel::add_part(const ModelEntry& added) {
  ModelPart model{added.entry.part};
  for (ModelBlock* block = added.last_block; block != nullptr && block->number >= model.part.blocks.first;
       block = block->previous) {
    if (block->number <= model.part.blocks.last) model.blocks.push_back(block);
  }
  std::ranges::reverse(model.blocks);
  // A proposal that lost a conflict can be logged on two forks.
  parts_[added.entry.part.id].push_back(std::move(model));
}

const ModelEntry* LogModel::find_entry(ChainPoint point) const {
  const auto found = entries_.find({point.position, point.hash});
  return found == entries_.end() ? nullptr : &found->second;
}

std::vector<const ModelEntry*> LogModel::list_entries_at(Position position) const {
  std::vector<const ModelEntry*> found;
  for (auto entry = entries_.lower_bound({position, ChainHash(0)});
       entry != entries_.end() && entry->first.first == position; ++entry) {
    found.push_back(&entry->second);
  }
  return found;
}

std::span<const ModelPart> LogModel::find_part(PartId id) const {
  const auto found = parts_.find(id);
  return found == parts_.end() ? std::span<const ModelPart>() : found->second;
}

}  // namespace wintrail
