#include "server/admin_precondition.h"

#include "common/encoding.h"
#include "query/cursor.h"

namespace wintrail {

std::string encode_precondition(const ClusterMap& map) {
  AdminPrecondition precondition{map.cluster_id, map.retention_version, map.restore_count};
  for (const NodeRecord& record : map.nodes) precondition.node_states.push_back(record.state);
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

void check_node_unchanged(const AdminPrecondition& precondition, const ClusterMap& map, NodeId node) {
  const NodeRecord& record = map.nodes.at(node.value);
  if (node.value < precondition.node_states.size() && precondition.node_states[node.value] == record.state) return;
  throw_failure(ErrorCode::kConflict,
                "{} has joined, or has been drained or undrained, since this command began; check `wintrail status`, "
                "and repeat the command if it is still intended",
                record.name);
}

}  // namespace wintrail
