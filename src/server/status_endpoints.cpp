#include "server/status_endpoints.h"

#include "common/timestamp.h"
#include "server/parameters.h"
#include "server/responses.h"

namespace wintrail {
namespace {

namespace json = boost::json;

ShardId parse_shard_in_path(std::string_view path) {
  path.remove_prefix(std::string_view("/api/v1/shards/").size());
  return ShardId(static_cast<uint32_t>(parse_unsigned("shard", path.substr(0, path.find('/')), UINT32_MAX)));
}

json::object describe_part(const LoggedPart& part) {
  json::object description{{"name", format_part_name(part)},
                           {"first_block", part.blocks.first.value},
                           {"last_block", part.blocks.last.value},
                           {"level", part.level},
                           {"rows", part.get_visible_row_count()},
                           {"bytes", part.summary.byte_count},
                           {"checksum", fmt::format("{:016x}", part.summary.checksum)},
                           {"min_timestamp", format_rfc3339(part.summary.min_timestamp_ns)},
                           {"max_timestamp", format_rfc3339(part.summary.max_timestamp_ns)}};
  if (part.get_masked_row_count() > 0) description["masked_rows"] = part.get_masked_row_count();
  return description;
}

json::object describe_file(const PartFileStatus& file) {
  return {{"path", file.path},
          {"id", fmt::format("{:016x}", file.id)},
          {"bytes", file.byte_count},
          {"staged", !file.is_logged}};
}

json::object describe_entry(const EncodedEntry& encoded) {
  const LogEntry& entry = encoded.entry;
  json::object description = {{"position", encoded.point.position.value},
                              {"hash", fmt::format("{:016x}", encoded.point.hash)},
                              {"previous_hash", fmt::format("{:016x}", entry.previous.hash)},
                              {"type", get_entry_type_name(entry.type)}};
  if (entry.type == EntryType::kChangeReplicas) {
    json::array& node_ids = description["node_ids"].emplace_array();
    for (const NodeId node : entry.replicas) node_ids.emplace_back(node.value);
  } else if (entry.type == EntryType::kDropRange) {
    description.insert({{"first_block", entry.part.blocks.first.value}, {"last_block", entry.part.blocks.last.value}});
  } else if (entry.epoch_start) {
    description["last_valid_position"] = entry.epoch_start->last_valid_position.value;
  } else if (entry.type == EntryType::kMaskRows) {
    description.insert({{"mask_file", fmt::format("{:016x}", entry.part.id)},
                        {"checksum", fmt::format("{:016x}", entry.part.summary.checksum)}});
  } else if (entry.key_renewal) {
    description["key_count"] = entry.key_renewal->blocks.size();
  } else if (entry.deletion) {
    description["covered_position"] = entry.deletion->position.value;
  } else {
    const json::object part = describe_part(entry.part);
    description.insert(part.begin(), part.end());
  }
  return description;
}

template <class Element>
json::array describe_each(const std::vector<Element>& elements, json::object (*describe_element)(const Element&)) {
  json::array descriptions;
  for (const Element& element : elements) descriptions.push_back(describe_element(element));
  return descriptions;
}

Task<HttpResponse> get_shard(const ReplicaHost& replicas, HttpRequest request) {
  const bool lists_files = get_boolean_parameter(request, "files");
  const ReplicaStatus status = *replicas.get_replica_status(parse_shard_in_path(request.path),
                                                            lists_files ? StatusDetail::kFiles : StatusDetail::kParts);
  json::object body = {{"shard", status.shard.value},
                       {"state", get_replica_state_name(status.state)},
                       {"epoch", status.epoch.value},
                       {"position", status.position.value},
                       {"log_position", status.log_position.value},
                       {"first_block", status.blocks.first.value},
                       {"last_block", status.blocks.last.value},
                       {"pending_parts", status.pending_part_count},
                       {"pending_bytes", status.pending_byte_count},
                       {"accepts_inserts", status.accepts_inserts},
                       {"problem", status.problem}};
  body["parts"] = describe_each(status.parts, describe_part);
  if (lists_files) body["files"] = describe_each(status.files, describe_file);
  co_return make_json_response(std::move(body));
}

Task<HttpResponse> get_shard_log(const ReplicaHost& replicas, HttpRequest request) {
  const ShardId shard = parse_shard_in_path(request.path);
  const std::vector<EncodedEntry> entries = *replicas.list_log_entries(shard);
  const Position first_position = entries.empty()
                                      ? replicas.get_replica_status(shard, StatusDetail::kSummary)->log_position + 1
                                      : entries.front().point.position;
  json::object body = {{"first_position", first_position.value}};
  body["entries"] = describe_each(entries, describe_entry);
  co_return make_json_response(std::move(body));
}

Task<HttpResponse> get_cluster_status(StatusCollector& collector) {
  co_return make_json_text_response(co_await collector.collect_cluster_status());
}

}  // namespace

void add_status_routes(Routes& routes, const ReplicaHost& replicas, StatusCollector& collector) {
  routes.push_back(
      {{"GET"}, "/api/v1/status", Right::kQuery, [&](HttpRequest) { return get_cluster_status(collector); }});
  routes.push_back({{"GET"}, "/api/v1/shards/*", Right::kQuery, std::bind_front(get_shard, std::cref(replicas))});
  routes.push_back(
      {{"GET"}, "/api/v1/shards/*/log", Right::kQuery, std::bind_front(get_shard_log, std::cref(replicas))});
}

}  // namespace wintrail
