// wintrail-simulator: runs seeds in worker processes, so that a seed that crashes is reported like any other failure.
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cstring>

#include "simulation/seeded_run.h"

namespace wintrail {
namespace {

constexpr size_t kMaxJobCount = 256;
constexpr size_t kMaxEventKindCount = 256;
// Real time, after which a seed counts as an endless loop.
constexpr unsigned kSeedTimeoutSeconds = 120;

struct SimulatorOptions {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  uint64_t max_failure_count = 10;
  bool prints_trace = false;
  bool checks_replay = false;
  bool prints_coverage = false;
};

struct EventTotal {
  char name[64];
  uint64_t event_count;
  uint64_t seed_count;
};

// Shared between the processes.
struct Progress {
  struct Job {
    uint64_t seed;
    EventTotal totals[kMaxEventKindCount];
  };
  std::atomic<uint64_t> started_count;
  std::atomic<uint64_t> passed_count;
  std::atomic<uint64_t> failure_count;
  std::atomic<uint64_t> digest;
  Job jobs[kMaxJobCount];
};

void add_event_counts(Progress::Job& job, const EventCounts& counts) {
  for (const auto& [name, count] : counts) {
    EventTotal* total = job.totals;
    while (total->name[0] != '\0' && name != total->name) ++total;
    name.copy(total->name, sizeof total->name - 1);
    total->event_count += count;
    total->seed_count += count > 0 ? 1 : 0;
  }
}

void run_seeds(const SimulatorOptions& options, Progress& progress, Progress::Job& job) {
  while (progress.failure_count < options.max_failure_count) {
    const uint64_t index = progress.started_count++;
    if (index >= options.seed_count) return;
    job.seed = options.first_seed + index;
    alarm(kSeedTimeoutSeconds);
    SeedReport report = run_seed(job.seed, options.prints_trace);
    if (options.checks_replay && run_seed(job.seed).digest != report.digest) report.failure = "the replay differs\n";
    add_event_counts(job, report.event_counts);
    progress.digest += report.digest;
    ++(report.failure.empty() ? progress.passed_count : progress.failure_count);
    if (!report.failure.empty()) fmt::print("seed {} failed: {}", job.seed, report.failure);
    std::fflush(stdout);
  }
}

void run_jobs(const SimulatorOptions& options, Progress& progress) {
  std::map<pid_t, Progress::Job*> jobs;
  const auto start_job = [&](Progress::Job& job) {
    std::fflush(stdout);
    const pid_t process = fork();
    WINTRAIL_CHECK(process >= 0, "cannot start a worker process: {}", std::strerror(errno));
    if (process == 0) {
      run_seeds(options, progress, job);
      std::exit(0);
    }
    jobs[process] = &job;
  };
  for (size_t index = 0; index < options.job_count; ++index) start_job(progress.jobs[index]);
  for (int status = 0; !jobs.empty();) {
    const auto job = jobs.extract(wait(&status));
    if (!job || status == 0) continue;
    fmt::print("seed {} failed: its process ended with wait status {}\n", job.mapped()->seed, status);
    ++progress.failure_count;
    start_job(*job.mapped());
  }
}

void print_coverage(const Progress& progress) {
  std::map<std::string, std::pair<uint64_t, uint64_t>> totals;
  for (const Progress::Job& job : progress.jobs) {
    for (const EventTotal* total = job.totals; total->name[0] != '\0'; ++total) {
      totals[total->name].first += total->event_count;
      totals[total->name].second += total->seed_count;
    }
  }
  fmt::print("{:40} {:>12} {:>8}\n", "event", "count", "seeds");
  for (const auto& [name, total] : totals) fmt::print("{:40} {:12} {:8}\n", name, total.first, total.second);
}

int run_simulator(int argument_count, char** arguments) {
  SimulatorOptions options;
  CLI::App app("Runs the replication code under seeded faults, and checks every promise.");
  app.add_option("--seed", options.first_seed, "The first seed")->capture_default_str();
  app.add_option("--seeds", options.seed_count, "How many consecutive seeds to run")->capture_default_str();
  app.add_option("--jobs", options.job_count, "Worker processes")->check(CLI::Range(size_t{1}, kMaxJobCount));
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->capture_default_str();
  app.add_flag("--trace", options.prints_trace, "Print every fault, message, entry and client call");
  app.add_flag("--check-replay", options.checks_replay, "Run each seed twice, and require the same events");
  app.add_flag("--coverage", options.prints_coverage, "Print how often each fault and rare path occurred");
  CLI11_PARSE(app, argument_count, arguments);

  // A crash must not lose the end of the trace.
  if (options.prints_trace) std::setvbuf(stdout, nullptr, _IOLBF, 0);
  void* const memory = mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  WINTRAIL_CHECK(memory != MAP_FAILED, "cannot map shared memory: {}", std::strerror(errno));
  Progress& progress = *new (memory) Progress;
  run_jobs(options, progress);
  if (options.prints_coverage) print_coverage(progress);
  fmt::print("{} seeds passed, {} failed; digest {:016x}\n", progress.passed_count.load(),
             progress.failure_count.load(), progress.digest.load());
  return progress.failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace wintrail

int main(int argument_count, char** arguments) { return wintrail::run_simulator(argument_count, arguments); }
