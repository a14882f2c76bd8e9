#include "ingest/piece_sender.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "replica/replica_status.h"

namespace wintrail {
namespace {

// A piece that has waited this long is sealed at once. After a quicker refusal it joins the next regular part.
constexpr Duration kMinResendAge = 150ms;
// A silence that ends this soon after it was noticed was a pause, often of this node's own machine.
constexpr Duration kSilenceGracePeriod = 80ms;
constexpr Duration kMinBackoff = 20ms;
constexpr Duration kMaxBackoff = 200ms;
// Writers notice a lost quorum at about the same time as the gateway. Their refusals make the outcome certain.
constexpr Duration kNoQuorumGracePeriod = 500ms;
// A piece is overdue for this long before its deadline.
constexpr Duration kOverdueTime = 2s;
// A batch that takes this much longer than the part interval is logged, at most once in kSlowReportInterval.
constexpr Duration kSlowReportDelay = 1s;
constexpr Duration kSlowReportInterval = 2s;
constexpr std::array kUnavailableReplicaCodes = {ErrorCode::kReplicaStarting, ErrorCode::kReplicaLost,
                                                 ErrorCode::kNotReplica, ErrorCode::kShuttingDown,
                                                 ErrorCode::kDiskFull};

// Reports a replica's last error in the terms of the whole shard.
Error make_shard_error(ShardId shard, const Error* last_error) {
  if (last_error == nullptr) return make_error(ErrorCode::kTimeout, "no replica of shard {} answered in time", shard);
  constexpr std::array kClientCodes = {ErrorCode::kNoQuorum, ErrorCode::kOverloaded, ErrorCode::kLogDiverged,
                                       ErrorCode::kDiskFull, ErrorCode::kDiskFailure};
  const bool keeps_code = std::ranges::count(kClientCodes, last_error->code) > 0;
  return make_error(keeps_code ? last_error->code : ErrorCode::kNotEnoughReplicas,
                    "shard {} did not take the insert: {}", shard, last_error->message);
}

}  // namespace

bool is_insert_outage(const Error& error) {
  constexpr std::array kCodes = {ErrorCode::kNoQuorum,   ErrorCode::kNotEnoughReplicas, ErrorCode::kLogDiverged,
                                 ErrorCode::kDiskFull,   ErrorCode::kDiskFailure,       ErrorCode::kTimeout,
                                 ErrorCode::kUnreachable};
  return std::ranges::count(kCodes, error.code) > 0;
}

// The state of one send_pieces call. All pieces share one timer, which keeps the cost of a piece low. Active attempts
// keep it alive after the call has ended.
class PieceSender::Delivery final : public AttemptObserver, public std::enable_shared_from_this<Delivery> {
 public:
  Delivery(PieceSender& sender, std::vector<InsertPieceRequest> requests, DeliveryOptions options)
      : sender_(sender),
        unanswered_count_(requests.size()),
        options_(std::move(options)),
        runtime_(sender.environment_.runtime),
        flow_control_(sender.environment_.flow_control),
        changed_(runtime_),
        untransferred_count_(requests.size()) {
    uint64_t byte_count = 0;
    pieces_.reserve(requests.size());
    for (InsertPieceRequest& request : requests) {
      byte_count += request.batch.rows.size();
      pieces_.push_back({.request = std::move(request)});
    }
    deadline_ = start_time_ + sender.request_timeout_ + get_transfer_allowance(byte_count);
    overdue_time_ = deadline_ - kOverdueTime;
    flow_control_.retries.record_first_attempts(pieces_.size());
  }

  // Frees the rows. Later outcomes are ignored.
  void finish_delivery() { pieces_.clear(); }

  void record_transfer(size_t piece_index, Duration transit_time) override {
    if (pieces_.empty() || std::exchange(pieces_[piece_index].is_transferred, true)) return;
    max_transit_time_ = std::max(max_transit_time_, transit_time);
    if (--untransferred_count_ == 0 && options_.on_transferred) options_.on_transferred(max_transit_time_);
  }

  void record_outcome(size_t piece_index, const PieceOutcome& outcome, TimePoint now) override {
    if (pieces_.empty()) return;
    Piece& piece = pieces_[piece_index];
    --active_attempt_count_;
    may_have_stored_ |= !outcome.error || outcome.error->is_outcome_unknown;
    if (outcome.error) {
      record_error(piece, *outcome.error);
      if (outcome.writer) {
        flow_control_.health.record_writer(piece.request.shard, *outcome.writer);
        piece.tried_nodes = {piece.tried_nodes.back()};
      }
    } else {
      piece.reply = outcome.reply;
      sender_.outcomes_.record_success(piece.request.shard, now);
      if (--unanswered_count_ == 0) report_slow_piece(piece);
    }
    if (outcome.error || unanswered_count_ == 0 || final_error_) changed_.set_value({});
  }

