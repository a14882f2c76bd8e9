// A coordinator's data directory: etcd's files, and a marker that is also kept in the store.
//
// The marker advances every few seconds, on the disk first. A disk whose marker is behind the store's is an old copy.
// One that is more than a step ahead belongs to a history that the store has lost.
#pragma once

#include <optional>
#include <string>

#include "common/file_descriptor.h"
#include "coordination/supervisor.h"
#include "disk/file_system.h"
#include "http/http.h"

namespace wintrail {

// Outside any cluster's key prefix, so that a store that holds only markers counts as empty.
inline constexpr std::string_view kMarkerKeyPrefix = "/wintrail-coordinators/";

struct MemberMarker {
  uint32_t format_version = 1;
  ClusterId cluster_id;
  std::string name;
  uint64_t sequence = 0;
  uint64_t generation = 0;  // See SupervisorOptions.
};

std::string encode_marker(const MemberMarker& marker);
// Throws Failure(kCorrupt).
MemberMarker decode_marker(std::string_view bytes);

struct StoredMarker {
  std::optional<std::string> value;
  // 0 if the store has no marker of this member.
  uint64_t sequence = 0;
  // True if the store has the marker of any member of this cluster.
  bool is_store_identified = false;
  uint64_t generation = 0;
};

// All functions throw Failure. File operations block the event loop, which has nothing else to do meanwhile. Each
// request goes to the one member at `endpoint`, because another may hold a diverged history.
class MemberDisk {
 public:
  // Locks the directory. `options` must outlive the object.
  MemberDisk(HttpClient& http_client, const SupervisorOptions& options);

  bool has_write_ahead_log() const;
  // False from erase_disk(0) until the first attempt to advance the marker.
  bool has_advanced_marker() const { return marker_.sequence != 0; }
  // Why the disk is suspect; empty if it is not.
  const std::string& get_suspicion() const { return suspicion_; }
  void set_suspicion(std::string reason) { suspicion_ = std::move(reason); }

  // True if the member of this name at another address, which wrote `stored`, has replaced this one.
  bool is_replaced(const StoredMarker& stored) const;

  void erase_disk(uint64_t stored_sequence);
  Task<StoredMarker> read_stored_marker(std::string endpoint);
  // Succeeds only once the member at `endpoint` has applied the write.
  // Yields false if the store is full.
  Task<bool> advance_marker(std::string endpoint);
  // Compares the disk with the quorum that `endpoint` is part of, and records any disagreement as the suspicion.
  Task<> verify_disk(std::string endpoint);

 private:
  void save_marker();

  HttpClient& http_client_;
  const SupervisorOptions& options_;
  std::unique_ptr<FileSystem> file_system_;
  FileDescriptor directory_lock_;
  MemberMarker marker_;
  // The result of the last advance_marker, if it succeeded. It saves the next one a read.
  std::optional<StoredMarker> written_marker_;
  std::string suspicion_;
};

}  // namespace wintrail
