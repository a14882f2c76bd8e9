// `wintrail status` and `wintrail admin`.
#include <boost/json/parse.hpp>

#include "cli/client_actions.h"
#include "cli/status_report.h"
#include "cli/tenant_actions.h"
#include "common/units.h"

namespace wintrail {
namespace {

namespace json = boost::json;

std::string send_one_request(const ConnectionOptions& connection, HttpRequest request, RetryPolicy policy) {
  EventLoop loop;
  ApiClient client(loop, connection);
  return loop.run_task(client.send_request(std::move(request), policy));
}

std::string format_restore_table(const json::array& shards) {
  std::vector<TableRow> rows = {{{"SHARD"}, {"RESULT"}, {"EPOCH"}, {"POSITION"}}};
  for (const json::value& shard : shards) {
    const auto format_field = [&](std::string_view key) { return fmt::to_string(shard.at(key).to_number<uint64_t>()); };
    rows.push_back({{format_field("shard")},
                    {shard.at("restored").as_bool() ? "restored" : "intact"},
                    {format_field("epoch")},
                    {format_field("position")}});
  }
  return format_table(TextStyler(ColorMode::kAuto), rows);
}

// Any other change needs a confirmation only after a give-up has suspended the expiry.
bool is_shortening(const json::value& preview) {
  const json::value& previous = preview.at("previous_retention_seconds");
  return previous.is_null() || preview.at("retention_seconds").to_number<uint64_t>() < previous.to_number<uint64_t>();
}

std::string describe_scope(const json::value& preview, const std::string& tenant) {
  if (!tenant.empty()) return fmt::format("The retention applies only to tenant {}.\n", tenant);
  // Earlier releases return none.
  const json::value* retentions = preview.as_object().if_contains("tenant_retention_seconds");
  if (retentions == nullptr || retentions->as_object().empty()) return "The retention applies to all tenants.\n";
  std::string text = "The retention applies to all tenants but these, whose expired lines are counted too:\n";
  for (const auto& [name, seconds] : retentions->as_object()) {
    text += fmt::format("  {}: {}\n", escape_control_characters(name),
                        format_duration(std::chrono::seconds(seconds.to_number<int64_t>())));
  }
  return text;
}

std::string describe_shortening(const json::value& preview) {
  const auto get_count = [&](std::string_view key) { return preview.at(key).to_number<uint64_t>(); };
  const auto format_seconds = [&](std::string_view key) {
    return preview.at(key).is_null() ? "unlimited" : format_duration(std::chrono::seconds(get_count(key)));
  };
  std::string text = fmt::format("{} {} deletes {} lines ({} per copy) now, irreversibly.\n",
                                 is_shortening(preview) ? fmt::format("Shortening the retention from {} to",
                                                                      format_seconds("previous_retention_seconds"))
                                                        : "Resuming the expiry with a retention of",
                                 format_seconds("retention_seconds"), format_count(get_count("expired_lines")),
                                 format_byte_count(get_count("expired_bytes")));
  if (const uint64_t shard_count = get_count("unknown_shards"); shard_count > 0) {
    text +=
        fmt::format("It also deletes an unknown number of lines from {} shards that did not answer.\n", shard_count);
  }
  return text;
}

// Earlier releases return none.
void add_precondition(const json::value& response, NameValuePairs& parameters) {
  if (const json::value* precondition = response.as_object().if_contains("precondition"))
    parameters.emplace_back("precondition", precondition->as_string());
}

}  // namespace

ExitCode run_status(const ConnectionOptions& connection, const StatusCommandOptions& options) {
  const std::string body = send_one_request(connection, {.method = "GET", .path = "/api/v1/status"},
                                            {.attempt_timeout = 5s, .retry_timeout = 0s});
  const json::value status = json::parse(body);
  write_output(options.prints_json ? body
                                   : format_status_report(status, TextStyler(options.color), options.lists_everything));
  return status.at("health") == "healthy" ? ExitCode::kSuccess : ExitCode::kDegraded;
}

ExitCode run_set_retention(const ConnectionOptions& connection, const RetentionCommandOptions& options) {
  const std::string& tenant = connection.tenant;
  const std::string operation = tenant.empty() ? "set-retention" : "set-tenant-retention";
  NameValuePairs parameters = {{"retention", options.retention}};
  if (!tenant.empty()) parameters.emplace_back("tenant", tenant);
  HttpRequest request{.method = "POST", .path = "/api/v1/admin/" + operation, .parameters = parameters};
  request.parameters.emplace_back("dry_run", "true");
  const json::value preview =
      json::parse(send_one_request(connection, request, {.attempt_timeout = 10min, .retry_timeout = 15s}));
  if (!tenant.empty()) warn_of_unknown_tenant(connection);
  add_precondition(preview, parameters);
  if (preview.at("needs_confirmation").as_bool()) {
    write_output(describe_shortening(preview) + describe_scope(preview, tenant));
    if (!options.is_confirmed)
      require_confirmation(is_shortening(preview) ? "Shorten the retention?" : "Resume the expiry?");
    parameters.emplace_back("confirm", "true");
  }
  const std::chrono::seconds retention(preview.at("retention_seconds").to_number<int64_t>());
  return run_admin(
      connection, operation, parameters,
      fmt::format("The retention{} is {}.", tenant.empty() ? "" : " of tenant " + tenant, format_duration(retention)));
}

ExitCode run_set_tiering(const ConnectionOptions& connection, const TieringCommandOptions& options) {
  NameValuePairs parameters = {{"location", options.location}, {"after", options.age}};
  HttpRequest request{.method = "POST", .path = "/api/v1/admin/set-tiering", .parameters = parameters};
  request.parameters.emplace_back("dry_run", "true");
  const json::value preview = json::parse(send_one_request(connection, request, {.retry_timeout = 15s}));
  const std::string age = format_duration(std::chrono::seconds(preview.at("after_seconds").to_number<int64_t>()));
  if (preview.at("needs_confirmation").as_bool()) {
    write_output(fmt::format(
        "With an age of {}, queries of the last hour may wait for object storage, and fail while it is down.\n", age));
    if (!options.is_confirmed) require_confirmation("Use this age?");
    parameters.emplace_back("confirm", "true");
  }
  return run_admin(connection, "set-tiering", parameters,
                   fmt::format("Lines move to {} after {}.", preview.at("location").as_string().c_str(), age));
}

ExitCode run_resume_collection(const ConnectionOptions& connection, bool is_confirmed) {
  const HttpRequest request{
      .method = "POST", .path = "/api/v1/admin/resume-collection", .parameters = {{"dry_run", "true"}}};
  const json::value preview = json::parse(send_one_request(connection, request, {.retry_timeout = 15s}));
  if (!preview.at("collection_suspended").as_bool()) {
    write_output("The deletion of obsolete objects is not suspended.\n");
    return ExitCode::kSuccess;
  }
  write_output(
      "This deletes the objects that have expired or were rewritten since the last give-up, irreversibly.\n"
      "A given-up disk that returns later with another history can then be kept only with --allow-data-loss.\n");
  NameValuePairs parameters{{"lineage", preview.at("lineage").as_string().c_str()}};
  std::string question = "Has every given-up disk returned, or is it erased or destroyed?";
  if (const json::value* ids = preview.as_object().if_contains("announcements"); ids != nullptr && *ids != "") {
    write_output(
        "Another history has used the object storage: a copy of this cluster, its original, or a given-up disk.\n"
        "A cluster that still needs those objects would lose its tiered lines.\n");
    parameters.emplace_back("announcements", ids->as_string().c_str());
    question = "Is this the only cluster with these objects that will ever run again?";
  }
  if (!is_confirmed) require_confirmation(question);
  return run_admin(connection, "resume-collection", parameters, "Obsolete objects are deleted again.");
}

ExitCode run_conditional_admin(const ConnectionOptions& connection, const std::string& operation,
                               NameValuePairs parameters, const std::string& confirmation) {
  const Status status = capture_failure([&] {
    HttpRequest request{.method = "GET", .path = "/api/v1/admin/precondition"};
    if (operation != "restore-log") request.parameters.emplace_back("node_command", "true");
    add_precondition(json::parse(send_one_request(connection, request, {.retry_timeout = 15s})), parameters);
  });
  // Earlier releases lack the endpoint.
  if (!status && status.get_error().code != ErrorCode::kNotFound) status.throw_if_error();
  return run_admin(connection, operation, parameters, confirmation);
}

ExitCode run_admin(const ConnectionOptions& connection, const std::string& operation, const NameValuePairs& parameters,
                   const std::string& confirmation) {
  const HttpRequest request{.method = "POST", .path = "/api/v1/admin/" + operation, .parameters = parameters};
  const json::value response =
      json::parse(send_one_request(connection, request, {.attempt_timeout = 10min, .retry_timeout = 15s}));
  if (const json::value* shards = response.as_object().if_contains("shards")) {
    write_output(format_restore_table(shards->as_array()));
  }
  write_output(confirmation + '\n');
  if (const json::value* is_suspended = response.as_object().if_contains("expiry_suspended");
      is_suspended != nullptr && *is_suspended == true)
    write_output("No lines expire until you confirm the retention with `wintrail admin set-retention`.\n");
  if (const json::value* is_suspended = response.as_object().if_contains("collection_suspended");
      is_suspended != nullptr && *is_suspended == true)
    write_output("No object is deleted until you run `wintrail admin resume-collection`.\n");
  return ExitCode::kSuccess;
}

}  // namespace wintrail
