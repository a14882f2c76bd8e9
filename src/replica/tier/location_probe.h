// Shows that every node can use a location, and that all of them mean the same one.
#pragma once

#include "rpc/network.h"

namespace wintrail {

struct NodeContext;

// In order. The values are part of the wire format.
enum class ProbeStep : uint8_t {
  kWriteToken,  // At one node.
  kCheck,       // At every node: reads the token, and writes, lists and deletes an object of its own.
  kAccept,      // At the first node again: deletes the token, and writes a new location's marker.
  kReject,      // Instead: only deletes the token.
};

struct ProbeLocationRequest {
  static constexpr MessageType kType = MessageType::kProbeLocation;
  using Reply = Ok;

  std::string location;
  uint64_t token_id = 0;
  ProbeStep step = ProbeStep::kCheck;
  // The location must have its marker already. A new marker would make an unmounted volume count as the location.
  bool is_in_use = false;
};

Task<Status> serve_location_probe(NodeContext& context, ProbeLocationRequest request);

}  // namespace wintrail
