#include "bench/insert_load.h"

#include <boost/json/parse.hpp>
#include <map>
#include <queue>

namespace wintrail::bench {
namespace {

constexpr Duration kLiveGatewayTimeout = 15s;
constexpr Duration kMinConnectTime = 500ms;
// For each gateway. A sender's requests overlap whenever one takes longer than the batch interval.
constexpr size_t kMaxSpareConnectionCount = 8;
constexpr Duration kFirstBackoff = 20ms;
constexpr Duration kMaxBackoff = 1s;
constexpr Duration kInputPollInterval = 1ms;
// A generator that is behind schedule must still read its responses.
constexpr int64_t kMaxBusyNs = 500'000;
constexpr size_t kMinDeferredLineCount = 50;

bool is_refusal(const Attempt& attempt) {
  if (!attempt.response) return attempt.response.get_error().code == ErrorCode::kUnreachable;
  return attempt.response->status < 500 || attempt.response->body.find(R"("outcome":"refused")") != std::string::npos;
}

bool is_overload(const Attempt& attempt) {
  return attempt.has_status(503) && attempt.response->body.find(R"("code":"overloaded")") != std::string::npos;
}

class InsertLoad {
 public:
  InsertLoad(LoadContext context, const InsertOptions& options, const std::vector<SenderPlan>& plans,
             BatchSource& source, std::optional<Surge> storm)
      : context_(context),
        options_(options),
        source_(source),
        storm_(storm),
        random_(context.runtime.draw_random()),
        request_ended_(context.runtime),
        ledger_turn_(context.runtime, 1) {
    for (const SenderPlan& plan : plans) senders_.push_back({plan, context.gateways.make_sender_client()});
  }

  Task<> run_load() {
    co_await connect_senders();
    if (options_.is_closed_loop) {
      TaskGroup<Ok> loops(context_.runtime);
      for (Sender& sender : senders_) loops.spawn_task(run_closed_loop(sender));
      while (!loops.empty()) co_await loops.wait_for_result();
    } else {
      co_await run_open_loop();
      co_await request_ended_.wait_until(kNoDeadline, [this] { return pending_count_ == 0; });
    }
  }

 private:
  struct Sender {
    SenderPlan plan;
    std::unique_ptr<HttpClient> client;
    bool is_client_busy = false;
  };
  using DueSender = std::pair<int64_t, Sender*>;

  // Shippers stay connected, so a run should not begin with all their handshakes. Uses the time before the start.
  Task<> connect_senders() {
    const auto has_time = [this] { return Duration(context_.schedule.start_ns - get_now_ns()) >= kMinConnectTime; };
    std::map<size_t, size_t> sender_counts;
    for (Sender& sender : senders_) {
      if (!has_time()) co_return;
      co_await context_.gateways.open_connection(*sender.client, sender.plan.home_gateway, kMinConnectTime);
      ++sender_counts[sender.plan.home_gateway % context_.gateways.get_gateway_count()];
    }
    for (const auto& [gateway, sender_count] : sender_counts) {
      if (!has_time()) co_return;
      co_await context_.gateways.open_spare_connections(gateway, std::min(sender_count, kMaxSpareConnectionCount),
                                                        kMinConnectTime);
    }
  }

  int64_t get_time_ns(Duration since_start) const { return context_.schedule.start_ns + since_start.count(); }

  int64_t get_interval_ns(const Sender& sender, size_t line_count, int64_t time_ns) const {
    const Surge& burst = options_.burst;
    const bool is_in_burst =
        !storm_ && time_ns >= get_time_ns(burst.start) && time_ns < get_time_ns(burst.start + burst.duration);
    const double lines_per_second = sender.plan.lines_per_second * (is_in_burst ? burst.factor : 1);
    return static_cast<int64_t>(line_count / lines_per_second * kSecondNs);
  }

  Task<> run_open_loop() {
    const int64_t start_ns = get_time_ns(storm_ ? storm_->start : 0s);
    const int64_t end_ns = storm_ ? start_ns + storm_->duration.count() : INT64_MAX;
    std::priority_queue<DueSender, std::vector<DueSender>, std::greater<>> queue;
    for (Sender& sender : senders_) {
      const int64_t interval_ns = get_interval_ns(sender, sender.plan.batch_line_count, start_ns);
      // The phase decides whether a last batch fits into the run, so equal flags must give equal phases.
      queue.emplace(start_ns + Random(0, sender.plan.home_gateway).draw_below(interval_ns), &sender);
    }
    int64_t last_yield_ns = 0;
    while (!queue.empty() && queue.top().first < end_ns && co_await wait_until_due(context_, queue.top().first)) {
      const auto [due_ns, sender] = queue.top();
      queue.pop();
      if (get_now_ns() - last_yield_ns > kMaxBusyNs) {
        co_await sleep_for(context_.runtime, 0s);
        last_yield_ns = get_now_ns();
      }
      const size_t line_count = co_await start_batch(*sender, due_ns);
      if (line_count == 0) break;
      queue.emplace(due_ns + get_interval_ns(*sender, line_count, due_ns), sender);
    }
  }

