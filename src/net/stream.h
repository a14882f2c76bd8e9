// A byte stream over a Socket, with or without TLS. OpenSSL works directly on the descriptor: Asio's TLS stream would
// hold four 17 KB buffers for each idle connection.
#pragma once

#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "net/socket.h"
#include "net/tls.h"

struct ssl_st;

namespace wintrail {

// A deadline that each transferred byte postpones, up to `max_stall` from now. Fixed if min_bytes_per_second is 0.
struct TransferDeadline {
  TimePoint time = kNoDeadline;
  Duration max_stall{};
  size_t min_bytes_per_second = 0;

  void record_progress(const Runtime& runtime, size_t byte_count);
};

// One coroutine may read while another writes.
class Stream {
 public:
  // The most ranges that one write_available call takes.
  static constexpr size_t kMaxRangeCount = 256;

  explicit Stream(Socket socket) : socket_(std::move(socket)) {}
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream() { end_handshake_loan(); }

  // Both throw Failure(kUnreachable). A handshake can take milliseconds of CPU, so it runs on worker threads.
  Task<> accept_tls(const TlsContext& context, TimePoint deadline, WorkClass work_class = WorkClass::kHandshake);
  Task<> connect_tls(const TlsContext& context, std::string host, TimePoint deadline);

  // These never block. They return the number of bytes transferred, possibly 0, or std::nullopt if the stream is closed
  // or broken. The next write must start with the bytes that this one left.
  std::optional<size_t> read_available(std::span<char> buffer);
  std::optional<size_t> write_available(std::span<const std::string_view> ranges);

  // Always suspends, so that a fast sender cannot monopolise the event loop.
  Socket::Awaiter wait_until_readable(TimePoint deadline) const;
  Socket::Awaiter wait_until_writable(TimePoint deadline) const;
  void interrupt_read_wait() const { socket_.interrupt_wait(Socket::kRead); }
  void set_poller(BatchPoller* poller) const { socket_.set_poller(poller); }

  // Consumes `ranges`. Yields false if the stream broke or the deadline passed.
  Task<bool> write_all(std::span<std::string_view> ranges, TransferDeadline deadline);
  // Signals the end of output; input can still be read.
  void shut_down_output();
  // Makes closing send a reset, and discard the output that the kernel holds.
  void reset_on_close() const;
  // Unlike the end of input, true only if the other side cannot receive either. That takes a write to find out.
  bool is_reset() const;

  // The Unix time at which the other side's certificate expires, if it has sent one.
  std::optional<int64_t> get_peer_expiry_seconds() const;
  EventLoop& get_loop() const { return socket_.get_loop(); }
  // Why the last operation failed.
  const std::string& get_close_reason() const { return close_reason_; }

 private:
  // Lends the session and its descriptor to a worker thread. Null once the stream is gone.
  struct SharedHandshakeState {
    std::mutex mutex;
    Stream* stream = nullptr;
  };
  struct HandshakeStep {
    bool is_complete = false;
    std::optional<Socket::Direction> direction;  // Unless it is complete or has failed.
  };
  struct TlsDeleter {
    void operator()(ssl_st* session) const;
  };

  void create_tls_session(const TlsContext& context);
  Task<> run_tls_handshake(TimePoint deadline, WorkTag tag);
  Task<HandshakeStep> run_handshake_step(TimePoint deadline, WorkTag tag);
  HandshakeStep advance_handshake();
  // Waits for a step that is running, and voids one that is queued.
  void end_handshake_loan();
  std::optional<size_t> read_tls(std::span<char> buffer);
  std::optional<size_t> write_tls(std::span<const std::string_view> ranges);
  // Returns the direction in which the failed OpenSSL call must wait, or std::nullopt after setting close_reason_.
  std::optional<Socket::Direction> classify_tls_error(int result);
  std::optional<size_t> classify_system_result(ssize_t result);

  Socket socket_;
  std::unique_ptr<ssl_st, TlsDeleter> tls_;
  // OpenSSL holds input, or the end of input, that the reactor will not report.
  bool has_buffered_input_ = false;
  bool is_tls_closed_ = false;
  std::string close_reason_;
  std::shared_ptr<SharedHandshakeState> handshake_state_;
};

// `tls` may be null. Throws Failure(kUnreachable).
Task<std::unique_ptr<Stream>> connect_stream(EventLoop& loop, HostAndPort address,
                                             std::shared_ptr<const TlsContext> tls, TimePoint deadline);

}  // namespace wintrail
