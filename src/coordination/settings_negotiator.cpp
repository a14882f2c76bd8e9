#include "coordination/settings_negotiator.h"

#include <spdlog/spdlog.h>

#include "common/units.h"
#include "coordination/placement.h"

namespace wintrail {
namespace {

constexpr Duration kRoundInterval = 200ms;

}  // namespace

Status check_format_version(const ClusterMap& map) {
  if (map.has_supported_format()) return Ok{};
  return make_error(ErrorCode::kDataUnavailable,
                    "the cluster has format version {}, and serves requests once every node runs this release; "
                    "`wintrail status` names the nodes to upgrade or remove",
                    map.format_version);
}

SettingsNegotiator::SettingsNegotiator(NodeId local_node, Runtime& runtime, Network& network,
                                       ClusterDirectory& directory, Duration configured_retention,
                                       std::function<void()> mark_data_directory)
    : local_node_(local_node),
      runtime_(runtime),
      network_(network),
      directory_(directory),
      configured_retention_(configured_retention),
      mark_data_directory_(std::move(mark_data_directory)) {
  serve_requests<NodeSettingsRequest>(
      network, [this](NodeId, NodeSettingsRequest request) { return answer_request(std::move(request)); });
  tasks_.spawn_task(run_rounds());
}

Task<Result<NodeSettings>> SettingsNegotiator::answer_request(NodeSettingsRequest request) {
  if (request.map) directory_.adopt_peer_map(std::move(*request.map));
  if (request.prepares_raise && request.format_version == kClusterFormatVersion) co_await mark_data_directory();
  co_return NodeSettings{kClusterFormatVersion, configured_retention_};
}

// A full disk must not hold the raise back. Peers refuse an old binary in any case.
Task<> SettingsNegotiator::mark_data_directory() {
  const Status status = co_await run_work(runtime_, WorkClass::kDisk, mark_data_directory_);
  if (!status) spdlog::warn("cannot record format version {}: {}", kClusterFormatVersion, status.get_error().message);
}

bool SettingsNegotiator::are_settings_final() const {
  return directory_.get_map()->has_newest_format() && directory_.get_map()->retention;
}

Task<> SettingsNegotiator::run_rounds() {
  while (true) {
    while (!are_settings_final()) {
      const std::vector<NodeId> nodes = list_present_nodes(*directory_.get_map());
      const bool is_first_node = !nodes.empty() && nodes.front() == local_node_;
      if (!is_first_node || !co_await negotiate_settings()) co_await sleep_for(runtime_, kRoundInterval);
    }
    if (directory_.get_map()->retention != configured_retention_) {
      spdlog::warn("--retention {} is ignored; change the cluster's retention with `wintrail admin set-retention`",
                   format_duration(configured_retention_));
    }
    co_await mark_data_directory();
    // restore-log can bring back a map from before the change.
    co_await directory_.get_change_signal().wait_until(kNoDeadline, [this] { return !are_settings_final(); });
  }
}

Task<Status> SettingsNegotiator::negotiate_settings() {
  const std::vector<NodeId> nodes = list_present_nodes(*directory_.get_map());
  // An upgrade can last days, during which a round costs this one request.
  if (last_failed_node_ && std::ranges::count(nodes, *last_failed_node_) > 0) {
    if (const auto reply = co_await request_settings(*last_failed_node_, {}); !reply) co_return reply.get_error();
  }
  Result<NodeSettings> settings = co_await request_all_settings(nodes, {});
  if (settings && !directory_.get_map()->has_newest_format()) {
    settings = co_await request_all_settings(nodes, {.prepares_raise = true, .format_version = kClusterFormatVersion});
  }
  if (!settings) co_return settings.get_error();
  const Status status = co_await directory_.update_map([&](ClusterMap& map) {
    if (list_present_nodes(map) != nodes) throw_failure(ErrorCode::kConflict, "a node joined or left during the round");
    map.format_version = kClusterFormatVersion;
    if (!map.retention) map.retention = settings->retention;
  });
  if (!status) co_return status;
  spdlog::info("every node has reported its settings; the cluster uses format version {}", kClusterFormatVersion);
  (void)co_await request_all_settings(nodes, {.map = *directory_.get_map()});
  co_return Ok{};
}

Task<Result<NodeSettings>> SettingsNegotiator::request_settings(NodeId node, NodeSettingsRequest request) {
  Result<NodeSettings> reply = co_await call_node(network_, node, request);
  if (reply && reply->max_format_version < kClusterFormatVersion) {
    reply =
        make_error(ErrorCode::kUnsupported, "node {} reads only format version {}", node, reply->max_format_version);
  }
  if (!reply) last_failed_node_ = node;
  co_return reply;
}

Task<Result<NodeSettings>> SettingsNegotiator::request_all_settings(std::vector<NodeId> nodes,
                                                                    NodeSettingsRequest request) {
  TaskGroup<Result<NodeSettings>> calls(runtime_);
  for (const NodeId node : nodes) calls.spawn_task(request_settings(node, request));
  NodeSettings combined{.max_format_version = kClusterFormatVersion};
  while (const auto reply = co_await calls.wait_for_result()) {
    if (!*reply) co_return reply->get_error();
    combined.retention = std::max(combined.retention, (*reply)->retention);
  }
  co_return combined;
}

}  // namespace wintrail
