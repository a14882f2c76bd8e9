// Decides which requests a gateway reads and decodes. For the event loop thread.
//
// A request holds credit from its decoding until its writers have taken its rows. The bytes that they take earn new
// credit, worth kTargetDelay of their rate. By Little's law that bounds the queueing, whether the bottleneck is the
// decoders, a link or a writer. The waits for the seal and the store hold no credit, so a slow store throttles nobody.
// Each flow has an account, and the flows with requests of similar size share another, and a CommitWindow.
// See journal/byte-credits.md.
#pragma once

#include <deque>

#include "flow_control/decaying_sum.h"
#include "flow_control/fair_queue.h"
#include "ingest/commit_window.h"
#include "shard_state/seal_policy.h"

namespace wintrail {

class ClientCredits {
  struct Releaser {
    Flow flow;
    uint64_t byte_count;
    void operator()(ClientCredits* credits) const;
  };

 public:
  // Must not outlive its ClientCredits.
  using Credit = std::unique_ptr<ClientCredits, Releaser>;

  static constexpr Duration kTargetDelay = 250ms;
  // The flows up to this Flow::service_hash hold the senders whose services are not known yet, by their size.
  static constexpr uint64_t kMaxUnknownServiceHash = 64;

  explicit ClientCredits(Runtime& runtime, Duration part_interval = kDefaultPartInterval);

  bool has_credit(Flow flow, uint64_t byte_count);
  bool has_flow_credit(Flow flow) const;
  // Returns null if the request must wait.
  Credit try_acquire_credit(Flow flow, uint64_t byte_count);
  // Yields null at `deadline`. The request also waits until `has_buffer` returns true.
  Task<Credit> wait_for_credit(Flow flow, uint64_t byte_count, TimePoint deadline, std::function<bool()> has_buffer);
  // Returns the credit of a request whose rows the writers have taken, which earns more.
  CommitWindow::Reservation redeem_credit(Credit credit);
  // Call this when a `has_buffer` may have become true.
  void serve_waiters();

  // True while requests wait for the credit or the CommitWindow of their size class.
  bool is_saturated();
  uint64_t get_held_bytes() const;

 private:
  struct Account {
    // Up to `free_request_count` requests, and as many times kFreeBytes, need no earned credit.
    bool has_credit(TimePoint now, uint64_t free_request_count) const;
    // Has an effect only if the account has just run out of credit for the first time in a while.
    void grant_advance(TimePoint now, uint64_t free_request_count);

    uint64_t held_bytes = 0;
    uint64_t request_count = 0;
    DecayingSum taken_bytes{2 * kTargetDelay};
    TimePoint exhaustion_time = TimePoint::min();
  };
  struct SizeClass {
    Account account;
    CommitWindow window;
    FairQueue queue;
  };

  static size_t select_size_class(uint64_t byte_count);
  bool has_class_credit(SizeClass& size_class);
  void erase_idle_accounts();

  Runtime& runtime_;
  std::deque<SizeClass> size_classes_;
  absl::flat_hash_map<uint64_t, Account> flow_accounts_;
  size_t max_account_count_ = 0;
};

}  // namespace wintrail
