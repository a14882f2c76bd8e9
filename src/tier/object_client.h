// A node's access to the objects of tiered parts. Thread-safe and blocking.
//
// Its methods throw Failure with kObjectLost or kObjectUnavailable, and never with a code that would blame a local
// file. What a callback throws passes unchanged.
//
// A cluster's directory has a marker object. Without it, the location is not the one that the operator has chosen: a
// mount is missing, or an endpoint is wrong. Then no object counts as lost or as deleted, and none is written.
#pragma once

#include <array>
#include <atomic>

#include "object_store/object_store.h"
#include "tier/extent_cache.h"
#include "tier/remote_object.h"

namespace wintrail {

struct ObjectClientOptions {
  std::function<std::unique_ptr<ObjectStore>(const std::string& location)> open_store = open_object_store;
  uint64_t cache_bytes = uint64_t{256} << 20;
  // The pause before a read's third attempt. Later ones double it.
  Duration retry_delay = 50ms;
  // Of each upload, and of each download of a whole object, so that they leave the link to inserts.
  uint64_t transfer_bytes_per_second = 25'000'000;
};

enum class ObjectOperation : uint8_t { kRead, kWrite, kDelete, kList };
inline constexpr size_t kObjectOperationCount = 4;

// Since the node started. A write or a listing counts once, however many requests it takes.
struct ObjectStatistics {
  std::array<std::atomic<uint64_t>, kObjectOperationCount> request_counts{};
  std::array<std::atomic<uint64_t>, kObjectOperationCount> failure_counts{};
  std::atomic<uint64_t> read_bytes = 0;
  std::atomic<uint64_t> written_bytes = 0;
};

std::string format_cluster_directory(ClusterId cluster, uint64_t bootstrap_id);
std::string format_shard_directory(std::string_view cluster_directory, ShardId shard);
std::string format_object_name(std::string_view shard_directory, PartId id);

class ObjectClient {
 public:
  using Verifier = std::function<bool(std::string_view bytes)>;

  ObjectClient(ObjectClientOptions options, std::function<TimePoint()> get_time);

  // Tries for a few seconds to obtain bytes that pass `is_intact`. After a read has failed so, others fail at once,
  // except for one at a time that tests the location again.
  std::string read_range(const ObjectAddress& address, uint64_t offset, uint64_t byte_count,
                         const Verifier& is_intact = {});
  // Why the last read from some location has failed. Empty if each has succeeded.
  std::string describe_read_failure();
  // Reads a byte of the object of each such read, unless another read is testing that location. Throws no Failure.
  void repeat_failed_reads();
  // Returns true if a request has failed on the way, and so may write the object again later.
  bool write_object(const ObjectAddress& address, uint64_t byte_count, const ChunkSource& source);
  // `may_be_partial`: its upload may have been interrupted. The caller must have checked the marker.
  void remove_object(const ObjectAddress& address, bool may_be_partial);
  // The name of `directory` has no final slash.
  ObjectSizes list_objects(const ObjectAddress& directory);

  // Each takes any address in the cluster's directory.
  void write_marker(const ObjectAddress& address);
  void check_marker(const ObjectAddress& address);

  // For a shutdown.
  void cancel_requests();
  // Of the running calls of read_range.
  uint64_t get_awaited_byte_count() const { return awaited_byte_count_; }
  ExtentCache& get_cache() { return cache_; }
  const ObjectStatistics& get_statistics() const { return statistics_; }

 private:
  struct Location {
    std::unique_ptr<ObjectStore> store;
    // Set while the last read has failed.
    std::optional<std::string> failure;
    ObjectAddress failed_address;
    TimePoint next_test_time;
  };

  Location& open_location(const std::string& location);
  template <class Request>
  auto send_request(ObjectOperation operation, const std::string& location, Request request);
  // Returns true if the caller's read tests a failed location.
  bool admit_read(Location& location);
  std::string retry_read(const ObjectAddress& address, uint64_t offset, uint64_t byte_count, const Verifier& is_intact,
                         int max_attempt_count);

  ObjectClientOptions options_;
  std::function<TimePoint()> get_time_;
  ExtentCache cache_;
  ObjectStatistics statistics_;
  std::atomic<uint64_t> awaited_byte_count_ = 0;
  std::atomic<bool> is_cancelled_ = false;
  std::mutex mutex_;
  std::map<std::string, Location> locations_;
};

}  // namespace wintrail
