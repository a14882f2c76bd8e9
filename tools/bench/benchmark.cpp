#include "bench/benchmark.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <random>

#include "bench/audit.h"
#include "bench/replay.h"
#include "bench/storage_sampler.h"
#include "http/http_client.h"

namespace wintrail::bench {
namespace {

constexpr Duration kStartDelay = 300ms;
constexpr Duration kCpuSampleInterval = 500ms;
constexpr Duration kStorageSampleInterval = 5s;
// What one insert thread sends at about half of a core.
constexpr double kBytesPerThreadSecond = 100e6;
constexpr double kRequestsPerThreadSecond = 15'000;
// Beyond the senders' connections.
constexpr size_t kSpareFileCount = 256;
// Enough for a stall of several seconds. Later batches wait in the generator, and that time counts.
constexpr size_t kSharedConnectionsPerSender = 4;
constexpr size_t kMinSharedConnectionCount = 1024;

std::string draw_service_prefix() {
  constexpr std::string_view kLetters = "abcdefghijklmnopqrstuvwxyz";
  std::random_device random;
  std::string prefix(5, ' ');
  for (char& letter : prefix) letter = kLetters[random() % kLetters.size()];
  return prefix;
}

BenchmarkOptions complete_options(BenchmarkOptions options) {
  if (options.gateways.urls.empty() && !options.cluster_directory.empty()) {
    for (const ClusterProcess& process : read_cluster_processes(options.cluster_directory)) {
      if (process.role == "node") options.gateways.urls.push_back(process.url);
    }
  }
  if (options.gateways.urls.empty()) throw_failure(ErrorCode::kBadRequest, "no nodes: give --url or --cluster-dir");
  if (options.queries.timeout > kMaxQueryTimeout)
    throw_failure(ErrorCode::kBadRequest, "--query-timeout must be at most 10s");
  if (options.workload.service_prefix.empty()) options.workload.service_prefix = draw_service_prefix();
  options.senders = apply_client_defaults(options.senders);
  options.inserts.is_closed_loop |= options.senders.kind == ClientKind::kShipper;
  options.queries.queries_per_second /= options.workload.generator_count;
  if (options.workload.generator_index != 0) {
    options.storm_lines_per_second = 0;
    options.queries.full_scan_interval = 0s;
  }
  if (!options.input_paths.empty()) {
    if (options.senders.kind == ClientKind::kDirect || options.storm_lines_per_second > 0) {
      throw_failure(ErrorCode::kBadRequest, "--clients direct and --storm-rate need generated lines, not --input");
    }
    if (options.queries.weights.size() > kBasicWeights.size()) {
      throw_failure(ErrorCode::kBadRequest, "with --input, --query-mix takes only the first {} weights",
                    kBasicWeights.size());
    }
    options.ledger.has_distinct_lines = false;
    // Generators that replay may share services.
    options.ledger.knows_all_lines &= options.workload.generator_count == 1;
  }
  return options;
}

double get_own_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// Returns how many connections the senders may share beyond their own. The open file limit must hold that many in use
// and as many idle ones.
size_t get_shared_connection_count(size_t sender_count) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  if (sender_count + kSpareFileCount > limit.rlim_max) {
    throw_failure(ErrorCode::kBadRequest,
                  "{} senders exceed the open file limit of {}: divide them among processes with --generator-count",
                  sender_count, limit.rlim_max);
  }
  return std::min<size_t>(std::max(sender_count * kSharedConnectionsPerSender, kMinSharedConnectionCount),
                          (limit.rlim_max - sender_count - kSpareFileCount) / 2);
}

class Benchmark {
 public:
  explicit Benchmark(BenchmarkOptions options)
      : options_(complete_options(std::move(options))),
        tls_(options_.ca_file.empty() ? nullptr : make_client_tls_context({.ca_file = options_.ca_file})),
        workload_(options_.workload),
        ledger_(options_.ledger),
        cpu_sampler_({.cluster_directory = options_.cluster_directory}),
        gateways_(make_gateway_pool(loop_, options_.gateways.max_idle_connection_count)) {}

