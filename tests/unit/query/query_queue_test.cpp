#include "query/shard/query_queue.h"

#include <gmock/gmock.h>

#include "runtime/work_scheduler.h"
#include "support/simulated_runtime.h"

namespace wintrail {
namespace {

// One core, which the items that a WorkScheduler has started share by their weights.
class OneCoreRuntime : public SimulatedRuntime {
 public:
  OneCoreRuntime() { run_tick(); }

  WorkId submit_work(WorkTag tag, Callback work, Callback on_done) override {
    return scheduler_.add_item(tag, {std::move(work), std::move(on_done)});
  }
  bool cancel_work(WorkId work) override { return scheduler_.remove_item(work).has_value(); }
  // For work items.
  Duration spend_cpu_time(Duration cpu_time) { return running_.back().cpu_time = cpu_time; }
  void wait_for_storage(Duration duration) { running_.back().wake_time = SimulatedRuntime::get_time() + duration; }

 private:
  static constexpr Duration kTick = 100us;

  struct RunningWork {
    StartedWork started;
    Duration cpu_time{};
    Duration received_time{};
    TimePoint wake_time{};
    int get_weight() const { return get_cpu_weight(get_priority(started.tag.work_class)); }
  };

  void run_tick() {
    while (auto started = scheduler_.start_next_item()) running_.emplace_back(std::move(*started)).started.item.work();
    int total_weight = 0;
    const TimePoint now = SimulatedRuntime::get_time();
    for (const RunningWork& work : running_) total_weight += work.wake_time <= now ? work.get_weight() : 0;
    running_.remove_if([&](RunningWork& work) {
      if (work.wake_time > now) return false;
      work.received_time += kTick * work.get_weight() / total_weight;
      if (work.received_time < work.cpu_time) return false;
      scheduler_.finish_item(work.started.tag, work.cpu_time);
      work.started.item.on_done();
      return true;
    });
    SimulatedRuntime::schedule_timer(now + kTick, [this] { run_tick(); });
  }

  WorkScheduler scheduler_{1};
  std::list<RunningWork> running_;
};

class QueryQueueTest : public testing::Test {
 protected:
  struct QueryKind {
    std::function<std::string()> make_query;
    std::vector<Duration> answer_times;
    std::vector<Duration> refusal_times;
    bool is_host_busy = false;
  };

  static constexpr Duration kTimeLimit = 30s;

  ShardQueryRequest make_request(const QueryKind& kind, const std::string& tenant) {
    return {.log_scan = LogScan{.query = kind.make_query()},
            .rank = draw_query_rank(runtime, 1, kind.is_host_busy),
            .tenant = tenant};
  }
  Task<> run_query(Duration cost, QueryKind& kind, std::string tenant) {
    const TimePoint start = runtime.get_time();
    QueryQueue::Entry entry(queue, make_request(kind, tenant), start + kTimeLimit, progress_counts.emplace_back(),
                            /*is_remote=*/false);
    while (entry.get_cpu_time() < cost) {
      const Duration remaining = cost - entry.get_cpu_time();
      const Status status = co_await entry.run_slice(
          [this, remaining](Duration length) { return runtime.spend_cpu_time(std::min(length, remaining)); });
      if (status) continue;
      EXPECT_EQ(status.get_error().code, ErrorCode::kOverloaded);
      co_return kind.refusal_times.push_back(runtime.get_time() - start);
    }
    entry.record_answer();
    kind.answer_times.push_back(runtime.get_time() - start);
  }
  void start_queries(int query_count, Duration cost, QueryKind& kind, const std::string& tenant = "") {
    for (int index = 0; index < query_count; ++index) scope.spawn_task(run_query(cost, kind, tenant));
  }
  // As in ShardServer, each round trip doubles the requests in flight.
  Task<> run_remote_query(uint64_t request_count, QueryKind& kind, Duration round_trip_time = 100ms) {
    const TimePoint start = runtime.get_time();
    QueryQueue::Entry entry(queue, make_request(kind, ""), start + kTimeLimit, progress_counts.emplace_back(),
                            /*is_remote=*/true);
    TaskGroup<Status> slices(runtime);
    for (uint64_t started_count = 0, finished_count = 0; finished_count < request_count; ++finished_count) {
      const uint64_t running_count = std::min(finished_count + 1, QueryQueue::kMaxRemoteSliceCount);
      for (; started_count < std::min(finished_count + running_count, request_count); ++started_count) {
        slices.spawn_task(entry.run_slice([this, round_trip_time](Duration) {
          runtime.wait_for_storage(round_trip_time);
          return runtime.spend_cpu_time(500us);
        }));
      }
      const std::optional<Status> status = co_await slices.wait_for_result(start + kTimeLimit);
      if (!status) ++timeout_count;
      if (status && !*status) kind.refusal_times.push_back(runtime.get_time() - start);
      if (!status || !*status) co_return;
    }
    entry.record_answer();
    kind.answer_times.push_back(runtime.get_time() - start);
  }