  // Starts the attempts that are due, and returns when to call again, or std::nullopt if the result is settled.
  std::optional<TimePoint> advance_attempts() {
    if (unanswered_count_ == 0) return std::nullopt;
    const TimePoint now = runtime_.get_time();
    if (const Status quorum = sender_.check_quorum(); !quorum && !final_error_) {
      final_error_ = std::make_unique<Error>(quorum.get_error());
      deadline_ = std::min(deadline_, now + kNoQuorumGracePeriod);
    }
    changed_ = Future<Ok>(runtime_);
    if (now >= overdue_time_) record_overdue_pieces(now);
    TimePoint wake_time = std::min(deadline_, overdue_time_);
    for (Piece& piece : pieces_) {
      if (piece.reply || final_error_ || now >= deadline_) continue;
      if (piece.next_attempt_time <= now) start_attempt(piece, now);
      wake_time = std::min(wake_time, piece.next_attempt_time);
    }
    const bool is_settled = unanswered_count_ == 0 || now >= deadline_ || (final_error_ && active_attempt_count_ == 0);
    return is_settled ? std::nullopt : std::optional(wake_time);
  }

  const Future<Ok>& get_change() const { return changed_; }

  void record_failures() {
    for (const Piece& piece : pieces_) {
      if (piece.reply) continue;
      if (const Error error = make_piece_error(piece); is_insert_outage(error))
        sender_.outcomes_.record_failure(piece.request.shard, error.code, runtime_.get_time());
    }
  }

  Result<std::vector<InsertPieceReply>> make_result() const {
    std::vector<InsertPieceReply> replies;
    replies.reserve(pieces_.size());
    for (const Piece& piece : pieces_) {
      if (!piece.reply) {
        Error error = make_piece_error(piece);
        error.is_outcome_unknown = may_have_stored_ || active_attempt_count_ > 0;
        return error;
      }
      replies.push_back(*piece.reply);
    }
    return replies;
  }

 private:
  struct Piece {
    // A successful outcome touches only this and request.shard.
    std::optional<InsertPieceReply> reply;
    InsertPieceRequest request;
    std::unique_ptr<Error> last_error;
    // In the current round over the replicas. The last one has the latest attempt.
    RankedReplicas tried_nodes;
    // kNoDeadline during an attempt.
    TimePoint next_attempt_time = TimePoint::min();
    // When the last attempt failed. kNoDeadline if it may still be in progress at its replica.
    TimePoint refusal_time = kNoDeadline;
    uint32_t attempt_count = 0;
    TimePoint last_attempt_time;
    bool is_transferred = false;
    bool may_be_stored = false;
    // A pause may have failed the first attempt, so its writer gets the next one too if it is responsive by then.
    bool may_return_to_writer = false;
  };

  Error make_piece_error(const Piece& piece) const {
    return final_error_ ? *final_error_ : make_shard_error(piece.request.shard, piece.last_error.get());
  }

  void record_overdue_pieces(TimePoint now) {
    overdue_time_ = kNoDeadline;
    for (const Piece& piece : pieces_) {
      // A piece that still waits for credit meets an overload.
      if (!piece.reply && piece.is_transferred)
        sender_.outcomes_.record_overdue_piece(piece.request.shard, start_time_, now);
    }
  }

  bool is_last_node_responsive(const Piece& piece) const {
    return sender_.environment_.network.is_responsive(piece.tried_nodes.back());
  }

  // True if the next attempt repeats work in a way that could feed an overload.
  bool needs_retry_budget(const Piece& piece, bool is_resent) {
    if (piece.attempt_count == 0) return false;
    // The first attempt was refused at once, or its node has failed.
    if (piece.attempt_count == 1 && (!is_resent || !is_last_node_responsive(piece))) {
      return false;
    }
    // An outage spends the budget, which must not hold back the refused pieces once the shard works again.
    return sender_.outcomes_.get_success_time(piece.request.shard) <= piece.refusal_time;
  }

  void start_attempt(Piece& piece, TimePoint now) {
    const bool is_resent = piece.attempt_count > 0 && now - start_time_ >= kMinResendAge;
    if (needs_retry_budget(piece, is_resent) && !flow_control_.retries.take_insert_retry()) {
      piece.next_attempt_time = now + kMaxBackoff;
      return;
    }
    RankedReplicas replicas = flow_control_.health.rank_replicas(piece.request.shard, ReplicaUse::kInsert);
    // A give-up can remove a shard from the map during the delivery.
    if (replicas.empty()) {
      final_error_ = std::make_unique<Error>(
          make_error(ErrorCode::kNotEnoughReplicas, "shard {} is no longer in the cluster map", piece.request.shard));
      return;
    }
    if (std::exchange(piece.may_return_to_writer, false) && is_last_node_responsive(piece))
      replicas = {piece.tried_nodes.back()};
    const auto* node = std::ranges::find_if(
        replicas, [&](NodeId replica) { return std::ranges::count(piece.tried_nodes, replica) == 0; });
    if (node == replicas.end()) {
      node = replicas.begin();
      piece.tried_nodes.clear();
    }
    piece.tried_nodes.push_back(*node);
    piece.next_attempt_time = kNoDeadline;
    advance_retry_age(piece.request.retry_age, now - (piece.attempt_count > 0 ? piece.last_attempt_time : start_time_));
    piece.last_attempt_time = now;
    if (piece.attempt_count++ > 0) ++sender_.resent_piece_count_;
    ++active_attempt_count_;
    sender_.outbox_.send_piece(
        piece.request, {*node, deadline_, is_resent || options_.is_resent, options_.tenant_hash},
        {shared_from_this(), &piece.request, static_cast<uint32_t>(&piece - pieces_.data()), piece.request.shard}, now);
  }

