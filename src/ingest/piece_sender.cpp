#include "ingest/piece_sender.h"

#include <absl/container/inlined_vector.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

namespace wintrail {
namespace {

// How long after the part interval a healthy writer has answered.
constexpr Duration kHedgeSlack = 600ms;
// A piece that has waited this long is sealed at once. After a quicker refusal it joins the next regular part.
constexpr Duration kMinResendAge = 150ms;
constexpr Duration kAvoidanceTime = 1s;
constexpr Duration kMinBackoff = 20ms;
constexpr Duration kMaxBackoff = 200ms;
// Writers notice a lost quorum at about the same time as the gateway. Their refusals make the outcome certain.
constexpr Duration kNoQuorumGracePeriod = 500ms;
// How long after the part interval an attempt counts as late. Most are late once a commit takes over half a second.
constexpr Duration kLateSlack = 100ms;
// During congestion only one piece in this many may be hedged, so that hedges cannot multiply the load.
constexpr uint64_t kHedgeCost = 10;
constexpr uint64_t kMaxHedgeCredit = 32 * kHedgeCost;
// A piece that is this much later than late is logged, at most once in the interval.
constexpr Duration kSlowReportDelay = 1s;
constexpr Duration kSlowReportInterval = 2s;
constexpr std::array kUnavailableReplicaCodes = {ErrorCode::kReplicaStarting, ErrorCode::kReplicaLost,
                                                 ErrorCode::kNotReplica, ErrorCode::kShuttingDown,
                                                 ErrorCode::kDiskFull};

// Reports a replica's last error in the terms of the whole shard.
Error make_shard_error(ShardId shard, const std::optional<Error>& last_error) {
  if (!last_error) return make_error(ErrorCode::kTimeout, "no replica of shard {} answered in time", shard);
  constexpr std::array kClientCodes = {ErrorCode::kNoQuorum, ErrorCode::kOverloaded, ErrorCode::kLogDiverged,
                                       ErrorCode::kDiskFull};
  const bool keeps_code = std::ranges::count(kClientCodes, last_error->code) > 0;
  return make_error(keeps_code ? last_error->code : ErrorCode::kNotEnoughReplicas,
                    "shard {} did not take the insert: {}", shard, last_error->message);
}

}  // namespace

// The state of one send_pieces call. All pieces share one timer, which keeps the cost of a piece low. Active attempts
// keep it alive after the call has ended.
class PieceSender::Delivery final : public AttemptObserver, public std::enable_shared_from_this<Delivery> {
 public:
  Delivery(PieceSender& sender, std::vector<InsertPieceRequest> requests, FairBudget::Reservation reservation)
      : sender_(sender),
        reservation_(std::move(reservation)),
        runtime_(sender.environment_.runtime),
        changed_(runtime_),
        unanswered_count_(requests.size()) {
    uint64_t byte_count = 0;
    pieces_.reserve(requests.size());
    for (InsertPieceRequest& request : requests) {
      byte_count += request.batch.rows.size();
      pieces_.push_back({.request = std::move(request)});
    }
    const Duration transfer_time = get_transfer_allowance(byte_count);
    hedge_delay_ = sender.part_interval_ + kHedgeSlack + transfer_time;
    late_time_ = start_time_ + std::max<Duration>(sender.part_interval_, 1s) + kLateSlack + transfer_time;
    deadline_ = start_time_ + sender.request_timeout_ + transfer_time;
  }

  // Frees the rows. Later outcomes are ignored.
  void finish_delivery() { pieces_.clear(); }

  void record_outcome(size_t piece_index, NodeId node, const PieceOutcome& outcome, TimePoint now) override {
    // A quick refusal says nothing about queueing.
    if (!outcome.error || now >= late_time_) sender_.congestion_.record_attempt(now, now >= late_time_);
    if (pieces_.empty()) return;
    Piece& piece = pieces_[piece_index];
    --active_attempt_count_;
    const auto entry = std::ranges::find(piece.active_nodes, node);
    const bool has_overtaken = entry != piece.active_nodes.begin();
    piece.active_nodes.erase(entry);
    may_have_stored_ |= !outcome.error || outcome.error->is_outcome_unknown;
    if (!piece.reply && outcome.error) {
      record_error(piece, node, *outcome.error);
    } else if (!piece.reply) {
      piece.reply = outcome.reply;
      --unanswered_count_;
      if (unanswered_count_ == 0 && now >= late_time_ + kSlowReportDelay) report_slow_piece(piece, node, now);
      if (has_overtaken && !outcome.reply.is_duplicate) avoid_replica(piece, piece.active_nodes.front());
    }
    if (outcome.error || unanswered_count_ == 0 || final_error_) changed_.set_value({});
  }

