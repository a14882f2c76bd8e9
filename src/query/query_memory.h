#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "query/options.h"

namespace wintrail {

// The memory that one query holds on this node, counted against its own limit and the node's. Thread-safe.
class QueryMemory {
 public:
  using NodeTotal = std::shared_ptr<std::atomic<uint64_t>>;

  QueryMemory(const QueryOptions& options, NodeTotal node_total)
      : max_bytes_(options.max_query_memory_bytes),
        max_node_bytes_(options.max_total_memory_bytes),
        node_total_(std::move(node_total)) {}
  ~QueryMemory() { *node_total_ -= used_bytes_ + working_bytes_; }

  // Throws Failure: kLimitExceeded past the query's limit, kOverloaded past the node's.
  void add_bytes(uint64_t byte_count);
  void release_bytes(uint64_t byte_count);
  // For memory that one block determines. It counts only against the node's limit, because every stored line must be
  // readable. Throws Failure(kOverloaded) if other queries hold most of that limit.
  void add_working_bytes(uint64_t byte_count);
  // For memory that counts only against the node's limit, until it is released. Throws Failure(kOverloaded) past that,
  // and then adds nothing, unless the query's other memory is within its guarantee. So the caller must bound the sum.
  void add_node_bytes(uint64_t byte_count);
  void release_node_bytes(uint64_t byte_count) { *node_total_ -= byte_count; }
  uint64_t get_max_bytes() const { return max_bytes_; }
  // Up to this size, the query is not refused for the node's total.
  void set_guaranteed_bytes(uint64_t byte_count) { guaranteed_bytes_ = byte_count; }

 private:
  uint64_t max_bytes_;
  uint64_t max_node_bytes_;
  NodeTotal node_total_;
  std::atomic<uint64_t> used_bytes_ = 0;
  std::atomic<uint64_t> working_bytes_ = 0;
  // Large queries cannot lock out small ones.
  std::atomic<uint64_t> guaranteed_bytes_ = uint64_t{512} << 10;
};

}  // namespace wintrail
