#pragma once

#include "shard_state/log_chain.h"

namespace wintrail {

inline BlockRange make_range(uint64_t first, uint64_t last) { return {BlockNumber(first), BlockNumber(last)}; }

inline ReplicaSet make_replicas(std::initializer_list<uint32_t> nodes) { return {nodes.begin(), nodes.end()}; }

inline LogChain make_empty_chain(uint64_t epoch = 1) {
  return LogChain(
      {Epoch(epoch), {.head = make_genesis_point(ClusterId(1), ShardId(0)), .replicas = make_replicas({0, 1, 2})}});
}

// Each block holds one row.
inline LogEntry make_entry(const LogChain& chain, EntryType type, BlockRange blocks, uint64_t id = 0) {
  const PartSummary summary{.row_count = blocks.last.value + 1 - blocks.first.value};
  return {
      chain.get_state().head, id, type, {PartId(chain.get_state().head.position.value + (1000 * id)), summary, blocks}};
}

// Chains that take different `id`s fork.
inline LogChain extend_chain(LogChain chain, size_t block_count, uint64_t id = 0, size_t kept_entry_count = 100) {
  for (size_t index = 0; index < block_count; ++index) {
    const BlockNumber block = chain.get_state().blocks.last + 1;
    chain.append_entry(encode_entry(make_entry(chain, EntryType::kCreatePart, {block, block}, id)), kept_entry_count);
  }
  return chain;
}

}  // namespace wintrail
