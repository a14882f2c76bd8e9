#include "bench/checked_query.h"

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/parse.hpp>

#include "common/json_text.h"

namespace wintrail::bench {

CheckResult CheckedQuery::check_response(std::string_view body) const {
  CheckResult result;
  try {
    boost::json::monotonic_resource memory;
    boost::json::parse_options options;
    options.max_depth = 1024;
    const boost::json::value answer = boost::json::parse(body, &memory, options);
    if (!answer.at("positions").is_object()) result.add_problem("positions is not an object");
    check_answer(answer, result);
  } catch (const std::exception& exception) {
    result.add_problem(fmt::format("malformed answer ({}): {:.200}", exception.what(), body));
  }
  if (!result.is_correct()) result.problem = fmt::format("{}: {}", parameters_.front().second, result.problem);
  return result;
}

void CheckedQuery::add_unique_matcher(Random& random) {
  std::string& query = parameters_.front().second;
  const size_t start = query.find('{') + 1;
  query.insert(start, fmt::format(R"(level!="{}"{})", draw_absent_word(random), query[start] == '}' ? "" : ", "));
}

std::string draw_absent_word(Random& random) {
  std::string word = "q";
  while (word.size() < 10) word += static_cast<char>('g' + random.draw_below(20));
  return word;
}

std::string quote_string(std::string_view text) {
  std::string literal;
  append_json_string(literal, text);
  return literal;
}

std::string make_service_selector(std::string_view service) {
  return fmt::format("{{service={}}}", quote_string(service));
}

std::string make_request_pipeline(const Ledger& ledger, ServiceIndex service) {
  const RequestFormat format = ledger.get_request_format(service);
  // Stack traces are not JSON.
  const char* parser = format == RequestFormat::kJson     ? R"( | json | __error__="")"
                       : format == RequestFormat::kLogfmt ? " | logfmt"
                                                          : "";
  return make_service_selector(ledger.get_service_name(service)) + parser;
}

}  // namespace wintrail::bench
