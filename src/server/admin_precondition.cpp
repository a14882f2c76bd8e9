#include "server/admin_precondition.h"

#include "common/encoding.h"
#include "query/cursor.h"
#include "replica/removal/retention_admin.h"

namespace wintrail {
namespace {

constexpr Duration kStoreTimeout = 5s;

std::string format_command_key(NodeId node) { return fmt::format("commands/{}", node); }

std::string get_command_id(const NodeCommandIds& command_ids, NodeId node) {
  const auto entry = command_ids.values_by_key.find(format_command_key(node));
  return entry == command_ids.values_by_key.end() ? "" : entry->second;
}

// Coordinators that start together begin several incarnations in a row, but a rollback takes kStoreLeaseTime.
bool may_have_lost_commands(const NodeCommandIds& earlier, const NodeCommandIds& later) {
  return earlier.incarnation != later.incarnation &&
         std::chrono::abs(Duration(later.unix_time_ns - earlier.unix_time_ns)) >= kStoreLeaseTime;
}

}  // namespace

Task<Result<NodeCommandIds>> read_command_ids(NodeEnvironment environment) {
  // It reads the incarnation.
  if (const Status status = co_await environment.directory.refresh_map(); !status) co_return status.get_error();
  NodeCommandIds command_ids{
      .incarnation = environment.directory.get_store_lease().get_incarnation().value_or(StoreIncarnation()),
      .unix_time_ns = environment.runtime.get_unix_time_ns()};
  const auto result =
      co_await environment.store.execute_transaction({.reads = {{"commands/", "commands0"}}}, kStoreTimeout);
  if (!result) co_return result.get_error();
  for (const auto& [key, value] : result->reads.at(0)) command_ids.values_by_key.emplace(key, value);
  co_return command_ids;
}

Task<Status> record_command(KeyValueStore& store, NodeId node, uint32_t command_id) {
  const auto result = co_await store.execute_transaction(
      {.puts = {{format_command_key(node), encode_value(command_id)}}}, kStoreTimeout);
  if (!result) co_return result.get_error();
  co_return Ok{};
}

std::string encode_precondition(const ClusterMap& map, std::optional<NodeCommandIds> command_ids,
                                ProcessTimes process_times) {
  AdminPrecondition precondition{map.cluster_id, map.retention_version, map.restore_count};
  for (const NodeRecord& record : map.nodes) precondition.node_states.push_back(record.state);
  precondition.command_ids = std::move(command_ids);
  precondition.epoch = map.epoch;
  precondition.retention = map.retention;
  precondition.tenant_retention_checksum = std::get<2>(identify_setting(map));
  precondition.process_times = std::move(process_times);
  return seal_cursor(CursorKind::kAdminPrecondition, encode_value(precondition));
}

std::optional<AdminPrecondition> find_precondition(const ClusterMap& map, const HttpRequest& request) {
  const std::optional<std::string_view> text = request.find_parameter("precondition");
  if (!text) return std::nullopt;
  auto precondition = capture_failure(
      [&] { return decode_value<AdminPrecondition>(unseal_cursor(CursorKind::kAdminPrecondition, *text)); });
  if (!precondition) throw_failure(ErrorCode::kBadRequest, "invalid precondition: pass the returned value unchanged");
  if (precondition->cluster_id != map.cluster_id) {
    throw_failure(ErrorCode::kBadRequest, "precondition is of cluster {:016x}, but this is {:016x}",
                  precondition->cluster_id, map.cluster_id);
  }
  return std::move(*precondition);
}

Status check_node_unchanged(const AdminPrecondition& precondition, const ClusterMap& map,
                            const NodeCommandIds& command_ids, NodeId node) {
  if (!precondition.command_ids || precondition.epoch != map.epoch ||
      may_have_lost_commands(*precondition.command_ids, command_ids)) {
    return make_error(ErrorCode::kConflict,
                      "the coordination store has been down or restored since this command began; check `wintrail "
                      "status`, and repeat the command if it is still intended");
  }
  const NodeRecord& record = map.nodes.at(node.value);
  if (node.value < precondition.node_states.size() && precondition.node_states[node.value] == record.state &&
      get_command_id(*precondition.command_ids, node) == get_command_id(command_ids, node)) {
    return Ok{};
  }
  return make_error(
      ErrorCode::kConflict,
      "{} has joined, or has been drained or undrained, since this command began; check `wintrail status`, "
      "and repeat the command if it is still intended",
      record.name);
}

}  // namespace wintrail
