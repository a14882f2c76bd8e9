// Waiters for one resource. Tenants take turns of equal bytes, and so do the services of a tenant. For the event loop
// thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>

#include "common/checksum.h"
#include "flow_control/decaying_sum.h"
#include "runtime/async.h"

namespace wintrail {

// The traffic that gets one fair share.
struct Flow {
  uint64_t tenant_hash = 0;
  uint64_t service_hash = 0;

  auto operator<=>(const Flow&) const = default;
  uint64_t get_hash() const { return tenant_hash ^ service_hash; }
};

// The service hash of the flow that holds all of a tenant's services that are not busy.
inline constexpr uint64_t kMixedServices = 0;

inline uint64_t hash_tenant(std::string_view tenant) { return tenant.empty() ? 0 : compute_checksum(tenant); }

// All of a tenant's query results together get the share of one service.
inline Flow make_query_flow(std::string_view tenant) { return {hash_tenant(tenant), UINT64_MAX}; }

// Where a waiter joins the other waiters of its flow. kBehindFront overtakes kBack, and in a long backlog also the
// earlier kBehindFront, whose clients are likelier to time out.
enum class QueuePosition : uint8_t { kFront, kBehindFront, kBack };

class FairQueue {
 public:
  // `has_capacity` returns false while no waiter could be served.
  FairQueue(Runtime& runtime, std::function<bool()> has_capacity)
      : runtime_(runtime), has_capacity_(std::move(has_capacity)) {}

  // Returns once `try_acquire` has returned true, or at `deadline`. It is called at the flow's turns while there is
  // capacity; if it returns false, the next flow is served.
  Task<> wait_for_turn(Flow flow, uint64_t byte_count, QueuePosition position, TimePoint deadline,
                       std::function<bool()> try_acquire);
  // Call this whenever the capacity has grown.
  void serve_waiters();
  bool empty() const { return tenants_.entries.empty(); }

 private:
  struct Waiter {
    std::function<bool()> try_acquire;
    Future<Ok> served;
    uint64_t byte_count;
    QueuePosition position;
    bool is_queued = true;
  };

  // Entries in the order of their turns.
  template <class Value>
  struct RoundRobin {
    struct Entry {
      uint64_t key;
      Value value;
      uint64_t turn_bytes = 0;  // Served in its current turn.
    };
    using Entries = std::list<Entry>;

    Value& find_or_append(uint64_t key) {
      const auto [index_entry, is_new] = index.try_emplace(key);
      if (is_new) index_entry->second = entries.emplace(entries.end(), key, Value());
      return index_entry->second->value;
    }
    // Ends the turn of `key` once it has had `max_turn_bytes`.
    void charge_turn(uint64_t key, uint64_t byte_count, uint64_t max_turn_bytes) {
      const auto entry = index.at(key);
      entry->turn_bytes += byte_count;
      if (entry->turn_bytes < max_turn_bytes) return;
      entry->turn_bytes = 0;
      entries.splice(entries.end(), entries, entry);
    }
    void erase_entry(uint64_t key) { entries.erase(index.extract(key).mapped()); }

    Entries entries;
    absl::flat_hash_map<uint64_t, typename Entries::iterator> index;
  };
  using Waiters = std::list<Waiter*>;

  bool serve_next_waiter();
  void remove_waiter(Flow flow, Waiters::iterator waiter);

  Runtime& runtime_;
  std::function<bool()> has_capacity_;
  RoundRobin<RoundRobin<Waiters>> tenants_;
  size_t waiter_count_ = 0;
  DecayingSum served_count_{1s};
};

}  // namespace wintrail
