#include "bench/audit.h"

namespace wintrail::bench {
namespace {

constexpr RequestTimeouts kAuditTimeouts{.liveness = 5s, .total = 60s};
constexpr int kMaxAttemptCount = 20;
constexpr Duration kRetryInterval = 1s;
// By then, the lines of a minute have been sent and acknowledged.
constexpr int64_t kAuditDelayNs = 5 * kSecondNs;
constexpr size_t kSampleConcurrency = 8;

}  // namespace

Task<> Auditor::audit_continuously() {
  for (Bucket bucket = get_bucket(context_.schedule.start_ns) - 1;; ++bucket) {
    co_await sleep_until(
        context_.runtime,
        convert_to_time_point(context_.ledger.make_range(bucket, bucket).get_end_ns() + kAuditDelayNs));
    co_await audit_counts(bucket);
  }
}

Task<> Auditor::finish_audit() {
  for (const Bucket bucket : context_.ledger.get_buckets()) {
    co_await audit_counts(bucket);
    if (has_given_up_) break;
  }
  Recorder& recorder = context_.recorder;
  for (const auto& [bucket, result] : results_) {
    recorder.add_count(Counter::kAuditedLines, result.required_line_count);
    recorder.add_count(Counter::kLostLines, result.missing_line_count);
    recorder.add_count(Counter::kDuplicatedLines, result.excess_line_count);
  }
  std::vector<std::string> lines = context_.ledger.get_sampled_lines(get_now_ns());
  TaskGroup<Ok> workers(context_.runtime);
  for (size_t index = 0; index < kSampleConcurrency; ++index) workers.spawn_task(audit_samples(lines));
  while (!workers.empty()) co_await workers.wait_for_result();
}

Task<> Auditor::audit_counts(Bucket bucket) {
  const std::optional<CheckResult> result =
      co_await run_audit_query([&] { return make_audit_query(context_.ledger, selector_, bucket, get_now_ns()); });
  if (!result) co_return;
  CheckResult& worst = results_[bucket];
  worst.required_line_count = std::max(worst.required_line_count, result->required_line_count);
  worst.missing_line_count = std::max(worst.missing_line_count, result->missing_line_count);
  worst.excess_line_count = std::max(worst.excess_line_count, result->excess_line_count);
}

Task<Ok> Auditor::audit_samples(std::vector<std::string>& lines) {
  while (!lines.empty() && !has_given_up_) {
    const std::string line = std::move(lines.back());
    lines.pop_back();
    if (co_await run_audit_query([&] { return make_content_query(context_.ledger, line); })) {
      context_.recorder.add_count(Counter::kAuditedSamples);
    }
  }
  co_return Ok{};
}

Task<std::optional<CheckResult>> Auditor::run_audit_query(QueryFactory make_query) {
  for (int attempt_count = 1;; ++attempt_count) {
    const std::unique_ptr<CheckedQuery> query = make_query();
    if (!query) co_return std::nullopt;
    const GatewayPool::Outcome outcome = co_await context_.gateways.fetch_with_failover(
        "/api/v1/query", query->get_parameters(), next_gateway_++, kAuditTimeouts);
    const Attempt& attempt = outcome.last_attempt;
    has_given_up_ = false;
    if (attempt.has_status(200)) {
      const CheckResult result = query->check_response(attempt.response->body);
      if (!result.is_correct()) context_.recorder.record_problem(Counter::kWrongAnswers, 1, "audit: " + result.problem);
      co_return result;
    }
    if (attempt_count == kMaxAttemptCount || (attempt.response && attempt.response->status < 500)) {
      context_.recorder.record_problem(Counter::kFailedAudits, 1, attempt.describe_failure());
      has_given_up_ = true;
      co_return std::nullopt;
    }
    co_await sleep_for(context_.runtime, kRetryInterval);
  }
}

}  // namespace wintrail::bench
