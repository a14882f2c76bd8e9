#pragma once

#include "coordination/cluster_directory.h"
#include "flow_control/flow_control.h"

namespace wintrail {

// Everything that a node's components share. The referenced objects outlive the components.
struct NodeEnvironment {
  NodeId node;
  Runtime& runtime;
  FileSystem& file_system;
  Network& network;
  KeyValueStore& store;
  ClusterDirectory& directory;
  FlowControl& flow_control;
};

}  // namespace wintrail
