// identity.json binds a data directory to one node of one cluster:
//
//   {"format_version": 1, "cluster_id": "5f0c1e7a9b3d2c41", "node_name": "node-0"}
#pragma once

#include <string>

#include "common/ids.h"
#include "coordination/cluster_map.h"
#include "disk/file_system.h"

namespace wintrail {

// Writes the file and returns true if `data_directory` has none. Otherwise it writes nothing, so it works on a full
// disk, and throws Failure if the file is unreadable, of a newer version, or names another cluster or node.
bool claim_data_directory(FileSystem& file_system, const std::string& data_directory, ClusterId cluster_id,
                          const std::string& node_name);

// A directory has the cluster's format version, or this one once a local log has needed it; see has_recovery_state.
inline constexpr uint32_t kRecoveryDirectoryFormat = 3;

// Raises the file's format_version to at least `version`, so that older binaries refuse to start. Throws Failure.
void raise_directory_format(FileSystem& file_system, const std::string& data_directory,
                            uint32_t version = kClusterFormatVersion);

}  // namespace wintrail
