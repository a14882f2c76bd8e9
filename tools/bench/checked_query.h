// Queries that know their own correct answers.
//
// A constructor reads the lower bounds from the ledger, so it must run before the request is sent. check_answer reads
// the upper bounds, so it must run after the response has arrived.
#pragma once

#include <boost/json/value.hpp>
#include <memory>
#include <string>

#include "bench/ledger.h"
#include "http/http.h"

namespace wintrail::bench {

struct CheckResult {
  // Acknowledged lines that the answer had to reflect.
  uint64_t required_line_count = 0;
  // Of those, the ones that it lacks: lost, or the answer is stale.
  uint64_t missing_line_count = 0;
  // Lines beyond what was sent: duplicated or altered.
  uint64_t excess_line_count = 0;
  // Describes the first discrepancy; empty if the answer is correct.
  std::string problem;

  bool is_correct() const { return problem.empty(); }
  void add_problem(std::string description) {
    if (problem.empty()) problem = std::move(description);
  }
};

class CheckedQuery {
 public:
  virtual ~CheckedQuery() = default;

  // The parameters of GET /api/v1/query.
  const NameValuePairs& get_parameters() const { return parameters_; }
  // Adds a matcher that every line passes, so that no cached result applies to the query.
  void add_unique_matcher(Random& random);
  // `body` is that of a response with status 200. A malformed one is a wrong answer.
  CheckResult check_response(std::string_view body) const;

 protected:
  virtual void check_answer(const boost::json::value& answer, CheckResult& result) const = 0;

  NameValuePairs parameters_;
};

// Returns `text` as a LogQL string literal.
std::string quote_string(std::string_view text);
// Returns a word that no line has.
std::string draw_absent_word(Random& random);
std::string make_service_selector(std::string_view service);
// Selects the lines of `service`, and makes labels of the values of their requests.
std::string make_request_pipeline(const Ledger& ledger, ServiceIndex service);

// Log queries.
std::unique_ptr<CheckedQuery> make_newest_lines_query(const Ledger& ledger, ServiceIndex service, LineFilter filter,
                                                      int64_t now_ns);
// Searches all services' last hour for the trace_id of the acknowledged `line`, or else for a hexadecimal id in its
// message. Returns null if it has neither. With `is_substring`, only the second applies, and it is typed as a
// substring.
std::unique_ptr<CheckedQuery> make_id_lookup_query(const Ledger& ledger, std::string_view line,
                                                   bool is_substring = false);
// Returns `lookup`, which is from make_id_lookup_query, with a random id. Its answer must be empty.
std::unique_ptr<CheckedQuery> make_absent_id_query(const CheckedQuery& lookup, Random& random);
// These two fetch the newest lines of its service up to the acknowledged `line`: those with a random phrase of its
// message, or those of its customer. They return null if it has none.
std::unique_ptr<CheckedQuery> make_phrase_lines_query(const Ledger& ledger, std::string_view line, Random& random);
std::unique_ptr<CheckedQuery> make_customer_lines_query(const Ledger& ledger, std::string_view line);
// Fetches the acknowledged `line` by service and timestamp, and compares every field.
std::unique_ptr<CheckedQuery> make_content_query(const Ledger& ledger, std::string_view line);

// Metric queries.
std::unique_ptr<CheckedQuery> make_level_counts_query(const Ledger& ledger, ServiceIndex service, int64_t now_ns);
// Counts kSearchTerms[term_index]. A second filter, which every line passes, makes the query one that was never seen.
std::unique_ptr<CheckedQuery> make_substring_count_query(const Ledger& ledger, ServiceIndex service, size_t term_index,
                                                         int64_t now_ns);
std::unique_ptr<CheckedQuery> make_top_errors_query(const Ledger& ledger, int64_t now_ns);
// The same for lines whose field `status` is 500 or more, in the last five minutes.
std::unique_ptr<CheckedQuery> make_top_statuses_query(const Ledger& ledger, int64_t now_ns);
// The same as make_substring_count_query for all services.
std::unique_ptr<CheckedQuery> make_full_scan_query(const Ledger& ledger, size_t term_index, int64_t now_ns);
// These three need generated lines, and the last two a service with requests.
std::unique_ptr<CheckedQuery> make_errors_by_host_query(const Ledger& ledger, ServiceIndex service, int64_t now_ns);
std::unique_ptr<CheckedQuery> make_status_by_route_query(const Ledger& ledger, ServiceIndex service, int64_t now_ns);
std::unique_ptr<CheckedQuery> make_percentile_query(const Ledger& ledger, ServiceIndex service, int64_t now_ns);
// Counts the lines of every service in `bucket`. `selector` must match all of the ledger's services.
std::unique_ptr<CheckedQuery> make_audit_query(const Ledger& ledger, std::string_view selector, Bucket bucket,
                                               int64_t now_ns);

}  // namespace wintrail::bench
