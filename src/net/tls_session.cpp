#include "net/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <sys/socket.h>

#include <algorithm>
#include <system_error>

namespace wintrail {
namespace {

static_assert(kTlsRecordBytes == SSL3_RT_MAX_PLAIN_LENGTH);
// With the header and tag of an AEAD.
constexpr size_t kUsualEncryptedRecordBytes = kTlsRecordBytes + 32;
// Half of a small level 2 cache.
constexpr size_t kBatchBytes = 16 * kUsualEncryptedRecordBytes;

// The last record of a batch may be a larger one, and follow a key update.
std::span<char> get_thread_buffer() {
  thread_local std::vector<char> buffer(kBatchBytes + SSL3_RT_MAX_PACKET_SIZE);
  return buffer;
}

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

// SSL_get_error needs an empty queue. Clearing one that is empty takes longer than a small record does.
void clear_error_queue() {
  if (ERR_peek_error() != 0) ERR_clear_error();
}

bool is_transient_error() { return errno == EAGAIN || errno == EINTR; }

void set_host_name(SSL* session, const std::string& host) {
  // An empty name would disable the check.
  const bool is_ip_address = X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), host.c_str()) == 1;
  if (host.empty() || (!is_ip_address && (SSL_set1_host(session, host.c_str()) != 1 ||
                                          SSL_set_tlsext_host_name(session, host.c_str()) != 1))) {
    throw_failure(ErrorCode::kUnreachable, "'{}' is not a valid TLS host name", host);
  }
}

}  // namespace

void TlsSession::Deleter::operator()(ssl_st* session) const { SSL_free(session); }

TlsSession::TlsSession(const TlsContext& context, int descriptor, std::string& close_reason,
                       std::optional<std::string> host, uint64_t max_records_per_key)
    : descriptor_(descriptor),
      max_records_per_key_(max_records_per_key),
      close_reason_(close_reason),
      session_(SSL_new(context.get_handle())) {
  BIO* bio = session_ ? create_bio() : nullptr;
  if (bio == nullptr) throw_failure(ErrorCode::kUnreachable, "cannot create a TLS session: {}", take_tls_error());
  SSL_set_bio(session_.get(), bio, bio);
  (host ? SSL_set_connect_state : SSL_set_accept_state)(session_.get());
  if (host && context.get_options().verifies_host_name) set_host_name(session_.get(), *host);
}

BIO* TlsSession::create_bio() {
  static constexpr auto kGetSession = [](BIO* bio) { return static_cast<TlsSession*>(BIO_get_data(bio)); };
  static constexpr auto kFinishCall = [](BIO* bio, int result, int direction_flag) {
    BIO_clear_retry_flags(bio);
    if (result < 0 && is_transient_error()) BIO_set_flags(bio, direction_flag | BIO_FLAGS_SHOULD_RETRY);
    return result;
  };
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "batched socket");
    BIO_meth_set_read(method, [](BIO* bio, char* buffer, int size) {
      return kFinishCall(bio, kGetSession(bio)->supply_input({buffer, static_cast<size_t>(size)}), BIO_FLAGS_READ);
    });
    BIO_meth_set_write(method, [](BIO* bio, const char* bytes, int size) {
      return kFinishCall(bio, kGetSession(bio)->take_output({bytes, static_cast<size_t>(size)}), BIO_FLAGS_WRITE);
    });
    BIO_meth_set_ctrl(method, [](BIO* bio, int command, int64_t /*number*/, void* /*pointer*/) -> int64_t {
      return command == BIO_CTRL_FLUSH || (command == BIO_CTRL_EOF && kGetSession(bio)->has_input_ended_);
    });
    return method;
  }();
  BIO* bio = BIO_new(kMethod);
  if (bio != nullptr) BIO_set_data(bio, this);
  return bio;
}

int TlsSession::supply_input(std::span<char> buffer) {
  if (input_.empty()) {
    errno = EAGAIN;
    if (is_socket_drained_ || collected_bytes_) return -1;
    const std::span<char> destination = get_thread_buffer().first(read_ahead_bytes_);
    const ssize_t count = recv(descriptor_, destination.data(), destination.size(), 0);
    is_socket_drained_ = count < std::ssize(destination);
    has_input_ended_ = count == 0;
    if (count <= 0) return static_cast<int>(count);
    input_ = {destination.data(), static_cast<size_t>(count)};
  }
  const size_t count = input_.copy(buffer.data(), buffer.size());
  input_.remove_prefix(count);
  partial_record_bytes_ += count;
  return static_cast<int>(count);
}

int TlsSession::take_output(std::string_view bytes) {
  if (collected_bytes_) {
    const std::span<char> space = get_thread_buffer().subspan(*collected_bytes_);
    WINTRAIL_CHECK(bytes.size() <= space.size(), "a TLS record of {} bytes exceeds its buffer", bytes.size());
    *collected_bytes_ += bytes.copy(space.data(), space.size());
  } else if (!unsent_bytes_.empty()) {
    // An alert must not interrupt a record.
    unsent_bytes_.append(bytes);
    unsent_records_.push_back({bytes.size(), 0});
  } else {
    return static_cast<int>(send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL));
  }
  return static_cast<int>(bytes.size());
}

void TlsSession::start_reading() {
  clear_error_queue();
  is_socket_drained_ = false;
  read_ahead_bytes_ = kUsualEncryptedRecordBytes;
}

void TlsSession::finish_reading() {
  if (input_.empty()) {
    std::string().swap(saved_input_);
  } else if (input_.data() + input_.size() != saved_input_.data() + saved_input_.size()) {
    input_ = saved_input_.assign(input_);
  }
}

bool TlsSession::has_started_handshake() const { return SSL_in_before(session_.get()) != 1; }

