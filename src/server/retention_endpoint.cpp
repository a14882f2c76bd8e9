#include "server/retention_endpoint.h"

#include <absl/strings/match.h>

#include "common/units.h"
#include "replica/removal/retention_admin.h"
#include "server/admin_precondition.h"
#include "server/parameters.h"
#include "server/responses.h"
#include "server/tenant_names.h"

namespace wintrail {
namespace {

namespace json = boost::json;

Duration parse_retention(const HttpRequest& request) {
  const Duration retention = parse_duration(request.find_parameter("retention").value_or(""));
  if (retention < 1s) throw_failure(ErrorCode::kBadRequest, "retention must be at least 1s, such as 30d");
  return retention;
}

std::optional<SettingIdentity> select_expected_setting(const ClusterMap& map, const HttpRequest& request) {
  const std::optional<AdminPrecondition> precondition = find_precondition(map, request);
  if (!precondition) return std::nullopt;
  if (map.is_expiry_suspended && precondition->restore_count != map.restore_count)
    throw_failure(ErrorCode::kConflict, "a restore has run since this command began; repeat the command");
  return SettingIdentity{precondition->retention_version, precondition->retention.value_or(map.retention.value_or(0s)),
                         precondition->tenant_retention_checksum};
}

Task<HttpResponse> serve_change(NodeEnvironment environment, HttpRequest request, RetentionChange change) {
  const bool is_dry_run = get_boolean_parameter(request, "dry_run");
  const auto [old_map, estimate] = *co_await change_retention(
      environment, {change, is_dry_run, get_boolean_parameter(request, "confirm"),
                    [&request](const ClusterMap& map) { return select_expected_setting(map, request); }});
  const RetentionSetting setting = change.apply_to(*old_map);
  json::object tenant_retentions;
  for (const auto& [tenant, duration] : setting.tenant_durations)
    tenant_retentions[get_tenant_name(tenant)] = duration / 1s;
  json::object body = {{"applied", !is_dry_run},
                       {"retention_seconds", change.get_duration(setting) / 1s},
                       {"previous_retention_seconds", nullptr},
                       {"tenant_retention_seconds", std::move(tenant_retentions)},
                       {"needs_confirmation", change.needs_confirmation(*old_map)},
                       {"expired_lines", estimate.totals.row_count},
                       {"expired_bytes", estimate.totals.byte_count},
                       {"unknown_shards", estimate.unknown_shard_count}};
  if (is_dry_run) body["precondition"] = encode_precondition(*old_map);
  if (change.tenant) body["expiry_suspended"] = old_map->is_expiry_suspended;
  if (old_map->retention)
    body["previous_retention_seconds"] = change.get_duration(old_map->get_retention_setting()) / 1s;
  co_return make_json_response(std::move(body));
}

}  // namespace

Task<HttpResponse> set_retention(NodeEnvironment environment, HttpRequest request) {
  if (request.find_parameter("tenant") || request.find_header("x-scope-orgid")) {
    throw_failure(ErrorCode::kBadRequest,
                  "this request would change the retention of all tenants, but names one; for one tenant use --tenant "
                  "or /api/v1/admin/set-tenant-retention, and otherwise unset WINTRAIL_TENANT or X-Scope-OrgID");
  }
  const RetentionChange change{.duration = parse_retention(request)};
  co_return co_await serve_change(environment, std::move(request), change);
}

Task<HttpResponse> set_tenant_retention(NodeEnvironment environment, HttpRequest request) {
  RetentionChange change{parse_tenant_parameter(request)};
  if (!absl::EqualsIgnoreCase(std::string(request.find_parameter("retention").value_or("")), "default"))
    change.duration = parse_retention(request);
  co_return co_await serve_change(environment, std::move(request), change);
}

}  // namespace wintrail
