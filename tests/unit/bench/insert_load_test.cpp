#include "bench/insert_load.h"

#include <gtest/gtest.h>

#include "bench/workload.h"
#include "runtime/event_loop.h"

namespace wintrail::bench {
namespace {

struct ReceivedInsert {
  std::string url;
  std::string key;
  std::string body;
};

// The URL names the behaviour: "healthy", "slow" (answers probes at once), "frozen", "dead" or "refusing".
class ScriptedClient final : public HttpClient {
 public:
  ScriptedClient(Runtime& runtime, std::vector<ReceivedInsert>& inserts) : runtime_(runtime), inserts_(inserts) {}

  Task<Result<HttpResponse>> send_request(std::string url, HttpRequest request, Duration timeout) override {
    const bool is_insert = request.method == "POST";
    if (is_insert) inserts_.push_back({url, std::string(*request.find_header("idempotency-key")), request.body});
    if (url == "dead") co_return make_error(ErrorCode::kUnreachable, "connection refused");
    if (url == "frozen") {
      co_await sleep_for(runtime_, timeout);
      co_return make_error(ErrorCode::kTimeout, "timeout");
    }
    if (is_insert && url == "refusing") co_return HttpResponse{.status = 503, .body = R"({"outcome":"refused"})"};
    if (is_insert && url == "slow") co_await sleep_for(runtime_, 600ms);
    co_return HttpResponse{.body = R"({"accepted":10,"deduplicated":0})"};
  }

 private:
  Runtime& runtime_;
  std::vector<ReceivedInsert>& inserts_;
};

class InsertLoadTest : public testing::Test {
 protected:
  // Sends `batch_count` batches of 10 lines, 10 ms apart, to `first_url`.
  Measurements run_load(std::string first_url, int batch_count) {
    EventLoop loop;
    GatewayPool gateways(loop, {.urls = {std::move(first_url), "healthy"}},
                         [&](size_t) { return std::make_unique<ScriptedClient>(loop, inserts_); });
    const Workload workload({.service_count = 1});
    LineGenerator generator(workload, 1);
    Ledger ledger;
    ledger.add_service(workload.get_services()[0].name);
    Recorder recorder;
    Schedule schedule{.start_ns = get_now_ns()};
    schedule.end_ns = schedule.start_ns + (batch_count * kSecondNs / 100);
    const InsertOptions options{.timeout = 300ms};
    loop.run_task(run_insert_load({loop, gateways, ledger, recorder, schedule}, options,
                                  {{.lines_per_second = 1000, .batch_line_count = 10}}, generator, std::nullopt));
    return recorder.access_measurements([](const Measurements& measurements) { return measurements; });
  }

  std::vector<ReceivedInsert> inserts_;
};

TEST_F(InsertLoadTest, KeepsSendingAndWaitingWhileALiveGatewayIsSlow) {
  const Measurements run = run_load("slow", 20);
  EXPECT_EQ(run.get_counter(Counter::kAcknowledgedLines), 200);
  EXPECT_EQ(run.get_counter(Counter::kRetries), 0);
  EXPECT_EQ(run.get_latencies({Series::kInsert}).get_count(), 20);
  EXPECT_GE(run.get_latencies({Series::kInsert}).get_quantile_ms(0.01), 600);
}

TEST_F(InsertLoadTest, RetriesElsewhereWithTheSameKeyAndBody) {
  for (const std::string url : {"frozen", "dead", "refusing"}) {
    inserts_.clear();
    const Measurements run = run_load(url, 1);
    ASSERT_EQ(inserts_.size(), 2) << url;
    EXPECT_EQ(inserts_[1].url, "healthy");
    EXPECT_EQ(inserts_[1].key, inserts_[0].key);
    EXPECT_EQ(inserts_[1].body, inserts_[0].body);
    const Series expected = url == "refusing" ? Series::kInsert : Series::kInsertGatewayFailed;
    EXPECT_EQ(run.get_latencies({expected}).get_count(), 1) << url;
  }
}

}  // namespace
}  // namespace wintrail::bench
