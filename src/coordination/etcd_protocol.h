// The requests and responses of etcd's HTTP/JSON gateway. Bytes travel as base64, and 64-bit integers as strings.
// A field that has its default value is absent from a response.
#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "coordination/key_value_store.h"
#include "http/http.h"

namespace wintrail::etcd {

inline constexpr std::string_view kTransactionPath = "/v3/kv/txn";
inline constexpr std::string_view kRangePath = "/v3/kv/range";
inline constexpr std::string_view kStatusPath = "/v3/maintenance/status";

// A member that starts without a quorum to check its disk first raises its raft term by at least this much.
inline constexpr uint64_t kMinTermIncrement = 64;

struct Call {
  std::string_view path;  // A constant.
  std::string body = "{}";
  // A member that knows no leader refuses at once, instead of waiting for one.
  bool requires_leader = false;
};

// Yields the response object. Errors that another attempt cannot cure are kBadRequest, kUnauthorized and kDiskFull.
Task<Result<boost::json::object>> call_member(HttpClient& http_client, std::string endpoint, Call call,
                                              Duration timeout);
bool is_permanent_error(const Error& error);

// The functions that read a response throw Failure(kCorrupt) if a field has the wrong type.
boost::json::object parse_response(const HttpResponse& response);
uint64_t get_integer(const boost::json::object& object, std::string_view name);
bool get_flag(const boost::json::object& object, std::string_view name);
std::string get_text(const boost::json::object& object, std::string_view name);
const boost::json::object& get_object(const boost::json::object& object, std::string_view name);
const boost::json::array& get_array(const boost::json::object& object, std::string_view name);
const boost::json::object& require_object(const boost::json::value& value);

// A linearizable read that returns no data: it succeeds only on a member that is part of a quorum.
Call make_quorum_probe();
// The deletion of an empty range: it succeeds only on a member that applies new entries, even under an alarm. A member
// whose log has diverged from the leader's still serves reads, and still counts towards their quorum.
Call make_commit_probe();

bool has_writes(const Transaction& transaction);

// Transactions that share one request. Either all of them have writes, or none has. They must outlive the batch.
class TransactionBatch {
 public:
  explicit TransactionBatch(std::string key_prefix) : key_prefix_(std::move(key_prefix)) {}

  // Returns false if the transaction would exceed one of etcd's limits or make the response too large, or if it or a
  // member of the batch writes a key that the other touches. An empty batch takes any transaction.
  bool try_add_transaction(const Transaction& transaction);
  Call encode_request() const;
  // One result for each transaction, in order.
  std::vector<TransactionResult> decode_response(const boost::json::object& response) const;

 private:
  std::string encode_key(std::string_view key) const;
  std::string encode_range(const KeyRange& range) const;
  std::string encode_read(const KeyRange& range) const;
  std::string encode_conditional_write(const Transaction& transaction) const;
  std::vector<KeyValue> decode_range(const boost::json::value& operation) const;
  TransactionResult decode_conditional_write(const Transaction& transaction, const boost::json::object& response) const;

  std::string key_prefix_;
  std::vector<const Transaction*> transactions_;
  size_t byte_count_ = 0;
  size_t read_byte_count_ = 0;
  size_t read_count_ = 0;
  size_t max_operation_count_ = 0;
};

// Sends `transaction` once, to one member.
Task<Result<TransactionResult>> execute_on_member(HttpClient& http_client, std::string endpoint, std::string key_prefix,
                                                  Transaction transaction, Duration timeout);

}  // namespace wintrail::etcd
