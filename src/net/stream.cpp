#include "net/stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <system_error>

#include "runtime/async.h"

namespace wintrail {
namespace {

constexpr size_t kTlsRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr std::string_view kClosedByPeer = "the connection was closed by the other side";

// Returns the first record's worth of `ranges`, after `offset` bytes of the first range. Small ranges are copied into
// `buffer`, so that they share a record.
std::string_view gather_record(std::span<const std::string_view> ranges, size_t offset, std::span<char> buffer) {
  if (ranges.size() == 1 || ranges[0].size() - offset >= buffer.size()) return ranges[0].substr(offset, buffer.size());
  size_t size = 0;
  for (size_t index = 0; index < ranges.size() && size < buffer.size(); ++index) {
    size += ranges[index].copy(buffer.data() + size, buffer.size() - size, std::exchange(offset, 0));
  }
  return {buffer.data(), size};
}

// OpenSSL writes each record by itself. While the socket is corked, those writes share packets.
void set_cork(int descriptor, int is_corked) {
  setsockopt(descriptor, IPPROTO_TCP, TCP_CORK, &is_corked, sizeof is_corked);
}

// Also true after an error or a reset, which poll always reports.
bool has_poll_event(int descriptor, int16_t events) {
  pollfd entry{.fd = descriptor, .events = events};
  return poll(&entry, 1, 0) > 0;
}

// Drops the ranges that `byte_count` covers, and returns the rest of the count.
template <class Range>
size_t drop_covered_ranges(std::span<Range>& ranges, size_t byte_count) {
  for (; !ranges.empty() && ranges[0].size() <= byte_count; ranges = ranges.subspan(1)) byte_count -= ranges[0].size();
  return byte_count;
}

}  // namespace

void TransferDeadline::record_progress(const Runtime& runtime, size_t byte_count) {
  if (min_bytes_per_second == 0) return;
  time = std::min(time + Duration(1s) * static_cast<int64_t>(byte_count) / static_cast<int64_t>(min_bytes_per_second),
                  runtime.get_time() + max_stall);
}

void Stream::TlsDeleter::operator()(ssl_st* session) const { SSL_free(session); }

void Stream::create_tls_session(const TlsContext& context) {
  tls_.reset(SSL_new(context.get_handle()));
  if (!tls_ || SSL_set_fd(tls_.get(), socket_.get_descriptor()) != 1) {
    throw_failure(ErrorCode::kUnreachable, "cannot create a TLS session: {}", take_tls_error());
  }
}

Task<> Stream::accept_tls(const TlsContext& context, TimePoint deadline, WorkClass work_class) {
  create_tls_session(context);
  SSL_set_accept_state(tls_.get());
  // Client hosts share the CPU equally. A host's newest connection goes first, because under overload its oldest are
  // about to time out.
  const auto rank = static_cast<uint64_t>((kNoDeadline - get_loop().get_time()).count());
  return run_tls_handshake(deadline, {work_class, std::hash<std::string>()(socket_.get_remote_host()), rank});
}

Task<> Stream::connect_tls(const TlsContext& context, std::string host, TimePoint deadline) {
  create_tls_session(context);
  SSL_set_connect_state(tls_.get());
  if (context.get_options().verifies_host_name) {
    // An empty name would disable the check.
    const bool is_ip_address = X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls_.get()), host.c_str()) == 1;
    if (host.empty() || (!is_ip_address && (SSL_set1_host(tls_.get(), host.c_str()) != 1 ||
                                            SSL_set_tlsext_host_name(tls_.get(), host.c_str()) != 1))) {
      throw_failure(ErrorCode::kUnreachable, "'{}' is not a valid TLS host name", host);
    }
  }
  return run_tls_handshake(deadline, WorkClass::kHandshake);
}

// On a worker thread, because OpenSSL's error queue belongs to the thread that made the call.
Stream::HandshakeStep Stream::advance_handshake() {
  // A client that timed out has left its hello in the socket, and the key exchange would delay the clients that wait.
  if (SSL_in_before(tls_.get()) == 1 && has_poll_event(socket_.get_descriptor(), POLLRDHUP)) {
    close_reason_ = kClosedByPeer;
    return {};
  }
  ERR_clear_error();
  const int result = SSL_do_handshake(tls_.get());
  if (result == 1) return {.is_complete = true};
  return {.direction = classify_tls_error(result)};
}

void Stream::end_handshake_loan() {
  if (const std::shared_ptr<SharedHandshakeState> state = std::move(handshake_state_)) {
    const std::scoped_lock lock(state->mutex);
    state->stream = nullptr;
  }
}

Task<Stream::HandshakeStep> Stream::run_handshake_step(TimePoint deadline, WorkTag tag) {
  const auto step = co_await run_cancellable_work(get_loop(), tag, deadline, [state = handshake_state_] {
    const std::scoped_lock lock(state->mutex);
    return state->stream != nullptr ? state->stream->advance_handshake() : HandshakeStep{};
  });
  if (!step) throw_failure(ErrorCode::kUnreachable, "TLS handshake timed out");
  co_return **step;
}

Task<> Stream::run_tls_handshake(TimePoint deadline, WorkTag tag) {
  handshake_state_ = std::make_shared<SharedHandshakeState>();
  handshake_state_->stream = this;
  HandshakeStep step{.direction = SSL_is_server(tls_.get()) == 1 ? Socket::kRead : Socket::kWrite};
  while (!step.is_complete) {
    if (!step.direction) throw_failure(ErrorCode::kUnreachable, "TLS handshake failed: {}", close_reason_);
    if (!co_await socket_.wait_until_ready(*step.direction, deadline)) {
      throw_failure(ErrorCode::kUnreachable, "TLS handshake timed out");
    }
    step = co_await run_handshake_step(deadline, tag);
    tag.rank = 0;  // A handshake that has begun is finished first.
  }
  end_handshake_loan();
  has_buffered_input_ = SSL_has_pending(tls_.get()) == 1;
}

