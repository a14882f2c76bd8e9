// A byte stream over a Socket, with or without TLS.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "net/socket.h"
#include "net/tls.h"

namespace wintrail {

class TlsSession;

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

  explicit Stream(Socket socket);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream();

  // Both throw Failure(kUnreachable). A handshake can take milliseconds of CPU, so it runs on worker threads.
  // For `may_join_late_flow`, see queue_handshake.
  Task<> accept_tls(const TlsContext& context, TimePoint deadline, WorkClass work_class = WorkClass::kHandshake,
                    bool may_join_late_flow = false);
  Task<> connect_tls(const TlsContext& context, std::string host, TimePoint deadline);

  // These never block. They return the number of bytes transferred, possibly 0, or std::nullopt if the stream is closed
  // or broken. The next write must start with the bytes that this one left.
  std::optional<size_t> read_available(std::span<char> buffer);
  std::optional<size_t> write_available(std::span<const std::string_view> ranges);

  // True if a transfer of this size is worth two thread switches, because the event loop is short of time.
  bool should_use_worker(size_t byte_count) const;
  // Runs `transfer`, which calls the methods above, on a worker thread. Nothing else may use the stream meanwhile.
  // Cancellation waits for a running `transfer`, so it may refer to the caller's variables.
  Task<> run_on_worker(std::function<void()> transfer);

  // Always suspends, so that a fast sender cannot monopolise the event loop.
  // If many `expected_bytes` are certain to follow, the wait lasts until most have arrived, instead of ending for each
  // packet. The caller must then read from time to time anyway, if it needs to notice a slow sender's progress.
  Socket::Awaiter wait_until_readable(TimePoint deadline, size_t expected_bytes = 0) const;
  Socket::Awaiter wait_until_writable(TimePoint deadline) const;
  void interrupt_read_wait() const { socket_.interrupt_wait(Socket::kRead); }
  void set_poller(BatchPoller* poller) const { socket_.set_poller(poller); }
  void set_deferred_poller(DeferredPoller* poller) const { socket_.set_deferred_poller(poller); }

  // Consumes `ranges`. Yields false if the stream broke or the deadline passed.
  Task<bool> write_all(std::span<std::string_view> ranges, TransferDeadline deadline);
  // Signals the end of output; input can still be read.
  void shut_down_output();
  // Makes closing send a reset, and discard the output that the kernel holds.
  void reset_on_close(bool is_enabled = true) const;
  // Returns the totals that the other side has acknowledged, and that this side's kernel has received.
  std::pair<uint64_t, uint64_t> count_transferred_bytes() const;
  // The received bytes that the kernel holds, including the overhead of TLS.
  size_t count_unread_bytes() const;
  // While it is locked, the kernel does not enlarge the buffer. Has no effect before Linux 5.15.
  void lock_receive_buffer(bool is_locked);
  // Unlike the end of input, true only if the other side cannot receive either. That takes a write to find out.
  bool is_reset() const;
  // The time since the kernel last received data, whenever this process read it.
  Duration get_input_age() const;

  // The Unix time at which the other side's certificate expires, if it has sent one.
  std::optional<int64_t> get_peer_expiry_seconds() const;
  // The records of both directions under a key that cannot be updated. 0 without TLS, and from TLS 1.3 on.
  uint64_t count_fixed_key_records() const;
  EventLoop& get_loop() const { return socket_.get_loop(); }
  // Why the last operation failed.
  const std::string& get_close_reason() const { return close_reason_; }

 private:
  Task<> run_tls_handshake(Socket::Direction first_direction, TimePoint deadline, WorkTag tag,
                           bool may_join_late_flow = false);
  // Yields false if `function` had not started by `start_deadline`.
  Task<bool> run_borrowed_function(WorkTag tag, TimePoint start_deadline, std::function<void()> function);
  std::optional<size_t> classify_system_result(ssize_t result);

  Socket socket_;
  std::string close_reason_;
  std::unique_ptr<TlsSession> tls_;
  bool is_receive_buffer_locked_ = false;
};

// `tls` may be null. Throws Failure(kUnreachable).
Task<std::unique_ptr<Stream>> connect_stream(EventLoop& loop, HostAndPort address,
                                             std::shared_ptr<const TlsContext> tls, TimePoint deadline);

}  // namespace wintrail