  OneCoreRuntime runtime;
  QueryQueue queue{runtime};
  std::deque<uint64_t> progress_counts;
  size_t shape_count = 0;
  size_t timeout_count = 0;
  // By default no shape repeats, so that nothing can be predicted.
  QueryKind cheap{[this] { return std::string(++shape_count, 'a'); }};
  QueryKind expensive = cheap;
  TaskScope scope;
};

TEST_F(QueryQueueTest, ABurstOfScansWaitsItsTurnAndReportsProgress) {
  start_queries(12, 2s, expensive);
  runtime.run_for(3s);
  const std::deque<uint64_t> earlier_counts = progress_counts;
  start_queries(1, 100ms, cheap);
  runtime.run_for(1500ms);
  EXPECT_THAT(cheap.answer_times, testing::ElementsAre(testing::Lt(500ms)));
  for (size_t index = 0; index < earlier_counts.size(); ++index)
    EXPECT_GT(progress_counts[index], earlier_counts[index]);
  runtime.run_for(30s);
  ASSERT_EQ(expensive.answer_times.size(), 12);
  EXPECT_LT(expensive.answer_times.front(), 8s);
}

TEST_F(QueryQueueTest, ASlightOverloadStarvesNoScan) {
  expensive.make_query = [] { return "{}"; };
  for (int tenth = 0; tenth < 200; ++tenth) {
    start_queries(1, 110ms, expensive);
    runtime.run_for(100ms);
  }
  runtime.run_for(10s);
  ASSERT_EQ(expensive.answer_times.size(), 200);
  EXPECT_LT(std::ranges::max(expensive.answer_times), 8s);
}

TEST_F(QueryQueueTest, AFloodAtTenTimesTheCapacityFailsNoCheapQueryAndSomeOfItFinishes) {
  for (int tenth = 0; tenth < 600; ++tenth) {
    start_queries(5, 200ms, expensive);
    start_queries(2, 3ms, cheap);
    runtime.run_for(100ms);
    ASSERT_LT(scope.get_task_count(), 2 * QueryQueue::kMaxParkedQueryCount);
  }
  EXPECT_EQ(cheap.answer_times.size(), 1200);
  EXPECT_LT(std::ranges::max(cheap.answer_times), 100ms);
  EXPECT_THAT(expensive.answer_times, testing::Not(testing::IsEmpty()));
  EXPECT_LT(std::ranges::max(expensive.refusal_times), 30s);
  scope.cancel_tasks();
  EXPECT_EQ(queue.get_parked_query_count(), 0);
}

TEST_F(QueryQueueTest, AFloodOfOneShapeDelaysNoQueryOfACheapShapeHoweverLargeItIs) {
  expensive.make_query = [&] { return fmt::format(R"({{a="\"{0:x}"}} |~ `{0:x}` | b > {0})", runtime.draw_random()); };
  cheap.make_query = [] { return R"({a="b"})"; };
  for (int tenth = 0; tenth < 200; ++tenth) {
    start_queries(20, 500ms, expensive);
    start_queries(1, tenth % 20 == 10 ? 40ms : 10ms, cheap);
    runtime.run_for(100ms);
  }
  runtime.run_for(1s);
  EXPECT_EQ(cheap.answer_times.size(), 200);
  EXPECT_LT(std::ranges::max(cheap.answer_times), 500ms);
  EXPECT_THAT(expensive.answer_times, testing::Not(testing::IsEmpty()));
}

TEST_F(QueryQueueTest, AFloodOfCheapQueriesKeepsItsGoodputAndIsRefusedInTime) {
  cheap.make_query = [] { return "{}"; };
  for (int hundredth = 0; hundredth < 1000; ++hundredth) {
    start_queries(10, 10ms, cheap);
    runtime.run_for(10ms);
  }
  EXPECT_GT(cheap.answer_times.size(), 900);
  EXPECT_LE(std::ranges::max(cheap.refusal_times), QueryQueue::kMaxStartDelay);
}

// As when inserts leave the queries a fraction of a core for some seconds.
TEST_F(QueryQueueTest, ASlightOverloadFailsAndStarvesNoCheapQuery) {
  cheap.make_query = [] { return "{}"; };
  for (int tenth = 0; tenth < 100; ++tenth) {
    start_queries(11, 10ms, cheap);
    runtime.run_for(100ms);
  }
  runtime.run_for(2s);
  ASSERT_EQ(cheap.answer_times.size(), 1100);
  EXPECT_LT(std::ranges::max(cheap.answer_times), 2s);
}

TEST_F(QueryQueueTest, AFloodOfCheapQueriesFailsNoWaitingScan) {
  cheap.make_query = [] { return "{}"; };
  expensive.make_query = [] { return R"({a="b"})"; };
  for (int hundredth = 0; hundredth < 1000; ++hundredth) {
    start_queries(10, 10ms, cheap);
    start_queries(hundredth == 200 ? 20 : 0, 200ms, expensive, "other");
    runtime.run_for(10ms);
  }
  runtime.run_for(10s);
  EXPECT_EQ(expensive.answer_times.size(), 20);
}

TEST_F(QueryQueueTest, ABusyHostsFloodOfEquallyCheapQueriesFailsNoOtherHost) {
  cheap.make_query = expensive.make_query = [] { return "{}"; };
  expensive.is_host_busy = true;
  for (int step = 0; step < 300; ++step) {
    start_queries(30, 1ms, expensive);
    start_queries(1, 1ms, cheap);
    runtime.run_for(10ms);
  }
  EXPECT_FALSE(expensive.refusal_times.empty());
  EXPECT_EQ(cheap.answer_times.size(), 300);
}

TEST_F(QueryQueueTest, OneTenantsScansCannotStarveAnotherTenant) {
  cheap.make_query = expensive.make_query = [] { return "{}"; };
  start_queries(200, 1s, expensive, "storm");
  runtime.run_for(1s);
  start_queries(2, 1s, cheap, "other");
  runtime.run_for(7s);
  EXPECT_EQ(cheap.answer_times.size(), 2);
}

TEST_F(QueryQueueTest, AFloodOfRemoteQueriesIsRefusedBeforeItsTimeLimitAndSomeOfItFinishes) {
  expensive.make_query = [] { return "{}"; };
  cheap.make_query = [] { return R"({a="b"})"; };
  for (int fifth = 0; fifth < 300; ++fifth) {
    for (int index = 0; index < 5; ++index) scope.spawn_task(run_remote_query(500, expensive));
    scope.spawn_task(run_remote_query(3, cheap));
    runtime.run_for(200ms);
  }
  // The 64 threads have had time for 75.
  EXPECT_GT(expensive.answer_times.size(), 20);
  EXPECT_LT(scope.get_task_count(), 2 * QueryQueue::kMaxParkedQueryCount);
  runtime.run_for(kTimeLimit);
  EXPECT_EQ(timeout_count, 0);
  ASSERT_EQ(cheap.answer_times.size(), 300);
  EXPECT_LT(std::ranges::max(cheap.answer_times), 2s);
}

TEST_F(QueryQueueTest, ParkedRemoteQueriesRefuseNoLocalQuery) {
  QueryKind remote = cheap;
  for (int index = 0; index < 400; ++index) scope.spawn_task(run_remote_query(1, remote, kTimeLimit));
  runtime.run_for(3s);
  EXPECT_EQ(queue.get_parked_query_count(), QueryQueue::kMaxParkedQueryCount);
  start_queries(12, 1s, expensive);
  runtime.run_for(15s);
  EXPECT_EQ(expensive.answer_times.size(), 12);
}

TEST_F(QueryQueueTest, AParkedRequestIsRefusedEvenIfItsSliceRunsAtTheTimeLimit) {
  for (int index = 0; index < 64; ++index) scope.spawn_task(run_remote_query(1, cheap, 20s));
  runtime.run_for(1s);
  scope.spawn_task(run_remote_query(1, expensive, 20s));
  runtime.run_for(41s);
  EXPECT_THAT(expensive.refusal_times, testing::ElementsAre(testing::Lt(kTimeLimit)));
}

TEST_F(QueryQueueTest, ASliceThatWaitsBehindItsOwnRequestDoesNotParkIt) {
  for (int index = 0; index < 62; ++index) scope.spawn_task(run_remote_query(1, cheap, 20s));
  runtime.run_for(1s);
  scope.spawn_task(run_remote_query(300, expensive));
  runtime.run_for(12s);
  EXPECT_EQ(queue.get_parked_query_count(), 0);
  runtime.run_for(4s);
  EXPECT_EQ(expensive.answer_times.size(), 1);
}

}  // namespace
}  // namespace wintrail
