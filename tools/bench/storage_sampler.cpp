#include "bench/storage_sampler.h"

#include <boost/json/parse.hpp>

namespace wintrail::bench {
namespace {

uint64_t get_number(const boost::json::value& object, std::string_view name) {
  const boost::json::value* value = object.as_object().if_contains(name);
  return value != nullptr ? value->to_number<uint64_t>() : 0;
}

std::optional<StorageSample> parse_status(std::string_view body) {
  try {
    const boost::json::value status = boost::json::parse(body);
    StorageSample sample{.time_ns = get_now_ns()};
    for (const boost::json::value& shard : status.at("shards").as_array()) {
      ++sample.shard_count;
      sample.part_count += get_number(shard, "part_count");
      sample.log_entry_count += get_number(shard, "log_position");
      sample.row_count += get_number(shard, "rows");
      sample.byte_count += get_number(shard, "bytes");
      for (const boost::json::value& replica : shard.at("replicas").as_array()) {
        sample.pending_part_count += get_number(replica, "pending_parts");
      }
    }
    return sample;
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

}  // namespace

Task<std::optional<StorageSample>> take_storage_sample(GatewayPool& gateways) {
  const GatewayPool::Outcome outcome =
      co_await gateways.fetch_with_failover("/api/v1/status", {}, 0, {.liveness = 1s, .total = 10s});
  const Attempt& attempt = outcome.last_attempt;
  co_return attempt.has_status(200) ? parse_status(attempt.response->body) : std::nullopt;
}

}  // namespace wintrail::bench
