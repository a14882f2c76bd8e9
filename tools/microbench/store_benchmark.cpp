// Appends to shard logs in a running etcd as nodes do, and reports the latency from the time each append was due.
// Measure etcd's CPU from outside, or kill its leader during a run to see the longest stall.
//
//   store_benchmark URL,URL,URL NODES SHARDS MAX_DELAY SECONDS POLL_SLOTS
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>

#include "common/units.h"
#include "coordination/etcd_store.h"
#include "http/http_client.h"
#include "runtime/periodic.h"

namespace wintrail {
namespace {

// One inserted part a second, and the merges.
constexpr Duration kAppendInterval = 920ms;
constexpr Duration kTimeout = 10s;
constexpr size_t kEntryBytes = 150;

struct Workload {
  EventLoop& loop;
  Duration max_delay;
  TimePoint end_time;
  int poll_slot_count;
  std::vector<Duration> latencies;
};

Task<> append_entries(Workload& workload, KeyValueStore& store, size_t shard) {
  EventLoop& loop = workload.loop;
  const std::string head_key = fmt::format("{}/head", shard);
  std::optional<std::string> head;
  TimePoint due_time = loop.get_time() + Duration(loop.draw_random() % kAppendInterval.count());
  for (uint64_t position = 1; due_time < workload.end_time; ++position, due_time += kAppendInterval) {
    co_await sleep_until(loop, due_time);
    const std::string new_head = fmt::format("{:016x}{:016x}", position, loop.draw_random());
    const TransactionResult result = *co_await store.execute_transaction(
        {.comparisons = {{head_key, head}},
         .puts = {{head_key, new_head},
                  {fmt::format("{}/log/{:016x}", shard, position), std::string(kEntryBytes, 'e')}},
         .reads = {{head_key}},
         .max_delay = workload.max_delay},
        kTimeout);
    WINTRAIL_CHECK(result.is_applied || result.reads[0].at(0).value == new_head, "shard {} lost its head", shard);
    head = new_head;
    workload.latencies.push_back(loop.get_time() - due_time);
  }
}

Task<> poll_heads(Workload& workload, KeyValueStore& store, size_t replica_count) {
  const Duration phase = draw_slot_phase(workload.loop, 1s, workload.poll_slot_count);
  while (true) {
    co_await sleep_until_next_multiple(workload.loop, 1s, phase);
    Transaction poll{.reads = {{"map"}}};
    for (size_t shard = 0; shard < replica_count; ++shard) poll.reads.push_back({fmt::format("{}/head", shard)});
    (co_await store.execute_transaction(std::move(poll), kTimeout)).throw_if_error();
  }
}

void run_benchmark(const std::vector<std::string>& arguments) {
  EventLoop loop;
  const size_t node_count = std::stoul(arguments[1]);
  const size_t shard_count = std::stoul(arguments[2]);
  Workload workload{loop, parse_duration(arguments[3]),
                    loop.get_time() + std::chrono::seconds(std::stoul(arguments[4])), std::stoi(arguments[5])};
  const EtcdStoreOptions options{absl::StrSplit(arguments[0], ','),
                                 fmt::format("/benchmark-{:x}/", loop.draw_random())};
  std::vector<std::unique_ptr<HttpClient>> clients;
  std::vector<std::unique_ptr<EtcdStore>> stores;
  TaskScope tasks;
  for (size_t node = 0; node < node_count; ++node) {
    stores.push_back(std::make_unique<EtcdStore>(loop, *clients.emplace_back(make_http_client(loop)), options));
    tasks.spawn_task(poll_heads(workload, *stores.back(), std::min<size_t>(3 * shard_count / node_count, 100)));
  }
  for (size_t shard = 0; shard < shard_count; ++shard) {
    tasks.spawn_task(append_entries(workload, *stores[shard % node_count], shard));
  }
  loop.run_task(sleep_until(loop, workload.end_time + 1s));

  EtcdStatistics total;
  for (const auto& store : stores) {
    total.request_count += store->get_statistics().request_count;
    total.resend_count += store->get_statistics().resend_count;
  }
  std::ranges::sort(workload.latencies);
  const auto get_quantile_ms = [&](double quantile) {
    return 1e3 * convert_to_seconds(workload.latencies.at(std::lround(quantile * (workload.latencies.size() - 1))));
  };
  fmt::print("appends {} requests {} resends {} p50 {:.1f} ms p99 {:.1f} ms max {:.1f} ms\n", workload.latencies.size(),
             total.request_count, total.resend_count, get_quantile_ms(0.5), get_quantile_ms(0.99), get_quantile_ms(1));
}

}  // namespace
}  // namespace wintrail

int main(int argument_count, char** arguments) {
  if (argument_count != 7) {
    fmt::print(stderr, "usage: store_benchmark URL,URL,URL NODES SHARDS MAX_DELAY SECONDS POLL_SLOTS\n");
    return 2;
  }
  wintrail::run_benchmark({arguments + 1, arguments + argument_count});
}
