// Restores a backup's older parts as tiered ones, so that they never need room on the disks all at once. Blocks, and
// throws Failure.
//
// The log of a restored shard must be equal on its three nodes and in the store, and a stub's description is known only
// once its part has been read. So the descriptions are shared through the cluster's directory in the object storage:
//
//   restore/<shard>-<part id>.plan   the stub of one part. It is created exclusively before the object is written.
//   restore/<shard>-<part id>        the same, once the object has been written and read back
//   restore/<shard>                  all stubs of the shard
//   restore/writes/<shard>-<part id>-<random number>
//                                    exists from before a write of the object until its writer has read it back
//   restore/bootstrap                the cluster may run, and delete objects. No missing object is uploaded again.
//
// A node writes an object only if it has the plan's checksum, so all writes of one name have the same bytes, unless the
// storage damages one. That write may replace an object that another node has recorded, so a record is no proof for an
// object that is listed in restore/writes. A stub keeps its part's id, by which a mask refers to it.
#pragma once

#include <set>

#include "backup/restore.h"
#include "shard_state/shard_state.h"

namespace wintrail {

// Thread-safe. Without ClusterMap::tiering, it tiers no part and sends no request.
class RestoredTier {
 public:
  // Passes the bytes of a part to the file.
  using PartDownload = std::function<void(WritableFile& output)>;

  RestoredTier(const RestoreSpecification& specification, Duration retry_timeout,
               ObjectStoreOpener open_store = open_object_store);

  // For the machine that plans the restore. Every node then finds the marker, which shows that it has the same
  // location.
  void write_marker() const;
  void check_location(const std::string& data_directory) const;

  bool is_due(const LoggedPart& part) const;
  // Returns the stub of `part`, which is in `state`. Unless some node has uploaded the part intact, it is
  // downloaded to `temporary_path`, uploaded, and removed.
  LoggedPart upload_part(ShardId shard, const ShardState& state, const LoggedPart& part, FileSystem& file_system,
                         const std::string& temporary_path, const PartDownload& download_part) const;
  // Returns std::nullopt if the object is gone, which the running cluster may have deleted.
  std::optional<std::string> read_stub_file(const LoggedPart& stub) const;

  // Returns the stubs of the due parts of `state`, or std::nullopt if no node has finished the shard.
  std::optional<std::vector<LoggedPart>> find_stubs(ShardId shard, const ShardState& state) const;
  void record_stubs(ShardId shard, const std::vector<LoggedPart>& stubs) const;
  // Also reads the objects that have an unverified write.
  void check_presence(ShardId shard, const std::vector<LoggedPart>& stubs) const;
  void record_bootstrap() const;

 private:
  // Returns the recorded stub, unless its object must be uploaded again. `own_write` is not counted as unverified.
  std::optional<LoggedPart> find_uploaded_stub(const std::string& record_name, const std::string& own_write = "") const;
  // Returns the record names of the parts in restore/writes.
  std::set<std::string> list_unverified_writes(const std::string& own_write = "") const;
  bool has_bootstrap_record() const;
  // Returns std::nullopt if the object is missing.
  std::optional<uint64_t> find_size(const std::string& object_name) const;
  // Reads the whole object, and returns false if it is missing or has another checksum.
  bool has_checksum(const std::string& object_name, uint64_t checksum) const;
  // Reads the object back, and repeats the write until it has `checksum`.
  void write_verified_object(const std::string& object_name, uint64_t byte_count, uint64_t checksum,
                             const std::function<ChunkSource()>& make_source) const;
  // Returns false if the object is damaged. Otherwise no other write of it is needed, and those are aborted.
  bool verify_object(const RemoteObject& object) const;
  // A damaged record counts as missing.
  std::optional<std::vector<LoggedPart>> read_record(const std::string& name) const;
  void write_record(const std::string& name, const std::vector<LoggedPart>& stubs) const;
  // Throws kConflict if another node has planned a different stub.
  void claim_plan(const std::string& name, const LoggedPart& stub) const;
  std::string format_record_name(const std::string& name) const;

  std::string location_;
  std::string cluster_directory_;
  int64_t tier_time_ns_ = INT64_MIN;
  Duration retry_timeout_;
  ObjectStoreOpener open_store_;
  std::unique_ptr<ObjectStore> store_;
};

}  // namespace wintrail
