#include "server/tiering_endpoint.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include "common/units.h"
#include "coordination/placement.h"
#include "recovery/collection_consent.h"
#include "replica/map_exchange.h"
#include "replica/tier/cluster_announcer.h"
#include "replica/tier/location_probe.h"
#include "server/parameters.h"
#include "server/responses.h"
#include "tier/location.h"

namespace wintrail {
namespace {

// Below it, queries of the last hour may read objects.
constexpr Duration kMinUnconfirmedAge = 2h;
constexpr Duration kProbeTimeout = 2min;

std::vector<uint64_t> parse_announcement_ids(const HttpRequest& request) {
  std::vector<uint64_t> ids;
  const std::string list(request.find_parameter("announcements").value_or(""));
  for (const auto text : absl::StrSplit(list, ',', absl::SkipEmpty())) {
    if (!absl::SimpleHexAtoi(text, &ids.emplace_back()))
      throw_failure(ErrorCode::kBadRequest, "announcements must be the hexadecimal ids that a dry run returns");
  }
  return ids;
}

void check_setting(const ClusterMap& map, const TierSetting& setting) {
  if (!map.has_supported_format())
    throw_failure(ErrorCode::kConflict, "tiering can be set once every node is upgraded; see `wintrail status`");
  if (map.tiering && map.tiering->location != setting.location) {
    throw_failure(ErrorCode::kConflict, "the cluster keeps its objects in {}, and the location cannot be changed",
                  map.tiering->location);
  }
}

// A client that retries transient errors would repeat a refusal that only the operator can end.
Task<Status> run_probe_step(NodeEnvironment environment, NodeId node, ProbeLocationRequest request) {
  const std::string name = environment.directory.get_map()->nodes.at(node.value).name;
  const Status status = co_await call_node(environment.network, node, request, {.timeout = kProbeTimeout});
  if (status) co_return status;
  co_return make_error(ErrorCode::kBadRequest, "{} cannot use the location: {}", name, status.get_error().message);
}

Task<Status> probe_location(NodeEnvironment environment, std::string location) {
  const ReplicaSet nodes = list_storage_nodes(*environment.directory.get_map());
  ProbeLocationRequest request{std::move(location), environment.runtime.draw_random(), ProbeStep::kWriteToken,
                               /*is_in_use=*/environment.directory.get_map()->tiering.has_value()};
  Status status = co_await run_probe_step(environment, nodes.at(0), request);
  if (!status) co_return status;
  request.step = ProbeStep::kCheck;
  TaskGroup<Status> checks(environment.runtime);
  for (const NodeId node : nodes) checks.spawn_task(run_probe_step(environment, node, request));
  while (const std::optional<Status> check = co_await checks.wait_for_result()) {
    if (status) status = *check;
  }
  request.step = status ? ProbeStep::kAccept : ProbeStep::kReject;
  const Status last_status = co_await run_probe_step(environment, nodes.at(0), request);
  co_return status ? last_status : status;
}

}  // namespace

Task<HttpResponse> set_tiering(NodeEnvironment environment, HttpRequest request) {
  const TierSetting setting{parse_tier_location(request.find_parameter("location").value_or("")),
                            parse_duration(request.find_parameter("after").value_or("6h"))};
  check_tier_age(setting.min_age);
  const bool needs_confirmation = setting.min_age < kMinUnconfirmedAge;
  const bool is_dry_run = get_boolean_parameter(request, "dry_run");
  (co_await environment.directory.refresh_map()).throw_if_error();
  check_setting(*environment.directory.get_map(), setting);
  if (!is_dry_run) {
    if (needs_confirmation && !get_boolean_parameter(request, "confirm")) {
      throw_failure(ErrorCode::kConflict,
                    "with an age under {}, queries of the last hour may need object storage; repeat the request with "
                    "confirm=true",
                    format_duration(kMinUnconfirmedAge));
    }
    (co_await probe_location(environment, setting.location)).throw_if_error();
    const auto edit_map = [&](ClusterMap& map) {
      check_setting(map, setting);
      map.tiering = setting;
    };
    (co_await environment.directory.update_map(edit_map)).throw_if_error();
    co_await collect_cluster_maps(environment);
    spdlog::info("parts move to {} after {}", setting.location, format_duration(setting.min_age));
  }
  co_return make_json_response({{"applied", !is_dry_run},
                                {"location", setting.location},
                                {"after_seconds", setting.min_age / 1s},
                                {"needs_confirmation", needs_confirmation}});
}

Task<HttpResponse> resume_object_collection(NodeEnvironment environment, HttpRequest request) {
  const bool is_dry_run = get_boolean_parameter(request, "dry_run");
  std::vector<uint64_t> foreign_ids;
  if (is_dry_run) {
    (co_await check_common_lineage(environment)).throw_if_error();
    // The statement on given-up disks needs no storage. An announcement that this misses stays in force.
    if (auto ids = co_await request_announcements(environment, {})) foreign_ids = std::move(*ids);
  } else {
    GiveUpId lineage_id;
    if (!absl::SimpleHexAtoi(std::string(request.find_parameter("lineage").value_or("")), &lineage_id.value))
      throw_failure(ErrorCode::kBadRequest, "lineage must be the hexadecimal id that a dry run returns");
    (co_await resume_collection(environment, lineage_id, parse_announcement_ids(request))).throw_if_error();
    spdlog::info("obsolete objects are deleted again, in lineage {:016x}", lineage_id);
  }
  const ClusterMap& map = *environment.directory.get_map();
  co_return make_json_response({{"applied", !is_dry_run},
                                {"lineage", fmt::format("{:016x}", get_lineage(map).get_id())},
                                {"announcements", fmt::format("{:016x}", fmt::join(foreign_ids, ","))},
                                {"collection_suspended", is_collection_suspended(map) || !foreign_ids.empty()}});
}

}  // namespace wintrail
