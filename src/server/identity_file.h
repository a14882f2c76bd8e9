// identity.json binds a data directory to one node of one cluster:
//
//   {"format_version": 5, "cluster_id": "5f0c1e7a9b3d2c41", "node_name": "node-0"}
#pragma once

#include <string>

#include "common/ids.h"
#include "coordination/cluster_map.h"
#include "disk/file_system.h"

namespace wintrail {

// The format_version of a directory that this release has opened before the cluster's raise. Only the previous release
// also opens it.
inline constexpr uint32_t kMinDirectoryFormat = kPreviousClusterFormatVersion;

// Writes the file and returns true if `data_directory` has none. Otherwise it raises the file to kMinDirectoryFormat
// unless the disk refuses that, and throws Failure if the file is unreadable, of a newer version, or names another
// cluster or node.
bool claim_data_directory(FileSystem& file_system, const std::string& data_directory, ClusterId cluster_id,
                          const std::string& node_name);

// Raises the file's format_version to at least `version`, so that older binaries refuse to start. Throws Failure.
void raise_directory_format(FileSystem& file_system, const std::string& data_directory,
                            uint32_t version = kClusterFormatVersion);

}  // namespace wintrail
