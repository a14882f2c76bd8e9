#include "net/stream.h"

#include <linux/socket.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <mutex>
#include <system_error>

#include "net/handshake_queue.h"
#include "net/tls_session.h"
#include "runtime/async.h"

namespace wintrail {
namespace {

// A transfer of this size takes the event loop about as long as submitting it to a worker does.
constexpr size_t kMinWorkerTransferBytes = size_t{32} << 10;
// A shorter wait would not save the two system calls that set and reset its threshold.
constexpr size_t kMinReadThresholdBytes = size_t{32} << 10;
// A typical inserted part. The kernel grows the socket's buffer to hold the threshold, or lowers the threshold.
constexpr size_t kMaxReadThresholdBytes = size_t{2} << 20;

// Also true after an error or a reset, which poll always reports.
bool has_poll_event(int descriptor, int16_t events) {
  pollfd entry{.fd = descriptor, .events = events};
  return poll(&entry, 1, 0) > 0;
}

}  // namespace

void TransferDeadline::record_progress(const Runtime& runtime, size_t byte_count) {
  if (min_bytes_per_second == 0) return;
  time = std::min(time + Duration(1s) * static_cast<int64_t>(byte_count) / static_cast<int64_t>(min_bytes_per_second),
                  runtime.get_time() + max_stall);
}

Stream::Stream(Socket socket) : socket_(std::move(socket)) {}

Stream::~Stream() = default;

Task<> Stream::accept_tls(const TlsContext& context, TimePoint deadline, WorkClass work_class,
                          bool may_join_late_flow) {
  tls_ = std::make_unique<TlsSession>(context, socket_.get_descriptor(), close_reason_, std::nullopt);
  // Client hosts share the CPU equally. A host's newest connection goes first, because under overload its oldest are
  // about to time out.
  const auto rank = static_cast<uint64_t>((kNoDeadline - get_loop().get_time()).count());
  return run_tls_handshake(Socket::kRead, deadline,
                           {work_class, std::hash<std::string>()(socket_.get_remote_host()), rank}, may_join_late_flow);
}

Task<> Stream::connect_tls(const TlsContext& context, std::string host, TimePoint deadline) {
  tls_ = std::make_unique<TlsSession>(context, socket_.get_descriptor(), close_reason_, std::move(host));
  return run_tls_handshake(Socket::kWrite, deadline, WorkClass::kHandshake);
}

uint64_t Stream::count_fixed_key_records() const { return tls_ ? tls_->count_fixed_key_records() : 0; }

Task<> Stream::run_tls_handshake(Socket::Direction first_direction, TimePoint deadline, WorkTag tag,
                                 bool may_join_late_flow) {
  TlsSession::HandshakeStep step{.direction = first_direction};
  const auto advance_handshake = [this, &step] {
    // A client that timed out has left its hello in the socket, and the key exchange would delay the clients that wait.
    const bool is_abandoned = !tls_->has_started_handshake() && has_poll_event(socket_.get_descriptor(), POLLRDHUP);
    if (is_abandoned) close_reason_ = kClosedByPeer;
    step = is_abandoned ? TlsSession::HandshakeStep{} : tls_->advance_handshake();
  };
  const HandshakeRunner run_step = [&](WorkTag step_tag, TimePoint start_deadline) {
    return run_borrowed_function(step_tag, start_deadline, advance_handshake);
  };
  while (!step.is_complete) {
    if (!step.direction) throw_failure(ErrorCode::kUnreachable, "TLS handshake failed: {}", close_reason_);
    bool has_run = co_await socket_.wait_until_ready(*step.direction, deadline);
    if (has_run) {
      Task<bool> run = std::exchange(may_join_late_flow, false) ? queue_handshake(get_loop(), tag, deadline, run_step)
                                                                : run_step(tag, deadline);
      has_run = co_await run;
    }
    if (!has_run) throw_failure(ErrorCode::kUnreachable, "TLS handshake timed out");
    tag.rank = 0;  // A handshake that has begun is finished first.
  }
}

Task<bool> Stream::run_borrowed_function(WorkTag tag, TimePoint start_deadline, std::function<void()> function) {
  struct SharedFunction {
    std::mutex mutex;
    std::function<void()> function;  // Empty once the caller has been cancelled.
  };
  const auto shared = std::make_shared<SharedFunction>();
  shared->function = std::move(function);
  const absl::Cleanup revoke_function = [&shared] {
    const std::scoped_lock lock(shared->mutex);
    shared->function = nullptr;
  };
  const auto result = co_await run_cancellable_work(get_loop(), tag, start_deadline, [shared] {
    const std::scoped_lock lock(shared->mutex);
    if (shared->function) shared->function();
  });
  if (result) result->throw_if_error();
  co_return result.has_value();
}

bool Stream::should_use_worker(size_t byte_count) const {
  return byte_count >= kMinWorkerTransferBytes && get_loop().should_offload_transfers();
}

Task<> Stream::run_on_worker(std::function<void()> transfer) {
  co_await run_borrowed_function(WorkClass::kSocket, kNoDeadline, std::move(transfer));
}

std::optional<size_t> Stream::classify_system_result(ssize_t result) {
  if (result >= 0) return result;
  if (errno == EAGAIN || errno == EINTR) return 0;
  close_reason_ = std::generic_category().message(errno);
  return std::nullopt;
}

std::optional<size_t> Stream::read_available(std::span<char> buffer) {
  if (tls_) return tls_->read_available(buffer);
  const ssize_t result = recv(socket_.get_descriptor(), buffer.data(), buffer.size(), 0);
  if (result != 0) return classify_system_result(result);
  close_reason_ = kClosedByPeer;
  return std::nullopt;
}

std::optional<size_t> Stream::write_available(std::span<const std::string_view> ranges) {
  ranges = ranges.first(std::min(ranges.size(), kMaxRangeCount));
  if (tls_) return tls_->write_available(ranges);
  std::array<iovec, kMaxRangeCount> vectors;
  std::ranges::transform(ranges, vectors.begin(),
                         [](std::string_view range) { return iovec{const_cast<char*>(range.data()), range.size()}; });
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = ranges.size()};
  return classify_system_result(sendmsg(socket_.get_descriptor(), &message, MSG_NOSIGNAL));
}

