#include "coordination/etcd_membership.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <protozero/pbf_writer.hpp>

namespace wintrail::etcd {
namespace {

std::string get_first_url(const boost::json::object& member, std::string_view name) {
  const boost::json::array& urls = get_array(member, name);
  return urls.empty() || !urls[0].is_string() ? "" : urls[0].get_string().c_str();
}

Task<std::vector<MemberRecord>> call_cluster(HttpClient& http_client, std::string endpoint, std::string_view path,
                                             boost::json::object request) {
  const boost::json::object response =
      *co_await call_member(http_client, endpoint, {path, boost::json::serialize(request), true}, kMembershipTimeout);
  std::vector<MemberRecord> members;
  for (const boost::json::value& value : get_array(response, "members")) {
    const boost::json::object& member = require_object(value);
    members.push_back({get_integer(member, "ID"), get_text(member, "name"), get_first_url(member, "peerURLs"),
                       get_first_url(member, "clientURLs"), get_flag(member, "isLearner")});
  }
  co_return members;
}

uint64_t get_member_id(const boost::json::object& response) {
  return get_integer(get_object(response, "header"), "member_id");
}

}  // namespace

Task<std::vector<MemberRecord>> list_members(HttpClient& http_client, std::string endpoint) {
  return call_cluster(http_client, std::move(endpoint), "/v3/cluster/member/list", {});
}

Task<std::vector<MemberRecord>> add_learner(HttpClient& http_client, std::string endpoint, std::string peer_url) {
  boost::json::array peer_urls;
  peer_urls.emplace_back(peer_url);
  return call_cluster(http_client, std::move(endpoint), "/v3/cluster/member/add",
                      {{"peerURLs", std::move(peer_urls)}, {"isLearner", true}});
}

Task<> remove_member(HttpClient& http_client, std::string endpoint, uint64_t id) {
  co_await call_cluster(http_client, endpoint, "/v3/cluster/member/remove", {{"ID", std::to_string(id)}});
}

Task<> promote_learner(HttpClient& http_client, std::string endpoint, uint64_t id) {
  co_await call_cluster(http_client, endpoint, "/v3/cluster/member/promote", {{"ID", std::to_string(id)}});
}

// This is the message with which a leader ends a transfer. A starved leader takes up to a second to send it when it is
// asked through the client API. Raft's safety does not depend on when elections start.
Task<> start_election(HttpClient& http_client, std::string peer_url, boost::json::object status) {
  constexpr int kTimeoutNowType = 14;
  // Of raftpb.Message.
  enum Field : uint8_t { kType = 1, kTo = 2, kFrom = 3, kTerm = 4 };
  HttpRequest request{
      .method = "POST",
      .path = "/raft",
      .headers = {{"x-etcd-cluster-id", fmt::format("{:x}", get_integer(get_object(status, "header"), "cluster_id"))},
                  {"x-server-version", get_text(status, "version")},
                  {"x-min-cluster-version", "3.0.0"}}};
  protozero::pbf_writer message(request.body);
  message.add_enum(kType, kTimeoutNowType);
  message.add_uint64(kTo, get_member_id(status));
  message.add_uint64(kFrom, get_integer(status, "leader"));
  message.add_uint64(kTerm, get_integer(status, "raftTerm"));
  const HttpResponse response = *co_await http_client.send_request(peer_url, std::move(request), kMembershipTimeout);
  if (response.status != 204) {
    throw_failure(ErrorCode::kNoQuorum, "{} answered MsgTimeoutNow with HTTP status {}", peer_url, response.status);
  }
}

Task<bool> has_diverged(HttpClient& http_client, std::string local_endpoint, std::vector<std::string> endpoints,
                        std::string key) {
  const Call read{kRangePath, fmt::format(R"({{"key":"{}"}})", absl::Base64Escape(key)), true};
  const boost::json::object local = *co_await call_member(http_client, local_endpoint, read, kMembershipTimeout);
  std::vector<boost::json::array> other_answers;
  for (const std::string& endpoint : endpoints) {
    const auto response = co_await call_member(http_client, endpoint, read, kMembershipTimeout);
    if (response && get_member_id(*response) != get_member_id(local))
      other_answers.push_back(get_array(*response, "kvs"));
  }
  co_return other_answers.size() >= 2 && other_answers[0] != get_array(local, "kvs") &&
      std::ranges::all_of(other_answers, [&](const auto& answer) { return answer == other_answers[0]; });
}

// The JSON gateway has no route to HashKV, so this is the request of etcd's own corruption check.
Task<bool> has_different_hash(HttpClient& http_client, std::string local_endpoint, std::string local_peer_url) {
  const boost::json::object status =
      *co_await call_member(http_client, local_endpoint, {kStatusPath}, kMembershipTimeout);
  const HttpRequest request{
      .method = "GET",
      .path = "/members/hashkv",
      .body = fmt::format(R"({{"revision":{}}})", get_integer(get_object(status, "header"), "revision"))};
  struct Hash {
    uint64_t value = 0;
    uint64_t compact_revision = 0;
  };
  std::optional<Hash> local_hash;
  std::vector<Hash> other_hashes;
  for (const MemberRecord& member : co_await list_members(http_client, local_endpoint)) {
    const bool is_local = member.id == get_member_id(status);
    const Result<HttpResponse> response =
        co_await http_client.send_request(is_local ? local_peer_url : member.peer_url, request, kMembershipTimeout);
    const auto body = capture_failure([&] { return parse_response(*response); });
    if (!body) continue;
    const Hash hash{get_integer(*body, "hash"), get_integer(*body, "compact_revision")};
    if (is_local) local_hash = hash;
    if (!is_local) other_hashes.push_back(hash);
  }
  co_return local_hash&& other_hashes.size() >= 2 && std::ranges::all_of(other_hashes, [&](const Hash& hash) {
    return hash.compact_revision == local_hash->compact_revision && hash.value == other_hashes[0].value &&
           hash.value != local_hash->value;
  });
}

}  // namespace wintrail::etcd