  // Yields the line count of the batch, or zero at the end of the input.
  Task<size_t> start_batch(Sender& sender, int64_t due_ns) {
    const TimePoint deadline = get_retry_deadline(due_ns);
    const bool has_space = co_await request_ended_.wait_until(deadline, [this] {
      return pending_byte_count_ < options_.max_pending_bytes && pending_count_ < options_.max_pending_count;
    });
    if (!has_space || context_.runtime.get_time() >= deadline) {
      record_unacknowledged(sender.plan.batch_line_count, "the batch could not be sent within the retry period");
      co_return sender.plan.batch_line_count;
    }
    const int64_t interval_ns = get_interval_ns(sender, sender.plan.batch_line_count, due_ns);
    std::optional<Batch> batch = co_await wait_for_batch(sender, due_ns - interval_ns, due_ns);
    if (!batch) co_return 0;
    const size_t line_count = batch->get_line_count();
    scope_.spawn_task(deliver_batch(sender, std::move(*batch), due_ns));
    co_return line_count;
  }

  Task<Ok> run_closed_loop(Sender& sender) {
    int64_t previous_ns = context_.schedule.start_ns - (kSecondNs / 10);
    for (int64_t due_ns = context_.schedule.start_ns; co_await wait_until_due(context_, due_ns);
         due_ns = get_now_ns()) {
      std::optional<Batch> batch = co_await wait_for_batch(sender, std::exchange(previous_ns, due_ns), due_ns);
      if (!batch) break;
      co_await deliver_batch(sender, std::move(*batch), due_ns);
    }
    co_return Ok{};
  }

  Task<std::optional<Batch>> wait_for_batch(const Sender& sender, int64_t start_ns, int64_t end_ns) {
    const BatchRequest request{sender.plan.batch_line_count, start_ns, end_ns, sender.plan.service};
    std::optional<Batch> batch;
    while (!(batch = source_.take_batch(request))) {
      if (source_.is_exhausted()) context_.schedule.end_ns = std::min<int64_t>(context_.schedule.end_ns, get_now_ns());
      if (get_now_ns() >= context_.schedule.end_ns) break;
      co_await sleep_for(context_.runtime, kInputPollInterval);
    }
    co_return batch;
  }

  TimePoint get_retry_deadline(int64_t due_ns) const { return convert_to_time_point(due_ns) + options_.retry_period; }

