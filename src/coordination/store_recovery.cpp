#include "coordination/store_recovery.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "coordination/etcd_protocol.h"
#include "coordination/member_disk.h"
#include "runtime/async.h"

namespace wintrail {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr Duration kComparisonTimeout = 5s;
constexpr Duration kPollInterval = 50ms;
// Supervisors that are still starting get this long before a majority forms the store without them.
constexpr Duration kStragglerTimeout = 3s;
// Long enough to see the next pause of a stalled member.
constexpr Duration kSurveyTimeout = kStalledStoreTimeout + 6s;
constexpr Duration kFormationTimeout = 15s;
// Long enough for the supervisor of a diverged member to stop it, which takes about 17 s.
constexpr Duration kMajorityTimeout = 25s;

struct WaitingMember {
  std::string endpoint;
  bool has_data = false;
  std::string cluster_id;
  std::string name;
  std::string peer_url;
};

struct ApplyingMember {
  std::string endpoint;
  uint64_t revision = 0;
};

Task<Result<ApplyingMember>> probe_quorum(HttpClient& http_client, std::string endpoint) {
  const auto response = co_await etcd::call_member(http_client, endpoint, etcd::make_commit_probe(), kCallTimeout);
  co_return capture_failure(
      [&] { return ApplyingMember{endpoint, etcd::get_integer(etcd::get_object(*response, "header"), "revision")}; });
}

// Lists the members that have each applied a write.
Task<std::vector<ApplyingMember>> list_applying_members(Runtime& runtime, HttpClient& http_client,
                                                        std::vector<std::string> endpoints) {
  TaskGroup<Result<ApplyingMember>> probes(runtime);
  for (const std::string& endpoint : endpoints) probes.spawn_task(probe_quorum(http_client, endpoint));
  std::vector<ApplyingMember> members;
  while (const auto member = co_await probes.wait_for_result()) {
    if (*member) members.push_back(**member);
  }
  co_return members;
}

// Raft takes two logs for equal if they end in the same term, which a rollback can repeat. Both members then apply
// writes, but a conditional one succeeds on only one of them, whose supervisor may discard it later.
Task<Status> compare_members(HttpClient& http_client, std::vector<ApplyingMember> members) {
  const uint64_t revision = std::ranges::min(members, {}, &ApplyingMember::revision).revision;
  // Only the peer port offers a hash of all keys, so this compares their count, and the supervisors' markers.
  const std::array<std::string, 2> requests{
      fmt::format(R"({{"key":"AA==","range_end":"AA==","count_only":true,"revision":{}}})", revision),
      fmt::format(R"({{"key":"{}","range_end":"{}","revision":{}}})", absl::Base64Escape(std::string(kMarkerKeyPrefix)),
                  absl::Base64Escape(std::string(kMarkerKeyPrefix) + '\xff'), revision)};
  for (const std::string& request : requests) {
    std::optional<boost::json::object> expected_response;
    for (const ApplyingMember& member : members) {
      auto response =
          co_await etcd::call_member(http_client, member.endpoint, {etcd::kRangePath, request}, kComparisonTimeout);
      if (!response) co_return response.get_error();
      response->erase("header");
      if (expected_response && *response != *expected_response) {
        co_return make_error(ErrorCode::kNoQuorum,
                             "the store members {} and {} hold different data; start every coordinator, so that the "
                             "diverged one is replaced, and repeat this command",
                             members.front().endpoint, member.endpoint);
      }
      expected_response = std::move(*response);
    }
  }
  co_return Ok{};
}

std::string_view get_member_path(bool has_data) { return has_data ? kStalledMemberPath : kEmptyMemberPath; }

Task<Result<WaitingMember>> describe_member(HttpClient& http_client, std::string endpoint, FormationRule rule) {
  for (const bool has_data : {false, true}) {
    if (has_data && rule == FormationRule::kBootstrap) break;
    const auto response = co_await http_client.send_request(
        endpoint, {.method = "GET", .path = std::string(get_member_path(has_data))}, kCallTimeout);
    if (!response) co_return make_error(ErrorCode::kNoQuorum, "{}: {}", endpoint, response.get_error().message);
    if (response->status != 200) continue;
    co_return capture_failure([&] {
      const boost::json::object member = etcd::parse_response(*response);
      return WaitingMember{endpoint, has_data, etcd::get_text(member, "cluster_id"), etcd::get_text(member, "name"),
                           etcd::get_text(member, "peer_url")};
    });
  }
  co_return make_error(ErrorCode::kNoQuorum, "{} has data but no quorum", endpoint);
}

struct Survey {
  std::vector<WaitingMember> members;  // By name.
  std::vector<std::string> descriptions;
};

Task<Survey> survey_members(Runtime& runtime, HttpClient& http_client, std::vector<std::string> endpoints,
                            FormationRule rule) {
  TaskGroup<Result<WaitingMember>> calls(runtime);
  for (const std::string& endpoint : endpoints) calls.spawn_task(describe_member(http_client, endpoint, rule));
  Survey survey;
  while (const auto member = co_await calls.wait_for_result()) {
    if (*member) survey.members.push_back(**member);
    survey.descriptions.push_back(*member ? (*member)->endpoint + ((*member)->has_data ? " has stalled" : " is empty")
                                          : member->get_error().message);
  }
  std::ranges::sort(survey.members, {}, &WaitingMember::name);
  co_return survey;
}

// A member accepts one request. Every caller asks the same member first, so two concurrent callers form one store.
Task<Status> form_store(Runtime& runtime, HttpClient& http_client, std::vector<WaitingMember> members) {
  boost::json::array peers;
  for (const WaitingMember& member : members) peers.emplace_back(fmt::format("{}={}", member.name, member.peer_url));
  const std::string body =
      boost::json::serialize(boost::json::object{{"cluster_id", members.front().cluster_id},
                                                 {"token", fmt::format("{:016x}", runtime.draw_random())},
                                                 {"members", std::move(peers)}});
  for (const WaitingMember& member : members) {
    const auto response = co_await etcd::call_member(http_client, member.endpoint,
                                                     {get_member_path(member.has_data), body}, kCallTimeout);
    if (response) continue;
    if (&member == &members.front()) co_return response.get_error();
    spdlog::warn("{} was not told to form the store: {}", member.name, response.get_error().message);
  }
  co_return Ok{};
}

}  // namespace

