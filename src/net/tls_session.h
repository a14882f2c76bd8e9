// One TLS connection on a non-blocking descriptor. It belongs to one thread at a time.
//
// OpenSSL alone would make a system call for each record of 16 KiB. Here many records pass through a buffer of the
// calling thread, so they share one, and an idle connection holds no buffer. See journal/tls-records.md.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "net/socket.h"
#include "net/tls.h"

struct bio_st;
struct ssl_st;

namespace wintrail {

inline constexpr std::string_view kClosedByPeer = "the connection was closed by the other side";

// The most plain bytes in a record.
inline constexpr size_t kTlsRecordBytes = 16 << 10;

// A sixth of what RFC 8446, section 5.5, allows for AES-GCM.
inline constexpr uint64_t kMaxRecordsPerKey = 1 << 22;

// Drops the ranges that `byte_count` covers, and returns the rest of the count.
template <class Range>
size_t drop_covered_ranges(std::span<Range>& ranges, size_t byte_count) {
  for (; !ranges.empty() && ranges[0].size() <= byte_count; ranges = ranges.subspan(1)) byte_count -= ranges[0].size();
  return byte_count;
}

class TlsSession {
 public:
  struct HandshakeStep {
    bool is_complete = false;
    std::optional<Socket::Direction> direction;  // Unless it is complete or has failed.
  };

  // A failed operation sets `close_reason`. A client passes the server's `host`. Throws Failure(kUnreachable).
  TlsSession(const TlsContext& context, int descriptor, std::string& close_reason, std::optional<std::string> host,
             uint64_t max_records_per_key = kMaxRecordsPerKey);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  bool has_started_handshake() const;
  HandshakeStep advance_handshake();

  // As those of Stream. A byte counts as written once the kernel has all of its record.
  std::optional<size_t> read_available(std::span<char> buffer);
  std::optional<size_t> write_available(std::span<const std::string_view> ranges);
  void shut_down_output();
  std::optional<int64_t> get_peer_expiry_seconds() const;
  uint64_t count_fixed_key_records() const;

  // True if it holds input, or the end of input, that the reactor will not report.
  bool has_buffered_input() const;
  // At least the bytes of an incomplete record that have left the socket.
  size_t count_partial_record_bytes() const { return partial_record_bytes_; }

 private:
  struct Deleter {
    void operator()(ssl_st* session) const;
  };
  struct UnsentRecord {
    size_t encrypted_bytes;
    size_t plain_bytes;
  };

  uint64_t count_key_records() const { return written_record_count_ + (read_byte_count_ / kTlsRecordBytes); }
  bool can_update_key() const;
  bio_st* create_bio();
  // OpenSSL's callbacks, which return a byte count or -1.
  int supply_input(std::span<char> buffer);
  int take_output(std::string_view bytes);

  void start_reading();
  // Moves the rest of the input out of the thread's buffer.
  void finish_reading();
  // Returns the encrypted records, which are in the thread's buffer, and adds them to unsent_records_.
  std::string_view encrypt_records(std::span<const std::string_view> ranges, size_t offset);
  // Keeps what the kernel does not take in unsent_bytes_. Returns the plain size of the records that it completed.
  size_t send_records(std::string_view bytes);
  // Returns the direction in which the failed OpenSSL call must wait, or std::nullopt after setting close_reason_.
  std::optional<Socket::Direction> classify_error(int result);

  const int descriptor_;
  const uint64_t max_records_per_key_;
  std::string& close_reason_;
  std::unique_ptr<ssl_st, Deleter> session_;

  std::string_view input_;  // Received, and not yet passed to OpenSSL. Between calls it is in saved_input_.
  std::string saved_input_;
  size_t read_ahead_bytes_ = 0;
  // Passed to OpenSSL since it last returned plain bytes. It reads nothing beyond the record that it needs.
  size_t partial_record_bytes_ = 0;
  bool is_socket_drained_ = false;  // During this call.
  bool has_input_ended_ = false;
  bool is_input_closed_ = false;

  std::optional<size_t> collected_bytes_;  // In the thread's buffer, during encrypt_records.
  std::string unsent_bytes_;
  std::vector<UnsentRecord> unsent_records_;
  bool is_output_broken_ = false;
  // Since the last key update. Input counts as full records.
  uint64_t written_record_count_ = 0;
  uint64_t read_byte_count_ = 0;
};

}  // namespace wintrail
