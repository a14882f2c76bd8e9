// The requests of one query for several shards of a node, which answers those that are cheap and meet no obstacle. They
// share their messages, freshness probes and work items. See journal/node-queries.md.
#pragma once

#include "query/messages.h"

namespace wintrail {

struct NodeQueryReply {
  // Parallel to the requests, and empty where a request has to be sent by itself.
  std::vector<std::optional<ShardQueryReply>> replies;
  Duration service_time{};  // See ShardQueryReply.
};

struct NodeQueryRequest {
  static constexpr MessageType kType = MessageType::kNodeQuery;
  // Bounds the time for which one message holds an event loop, and lets a node's workers share a query.
  static constexpr size_t kMaxRequestCount = 64;
  using Reply = NodeQueryReply;

  static bool may_include_request(const ShardQueryRequest& request) {
    const ReadRequirement& requirement = request.requirement;
    return !requirement.allows_stale && requirement.min_position == Position() && !requirement.min_position_hash &&
           requirement.purpose == ReadPurpose::kQuery;
  }

  std::vector<ShardQueryRequest> requests;
};

}  // namespace wintrail
