#include "query/gateway/running_query.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include "common/json_text.h"
#include "common/units.h"
#include "query/logql/lexer.h"

namespace wintrail {
namespace {

constexpr size_t kMaxLoggedQueryBytes = 1000;

// People search for leaked secrets and personal data, which must not be copied into this node's log.
std::string redact_query(std::string query) {
  std::string redacted;
  const Status status = capture_failure([&] {
    bool follows_service_label = false;
    bool is_service_value = false;
    for (logql::Lexer lexer(query); lexer.peek_token().kind != logql::Token::Kind::kEnd;) {
      const bool is_match_operator = lexer.is_next("=") || lexer.is_next("=~");
      const size_t token_end_offset = lexer.get_token_end_offset();
      const logql::Token token = lexer.take_token();
      if (token.kind != logql::Token::Kind::kString) {
        redacted += token.text;
      } else {
        redacted += is_service_value ? '"' + token.text + '"' : "?";
      }
      const std::string_view separator = lexer.get_source_since(token_end_offset);
      if (!separator.empty()) redacted += ' ';
      if (!std::ranges::all_of(separator, absl::ascii_isspace)) redacted += '?';  // A comment.
      is_service_value = follows_service_label && is_match_operator;
      follows_service_label =
          token.kind == logql::Token::Kind::kIdentifier && (token.text == "service" || token.text == "service_name");
    }
  });
  if (!status) redacted += '?';
  query.clear();
  append_json_string(query, std::string_view(redacted).substr(0, kMaxLoggedQueryBytes));
  return query;
}

}  // namespace

RunningQuery::RunningQuery(QueryContext& context, std::string tenant, std::string query)
    : context_(context), tenant_(std::move(tenant)), query_(std::move(query)) {
  ++context_.statistics.query_count;
  if (const uint32_t max_count = context_.options.max_concurrent_queries;
      ++context_.statistics.running_query_count > max_count) {
    outcome_ = make_error(ErrorCode::kOverloaded, "the node is running its limit of {} queries", max_count);
  }
}

RunningQuery::~RunningQuery() {
  QueryStatistics& statistics = context_.statistics;
  --statistics.running_query_count;
  const ErrorCode code = outcome_ && !*outcome_ ? outcome_->get_error().code : ErrorCode::kCancelled;
  if (!outcome_) {
    ++statistics.cancelled_query_count;
  } else if (!*outcome_) {
    const bool is_refusal = code == ErrorCode::kLimitExceeded || code == ErrorCode::kOverloaded;
    ++(is_refusal ? statistics.refused_query_count : statistics.failed_query_count);
  }
  if (get_elapsed_time() < context_.options.slow_query_time) return;
  ++statistics.slow_query_count;
  spdlog::warn("slow query: seconds={:.3f} outcome={} tenant={} scanned_lines={} scanned_bytes={} query={}",
               std::chrono::duration<double>(get_elapsed_time()).count(),
               outcome_ && *outcome_ ? "ok" : get_error_name(code), tenant_.empty() ? "default" : tenant_,
               statistics_.scanned_line_count, statistics_.scanned_byte_count, redact_query(std::move(query_)));
}

void RunningQuery::record_progress(Coverage& coverage) {
  statistics_ = coverage.statistics;
  coverage.elapsed_time = get_elapsed_time();
}

Duration RunningQuery::get_elapsed_time() const {
  return elapsed_time_ + (step_start_ ? context_.runtime.get_time() - *step_start_ : Duration());
}

}  // namespace wintrail
