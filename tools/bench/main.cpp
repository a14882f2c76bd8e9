// wintrail-bench: see docs/benchmark.md.
#include <absl/strings/ascii.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "bench/clock.h"
#include "bench/commands.h"
#include "bench/files.h"
#include "common/timestamp.h"

// Read by jemalloc. The ledger is accessed at random, so huge pages save many TLB misses.
extern "C" const char* const malloc_conf = "thp:always";

namespace wintrail::bench {
namespace {

template <class Enum>
void add_choice_option(CLI::App& command, const std::string& name, Enum& value, const std::vector<std::string>& choices,
                       const std::string& help) {
  const auto apply_choice = [&value, choices](const std::string& choice) {
    value = static_cast<Enum>(std::ranges::find(choices, choice) - choices.begin());
  };
  command.add_option_function<std::string>(name, apply_choice, help)
      ->check(CLI::IsMember(choices))
      ->default_str(choices[static_cast<size_t>(value)]);
}

void add_time_option(CLI::App& command, const std::string& name, int64_t& start_ns, const std::string& help) {
  const auto apply_time = [name, &start_ns](const std::string& text) {
    const std::optional<int64_t> time_ns = parse_timestamp(text);
    if (!time_ns) throw CLI::ValidationError(name, "expected RFC 3339 or a Unix time, not " + text);
    start_ns = *time_ns;
  };
  command.add_option_function<std::string>(name, apply_time, help)->type_name("TIME");
}

void add_workload_options(CLI::App& command, WorkloadOptions& options) {
  add_choice_option(
      command, "--shape", options.shape,
      {"standard", "container", "nested", "stack-trace", "mixed", "request", "json", "logfmt", "incident"},
      "The kind of lines; incident also selects late lines and its own query mix");
  command.add_option("--services", options.service_count, "Number of services")->check(CLI::Range(1, 1'000'000));
  command.add_option("--service-prefix", options.service_prefix,
                     "Starts each service's name; by default `run` draws a new one, and `generate` uses svc");
  command.add_option("--zipf", options.zipf_exponent, "Exponent of the services' traffic")->check(CLI::Range(0.0, 3.0));
  command.add_option("--skew-fraction", options.skew_fraction, "Share of lines that are hours late or ahead")
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--late-fraction", options.late_fraction, "Share of lines that are minutes late")
      ->check(CLI::Range(0.0, 1.0));
  command.add_option("--schema-seed", options.schema_seed, "Selects the services and their log statements");
}

void apply_incident_defaults(const CLI::App& command, WorkloadOptions& options) {
  if (options.shape != LineShape::kIncident) return;
  if (command.count("--skew-fraction") == 0) options.skew_fraction = 0.01;
  if (command.count("--late-fraction") == 0) options.late_fraction = 0.02;
}

void apply_query_defaults(const CLI::App& command, BenchmarkOptions& options) {
  Duration& offset = options.ledger.window_offset;
  if (options.queries.are_queries_new && command.count("--window-offset") == 0) offset = 17'321ms;
  if (offset < 0s || offset >= 1min || offset % 1ms != 0s)
    throw_failure(ErrorCode::kBadRequest, "--window-offset must be whole milliseconds, from 0 to under a minute");
  if (!options.input_paths.empty()) options.workload.shape = LineShape::kStandard;
  if (options.workload.shape != LineShape::kIncident) return;
  apply_incident_defaults(command, options.workload);
  if (command.count("--query-mix") == 0)
    options.queries.weights.assign(kIncidentWeights.begin(), kIncidentWeights.end());
  if (command.count("--scan-interval") == 0) options.queries.full_scan_interval = 5s;
}

void add_report_options(CLI::App& command, ReportOptions& options) {
  command.add_option("--json", options.json_path, "Also write the report, with its timeline, to this file");
  command.add_flag("--enforce-limits", options.enforces_limits, "Exit with status 5 if a limit is missed");
}

void add_cluster_options(CLI::App& command, BenchmarkOptions& options) {
  command.add_option("--cluster-dir", options.cluster_directory, "A local cluster: supplies the URLs and the CPU time");
  command.add_option("--url", options.gateways.urls, "Node URLs, separated by commas")->delimiter(',');
  command.add_option("--ca-file", options.ca_file, "Certificate authority of https URLs")->envname("WINTRAIL_CA_FILE");
  command.add_option_function<std::string>(
      "--token-file",
      [&options](const std::string& path) {
        options.gateways.token = read_text_file(path);
        absl::StripAsciiWhitespace(&options.gateways.token);
      },
      "A token with the insert and query rights; default: $WINTRAIL_TOKEN");
  add_duration_option(command, "--retention", options.ledger.retention,
                      "The cluster's retention, if lines may expire during the run (at least 90s)");
}

void add_insert_options(CLI::App& command, BenchmarkOptions& options) {
  SenderOptions& senders = options.senders;
  command.add_option("--rate", senders.lines_per_second, "Lines per second of all generators")
      ->check(CLI::PositiveNumber);
  add_choice_option(command, "--clients", senders.kind, {"agents", "direct", "one-line", "large", "shipper"},
                    "4,000 agents; one sender per service; 60,000 one-line senders; 10 MB batches; one closed loop");
  command.add_option("--senders", senders.sender_count,
                     "Senders of all generators, instead of the default of --clients");
  add_duration_option(command, "--batch-interval", senders.batch_interval, "Time between a sender's batches");
  command.add_option("--batch-lines", senders.batch_line_count, "Lines per batch, instead of an interval");
  add_size_option(command, "--batch-size", senders.batch_byte_count, "Bytes per batch, instead of an interval");

  InsertOptions& inserts = options.inserts;
  command.add_flag("--closed-loop", inserts.is_closed_loop, "Ignore --rate: send each batch when the last is answered");
  add_duration_option(command, "--timeout", inserts.timeout, "How long to wait for a gateway that answers no probe");
  command.add_flag("--always-retry-on-timeout", inserts.always_retries_on_timeout,
                   "Leave a live gateway at --timeout too");
  command.add_flag("!--connection-per-request", options.gateways.reuses_connections,
                   "Close each connection after one request");
  add_duration_option(command, "--retry-period", inserts.retry_period, "How long after it was due a batch is given up");
  add_size_option(command, "--max-pending", inserts.max_pending_bytes, "Bytes of unanswered batches");
  command.add_flag("!--no-idempotency-key", inserts.sends_idempotency_keys, "Do not give each batch a fresh key");
}

void add_surge_options(CLI::App& command, const std::string& name, Surge& surge) {
  surge.start = 10s;
  surge.duration = 10s;
  add_duration_option(command, fmt::format("--{}-start", name), surge.start, "Time from the start of the run");
  add_duration_option(command, fmt::format("--{}-duration", name), surge.duration, "How long it lasts");
}

void add_schedule_options(CLI::App& command, BenchmarkOptions& options) {
  add_duration_option(command, "--duration", options.duration,
                      "How long requests fall due, unless the input ends first");
  add_duration_option(command, "--settle", options.settle_time, "How long server CPU counts after the last response");
  command.add_option("--burst-factor", options.inserts.burst.factor, "Multiplies --rate")->check(CLI::PositiveNumber);
  add_surge_options(command, "burst", options.inserts.burst);
  command.add_option("--storm-rate", options.storm_lines_per_second, "Lines per second of one additional service");
  add_surge_options(command, "storm", options.storm);
  command.add_option("--query-rate", options.queries.queries_per_second, "Queries per second of all generators");
  add_duration_option(command, "--query-delay", options.queries.delay,
                      "Time from the start of the run to the first query");
  add_duration_option(command, "--query-timeout", options.queries.timeout,
                      "When a query is given up and its connection closed; at most 10s");
  command
      .add_option("--query-mix", options.queries.weights,
                  "Weights of newest lines, newest errors, level counts, substring count, top errors, id lookup, "
                  "errors by host, status by route, customer lines, top statuses and percentile")
      ->delimiter(',')
      ->expected(1, kQuerySeries.size());
  add_duration_option(command, "--scan-interval", options.queries.full_scan_interval,
                      "Time between scans of all services; 0 for none");
  command.add_flag("--new-queries", options.queries.are_queries_new,
                   "Repeat no query, take terms and ids from the lines, and cut minutes with each window");
  add_duration_option(command, "--window-offset", options.ledger.window_offset,
                      "From a whole minute to the bounds of windows; default: 17321ms with --new-queries, else 0");
  command
      .add_option("--absent-id-fraction", options.queries.absent_id_fraction, "Share of id lookups that find nothing")
      ->check(CLI::Range(0.0, 1.0));
  command.add_flag("--faults", options.has_faults, "Machines will fail: judge requests to failed gateways separately");

  add_time_option(command, "--start-time", options.start_ns, "When all generators start; default: now");
  add_time_option(command, "--clock-start", options.clock_start_ns,
                  "Set the generator's clock, to continue stored lines; it also seeds the queries");
  command.add_option("--generator-index", options.workload.generator_index, "Of this process, from 0");
  command.add_option("--generator-count", options.workload.generator_count, "Processes that share the load");
  command.add_option("--threads", options.thread_count, "Insert threads; 0 derives them from the rate");
  add_duration_option(command, "--progress", options.progress_interval, "Time between progress lines; 0 prints none");
}

void register_run_command(CLI::App& parent) {
  const auto options = std::make_shared<BenchmarkOptions>();
  const auto report = std::make_shared<ReportOptions>();
  CLI::App& command = *parent.add_subcommand("run", "Load a cluster, check its answers and report");
  add_cluster_options(command, *options);
  options->workload.shape = LineShape::kIncident;
  add_workload_options(command, options->workload);
  command.add_option("--input", options->input_paths, "Replay these NDJSON files or pipes in parallel; - is stdin");
  command.add_flag("!--shared-services", options->ledger.knows_all_lines,
                   "The cluster holds other lines of the input's services, so duplicates cannot be detected");
  add_insert_options(command, *options);
  add_schedule_options(command, *options);
  add_report_options(command, *report);
  set_command_action(command, [&command, options, report] {
    apply_query_defaults(command, *options);
    if (options->clock_start_ns != 0) set_clock(options->clock_start_ns);
    options->queries.seed = options->clock_start_ns;
    const char* token = std::getenv("WINTRAIL_TOKEN");
    if (options->gateways.token.empty() && token != nullptr) options->gateways.token = token;
    return publish_report(run_benchmark(*options), *report);
  });
}

void register_merge_command(CLI::App& parent) {
  const auto merge = std::make_shared<MergeOptions>();
  const auto report = std::make_shared<ReportOptions>();
  CLI::App& command = *parent.add_subcommand("merge", "Combine the JSON reports of generators and CPU samplers");
  command.add_option("reports", merge->paths, "Files written with --json")->required();
  add_duration_option(command, "--from", merge->from, "Report latency, rate and CPU from this time after the start");
  add_duration_option(command, "--until", merge->until, "And until this time; 0 is the end of the load");
  add_report_options(command, *report);
  set_command_action(command, [merge, report] { return merge_reports(*merge, *report); });
}

void register_cpu_command(CLI::App& parent) {
  struct Options {
    CpuSamplerOptions sampler{.process_names = {"wintrail", "etcd"}};
    Duration duration = 24h;
    std::string json_path;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *parent.add_subcommand("cpu", "Sample the CPU time of this machine's servers until interrupted");
  command.add_option("--process-name", options->sampler.process_names, "Count every process with one of these names");
  command.add_option("--cluster-dir", options->sampler.cluster_directory, "Count this local cluster instead");
  add_duration_option(command, "--duration", options->duration, "When to stop");
  command.add_option("--json", options->json_path, "Output file, for `merge`")->required();
  set_command_action(command, [options] {
    if (!options->sampler.cluster_directory.empty()) options->sampler.process_names.clear();
    return sample_server_cpu(options->sampler, options->duration, options->json_path);
  });
}

void register_generate_command(CLI::App& parent) {
  const auto options = std::make_shared<GenerateOptions>();
  CLI::App& command = *parent.add_subcommand("generate", "Write generated NDJSON lines to standard output");
  add_workload_options(command, options->workload);
  command.add_option("--lines", options->line_count, "Number of lines");
  command.add_option("--rate", options->lines_per_second, "Lines per second of log time")->check(CLI::PositiveNumber);
  add_time_option(command, "--start-time", options->start_ns, "The first timestamp; by default the last one is now");
  command.add_option("--seed", options->seed, "Selects the values in the lines");
  set_command_action(command, [&command, options] {
    apply_incident_defaults(command, options->workload);
    return generate_lines(*options);
  });
}

ExitCode get_exit_code(ErrorCode code) {
  if (code == ErrorCode::kBadRequest) return ExitCode::kUsage;
  return code == ErrorCode::kUnauthorized ? ExitCode::kDenied : ExitCode::kUnavailable;
}

}  // namespace
}  // namespace wintrail::bench

int main(int argument_count, char** arguments) {
  using namespace wintrail;
  spdlog::set_default_logger(spdlog::stderr_logger_mt("bench"));
  spdlog::set_pattern("%T.%e %v");
  CLI::App program("An open-loop load generator for Wintrail that checks every answer", "wintrail-bench");
  program.require_subcommand(1);
  program.option_defaults()->always_capture_default();
  bench::register_run_command(program);
  bench::register_merge_command(program);
  bench::register_cpu_command(program);
  bench::register_generate_command(program);
  try {
    program.parse(argument_count, arguments);
    return 0;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? 0 : static_cast<int>(ExitCode::kUsage);
  } catch (const Failure& failure) {
    fmt::print(stderr, "wintrail-bench: {}\n", failure.what());
    return static_cast<int>(bench::get_exit_code(failure.get_error().code));
  }
}
