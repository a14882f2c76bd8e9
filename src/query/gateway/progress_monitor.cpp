#include "query/gateway/progress_monitor.h"

#include <algorithm>

namespace wintrail {
namespace {

// A probe is followed by a pause of this long for each request that has been overdue, except the first.
constexpr Duration kPausePerOverdueRequest = 10ms;
// How often requests that become overdue are marked slow while a probe is late.
constexpr Duration kLateProbePollInterval = 10ms;

}  // namespace

ProgressMonitor::Watch::Watch(ProgressMonitor& monitor, NodeId node, const ShardQueryRequest& request,
                              Duration hedge_delay, std::optional<EarlyProbe> early_probe, Signal& changed)
    : node_(monitor.nodes_.try_emplace(node, monitor.context_.runtime).first->second),
      request_id_(request.request_id),
      shard_(request.shard),
      hedge_delay_(hedge_delay),
      early_probe_(early_probe),
      changed_(changed),
      probe_interval_(hedge_delay),
      progress_time_(monitor.context_.runtime.get_time()),
      probe_time_(progress_time_ + (early_probe ? early_probe->delay : hedge_delay)) {
  node_.watches.emplace(request_id_, this);
  if (node_.prober.get_task_count() == 0) {
    node_.prober.spawn_task(monitor.run_probes(node, node_));
  } else if (probe_time_ < node_.wake_time) {
    node_.earlier_watch_added.notify_all();
  }
}

ProgressMonitor::Watch::~Watch() {
  node_.watches.erase(request_id_);
  if (node_.watches.empty()) node_.prober.cancel_tasks();
}

void ProgressMonitor::Watch::set_state(State state) {
  state_ = state;
  changed_.notify_all();
}

void ProgressMonitor::Watch::apply_progress(const RequestProgress& progress, TimePoint now) {
  if (std::exchange(finished_slice_count_, progress.finished_slice_count) != progress.finished_slice_count) {
    progress_time_ = now;
  }
  const bool is_early = !std::exchange(has_progress_reply_, true) && early_probe_;
  // After a pause, the replica has read the request together with the probe. It also hedges its own freshness probe.
  if (is_early && !progress.is_scanning) {
    probe_time_ += hedge_delay_ - early_probe_->delay;
    return;
  }
  if (!progress.is_scanning || now >= progress_time_ + kStallTimeout) {
    set_state(State::kSlow);
  } else {
    set_state(early_probe_ && finished_slice_count_ == 0 ? State::kLate : State::kScanning);
  }
  if (!is_early) probe_interval_ = std::min(4 * probe_interval_, kMaxProbeInterval);
  probe_time_ = now + probe_interval_;
}

Task<> ProgressMonitor::run_probes(NodeId node, NodeState& state) {
  Runtime& runtime = context_.runtime;
  while (true) {
    state.wake_time = kNoDeadline;
    for (const auto& [request_id, watch] : state.watches)
      state.wake_time = std::min(state.wake_time, watch->probe_time_);
    if (runtime.get_time() < state.wake_time) {
      co_await state.earlier_watch_added.wait_for_notification(state.wake_time);
      continue;
    }
    co_await probe_node(node, state);
    const auto overdue_count =
        std::ranges::count_if(state.watches, [](const auto& entry) { return entry.second->state_ != State::kSent; });
    if (overdue_count > 1) {
      co_await sleep_for(runtime, std::min<Duration>((overdue_count - 1) * kPausePerOverdueRequest, kMaxProbeInterval));
    }
  }
}

Task<> ProgressMonitor::probe_node(NodeId node, NodeState& state) {
  Runtime& runtime = context_.runtime;
  std::vector<uint64_t> request_ids;
  Duration timeout = Duration::max();
  Duration early_timeout = Duration::max();
  for (const auto& [request_id, watch] : state.watches) {
    if (watch->probe_time_ > runtime.get_time()) continue;
    request_ids.push_back(request_id);
    timeout = std::min(timeout, std::max(watch->hedge_delay_, watch->probe_interval_ / 2));
    if (watch->early_probe_ && watch->state_ == State::kSent)
      early_timeout = std::min(early_timeout, watch->early_probe_->timeout);
  }
  TaskGroup<Result<ShardProgressReply>> probe(runtime);
  probe.spawn_task(call_node(context_.network, node,
                             ShardProgressRequest{request_ids.front(), {request_ids.begin() + 1, request_ids.end()}}));
  const TimePoint send_time = runtime.get_time();
  auto reply = co_await probe.wait_for_result(send_time + std::min(early_timeout, timeout));
  if (!reply && early_timeout < timeout) {
    for (const auto& [request_id, watch] : state.watches) {
      if (watch->early_probe_ && watch->state_ == State::kSent && watch->probe_time_ <= runtime.get_time())
        watch->set_state(State::kLate);
    }
    reply = co_await probe.wait_for_result(send_time + timeout);
  }
  if (!reply) context_.flow_control.health.record_missed_reply(node);
  while (!reply) {
    for (const auto& [request_id, watch] : state.watches) {
      if (watch->probe_time_ <= runtime.get_time()) watch->set_state(State::kSlow);
    }
    reply = co_await probe.wait_for_result(runtime.get_time() + kLateProbePollInterval);
  }
  std::vector<RequestProgress> progress(request_ids.size());
  if (*reply) progress = std::move((*reply)->requests);
  for (size_t index = 0; index < std::min(progress.size(), request_ids.size()); ++index) {
    const auto entry = state.watches.find(request_ids[index]);
    if (entry == state.watches.end()) continue;
    if (progress[index].is_starved)
      context_.flow_control.health.record_refusal(entry->second->shard_, node, ReplicaUse::kQuery);
    entry->second->apply_progress(progress[index], runtime.get_time());
  }
}

}  // namespace wintrail
