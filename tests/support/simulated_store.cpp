#include "support/simulated_store.h"

#include <algorithm>
#include <ranges>

#include "coordination/store_lease.h"

namespace wintrail {
namespace {

constexpr Duration kResendInterval = 100ms;
constexpr size_t kMaxOperationCount = 120;

auto find_range(const StoreImage& values, const KeyRange& range) {
  if (range.end.empty()) return values.equal_range(range.begin);
  return std::pair(values.lower_bound(range.begin), values.lower_bound(std::max(range.begin, range.end)));
}

std::vector<KeyValue> read_range(const StoreImage& values, const KeyRange& range) {
  std::vector<KeyValue> found;
  for (auto [entry, end] = find_range(values, range); entry != end; ++entry) {
    found.push_back({entry->first, entry->second});
    if (found.size() == range.limit) break;
  }
  return found;
}

void check_limits(const Transaction& transaction) {
  const size_t operation_count = transaction.comparisons.size() + transaction.puts.size() +
                                 transaction.deletions.size() + transaction.reads.size();
  WINTRAIL_CHECK(operation_count <= kMaxOperationCount, "a transaction has {} operations", operation_count);
  for (const KeyValue& put : transaction.puts) {
    for (const KeyRange& range : transaction.deletions) {
      WINTRAIL_CHECK(put.key != range.begin && !(put.key > range.begin && put.key < range.end),
                     "key {} is both put and deleted", put.key);
    }
  }
}

}  // namespace

struct SimulatedStore::Request {
  NodeId node;
  Transaction transaction;
  Future<TransactionResult> reply;
};

class SimulatedStore::Connection : public KeyValueStore {
 public:
  Connection(SimulatedStore& store, NodeId node, Runtime& runtime) : store_(store), node_(node), runtime_(runtime) {}

  Task<Result<TransactionResult>> execute_transaction(Transaction transaction, Duration timeout) override {
    return store_.resend_until_answered(node_, runtime_, std::move(transaction), timeout);
  }
  size_t get_max_transaction_bytes() const override { return store_.get_max_transaction_bytes(); }

 private:
  SimulatedStore& store_;
  NodeId node_;
  Runtime& runtime_;
};

std::unique_ptr<KeyValueStore> SimulatedStore::connect_node(NodeId node, Runtime& runtime) {
  return std::make_unique<Connection>(*this, node, runtime);
}

Task<Result<TransactionResult>> SimulatedStore::resend_until_answered(NodeId node, Runtime& runtime,
                                                                      Transaction transaction, Duration timeout) {
  check_limits(transaction);
  const TimePoint deadline = runtime.get_time() + timeout;
  const auto request = std::make_shared<Request>(node, std::move(transaction), Future<TransactionResult>(runtime));
  do {
    send_copy(request);
    auto reply = co_await request->reply.wait_until(std::min(deadline, runtime.get_time() + kResendInterval));
    if (reply) co_return std::move(*reply);
  } while (runtime.get_time() < deadline);
  co_return Error{ErrorCode::kNoQuorum, "the coordination store did not answer", /*is_outcome_unknown=*/true};
}

Duration SimulatedStore::draw_delay() {
  const bool is_stalled = random_.draw_bool(conditions_.stall_probability);
  return random_.draw_duration(0s, is_stalled ? conditions_.max_stall : conditions_.max_delay);
}

void SimulatedStore::damage_values(TransactionResult& result) {
  for (auto& [key, value] : result.reads | std::views::join) {
    if (key == kHeartbeatKey || value.empty() || !random_.draw_bool(damage_probability_)) continue;
    char& byte = value[random_.draw_index(value.size())];
    byte = static_cast<char>(byte ^ (1 << random_.draw_index(8)));
  }
}

void SimulatedStore::send_copy(const std::shared_ptr<Request>& request) {
  const TransactionDelays delays =
      interceptor_ ? interceptor_(request->node, request->transaction) : TransactionDelays{};
  if (!delays.request || cut_off_nodes_.contains(request->node)) return;
  if (random_.draw_bool(conditions_.request_loss_probability)) return;
  clock_.schedule_timer(clock_.get_time() + *delays.request + draw_delay(), [this, request, delays] {
    if (!has_quorum_ || clock_.get_time() < start_time_) return;
    TransactionResult result = apply_transaction(request->node, request->transaction);
    if (damage_probability_ > 0) damage_values(result);
    if (!delays.reply || cut_off_nodes_.contains(request->node)) return;
    if (random_.draw_bool(conditions_.reply_loss_probability)) return;
    clock_.schedule_timer(
        clock_.get_time() + *delays.reply + draw_delay(),
        [request, result = std::move(result)]() mutable { request->reply.set_value(std::move(result)); });
  });
}

TransactionResult SimulatedStore::apply_transaction(NodeId node, const Transaction& transaction) {
  const bool has_writes = !transaction.puts.empty() || !transaction.deletions.empty();
  const std::optional<StoreImage>& stale_image = stale_images_[node];
  const StoreImage& values = stale_image && !has_writes ? *stale_image : values_;
  TransactionResult result;
  result.is_applied =
      has_writes && std::ranges::all_of(transaction.comparisons, [&](const Comparison& comparison) {
        const auto found = values.find(comparison.key);
        return found == values.end() ? !comparison.expected_value : found->second == comparison.expected_value;
      });
  if (!result.is_applied) {
    for (const KeyRange& range : transaction.reads) result.reads.push_back(read_range(values, range));
    return result;
  }
  for (const KeyRange& range : transaction.deletions) {
    const auto [begin, end] = find_range(values_, range);
    values_.erase(begin, end);
  }
  for (const KeyValue& put : transaction.puts) values_[put.key] = put.value;
  if (observer_) observer_(node, transaction);
  return result;
}

}  // namespace wintrail
