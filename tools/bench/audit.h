// Verifies that each acknowledged line is stored exactly once: exact counts for every service and minute, and the exact
// content of a sample.
#pragma once

#include "bench/checked_query.h"
#include "bench/load_context.h"

namespace wintrail::bench {

class Auditor {
 public:
  // `selector` must match all of the ledger's services.
  Auditor(LoadContext context, std::string selector) : context_(context), selector_(std::move(selector)) {}

  // Audits each minute shortly after it ends, for runs that outlast the retention. Runs until it is cancelled.
  Task<> audit_continuously();
  // Audits everything that has not expired, and records the totals of all audits.
  Task<> finish_audit();

 private:
  using QueryFactory = std::function<std::unique_ptr<CheckedQuery>()>;

  Task<> audit_counts(Bucket bucket);
  Task<Ok> audit_samples(std::vector<std::string>& lines);
  // Retries failed requests for a while. Yields std::nullopt if there is no answer.
  Task<std::optional<CheckResult>> run_audit_query(QueryFactory make_query);

  LoadContext context_;
  std::string selector_;
  // The highest counts over the audits of each bucket, so that a bucket that is audited twice counts once.
  std::map<Bucket, CheckResult> results_;
  size_t next_gateway_ = 0;
  // The last query stayed unanswered, so the remaining ones would only wait as long.
  bool has_given_up_ = false;
};

}  // namespace wintrail::bench