  Measurements run_benchmark() {
    const std::vector<SenderPlan> plans = plan_senders(options_.senders, workload_);
    shared_connection_count_ = get_shared_connection_count(plans.size());
    prepare_source(plans.front());
    loop_.run_task(check_access());
    schedule_.start_ns = options_.start_ns != 0 ? options_.start_ns : get_now_ns() + kStartDelay.count();
    if (schedule_.start_ns < get_now_ns() - kSecondNs) throw_failure(ErrorCode::kBadRequest, "--start-time has passed");
    schedule_.end_ns = schedule_.start_ns + options_.duration.count();
    for (const int signal_number : {SIGINT, SIGTERM}) loop_.set_signal_handler(signal_number, [this] { end_load(); });

    start_insert_threads(plans, std::nullopt);
    if (options_.storm_lines_per_second > 0) {
      start_insert_threads(plan_storm_senders(options_.storm_lines_per_second, workload_), options_.storm);
    }
    if (options_.queries.queries_per_second > 0) {
      start_thread(kMinSharedConnectionCount,
                   [this](LoadContext context) { return run_query_load(context, options_.queries); });
    }
    loop_.run_task(supervise_load());
    if (replay_) replay_->throw_if_failed();
    return recorder_.access_measurements([](Measurements& measurements) { return std::move(measurements); });
  }

 private:
  GatewayPool make_gateway_pool(EventLoop& loop, size_t max_idle_connection_count) const {
    GatewayOptions gateways = options_.gateways;
    gateways.max_idle_connection_count = max_idle_connection_count;
    return {loop, std::move(gateways),
            [&loop, tls = tls_, reuses = options_.gateways.reuses_connections](size_t idle_count) {
              return make_http_client(loop, {.tls = tls, .max_idle_connection_count = reuses ? idle_count : 0});
            }};
  }

  void prepare_source(const SenderPlan& plan) {
    if (options_.input_paths.empty()) {
      for (const Workload::Service& service : workload_.get_services()) ledger_.add_service(service.name);
      return;
    }
    ReplayOptions replay{.paths = options_.input_paths};
    if (options_.senders.batch_line_count == 0 && options_.senders.batch_byte_count > 0) {
      replay.max_byte_count = options_.senders.batch_byte_count;
    } else {
      replay.max_line_count = plan.batch_line_count;
    }
    replay_.emplace(ledger_, std::move(replay));
  }

  // Reports a wrong address or token at once, instead of after a run of retries.
  Task<> check_access() {
    const GatewayPool::Outcome outcome =
        co_await gateways_.fetch_with_failover("/api/v1/status", {}, 0, {.liveness = 2s, .total = 10s});
    const Attempt& attempt = outcome.last_attempt;
    if (attempt.response && !attempt.has_status(401)) co_return;
    throw_failure(attempt.response ? ErrorCode::kUnauthorized : ErrorCode::kUnreachable, "cannot use the cluster: {}",
                  attempt.describe_failure());
  }

  void end_load() {
    if (std::exchange(is_interrupted_, true)) std::_Exit(EXIT_FAILURE);
    spdlog::info("ending the load and auditing; interrupt again to exit at once");
    schedule_.end_ns = std::min<int64_t>(schedule_.end_ns, get_now_ns());
  }

  size_t choose_thread_count(const std::vector<SenderPlan>& plans) const {
    const double line_size = workload_.estimate_line_size();
    double demand = 0;
    for (const SenderPlan& plan : plans) {
      demand += plan.lines_per_second * line_size / kBytesPerThreadSecond;
      demand += plan.lines_per_second / plan.batch_line_count / kRequestsPerThreadSecond;
    }
    demand *= std::max(options_.inserts.burst.factor, 1.0);
    const size_t count = std::min<size_t>(demand + 1, std::thread::hardware_concurrency());
    return std::min(options_.thread_count > 0 ? options_.thread_count : count, plans.size());
  }

  void start_insert_threads(const std::vector<SenderPlan>& plans, std::optional<Surge> storm) {
    const size_t thread_count = choose_thread_count(plans);
    InsertOptions inserts = options_.inserts;
    inserts.max_pending_bytes /= thread_count;
    const size_t shared_count = (storm ? 2 * plans.size() : shared_connection_count_) / thread_count + 1;
    inserts.max_pending_count = std::max(shared_count, (plans.size() / thread_count) + 1);
    for (size_t thread = 0; thread < thread_count; ++thread) {
      std::vector<SenderPlan> share;
      for (size_t index = thread; index < plans.size(); index += thread_count) share.push_back(plans[index]);
      start_thread(shared_count,
                   [=, this](LoadContext context) { return send_inserts(context, inserts, share, storm); });
    }
  }

  Task<> send_inserts(LoadContext context, InsertOptions inserts, std::vector<SenderPlan> plans,
                      std::optional<Surge> storm) {
    LineGenerator generator(workload_, context.runtime.draw_random());
    BatchSource& source = replay_ ? static_cast<BatchSource&>(*replay_) : generator;
    co_await run_insert_load(context, inserts, std::move(plans), source, storm);
  }

