// Finds out what is wrong with the store's members, for the cluster's status and metrics. For the event loop thread.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "coordination/etcd_store.h"
#include "runtime/async.h"

namespace wintrail {

enum class MemberState : uint8_t { kUnreachable, kLeaderless, kLearner, kVoting };

struct MemberHealth {
  std::string endpoint;
  std::string name;  // Empty if it has never been learnt.
  MemberState state = MemberState::kUnreachable;
  bool is_leader = false;
  uint64_t database_bytes = 0;
  std::string error;  // Why it is unreachable.
  uint64_t id = 0;
};

struct StoreHealth {
  std::vector<MemberHealth> members;
  std::set<std::string> alarms;  // etcd's names: NOSPACE, CORRUPT.
  // The store's answer to a write, if it is a refusal that a retry would not cure.
  std::string write_refusal;

  // True if too many coordinators wait with an empty disk for the others to have a quorum.
  bool has_empty_majority() const;
  bool refuses_writes() const { return !alarms.empty() || !write_refusal.empty(); }
};

class StoreInspector {
 public:
  // It reports on options.endpoints, because the URLs that members advertise need not be reachable from a node.
  StoreInspector(Runtime& runtime, HttpClient& http_client, EtcdStoreOptions options);

  Task<StoreHealth> inspect_store();
  // At most about half a minute old. It has no members before the first inspection.
  const StoreHealth& get_last_health() const { return last_health_; }

 private:
  Task<> inspect_periodically();
  Task<Ok> inspect_member(MemberHealth& member, std::set<std::string>& alarms);
  Task<> identify_members(std::string endpoint, StoreHealth& health);
  Task<std::string> probe_write(std::string endpoint);

  Runtime& runtime_;
  HttpClient& http_client_;
  EtcdStoreOptions options_;
  StoreHealth last_health_;
  TaskScope tasks_;
};

}  // namespace wintrail
