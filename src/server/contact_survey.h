// Tells whether an outage is still the one that an operator saw. It uses only the nodes' memory, because the store and
// any disk may have been rolled back in between. For the event loop thread.
#pragma once

#include <map>
#include <set>

#include "recovery/restore_consent.h"
#include "replica/replica_host.h"
#include "rpc/tcp_network.h"

namespace wintrail {

struct ProcessTime {
  // Random. 0 for an earlier release, which reports nothing.
  uint32_t process_id = 0;
  uint64_t uptime_ms = 0;
};

// Of the nodes that answered.
using ProcessTimes = std::map<NodeId, ProcessTime>;

struct ContactReport {
  ProcessTime time;
  std::set<NodeId> contacts;
};

struct ListContactsRequest {
  static constexpr MessageType kType = MessageType::kListContacts;
  using Reply = ContactReport;

  // The reply lists the nodes from which the receiver has had a message after this uptime.
  std::optional<uint64_t> min_uptime_ms;
};

void serve_contact_reports(Runtime& runtime, TcpNetwork& network);

Task<ProcessTimes> collect_process_times(NodeEnvironment environment);

// Yields kConflict unless each process of `times` still answers, and none has heard since from an absent node that
// `consent` excuses. Such a node may have confirmed further lines.
Task<Status> check_outage_unchanged(NodeEnvironment environment, ProcessTimes times, RestoreConsent consent);

}  // namespace wintrail
