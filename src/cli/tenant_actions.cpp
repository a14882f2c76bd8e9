#include "cli/tenant_actions.h"

#include <boost/json/parse.hpp>

#include "cli/terminal.h"
#include "common/units.h"

namespace wintrail {
namespace {

namespace json = boost::json;

std::string send_request(const ConnectionOptions& connection, HttpRequest request,
                         RetryPolicy policy = {.attempt_timeout = 10min, .retry_timeout = 15s}) {
  EventLoop loop;
  ApiClient client(loop, connection);
  return loop.run_task(client.send_request(std::move(request), policy));
}

uint64_t get_count(const json::value& object, std::string_view key) { return object.at(key).to_number<uint64_t>(); }

std::string format_rate(const json::value& object) {
  return object.at("ingest_rate").is_null() ? "unlimited" : format_byte_count(get_count(object, "ingest_rate")) + "/s";
}

std::string format_retention(const json::value& tenant) {
  if (tenant.at("retention_seconds").is_null()) return "unlimited";
  return format_duration(std::chrono::seconds(get_count(tenant, "retention_seconds"))) +
         (tenant.at("has_own_retention").as_bool() ? "" : " (default)");
}

void add_stored_cells(TableRow& row, const json::value& object) {
  row.push_back({format_count(get_count(object, "stored_lines"))});
  row.push_back({format_byte_count(get_count(object, "local_bytes"))});
  row.push_back({format_byte_count(get_count(object, "remote_bytes"))});
}

std::string format_usage(const json::array& tenants) {
  if (tenants.empty()) return "No tenant has sent any lines.\n";
  std::vector<TableRow> tenant_rows = {{{"TENANT"},
                                        {"RECEIVED"},
                                        {"RECEIVED LINES"},
                                        {"STORED LINES"},
                                        {"LOCAL"},
                                        {"REMOTE"},
                                        {"RETENTION"},
                                        {"QUOTA"}}};
  std::vector<TableRow> service_rows = {{{"TENANT"}, {"SERVICE"}, {"STORED LINES"}, {"LOCAL"}, {"REMOTE"}}};
  for (const json::value& tenant : tenants) {
    const TableCell name{std::string(tenant.at("tenant").as_string())};
    TableRow row = {name,
                    {format_byte_count(get_count(tenant, "received_bytes"))},
                    {format_count(get_count(tenant, "received_lines"))}};
    add_stored_cells(row, tenant);
    row.push_back({format_retention(tenant)});
    row.push_back({format_rate(tenant)});
    tenant_rows.push_back(std::move(row));
    for (const json::value& service : tenant.at("services").as_array())
      add_stored_cells(service_rows.emplace_back(TableRow{name, {std::string(service.at("service").as_string())}}),
                       service);
  }
  const TextStyler styler(ColorMode::kAuto);
  return format_table(styler, tenant_rows) + (service_rows.size() > 1 ? '\n' + format_table(styler, service_rows) : "");
}

}  // namespace

ExitCode run_usage(const ConnectionOptions& connection, const UsageCommandOptions& options) {
  const std::string body = send_request(
      connection,
      {.method = "GET", .path = "/api/v1/usage", .parameters = {{"services", fmt::to_string(options.service_count)}}});
  write_output(options.prints_json ? body : format_usage(json::parse(body).at("tenants").as_array()));
  return ExitCode::kSuccess;
}

void warn_of_unknown_tenant(const ConnectionOptions& connection) {
  const auto body = capture_failure([&] {
    return send_request(connection, {.method = "GET", .path = "/api/v1/usage", .parameters = {{"services", "0"}}},
                        {.attempt_timeout = 3s, .retry_timeout = 0s});
  });
  if (!body) return;
  const json::value usage = json::parse(*body).at("tenants").at(0);
  if (get_count(usage, "received_lines") + get_count(usage, "stored_lines") == 0)
    print_diagnostic(
        fmt::format("tenant {} has sent no lines; check its name with `wintrail admin usage`", connection.tenant));
}

ExitCode run_set_quota(const ConnectionOptions& connection, const std::string& ingest_rate) {
  if (connection.tenant.empty())
    throw_failure(ErrorCode::kBadRequest, "`admin set-quota` needs --tenant; the default tenant is named default");
  const json::value response = json::parse(
      send_request(connection, {.method = "POST",
                                .path = "/api/v1/admin/set-quota",
                                .parameters = {{"tenant", connection.tenant}, {"ingest_rate", ingest_rate}}}));
  warn_of_unknown_tenant(connection);
  write_output(fmt::format("The ingest rate of tenant {} is {}.\n", connection.tenant, format_rate(response)));
  return ExitCode::kSuccess;
}

}  // namespace wintrail