Task<std::optional<std::string>> find_quorum_member(Runtime& runtime, HttpClient& http_client,
                                                    std::vector<std::string> endpoints, Duration retry_time) {
  const TimePoint deadline = runtime.get_time() + retry_time;
  while (true) {
    TaskGroup<Result<ApplyingMember>> probes(runtime);
    for (const std::string& endpoint : endpoints) probes.spawn_task(probe_quorum(http_client, endpoint));
    size_t unreachable_count = 0;
    while (const auto member = co_await probes.wait_for_result()) {
      if (*member) co_return (*member)->endpoint;
      unreachable_count += member->get_error().code == ErrorCode::kUnreachable;
    }
    if (runtime.get_time() >= deadline || 2 * unreachable_count > endpoints.size()) co_return std::nullopt;
    co_await sleep_for(runtime, kPollInterval);
  }
}

Task<bool> is_store_lost(Runtime& runtime, HttpClient& http_client, std::vector<std::string> endpoints) {
  const Survey survey = co_await survey_members(runtime, http_client, endpoints, FormationRule::kBootstrap);
  co_return 2 * survey.members.size() > endpoints.size();
}

Task<Status> ensure_store_exists(Runtime& runtime, HttpClient& http_client, std::vector<std::string> endpoints,
                                 FormationRule rule) {
  const TimePoint start_time = runtime.get_time();
  TimePoint deadline = start_time + kSurveyTimeout;
  bool is_formed = false;
  const size_t majority_count = (endpoints.size() / 2) + 1;
  while (true) {
    // One member's commit proves no quorum. A diverged follower acknowledges every index up to its own commit index
    // without storing the entries, so a leader with a shorter log commits alone until it reaches that index.
    const std::vector<ApplyingMember> members = co_await list_applying_members(runtime, http_client, endpoints);
    if (!members.empty()) {
      Status status = make_error(ErrorCode::kNoQuorum,
                                 "only {} of {} store members apply writes; check that the coordinators run and that "
                                 "their client addresses are reachable, and repeat this command",
                                 members.size(), endpoints.size());
      if (members.size() >= majority_count) status = co_await compare_members(http_client, members);
      // Either another member joins or the store stalls. No second store may be formed beside one that commits.
      if (status || runtime.get_time() >= start_time + kMajorityTimeout) co_return status;
      deadline = std::max(deadline, runtime.get_time() + (2 * kSurveyTimeout));
      co_await sleep_for(runtime, kPollInterval);
      continue;
    }
    Survey survey = co_await survey_members(runtime, http_client, endpoints, rule);
    // A member that is absent may complete a quorum when it returns, so no data is replaced without it.
    if (survey.members.size() < endpoints.size() &&
        std::erase_if(survey.members, std::mem_fn(&WaitingMember::has_data))) {
      // The others' pauses may come a whole period later.
      deadline = std::max(deadline, start_time + (2 * kSurveyTimeout));
    }
    const bool accepts_majority =
        rule == FormationRule::kRestore && runtime.get_time() > start_time + kStragglerTimeout;
    if (!is_formed && survey.members.size() >= (accepts_majority ? majority_count : endpoints.size())) {
      const Status formation = co_await form_store(runtime, http_client, std::move(survey.members));
      is_formed = static_cast<bool>(formation);
      if (is_formed) deadline = runtime.get_time() + kFormationTimeout;
      if (!is_formed) survey.descriptions.push_back(formation.get_error().message);
    }
    if (runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kNoQuorum, "{}: {}",
                           is_formed ? "the new store has no quorum; check that the coordinators reach each other's "
                                       "peer addresses, and repeat this command"
                                     : "the store has no quorum, and a new one needs all coordinators to run, or a "
                                       "majority of them to have an empty data directory",
                           fmt::join(survey.descriptions, "; "));
    }
    co_await sleep_for(runtime, kPollInterval);
  }
}

}  // namespace wintrail
