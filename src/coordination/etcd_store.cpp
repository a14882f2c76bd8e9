#include "coordination/etcd_store.h"

#include <algorithm>
#include <boost/json/value.hpp>

#include "coordination/etcd_members.h"

namespace wintrail {
namespace {

// Further transactions wait and share the next request, so a slow store receives larger requests, not more of them.
constexpr size_t kMaxBatchesInFlight = 4;

struct PendingTransaction {
  Transaction transaction;
  TimePoint send_deadline;
  Future<Result<TransactionResult>> result;
  bool is_abandoned = false;
};

using PendingList = std::vector<std::shared_ptr<PendingTransaction>>;

// Batches transactions of one kind: with writes, or without.
class TransactionQueue {
 public:
  TransactionQueue(Runtime& runtime, etcd::MemberSet& members, std::string key_prefix)
      : runtime_(runtime), members_(members), key_prefix_(std::move(key_prefix)), changed_(runtime) {
    tasks_.spawn_task(dispatch_batches());
  }

  void enqueue_transaction(std::shared_ptr<PendingTransaction> pending) {
    // Without a store, nothing else removes the transactions that timed out behind the batches in flight.
    if (waiting_.size() == waiting_.capacity()) remove_abandoned_transactions();
    waiting_.push_back(std::move(pending));
    changed_.notify_all();
  }

 private:
  void remove_abandoned_transactions() {
    std::erase_if(waiting_, [](const auto& pending) { return pending->is_abandoned; });
  }

  TimePoint get_send_time() const {
    if (in_flight_count_ >= kMaxBatchesInFlight) return kNoDeadline;
    TimePoint send_time = kNoDeadline;
    for (const auto& pending : waiting_) send_time = std::min(send_time, pending->send_deadline);
    return send_time;
  }

  Task<> dispatch_batches() {
    while (true) {
      remove_abandoned_transactions();
      if (const TimePoint send_time = get_send_time(); send_time > runtime_.get_time()) {
        co_await changed_.wait_for_notification(send_time);
        continue;
      }
      etcd::TransactionBatch batch(key_prefix_);
      PendingList batched;
      for (auto& pending : std::exchange(waiting_, {})) {
        (batch.try_add_transaction(pending->transaction) ? batched : waiting_).push_back(std::move(pending));
      }
      tasks_.spawn_task(send_batch(std::move(batch), std::move(batched)));
    }
  }

  Task<> send_batch(etcd::TransactionBatch batch, PendingList batched) {
    ++in_flight_count_;
    const bool is_write = etcd::has_writes(batched.front()->transaction);
    const auto response = co_await members_.send_request(batch.encode_request(), is_write, resend_timer_, [&batched] {
      return std::ranges::all_of(batched, [](const auto& pending) { return pending->is_abandoned; });
    });
    auto results = capture_failure([&] { return batch.decode_response(*response); });
    for (size_t index = 0; index < batched.size(); ++index) {
      batched[index]->result.set_value(results ? Result<TransactionResult>(std::move((*results)[index]))
                                               : results.get_error());
    }
    --in_flight_count_;
    changed_.notify_all();
  }

  Runtime& runtime_;
  etcd::MemberSet& members_;
  std::string key_prefix_;
  etcd::ResendTimer resend_timer_;
  PendingList waiting_;
  size_t in_flight_count_ = 0;
  Signal changed_;
  TaskScope tasks_;
};

}  // namespace

class EtcdStore::Implementation {
 public:
  Implementation(Runtime& runtime, HttpClient& http_client, const EtcdStoreOptions& options)
      : runtime_(runtime),
        members_(runtime, http_client, options.endpoints),
        reads_(runtime, members_, options.key_prefix),
        writes_(runtime, members_, options.key_prefix) {}

  Task<Result<TransactionResult>> execute_transaction(Transaction transaction, Duration timeout) {
    ++transaction_count_;
    const bool is_write = etcd::has_writes(transaction);
    const TimePoint start_time = runtime_.get_time();
    const TimePoint send_deadline = start_time + std::min(transaction.max_delay, timeout / 2);
    const auto pending = std::make_shared<PendingTransaction>(std::move(transaction), send_deadline,
                                                              Future<Result<TransactionResult>>(runtime_));
    const absl::Cleanup abandon_transaction = [&pending] { pending->is_abandoned = true; };
    (is_write ? writes_ : reads_).enqueue_transaction(pending);

    auto result = co_await pending->result.wait_until(start_time + timeout);
    last_latency_ = runtime_.get_time() - start_time;
    if (result && *result) co_return std::move(*result);
    ++failed_transaction_count_;
    if (result && result->get_error().code == ErrorCode::kDiskFull) {
      co_return Error{ErrorCode::kDiskFull,
                      "the coordination store is full (etcd alarm NOSPACE): " + result->get_error().message,
                      /*is_outcome_unknown=*/is_write};
    }
    // Whatever the cause, the caller's request is valid and may succeed later.
    co_return Error{ErrorCode::kNoQuorum,
                    result ? "the coordination store failed: " + result->get_error().message
                           : fmt::format("the coordination store did not answer within {:.1f} s ({})",
                                         convert_to_seconds(timeout), members_.describe_failures()),
                    /*is_outcome_unknown=*/is_write};
  }

  etcd::MemberSet& get_members() { return members_; }

  EtcdStatistics get_statistics() const {
    return {transaction_count_,
            failed_transaction_count_,
            members_.get_request_count(),
            members_.get_resend_count(),
            members_.get_raft_term(),
            members_.get_revision(),
            last_latency_};
  }

 private:
  Runtime& runtime_;
  uint64_t transaction_count_ = 0;
  uint64_t failed_transaction_count_ = 0;
  Duration last_latency_{};
  etcd::MemberSet members_;
  TransactionQueue reads_;
  TransactionQueue writes_;
};

EtcdStore::EtcdStore(Runtime& runtime, HttpClient& http_client, EtcdStoreOptions options)
    : implementation_(std::make_unique<Implementation>(runtime, http_client, options)) {}

EtcdStore::~EtcdStore() = default;

Task<Result<TransactionResult>> EtcdStore::execute_transaction(Transaction transaction, Duration timeout) {
  return implementation_->execute_transaction(std::move(transaction), timeout);
}

uint64_t EtcdStore::get_raft_term() const { return implementation_->get_members().get_verified_term(); }

bool EtcdStore::verify_members() { return implementation_->get_members().verify_members(); }

bool EtcdStore::verify_members_since(uint64_t earlier_term) {
  return implementation_->get_members().verify_members_since(earlier_term);
}

EtcdStatistics EtcdStore::get_statistics() const { return implementation_->get_statistics(); }

}  // namespace wintrail
