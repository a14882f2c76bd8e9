#include "rpc/frame_connection.h"

namespace wintrail {
namespace {

constexpr size_t kReadBufferBytes = size_t{128} << 10;
// When this much of a payload is missing, a separate read is cheaper than the copy from the shared buffer.
constexpr size_t kMinDirectReadBytes = size_t{32} << 10;
// Bounds the time of one read, so that other connections are not delayed.
constexpr size_t kMaxDirectReadBytes = size_t{2} << 20;

// All connections of a thread share it, so an idle connection has no buffer and the buffer stays in the cache.
std::span<char> get_read_buffer() {
  thread_local std::vector<char> buffer(kReadBufferBytes);
  return buffer;
}

// Ticks are aligned to the wall clock, so that a node sends, and receives, many heartbeats in one wake-up.
Duration get_time_to_next_tick(const PeerContext& context) {
  const Duration period = context.get_tick_period();
  const Duration remaining = period - Duration(context.loop.get_unix_time_ns()) % period;
  return remaining < period / 4 ? remaining + period : remaining;
}

}  // namespace

Error PeerContext::make_too_large_error(size_t message_bytes) const {
  return make_error(ErrorCode::kTooLarge, "a peer message has {} bytes, but max_message_bytes is {}", message_bytes,
                    options.max_message_bytes);
}

Error make_timeout_error(NodeId node, Duration timeout) {
  return {ErrorCode::kTimeout, fmt::format("node {}: no reply within {} s", node, convert_to_seconds(timeout)),
          /*is_outcome_unknown=*/true};
}

FrameConnection::FrameConnection(PeerContext& context, Duration idle_timeout)
    : context_(context),
      idle_timeout_(idle_timeout),
      stream_returned_(context.loop),
      became_busy_(context.loop),
      close_reason_(context.loop) {
  ++context_.statistics.connection_count;
}

FrameConnection::~FrameConnection() { --context_.statistics.connection_count; }

Task<std::string> FrameConnection::run_connection() {
  const absl::Cleanup stop = [this] {
    is_closed_ = true;
    scope_.cancel_tasks();
    stream_.reset();
  };
  scope_.spawn_task(close_after(read_frames()));
  scope_.spawn_task(close_after(run_ticks()));
  co_return *co_await close_reason_.wait_until(kNoDeadline);
}

void FrameConnection::close_connection(std::string reason) {
  is_closed_ = true;
  close_reason_.set_value(std::move(reason));
}

Task<> FrameConnection::close_after(Task<> task) {
  try {
    co_await task;
  } catch (const Failure& failure) {
    close_connection(failure.what());
  }
}

Task<> FrameConnection::read_frames() {
  stream_ = co_await open_stream();
  while (!is_closed_) {
    co_await stream_->wait_until_readable(kNoDeadline);
    if (is_stream_lent_) co_await wait_for_stream();
    if (is_closed_) co_return;
    const std::span<char> missing = parser_.get_missing_payload();
    const bool is_direct = missing.size() >= kMinDirectReadBytes;
    const std::span<char> buffer =
        is_direct ? missing.first(std::min(missing.size(), kMaxDirectReadBytes)) : get_read_buffer();
    const std::optional<size_t> count = is_direct && stream_->should_use_worker(buffer.size())
                                            ? co_await lend_stream(stream_->read_on_worker(buffer))
                                            : stream_->read_available(buffer);
    if (!count) co_return close_connection(stream_->get_close_reason());
    if (*count > 0 && !is_closed_) parse_input({buffer.data(), *count}, is_direct);
  }
}

Task<> FrameConnection::wait_for_stream() {
  co_await stream_returned_.wait_until(kNoDeadline, [this] { return !is_stream_lent_; });
}

Task<std::optional<size_t>> FrameConnection::lend_stream(Task<std::optional<size_t>> transfer) {
  is_stream_lent_ = true;
  const std::optional<size_t> count = co_await transfer;
  is_stream_lent_ = false;
  stream_returned_.notify_all();
  co_return count;
}

void FrameConnection::parse_input(std::string_view bytes, bool is_direct) {
  context_.statistics.received_bytes += bytes.size();
  handle_input_bytes();
  if (is_direct) parser_.commit_payload_bytes(bytes.size());
  std::string_view input = is_direct ? std::string_view() : bytes;
  while (std::optional<Frame> frame = parser_.parse_frame(input)) {
    handle_frame(std::move(*frame));
    if (is_closed_) return;
  }
}

Task<> FrameConnection::run_ticks() {
  while (!is_closed_) {
    if (!is_busy() && !co_await became_busy_.wait_for_notification(context_.loop.get_time() + idle_timeout_) &&
        !is_busy()) {
      co_return close_connection("idle");
    }
    co_await sleep_for(context_.loop, get_time_to_next_tick(context_));
    if (!is_closed_ && is_busy()) handle_tick();
  }
}

void FrameConnection::complete_handshake() {
  is_established_ = true;
  parser_.set_max_payload_bytes(std::max(context_.options.max_message_bytes, kMaxControlPayloadBytes));
  if (!queue_.empty()) schedule_flush();
}

void FrameConnection::write_handshake_frame(Stream& stream, const Frame& frame) {
  const EncodedFrameHeader header = encode_frame_header(frame);
  const std::array ranges{std::string_view(header.data(), header.size()), frame.payload.get_view()};
  // A new socket has room for a frame this small.
  if (stream.write_available(ranges) != header.size() + frame.payload.size()) {
    throw_failure(ErrorCode::kUnreachable, "cannot send the handshake: {}", stream.get_close_reason());
  }
}

uint64_t FrameConnection::queue_segments(const Frame& frame, ByteSegments payload) {
  const size_t byte_count = kFrameHeaderBytes + count_bytes(payload);
  queued_bytes_ += byte_count;
  queue_.push_back({encode_frame_header(frame, payload), std::move(payload), byte_count});
  schedule_flush();
  return written_frame_count_ + queue_.size() - 1;
}

void FrameConnection::drop_queued_frames() {
  queue_.clear();
  queued_bytes_ = 0;
}

void FrameConnection::schedule_flush() {
  if (is_flush_pending_ || !is_established_ || is_closed_) return;
  is_flush_pending_ = true;
  context_.loop.post_after_turn([weak_connection = weak_from_this()] {
    if (const auto connection = weak_connection.lock()) connection->flush_queue();
  });
}

void FrameConnection::flush_queue() {
  is_flush_pending_ = !is_closed_ && !queue_.empty();
  if (!is_flush_pending_) return;
  if (is_stream_lent_ || stream_->should_use_worker(queued_bytes_)) return scope_.spawn_task(flush_on_worker());
  while (!queue_.empty()) {
    const QueuePrefix prefix = get_queue_prefix();
    if (!commit_write(prefix, stream_->write_available(prefix.ranges))) break;
  }
  is_flush_pending_ = !is_closed_ && !queue_.empty();
  if (is_flush_pending_) scope_.spawn_task(flush_when_writable());
}

Task<> FrameConnection::flush_on_worker() {
  co_await wait_for_stream();
  if (is_closed_) co_return;
  const QueuePrefix prefix = get_queue_prefix();
  lent_frame_count_ = prefix.frame_count;
  const std::optional<size_t> written_bytes = co_await lend_stream(stream_->write_on_worker(prefix.ranges));
  lent_frame_count_ = 0;
  if (!commit_write(prefix, written_bytes)) co_return co_await flush_when_writable();
  is_flush_pending_ = false;
  if (!queue_.empty()) schedule_flush();
}

Task<> FrameConnection::flush_when_writable() {
  co_await stream_->wait_until_writable(kNoDeadline);
  is_flush_pending_ = false;
  schedule_flush();
}

FrameConnection::QueuePrefix FrameConnection::get_queue_prefix() const {
  QueuePrefix prefix;
  auto& ranges = prefix.ranges;
  auto offer_range = [&, skipped_bytes = front_offset_](std::string_view range) mutable {
    const size_t written_bytes = std::min(skipped_bytes, range.size());
    skipped_bytes -= written_bytes;
    if (written_bytes == range.size() || ranges.size() == Stream::kMaxRangeCount) return;
    prefix.byte_count += ranges.emplace_back(range.substr(written_bytes)).size();
  };
  for (auto frame = queue_.begin(); frame != queue_.end() && ranges.size() < Stream::kMaxRangeCount; ++frame) {
    offer_range({frame->header.data(), kFrameHeaderBytes});
    for (const SharedBytes& segment : frame->payload) offer_range(segment.get_view());
    ++prefix.frame_count;
  }
  return prefix;
}

bool FrameConnection::commit_write(const QueuePrefix& prefix, std::optional<size_t> count) {
  if (!count) {
    close_connection(stream_->get_close_reason());
    return false;
  }
  context_.statistics.sent_bytes += *count;
  for (front_offset_ += *count; !queue_.empty() && front_offset_ >= queue_.front().byte_count; queue_.pop_front()) {
    front_offset_ -= queue_.front().byte_count;
    queued_bytes_ -= queue_.front().byte_count;
    ++written_frame_count_;
  }
  return *count == prefix.byte_count;
}

}  // namespace wintrail
