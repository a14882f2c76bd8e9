// Decides when gateways may send large pieces to this node. For the event loop thread.
//
// A piece cannot be refused once it has crossed the link, and many senders at once would fill the link's queue, which
// every other message shares. So the receiver grants transfers, to each waiting service in turn, and keeps only as many
// bytes in transit as arrive within kTargetTransferTime. See journal/transfer-grants.md.
#pragma once

#include <list>
#include <map>
#include <optional>

#include "io/async.h"
#include "replica/insert_messages.h"

namespace wintrail {

class TransferScheduler {
 public:
  static constexpr Duration kTargetTransferTime = 40ms;
  // Below the gateway's hedge slack, so that a piece is refused before it would be sent to a second replica.
  static constexpr Duration kMaxWaitTime = 500ms;

  explicit TransferScheduler(Runtime& runtime) : runtime_(runtime) {}

  // Yields std::nullopt after kMaxWaitTime plus the piece's own transfer allowance.
  Task<std::optional<GrantId>> wait_for_grant(uint64_t service_hash, uint64_t byte_count);
  // Both ignore a grant that has expired or that this process never issued.
  void record_arrival(GrantId grant);
  void cancel_grant(GrantId grant);

 private:
  struct Waiter {
    uint64_t byte_count;
    Future<Ok> granted;
    std::optional<GrantId> grant;
  };
  struct ServiceQueue {
    uint64_t service_hash;
    std::list<Waiter*> waiters;
  };
  struct Transfer {
    uint64_t byte_count;
    TimePoint start_time;
  };

  // A busy or distant node makes transfers late too. This keeps an ordinary busy service flowing there.
  static constexpr uint64_t kMinWindowBytes = 1 << 20;
  static constexpr uint64_t kMaxWindowBytes = 16 << 20;

  // Returns queues_.end() if no waiter has room.
  std::list<ServiceQueue>::iterator select_queue();
  void issue_grants();
  Task<> expire_grants();

  Runtime& runtime_;
  uint64_t window_bytes_ = kMinWindowBytes;
  uint64_t granted_bytes_ = 0;
  Duration time_per_byte_{};  // A moving average.
  GrantId last_grant_;
  std::map<GrantId, Transfer> transfers_;
  // The services that have waiters, in the order of their turns.
  std::list<ServiceQueue> queues_;
  TaskScope tasks_;
};

}  // namespace wintrail
