#include "coordination/store_recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "coordination/etcd_protocol.h"
#include "runtime/async.h"

namespace wintrail {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr Duration kPollInterval = 50ms;
// Supervisors that are still starting get this long before a majority forms the store without them.
constexpr Duration kStragglerTimeout = 3s;
constexpr Duration kSurveyTimeout = 10s;
constexpr Duration kFormationTimeout = 15s;

struct EmptyMember {
  std::string endpoint;
  std::string cluster_id;
  std::string name;
  std::string peer_url;
};

Task<Result<std::string>> probe_quorum(HttpClient& http_client, std::string endpoint) {
  etcd::Call probe = etcd::make_quorum_probe();
  probe.requires_leader = true;
  const auto response = co_await etcd::call_member(http_client, endpoint, std::move(probe), kCallTimeout);
  if (!response) co_return response.get_error();
  co_return endpoint;
}

Task<Result<EmptyMember>> describe_empty_member(HttpClient& http_client, std::string endpoint) {
  const auto response = co_await http_client.send_request(
      endpoint, {.method = "GET", .path = std::string(kEmptyMemberPath)}, kCallTimeout);
  if (!response) co_return make_error(ErrorCode::kNoQuorum, "{}: {}", endpoint, response.get_error().message);
  if (response->status != 200) co_return make_error(ErrorCode::kNoQuorum, "{} has data but no quorum", endpoint);
  co_return capture_failure([&] {
    const boost::json::object member = etcd::parse_response(*response);
    return EmptyMember{endpoint, etcd::get_text(member, "cluster_id"), etcd::get_text(member, "name"),
                       etcd::get_text(member, "peer_url")};
  });
}

struct Survey {
  std::vector<EmptyMember> empty_members;  // By name.
  std::vector<std::string> descriptions;
};

Task<Survey> survey_members(Runtime& runtime, HttpClient& http_client, std::vector<std::string> endpoints) {
  TaskGroup<Result<EmptyMember>> calls(runtime);
  for (const std::string& endpoint : endpoints) calls.spawn_task(describe_empty_member(http_client, endpoint));
  Survey survey;
  while (const auto member = co_await calls.wait_for_result()) {
    survey.descriptions.push_back(*member ? (*member)->endpoint + " is empty" : member->get_error().message);
    if (*member) survey.empty_members.push_back(**member);
  }
  std::ranges::sort(survey.empty_members, {}, &EmptyMember::name);
  co_return survey;
}

// A member accepts one request. Every caller asks the same member first, so two concurrent callers form one store.
Task<Status> form_store(Runtime& runtime, HttpClient& http_client, std::vector<EmptyMember> members) {
  boost::json::array peers;
  for (const EmptyMember& member : members) peers.emplace_back(fmt::format("{}={}", member.name, member.peer_url));
  const std::string body =
      boost::json::serialize(boost::json::object{{"cluster_id", members.front().cluster_id},
                                                 {"token", fmt::format("{:016x}", runtime.draw_random())},
                                                 {"members", std::move(peers)}});
  for (const EmptyMember& member : members) {
    const auto response =
        co_await etcd::call_member(http_client, member.endpoint, {kEmptyMemberPath, body}, kCallTimeout);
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
    TaskGroup<Result<std::string>> probes(runtime);
    for (const std::string& endpoint : endpoints) probes.spawn_task(probe_quorum(http_client, endpoint));
    size_t unreachable_count = 0;
    while (const auto endpoint = co_await probes.wait_for_result()) {
      if (*endpoint) co_return **endpoint;
      unreachable_count += endpoint->get_error().code == ErrorCode::kUnreachable;
    }
    if (runtime.get_time() >= deadline || 2 * unreachable_count > endpoints.size()) co_return std::nullopt;
    co_await sleep_for(runtime, kPollInterval);
  }
}

Task<bool> is_store_lost(Runtime& runtime, HttpClient& http_client, std::vector<std::string> endpoints) {
  co_return 2 * (co_await survey_members(runtime, http_client, endpoints)).empty_members.size() > endpoints.size();
}

Task<Status> ensure_store_exists(Runtime& runtime, HttpClient& http_client, std::vector<std::string> endpoints,
                                 EmptyMemberRule rule) {
  const TimePoint start_time = runtime.get_time();
  TimePoint deadline = start_time + kSurveyTimeout;
  bool is_formed = false;
  while (!co_await find_quorum_member(runtime, http_client, endpoints)) {
    Survey survey = co_await survey_members(runtime, http_client, endpoints);
    const bool accepts_majority =
        rule == EmptyMemberRule::kMajority && runtime.get_time() > start_time + kStragglerTimeout;
    if (!is_formed &&
        survey.empty_members.size() >= (accepts_majority ? (endpoints.size() / 2) + 1 : endpoints.size())) {
      const Status formation = co_await form_store(runtime, http_client, std::move(survey.empty_members));
      is_formed = static_cast<bool>(formation);
      if (is_formed) deadline = runtime.get_time() + kFormationTimeout;
      if (!is_formed) survey.descriptions.push_back(formation.get_error().message);
    }
    if (runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kNoQuorum, "{}: {}",
                           is_formed ? "the new store has no quorum; check that the coordinators reach each other's "
                                       "peer addresses, and repeat this command"
                                     : "the store has no quorum, and too few coordinators wait with an empty data "
                                       "directory to form a new one",
                           fmt::join(survey.descriptions, "; "));
    }
    co_await sleep_for(runtime, kPollInterval);
  }
  co_return Ok{};
}

}  // namespace wintrail
