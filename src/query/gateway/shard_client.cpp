#include "query/gateway/shard_client.h"

#include <algorithm>
#include <deque>
#include <list>
#include <map>

namespace wintrail {
namespace {

// A frozen replica costs twice this: once before the progress request, and once for it. Counts and queries of many
// shards have a longer latency limit, and would nearly all need a progress request with the shorter delay.
constexpr Duration kMinHedgeDelay = 10ms;
constexpr Duration kMinRelaxedHedgeDelay = 80ms;
constexpr size_t kMaxUrgentShardCount = 32;
// An early probe follows the two round trips of a cheap request by this much.
constexpr Duration kEarlyProbeMargin = 3ms;
// A request may wait 2 ms for a worker, and its first slice takes as long.
constexpr Duration kMinEarlyProbeDelay = 6ms;
// Its reply may take this much longer than nine round trips in ten.
constexpr Duration kEarlyTimeoutMargin = 1ms;
constexpr size_t kEarlyHedgeCost = 10;
constexpr size_t kMaxEarlyHedgeBudget = 16 * kEarlyHedgeCost;
constexpr Duration kSnapshotTimeout = 500ms;
// Covers a restart's catch-up or a failover, after which every replica has refused for a good reason.
constexpr Duration kRetryPeriod = 4s;
constexpr Duration kPartialRetryPeriod = 200ms;
constexpr Duration kRetryDelay = 50ms;
constexpr Duration kMinOverloadBackoff = 250ms;
constexpr Duration kMaxOverloadBackoff = 4s;
// After a replica's refusal for overload, the other attempts are abandoned this long before the time limit.
constexpr Duration kRefusalMargin = 200ms;
// Hedges that help end at once. If this many are in progress, the other replicas are slow too.
constexpr size_t kMaxHedgeCount = 12;
// A longer reply would hold up inserts and cheap queries on the connection that they share.
constexpr uint32_t kMaxInteractiveLineCount = 2048;
constexpr uint64_t kExpectedLineBytes = 300;
// The single requests that follow cost several times as much, so a short timeout would make an overload worse.
constexpr Duration kNodeQueryTimeout = 1s;

bool needs_link_credit(const ShardQueryRequest& request) {
  return request.log_scan && request.log_scan->limit > kMaxUnpacedLineCount;
}

bool is_bulk_request(const ShardQueryRequest& request) {
  return request.log_scan && request.log_scan->limit > kMaxInteractiveLineCount;
}

bool has_removed_lines(const ShardQueryReply& reply, const SnapshotState& first_state) {
  return reply.first_block > first_state.first_block || reply.tenant_mask_position > first_state.tenant_mask_position;
}

bool is_link_error(const Error& error) {
  return error.code == ErrorCode::kTimeout || error.code == ErrorCode::kUnreachable;
}

Error combine_errors(ShardId shard, const std::vector<Error>& errors) {
  Error combined = make_error(ErrorCode::kDataUnavailable, "no replica of shard {} can answer", shard);
  for (const ErrorCode code : {ErrorCode::kObjectUnavailable, ErrorCode::kObjectLost, ErrorCode::kLogDiverged,
                               ErrorCode::kReplicaLost, ErrorCode::kOverloaded, ErrorCode::kReplicaBehind}) {
    if (std::ranges::count(errors, code, &Error::code) > 0) combined.code = code;
  }
  for (const Error& error : errors) combined.message += "; " + error.message;
  return combined;
}

}  // namespace

bool is_final_error(const Error& error) {
  return error.code == ErrorCode::kBadRequest || error.code == ErrorCode::kUnsupported ||
         error.code == ErrorCode::kLimitExceeded;
}

struct ShardClient::Attempt {
  NodeId node;
  bool is_hedge = false;  // Or an attempt after a refusal for overload.
  std::unique_ptr<ProgressMonitor::Watch> watch;
  std::optional<Result<ShardQueryReply>> result;
  TaskScope tasks;
};

ShardClient::ShardClient(QueryContext& context, ClusterMapSource get_map)
    : context_(context), get_map_(std::move(get_map)), monitor_(context), queueing_delay_(kMinHedgeDelay) {}

// A cheap query takes one round trip to the replica, and the replica's freshness check another.
Duration ShardClient::get_hedge_delay(NodeId node, bool is_urgent) {
  return (is_urgent ? kMinHedgeDelay : kMinRelaxedHedgeDelay) +
         std::min(2 * context_.flow_control.health.get_expected_round_trip(node), ProgressMonitor::kMaxProbeInterval);
}

std::optional<ProgressMonitor::EarlyProbe> ShardClient::plan_early_probe(NodeId node) {
  if (early_hedge_budget_ < kEarlyHedgeCost) return std::nullopt;
  return ProgressMonitor::EarlyProbe{
      .delay =
          std::max(get_hedge_delay(node, /*is_urgent=*/true) - kMinHedgeDelay + kEarlyProbeMargin, kMinEarlyProbeDelay),
      .timeout =
          context_.flow_control.health.get_min_round_trip(node) + queueing_delay_.get_value() + kEarlyTimeoutMargin};
}

bool ShardClient::may_hedge_request(ShardId shard, NodeId node) {
  return hedge_count_ < kMaxHedgeCount && !context_.credits.has_backlog() &&
         context_.flow_control.health.is_prompt(shard, node);
}

Task<Result<ShardQueryReply>> ShardClient::query_shard(ShardQueryRequest request, const ReadOptions& options,
                                                       size_t shard_count, bool is_continuation,
                                                       std::optional<SnapshotState> first_state) {
  const TimePoint deadline = context_.runtime.get_time() + request.timeout;
  request.requirement.timeout = kSnapshotTimeout;
  if (options.is_local) {
    request.request_id = context_.runtime.draw_random();
    co_return co_await call_node(context_.network, context_.node, request,
                                 {.timeout = request.timeout + 1s, .cancels_handler = true});
  }
  if (const std::optional<LogScan>& scan = request.log_scan; needs_link_credit(request)) {
    const uint64_t byte_count =
        std::min(scan->limit * kExpectedLineBytes, scan->max_bytes == 0 ? UINT64_MAX : scan->max_bytes);
    if (!co_await context_.flow_control.link.wait_for_untimed_credit(make_query_flow(request.tenant), byte_count) &&
        !is_continuation) {
      co_return make_error(ErrorCode::kOverloaded, "this node's link has no room for {} more bytes of results",
                           byte_count);
    }
  }
  const bool is_urgent =
      request.count_scans.empty() && !is_bulk_request(request) && shard_count <= kMaxUrgentShardCount;
  const TimePoint retry_deadline =
      context_.runtime.get_time() + (options.allows_partial ? kPartialRetryPeriod : kRetryPeriod);
  for (Duration backoff = kMinOverloadBackoff;;) {
    std::vector<Error> errors;
    request.timeout = deadline - context_.runtime.get_time();
    if (auto result = co_await race_replicas(request, is_urgent, first_state, errors)) {
      if (*result) outcomes_.record_success(request.shard, context_.runtime.get_time());
      co_return std::move(*result);
    }
    if (request.requirement.purpose == ReadPurpose::kTail && !errors.empty() &&
        std::ranges::count(errors, kUnknownPointCode, &Error::code) == std::ssize(errors)) {
      co_return make_error(ErrorCode::kBadRequest,
                           "the cursor names an unconfirmed entry at position {} of shard {}, which no replica "
                           "remembers; repeat the request without the cursor",
                           request.requirement.min_position, request.shard);
    }
    // Any two replicas include one that has each acknowledged position, so two refusals mean that it is in the future.
    const bool is_future_position = options.min_positions.contains(request.shard) &&
                                    std::ranges::count(errors, ErrorCode::kReplicaBehind, &Error::code) >= 2;
    const bool is_overloaded = std::ranges::count(errors, ErrorCode::kOverloaded, &Error::code) > 0;
    // No probe notices a link that loses only long replies. A tail's cursor and a query's time limit are their own.
    if (const TimePoint now = context_.runtime.get_time();
        std::ranges::any_of(errors, is_link_error) && !is_future_position && !is_overloaded &&
        request.requirement.purpose != ReadPurpose::kTail && now < deadline) {
      outcomes_.record_failure(request.shard, ErrorCode::kDataUnavailable, now);
    }
    const bool may_retry = is_overloaded ? is_continuation : context_.runtime.get_time() < retry_deadline;
    if (is_future_position || !may_retry) co_return combine_errors(request.shard, errors);
    // The query's time limit ends the retries of a continuation.
    co_await sleep_for(context_.runtime, is_overloaded ? backoff : kRetryDelay);
    if (is_overloaded) backoff = std::min(2 * backoff, kMaxOverloadBackoff);
  }
}

Task<std::optional<Result<ShardQueryReply>>> ShardClient::race_replicas(ShardQueryRequest& request, bool is_urgent,
                                                                        std::optional<SnapshotState> first_state,
                                                                        std::vector<Error>& errors) {
  MachineHealth& health = context_.flow_control.health;
  // The map of a later give-up may lack these replicas' nodes.
  const std::shared_ptr<const ClusterMap> map = get_map_();
  const RankedReplicas replicas = health.rank_replicas(request.shard, ReplicaUse::kQuery, is_urgent);
  std::deque<NodeId> untried(replicas.begin(), replicas.end());
  Signal changed(context_.runtime);
  std::list<Attempt> attempts;
  std::optional<Result<ShardQueryReply>> unleased_reply;
  const TimePoint start_time = context_.runtime.get_time();
  const TimePoint deadline = start_time + request.timeout;
  // A scan also counts as slow once its replica has fallen behind the next one.
  const auto get_state = [&](const Attempt& attempt) {
    const ProgressMonitor::State state = attempt.watch->get_state();
    if (state == ProgressMonitor::State::kSent || state == ProgressMonitor::State::kSlow ||
        attempt.node == replicas.back())
      return state;
    const NodeId next_node = *std::next(std::ranges::find(replicas, attempt.node));
    const RankedReplicas ranked = health.rank_replicas(request.shard, ReplicaUse::kQuery, /*is_urgent=*/false);
    return std::ranges::find(ranked, next_node) < std::ranges::find(ranked, attempt.node)
               ? ProgressMonitor::State::kSlow
               : state;
  };
  while (true) {
    for (auto attempt = attempts.begin(); attempt != attempts.end();) {
      if (!attempt->result) {
        ++attempt;
        continue;
      }
      if (*attempt->result && request.lease_id != 0 && first_state &&
          has_removed_lines(**attempt->result, *first_state)) {
        unleased_reply = std::move(attempt->result);
        attempt->result = make_error(ErrorCode::kDataUnavailable, "the replica lacks the query's snapshot");
      }
      if (*attempt->result && is_urgent && attempts.size() == 1 && !attempt->is_hedge)
        early_hedge_budget_ = std::min(early_hedge_budget_ + 1, kMaxEarlyHedgeBudget);
      if (*attempt->result || is_final_error(attempt->result->get_error())) co_return std::move(attempt->result);
      const Error& error = attempt->result->get_error();
      errors.push_back(make_error(error.code, "{}: {}", map->nodes[attempt->node.value].name, error.message));
      ++context_.statistics.failover_count;
      if (error.code == ErrorCode::kReplicaLost || error.code == ErrorCode::kOverloaded) {
        health.record_refusal(request.shard, attempt->node, ReplicaUse::kQuery);
      }
      if (error.code == ErrorCode::kOverloaded) {
        const bool is_late = context_.runtime.get_time() > start_time + (context_.options.timeout / 2);
        // The alternative is to fail the query, so a slow replica is tried too, but none that has just refused.
        std::erase_if(untried, [&](NodeId node) {
          return is_late || hedge_count_ >= kMaxHedgeCount || context_.credits.has_backlog() ||
                 health.is_refusing(request.shard, node, ReplicaUse::kQuery, context_.runtime.get_time());
        });
      }
      attempt = attempts.erase(attempt);
    }
    // Hedges that were sent after a replica that turns out to be scanning would only repeat its work.
    const auto scanning = std::ranges::find(attempts, ProgressMonitor::State::kScanning, get_state);
    while (scanning != attempts.end() && &attempts.back() != &*scanning) {
      untried.push_front(attempts.back().node);
      attempts.pop_back();
    }
    if (attempts.empty() && untried.empty()) {
      // The caller retries an overloaded replica, which may hold the lease.
      if (std::ranges::count(errors, ErrorCode::kOverloaded, &Error::code) > 0) co_return std::nullopt;
      co_return unleased_reply;
    }
    // The transport reports a frozen node by itself, but not a replica that is stuck.
    const bool may_be_stuck = context_.runtime.get_time() >= start_time + ProgressMonitor::kStallTimeout;
    const auto late_count = early_hedge_budget_ < kEarlyHedgeCost
                                ? 0
                                : std::ranges::count(attempts, ProgressMonitor::State::kLate, get_state);
    if (!untried.empty() &&
        late_count + std::ranges::count(attempts, ProgressMonitor::State::kSlow, get_state) == std::ssize(attempts) &&
        (attempts.empty() || may_be_stuck || may_hedge_request(request.shard, untried.front()))) {
      if (late_count > 0) early_hedge_budget_ -= kEarlyHedgeCost;
      const bool is_first = untried.size() == replicas.size();
      if (!is_first)
        request.requirement.urgency = is_urgent && !attempts.empty() ? ReadUrgency::kHedge : ReadUrgency::kNormal;
      Attempt& attempt = attempts.emplace_back();
      context_.statistics.hedged_request_count += attempts.size() > 1 ? 1 : 0;
      attempt.is_hedge = attempts.size() > 1 || std::ranges::count(errors, ErrorCode::kOverloaded, &Error::code) > 0;
      attempt.node = untried.front();
      untried.pop_front();
      request.request_id = context_.runtime.draw_random();
      request.timeout = deadline - context_.runtime.get_time();
      attempt.tasks.spawn_task(call_replica(attempt, request, changed));
      attempt.watch = std::make_unique<ProgressMonitor::Watch>(
          monitor_, attempt.node, request, get_hedge_delay(attempt.node, is_urgent),
          is_urgent && is_first ? plan_early_probe(attempt.node) : std::nullopt, changed);
      if (attempt.result) continue;
    }
    // A hedge or a failover starts late, and the error of the time limit would blame the query for that.
    const bool was_refused = std::ranges::count(errors, ErrorCode::kOverloaded, &Error::code) > 0;
    if (!co_await changed.wait_for_notification(was_refused ? deadline - kRefusalMargin : kNoDeadline))
      co_return std::nullopt;
  }
}

Task<> ShardClient::call_replica(Attempt& attempt, const ShardQueryRequest& request, Signal& changed) {
  const TimePoint start = context_.runtime.get_time();
  const bool is_bulk = is_bulk_request(request);
  const size_t hedge_count = attempt.is_hedge ? 1 : 0;
  hedge_count_ += hedge_count;
  const absl::Cleanup end_hedge = [this, hedge_count] { hedge_count_ -= hedge_count; };
  attempt.result =
      co_await call_node(context_.network, attempt.node, request,
                         {.timeout = context_.options.timeout + 1s, .is_bulk = is_bulk, .cancels_handler = true});
  // Every replica would send the same reply.
  if (!*attempt.result && attempt.result->get_error().code == ErrorCode::kTooLarge) {
    attempt.result = Error{ErrorCode::kLimitExceeded, attempt.result->get_error().message};
  }
  if (*attempt.result) {
    MachineHealth& health = context_.flow_control.health;
    const Duration round_trip = context_.runtime.get_time() - start - (*attempt.result)->service_time;
    health.record_round_trip(attempt.node, round_trip);
    queueing_delay_.record_latency(round_trip - health.get_min_round_trip(attempt.node));
  }
  changed.notify_all();
}

Task<ShardReplies> ShardClient::query_nodes(std::vector<ShardQueryRequest>& requests) {
  ShardReplies replies;
  if (requests.size() < context_.min_shared_request_count) co_return replies;
  std::map<NodeId, std::vector<ShardQueryRequest>> requests_by_node;
  for (ShardQueryRequest& request : std::exchange(requests, {})) {
    const RankedReplicas replicas = context_.flow_control.health.rank_replicas(request.shard, ReplicaUse::kQuery);
    const bool may_share =
        !replicas.empty() && NodeQueryRequest::may_include_request(request) && !needs_link_credit(request);
    (may_share ? requests_by_node[replicas.front()] : requests).push_back(std::move(request));
  }
  TaskGroup<Ok> calls(context_.runtime);
  for (auto& [node, node_requests] : requests_by_node) {
    if (node_requests.size() < context_.min_shared_request_count) {
      std::ranges::move(node_requests, std::back_inserter(requests));
      continue;
    }
    for (std::span remaining(node_requests); !remaining.empty();) {
      const std::span shared = remaining.first(std::min(remaining.size(), NodeQueryRequest::kMaxRequestCount));
      remaining = remaining.subspan(shared.size());
      NodeQueryRequest request{{std::move_iterator(shared.begin()), std::move_iterator(shared.end())}};
      calls.spawn_task(yield_ok(call_shared_node(node, std::move(request), replies, requests)));
    }
  }
  while (co_await calls.wait_for_result()) {
  }
  co_return replies;
}

Task<> ShardClient::call_shared_node(NodeId node, NodeQueryRequest request, ShardReplies& replies,
                                     std::vector<ShardQueryRequest>& unanswered) {
  const TimePoint start = context_.runtime.get_time();
  const Duration timeout = std::min(kNodeQueryTimeout, request.requests.front().timeout / 4);
  auto reply = co_await call_node(context_.network, node, request, {.timeout = timeout, .cancels_handler = true});
  const TimePoint now = context_.runtime.get_time();
  MachineHealth& health = context_.flow_control.health;
  if (reply) health.record_round_trip(node, now - start - reply->service_time);
  if (!reply && reply.get_error().code == ErrorCode::kTimeout) health.record_missed_reply(node);
  for (size_t index = 0; index < request.requests.size(); ++index) {
    ShardQueryRequest& shard_request = request.requests[index];
    if (reply && index < reply->replies.size() && reply->replies[index]) {
      outcomes_.record_success(shard_request.shard, now);
      replies.emplace_back(shard_request.shard, std::move(*reply->replies[index]));
    } else {
      unanswered.push_back(std::move(shard_request));
    }
  }
}

Task<> ShardClient::send_lease_end(NodeId node, uint64_t lease_id) {
  // The caller is a destructor, which may run while the node stops.
  co_await sleep_for(context_.runtime, 0s);
  (void)co_await call_node(context_.network, node, SnapshotLeaseRequest{lease_id});
}

Task<> ShardClient::wait_for_shard(ShardId shard, Position position, Duration timeout) {
  const RankedReplicas replicas = context_.flow_control.health.rank_replicas(shard, ReplicaUse::kQuery);
  // A give-up can remove the shard after the tail's last scan. The next scan reports that.
  if (replicas.empty()) co_return;
  const NodeId node = replicas.front();
  // An error only ends the wait early; the scan that follows does the failover.
  (void)co_await call_node(context_.network, node, ShardTailRequest{shard, position, timeout},
                           {.timeout = timeout + 1s, .cancels_handler = true});
}

}  // namespace wintrail