  void record_error(Piece& piece, const Error& error) {
    // A replica that is down must not hide the disk that keeps the other two from committing.
    if (!piece.last_error || !is_disk_error(*piece.last_error)) piece.last_error = std::make_unique<Error>(error);
    if (std::ranges::count(kUnavailableReplicaCodes, error.code) > 0) {
      flow_control_.health.record_refusal(piece.request.shard, piece.tried_nodes.back(), ReplicaUse::kInsert);
    }
    piece.refusal_time = error.is_outcome_unknown ? kNoDeadline : runtime_.get_time();
    piece.may_be_stored |= error.is_outcome_unknown;
    if (is_stale_routing(error) && !final_error_) {
      final_error_ = std::make_unique<Error>(error);
      deadline_ = runtime_.get_time();
    }
    if (error.code == ErrorCode::kRetryTooOld && !final_error_) final_error_ = std::make_unique<Error>(error);
    // Another replica would only add to the overload. An earlier attempt may have succeeded, though.
    if (error.code == ErrorCode::kOverloaded && !piece.may_be_stored && !final_error_) {
      final_error_ = std::make_unique<Error>(make_shard_error(piece.request.shard, &error));
    }
    const bool was_silent = error.code == ErrorCode::kTimeout && !is_last_node_responsive(piece);
    // A writer cannot read an offer from a gateway that is paused.
    const bool was_unread = (error.code == ErrorCode::kTimeout || error.code == ErrorCode::kUnreachable) &&
                            !error.is_outcome_unknown && flow_control_.health.is_this_node_late();
    piece.may_return_to_writer = piece.attempt_count == 1 && (was_silent || was_unread);
    piece.next_attempt_time = runtime_.get_time() + (piece.may_return_to_writer ? kSilenceGracePeriod : 0s);
    const size_t replica_count =
        get_placement(*sender_.environment_.directory.get_map(), piece.request.shard).replicas.size();
    const size_t round = replica_count == 0 ? 0 : piece.attempt_count / replica_count;
    if (round == 0) return;
    const Duration backoff = std::min(kMaxBackoff, kMinBackoff * static_cast<int64_t>(round * round));
    piece.next_attempt_time += (backoff + Duration(runtime_.draw_random() % backoff.count())) / 2;
  }

  void report_slow_piece(const Piece& piece) {
    const TimePoint now = runtime_.get_time();
    if (now < start_time_ + sender_.part_interval_ + kSlowReportDelay || now < sender_.next_slow_report_time_) return;
    sender_.next_slow_report_time_ = now + kSlowReportInterval;
    spdlog::info("shard {}: slow insert: node {} answered after {:.3f} s and {} attempts; last error: {}",
                 piece.request.shard, piece.tried_nodes.back(), convert_to_seconds(now - start_time_),
                 piece.attempt_count, piece.last_error ? piece.last_error->message : "none");
  }

  // The first members are all that a successful outcome needs.
  PieceSender& sender_;
  std::vector<Piece> pieces_;
  uint32_t unanswered_count_;
  uint32_t active_attempt_count_ = 0;
  bool may_have_stored_ = false;
  // Once set, no attempt starts. The active ones are awaited, because they decide between refused and unknown.
  std::unique_ptr<Error> final_error_;
  DeliveryOptions options_;
  Runtime& runtime_;
  FlowControl& flow_control_;
  Future<Ok> changed_;
  size_t untransferred_count_;
  TimePoint start_time_ = runtime_.get_time();
  TimePoint deadline_;
  TimePoint overdue_time_;
  Duration max_transit_time_{};
};

PieceSender::PieceSender(NodeEnvironment environment, Duration part_interval, Duration request_timeout)
    : environment_(environment),
      part_interval_(part_interval),
      request_timeout_(request_timeout + std::max<Duration>(part_interval - 1s, 0s)),
      outbox_(environment, part_interval) {}

Status PieceSender::check_quorum() const {
  if (environment_.directory.has_quorum()) return Ok{};
  return make_error(ErrorCode::kNoQuorum, "the coordination store has no quorum, so inserts are refused");
}

Task<Result<std::vector<InsertPieceReply>>> PieceSender::send_pieces(std::vector<InsertPieceRequest> pieces,
                                                                     DeliveryOptions options) {
  const auto delivery = std::make_shared<Delivery>(*this, std::move(pieces), std::move(options));
  const absl::Cleanup finish_delivery = [&delivery] { delivery->finish_delivery(); };
  while (const std::optional<TimePoint> wake_time = delivery->advance_attempts()) {
    co_await delivery->get_change().wait_until(*wake_time);
  }
  Result<std::vector<InsertPieceReply>> result = delivery->make_result();
  if (!result) delivery->record_failures();
  co_return result;
}

}  // namespace wintrail
