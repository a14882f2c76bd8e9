// Any response body, as the answer to each shape of request, and as a coordinator's marker.
#include <boost/json/value.hpp>

#include "coordination/etcd_protocol.h"
#include "coordination/member_disk.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace wintrail;
  const std::string bytes(reinterpret_cast<const char*>(data), size);
  static const std::vector<std::vector<Transaction>> requests = {
      {{.puts = {{"a", "1"}}, .reads = {{"a"}}}},
      {{.puts = {{"a", "1"}}, .reads = {{"a"}}}, {.puts = {{"b", "1"}}}},
      {{.comparisons = {{"a", "1"}}, .reads = {{"b"}}}},
  };
  for (const std::vector<Transaction>& transactions : requests) {
    etcd::TransactionBatch batch("/");
    for (const Transaction& transaction : transactions) batch.try_add_transaction(transaction);
    const auto results = capture_failure([&] { return batch.decode_response(etcd::parse_response({.body = bytes})); });
    WINTRAIL_CHECK(!results || results->size() == transactions.size(), "a transaction has no result");
  }
  WINTRAIL_CHECK(!capture_failure([&] { etcd::parse_response({.status = 503, .body = bytes}); }),
                 "an error was accepted");
  static_cast<void>(capture_failure([&] { return decode_marker(bytes); }));
  return 0;
}
