#include "coordination/waiting_member.h"

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "coordination/etcd_protocol.h"
#include "coordination/store_recovery.h"

namespace wintrail {
namespace {

constexpr int kGrpcUnavailable = 14;
// Longer than the time between two of restore-log's requests.
constexpr Duration kReservationTime = 5s;

HttpResponse make_object_response(const boost::json::object& object, int status = 200) {
  return {.status = status, .headers = {{"Content-Type", "application/json"}}, .body = boost::json::serialize(object)};
}

HttpResponse make_gateway_error(const HttpRequest& /*request*/, const Error& error) {
  return make_object_response({{"code", kGrpcUnavailable}, {"message", error.message}}, 503);
}

}  // namespace

WaitingMemberServer::WaitingMemberServer(EventLoop& loop, const SupervisorOptions& options, bool has_data)
    : runtime_(loop), options_(options), has_data_(has_data), accepted_(loop) {
  TlsOptions tls = options.tls;
  tls.requires_client_certificate = true;
  server_ = make_http_server(loop, {.listen_address = options.listen_address,
                                    .tls = options.uses_tls() ? make_server_tls_context(tls) : nullptr,
                                    .handle_request = std::bind_front(&WaitingMemberServer::handle_request, this),
                                    .make_error_response = make_gateway_error});
}

Task<std::optional<InitialCluster>> WaitingMemberServer::wait_for_formation(TimePoint deadline) {
  if (co_await accepted_.wait_until(deadline, [this] { return formation_.has_value(); })) {
    co_await server_->stop_gracefully(runtime_.get_time() + 200ms);
    server_.reset();
  }
  co_return formation_;
}

Task<HttpResponse> WaitingMemberServer::handle_request(HttpRequest request) {
  if (request.find_header("origin")) throw_failure(ErrorCode::kForbidden, "requests from web pages are refused");
  if (request.path != (has_data_ ? kStalledMemberPath : kEmptyMemberPath) || formation_) {
    throw_failure(ErrorCode::kNoQuorum, "{} has {} and {}", options_.name,
                  has_data_ ? "stopped its member" : kEmptyMemberNotice,
                  formation_ ? "is forming a store" : "waits for a quorum, or for `wintrail admin restore-log`");
  }
  reservation_end_time_ = runtime_.get_time() + kReservationTime;
  if (request.method == "POST") {
    formation_ = parse_formation(std::move(request.body));
    accepted_.notify_all();
  }
  co_return make_object_response({{"cluster_id", fmt::format("{:016x}", options_.cluster_id)},
                                  {"name", options_.name},
                                  {"peer_url", options_.get_peer_url()}});
}

InitialCluster WaitingMemberServer::parse_formation(std::string body) const {
  const boost::json::object request = etcd::parse_response({.body = std::move(body)});
  InitialCluster cluster{.formation_token = etcd::get_text(request, "token")};
  for (const boost::json::value& member : etcd::get_array(request, "members")) {
    if (member.is_string()) cluster.members.emplace_back(member.get_string().c_str());
  }
  if (etcd::get_text(request, "cluster_id") != fmt::format("{:016x}", options_.cluster_id)) {
    throw_failure(ErrorCode::kConflict, "{} belongs to cluster {:016x}", options_.name, options_.cluster_id);
  }
  if (cluster.formation_token.empty() || 2 * cluster.members.size() <= options_.endpoints.size() ||
      std::ranges::count(cluster.members, fmt::format("{}={}", options_.name, options_.get_peer_url())) != 1) {
    throw_failure(ErrorCode::kBadRequest, "a new store needs a token and a majority of the {} members, {} among them",
                  options_.endpoints.size(), options_.name);
  }
  if (has_data_ && cluster.members.size() < options_.endpoints.size()) {
    throw_failure(ErrorCode::kBadRequest, "{} has data, which only a store of all {} members may replace",
                  options_.name, options_.endpoints.size());
  }
  return cluster;
}

}  // namespace wintrail
