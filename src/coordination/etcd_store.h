// KeyValueStore on etcd's HTTP/JSON gateway.
//
// Concurrent transactions share one request as nested transactions; those without writes travel apart, so that they
// stay off the raft log. A request goes to the preferred member, which is the leader when it is known. If that member
// does not answer in time the request is also sent to one that is seen to work, and the first answer counts.
// For the event loop thread.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "coordination/key_value_store.h"
#include "http/http.h"
#include "runtime/runtime.h"

namespace wintrail {

inline constexpr std::string_view kDefaultKeyPrefix = "/wintrail/";

struct EtcdStoreOptions {
  // The members' client URLs: http://host:port or https://host:port. At least one.
  std::vector<std::string> endpoints;
  // Prepended to every key, so that clusters and other programs can share an etcd.
  std::string key_prefix{kDefaultKeyPrefix};
};

// The counts are totals since construction.
struct EtcdStatistics {
  uint64_t transaction_count = 0;
  uint64_t failed_transaction_count = 0;
  uint64_t request_count = 0;  // HTTP requests, resends included.
  uint64_t resend_count = 0;
  // Of the latest response.
  uint64_t raft_term = 0;
  uint64_t revision = 0;
  // Of the latest transaction that ended, even with an error.
  Duration last_latency{};
};

class EtcdStore : public KeyValueStore {
 public:
  EtcdStore(Runtime& runtime, HttpClient& http_client, EtcdStoreOptions options);
  ~EtcdStore() override;

  Task<Result<TransactionResult>> execute_transaction(Transaction transaction, Duration timeout) override;
  uint64_t get_raft_term() const override;
  bool verify_members() override;
  bool verify_members_since(uint64_t earlier_term) override;

  EtcdStatistics get_statistics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace wintrail