TlsSession::HandshakeStep TlsSession::advance_handshake() {
  start_reading();
  const int result = SSL_do_handshake(session_.get());
  const HandshakeStep step{result == 1, result == 1 ? std::nullopt : classify_error(result)};
  finish_reading();
  return step;
}

std::optional<Socket::Direction> TlsSession::classify_error(int result) {
  const int error_number = errno;
  switch (SSL_get_error(session_.get(), result)) {
    case SSL_ERROR_WANT_READ:
      return Socket::kRead;
    case SSL_ERROR_WANT_WRITE:
      return Socket::kWrite;
    case SSL_ERROR_SYSCALL:
      close_reason_ = has_input_ended_ ? kClosedByPeer : std::generic_category().message(error_number);
      break;
    case SSL_ERROR_ZERO_RETURN:
      close_reason_ = kClosedByPeer;
      break;
    default:
      close_reason_ = take_tls_error();
      if (const auto verify_result = SSL_get_verify_result(session_.get()); verify_result != X509_V_OK) {
        close_reason_ += fmt::format(" ({})", X509_verify_cert_error_string(verify_result));
      }
  }
  return std::nullopt;
}

bool TlsSession::has_buffered_input() const {
  return is_input_closed_ || !input_.empty() || SSL_pending(session_.get()) > 0;
}

std::optional<size_t> TlsSession::read_available(std::span<char> buffer) {
  start_reading();
  size_t size = 0;
  while (!is_input_closed_ && size < buffer.size() && (!is_socket_drained_ || has_buffered_input())) {
    // Little more than the buffer takes, because the rest would have to be saved.
    read_ahead_bytes_ =
        std::min(((buffer.size() - size) / kTlsRecordBytes + 1) * kUsualEncryptedRecordBytes, kBatchBytes);
    size_t count = 0;
    if (SSL_read_ex(session_.get(), buffer.data() + size, buffer.size() - size, &count) != 1) {
      is_input_closed_ = !classify_error(0);
      break;
    }
    size += count;
    partial_record_bytes_ = 0;
  }
  finish_reading();
  read_byte_count_ += size;
  if (size == 0 && is_input_closed_) return std::nullopt;
  return size;
}

bool TlsSession::can_update_key() const { return SSL_version(session_.get()) >= TLS1_3_VERSION; }

uint64_t TlsSession::count_fixed_key_records() const { return can_update_key() ? 0 : count_key_records(); }

std::string_view TlsSession::encrypt_records(std::span<const std::string_view> ranges, size_t offset) {
  std::array<char, kTlsRecordBytes> buffer;
  clear_error_queue();
  collected_bytes_ = 0;
  while (!ranges.empty() && *collected_bytes_ + kTlsRecordBytes <= kBatchBytes) {
    const std::string_view record = gather_record(ranges, offset, buffer);
    const size_t start = *collected_bytes_;
    if (count_key_records() >= max_records_per_key_ && can_update_key()) {
      // The message precedes this record. It asks the other side to update too, since few clients do so unasked.
      if (SSL_key_update(session_.get(), SSL_KEY_UPDATE_REQUESTED) == 1) written_record_count_ = read_byte_count_ = 0;
      clear_error_queue();
    }
    ++written_record_count_;
    size_t count = 0;
    if (SSL_write_ex(session_.get(), record.data(), record.size(), &count) != 1) {
      if (classify_error(0)) close_reason_ = "the other side has sent only a part of a TLS handshake message";
      is_output_broken_ = true;
      collected_bytes_ = start;
      break;
    }
    unsent_records_.push_back({*collected_bytes_ - start, count});
    offset = drop_covered_ranges(ranges, offset + count);
  }
  return {get_thread_buffer().data(), *std::exchange(collected_bytes_, std::nullopt)};
}

size_t TlsSession::send_records(std::string_view bytes) {
  const ssize_t result = send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (result < 0 && !is_transient_error()) {
    close_reason_ = std::generic_category().message(errno);
    is_output_broken_ = true;
  }
  size_t sent_bytes = std::max<ssize_t>(result, 0);
  std::string(bytes.substr(sent_bytes)).swap(unsent_bytes_);
  size_t plain_bytes = 0;
  auto record = unsent_records_.begin();
  for (; record != unsent_records_.end() && record->encrypted_bytes <= sent_bytes; ++record) {
    sent_bytes -= record->encrypted_bytes;
    plain_bytes += record->plain_bytes;
  }
  if (record != unsent_records_.end()) record->encrypted_bytes -= sent_bytes;
  unsent_records_.erase(unsent_records_.begin(), record);
  return plain_bytes;
}

std::optional<size_t> TlsSession::write_available(std::span<const std::string_view> ranges) {
  size_t size = unsent_bytes_.empty() || is_output_broken_ ? 0 : send_records(unsent_bytes_);
  for (size_t offset = drop_covered_ranges(ranges, size);
       !ranges.empty() && unsent_bytes_.empty() && !is_output_broken_;) {
    const std::string_view records = encrypt_records(ranges, offset);
    if (records.empty()) break;
    const size_t count = send_records(records);
    size += count;
    offset = drop_covered_ranges(ranges, offset + count);
  }
  // The caller must learn of the records that were sent; the next call reports the error.
  if (size == 0 && is_output_broken_) return std::nullopt;
  return size;
}

void TlsSession::shut_down_output() {
  if (!is_input_closed_ && !is_output_broken_) SSL_shutdown(session_.get());
}

std::optional<int64_t> TlsSession::get_peer_expiry_seconds() const {
  const X509* certificate = SSL_get0_peer_certificate(session_.get());
  if (certificate == nullptr) return std::nullopt;
  return get_certificate_expiry_seconds(*certificate);
}

}  // namespace wintrail