  // Starts the attempts that are due, and returns when to call again, or std::nullopt if the result is settled.
  std::optional<TimePoint> advance_attempts() {
    const TimePoint now = runtime_.get_time();
    if (const Status quorum = sender_.check_quorum(); !quorum && !final_error_) {
      final_error_ = quorum.get_error();
      deadline_ = std::min(deadline_, now + kNoQuorumGracePeriod);
    }
    changed_ = Future<Ok>(runtime_);
    TimePoint wake_time = deadline_;
    for (Piece& piece : pieces_) {
      if (piece.reply || final_error_ || now >= deadline_) continue;
      if (piece.next_attempt_time <= now) start_attempt(piece, now);
      wake_time = std::min(wake_time, piece.next_attempt_time);
    }
    const bool is_settled = unanswered_count_ == 0 || now >= deadline_ || (final_error_ && active_attempt_count_ == 0);
    return is_settled ? std::nullopt : std::optional(wake_time);
  }

  const Future<Ok>& get_change() const { return changed_; }

  Result<std::vector<InsertPieceReply>> make_result() const {
    std::vector<InsertPieceReply> replies;
    replies.reserve(pieces_.size());
    for (const Piece& piece : pieces_) {
      if (!piece.reply) {
        Error error = final_error_ ? *final_error_ : make_shard_error(piece.request.shard, piece.last_error);
        error.is_outcome_unknown = may_have_stored_ || active_attempt_count_ > 0;
        return error;
      }
      replies.push_back(*piece.reply);
    }
    return replies;
  }

 private:
  enum class Availability : uint8_t { kAvailable, kRecovering, kUnavailable };

  struct Piece {
    InsertPieceRequest request;
    std::optional<InsertPieceReply> reply;
    std::optional<Error> last_error;
    absl::InlinedVector<NodeId, 4> active_nodes;
    TimePoint next_attempt_time = TimePoint::min();
    size_t next_replica_index = 0;
    size_t attempt_count = 0;
  };

  // Returns the next replica that is not working on `piece` yet. During a move, retiring replicas follow the others.
  std::optional<NodeId> select_replica(Piece& piece) const {
    const ShardPlacement& placement = get_placement(piece);
    const size_t replica_count = placement.replicas.size();
    const size_t node_count = replica_count + placement.retiring_replicas.size();
    for (const Availability availability :
         {Availability::kAvailable, Availability::kRecovering, Availability::kUnavailable}) {
      for (size_t offset = 0; offset < node_count; ++offset) {
        const size_t index = (piece.next_replica_index + offset) % node_count;
        const NodeId node =
            index < replica_count ? placement.replicas[index] : placement.retiring_replicas[index - replica_count];
        if (std::ranges::count(piece.active_nodes, node) > 0) continue;
        if (get_availability(piece, node) != availability) continue;
        piece.next_replica_index = index + 1;
        return node;
      }
    }
    return std::nullopt;
  }

  // A retry ignores earlier refusals, so that one replica that always fails cannot hide one that has recovered.
  Availability get_availability(const Piece& piece, NodeId node) const {
    Network& network = sender_.environment_.network;
    if (!is_local(node) && !network.is_responsive(node)) return Availability::kUnavailable;
    const auto avoided = sender_.avoided_replicas_.find({piece.request.shard, node});
    if (piece.attempt_count == 0 && avoided != sender_.avoided_replicas_.end() &&
        avoided->second > runtime_.get_time()) {
      return Availability::kUnavailable;
    }
    return network.is_recovering(node) ? Availability::kRecovering : Availability::kAvailable;
  }

  void report_slow_piece(const Piece& piece, NodeId node, TimePoint now) {
    if (now < sender_.next_slow_report_time_) return;
    sender_.next_slow_report_time_ = now + kSlowReportInterval;
    spdlog::info("shard {}: slow insert: node {} answered after {:.3f} s and {} attempts; last error: {}",
                 piece.request.shard, node, convert_to_seconds(now - start_time_), piece.attempt_count,
                 piece.last_error ? piece.last_error->message : "none");
  }

