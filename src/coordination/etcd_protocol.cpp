#include "coordination/etcd_protocol.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/value.hpp>

namespace wintrail::etcd {
namespace {

// etcd's default --max-txn-ops. A nested transaction may have this many operations minus the count of its parent.
constexpr size_t kMaxOperationCount = 128;
constexpr size_t kFramingBytesPerOperation = 32;
constexpr size_t kMaxQuotedBodyBytes = 200;

// gRPC status codes.
constexpr uint64_t kInvalidArgument = 3;
constexpr uint64_t kPermissionDenied = 7;
constexpr uint64_t kUnauthenticated = 16;

[[noreturn]] void throw_wrong_type(std::string_view name) {
  throw_failure(ErrorCode::kCorrupt, "field '{}' of the etcd response has the wrong type", name);
}

std::string get_bytes(const boost::json::object& object, std::string_view name) {
  std::string bytes;
  if (!absl::Base64Unescape(get_text(object, name), &bytes)) throw_wrong_type(name);
  return bytes;
}

const boost::json::array& get_responses(const boost::json::object& response, size_t expected_count) {
  const boost::json::array& responses = get_array(response, "responses");
  if (responses.size() != expected_count) {
    throw_failure(ErrorCode::kCorrupt, "etcd answered {} operations, expected {}", responses.size(), expected_count);
  }
  return responses;
}

ErrorCode classify_error(uint64_t grpc_code, std::string_view message) {
  if (grpc_code == kInvalidArgument) return ErrorCode::kBadRequest;
  if (grpc_code == kPermissionDenied || grpc_code == kUnauthenticated) return ErrorCode::kUnauthorized;
  if (message.find("database space exceeded") != std::string_view::npos) return ErrorCode::kDiskFull;
  return ErrorCode::kNoQuorum;
}

bool are_overlapping(const KeyRange& left, const KeyRange& right) {
  const auto starts_inside = [](const KeyRange& inner, const KeyRange& outer) {
    return inner.begin == outer.begin || (outer.begin < inner.begin && inner.begin < outer.end);
  };
  return starts_inside(left, right) || starts_inside(right, left);
}

bool is_range_touched(const Transaction& transaction, const KeyRange& range) {
  const auto has_key = [&](const auto& operation) {
    return operation.key == range.begin || (range.begin < operation.key && operation.key < range.end);
  };
  const auto overlaps = [&](const KeyRange& other) { return are_overlapping(range, other); };
  return std::ranges::any_of(transaction.comparisons, has_key) || std::ranges::any_of(transaction.puts, has_key) ||
         std::ranges::any_of(transaction.deletions, overlaps) || std::ranges::any_of(transaction.reads, overlaps);
}

// etcd evaluates the comparisons of all nested transactions before it applies any of them, so two that depend on
// each other would not be serializable.
bool is_affected_by(const Transaction& transaction, const Transaction& writer) {
  return std::ranges::any_of(writer.puts,
                             [&](const KeyValue& put) { return is_range_touched(transaction, {put.key}); }) ||
         std::ranges::any_of(writer.deletions,
                             [&](const KeyRange& range) { return is_range_touched(transaction, range); });
}

size_t count_operations(const Transaction& transaction) {
  return transaction.comparisons.size() + transaction.puts.size() + transaction.deletions.size() +
         transaction.reads.size();
}

size_t estimate_bytes(const Transaction& transaction, size_t prefix_length) {
  size_t byte_count = count_operations(transaction) * (kFramingBytesPerOperation + (2 * prefix_length));
  for (const auto& [key, value] : transaction.comparisons) byte_count += key.size() + (value ? value->size() : 0);
  for (const auto& [key, value] : transaction.puts) byte_count += key.size() + value.size();
  for (const KeyRange& range : transaction.deletions) byte_count += range.begin.size() + range.end.size();
  for (const KeyRange& range : transaction.reads) byte_count += range.begin.size() + range.end.size();
  return byte_count;
}

}  // namespace

Task<Result<boost::json::object>> call_member(HttpClient& http_client, std::string endpoint, Call call,
                                              Duration timeout) {
  HttpRequest request{.method = "POST", .path = std::string(call.path), .body = std::move(call.body)};
  if (call.requires_leader) request.headers.emplace_back("grpc-metadata-hasleader", "true");
  const Result<HttpResponse> response = co_await http_client.send_request(endpoint, std::move(request), timeout);
  Result<boost::json::object> object = capture_failure([&] { return parse_response(*response); });
  if (!object) co_return make_error(object.get_error().code, "{}: {}", endpoint, object.get_error().message);
  co_return object;
}

bool is_permanent_error(const Error& error) {
  return error.code == ErrorCode::kBadRequest || error.code == ErrorCode::kUnauthorized ||
         error.code == ErrorCode::kDiskFull;
}

boost::json::object parse_response(const HttpResponse& response) {
  boost::json::error_code error;
  boost::json::value value = boost::json::parse(response.body, error);
  if (error || !value.is_object()) {
    throw_failure(ErrorCode::kNoQuorum, "HTTP status {} with a body that is not a JSON object: {}", response.status,
                  absl::CEscape(response.body.substr(0, kMaxQuotedBodyBytes)));
  }
  if (response.status != 200) {
    const std::string message = get_text(value.get_object(), "message");
    throw_failure(classify_error(get_integer(value.get_object(), "code"), message), "{} (HTTP status {})", message,
                  response.status);
  }
  return std::move(value.get_object());
}

uint64_t get_integer(const boost::json::object& object, std::string_view name) {
  const boost::json::value* value = object.if_contains(name);
  if (value == nullptr) return 0;
  if (value->is_int64()) return value->get_int64();
  uint64_t integer = 0;
  if (!absl::SimpleAtoi(get_text(object, name), &integer)) throw_wrong_type(name);
  return integer;
}

bool get_flag(const boost::json::object& object, std::string_view name) {
  const boost::json::value* value = object.if_contains(name);
  if (value != nullptr && !value->is_bool()) throw_wrong_type(name);
  return value != nullptr && value->get_bool();
}

std::string get_text(const boost::json::object& object, std::string_view name) {
  const boost::json::value* value = object.if_contains(name);
  if (value == nullptr) return {};
  if (!value->is_string()) throw_wrong_type(name);
  return {value->get_string().data(), value->get_string().size()};
}

const boost::json::object& get_object(const boost::json::object& object, std::string_view name) {
  const boost::json::value* value = object.if_contains(name);
  if (value == nullptr || !value->is_object()) throw_wrong_type(name);
  return value->get_object();
}

const boost::json::array& get_array(const boost::json::object& object, std::string_view name) {
  static const boost::json::array empty_array;
  const boost::json::value* value = object.if_contains(name);
  if (value != nullptr && !value->is_array()) throw_wrong_type(name);
  return value == nullptr ? empty_array : value->get_array();
}

const boost::json::object& require_object(const boost::json::value& value) {
  if (!value.is_object()) throw_failure(ErrorCode::kCorrupt, "an array element of the etcd response is not an object");
  return value.get_object();
}

Call make_quorum_probe() { return {kRangePath, R"({"key":"AA==","count_only":true})"}; }

Call make_commit_probe() { return {"/v3/kv/deleterange", R"({"key":"AQ==","range_end":"AQ=="})", true}; }

bool has_writes(const Transaction& transaction) { return !transaction.puts.empty() || !transaction.deletions.empty(); }

bool TransactionBatch::try_add_transaction(const Transaction& transaction) {
  const size_t operation_count = count_operations(transaction);
  const size_t max_operation_count = std::max(max_operation_count_, operation_count);
  const size_t byte_count = byte_count_ + estimate_bytes(transaction, key_prefix_.size());
  const size_t counted_operations =
      has_writes(transaction) ? transactions_.size() + 1 + max_operation_count : read_count_ + transaction.reads.size();
  const auto conflicts = [&](const Transaction* other) {
    return is_affected_by(transaction, *other) || is_affected_by(*other, transaction);
  };
  const size_t read_byte_count = read_byte_count_ + transaction.expected_read_bytes;
  if (!transactions_.empty() &&
      (counted_operations > kMaxOperationCount || std::max(byte_count, read_byte_count) > kMaxTransactionBytes ||
       std::ranges::any_of(transactions_, conflicts))) {
    return false;
  }
  transactions_.push_back(&transaction);
  byte_count_ = byte_count;
  read_byte_count_ = read_byte_count;
  read_count_ += transaction.reads.size();
  max_operation_count_ = max_operation_count;
  return true;
}

std::string TransactionBatch::encode_key(std::string_view key) const {
  return absl::Base64Escape(key_prefix_ + std::string(key));
}

std::string TransactionBatch::encode_range(const KeyRange& range) const {
  std::string fields = fmt::format(R"("key":"{}")", encode_key(range.begin));
  if (!range.end.empty()) fields += fmt::format(R"(,"range_end":"{}")", encode_key(range.end));
  return fields;
}

std::string TransactionBatch::encode_read(const KeyRange& range) const {
  return fmt::format(R"({{"request_range":{{{}{}}}}})", encode_range(range),
                     range.limit == 0 ? "" : fmt::format(R"(,"limit":{})", range.limit));
}

std::string TransactionBatch::encode_conditional_write(const Transaction& transaction) const {
  std::vector<std::string> comparisons;
  std::vector<std::string> writes;
  std::vector<std::string> reads;
  comparisons.reserve(transaction.comparisons.size());
  for (const auto& [key, value] : transaction.comparisons) {
    comparisons.push_back(
        value ? fmt::format(R"({{"key":"{}","target":3,"value":"{}"}})", encode_key(key), absl::Base64Escape(*value))
              : fmt::format(R"({{"key":"{}","target":1,"create_revision":0}})", encode_key(key)));
  }
  writes.reserve(transaction.deletions.size() + transaction.puts.size());
  for (const KeyRange& range : transaction.deletions) {
    writes.push_back(fmt::format(R"({{"request_delete_range":{{{}}}}})", encode_range(range)));
  }
  for (const auto& [key, value] : transaction.puts) {
    writes.push_back(
        fmt::format(R"({{"request_put":{{"key":"{}","value":"{}"}}}})", encode_key(key), absl::Base64Escape(value)));
  }
  reads.reserve(transaction.reads.size());
  for (const KeyRange& range : transaction.reads) reads.push_back(encode_read(range));
  return fmt::format(R"({{"compare":[{}],"success":[{}],"failure":[{}]}})", fmt::join(comparisons, ","),
                     fmt::join(writes, ","), fmt::join(reads, ","));
}

Call TransactionBatch::encode_request() const {
  std::vector<std::string> operations;
  for (const Transaction* transaction : transactions_) {
    if (has_writes(*transaction)) {
      std::string write = encode_conditional_write(*transaction);
      if (transactions_.size() == 1) return {kTransactionPath, std::move(write), true};
      operations.push_back(fmt::format(R"({{"request_txn":{}}})", write));
      continue;
    }
    // Not nested, because etcd logs any request that has a nested transaction.
    for (const KeyRange& range : transaction->reads) operations.push_back(encode_read(range));
  }
  // etcd's NOSPACE alarm refuses only a request with a put at its top level, in either branch. This one never runs.
  const bool has_puts = std::ranges::any_of(transactions_, [](const auto* nested) { return !nested->puts.empty(); });
  const std::string failure =
      has_puts ? fmt::format(R"(,"failure":[{{"request_put":{{"key":"{}"}}}}])", encode_key("unused")) : "";
  return {kTransactionPath, fmt::format(R"({{"success":[{}]{}}})", fmt::join(operations, ","), failure), true};
}

std::vector<KeyValue> TransactionBatch::decode_range(const boost::json::value& operation) const {
  std::vector<KeyValue> pairs;
  for (const boost::json::value& pair : get_array(get_object(require_object(operation), "response_range"), "kvs")) {
    const std::string key = get_bytes(require_object(pair), "key");
    if (!key.starts_with(key_prefix_)) {
      throw_failure(ErrorCode::kCorrupt, "etcd returned a key outside the prefix {}", key_prefix_);
    }
    pairs.push_back({key.substr(key_prefix_.size()), get_bytes(require_object(pair), "value")});
  }
  return pairs;
}

TransactionResult TransactionBatch::decode_conditional_write(const Transaction& transaction,
                                                             const boost::json::object& response) const {
  TransactionResult result{.is_applied = get_flag(response, "succeeded")};
  if (result.is_applied) return result;
  for (const auto& read : get_responses(response, transaction.reads.size())) result.reads.push_back(decode_range(read));
  return result;
}

std::vector<TransactionResult> TransactionBatch::decode_response(const boost::json::object& response) const {
  const bool is_write = has_writes(*transactions_.front());
  if (is_write && transactions_.size() == 1) return {decode_conditional_write(*transactions_.front(), response)};

  std::vector<TransactionResult> results;
  const auto* operation = get_responses(response, is_write ? transactions_.size() : read_count_).begin();
  for (const Transaction* transaction : transactions_) {
    if (is_write) {
      results.push_back(
          decode_conditional_write(*transaction, get_object(require_object(*operation++), "response_txn")));
      continue;
    }
    TransactionResult& result = results.emplace_back();
    while (result.reads.size() < transaction->reads.size()) result.reads.push_back(decode_range(*operation++));
  }
  return results;
}

Task<Result<TransactionResult>> execute_on_member(HttpClient& http_client, std::string endpoint, std::string key_prefix,
                                                  Transaction transaction, Duration timeout) {
  TransactionBatch batch(std::move(key_prefix));
  batch.try_add_transaction(transaction);
  const auto response = co_await call_member(http_client, std::move(endpoint), batch.encode_request(), timeout);
  co_return capture_failure([&] { return batch.decode_response(*response).front(); });
}

}  // namespace wintrail::etcd
