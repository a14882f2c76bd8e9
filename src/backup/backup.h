// Copies a running cluster into a BackupRepository, and removes old backups. Blocks, and throws Failure.
#pragma once

#include "backup/repository.h"
#include "http/http.h"

namespace wintrail {

// Returns the body of a successful response, or throws Failure. For one thread at a time.
using NodeClient = std::function<std::string(HttpRequest)>;

struct BackupOptions {
  TransferOptions transfer;
  // Reads each file that the repository already has, and copies it again if it is damaged.
  bool verifies_reused_files = false;
  // Refuses a location at which nothing may be pruned, before anything is copied.
  bool is_followed_by_pruning = false;
  // Only for the progress.
  uint64_t expected_bytes = 0;
  // Reaches any node.
  NodeClient cluster_client;
  // Returns a client for the node at an advertised URL, which makes one attempt for each request. Thread-safe.
  std::function<NodeClient(const std::string& url)> connect_to_node;
  // A node ends a lease after an idle minute, which one request to the store may exceed.
  Duration lease_renewal_interval = 15s;
};

struct BackupResult {
  BackupEntry entry;
  Manifest manifest;
  TransferProgress progress;
};

BackupResult create_backup(const BackupRepository& repository, const BackupOptions& options);

struct PrunePlan {
  std::vector<BackupEntry> backups;
  ObjectSizes files;
};

// Keeps the last `kept_count` backups up to `newest`, all later ones, and their files. A plan stays safe to apply at
// any later time. `newest` needs BackupOptions::is_followed_by_pruning.
PrunePlan plan_pruning(const BackupRepository& repository, const BackupResult& newest, size_t kept_count);
void apply_pruning(const BackupRepository& repository, const PrunePlan& plan);

}  // namespace wintrail
