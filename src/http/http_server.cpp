#include "http/http_server.h"

#include <sys/resource.h>

#include "http/http_session.h"
#include "runtime/async.h"

namespace wintrail {
namespace {

// Leaves descriptors for files and peers.
size_t get_connection_limit(const HttpServerLimits& limits) {
  rlimit open_files{};
  if (getrlimit(RLIMIT_NOFILE, &open_files) != 0) return limits.max_connection_count;
  return std::min<size_t>(limits.max_connection_count, open_files.rlim_cur / 4 * 3);
}

class TcpHttpServer final : public HttpServer {
 public:
  TcpHttpServer(EventLoop& loop, const HttpServerOptions& options)
      : context_{loop, options, FairBudget(options.limits.max_buffered_body_bytes)},
        listener_(std::in_place, loop, options.listen_address),
        port_(listener_->get_port()),
        connection_limit_(get_connection_limit(options.limits)),
        session_ended_(loop) {
    accept_scope_.spawn_task(listener_->accept_connections(
        [this](Socket socket) { admit_connection(std::move(socket)); }, [this] { return context_.is_busy(); }));
  }

  uint16_t get_port() const override { return port_; }

  HttpServerStatistics get_statistics() const override {
    return {sessions_.size(), context_.active_request_count, context_.body_budget.get_used_bytes()};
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
  void admit_connection(Socket socket) {
    // Refusals hold descriptors too, so far beyond the limit a connection is closed without one.
    if (sessions_.size() >= connection_limit_ + connection_limit_ / 16 + 16) return;
    std::optional<Error> refusal;
    if (sessions_.size() >= connection_limit_) {
      refusal = make_error(ErrorCode::kOverloaded, "the server is at its limit of {} connections", connection_limit_);
    }
    session_scope_.spawn_task(run_session(sessions_.emplace(sessions_.end(), context_, std::move(socket), refusal)));
  }

  Task<> run_session(std::list<HttpSession>::iterator session) {
    const absl::Cleanup remove_session = [this, session] {
      sessions_.erase(session);
      session_ended_.notify_all();
    };
    co_await session->serve_requests();
  }

  HttpServerContext context_;
  std::optional<Listener> listener_;
  uint16_t port_;
  size_t connection_limit_;
  std::list<HttpSession> sessions_;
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
