// Reads and writes HTTP messages on a Stream, for both the server and the client. Holds no buffer while idle.
#pragma once

#include "http/http_parser.h"
#include "net/stream.h"

namespace wintrail {

class HttpConnection {
 public:
  // Awaited before each step of a body. May throw Failure.
  using BodyStepHook = std::function<Task<>(BodyProgress)>;

  explicit HttpConnection(std::unique_ptr<Stream> stream) : stream_(std::move(stream)) {}

  // See HttpServerOptions::acquire_discard_credit.
  using DiscardHook = std::function<Task<bool>(size_t byte_count, bool has_started)>;

  // Both throw the parser's Failure, kTimeout at the deadline, or kUnreachable if the stream closes.
  Task<> read_header(HttpParser& parser, TimePoint deadline);
  Task<> read_body(HttpParser& parser, TransferDeadline deadline, BodyStepHook before_step = {});
  // The time for which read_body has waited for the sender since the previous call.
  Duration take_sender_wait_time() { return std::exchange(sender_wait_time_, 0s); }
  // Skips a body of `byte_count` bytes. Yields false if the stream closes or the deadline passes.
  Task<bool> skip_body(size_t byte_count, TransferDeadline deadline, DiscardHook before_read);
  // Yields false if the stream broke or the deadline passed.
  Task<bool> write_message(std::string_view header, std::string_view body, TransferDeadline deadline);
  // Likewise for a response with a body_producer. The time that the producer takes does not count against `deadline`.
  Task<bool> write_streamed_message(std::string header, HttpResponse& response, bool is_chunked,
                                    TransferDeadline deadline);

  // Appends to the unparsed input without waiting. Returns the byte count, or std::nullopt if the stream is closed.
  std::optional<size_t> read_available();
  size_t get_unparsed_size() const { return unparsed_.size(); }
  // Ends the output, and discards input until the other side closes. Closing with unread input would reset the
  // connection, and the other side could lose the last response.
  Task<> linger(Duration max_duration, DiscardHook before_read);

  Stream& get_stream() const { return *stream_; }

 private:
  struct Discard;

  void parse_buffered_input(HttpParser& parser);
  // Yields false on a timeout, or if the stream closes.
  Task<bool> read_refused_input(size_t max_bytes, Discard& discard);
  // Yields false at `deadline`. Adds to sender_wait_time_.
  Task<bool> wait_for_sender(TimePoint deadline, size_t expected_bytes = 0);
  // Both read until the body has `target_bytes` or is complete.
  Task<> read_sized_body(HttpParser& parser, size_t target_bytes, TransferDeadline& deadline);
  Task<> read_unsized_body(HttpParser& parser, size_t target_bytes, TransferDeadline& deadline);
  void discard_input(size_t byte_count);

  std::unique_ptr<Stream> stream_;
  std::string unparsed_;
  Duration sender_wait_time_{};
};

}  // namespace wintrail
