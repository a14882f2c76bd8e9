// The coordination store: a linearizable key-value store with conditional transactions.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/time.h"
#include "runtime/task.h"

namespace wintrail {

struct KeyValue {
  std::string key;
  std::string value;
};

// The keys in [begin, end), or the key `begin` alone if `end` is empty.
struct KeyRange {
  std::string begin;
  std::string end;
  uint32_t limit = 0;  // For reads: the maximum number of keys, or 0 for all.
};

// Well below etcd's default --max-request-bytes of 1.5 MiB.
inline constexpr size_t kMaxTransactionBytes = size_t{1} << 20;

struct Comparison {
  std::string key;
  std::optional<std::string> expected_value;  // std::nullopt: the key must be absent.
};

// Atomic. If every comparison holds, the puts and deletions apply; otherwise the reads run. A transaction without
// puts and deletions always runs its reads. It has at most 120 operations, and no key is both put and deleted.
//
// A transaction may be sent more than once, so its writes must falsify its comparisons, and a failed comparison may
// be the effect of its own earlier copy: judge by the reads.
struct Transaction {
  std::vector<Comparison> comparisons;
  std::vector<KeyValue> puts;
  std::vector<KeyRange> deletions;
  std::vector<KeyRange> reads;
  // How long it may wait to share a request with other transactions.
  Duration max_delay = 0s;
  // An estimate of the size of the values that `reads` return. It bounds the response of a shared request.
  size_t expected_read_bytes = 0;
};

struct TransactionResult {
  bool is_applied = false;
  // If the reads ran: one element for each, in key order.
  std::vector<std::vector<KeyValue>> reads;
};

// For the event loop thread.
class KeyValueStore {
 public:
  virtual ~KeyValueStore() = default;

  // Rides out elections and dead members until `timeout`, then yields kNoQuorum. A full store yields kDiskFull. After
  // any error, or cancellation, the transaction may still apply at any later time.
  virtual Task<Result<TransactionResult>> execute_transaction(Transaction transaction, Duration timeout) = 0;

  // The size to which callers limit a transaction, unless its atomicity needs more.
  virtual size_t get_max_transaction_bytes() const { return kMaxTransactionBytes; }

  // The raft term of the latest answers, or 0 if there is none.
  virtual uint64_t get_raft_term() const { return 0; }
  // True if every member has applied a write in that term, so that none has diverged. Asks the others meanwhile.
  virtual bool verify_members() { return true; }
  // The same, but one member may be absent, and the others must have applied a write in `earlier_term` too.
  virtual bool verify_members_since(uint64_t /*earlier_term*/) { return false; }
};

}  // namespace wintrail
