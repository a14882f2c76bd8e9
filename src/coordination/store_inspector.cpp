#include "coordination/store_inspector.h"

#include <algorithm>
#include <boost/json/value.hpp>

#include "coordination/etcd_alarms.h"
#include "coordination/etcd_membership.h"
#include "coordination/store_recovery.h"

namespace wintrail {
namespace {

constexpr Duration kCallTimeout = 1s;
// Every node asks every member, so a shorter interval would load the store of a large cluster.
constexpr Duration kInspectionInterval = 30s;

}  // namespace

bool StoreHealth::has_empty_majority() const {
  const auto is_empty = [](const MemberHealth& member) {
    return member.error.find(kEmptyMemberNotice) != std::string::npos;
  };
  return 2 * std::ranges::count_if(members, is_empty) > std::ssize(members);
}

StoreInspector::StoreInspector(Runtime& runtime, HttpClient& http_client, EtcdStoreOptions options)
    : runtime_(runtime), http_client_(http_client), options_(std::move(options)) {
  tasks_.spawn_task(inspect_periodically());
}

Task<> StoreInspector::inspect_periodically() {
  co_await sleep_for(runtime_, Duration(runtime_.draw_random() % kInspectionInterval.count()));
  while (true) {
    co_await inspect_store();
    co_await sleep_for(runtime_, kInspectionInterval);
  }
}

Task<StoreHealth> StoreInspector::inspect_store() {
  StoreHealth health;
  for (size_t index = 0; index < options_.endpoints.size(); ++index) {
    health.members.push_back(
        {options_.endpoints[index], last_health_.members.empty() ? "" : last_health_.members[index].name});
  }
  TaskGroup<Ok> calls(runtime_);
  for (MemberHealth& member : health.members) calls.spawn_task(inspect_member(member, health.alarms));
  while (!calls.empty()) co_await calls.wait_for_result();
  // A follower would hold the write until the election of a dead leader's successor.
  auto voter = std::ranges::find_if(health.members, &MemberHealth::is_leader);
  if (voter == health.members.end())
    voter = std::ranges::find(health.members, MemberState::kVoting, &MemberHealth::state);
  if (voter != health.members.end()) {
    calls.spawn_task(yield_ok(identify_members(voter->endpoint, health)));
    const TimePoint deadline = runtime_.get_time() + kCallTimeout;
    health.write_refusal = co_await probe_write(voter->endpoint);
    co_await calls.wait_for_result(deadline);
  }
  last_health_ = health;
  co_return last_health_;
}

Task<Ok> StoreInspector::inspect_member(MemberHealth& member, std::set<std::string>& alarms) {
  const auto status = co_await etcd::call_member(http_client_, member.endpoint, {etcd::kStatusPath}, kCallTimeout);
  const Status parsed = capture_failure([&] {
    const uint64_t leader_id = etcd::get_integer(*status, "leader");
    member.id = etcd::get_integer(etcd::get_object(*status, "header"), "member_id");
    member.is_leader = leader_id == member.id;
    member.database_bytes = etcd::get_integer(*status, "dbSize");
    if (leader_id == 0) {
      member.state = MemberState::kLeaderless;
    } else if (etcd::get_flag(*status, "isLearner")) {
      member.state = MemberState::kLearner;
    } else {
      member.state = MemberState::kVoting;
      // Any other member may not have learnt that an alarm was cleared.
      alarms.merge(etcd::list_alarm_names(*status));
    }
  });
  if (!parsed) member.error = parsed.get_error().message;
  co_return Ok{};
}

Task<> StoreInspector::identify_members(std::string endpoint, StoreHealth& health) {
  const auto is_identified = [](const MemberHealth& member) { return member.id != 0 && !member.name.empty(); };
  if (std::ranges::all_of(health.members, is_identified)) co_return;
  std::vector<etcd::MemberRecord> records;
  try {
    records = co_await etcd::list_members(http_client_, endpoint);
  } catch (const Failure&) {
    co_return;
  }
  std::vector<MemberHealth*> unlisted_members;
  for (MemberHealth& member : health.members) {
    const auto record = std::ranges::find_if(records, [&](const etcd::MemberRecord& candidate) {
      return candidate.id == member.id || candidate.client_url == member.endpoint;
    });
    if (record != records.end()) {
      member.name = record->name;
      records.erase(record);
    } else if (member.state == MemberState::kUnreachable) {
      unlisted_members.push_back(&member);
    }
  }
  if (unlisted_members.size() != 1 || records.size() != 1 || records[0].client_url.empty()) co_return;
  // The member may have been replaced at another address, which nodes learn only in a rolling restart.
  unlisted_members[0]->name = records[0].name;
  MemberHealth replacement{records[0].client_url, records[0].name};
  co_await inspect_member(replacement, health.alarms);
  if (replacement.id == records[0].id) *unlisted_members[0] = std::move(replacement);
}

// The comparison fails, so nothing is written. etcd checks its quota and the client's rights before it compares.
Task<std::string> StoreInspector::probe_write(std::string endpoint) {
  const auto response = co_await etcd::execute_on_member(
      http_client_, std::move(endpoint), options_.key_prefix,
      {.comparisons = {{"probe", "never stored"}}, .puts = {{"probe", ""}}}, kCallTimeout);
  co_return !response && etcd::is_permanent_error(response.get_error()) ? response.get_error().message : "";
}

}  // namespace wintrail
