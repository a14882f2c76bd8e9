#pragma once

#include "flow_control/link_window.h"
#include "flow_control/machine_health.h"

namespace wintrail {

// The overload control that a node's inserts and queries share. See "Overload" in docs/internals/architecture.md.
struct FlowControl {
  FlowControl(NodeId node, Runtime& runtime, Network& network, ClusterMapSource get_map,
              LinkByteSource count_link_bytes = {})
      : health(node, runtime, network, std::move(get_map)),
        link(runtime, network, health, std::move(count_link_bytes)) {}

  MachineHealth health;
  LinkWindow link;
};

}  // namespace wintrail
