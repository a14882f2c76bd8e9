// The messages by which a shard's replicas agree on its objects.
#pragma once

#include <map>
#include <set>

#include "replica/log/log_messages.h"

namespace wintrail {

// Succeeds once the receiver has read the whole object, and found its checksum.
struct VerifyObjectRequest {
  static constexpr MessageType kType = MessageType::kVerifyObject;
  using Reply = Ok;

  ShardId shard;
  RemoteObject object;
};

// The reply names the objects that the receiver's fsynced log calls obsolete, and that it can never need again. It
// fails unless that log is current, contains log.head and matches the store. A node without a replica of the shard
// sends no set. Every node refuses unless its map has the sender's lineage, and allows the collection.
struct ListUnusedObjectsRequest {
  static constexpr MessageType kType = MessageType::kListUnusedObjects;
  using Reply = std::optional<std::set<PartId>>;

  ShardId shard;
  LogExchange log;
  GiveUpId lineage_id;
};

// For a replica of shard 0. The reply has the ids of the announcements that its log does not know; see
// ClusterAnnouncer.
struct AnnouncementsRequest {
  static constexpr MessageType kType = MessageType::kAnnouncements;
  using Reply = std::vector<uint64_t>;

  ShardId shard;
  // Instead of an empty reply, the request fails until another cluster has had the time to announce itself.
  bool precedes_deletion = false;
  // The operator's statement that no cluster behind these can need an object. The receiver logs them as its own.
  std::vector<uint64_t> adopted_ids;
};

// For a sender whose own listing has failed.
struct ListObjectsRequest {
  static constexpr MessageType kType = MessageType::kListObjects;
  using Reply = std::map<std::string, uint64_t>;

  ObjectAddress directory;
};

}  // namespace wintrail
