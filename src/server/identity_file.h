// identity.json binds a data directory to one node of one cluster:
//
//   {"format_version": 1, "cluster_id": "5f0c1e7a9b3d2c41", "node_name": "node-0"}
#pragma once

#include <string>

#include "common/ids.h"
#include "disk/file_system.h"

namespace wintrail {

// Writes the file and returns true if `data_directory` has none. Otherwise it writes nothing, so it works on a full
// disk, and throws Failure if the file is unreadable, of a newer version, or names another cluster or node.
bool claim_data_directory(FileSystem& file_system, const std::string& data_directory, ClusterId cluster_id,
                          const std::string& node_name);

// Sets the file's format_version to kClusterFormatVersion, so that older binaries refuse to start. Throws Failure.
void raise_directory_format(FileSystem& file_system, const std::string& data_directory);

}  // namespace wintrail
