#include "query/query_memory.h"

#include "common/result.h"
#include "common/units.h"

namespace wintrail {
namespace {

[[noreturn]] void throw_overloaded(uint64_t max_node_bytes) {
  throw_failure(ErrorCode::kOverloaded, "the running queries hold the node's query memory of {}",
                format_byte_count(max_node_bytes));
}

}  // namespace

void QueryMemory::add_bytes(uint64_t byte_count) {
  const uint64_t node_bytes = *node_total_ += byte_count;
  const uint64_t query_bytes = used_bytes_ += byte_count;
  if (query_bytes > max_bytes_) {
    throw_failure(ErrorCode::kLimitExceeded,
                  "the query needs more than the memory limit of {}; use a lower limit, fewer labels or a larger step",
                  format_byte_count(max_bytes_));
  }
  if (node_bytes > max_node_bytes_ + working_bytes_ && query_bytes > guaranteed_bytes_)
    throw_overloaded(max_node_bytes_);
}

void QueryMemory::add_working_bytes(uint64_t byte_count) {
  const uint64_t own_bytes = used_bytes_ + (working_bytes_ += byte_count);
  const uint64_t node_bytes = *node_total_ += byte_count;
  if (own_bytes <= guaranteed_bytes_ || node_bytes <= std::max(max_node_bytes_, own_bytes + (max_node_bytes_ / 2)))
    return;
  throw_overloaded(max_node_bytes_);
}

void QueryMemory::add_node_bytes(uint64_t byte_count) {
  const uint64_t node_bytes = *node_total_ += byte_count;
  if (node_bytes <= max_node_bytes_ + working_bytes_ || used_bytes_ + working_bytes_ <= guaranteed_bytes_) return;
  release_node_bytes(byte_count);
  throw_overloaded(max_node_bytes_);
}

void QueryMemory::release_bytes(uint64_t byte_count) {
  *node_total_ -= byte_count;
  used_bytes_ -= byte_count;
}

}  // namespace wintrail
