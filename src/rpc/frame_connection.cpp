#include "rpc/frame_connection.h"

#include "rpc/payload_compression.h"

namespace wintrail {
namespace {

constexpr size_t kReadBufferBytes = size_t{32} << 10;
// When this much of a payload is missing, a separate read is cheaper than the copy from the shared buffer.
constexpr size_t kMinDirectReadBytes = size_t{16} << 10;
// Bounds the time of one read, so that other connections are not delayed.
constexpr size_t kMaxDirectReadBytes = size_t{2} << 20;
// A write takes no further frame after this size, so that what the checksums have read is still in the cache.
constexpr size_t kFullWriteBytes = size_t{512} << 10;

// All connections of a thread share it, so an idle connection has no buffer and the buffer stays in the cache.
std::span<char> get_read_buffer() {
  thread_local std::vector<char> buffer(kReadBufferBytes);
  return buffer;
}

// Ticks are aligned to the wall clock, so that a node sends, and receives, many heartbeats in one wake-up.
TimePoint get_next_tick_time(const PeerContext& context, TimePoint min_time) {
  const Duration period = context.get_tick_period();
  const Duration offset = Duration(context.loop.get_unix_time_ns()) - context.loop.get_time().time_since_epoch();
  return min_time + (period - ((min_time.time_since_epoch() + offset) % period + period) % period);
}

// Compression saves traffic between sites, which is not worth the inserts that its CPU time would displace.
bool has_decode_backlog(EventLoop& loop) {
  return !loop.has_spare_time() && loop.get_work_statistics()[static_cast<size_t>(WorkClass::kDecode)].queued_count > 0;
}

}  // namespace

Error PeerContext::make_too_large_error(size_t message_bytes) const {
  return make_error(ErrorCode::kTooLarge, "a peer message has {} bytes, but max_message_bytes is {}", message_bytes,
                    options.max_message_bytes);
}

bool PeerContext::should_compress(NodeId peer, MessageType type, size_t byte_count) const {
  return options.codec_between_sites != PayloadCodec::kNone && is_worth_compressing(type, byte_count) &&
         options.find_site(peer) != options.find_site(options.node) && !has_decode_backlog(loop);
}

PayloadCodec PeerContext::select_codec() const {
  const bool may_be_unknown =
      options.codec_between_sites == PayloadCodec::kRows && options.get_required_version() < kRowCodecProtocolVersion;
  return may_be_unknown ? PayloadCodec::kLz4 : options.codec_between_sites;
}

Error make_timeout_error(NodeId node, Duration timeout) {
  return {ErrorCode::kTimeout, fmt::format("node {}: no reply within {} s", node, convert_to_seconds(timeout)),
          /*is_outcome_unknown=*/true};
}

FrameConnection::FrameConnection(PeerContext& context, Duration idle_timeout)
    : context_(context),
      idle_timeout_(idle_timeout),
      stream_returned_(context.loop),
      last_tick_time_(context.loop.get_time()),
      close_reason_(context.loop) {
  ++context_.statistics.connection_count;
}

FrameConnection::~FrameConnection() {
  set_timer(kNoDeadline);
  --context_.statistics.connection_count;
}

Task<std::string> FrameConnection::run_connection() {
  const absl::Cleanup stop = [this] {
    is_closed_ = true;
    set_timer(kNoDeadline);
    scope_.cancel_tasks();
    stream_.reset();
  };
  scope_.spawn_task(close_after(read_frames()));
  update_timer();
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
  for (bool is_rest_pending = false; !is_closed_;) {
    if (!is_rest_pending) co_await stream_->wait_until_readable(kNoDeadline, parser_.get_missing_payload().size());
    is_rest_pending = false;
    if (is_stream_lent_) co_await wait_for_stream();
    if (is_closed_) co_return;
    const std::span<char> missing = parser_.get_missing_payload();
    const bool is_direct = missing.size() >= kMinDirectReadBytes;
    const std::span<char> buffer =
        is_direct ? missing.first(std::min(missing.size(), kMaxDirectReadBytes)) : get_read_buffer();
    std::optional<size_t> count;
    const auto read_input = [&] {
      count = stream_->read_available(buffer);
      if (is_direct) parser_.commit_payload_bytes(count.value_or(0));
    };
    if (is_direct && stream_->should_use_worker(buffer.size())) {
      co_await run_on_worker(read_input);
    } else {
      read_input();
    }
    if (!count) co_return close_connection(stream_->get_close_reason());
    if (*count == 0 || is_closed_) continue;
    context_.statistics.received_bytes += *count;
    has_late_output_ = false;
    handle_input_bytes();
    parse_input({buffer.data(), is_direct ? 0 : *count});
    update_timer();
    // The rest of a large payload has probably arrived with its start.
    is_rest_pending =
        !is_direct && *count == buffer.size() && parser_.get_missing_payload().size() >= kMinDirectReadBytes;
  }
}

Task<> FrameConnection::wait_for_stream() {
  co_await stream_returned_.wait_until(kNoDeadline, [this] { return !is_stream_lent_; });
}

Task<> FrameConnection::run_on_worker(std::function<void()> transfer) {
  is_stream_lent_ = true;
  co_await stream_->run_on_worker(std::move(transfer));
  is_stream_lent_ = false;
  stream_returned_.notify_all();
}

void FrameConnection::parse_input(std::string_view input) {
  while (std::optional<Frame> frame = parser_.parse_frame(input)) {
    handle_frame(std::move(*frame));
    if (is_closed_) return;
  }
}

void FrameConnection::update_timer() {
  if (is_closed_) return;
  if (!is_busy()) return set_timer(context_.loop.get_deadline_after(idle_timeout_));
  const TimePoint min_time = get_min_tick_time();
  if (timer_time_ < min_time) set_timer(kNoDeadline);
  if (min_time != kNoDeadline) request_tick(min_time);
}

void FrameConnection::request_tick(TimePoint min_time) {
  const Duration period = context_.get_tick_period();
  min_time = std::max({min_time, context_.loop.get_time(), last_tick_time_ + (period / 4)});
  if (!is_closed_ && timer_time_ > min_time + period) set_timer(get_next_tick_time(context_, min_time));
}

void FrameConnection::set_timer(TimePoint time) {
  if (timer_) context_.loop.cancel_timer(*std::exchange(timer_, std::nullopt));
  timer_time_ = time;
  if (time != kNoDeadline) timer_ = context_.loop.schedule_timer(time, [this] { handle_timer(); });
}

void FrameConnection::handle_timer() {
  const TimePoint now = context_.loop.get_time();
  const bool is_late = now >= timer_time_ + context_.get_tick_period();
  set_timer(kNoDeadline);
  if (is_closed_) return;
  if (!is_busy()) return close_connection("idle");
  if (get_min_tick_time() <= now) {
    last_tick_time_ = now;
    // A payload that arrives slowly is not silence. A worker that has the stream may be changing the parser.
    if (is_stream_lent_ || !parser_.get_missing_payload().empty()) stream_->interrupt_read_wait();
    handle_tick(is_late);
  }
  update_timer();
}

bool FrameConnection::has_late_output() const {
  return has_late_output_ || context_.loop.get_time() - context_.get_tick_period() >= flush_request_time_;
}

void FrameConnection::set_checksum_mode(const PeerWelcome& welcome) {
  omits_checksums_ = welcome.omits_checksums;
  if (omits_checksums_) parser_.ignore_payload_checksums();
}

void FrameConnection::complete_handshake(NodeId peer) {
  peer_node_ = peer;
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
  queue_.push_back({{frame.kind, frame.call_id, {}, frame.type, frame.reply_delay}, std::move(payload), byte_count});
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
  flush_request_time_ = context_.loop.get_time();
  context_.loop.post_after_turn([weak_connection = weak_from_this()] {
    if (const auto connection = weak_connection.lock()) connection->flush_queue();
  });
}

void FrameConnection::flush_queue() {
  is_flush_pending_ = !is_closed_ && !queue_.empty();
  if (!is_flush_pending_) return;
  if (is_stream_lent_ || stream_->should_use_worker(queued_bytes_)) return scope_.spawn_task(flush_on_worker());
  while (!queue_.empty()) {
    QueueWrite write = prepare_write();
    write.run_write(*stream_);
    if (!commit_write(write)) break;
  }
  is_flush_pending_ = !is_closed_ && !queue_.empty();
  if (is_flush_pending_) scope_.spawn_task(flush_when_writable());
}

Task<> FrameConnection::flush_on_worker() {
  co_await wait_for_stream();
  if (is_closed_) co_return;
  QueueWrite write = prepare_write();
  lent_frame_count_ = write.frames.size();
  co_await run_on_worker([&] { write.run_write(*stream_); });
  lent_frame_count_ = 0;
  if (!commit_write(write)) co_return co_await flush_when_writable();
  is_flush_pending_ = false;
  if (!queue_.empty()) schedule_flush();
}

Task<> FrameConnection::flush_when_writable() {
  co_await stream_->wait_until_writable(kNoDeadline);
  is_flush_pending_ = false;
  schedule_flush();
}

FrameConnection::QueueWrite FrameConnection::prepare_write() {
  QueueWrite write{.front_offset = front_offset_, .omits_checksums = omits_checksums_};
  size_t range_count = 0;
  size_t byte_count = 0;
  for (QueuedFrame& frame : queue_) {
    write.frames.push_back(&frame);
    range_count += 1 + frame.payload.size();
    byte_count += frame.byte_count;
    if (range_count >= Stream::kMaxRangeCount || byte_count >= front_offset_ + kFullWriteBytes) break;
  }
  return write;
}

void FrameConnection::QueueWrite::run_write(Stream& stream) {
  absl::InlinedVector<std::string_view, Stream::kMaxRangeCount> ranges;
  auto offer_range = [&, skipped_bytes = front_offset](std::string_view range) mutable {
    const size_t sent_bytes = std::min(skipped_bytes, range.size());
    skipped_bytes -= sent_bytes;
    if (sent_bytes == range.size() || ranges.size() == Stream::kMaxRangeCount) return;
    offered_bytes += ranges.emplace_back(range.substr(sent_bytes)).size();
  };
  for (QueuedFrame* queued : frames) {
    if (!queued->header) queued->header = encode_frame_header(queued->frame, queued->payload, omits_checksums);
    offer_range({queued->header->data(), kFrameHeaderBytes});
    for (const SharedBytes& segment : queued->payload) offer_range(segment.get_view());
  }
  written_bytes = stream.write_available(ranges);
}

bool FrameConnection::commit_write(const QueueWrite& write) {
  const std::optional<size_t> count = write.written_bytes;
  if (!count) {
    close_connection(stream_->get_close_reason());
    return false;
  }
  context_.statistics.sent_bytes += *count;
  if (const auto site = site_sent_bytes_ == nullptr ? context_.options.find_site(peer_node_) : std::nullopt)
    site_sent_bytes_ = &context_.statistics.sent_bytes_by_site[*site];
  if (site_sent_bytes_ != nullptr) *site_sent_bytes_ += *count;
  for (front_offset_ += *count; !queue_.empty() && front_offset_ >= queue_.front().byte_count; queue_.pop_front()) {
    front_offset_ -= queue_.front().byte_count;
    queued_bytes_ -= queue_.front().byte_count;
    ++written_frame_count_;
  }
  has_late_output_ = has_late_output();
  flush_request_time_ = kNoDeadline;
  update_timer();
  return *count == write.offered_bytes;
}

}  // namespace wintrail
