#include "shard_state/writer_session.h"

#include <ranges>

namespace wintrail {

void record_session(WriterSessions& sessions, WriterSession session, BlockNumber first_block) {
  std::erase_if(sessions, [&](const WriterSession& other) { return other.id == session.id; });
  sessions.push_back(session);
  if (sessions.size() <= kMaxWriterSessionCount) return;
  // Evicts an expired session, or else the shortest of the older half, which leaves the fewest blocks without proof.
  const auto count_blocks = [&](size_t index) {
    return sessions[index].last_block.value - sessions[index - 1].last_block.value;
  };
  const size_t index = sessions.front().last_block < first_block
                           ? 0
                           : std::ranges::min(std::views::iota(size_t{1}, sessions.size() / 2), {}, count_blocks);
  sessions.erase(sessions.begin() + static_cast<ptrdiff_t>(index));
}

BlockNumber find_last_shared_block(const WriterSessions& left, const WriterSessions& right) {
  BlockNumber block;
  for (const WriterSession& session : left) {
    const auto other = std::ranges::find(right, session.id, &WriterSession::id);
    if (other != right.end()) block = std::max(block, std::min(session.last_block, other->last_block));
  }
  return block;
}

}  // namespace wintrail
