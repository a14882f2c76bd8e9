#include "http/http_server.h"

#include "common/descriptor_budget.h"
#include "http/http_session.h"
#include "runtime/async.h"

namespace wintrail {
namespace {

class TcpHttpServer final : public HttpServer {
 public:
  TcpHttpServer(EventLoop& loop, const HttpServerOptions& options)
      : context_{loop, options, FairBudget(options.limits.max_buffered_body_bytes)},
        listener_(std::in_place, loop, options.listen_address),
        port_(listener_->get_port()),
        descriptors_(options.limits.max_connection_count),
        session_ended_(loop) {
    report_spare_descriptors();
    accept_scope_.spawn_task(listener_->accept_connections(
        [this](Socket socket) {
          const bool is_admitted = admit_connection(std::move(socket));
          dropped_connection_count_ += is_admitted ? 0 : 1;
          return is_admitted;
        },
        [this] { return context_.is_busy(); }));
  }

  uint16_t get_port() const override { return port_; }

  HttpServerStatistics get_statistics() const override {
    return {sessions_.size(), context_.active_request_count, context_.body_budget.get_used_bytes(),
            dropped_connection_count_};
  }

  Task<> stop_gracefully(TimePoint deadline) override {
    accept_scope_.cancel_tasks();
    listener_.reset();
    context_.is_stopping = true;
    for (HttpSession& session : sessions_) session.notify_stopping();
    co_await session_ended_.wait_until(deadline, [this] { return sessions_.empty(); });
    session_scope_.cancel_tasks();
  }

 private:
  // The last resort, for a host that opens connections faster than their requests can be read.
  bool should_shed_connection(const ClientHosts::Connection& host) const {
    return host.is_low_priority() &&
           host.get_host_new_connection_count() > context_.options.limits.max_handshake_count && context_.has_backlog();
  }

  // Returns false if it has closed `socket`.
  bool admit_connection(Socket socket) {
    ClientHosts::Connection host(context_.hosts, socket.get_remote_host());
    if (should_shed_connection(host)) return false;
    const size_t limit = descriptors_.get_connection_limit();
    // The reserve keeps the hosts that have filled the limit from shutting out the others.
    const bool may_use_reserve = !host.is_low_priority() && host.get_host_connection_count() <= limit / 4;
    const size_t max_count = limit + (may_use_reserve ? descriptors_.get_reserve_count() : 0);
    // Refusals hold descriptors too, so far beyond the limit a connection is closed without one.
    if (sessions_.size() >= max_count + descriptors_.get_refusal_count()) return false;
    std::optional<Error> refusal;
    if (sessions_.size() >= max_count) {
      refusal = make_error(ErrorCode::kOverloaded, "the server is at its limit of {} connections", limit);
    }
    session_scope_.spawn_task(
        run_session(sessions_.emplace(sessions_.end(), context_, std::move(socket), std::move(host), refusal)));
    return true;
  }

  void report_spare_descriptors() const {
    if (const auto& set_count = context_.options.set_spare_descriptor_count)
      set_count(descriptors_.get_spare_count(sessions_.size()));
  }

  Task<> run_session(std::list<HttpSession>::iterator session) {
    report_spare_descriptors();
    const absl::Cleanup remove_session = [this, session] {
      sessions_.erase(session);
      report_spare_descriptors();
      session_ended_.notify_all();
    };
    co_await session->serve_requests();
  }

  HttpServerContext context_;
  std::optional<Listener> listener_;
  uint16_t port_;
  DescriptorBudget descriptors_;
  std::list<HttpSession> sessions_;
  uint64_t dropped_connection_count_ = 0;
  Signal session_ended_;
  TaskScope session_scope_;
  TaskScope accept_scope_;
};

}  // namespace

std::unique_ptr<HttpServer> make_http_server(EventLoop& loop, HttpServerOptions options) {
  WINTRAIL_CHECK(options.handle_request && options.make_error_response,
                 "handle_request and make_error_response are required");
  return std::make_unique<TcpHttpServer>(loop, options);
}

}  // namespace wintrail
