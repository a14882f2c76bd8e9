#include "replication/log_chain.h"

namespace wintrail {

LogChain::LogChain(const Checkpoint& checkpoint) : epoch_(checkpoint.epoch), state_(checkpoint.state) {
  for (const std::string& bytes : checkpoint.recent_entries) entries_.push_back(decode_entry(bytes));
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
  if (point.position < get_oldest_position()) return ChainRelation::kTooOld;
  const size_t next_index = point.position.value - get_oldest_position().value;
  const ChainPoint own_point = next_index == entries_.size() ? state_.head : entries_[next_index].entry.previous;
  return own_point == point ? ChainRelation::kContained : ChainRelation::kForked;
}

std::vector<std::string> LogChain::copy_entries_after(Position position, size_t limit) const {
  std::vector<std::string> entries;
  if (position < get_oldest_position()) return entries;
  for (size_t index = position.value - get_oldest_position().value; index < entries_.size() && entries.size() < limit;
       ++index) {
    entries.push_back(entries_[index].bytes);
  }
  return entries;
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
  entries_.push_back(std::move(entry));
  while (entries_.size() > kept_entry_count) entries_.pop_front();
}

}  // namespace wintrail
