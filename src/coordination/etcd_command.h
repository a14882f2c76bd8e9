// The command line and environment of a supervised etcd member.
#pragma once

#include "coordination/child_process.h"
#include "coordination/supervisor.h"

namespace wintrail {

// Every insert in the cluster waits for etcd, so it must not queue behind the nodes on its machine.
inline constexpr int kCoordinatorNiceValue = -10;

// How a member finds the others when its disk is empty. etcd ignores this once it has a write-ahead log.
struct InitialCluster {
  std::vector<std::string> members;  // name=peer_url
  // Set only to form a new store. It makes the ids of the store and its members differ from all earlier ones.
  std::string formation_token;
};

std::string get_etcd_directory(const SupervisorOptions& options);
std::string get_wal_directory(const SupervisorOptions& options);
ProcessOptions make_etcd_command(const SupervisorOptions& options, const InitialCluster& cluster);

}  // namespace wintrail
