#include "shard_state/log_chain.h"

#include <algorithm>

namespace wintrail {

LogChain::LogChain(const Checkpoint& checkpoint) : epoch_(checkpoint.epoch), state_(checkpoint.state) {
  for (const std::string& bytes : checkpoint.recent_entries) {
    entries_.push_back(decode_entry(bytes));
    entry_byte_count_ += bytes.size();
  }
  ChainPoint expected_point = state_.head;
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); ++entry) {
    if (entry->point != expected_point) {
      throw_failure(ErrorCode::kCorrupt, "checkpoint's hash chain breaks at position {}", expected_point.position);
    }
    expected_point = entry->entry.previous;
  }
}

Checkpoint LogChain::make_checkpoint() const {
  return {epoch_, state_, copy_entries_after(get_oldest_position(), entries_.size())};
}

ChainRelation LogChain::relate_point(ChainPoint point) const {
  if (point.position > state_.head.position) return ChainRelation::kAhead;
  const auto own_point = find_point(point.position);
  if (!own_point) return ChainRelation::kTooOld;
  return own_point == point ? ChainRelation::kContained : ChainRelation::kForked;
}

std::optional<ChainPoint> LogChain::find_point(Position position) const {
  if (position < get_oldest_position()) return std::nullopt;
  const auto next = find_entry_after(position);
  return next == entries_.end() ? state_.head : next->entry.previous;
}

std::vector<std::string> LogChain::copy_entries_after(Position position, size_t limit, size_t max_byte_count) const {
  std::vector<std::string> entries;
  if (position < get_oldest_position()) return entries;
  size_t byte_count = 0;
  for (auto entry = find_entry_after(position); entry != entries_.end() && entries.size() < limit; ++entry) {
    byte_count += entry->bytes.size();
    if (byte_count > max_byte_count && !entries.empty()) break;
    entries.push_back(entry->bytes);
  }
  return entries;
}

std::optional<ChainPoint> LogChain::find_shared_point(const LogChain& other) const {
  const auto is_shared = [&](ChainPoint point) { return other.relate_point(point) == ChainRelation::kContained; };
  if (is_shared(state_.head)) return state_.head;
  for (auto encoded = entries_.rbegin(); encoded != entries_.rend(); ++encoded) {
    if (is_shared(encoded->entry.previous)) return encoded->entry.previous;
  }
  return std::nullopt;
}

BlockNumber LogChain::find_last_block(Position position) const {
  const auto creation = std::find_if(find_entry_after(position), entries_.end(), [](const EncodedEntry& encoded) {
    return encoded.entry.type == EntryType::kCreatePart;
  });
  return creation == entries_.end() ? state_.blocks.last : creation->entry.part.blocks.first - 1;
}

std::optional<Position> LogChain::find_position_of_blocks(BlockNumber last_block) const {
  if (last_block == state_.blocks.last) return state_.head.position;
  for (auto encoded = entries_.rbegin(); encoded != entries_.rend(); ++encoded) {
    const LogEntry& entry = encoded->entry;
    if (entry.type == EntryType::kDropRange) break;
    if (entry.type == EntryType::kCreatePart && entry.part.blocks.first == last_block + 1) {
      return entry.previous.position;
    }
  }
  return std::nullopt;
}

void LogChain::append_entry(EncodedEntry entry, size_t kept_entry_count) {
  apply_entry(state_, entry);
  entry_byte_count_ += entry.bytes.size();
  entries_.push_back(std::move(entry));
  for (; entries_.size() > kept_entry_count; entries_.pop_front()) entry_byte_count_ -= entries_.front().bytes.size();
}

Position LogChain::get_oldest_position() const {
  return entries_.empty() ? state_.head.position : entries_.front().entry.previous.position;
}

std::deque<EncodedEntry>::const_iterator LogChain::find_entry_after(Position position) const {
  return std::ranges::upper_bound(entries_, position, {},
                                  [](const EncodedEntry& entry) { return entry.point.position; });
}

}  // namespace wintrail