Socket::Awaiter Stream::wait_until_readable(TimePoint deadline, size_t expected_bytes) const {
  const size_t socket_bytes =
      expected_bytes - (tls_ ? std::min(expected_bytes, tls_->count_partial_record_bytes()) : 0);
  socket_.set_read_threshold(socket_bytes < kMinReadThresholdBytes ? 1
                                                                   : std::min(socket_bytes, kMaxReadThresholdBytes));
  if (tls_ && tls_->has_buffered_input()) interrupt_read_wait();
  return socket_.wait_until_ready(Socket::kRead, deadline);
}

Socket::Awaiter Stream::wait_until_writable(TimePoint deadline) const {
  return socket_.wait_until_ready(Socket::kWrite, deadline);
}

Task<bool> Stream::write_all(std::span<std::string_view> ranges, TransferDeadline deadline) {
  for (;;) {
    const std::optional<size_t> count = write_available(ranges);
    if (!count) co_return false;
    const size_t offset = drop_covered_ranges(ranges, *count);
    if (ranges.empty()) co_return true;
    ranges[0].remove_prefix(offset);
    deadline.record_progress(get_loop(), *count);
    if (!co_await wait_until_writable(deadline.time)) {
      close_reason_ = "timeout while sending";
      co_return false;
    }
  }
}

bool Stream::is_reset() const { return has_poll_event(socket_.get_descriptor(), 0); }

Duration Stream::get_input_age() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket_.get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::milliseconds(info.tcpi_last_data_recv);
}

std::optional<int64_t> Stream::get_peer_expiry_seconds() const {
  return tls_ ? tls_->get_peer_expiry_seconds() : std::nullopt;
}

std::pair<uint64_t, uint64_t> Stream::count_transferred_bytes() const {
  tcp_info info{};
  socklen_t length = sizeof info;
  getsockopt(socket_.get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &length);
  return {info.tcpi_bytes_acked, info.tcpi_bytes_received};
}

size_t Stream::count_unread_bytes() const {
  int byte_count = 0;
  ioctl(socket_.get_descriptor(), FIONREAD, &byte_count);
  return byte_count;
}

void Stream::lock_receive_buffer(bool is_locked) {
  if (std::exchange(is_receive_buffer_locked_, is_locked) == is_locked) return;
  const int locks = is_locked ? SOCK_RCVBUF_LOCK : 0;
  setsockopt(socket_.get_descriptor(), SOL_SOCKET, SO_BUF_LOCK, &locks, sizeof locks);
}

void Stream::reset_on_close(bool is_enabled) const {
  const linger option{.l_onoff = is_enabled ? 1 : 0, .l_linger = 0};
  setsockopt(socket_.get_descriptor(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

void Stream::shut_down_output() {
  if (tls_) tls_->shut_down_output();
  shutdown(socket_.get_descriptor(), SHUT_WR);
}

Task<std::unique_ptr<Stream>> connect_stream(EventLoop& loop, HostAndPort address,
                                             std::shared_ptr<const TlsContext> tls, TimePoint deadline) {
  auto stream = std::make_unique<Stream>(co_await connect_socket(loop, address, deadline));
  if (tls) co_await stream->connect_tls(*tls, address.host, deadline);
  co_return stream;
}

}  // namespace wintrail
