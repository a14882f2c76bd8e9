// Limits how many queries enter a gateway. For the event loop thread.
//
// A shard request costs the event loop and the link, which no thread priority protects. So it holds one credit until
// its reply, and queries start more slowly as soon as those delay the replies. A request that takes long is waiting for
// a replica's CPU, and returns its credit early.
//
// That alone would let a flood take the CPU from inserts. So each arriving query is charged to its client host, and the
// hosts share the event loop's time. A query beyond its host's share is excess, and gets only the loop's spare time.
// Arrivals decide this and waiters do not, so no backlog can sustain itself. See journal/query-credits.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>

#include "runtime/async.h"

namespace wintrail {

class QueryCredits {
 public:
  static constexpr size_t kCreditCount = 256;
  static constexpr Duration kMaxHoldTime = 50ms;
  static constexpr Duration kMaxWaitTime = 3s;
  // Beyond this many waiters, shapes that have a backlog are refused at once. A client opens another connection for
  // each query that is due while its others wait, and the handshakes would cost more than the queries.
  static constexpr size_t kMaxWaiterCount = 512;
  static constexpr size_t kMinBacklogLength = 16;

  // The credits of one query. Must not outlive the QueryCredits.
  class Holder {
   public:
    // `shape` is the hash_query_shape. Each client host has shapes of its own.
    Holder(QueryCredits& credits, uint64_t tenant_hash, uint64_t host_hash, uint64_t shape)
        : credits_(credits),
          tenant_hash_(tenant_hash),
          sender_hash_(tenant_hash + host_hash),
          shape_(shape + host_hash),
          granted_(credits.runtime_) {
      ++credits_.query_counts_[sender_hash_];
    }
    Holder(const Holder&) = delete;
    Holder& operator=(const Holder&) = delete;
    ~Holder();

    // Call this once. The tenant that holds the fewest credits goes first, and likewise among its shapes, so a flood of
    // one kind of query does not delay the others. Yields kOverloaded.
    Task<Status> acquire_credits(size_t request_count);
    // Releases no more than it holds.
    void release_credits(size_t credit_count);
    // True if its host has as many of the tenant's queries waiting or running as make a backlog.
    bool is_host_busy() const { return credits_.query_counts_.at(sender_hash_) >= kMinBacklogLength; }

   private:
    friend class QueryCredits;

    void schedule_expiry();

    QueryCredits& credits_;
    const uint64_t tenant_hash_;
    const uint64_t sender_hash_;
    uint64_t shape_;
    bool is_excess_ = false;
    size_t requested_count_ = 0;
    size_t held_count_ = 0;
    TimePoint arrival_time_;
    std::optional<std::list<Holder*>::iterator> queue_entry_;
    std::optional<TimerId> expiry_timer_;
    Future<Ok> granted_;
  };

  explicit QueryCredits(Runtime& runtime) : runtime_(runtime) {}
  QueryCredits(const QueryCredits&) = delete;
  QueryCredits& operator=(const QueryCredits&) = delete;

  bool has_backlog() const { return waiter_count_ >= kMinBacklogLength; }

 private:
  struct Shape {
    size_t held_count = 0;
    std::list<Holder*> waiters;
  };
  struct Tenant {
    size_t held_count = 0;
    std::map<uint64_t, Shape> shapes;  // Those that hold credits or wait.
  };

  bool has_shape_backlog(const Holder& holder) const;
  void repay_debts();
  // Returns true if the query is excess.
  bool charge_sender(const Holder& holder);
  // Null if no waiter may start.
  Holder* select_waiter() const;
  void serve_waiters();
  // Sets whether `holder` waits, and how many credits it holds.
  void update_holder(Holder& holder, bool is_waiting, size_t held_count);

  Runtime& runtime_;
  size_t held_count_ = 0;
  size_t excess_held_count_ = 0;  // A part of held_count_.
  size_t waiter_count_ = 0;
  absl::flat_hash_map<uint64_t, size_t> query_counts_;  // By Holder::sender_hash_.
  // By Holder::sender_hash_: the event loop's time that its queries have asked for beyond its share.
  absl::flat_hash_map<uint64_t, Duration> debts_;
  TimePoint repayment_time_;
  Duration repayment_cpu_time_{};       // Of the event loop, at repayment_time_.
  std::map<uint64_t, Tenant> tenants_;  // Those that hold credits or wait.
};

}  // namespace wintrail
