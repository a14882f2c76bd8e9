#include "http/web_socket.h"

#include <absl/strings/ascii.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/beast/core/bind_handler.hpp>
#include <boost/beast/core/buffers_prefix.hpp>
#include <boost/beast/websocket/stream.hpp>

#include "runtime/async.h"

namespace wintrail {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace websocket = beast::websocket;

// Lets Beast run its handlers on the event loop.
struct LoopExecutor {
  // It only holds the services of Beast's timers, which are never started.
  asio::execution_context& query(asio::execution::context_t /*property*/) const {
    static auto* const kContext = new asio::io_context;
    return *kContext;
  }
  static constexpr asio::execution::blocking_t query(asio::execution::blocking_t /*property*/) {
    return asio::execution::blocking_t::never;
  }
  template <class Function>
  void execute(Function function) const {
    loop->post_to_next_turn(std::move(function));
  }
  bool operator==(const LoopExecutor&) const noexcept = default;

  EventLoop* loop;
};

// Presents a Stream to Beast as an Asio AsyncStream.
class AsioStreamAdapter {
 public:
  using executor_type = LoopExecutor;

  AsioStreamAdapter(Stream& stream, Duration send_timeout)
      : stream_(stream), executor_{&stream.get_loop()}, send_timeout_(send_timeout) {}

  executor_type get_executor() const { return executor_; }
  bool has_timed_out() const { return has_timed_out_; }

  template <class Buffers, class Handler>
  void async_read_some(const Buffers& buffers, Handler handler) {
    const asio::mutable_buffer buffer = beast::buffers_front(buffers);
    if (!is_detached_)
      scope_.spawn_task(read_some({static_cast<char*>(buffer.data()), buffer.size()}, std::move(handler)));
  }

  template <class Buffers, class Handler>
  void async_write_some(const Buffers& buffers, Handler handler) {
    std::vector<std::string_view> ranges;
    for (const asio::const_buffer buffer : beast::buffers_range_ref(buffers)) {
      ranges.emplace_back(static_cast<const char*>(buffer.data()), buffer.size());
    }
    if (!is_detached_)
      scope_.spawn_task(write_ranges(std::move(ranges), beast::buffer_bytes(buffers), std::move(handler)));
  }

  template <class Handler>
  friend void async_teardown(beast::role_type /*role*/, AsioStreamAdapter& adapter, Handler handler) {
    asio::post(adapter.executor_, beast::bind_front_handler(std::move(handler), beast::error_code()));
  }
  friend void beast_close_socket(AsioStreamAdapter& /*adapter*/) {}

  // Abandons the pending operations. Beast's posted handlers may keep the adapter alive for longer than the Stream.
  void detach_stream() {
    is_detached_ = true;
    scope_.cancel_tasks();
  }

 private:
  template <class Handler>
  Task<> read_some(std::span<char> buffer, Handler handler) {
    std::optional<size_t> count = 0;
    while (count == 0 && !buffer.empty()) {
      co_await stream_.wait_until_readable(kNoDeadline);
      count = stream_.read_available(buffer);
    }
    complete_operation(std::move(handler), count);
  }

  template <class Handler>
  Task<> write_ranges(std::vector<std::string_view> ranges, size_t byte_count, Handler handler) {
    const TransferDeadline deadline{stream_.get_loop().get_time() + send_timeout_, send_timeout_, 1};
    const bool is_written = co_await stream_.write_all(ranges, deadline);
    has_timed_out_ = !is_written && stream_.get_loop().get_time() >= deadline.time && !stream_.is_reset();
    complete_operation(std::move(handler), is_written ? std::optional(byte_count) : std::nullopt);
  }

  template <class Handler>
  void complete_operation(Handler handler, std::optional<size_t> count) {
    const beast::error_code error = count ? beast::error_code() : asio::error::connection_reset;
    asio::post(executor_, beast::bind_front_handler(std::move(handler), error, count.value_or(0)));
  }

  Stream& stream_;
  executor_type executor_;
  Duration send_timeout_;
  bool is_detached_ = false;
  bool has_timed_out_ = false;
  TaskScope scope_;
};

class BeastWebSocket final : public WebSocket {
 public:
  BeastWebSocket(Stream& stream, Duration send_timeout)
      : loop_(stream.get_loop()), socket_(stream, send_timeout), send_lock_(loop_, 1) {
    socket_.auto_fragment(false);
    socket_.read_message_max(size_t{1} << 20);
  }
  ~BeastWebSocket() override { socket_.next_layer().detach_stream(); }

