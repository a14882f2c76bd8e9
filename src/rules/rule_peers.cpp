#include "rules/rule_peers.h"

#include <set>

#include "common/checksum.h"

namespace wintrail {
namespace {

// A slower reply is too imprecise a reading of a clock.
constexpr Duration kMaxClockRoundTrip = 500ms;
constexpr Duration kFreezeThreshold = 250ms;
constexpr Duration kAbsentPeerTimeout = 250ms;
constexpr Duration kTickPeriod = 1s;

// Rendezvous hashing: a node that joins or leaves moves only its own rules.
uint64_t compute_rank(uint64_t rule_key, NodeId node) {
  const std::array<uint64_t, 2> input = {rule_key, node.value};
  return compute_checksum({reinterpret_cast<const char*>(input.data()), sizeof input});
}

}  // namespace

RulePeers::RulePeers(NodeId node, Runtime& runtime, Network& network, MapSource get_map)
    : node_(node), runtime_(runtime), network_(network), get_map_(std::move(get_map)), changed_(runtime) {
  serve_requests<RuleCatalogRequest>(network, std::bind_front(&RulePeers::serve_catalog, this));
  tasks_.spawn_task(poll_members());
  tasks_.spawn_task(detect_freezes());
}

void RulePeers::set_rule_keys(std::vector<uint64_t> keys) {
  std::ranges::sort(keys);
  if (rule_keys_.empty()) has_polled_ = false;
  rule_keys_ = std::move(keys);
  catalog_hash_ = rule_keys_.empty() ? 0 : compute_checksum(encode_value(rule_keys_));
  changed_.notify_all();
}

Task<> RulePeers::wait_for_first_poll() {
  co_await changed_.wait_until(kNoDeadline, [this] { return has_polled_; });
}

std::vector<NodeId> RulePeers::list_members() const {
  const std::shared_ptr<const ClusterMap> map = get_map_();
  std::vector<NodeId> members;
  for (NodeId node; node.value < map->nodes.size(); node = node + 1) {
    if (node != node_ && map->nodes[node.value].state != NodeState::kRemoved) members.push_back(node);
  }
  return members;
}

std::vector<NodeId> RulePeers::list_candidates(uint64_t rule_key) const {
  std::vector<std::pair<uint64_t, NodeId>> ranks = {{compute_rank(rule_key, node_), node_}};
  for (const auto& [node, peer] : peers_) {
    if (peer.is_responsive && std::ranges::binary_search(peer.rule_keys, rule_key)) {
      ranks.emplace_back(compute_rank(rule_key, node), node);
    }
  }
  std::ranges::sort(ranks);
  std::vector<NodeId> nodes;
  nodes.reserve(ranks.size());
  for (const auto& [rank, node] : ranks) nodes.push_back(node);
  return nodes;
}

std::vector<NodeId> RulePeers::select_holders(uint64_t rule_key) const {
  const std::shared_ptr<const ClusterMap> map = get_map_();
  std::vector<NodeId> candidates = list_candidates(rule_key);
  std::set<std::string_view> machines;
  std::set<NodeId> holders;
  for (const NodeId node : candidates) {
    if (holders.size() == kHolderCount) break;
    if (node.value < map->nodes.size() && machines.insert(map->nodes[node.value].machine).second) holders.insert(node);
  }
  for (const NodeId node : candidates) {
    if (holders.size() < kHolderCount) holders.insert(node);
  }
  std::erase_if(candidates, [&](NodeId node) { return !holders.contains(node); });
  return candidates;
}

std::vector<NodeId> RulePeers::list_witnesses(uint64_t rule_key) const {
  std::vector<NodeId> nodes = list_members();
  std::erase_if(nodes, [&](NodeId node) {
    const auto peer = peers_.find(node);
    return peer != peers_.end() && peer->second.is_responsive &&
           !std::ranges::binary_search(peer->second.rule_keys, rule_key);
  });
  return nodes;
}

size_t RulePeers::count_machines(const std::vector<NodeId>& nodes) const {
  const std::shared_ptr<const ClusterMap> map = get_map_();
  std::set<std::string_view> machines;
  const auto add_machine = [&](NodeId node) {
    if (node.value < map->nodes.size()) machines.insert(map->nodes[node.value].machine);
  };
  add_machine(node_);
  std::ranges::for_each(nodes, add_machine);
  return machines.size();
}

bool RulePeers::has_frozen_since(TimePoint time) const {
  // After a freeze, the caller may run before the tick.
  return resume_time_ > time || runtime_.get_time() - kTickPeriod > next_tick_time_;
}

Task<> RulePeers::detect_freezes() {
  while (true) {
    next_tick_time_ = kNoDeadline;
    co_await changed_.wait_until(kNoDeadline, [this] { return !rule_keys_.empty(); });
    next_tick_time_ = runtime_.get_time() + kTickPeriod;
    co_await sleep_until(runtime_, next_tick_time_);
    if (runtime_.get_time() - kTickPeriod > next_tick_time_) resume_time_ = runtime_.get_time();
  }
}

Task<> RulePeers::read_missing_clocks() {
  if (clock_offsets_ns_.size() >= kHolderCount - 1) co_return;
  bool is_polling = false;
  for (const NodeId node : list_members()) {
    if (peers_[node].clock_offset_ns) continue;
    start_poll(node);
    is_polling = true;
  }
  if (is_polling) co_await wait_for_polls(kAbsentPeerTimeout);
}

Task<> RulePeers::wait_for_polls(Duration timeout) {
  co_await changed_.wait_until(runtime_.get_time() + timeout, [this] {
    return std::ranges::none_of(peers_, [](const auto& entry) { return entry.second.is_polled_now; });
  });
  update_clock_offsets();
}

int64_t RulePeers::get_cluster_time_ns() const {
  const int64_t monotonic_ns = runtime_.get_time().time_since_epoch().count();
  // The lower median of the peers' offsets and this node's, which is read anew because it may jump.
  const size_t index = clock_offsets_ns_.size() / 2;
  int64_t offset_ns = runtime_.get_unix_time_ns() - monotonic_ns;
  if (index < clock_offsets_ns_.size()) offset_ns = std::min(offset_ns, clock_offsets_ns_[index]);
  if (index > 0) offset_ns = std::max(offset_ns, clock_offsets_ns_[index - 1]);
  return monotonic_ns + offset_ns;
}

void RulePeers::report_request(NodeId sender) {
  if (!rule_keys_.empty() && !peers_[sender].is_responsive) start_poll(sender);
}

Task<Result<RuleStateRequest::Reply>> RulePeers::request_state(NodeId node, RuleStateRequest request, bool is_bulk) {
  while (true) {
    const TimePoint start_time = runtime_.get_time();
    const bool is_responsive = peers_[node].is_responsive;
    const Duration timeout = is_responsive ? kCallTimeout : kAbsentPeerTimeout;
    Result<RuleStateRequest::Reply> reply =
        co_await call_node(network_, node, request, {.timeout = timeout, .is_bulk = is_bulk});
    if (runtime_.get_time() - start_time > timeout + kFreezeThreshold) continue;
    if (!reply || !is_responsive) start_poll(node);
    co_return reply;
  }
}

Task<> RulePeers::poll_members() {
  while (true) {
    co_await changed_.wait_until(kNoDeadline, [this] { return !rule_keys_.empty(); });
    const uint64_t announced_hash = catalog_hash_;
    const std::vector<NodeId> members = list_members();
    for (auto& [node, peer] : peers_) {
      if (std::ranges::binary_search(members, node)) continue;
      peer.is_responsive = false;
      peer.clock_offset_ns.reset();
    }
    for (const NodeId node : members) start_poll(node);
    co_await wait_for_polls(kCallTimeout);
    has_polled_ = true;
    changed_.notify_all();
    co_await changed_.wait_until(runtime_.get_time() + kPollPeriod,
                                 [&] { return catalog_hash_ != announced_hash || !has_polled_; });
  }
}

void RulePeers::start_poll(NodeId node) {
  Peer& peer = peers_[node];
  peer.needs_another_poll = true;
  if (!std::exchange(peer.is_polled_now, true)) tasks_.spawn_task(poll_peer(node));
}

Task<> RulePeers::poll_peer(NodeId node) {
  Peer& peer = peers_[node];  // Entries are never erased.
  while (std::exchange(peer.needs_another_poll, false)) {
    const TimePoint start_time = runtime_.get_time();
    Result<RuleCatalogRequest::Reply> reply = co_await call_node(
        network_, node, RuleCatalogRequest{peer.catalog_hash, catalog_hash_}, {.timeout = kCallTimeout});
    const Duration round_trip = runtime_.get_time() - start_time;
    if (round_trip > kCallTimeout + kFreezeThreshold) {
      peer.needs_another_poll = true;
      continue;
    }
    peer.is_responsive = static_cast<bool>(reply);
    if (!reply) continue;
    peer.catalog_hash = reply->catalog_hash;
    if (reply->rule_keys) peer.rule_keys = std::move(*reply->rule_keys);
    if (round_trip > kMaxClockRoundTrip || reply->unix_time_ns < 0) continue;
    peer.clock_offset_ns = reply->unix_time_ns - (start_time + round_trip / 2).time_since_epoch().count();
  }
  peer.is_polled_now = false;
  update_clock_offsets();
  changed_.notify_all();
}

// An absent node's last reading still counts, or two nodes could not outvote one wrong clock.
void RulePeers::update_clock_offsets() {
  clock_offsets_ns_.clear();
  for (const auto& [node, peer] : peers_) {
    if (peer.clock_offset_ns) clock_offsets_ns_.push_back(*peer.clock_offset_ns);
  }
  std::ranges::sort(clock_offsets_ns_);
}

Task<Result<RuleCatalogRequest::Reply>> RulePeers::serve_catalog(NodeId sender, RuleCatalogRequest request) {
  report_request(sender);
  if (!rule_keys_.empty() && peers_[sender].catalog_hash != request.sender_catalog_hash) start_poll(sender);
  RuleCatalogRequest::Reply reply{runtime_.get_unix_time_ns(), catalog_hash_};
  if (request.known_catalog_hash != catalog_hash_) reply.rule_keys = rule_keys_;
  co_return reply;
}

}  // namespace wintrail
