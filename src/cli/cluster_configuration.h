// A cluster's configuration directory, as `cluster init` writes it for real machines and `cluster up` for one.
//
//   cluster.toml                      what the cluster commands remember
//   ca.pem, ca-key.pem                the certificate authority
//   tokens.toml, <right>.token        all tokens, and the secret of each by itself
//   <process>/config.toml             with the other files that the process needs, named by relative paths
//
// Only its owner can read it. Every method throws Failure.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "coordination/cluster_map.h"
#include "disk/file_system.h"
#include "net/tls.h"

namespace wintrail {

// A query asks each shard of one group, and a mixed batch makes a piece for each group. See
// journal/shard-group-size.md.
inline constexpr uint32_t kDefaultShardsPerGroup = 2;

struct ClusterSettings {
  std::string cluster_id;  // Hexadecimal.
  uint32_t shard_count = 0;
  uint32_t shards_per_group = kDefaultShardsPerGroup;
  bool is_secured = true;
  bool is_bootstrapped = false;
  // Those of the cluster map, saved before a bootstrap writes to the store. Empty until the first one does.
  std::optional<int64_t> first_position;
  int64_t bootstrap_id = 0;
  // A process's data directory is `data_root`/<name>.
  std::string data_root;
  // Empty if the nodes use an etcd that the operator runs.
  std::vector<std::string> coordinator_names;
  std::vector<std::string> node_names;
  // Keys of every node's config.toml, later nodes included.
  std::map<std::string, std::string> node_defaults;
  // For `cluster up` and `cluster start` only.
  std::vector<std::string> node_flags;
};

struct ProcessLocation {
  std::string host;
  std::string machine;
  std::string site;
  uint16_t port = 0;
  uint16_t peer_port = 0;
  bool is_gateway_only = false;
};

// What a process's config.toml says now. The operator may have edited it.
struct ProcessConfiguration {
  NodeRecord record;
  bool is_coordinator = false;
  std::string config_file;
  std::string listen_address;
  std::string peer_listen_address;
  // Bypasses any proxy if the process listens on loopback; otherwise the advertised URL.
  std::string direct_url;
  std::vector<std::string> store_endpoints;
  std::string store_prefix;
  TlsOptions store_tls;
  // Empty unless the client port has a certificate of its own.
  std::string client_certificate_file;
};

class ClusterConfiguration {
 public:
  static bool is_present(const std::string& directory);
  // Removes what a creation has written if it was killed before save_settings. The caller excludes other creations.
  static void remove_incomplete_files(const std::string& directory);
  // Generates the cluster id and the credentials. The directory counts as present only after save_settings.
  ClusterConfiguration(std::string directory, ClusterSettings settings);
  explicit ClusterConfiguration(std::string directory);

  const std::string& get_directory() const { return directory_; }
  const ClusterSettings& get_settings() const { return settings_; }
  ClusterSettings& get_settings() { return settings_; }
  void save_settings() const;
  void write_file(const std::string& relative_path, std::string_view contents) const;
  ClusterId parse_cluster_id() const;

  // These return the new process's name.
  std::string add_coordinator(const ProcessLocation& location);
  std::string add_node(const ProcessLocation& location);
  // Writes the coordinator's directory anew, and its address into the configuration of every process.
  void relocate_coordinator(const std::string& name, const ProcessLocation& location);
  // Each assignment is NAME.KEY=VALUE, where NAME is a process, or `node` or `coordinator` for all of that role.
  void apply_assignments(const std::vector<std::string>& assignments);
  // Sets etcd_threads for the present number of nodes.
  void size_coordinators() const;
  // Issues each process a new certificate, and copies tokens.toml into each node's directory again.
  void refresh_credentials() const;

  // Coordinators first.
  std::vector<std::string> list_process_names() const;
  ProcessConfiguration read_process(const std::string& name) const;
  std::vector<NodeRecord> read_node_records() const;
  // The coordinators' direct URLs, or else the operator's etcd.
  std::vector<std::string> list_store_endpoints() const;
  // The secret of the token that has every right; empty if the cluster is not secured.
  std::string read_admin_secret() const;

 private:
  std::string read_file(const std::string& name) const;
  // A node does not start with an invalid copy of tokens.toml.
  void check_token_file() const;
  void create_shared_credentials() const;
  void write_process(const std::string& name, const ProcessLocation& location, bool is_coordinator) const;
  void write_process_credentials(const std::string& name) const;
  void set_process_value(const std::string& name, const std::string& key, const std::string& value) const;
  void update_store_endpoints(const std::vector<std::string>& names) const;

  std::string directory_;
  ClusterSettings settings_;
  std::unique_ptr<FileSystem> file_system_;
};

}  // namespace wintrail
