#include "ingest/piece_sender.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <map>

#include "replica/replica_status.h"

#include "ingest/retry_refusal.h"

namespace wintrail {
namespace {

// A piece that has waited this long is sealed at once. After a quicker refusal it joins the next regular part.
constexpr Duration kMinResendAge = 150ms;
// A silence that ends this soon after it was noticed was a pause, often of this node's own machine.
constexpr Duration kSilenceGracePeriod = 80ms;
constexpr Duration kMinBackoff = 20ms;
constexpr Duration kMaxBackoff = 200ms;
constexpr Duration kFailingShardRetryPeriod = 50ms;
// Writers notice a lost quorum at about the same time as the gateway. Their refusals make the outcome certain.
constexpr Duration kNoQuorumGracePeriod = 500ms;
// A silence or a demotion reaches new pieces within this long, which is about a flush period, and an error at once.
constexpr Duration kRouteLifetime = 40ms;
// A shard that works answers this long after the part interval.
constexpr Duration kProbeAllowance = 600ms;
// A piece is overdue for this long before its deadline.
constexpr Duration kOverdueTime = 2s;
// A batch that takes this much longer than the part interval is logged, at most once in kSlowReportInterval.
constexpr Duration kSlowReportDelay = 1s;
constexpr Duration kSlowReportInterval = 2s;
constexpr size_t kPrefetchDistance = 4;  // In pieces.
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

// True if a writer's reply to `sent` is also a valid reply to `piece`. With omission keys it is not, because only the
// reply to a duplicate reports them.
bool is_same_piece(const OutgoingPiece& sent, const OutgoingPiece& piece) {
  return sent.shard == piece.shard && sent.key == piece.key && sent.fence_version == piece.fence_version &&
         sent.rows.get_row_count() == piece.rows.get_row_count() && sent.omission_keys.empty() &&
         piece.omission_keys.empty();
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
class PieceSender::Delivery final : public AttemptObserver {
 public:
  Delivery(PieceSender& sender, OutgoingBatch batch, DeliveryOptions options)
      : states_(batch.pieces.size()),
        unanswered_count_(batch.pieces.size()),
        sender_(sender),
        batch_(std::move(batch)),
        options_(std::move(options)),
        runtime_(sender.environment_.runtime),
        flow_control_(sender.environment_.flow_control),
        changed_(runtime_),
        untransferred_count_(states_.size()) {
    uint64_t byte_count = 0;
    for (const OutgoingPiece& piece : batch_.pieces) byte_count += piece.rows.size();
    deadline_ = start_time_ + sender.request_timeout_ + get_transfer_allowance(byte_count);
    overdue_time_ = deadline_ - kOverdueTime;
  }

  // Frees the rows. Later outcomes are ignored, unless another delivery has adopted their attempts.
  void finish_delivery() {
    states_.clear();
    batch_.pieces.clear();
    retries_.clear();
  }

  // Ends the delivery, but goes on recording outcomes for adopt_attempts.
  void suspend_delivery() { options_.on_transferred = nullptr; }

  // Takes over the replies and active attempts of the unchanged pieces of `stale`, and finishes it. `self` owns this.
  void adopt_attempts(const std::shared_ptr<Delivery>& self, Delivery& stale) {
    const absl::Cleanup finish_stale = [&stale] { stale.finish_delivery(); };
    if (stale.batch_.restore_count != batch_.restore_count || stale.batch_.lineage_id != batch_.lineage_id) return;
    std::map<std::pair<ShardId, BatchKey>, size_t> stale_indexes;
    for (size_t index = 0; index < stale.states_.size(); ++index) {
      if (stale.states_[index].is_answered || stale.states_[index].is_active)
        stale_indexes[{stale.batch_.pieces[index].shard, stale.batch_.pieces[index].key}] = index;
    }
    for (uint32_t index = 0; index < states_.size(); ++index) {
      const OutgoingPiece& piece = batch_.pieces[index];
      const auto entry = stale_indexes.extract({piece.shard, piece.key});
      if (!entry || !is_same_piece(stale.batch_.pieces[entry.mapped()], piece)) continue;
      const PieceState& state = states_[index] = stale.states_[entry.mapped()];
      untransferred_count_ -= state.is_transferred ? 1 : 0;
      if (state.is_answered) {
        --unanswered_count_;
        may_have_stored_ = true;
      } else {
        ++active_attempt_count_;
        stale.adopted_attempts_[entry.mapped()] = {.observer = self, .piece_index = index};
      }
    }
  }

  void record_transfer(size_t piece_index, Duration transit_time) override {
    if (const auto adopted = adopted_attempts_.find(piece_index); adopted != adopted_attempts_.end())
      adopted->second.observer->record_transfer(adopted->second.piece_index, transit_time);
    if (states_.empty() || std::exchange(states_[piece_index].is_transferred, true)) return;
    max_transit_time_ = std::max(max_transit_time_, transit_time);
    if (--untransferred_count_ == 0 && options_.on_transferred) options_.on_transferred(max_transit_time_);
  }

  void record_outcome(size_t piece_index, const PieceOutcome& outcome) override {
    if (states_.empty()) {
      if (const auto adopted = adopted_attempts_.extract(piece_index))
        adopted.mapped().observer->record_outcome(adopted.mapped().piece_index, outcome);
      return;
    }
    PieceState& state = states_[piece_index];
    state.is_active = false;
    --active_attempt_count_;
    may_have_stored_ |= !outcome.error || outcome.error->is_outcome_unknown;
    if (outcome.error) {
      const ShardId shard = batch_.pieces[piece_index].shard;
      Retry& retry = retries_.try_emplace(piece_index, Retry{shard, {state.node}}).first->second;
      sender_.routes_[shard.value] = {};
      record_error(retry, *outcome.error);
      if (outcome.writer) {
        flow_control_.health.record_writer(shard, *outcome.writer);
        retry.tried_nodes = {retry.tried_nodes.back()};
      }
    } else {
      state.reply = outcome.reply;
      state.is_answered = true;
      if (--unanswered_count_ == 0) report_slow_piece(piece_index);
    }
    if (outcome.error || unanswered_count_ == 0 || final_error_) changed_.set_value({});
  }

  // Starts the attempts that are due, and returns when to call again, or std::nullopt if the result is settled. `self`
  // owns this.
  std::optional<TimePoint> advance_attempts(const std::shared_ptr<Delivery>& self) {
    if (unanswered_count_ == 0) return std::nullopt;
    const TimePoint now = runtime_.get_time();
    if (const Status quorum = sender_.check_quorum(); !quorum && !final_error_) {
      final_error_ = std::make_unique<Error>(quorum.get_error());
      deadline_ = std::min(deadline_, now + kNoQuorumGracePeriod);
    }
    changed_ = Future<Ok>(runtime_);
    if (now >= overdue_time_) record_overdue_pieces(now);
    TimePoint wake_time = std::min(deadline_, overdue_time_);
    for (; started_count_ < states_.size() && !final_error_; ++started_count_) {
      if (states_[started_count_].is_active || states_[started_count_].is_answered) continue;
      if (const size_t index = started_count_ + kPrefetchDistance; index < states_.size())
        sender_.outbox_.prefetch_shard(batch_.pieces[index].shard);
      const std::optional<NodeId> writer = sender_.select_writer(batch_.pieces[started_count_].shard, now);
      start_attempt(self, started_count_, writer, /*is_resent=*/false, now);
    }
    for (auto& [index, retry] : retries_) {
      if (states_[index].is_answered || final_error_ || now >= deadline_) continue;
      if (retry.next_attempt_time <= now) start_retry(self, index, retry, now);
      wake_time = std::min(wake_time, retry.next_attempt_time);
    }
    const bool is_settled = unanswered_count_ == 0 || now >= deadline_ || (final_error_ && active_attempt_count_ == 0);
    return is_settled ? std::nullopt : std::optional(wake_time);
  }

  const Future<Ok>& get_change() const { return changed_; }

  void record_failures() {
    for (size_t index = 0; index < states_.size(); ++index) {
      if (states_[index].is_answered) continue;
      const Error error = make_piece_error(index);
      if (!is_insert_outage(error)) continue;
      const ShardId shard = batch_.pieces[index].shard;
      sender_.outcomes_.record_failure(shard, error.code, runtime_.get_time());
      // A piece that still waits for credit, and has had no error, meets an overload.
      if (!final_error_ && (states_[index].is_transferred || retries_.contains(index)))
        sender_.outages_.record_timeout(shard, error, start_time_, runtime_.get_time());
    }
  }

  Result<std::vector<InsertPieceReply>> make_result() const {
    std::vector<InsertPieceReply> replies;
    replies.reserve(states_.size());
    for (const PieceState& state : states_) {
      if (!state.is_answered) {
        Error error = make_piece_error(replies.size());
        error.is_outcome_unknown = may_have_stored_ || active_attempt_count_ > 0;
        return error;
      }
      replies.push_back(state.reply);
    }
    return replies;
  }

 private:
  struct PieceState {
    InsertPieceReply reply;
    NodeId node;  // Of the latest attempt.
    bool is_transferred = false;
    bool is_answered = false;
    bool is_active = false;  // An attempt awaits its outcome.
  };
  // Of a piece that has had an error.
  struct Retry {
    ShardId shard;
    // In the current round over the replicas. The last one has the latest attempt.
    RankedReplicas tried_nodes;
    std::optional<Error> last_error;
    // kNoDeadline during an attempt.
    TimePoint next_attempt_time = kNoDeadline;
    TimePoint error_time;
    uint32_t attempt_count = 1;
    bool may_be_stored = false;
    // A pause may have failed the first attempt, so its writer gets the next one too if it is responsive by then.
    bool may_return_to_writer = false;
  };

  Error make_piece_error(size_t piece_index) const {
    if (final_error_) return *final_error_;
    const auto retry = retries_.find(piece_index);
    return make_shard_error(batch_.pieces[piece_index].shard,
                            retry != retries_.end() ? &*retry->second.last_error : nullptr);
  }

  void record_overdue_pieces(TimePoint now) {
    overdue_time_ = kNoDeadline;
    for (size_t index = 0; index < states_.size(); ++index) {
      // A piece that still waits for credit meets an overload.
      if (!states_[index].is_answered && states_[index].is_transferred)
        sender_.outcomes_.record_overdue_piece(batch_.pieces[index].shard, start_time_, now);
    }
  }

  bool is_last_node_responsive(const Retry& retry) const {
    return sender_.environment_.network.is_responsive(retry.tried_nodes.back());
  }

  void start_attempt(const std::shared_ptr<Delivery>& self, uint32_t piece_index, std::optional<NodeId> node,
                     bool is_resent, TimePoint now) {
    // A give-up can remove a shard from the map during the delivery.
    if (!node) {
      final_error_ = std::make_unique<Error>(make_error(
          ErrorCode::kNotEnoughReplicas, "shard {} is no longer in the cluster map", batch_.pieces[piece_index].shard));
      return;
    }
    states_[piece_index].node = *node;
    states_[piece_index].is_active = true;
    ++active_attempt_count_;
    sender_.outbox_.send_piece(batch_, {*node, deadline_, is_resent || options_.is_resent, options_.tenant_hash},
                               {self, &states_[piece_index], piece_index}, now);
  }

  void start_retry(const std::shared_ptr<Delivery>& self, uint32_t piece_index, Retry& retry, TimePoint now) {
    const bool is_resent = now - start_time_ >= kMinResendAge;
    RankedReplicas replicas = flow_control_.health.rank_replicas(retry.shard, ReplicaUse::kInsert);
    if (replicas.empty()) return start_attempt(self, piece_index, std::nullopt, is_resent, now);
    // Once the standby has failed too, a few of the shard's pieces find the end of that as well as all of them would.
    if (retry.attempt_count > 1 && sender_.outcomes_.get_success_time(retry.shard) <= retry.error_time) {
      TimePoint& shard_retry_time = sender_.next_retry_times_[retry.shard];
      if (now < shard_retry_time) {
        retry.next_attempt_time = shard_retry_time;
        return;
      }
      shard_retry_time = now + kFailingShardRetryPeriod;
    }
    if (std::exchange(retry.may_return_to_writer, false) && is_last_node_responsive(retry))
      replicas = {retry.tried_nodes.back()};
    const auto* node = std::ranges::find_if(
        replicas, [&](NodeId replica) { return std::ranges::count(retry.tried_nodes, replica) == 0; });
    if (node == replicas.end()) {
      node = replicas.begin();
      retry.tried_nodes.clear();
    }
    retry.tried_nodes.push_back(*node);
    retry.next_attempt_time = kNoDeadline;
    ++retry.attempt_count;
    ++sender_.resent_piece_count_;
    start_attempt(self, piece_index, *node, is_resent, now);
  }

  void record_error(Retry& retry, const Error& error) {
    // A replica that is down must not hide the disk that keeps the other two from committing.
    if (!retry.last_error || !is_disk_error(*retry.last_error)) retry.last_error = error;
    if (std::ranges::count(kUnavailableReplicaCodes, error.code) > 0) {
      flow_control_.health.record_refusal(retry.shard, retry.tried_nodes.back(), ReplicaUse::kInsert);
    }
    retry.error_time = runtime_.get_time();
    retry.may_be_stored |= error.is_outcome_unknown;
    if (is_stale_routing(error) && !final_error_) {
      final_error_ = std::make_unique<Error>(error);
      deadline_ = runtime_.get_time();
    }
    if (is_retry_refusal(error) && !final_error_) final_error_ = std::make_unique<Error>(error);
    // Another replica would only add to the overload. An earlier attempt may have succeeded, though.
    if (error.code == ErrorCode::kOverloaded && !retry.may_be_stored && !final_error_) {
      final_error_ = std::make_unique<Error>(make_shard_error(retry.shard, &error));
    }
    const bool was_silent = error.code == ErrorCode::kTimeout && !is_last_node_responsive(retry);
    // A writer cannot read an offer from a gateway that is paused.
    const bool was_unread = (error.code == ErrorCode::kTimeout || error.code == ErrorCode::kUnreachable) &&
                            !error.is_outcome_unknown && flow_control_.health.is_this_node_late();
    retry.may_return_to_writer = retry.attempt_count == 1 && (was_silent || was_unread);
    retry.next_attempt_time = runtime_.get_time() + (retry.may_return_to_writer ? kSilenceGracePeriod : 0s);
    const size_t replica_count = get_placement(*sender_.environment_.directory.get_map(), retry.shard).replicas.size();
    const size_t round = replica_count == 0 ? 0 : retry.attempt_count / replica_count;
    if (round == 0) return;
    const Duration backoff = std::min(kMaxBackoff, kMinBackoff * static_cast<int64_t>(round * round));
    retry.next_attempt_time += (backoff + Duration(runtime_.draw_random() % backoff.count())) / 2;
  }

  void report_slow_piece(size_t piece_index) {
    const TimePoint now = runtime_.get_time();
    if (now < start_time_ + sender_.part_interval_ + kSlowReportDelay || now < sender_.next_slow_report_time_) return;
    sender_.next_slow_report_time_ = now + kSlowReportInterval;
    const auto retry = retries_.find(piece_index);
    const bool has_retried = retry != retries_.end();
    spdlog::info("shard {}: slow insert: node {} answered after {:.3f} s and {} attempts; last error: {}",
                 batch_.pieces[piece_index].shard, states_[piece_index].node, convert_to_seconds(now - start_time_),
                 has_retried ? retry->second.attempt_count : 1,
                 has_retried ? retry->second.last_error->message : "none");
  }

  // The first members are all that a successful outcome needs.
  std::vector<PieceState> states_;
  uint32_t unanswered_count_;
  uint32_t active_attempt_count_ = 0;
  bool may_have_stored_ = false;
  // Once set, no attempt starts. The active ones are awaited, because they decide between refused and unknown.
  std::unique_ptr<Error> final_error_;
  PieceSender& sender_;
  OutgoingBatch batch_;
  uint32_t started_count_ = 0;
  std::map<size_t, Retry> retries_;  // By piece index.
  // By piece index: where the outcomes go once this delivery has finished.
  std::map<size_t, PieceAttempt> adopted_attempts_;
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

PieceSender::PieceSender(NodeEnvironment environment, Duration part_interval, Duration deduplication_time,
                         Duration request_timeout)
    : environment_(environment),
      part_interval_(part_interval),
      request_timeout_(request_timeout + std::max<Duration>(part_interval - 1s, 0s)),
      outages_(outcomes_, part_interval + kProbeAllowance, deduplication_time),
      outbox_(environment, part_interval, deduplication_time, outcomes_) {}

std::optional<NodeId> PieceSender::select_writer(ShardId shard, TimePoint now) {
  if (shard.value >= routes_.size()) routes_.resize(shard.value + 1);
  ShardRoute& route = routes_[shard.value];
  if (now >= route.expiry_time) {
    const RankedReplicas replicas = environment_.flow_control.health.rank_replicas(shard, ReplicaUse::kInsert);
    if (replicas.empty()) return std::nullopt;
    route = {replicas.front(), now + kRouteLifetime};
  }
  return route.writer;
}

Status PieceSender::check_quorum() const {
  if (environment_.directory.has_quorum()) return Ok{};
  return make_error(ErrorCode::kNoQuorum, "the coordination store has no quorum, so inserts are refused");
}

Task<Result<std::vector<InsertPieceReply>>> PieceSender::send_pieces(OutgoingBatch batch, DeliveryOptions options,
                                                                     std::shared_ptr<Delivery>* stale_delivery) {
  std::optional<Error> refusal;
  BatchKey refused_key;
  std::vector<ShardId> probed_shards;
  const absl::Cleanup end_probes = [&] {
    for (const ShardId shard : probed_shards) outages_.end_probe(shard);
  };
  if (const TimePoint now = environment_.runtime.get_time(); outages_.update_outages(now)) {
    std::erase_if(batch.pieces, [&](const OutgoingPiece& piece) {
      const Status status = outages_.check_shard(piece.shard, now, probed_shards);
      if (status) return false;
      refusal = status.get_error();
      refused_key = piece.key;
      outcomes_.record_failure(piece.shard, refusal->code, now);
      return true;
    });
  }
  if (refusal) {
    refusal->is_outcome_unknown = !batch.pieces.empty();
    if (batch.pieces.empty() || (probed_shards.empty() && outages_.is_partial_batch(refused_key))) co_return *refusal;
  }

  const auto delivery = std::make_shared<Delivery>(*this, std::move(batch), std::move(options));
  absl::Cleanup finish_delivery = [&delivery] { delivery->finish_delivery(); };
  if (stale_delivery != nullptr && *stale_delivery)
    delivery->adopt_attempts(delivery, *std::exchange(*stale_delivery, nullptr));
  while (const std::optional<TimePoint> wake_time = delivery->advance_attempts(delivery)) {
    co_await delivery->get_change().wait_until(*wake_time);
  }
  Result<std::vector<InsertPieceReply>> result = delivery->make_result();
  if (!result) delivery->record_failures();
  if (!result && is_stale_routing(result.get_error()) && stale_delivery != nullptr) {
    std::move(finish_delivery).Cancel();
    delivery->suspend_delivery();
    *stale_delivery = delivery;
  }
  if (!result || !refusal) co_return result;
  outages_.record_partial_batch(refused_key);
  co_return *refusal;
}

}  // namespace wintrail