  Task<> deliver_batch(Sender& sender, Batch batch, int64_t due_ns) {
    ++pending_count_;
    pending_byte_count_ += batch.body.size();
    const BatchId id = context_.ledger.record_sent(batch, get_now_ns());
    if (!storm_) context_.recorder.record_latency(Series::kGeneratorLag, due_ns, get_now_ns());
    NameValuePairs headers = {{"content-type", "application/x-ndjson"}};
    if (options_.sends_idempotency_keys) {
      headers.emplace_back("idempotency-key", fmt::format("{:016x}{:016x}", random_.draw_bits(), random_.draw_bits()));
    }
    const RequestTimeouts timeouts{options_.timeout,
                                   options_.always_retries_on_timeout ? options_.timeout : kLiveGatewayTimeout};
    size_t gateway = context_.gateways.select_gateway(sender.plan.home_gateway);
    Series series = storm_ ? Series::kStormInsert : Series::kInsert;
    bool is_refused = true;
    // Of the first attempt that may have stored lines.
    TimePoint start_time;
    for (Duration backoff = kFirstBackoff;; backoff = std::min(backoff * 2, kMaxBackoff)) {
      HttpRequest request{.method = "POST", .path = "/api/v1/insert", .headers = headers, .body = batch.body};
      if (is_refused) {
        start_time = context_.runtime.get_time();
      } else {
        const auto age = std::chrono::ceil<std::chrono::seconds>(context_.runtime.get_time() - start_time);
        request.headers.emplace_back("wintrail-retry-age", fmt::to_string(age.count()));
      }
      const bool is_home = gateway == sender.plan.home_gateway % context_.gateways.get_gateway_count();
      const bool uses_own_client = is_home && !std::exchange(sender.is_client_busy, true);
      HttpClient& client = uses_own_client ? *sender.client : context_.gateways.get_shared_client();
      const Attempt attempt = co_await context_.gateways.send_request(client, gateway, std::move(request), timeouts);
      if (uses_own_client) sender.is_client_busy = false;
      if (attempt.has_gateway_failed && !storm_) series = Series::kInsertGatewayFailed;
      if (attempt.has_status(200)) {
        co_await record_in_ledger(id, batch, attempt.end_ns);
        context_.recorder.record_latency(series, due_ns, attempt.end_ns);
        check_acknowledgement(batch, attempt);
        break;
      }
      is_refused = is_refused && is_refusal(attempt);
      if (attempt.has_status(503)) context_.recorder.record_problem(Counter::kRefusals, 1, attempt.describe_failure());
      const bool is_permanent = attempt.response && attempt.response->status < 500;
      if (is_permanent || context_.runtime.get_time() >= get_retry_deadline(due_ns)) {
        if (is_refused) context_.ledger.record_refused(batch);
        record_unacknowledged(batch.get_line_count(), attempt.describe_failure());
        break;
      }
      context_.recorder.add_count(Counter::kRetries);
      if (is_overload(attempt)) backoff = kMaxBackoff;
      co_await sleep_for(context_.runtime, Duration(random_.draw_below(backoff.count())));
      // Another gateway would send to the same shards, after a TLS handshake. Only one that is not ready is left.
      if (is_overload(attempt)) {
        gateway = context_.gateways.select_gateway(gateway);
        continue;
      }
      const size_t other_count = std::max<size_t>(context_.gateways.get_gateway_count(), 2) - 1;
      gateway = context_.gateways.select_gateway(gateway + 1 + random_.draw_below(other_count));
    }
    --pending_count_;
    pending_byte_count_ -= batch.body.size();
    request_ended_.notify_all();
  }

  // A second's acknowledgements arrive together. Counting their lines at once would delay the reading of the others,
  // and the next batches, by about 100 ms, so they take turns with the sockets and timers.
  Task<> record_in_ledger(BatchId id, const Batch& batch, int64_t acknowledged_ns) {
    if (batch.records.size() >= kMinDeferredLineCount) {
      context_.ledger.mark_acknowledged(id, acknowledged_ns);
      const Semaphore::Permit turn = co_await ledger_turn_.acquire_permit();
      co_await sleep_for(context_.runtime, 0s);
    }
    context_.ledger.record_acknowledged(id, batch, acknowledged_ns);
  }

  void check_acknowledgement(const Batch& batch, const Attempt& attempt) {
    Recorder& recorder = context_.recorder;
    recorder.record_acknowledgement(batch.get_line_count(), batch.body.size(), attempt.end_ns);
    if (batch.unchecked_line_count > 0) recorder.add_count(Counter::kUncheckedLines, batch.unchecked_line_count);
    try {
      const boost::json::value body = boost::json::parse(attempt.response->body);
      if (body.at("accepted") != batch.get_line_count()) throw std::runtime_error("wrong count");
      const auto deduplicated_count = body.at("deduplicated").to_number<uint64_t>();
      if (deduplicated_count > 0) recorder.add_count(Counter::kDeduplicatedLines, deduplicated_count);
    } catch (const std::exception& exception) {
      recorder.record_problem(Counter::kWrongAnswers, 1,
                              fmt::format("an insert of {} lines was answered with {:.300} ({})",
                                          batch.get_line_count(), attempt.response->body, exception.what()));
    }
  }

  void record_unacknowledged(size_t line_count, std::string_view reason) {
    const Counter counter = storm_ ? Counter::kUnacknowledgedStormLines : Counter::kUnacknowledgedLines;
    context_.recorder.record_problem(counter, line_count, reason);
  }

  LoadContext context_;
  const InsertOptions& options_;
  BatchSource& source_;
  std::optional<Surge> storm_;
  Random random_;
  std::vector<Sender> senders_;
  size_t pending_count_ = 0;
  uint64_t pending_byte_count_ = 0;
  Signal request_ended_;
  Semaphore ledger_turn_;
  TaskScope scope_;
};

}  // namespace

Task<> run_insert_load(LoadContext context, const InsertOptions& options, std::vector<SenderPlan> plans,
                       BatchSource& source, std::optional<Surge> storm) {
  InsertLoad load(context, options, plans, source, storm);
  co_await load.run_load();
}

}  // namespace wintrail::bench
