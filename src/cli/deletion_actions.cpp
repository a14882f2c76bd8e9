#include "cli/deletion_actions.h"

#include <boost/json/parse.hpp>

#include "cli/log_search.h"
#include "cli/terminal.h"
#include "common/timestamp.h"
#include "http/url.h"
#include "runtime/async.h"

namespace wintrail {
namespace {

namespace json = boost::json;

// The scan may read every part.
constexpr RetryPolicy kDeletePolicy{.attempt_timeout = 24h, .retry_timeout = 15s};

std::string get_text(const json::value& object, std::string_view key) {
  return object.at(key).is_null() ? "-" : std::string(object.at(key).as_string());
}

uint64_t get_line_count(const json::value& object) { return object.at("lines").to_number<uint64_t>(); }

std::string format_line_count(const json::value& object) { return format_count(get_line_count(object)); }

// The filter travels in the body, because proxies log URLs.
json::value post_deletion(EventLoop& loop, ApiClient& client, const NameValuePairs& form) {
  HttpRequest request{.method = "POST", .path = "/api/v1/admin/delete"};
  request.headers.emplace_back("content-type", "application/x-www-form-urlencoded");
  request.body = format_query_string(form);
  return json::parse(loop.run_task(client.send_request(std::move(request), kDeletePolicy)));
}

// `form` starts with the filter of a deletion of `line_count` lines. `query_filter` is what `query --word` sends.
void report_ambiguous_lines(EventLoop& loop, ApiClient& client, NameValuePairs form, const std::string& query_filter,
                            uint64_t line_count) {
  if (std::exchange(form[0].second, query_filter) == query_filter) return;
  form.emplace_back("dry_run", "true");
  const uint64_t query_line_count = get_line_count(post_deletion(loop, client, form));
  if (query_line_count <= line_count) return;
  print_diagnostic(fmt::format(
      "warning: {} more lines stay, in which --word follows an escape in a logfmt value or in an excerpt of JSON. That "
      R"(may be a literal backslash, as in "CORP\nsmith". `wintrail query` shows them; --ambiguous-escapes deletes them.)",
      format_count(query_line_count - line_count)));
}

Task<std::string> read_deletions(ApiClient& client, RetryPolicy policy) {
  return client.send_request({.method = "GET", .path = "/api/v1/admin/deletions"}, policy);
}

Task<Ok> wait_for_completion(EventLoop& loop, ApiClient& client, std::string id) {
  for (std::string pending_work;;) {
    co_await sleep_for(loop, 1s);
    const json::value body = json::parse(co_await read_deletions(client, {.retry_timeout = 10min}));
    const json::array& deletions = body.at("deletions").as_array();
    const auto* const deletion =
        std::ranges::find(deletions, id, [](const auto& item) { return get_text(item, "id"); });
    if (deletion == deletions.end()) throw_failure(ErrorCode::kNotFound, "the cluster no longer lists deletion {}", id);
    if (get_text(*deletion, "state") == "complete") co_return Ok{};
    const std::string work = get_text(*deletion, "pending_work");
    if (!work.empty() && std::exchange(pending_work, work) != work) print_diagnostic("waiting for " + work);
  }
}

}  // namespace

ExitCode run_delete(const ConnectionOptions& connection, const DeleteCommandOptions& options) {
  EventLoop loop;
  ApiClient client(loop, connection);
  const WordScope word_scope =
      options.includes_ambiguous_escapes ? WordScope::kAnyField : WordScope::kAnyFieldWithoutAmbiguousEscapes;
  NameValuePairs form = {{"query", add_word_filters(options.logql, options.words, word_scope)}};
  std::string time_range;
  const auto add_time = [&](const std::string& name, std::string_view preposition,
                            const std::optional<std::string>& text) {
    if (!text) return;
    form.emplace_back(name, format_rfc3339(parse_time_flag("--" + name, *text, loop.get_unix_time_ns())));
    time_range += fmt::format(" {} {}", preposition, form.back().second);
  };
  add_time("start", "from", options.start);
  add_time("end", "before", options.end);

  form.emplace_back("dry_run", "true");
  const json::value preview = post_deletion(loop, client, form);
  write_output(
      fmt::format("{} lines{} match.\n", format_line_count(preview), time_range.empty() ? " of any time" : time_range));
  form.pop_back();
  // Limits every attempt to the lines that were counted. Earlier releases neither return nor accept it.
  if (preview.as_object().contains("scope")) form.emplace_back("scope", get_text(preview, "scope"));
  report_ambiguous_lines(loop, client, form, add_word_filters(options.logql, options.words), get_line_count(preview));
  if (options.is_dry_run) return ExitCode::kSuccess;
  if (!options.is_confirmed) require_confirmation("Delete them, irreversibly?");
  const json::value result = post_deletion(loop, client, form);
  write_output(fmt::format("Deletion {} has hidden {} lines.\n", escape_control_characters(get_text(result, "id")),
                           format_line_count(result)));
  if (options.waits_for_completion) loop.run_task(wait_for_completion(loop, client, get_text(result, "id")));
  write_output(options.waits_for_completion ? "No file holds them any more.\n"
                                            : "`wintrail admin deletions` shows when no file holds them any more.\n");
  return ExitCode::kSuccess;
}

ExitCode run_list_deletions(const ConnectionOptions& connection, bool prints_json) {
  EventLoop loop;
  ApiClient client(loop, connection);
  const std::string body = loop.run_task(read_deletions(client, {}));
  std::vector<TableRow> rows = {{{"ID"}, {"CREATED"}, {"START"}, {"END"}, {"LINES"}, {"STATE"}, {"WAITING FOR"}}};
  const json::value response = json::parse(body);
  for (const json::value& deletion : response.at("deletions").as_array()) {
    const auto make_cell = [&](std::string_view key) { return TableCell{get_text(deletion, key)}; };
    rows.push_back({make_cell("id"),
                    make_cell("created_at"),
                    make_cell("start"),
                    make_cell("end"),
                    {format_line_count(deletion)},
                    make_cell("state"),
                    make_cell("pending_work")});
  }
  write_output(prints_json ? body : format_table(TextStyler(ColorMode::kAuto), rows));
  return ExitCode::kSuccess;
}

}  // namespace wintrail
