// The coordination store on virtual time. Use it directly as a KeyValueStore, or give each node its own connection.
// It must outlive the connections, and the clock must not run after it is destroyed.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "common/ids.h"
#include "coordination/key_value_store.h"
#include "support/seeded_random.h"
#include "support/simulated_runtime.h"

namespace wintrail {

using StoreImage = std::map<std::string, std::string>;

// A connection resends a transaction every 100 ms until a copy is answered, so each of these leads to repeated copies.
struct StoreConditions {
  Duration max_delay = 1ms;
  double request_loss_probability = 0;
  double reply_loss_probability = 0;
  // A stalled copy is applied, or answered, up to max_stall late, even if its caller is gone.
  double stall_probability = 0;
  Duration max_stall = 20s;
};

// What happens to one copy of a transaction. std::nullopt loses the request or the reply.
struct TransactionDelays {
  std::optional<Duration> request = 0s;
  std::optional<Duration> reply = 0s;
};

class SimulatedStore : public KeyValueStore {
 public:
  using Interceptor = std::function<TransactionDelays(NodeId node, const Transaction&)>;
  using Observer = std::function<void(NodeId node, const Transaction&)>;

  // The node that direct calls of execute_transaction come from.
  static constexpr NodeId kNoNode{UINT32_MAX};

  explicit SimulatedStore(SimulatedRuntime& clock, uint64_t seed = 1) : clock_(clock), random_(seed) {}

  Task<Result<TransactionResult>> execute_transaction(Transaction transaction, Duration timeout) override {
    return resend_until_answered(kNoNode, clock_, std::move(transaction), timeout);
  }
  size_t get_max_transaction_bytes() const override { return max_transaction_bytes_; }
  void set_max_transaction_bytes(size_t byte_count) { max_transaction_bytes_ = byte_count; }
  std::unique_ptr<KeyValueStore> connect_node(NodeId node, Runtime& runtime);

  void set_conditions(const StoreConditions& conditions) { conditions_ = conditions; }
  // Sees each copy when it is sent.
  void set_interceptor(Interceptor interceptor) { interceptor_ = std::move(interceptor); }
  // Sees each transaction just after its writes were applied.
  void set_observer(Observer observer) { observer_ = std::move(observer); }
  // Each value that is read, except the heartbeat, has one bit flipped with this probability.
  void set_damage_probability(double probability) { damage_probability_ = probability; }
  void set_quorum(bool has_quorum) { has_quorum_ = has_quorum; }
  void cut_off_node(NodeId node) { cut_off_nodes_.insert(node); }
  void reconnect_nodes() { cut_off_nodes_.clear(); }
  // Breaks linearizability: until this is reset, transactions of `node` without writes read from `image`.
  void set_stale_reads(NodeId node, std::optional<StoreImage> image) { stale_images_[node] = std::move(image); }

  const StoreImage& get_image() const { return values_; }
  // An earlier image rolls the store back, and an empty one wipes it. The store answers again after `downtime`, which
  // the coordinators make at least kStoreLeaseTime.
  void restore_image(StoreImage image, Duration downtime = 0s) {
    values_ = std::move(image);
    start_time_ = clock_.get_time() + downtime;
  }

 private:
  class Connection;
  struct Request;

  Task<Result<TransactionResult>> resend_until_answered(NodeId node, Runtime& runtime, Transaction transaction,
                                                        Duration timeout);
  void send_copy(const std::shared_ptr<Request>& request);
  Duration draw_delay();
  void damage_values(TransactionResult& result);
  TransactionResult apply_transaction(NodeId node, const Transaction& transaction);

  SimulatedRuntime& clock_;
  SeededRandom random_;
  StoreConditions conditions_;
  Interceptor interceptor_;
  Observer observer_;
  size_t max_transaction_bytes_ = kMaxTransactionBytes;
  bool has_quorum_ = true;
  double damage_probability_ = 0;
  std::set<NodeId> cut_off_nodes_;
  std::map<NodeId, std::optional<StoreImage>> stale_images_;
  StoreImage values_;
  TimePoint start_time_;
};

}  // namespace wintrail