  void avoid_replica(const Piece& piece, NodeId node) {
    sender_.avoided_replicas_[{piece.request.shard, node}] = runtime_.get_time() + kAvoidanceTime;
  }

  void start_attempt(Piece& piece, TimePoint now) {
    const bool may_start = piece.active_nodes.empty() || sender_.take_hedge_token();
    const std::optional<NodeId> node = may_start ? select_replica(piece) : std::nullopt;
    piece.next_attempt_time = now + (node ? hedge_delay_ : kMaxBackoff);
    if (!node) return;
    if (piece.attempt_count++ > 0) {
      ++sender_.resent_piece_count_;
    } else {
      sender_.hedge_credit_ = std::min(sender_.hedge_credit_ + 1, kMaxHedgeCredit);
    }
    piece.active_nodes.push_back(*node);
    ++active_attempt_count_;
    sender_.outbox_.send_piece(piece.request, {*node, deadline_, now - start_time_ >= kMinResendAge},
                               {shared_from_this(), static_cast<size_t>(&piece - pieces_.data())});
  }

  void record_error(Piece& piece, NodeId node, const Error& error) {
    piece.last_error = error;
    if (std::ranges::count(kUnavailableReplicaCodes, error.code) > 0) avoid_replica(piece, node);
    if (error.code == ErrorCode::kOverloaded) {
      // Another replica would only add to the overload. An earlier attempt may still succeed, though.
      if (piece.active_nodes.empty() && !final_error_) final_error_ = make_shard_error(piece.request.shard, error);
      return;
    }
    piece.next_attempt_time = runtime_.get_time();
    const size_t round = piece.attempt_count / get_placement(piece).replicas.size();
    if (round == 0) return;
    const Duration backoff = std::min(kMaxBackoff, kMinBackoff * static_cast<int64_t>(round * round));
    piece.next_attempt_time += (backoff + Duration(runtime_.draw_random() % backoff.count())) / 2;
  }

  bool is_local(NodeId node) const { return node == sender_.environment_.node; }
  const ShardPlacement& get_placement(const Piece& piece) const {
    return sender_.environment_.directory.get_map()->shards[piece.request.shard.value];
  }

  PieceSender& sender_;
  FairBudget::Reservation reservation_;
  Runtime& runtime_;
  Future<Ok> changed_;
  std::vector<Piece> pieces_;
  size_t unanswered_count_;
  size_t active_attempt_count_ = 0;
  Duration hedge_delay_{};
  TimePoint start_time_ = runtime_.get_time();
  TimePoint late_time_;
  TimePoint deadline_;
  // Once set, no attempt starts. The active ones are awaited, because they decide between refused and unknown.
  std::optional<Error> final_error_;
  bool may_have_stored_ = false;
};

PieceSender::PieceSender(NodeEnvironment environment, LocalWriter local_writer, Duration part_interval,
                         Duration request_timeout)
    : environment_(environment),
      part_interval_(part_interval),
      request_timeout_(request_timeout + std::max<Duration>(part_interval - 1s, 0s)),
      hedge_credit_(kMaxHedgeCredit),
      outbox_(environment, std::move(local_writer), part_interval) {}

bool PieceSender::is_congested() const { return environment_.runtime.is_saturated() || are_most_pieces_late(); }

bool PieceSender::are_most_pieces_late() const { return congestion_.is_congested(environment_.runtime.get_time()); }

bool PieceSender::take_hedge_token() {
  if (!is_congested()) return true;
  if (hedge_credit_ < kHedgeCost) return false;
  hedge_credit_ -= kHedgeCost;
  return true;
}

Status PieceSender::check_quorum() const {
  if (environment_.directory.has_quorum()) return Ok{};
  return make_error(ErrorCode::kNoQuorum, "the coordination store has no quorum, so inserts are refused");
}

Task<Result<std::vector<InsertPieceReply>>> PieceSender::send_pieces(std::vector<InsertPieceRequest> pieces,
                                                                     FairBudget::Reservation reservation) {
  const auto delivery = std::make_shared<Delivery>(*this, std::move(pieces), std::move(reservation));
  const absl::Cleanup finish_delivery = [&delivery] { delivery->finish_delivery(); };
  while (const std::optional<TimePoint> wake_time = delivery->advance_attempts()) {
    co_await delivery->get_change().wait_until(*wake_time);
  }
  co_return delivery->make_result();
}

}  // namespace wintrail