  Task<bool> accept_upgrade(const HttpRequest& request) {
    beast::http::request<beast::http::empty_body> upgrade(beast::http::string_to_verb(request.method), "/", 11);
    for (const auto& [name, value] : request.headers) {
      if (name == "host" || name == "connection" || name == "upgrade" || name.starts_with("sec-websocket-")) {
        upgrade.insert(name, value.substr(0, 1024));  // Beast throws for a very long value.
      }
    }
    socket_.set_option(websocket::stream_base::decorator(
        [](websocket::response_type& response) { response.set(beast::http::field::server, "wintrail"); }));
    co_return co_await run_operation([&](auto on_done) { socket_.async_accept(upgrade, on_done); });
  }

  Task<Status> send_text(std::string text, bool ends_message) override {
    co_return convert_to_status(co_await write_text(std::make_shared<std::string>(std::move(text)), ends_message));
  }

  Task<Status> send_ping() override {
    co_return convert_to_status(co_await run_operation([&](auto on_done) { socket_.async_ping({}, on_done); }));
  }

  // Reading also answers pings and the client's close frame.
  Task<> discard_messages() {
    const auto buffer = std::make_shared<std::array<char, 512>>();
    while (co_await run_operation([&](auto on_done) { socket_.async_read_some(asio::buffer(*buffer), on_done); },
                                  buffer)) {
    }
  }

  Task<> run_handler(std::function<Task<>(WebSocket&)> handler) {
    websocket::close_reason reason(websocket::close_code::normal);
    try {
      co_await handler(*this);
    } catch (const Failure& failure) {
      // The reason must be valid UTF-8 after truncation.
      std::string message = failure.get_error().message.substr(0, reason.reason.max_size());
      std::ranges::replace_if(message, std::not_fn(absl::ascii_isprint), '?');
      reason = {websocket::close_code::internal_error, message};
    }
    co_await run_operation([&](auto on_done) { socket_.async_close(reason, on_done); }, nullptr, loop_.get_time() + 5s);
  }

 private:
  Status convert_to_status(bool is_sent) const {
    if (is_sent) return Ok{};
    if (socket_.next_layer().has_timed_out()) return make_error(ErrorCode::kTimeout, "timeout while sending");
    return make_error(ErrorCode::kCancelled, "the WebSocket is closed");
  }

  // The operation owns `buffer_owner`, because it outlives a cancelled caller.
  template <class Start>
  Task<bool> run_operation(Start start, std::shared_ptr<void> buffer_owner = nullptr,
                           TimePoint deadline = kNoDeadline) {
    const Future<bool> succeeded(loop_);
    start([succeeded, buffer_owner](const beast::error_code& error, auto...) { succeeded.set_value(!error); });
    co_return (co_await succeeded.wait_until(deadline)).value_or(false);
  }

  // Beast allows one write at a time, so the permit is held by a coroutine that the caller cannot cancel.
  Task<bool> write_text(std::shared_ptr<std::string> text, bool ends_message) {
    const Future<bool> succeeded(loop_);
    writes_.spawn_task(
        write_exclusively(co_await send_lock_.acquire_permit(), std::move(text), ends_message, succeeded));
    co_return *co_await succeeded.wait_until(kNoDeadline);
  }

  Task<> write_exclusively(Semaphore::Permit /*permit*/, std::shared_ptr<std::string> text, bool ends_message,
                           Future<bool> succeeded) {
    succeeded.set_value(co_await run_operation(
        [&](auto on_done) { socket_.async_write_some(ends_message, asio::buffer(*text), on_done); }, text));
  }

  EventLoop& loop_;
  websocket::stream<AsioStreamAdapter, /*deflateSupported=*/false> socket_;
  Semaphore send_lock_;
  TaskScope writes_;
};

}  // namespace

Task<> serve_web_socket(Stream& stream, const HttpRequest& request, std::function<Task<>(WebSocket&)> handler,
                        Duration send_timeout) {
  BeastWebSocket socket(stream, send_timeout);
  if (!co_await socket.accept_upgrade(request)) co_return;
  TaskGroup<Ok> tasks(stream.get_loop());
  tasks.spawn_task(yield_ok(socket.discard_messages()));
  tasks.spawn_task(yield_ok(socket.run_handler(std::move(handler))));
  co_await tasks.wait_for_result();
}

}  // namespace wintrail
