// What both ends of a peer connection share: batched frame I/O, and a clock that ticks only while an answer is
// overdue. Instances are owned by std::shared_ptr.
#pragma once

#include <algorithm>
#include <deque>

#include "net/stream.h"
#include "rpc/peer_frame.h"
#include "rpc/tcp_network.h"
#include "runtime/async.h"

namespace wintrail {

// What the connections of one network share.
struct PeerContext {
  EventLoop& loop;
  const TcpNetworkOptions options;
  NetworkStatistics statistics;
  std::map<NodeId, TimePoint> contact_times;

  Duration get_tick_period() const { return options.unresponsive_timeout / 4; }
  Error make_too_large_error(size_t message_bytes) const;
  bool should_compress(NodeId peer, MessageType type, size_t byte_count) const;
  // That of the options, or a substitute that every peer knows.
  PayloadCodec select_codec() const;
};

Error make_timeout_error(NodeId node, Duration timeout);

class FrameConnection : public std::enable_shared_from_this<FrameConnection> {
 public:
  FrameConnection(PeerContext& context, Duration idle_timeout);
  virtual ~FrameConnection();

  // Opens and serves the connection, and yields why it closed. Cancelling it closes the connection.
  Task<std::string> run_connection();
  // No frame is sent or received afterwards. Only the first reason counts.
  void close_connection(std::string reason);
  bool is_closed() const { return is_closed_; }
  bool is_established() const { return is_established_; }
  bool is_idle() const { return !is_busy(); }

  // Sends `frame` at the end of this loop turn. Returns its index in the output.
  uint64_t queue_frame(Frame frame) { return queue_segments(frame, {std::move(frame.payload)}); }
  // The same, with `payload` in place of frame.payload.
  uint64_t queue_segments(const Frame& frame, ByteSegments payload);
  // Frames from this index on have not been handed to the kernel completely.
  uint64_t get_written_frame_count() const { return written_frame_count_ + lent_frame_count_; }
  bool is_queue_full() const { return queued_bytes_ >= context_.options.max_queued_bytes; }

 protected:
  // These two may throw Failure to close the connection.
  virtual Task<std::unique_ptr<Stream>> open_stream() = 0;
  virtual void handle_frame(Frame frame) = 0;
  // `is_late` is true if this event loop has stalled for a tick period.
  virtual void handle_tick(bool is_late) = 0;
  virtual void handle_input_bytes() = 0;
  virtual bool is_busy() const = 0;
  // No tick has work before this time, which may be kNoDeadline. It is read after each input, output and tick.
  virtual TimePoint get_min_tick_time() const = 0;

  // For any other event that moves get_min_tick_time forward to `min_time`.
  void request_tick(TimePoint min_time);
  // Applies to the frames after `welcome`.
  void set_checksum_mode(const PeerWelcome& welcome);
  // Enables output, and lifts the payload limit.
  void complete_handshake(NodeId peer);
  // Only before the handshake has completed, when nothing has been written.
  void drop_queued_frames();
  bool has_partial_input() const { return parser_.has_partial_frame(); }
  // True if, since the last input, a stall of this process has delayed a write by a tick period.
  bool has_late_output() const;
  size_t get_queued_frame_count() const { return queue_.size(); }
  PeerContext& get_context() const { return context_; }

  // A call is due once its reply delay has passed. Heartbeats are sent and expected only while a call is due.
  // Returns `delay` after the first time from `start_time` on at which a call is due, or kNoDeadline without a call.
  template <class CallsById>
  static TimePoint get_time_after_due(const CallsById& calls, TimePoint start_time, Duration delay) {
    TimePoint due_time = kNoDeadline;
    for (const auto& [call_id, call] : calls) {
      if (call.due_time <= start_time) return start_time + delay;
      due_time = std::min(due_time, call.due_time);
    }
    return calls.empty() ? kNoDeadline : due_time + delay;
  }

  // Writes a frame of the handshake, ahead of the queue. Throws Failure.
  static void write_handshake_frame(Stream& stream, const Frame& frame);
  Stream& get_stream() const { return *stream_; }

 private:
  struct QueuedFrame {
    Frame frame;  // Without its payload.
    ByteSegments payload;
    size_t byte_count = 0;  // Including the header.
    // Its checksum reads the whole payload, so the thread that writes the frame encodes it.
    std::optional<EncodedFrameHeader> header;
  };

  // One write of the first queued frames. It may run on a worker while more frames are queued.
  struct QueueWrite {
    void run_write(Stream& stream);

    absl::InlinedVector<QueuedFrame*, 8> frames;
    size_t front_offset = 0;
    bool omits_checksums = false;
    size_t offered_bytes = 0;
    std::optional<size_t> written_bytes;
  };

  Task<> close_after(Task<> task);
  Task<> read_frames();
  void parse_input(std::string_view input);
  Task<> wait_for_stream();
  Task<> run_on_worker(std::function<void()> transfer);
  // Sets the timer to the next tick that has work, or to the end of idle_timeout_.
  void update_timer();
  void set_timer(TimePoint time);
  void handle_timer();
  void schedule_flush();
  void flush_queue();
  QueueWrite prepare_write();
  // Returns false if the socket did not take everything that was offered.
  bool commit_write(const QueueWrite& write);
  Task<> flush_on_worker();
  Task<> flush_when_writable();

  PeerContext& context_;
  const Duration idle_timeout_;
  std::unique_ptr<Stream> stream_;
  FrameParser parser_;
  NodeId peer_node_;
  // An element of NetworkStatistics::sent_bytes_by_site, once the peer's site is known.
  uint64_t* site_sent_bytes_ = nullptr;
  bool is_established_ = false;
  bool omits_checksums_ = false;
  bool is_closed_ = false;

  std::deque<QueuedFrame> queue_;
  size_t queued_bytes_ = 0;
  size_t front_offset_ = 0;  // Bytes of the first queued frame that have been written.
  uint64_t written_frame_count_ = 0;
  bool is_flush_pending_ = false;               // At the end of the turn, or when the socket becomes writable.
  TimePoint flush_request_time_ = kNoDeadline;  // Until the next attempt to write.
  bool has_late_output_ = false;

  bool is_stream_lent_ = false;
  // The frames that a worker may have written.
  size_t lent_frame_count_ = 0;
  Signal stream_returned_;

  std::optional<TimerId> timer_;
  TimePoint timer_time_ = kNoDeadline;
  TimePoint last_tick_time_;

  Future<std::string> close_reason_;
  TaskScope scope_;
};

}  // namespace wintrail
