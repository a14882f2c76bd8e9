#include "http/http_connection.h"

#include "common/uninitialized_string.h"

namespace wintrail {
namespace {

// Small enough for the allocator's thread cache, and for the body bytes that arrive with a header to be cheap to copy.
constexpr size_t kReadBytes = 14'000;
// Many clients send their whole body before they read a refusal, so lingering continues while they upload.
constexpr Duration kLingerTimeout = 2s;
constexpr size_t kMinLingerBytesPerSecond = size_t{64} << 10;
// Smaller than an upload's step, so that refused bodies get the smaller share of a full link.
constexpr size_t kDiscardStepBytes = size_t{32} << 10;
// A body that arrives faster than kReadBytes in this time is read in large pieces.
constexpr Duration kMaxBodyCollectionTime = 100ms;

[[noreturn]] void throw_timeout(std::string_view section) {
  throw_failure(ErrorCode::kTimeout, "timeout while receiving the HTTP {}", section);
}

[[noreturn]] void throw_closed(const Stream& stream) {
  throw Failure({ErrorCode::kUnreachable, stream.get_close_reason()});
}

std::optional<size_t> append_available(Stream& stream, std::string& buffer, size_t max_byte_count) {
  const size_t size = buffer.size();
  resize_uninitialized(buffer, size + max_byte_count);
  const std::optional<size_t> count = stream.read_available({buffer.data() + size, max_byte_count});
  buffer.resize(size + count.value_or(0));
  return count;
}

// Polling would limit an upload to one receive window per period.
Socket::Awaiter wait_for_body_bytes(const Stream& stream, TimePoint deadline, size_t expected_bytes = 0) {
  stream.set_poller(nullptr);
  return stream.wait_until_readable(deadline, expected_bytes);
}

}  // namespace

struct HttpConnection::Discard {
  DiscardHook before_read;
  // The waits for `before_read` do not count against it.
  TransferDeadline deadline;
  TimePoint end_time = kNoDeadline;
  size_t byte_count = 0;
  size_t allowed_bytes = kDiscardStepBytes;
};

std::optional<size_t> HttpConnection::read_available() {
  const std::optional<size_t> count = append_available(*stream_, unparsed_, kReadBytes);
  discard_input(0);
  return count;
}

void HttpConnection::discard_input(size_t byte_count) {
  unparsed_.erase(0, byte_count);
  if (unparsed_.empty()) unparsed_.shrink_to_fit();
}

void HttpConnection::parse_buffered_input(HttpParser& parser) { discard_input(parser.parse_bytes(unparsed_)); }

Task<> HttpConnection::read_header(HttpParser& parser, TimePoint deadline) {
  for (;;) {
    // RFC 9112 asks recipients to ignore empty lines before a message.
    discard_input(unparsed_.find_first_not_of("\r\n"));
    parse_buffered_input(parser);
    if (parser.get_message().is_header_done) co_return;
    if (!co_await stream_->wait_until_readable(deadline)) throw_timeout("headers");
    if (!read_available()) throw_closed(*stream_);
  }
}

Task<> HttpConnection::read_body(HttpParser& parser, TransferDeadline deadline, BodyStepHook before_step) {
  const HttpMessage& message = parser.get_message();
  const std::optional<size_t> declared_bytes = message.content_length;
  for (size_t offset = 0; !message.is_done; offset += kBodyStepBytes) {
    const size_t step_bytes = std::min(kBodyStepBytes, declared_bytes.value_or(SIZE_MAX) - offset);
    if (before_step) {
      const TimePoint start = stream_->get_loop().get_time();
      const auto count_unread_bytes = [this] { return unparsed_.size() + stream_->count_unread_bytes(); };
      co_await before_step({declared_bytes, offset, step_bytes, count_unread_bytes});
      deadline.time += stream_->get_loop().get_time() - start;
    }
    if (declared_bytes) {
      co_await read_sized_body(parser, offset + step_bytes, deadline);
    } else {
      co_await read_unsized_body(parser, offset + step_bytes, deadline);
    }
  }
}

Task<bool> HttpConnection::wait_for_sender(TimePoint deadline, size_t expected_bytes) {
  const TimePoint start_time = stream_->get_loop().get_time();
  const bool has_arrived = co_await wait_for_body_bytes(*stream_, deadline, expected_bytes);
  TimePoint end_time = stream_->get_loop().get_time();
  // A paused process resumes long after the bytes have arrived. Shorter waits are not worth a system call.
  if (has_arrived && end_time - start_time > kMaxBodyCollectionTime) end_time -= stream_->get_input_age();
  sender_wait_time_ += std::max(std::min(end_time, deadline), start_time) - start_time;
  co_return has_arrived;
}

Task<> HttpConnection::read_unsized_body(HttpParser& parser, size_t target_bytes, TransferDeadline& deadline) {
  const HttpMessage& message = parser.get_message();
  for (parse_buffered_input(parser); !message.is_done && message.body.size() < target_bytes;
       parse_buffered_input(parser)) {
    if (!co_await wait_for_sender(deadline.time)) throw_timeout("body");
    std::optional<size_t> count;
    const auto read_input = [&] { count = append_available(*stream_, unparsed_, 8 * kReadBytes); };
    // The bytes so far are the only sign of the body's size.
    if (stream_->should_use_worker(message.body.size())) {
      co_await stream_->run_on_worker(read_input);
    } else {
      read_input();
    }
    if (count) {
      deadline.record_progress(stream_->get_loop(), *count);
    } else {
      parser.parse_end_of_input();
      if (!message.is_done) throw_closed(*stream_);
    }
  }
}

// Bypasses the parser, so that the kernel copies straight into the body.
Task<> HttpConnection::read_sized_body(HttpParser& parser, size_t target_bytes, TransferDeadline& deadline) {
  HttpMessage& message = parser.get_message();
  const size_t size = *message.content_length;
  parser.reserve_body(size);
  std::optional<size_t> count;
  // A worker also takes the page faults of a new body.
  const auto read_input = [&] {
    parser.allocate_body();
    const size_t missing_bytes = size - message.body.size();
    message.body.append(unparsed_, 0, missing_bytes);
    discard_input(missing_bytes);
    const size_t max_bytes = target_bytes - std::min(target_bytes, message.body.size());
    count = max_bytes > 0 ? append_available(*stream_, message.body, max_bytes) : 0;
  };
  // The first read does not wait: the body usually arrived with the header.
  for (bool is_first = true, is_fast = true; message.body.size() < target_bytes; is_first = false) {
    bool has_arrived = true;
    if (!is_first && is_fast) {
      const TimePoint read_time = std::min(deadline.time, stream_->get_loop().get_time() + kMaxBodyCollectionTime);
      has_arrived = co_await wait_for_sender(read_time, target_bytes - message.body.size());
    } else if (!is_first && !co_await wait_for_sender(deadline.time)) {
      throw_timeout("body");
    }
    if (stream_->should_use_worker(target_bytes - message.body.size())) {
      co_await stream_->run_on_worker(read_input);
    } else {
      read_input();
    }
    if (!count) throw_closed(*stream_);
    deadline.record_progress(stream_->get_loop(), *count);
    is_fast = is_fast && (has_arrived || *count >= kReadBytes);
  }
  message.is_done = message.body.size() == size;
  // A fast sender must not delay other connections.
  if (!message.is_done) co_await yield_to_sockets(stream_->get_loop());
}

Task<bool> HttpConnection::read_refused_input(size_t max_bytes, Discard& discard) {
  const EventLoop& loop = stream_->get_loop();
  if (!co_await wait_for_body_bytes(*stream_, std::min(discard.deadline.time, discard.end_time))) co_return false;
  // The first step has arrived anyway, and may be followed by the end of the stream.
  if (discard.before_read && discard.byte_count >= discard.allowed_bytes) {
    const TimePoint start = loop.get_time();
    while (!co_await discard.before_read(kDiscardStepBytes, discard.allowed_bytes > kDiscardStepBytes)) {
      if (loop.get_time() >= discard.end_time || stream_->is_reset()) co_return false;
    }
    discard.deadline.time += loop.get_time() - start;
    discard.allowed_bytes += kDiscardStepBytes;
  }
  const std::optional<size_t> count = append_available(*stream_, unparsed_, std::min(max_bytes, kDiscardStepBytes));
  if (!count) co_return false;
  discard.byte_count += *count;
  discard.deadline.record_progress(stream_->get_loop(), *count);
  co_return true;
}

Task<bool> HttpConnection::skip_body(size_t byte_count, TransferDeadline deadline, DiscardHook before_read) {
  Discard discard{std::move(before_read), deadline};
  while (unparsed_.size() < byte_count) {
    byte_count -= unparsed_.size();
    discard_input(unparsed_.size());
    if (!co_await read_refused_input(byte_count, discard)) co_return false;
  }
  discard_input(byte_count);
  co_return true;
}

Task<bool> HttpConnection::write_message(std::string_view header, std::string_view body, TransferDeadline deadline) {
  std::array ranges{header, body};
  co_return co_await stream_->write_all(ranges, deadline);
}

Task<bool> HttpConnection::write_streamed_message(std::string header, HttpResponse& response, bool is_chunked,
                                                  TransferDeadline deadline) {
  const EventLoop& loop = stream_->get_loop();
  // Set in advance, because the death of this process must not look like the end of an unchunked body.
  stream_->reset_on_close();
  std::string chunk = std::move(response.body);
  for (bool is_last = false; !is_last; std::string().swap(chunk)) {
    if (chunk.empty()) {
      const TimePoint start = loop.get_time();
      Result<std::string> produced = co_await response.body_producer->produce_chunk();
      if (!produced) co_return false;
      deadline.time += loop.get_time() - start;
      chunk = std::move(*produced);
      is_last = chunk.empty();
    }
    if (is_chunked) fmt::format_to(std::back_inserter(header), "{:x}\r\n", chunk.size());
    std::array<std::string_view, 3> ranges{header, chunk, is_chunked ? "\r\n" : ""};
    if (!co_await stream_->write_all(ranges, deadline)) co_return false;
    deadline.record_progress(loop, chunk.size());
    header.clear();
    // A fast client and a producer that never suspends would monopolise the event loop.
    if (!is_last) co_await yield_to_sockets(stream_->get_loop());
  }
  stream_->reset_on_close(false);
  co_return true;
}

Task<> HttpConnection::linger(Duration max_duration, DiscardHook before_read) {
  const TimePoint start = stream_->get_loop().get_time();
  Discard discard{
      std::move(before_read), {start + kLingerTimeout, kLingerTimeout, kMinLingerBytesPerSecond}, start + max_duration};
  stream_->shut_down_output();
  do {
    discard_input(unparsed_.size());
  } while (co_await read_refused_input(SIZE_MAX, discard));
}

}  // namespace wintrail
