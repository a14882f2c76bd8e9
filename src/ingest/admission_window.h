// Limits the work that a gateway has admitted and not yet answered. For the event loop thread.
//
// There is no limit until the cluster is congested. Then the limit is a little more than one part interval of the
// measured goodput, which keeps the bottleneck busy and its queue short, wherever it is. Further requests wait without
// being decoded, and are refused after a timeout. No share counts against a lighter one for more than that one's own
// cost, so a single huge request cannot close the window. See journal/overload.md.
#pragma once

#include <absl/container/node_hash_map.h>

#include <array>
#include <functional>
#include <list>
#include <optional>
#include <set>

#include "io/async.h"

namespace wintrail {

class AdmissionWindow {
  struct Releaser {
    uint64_t share;
    uint64_t cost;
    void operator()(AdmissionWindow* window) const;
  };

 public:
  // Must not outlive the window.
  using Permit = std::unique_ptr<AdmissionWindow, Releaser>;

  // Costs are in bytes of request body. The limit never falls below this.
  static constexpr uint64_t kMinLimit = uint64_t{8} << 20;
  // Waiting, rather than being refused at once, rides out a failover and paces clients that retry without a backoff.
  static constexpr Duration kMaxWaitTime = 1s;

  AdmissionWindow(Runtime& runtime, Duration part_interval, std::function<bool()> is_congested);

  // Returns null if the request must wait.
  Permit try_admit(uint64_t share, uint64_t cost);
  // Yields null after kMaxWaitTime. The share with the least admitted work goes first, and within it the newest
  // request, whose client is the least likely to time out.
  Task<Permit> wait_for_admission(uint64_t share, uint64_t cost);
  void record_acknowledgement(uint64_t cost);

  // try_admit and record_acknowledgement call this.
  void update_limit();
  std::optional<uint64_t> get_limit() const { return limit_; }

 private:
  struct Waiter {
    uint64_t cost;
    Future<Ok> admitted;
    Permit permit;
  };
  struct Share {
    uint64_t admitted_cost = 0;
    std::list<Waiter*> waiters;
  };

  static constexpr size_t kEpochCount = 8;
  static constexpr uint64_t kMaxLightCost = kMinLimit / 8;

  // `share_cost` is what the share would hold with the request.
  bool has_room(uint64_t share_cost) const;
  // Applies `change` to the share, and keeps the totals and the order of waiting shares consistent with it.
  template <class Change>
  void change_share(uint64_t key, Change change);
  Permit grant_permit(uint64_t share, uint64_t cost);
  void admit_waiters();

  Runtime& runtime_;
  Duration epoch_duration_;
  std::function<bool()> is_congested_;
  std::optional<uint64_t> limit_;
  uint64_t admitted_cost_ = 0;
  // The admitted costs of the shares that have more than kMaxLightCost.
  std::multiset<uint64_t, std::greater<>> heavy_costs_;
  absl::node_hash_map<uint64_t, Share> shares_;
  // The admitted cost and the key of each share that has waiters.
  std::set<std::pair<uint64_t, uint64_t>> waiting_shares_;
  // Indexed by epoch number, modulo the size.
  std::array<uint64_t, kEpochCount> acknowledged_costs_{};
  int64_t epoch_ = 0;
  // The last epoch with congestion or a waiting request.
  int64_t last_constrained_epoch_ = 0;
  // The recent maximum of the acknowledged cost.
  double capacity_per_interval_ = 0;
};

}  // namespace wintrail