std::optional<Socket::Direction> Stream::classify_tls_error(int result) {
  const int error_number = errno;
  switch (SSL_get_error(tls_.get(), result)) {
    case SSL_ERROR_WANT_READ:
      return Socket::kRead;
    case SSL_ERROR_WANT_WRITE:
      return Socket::kWrite;
    case SSL_ERROR_SYSCALL:
      close_reason_ = error_number == 0 ? kClosedByPeer : std::generic_category().message(error_number);
      break;
    case SSL_ERROR_ZERO_RETURN:
      close_reason_ = kClosedByPeer;
      break;
    default:
      close_reason_ = take_tls_error();
      if (const auto verify_result = SSL_get_verify_result(tls_.get()); verify_result != X509_V_OK) {
        close_reason_ += fmt::format(" ({})", X509_verify_cert_error_string(verify_result));
      }
  }
  return std::nullopt;
}

std::optional<size_t> Stream::classify_system_result(ssize_t result) {
  if (result >= 0) return result;
  if (errno == EAGAIN || errno == EINTR) return 0;
  close_reason_ = std::generic_category().message(errno);
  return std::nullopt;
}

std::optional<size_t> Stream::read_available(std::span<char> buffer) {
  if (tls_) return read_tls(buffer);
  const ssize_t result = recv(socket_.get_descriptor(), buffer.data(), buffer.size(), 0);
  if (result != 0) return classify_system_result(result);
  close_reason_ = kClosedByPeer;
  return std::nullopt;
}

std::optional<size_t> Stream::read_tls(std::span<char> buffer) {
  size_t size = 0;
  ERR_clear_error();
  while (!is_tls_closed_ && size < buffer.size()) {
    size_t count = 0;
    if (SSL_read_ex(tls_.get(), buffer.data() + size, buffer.size() - size, &count) != 1) {
      is_tls_closed_ = !classify_tls_error(0);
      has_buffered_input_ = is_tls_closed_;
      break;
    }
    size += count;
    has_buffered_input_ = SSL_has_pending(tls_.get()) == 1;
    // A short record is usually the sender's last, so another read would only return EAGAIN.
    if (!has_buffered_input_ && count < kTlsRecordBytes) break;
  }
  if (size == 0 && is_tls_closed_) return std::nullopt;
  return size;
}

std::optional<size_t> Stream::write_available(std::span<const std::string_view> ranges) {
  ranges = ranges.first(std::min(ranges.size(), kMaxRangeCount));
  if (tls_) return write_tls(ranges);
  std::array<iovec, kMaxRangeCount> vectors;
  std::ranges::transform(ranges, vectors.begin(),
                         [](std::string_view range) { return iovec{const_cast<char*>(range.data()), range.size()}; });
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = ranges.size()};
  return classify_system_result(sendmsg(socket_.get_descriptor(), &message, MSG_NOSIGNAL));
}

std::optional<size_t> Stream::write_tls(std::span<const std::string_view> ranges) {
  std::array<char, kTlsRecordBytes> buffer;
  size_t size = 0;
  bool is_corked = false;
  const absl::Cleanup uncork = [&] {
    if (is_corked) set_cork(socket_.get_descriptor(), 0);
  };
  ERR_clear_error();
  for (size_t offset = drop_covered_ranges(ranges, 0); !ranges.empty();) {
    const std::string_view record = gather_record(ranges, offset, buffer);
    if (record.size() == kTlsRecordBytes && !std::exchange(is_corked, true)) set_cork(socket_.get_descriptor(), 1);
    size_t count = 0;
    if (SSL_write_ex(tls_.get(), record.data(), record.size(), &count) != 1) {
      // The caller must learn of the records that were sent; the next call reports the error again.
      if (classify_tls_error(0) || size > 0) break;
      return std::nullopt;
    }
    size += count;
    offset = drop_covered_ranges(ranges, offset + count);
  }
  return size;
}

Socket::Awaiter Stream::wait_until_readable(TimePoint deadline) const {
  if (has_buffered_input_) interrupt_read_wait();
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

std::optional<int64_t> Stream::get_peer_expiry_seconds() const {
  const X509* certificate = tls_ ? SSL_get0_peer_certificate(tls_.get()) : nullptr;
  if (certificate == nullptr) return std::nullopt;
  return get_certificate_expiry_seconds(*certificate);
}

void Stream::reset_on_close() const {
  const linger option{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket_.get_descriptor(), SOL_SOCKET, SO_LINGER, &option, sizeof option);
}

void Stream::shut_down_output() {
  if (tls_ && !is_tls_closed_) SSL_shutdown(tls_.get());
  shutdown(socket_.get_descriptor(), SHUT_WR);
}

Task<std::unique_ptr<Stream>> connect_stream(EventLoop& loop, HostAndPort address,
                                             std::shared_ptr<const TlsContext> tls, TimePoint deadline) {
  auto stream = std::make_unique<Stream>(co_await connect_socket(loop, address, deadline));
  if (tls) co_await stream->connect_tls(*tls, address.host, deadline);
  co_return stream;
}

}  // namespace wintrail