  void start_thread(size_t max_idle_connection_count, std::function<Task<>(LoadContext)> make_task) {
    ++running_thread_count_;
    threads_.emplace_back([this, max_idle_connection_count, make_task = std::move(make_task)] {
      EventLoop loop;
      GatewayPool gateways = make_gateway_pool(loop, max_idle_connection_count);
      loop.run_task(make_task({loop, gateways, ledger_, recorder_, schedule_}));
      --running_thread_count_;
    });
  }

  Task<> supervise_load() {
    const std::string selector =
        replay_ ? "{}" : fmt::format(R"({{service=~"{}-.*"}})", options_.workload.service_prefix);
    Auditor auditor({loop_, gateways_, ledger_, recorder_, schedule_}, selector);
    TaskScope background;
    background.spawn_task(repeat_sample(kCpuSampleInterval, &Benchmark::sample_cpu));
    background.spawn_task(repeat_sample(kStorageSampleInterval, &Benchmark::sample_storage));
    if (options_.progress_interval > 0s) background.spawn_task(print_progress());
    if (options_.ledger.retention > 0s) background.spawn_task(auditor.audit_continuously());
    while (running_thread_count_ > 0) co_await sleep_for(loop_, 20ms);
    co_await sleep_for(loop_, options_.settle_time);
    background.cancel_tasks();
    recorder_.access_measurements([this](Measurements& measurements) {
      measurements.start_ns = schedule_.start_ns;
      measurements.load_end_ns = schedule_.end_ns;
      measurements.end_ns = get_now_ns();
      measurements.has_faults = options_.has_faults;
      measurements.generator_cpu_seconds = get_own_cpu_seconds();
    });
    co_await sample_cpu();
    co_await sample_storage();
    co_await auditor.finish_audit();
  }

  Task<> repeat_sample(Duration interval, Task<> (Benchmark::*take_sample)()) {
    for (TimePoint next = convert_to_time_point(schedule_.start_ns);;
         next = std::max(next + interval, loop_.get_time())) {
      co_await sleep_until(loop_, next);
      co_await (this->*take_sample)();
    }
  }

  Task<> sample_cpu() {
    if (options_.cluster_directory.empty()) co_return;
    const CpuSample sample = cpu_sampler_.take_sample();
    recorder_.access_measurements(
        [&](Measurements& measurements) { measurements.cpu_samples[cpu_sampler_name_].push_back(sample); });
  }

  Task<> sample_storage() {
    if (options_.workload.generator_index != 0) co_return;
    const std::optional<StorageSample> sample = co_await take_storage_sample(gateways_);
    if (!sample) co_return;
    recorder_.access_measurements([&](Measurements& measurements) { measurements.storage_samples.push_back(*sample); });
  }

  Task<> print_progress() {
    uint64_t previous_line_count = 0;
    for (Duration elapsed = options_.progress_interval;; elapsed += options_.progress_interval) {
      co_await sleep_until(loop_, convert_to_time_point(schedule_.start_ns) + elapsed);
      recorder_.access_measurements([&](const Measurements& run) {
        const uint64_t line_count = run.get_counter(Counter::kAcknowledgedLines);
        const uint64_t new_line_count = line_count - std::exchange(previous_line_count, line_count);
        spdlog::info(
            "{:.0f} s: {:.0f} lines/s; so far insert max {:.0f} ms, {} retries, {} answers, {} wrong, {} failed",
            convert_to_seconds(elapsed), new_line_count / convert_to_seconds(options_.progress_interval),
            run.get_latencies({Series::kInsert}).get_quantile_ms(1), run.get_counter(Counter::kRetries),
            run.get_counter(Counter::kCheckedAnswers), run.get_counter(Counter::kWrongAnswers),
            run.get_counter(Counter::kFailedQueries));
      });
    }
  }

  const BenchmarkOptions options_;
  const std::shared_ptr<const TlsContext> tls_;
  const Workload workload_;
  Ledger ledger_;
  Recorder recorder_;
  Schedule schedule_;
  std::optional<ReplaySource> replay_;
  CpuSampler cpu_sampler_;
  const std::string cpu_sampler_name_ = cpu_sampler_.get_name();
  EventLoop loop_;
  GatewayPool gateways_;
  size_t shared_connection_count_ = 0;
  bool is_interrupted_ = false;
  std::atomic<size_t> running_thread_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace

Measurements run_benchmark(BenchmarkOptions options) { return Benchmark(std::move(options)).run_benchmark(); }

}  // namespace wintrail::bench
