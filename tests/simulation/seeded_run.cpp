#include "simulation/seeded_run.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "simulation/cloned_cluster.h"
#include "simulation/convergence.h"
#include "simulation/fault_injector.h"
#include "simulation/forked_histories.h"
#include "simulation/late_retry_client.h"
#include "simulation/lost_growth.h"
#include "simulation/machine_outage.h"
#include "simulation/quota_client.h"
#include "simulation/recovery_client.h"
#include "simulation/repeated_loss.h"
#include "simulation/restored_cluster.h"
#include "simulation/routed_client.h"
#include "simulation/row_search_client.h"

namespace wintrail {
namespace {

// Messages, transactions and work items that a fault delayed have all landed by then.
constexpr Duration kSettlingTime = 12s;
// The smallest insert buffer holds about ten pieces, and must work off this backlog within the convergence timeout.
constexpr size_t kMaxRoutedCallCount = 24;

// Puts the product's log messages into the trace, on virtual time.
class TraceSink : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TraceSink(const CheckedCluster& cluster) : cluster_(cluster) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    cluster_.print_trace_line(fmt::format("log: {}", message.payload));
  }
  void flush_() override {}

  const CheckedCluster& cluster_;
};

// A tenant's retention is shorter or longer than a short default, and shorter than a long one.
Duration draw_tenant_retention(SeededRandom& random) {
  return random.draw_bool(0.3) ? 24h : random.draw_duration(2s, 20s);
}

// Small limits, so that trimming, merges, chunked transfers, expiry and overload all occur within seconds.
ClusterOptions draw_cluster_options(SeededRandom& random) {
  ClusterOptions options{random.draw_bits(), random.draw_element({3U, 3U, 4U, 5U}),
                         random.draw_element({1U, 1U, 1U, 2U})};
  ReplicaOptions& replica = options.replica;
  replica.part_interval = random.draw_element<Duration>({100ms, 300ms, 1s});
  replica.log_retention_entries = random.draw_element({1, 4, 16, 1000});
  if (random.draw_bool(0.25)) replica.retention = random.draw_duration(3s, 30s);
  if (random.draw_bool(0.2)) replica.send_bytes_per_second = 100'000;
  if (random.draw_bool(0.2)) replica.insert_buffer_bytes = 16'000;
  replica.reserved_disk_bytes = random.draw_element({0, 4'000});
  replica.fetch_chunk_bytes = random.draw_element({300, 2'000, 1 << 20});
  if (random.draw_bool(0.3)) replica.deduplication_blocks = 4;
  if (random.draw_bool(0.3)) replica.deduplication_time = 8s;
  // A key is forgotten only once it has left both windows.
  if (replica.deduplication_time == 8s && options.seed % 2 == 0) replica.deduplication_blocks = 4;
  // Every few blocks, the keys move to a file.
  if (options.seed % 3 == 0) {
    replica.key_files_per_window = 3600;
    replica.min_keys_per_file = 1 + (options.seed % 7);
  }
  replica.merge_policy = {.fan_in = random.draw_element({2U, 3U, 6U, 24U}),
                          .idle_time = random.draw_element<Duration>({1s, 10s}),
                          .max_part_bytes = random.draw_element<uint64_t>({6'000, 1 << 30})};
  replica.reproduces_merges = random.draw_bool(0.3);
  options.has_coordinators = random.draw_bool(0.8);
  if (random.draw_bool(0.4)) {
    options.shards_per_group = random.draw_element({1U, 2U});
    options.max_shard_count = options.shard_count + random.draw_element({1U, 2U, 3U});
  }
  options.has_joining_node = options.node_count > 3 && random.draw_bool(0.4);
  if (options.node_count > 3 && random.draw_bool(0.7)) {
    options.repair = {.repair_after = random.draw_element<Duration>({6s, 30min, 30min}),
                      .temporary_replica_after = random.draw_element<Duration>({1s, 1s, 3s})};
  }
  // From a generator of its own, so that tiering changes no other option of a seed.
  if (SeededRandom tier_random(options.seed); tier_random.draw_bool(0.5)) {
    options.tiering_age = tier_random.draw_element<Duration>({200ms, 2s, 8s});
    replica.late_write_timeout = tier_random.draw_element<Duration>({0s, 5s});
    replica.objects.cache_bytes = tier_random.draw_element({0, 1 << 20});
    replica.announcement_interval = tier_random.draw_element<Duration>({1s, 4s});
  }
  if (SeededRandom tenant_random(options.seed + 2); tenant_random.draw_bool(0.3)) {
    options.tenant_retentions["red"] = draw_tenant_retention(tenant_random);
    if (tenant_random.draw_bool(0.5)) options.tenant_retentions["blue"] = draw_tenant_retention(tenant_random);
  }
  options.has_quotas = SeededRandom(options.seed + 4).draw_bool(0.3);
  if (SeededRandom size_random(options.seed + 11); size_random.draw_bool(0.5)) {
    replica.log_message_bytes = size_random.draw_element({100, 400, 2'000});
    replica.log_bytes_per_entry = size_random.draw_element({1, 8, 2'048});
    options.max_transaction_bytes = size_random.draw_element({1'000, 4'000, 16'000});
  }
  return options;
}

class SeededRun {
 public:
  SeededRun(uint64_t seed, bool prints_trace)
      : random_(seed),
        cluster_(draw_cluster_options(random_), prints_trace),
        injector_(cluster_, random_.draw_bits()),
        deletion_random_(~seed),
        retry_random_(seed + (uint64_t{1} << 63)) {
    const auto logger = spdlog::default_logger();
    logger->set_level(prints_trace ? spdlog::level::debug : spdlog::level::off);
    logger->sinks() = {std::make_shared<TraceSink>(cluster_)};
  }
  ~SeededRun() { spdlog::default_logger()->sinks().clear(); }

  SeedReport run_rounds() {
    if (random_.draw_bool(0.8)) cluster_.run_for(1s);
    for (uint64_t count = random_.draw_integer(1, 3); count > 0 && !has_failed(); --count) run_round();
    if (!has_failed() && random_.draw_bool(0.25) && check_garbage_collection(cluster_)) {
      cluster_.count_event("garbage check");
      if (is_tiered() && !injector_.get_absent_node()) check_object_collection();
    }
    if (!has_failed() && !injector_.get_absent_node() && random_.draw_bool(0.4))
      MachineOutage(cluster_, random_.draw_bits()).run_round();
    if (!has_failed() && !injector_.get_absent_node()) run_last_round();
    for (const NodeId node : cluster_.get_nodes()) {
      const NodeProcess* const process = cluster_.find_process(node);
      if (process != nullptr && process->batch_router->get_rerouted_batch_count() > 0)
        cluster_.count_event("rerouted batch");
      if (process != nullptr && process->host->get_statistics().quarantined_block_count > 0)
        cluster_.count_event("quarantine");
    }
    SeedReport report{"", cluster_.get_digest(), cluster_.get_event_counts()};
    if (has_failed()) report.failure = *cluster_.get_checker().get_violation() + "\n" + describe_replicas(cluster_);
    for (const ReplicaStatistics& statistics : cluster_.list_statistics())
      add_statistics(report.event_counts, statistics);
    return report;
  }

 private:
  static void add_statistics(EventCounts& counts, const ReplicaStatistics& statistics) {
    counts["replica append conflict"] += statistics.append_conflict_count;
    counts["replica reproduced merge"] += statistics.reproduced_merge_count;
    counts["replica fetched part"] += statistics.fetched_part_count;
    counts["replica redirected fetch"] += statistics.redirected_fetch_count;
    counts["replica rebuild"] += statistics.rebuild_count;
    counts["replica corrupt part"] += statistics.corrupt_part_count;
    counts["replica disk error"] += statistics.disk_error_count;
  }

  bool has_failed() { return cluster_.get_checker().get_violation().has_value(); }
  NodeId draw_node() { return random_.draw_element(cluster_.get_nodes()); }
  ShardId draw_shard() { return ShardId(random_.draw_index(cluster_.get_options().shard_count)); }

  void run_round() {
    injector_.start_round();
    generators_.spawn_task(generate_inserts(random_.draw_element<Duration>({100ms, 300ms, 1s})));
    generators_.spawn_task(generate_reads(random_.draw_element<Duration>({50ms, 300ms})));
    if (cluster_.get_options().max_shard_count > 0) {
      generators_.spawn_task(generate_routed_calls(random_.draw_element<Duration>({100ms, 400ms})));
    }
    generators_.spawn_task(follow_tail(draw_shard()));
    denied_node_.reset();
    if (bucket_random_.draw_bool(0.3)) denied_node_ = bucket_random_.draw_element(cluster_.get_nodes());
    if (is_tiered() && bucket_random_.draw_bool(0.6)) generators_.spawn_task(generate_bucket_faults());
    if (retry_random_.draw_bool(0.5)) generators_.spawn_task(row_search_client_.generate_searches());
    if (retry_random_.draw_bool(0.15)) generators_.spawn_task(recovery_client_.generate_runs());
    if (deletion_random_.draw_bool(0.4)) generators_.spawn_task(generate_deletions());
    if (has_tenant_retentions() && tenant_random_.draw_bool(0.7)) generators_.spawn_task(generate_retention_changes());
    if (cluster_.get_options().has_quotas) generators_.spawn_task(quota_client_.generate_calls(calls_));
    if (cluster_.get_options().replica.deduplication_time < 1min) {
      generators_.spawn_task(generate_long_retries());
      generators_.spawn_task(late_retry_client_.generate_attempts(calls_));
    }
    cluster_.run_until([this] { return !injector_.is_replacing_replicas(); }, 40s);
    cluster_.run_for(random_.draw_duration(3s, 20s));
    injector_.stop_round();
    generators_.cancel_tasks();
    cluster_.get_bucket().faults = {};
    cluster_.get_bucket().on_write = {};
    const TimePoint stop_time = cluster_.get_time();
    const bool has_converged = wait_until_solved(cluster_, [&]() -> std::optional<std::string> {
      if (cluster_.get_time() < stop_time + kSettlingTime) return "the cluster is settling";
      if (auto problem = find_divergence(cluster_, injector_.get_absent_node())) return problem;
      if (injector_.is_changing_routing()) return "a routing change has not ended";
      if (calls_.get_task_count() + routed_calls_.get_task_count() > 0) return "a batch has not been acknowledged";
      if (retention_calls_.get_task_count() > 0) return "a change of a retention has not ended";
      return std::nullopt;
    });
    if (!has_converged) return;
    cluster_.record_repair();
    routed_client_.check_stored_pieces();
    late_retry_client_.check_stored_pieces();
    row_search_client_.check_exact_counts();
    check_service();
    if (!has_failed()) check_tenants();
    if (!has_failed() && cluster_.get_options().has_quotas) quota_client_.check_accepted_rate();
    if (is_tiered() && !has_failed() && bucket_random_.draw_bool(0.3)) check_bucket_independence();
  }

  bool has_tenant_retentions() const { return !cluster_.get_options().tenant_retentions.empty(); }

  Task<> generate_retention_changes() {
    while (true) {
      co_await sleep_for(cluster_.get_clock(), tenant_random_.draw_duration(0s, 4s));
      if (retention_calls_.get_task_count() == 0) retention_calls_.spawn_task(change_tenant_retention());
    }
  }

  Task<> change_tenant_retention() {
    const std::string tenant = tenant_random_.draw_element({"red", "blue"});
    const auto retention =
        tenant_random_.draw_bool(0.2) ? std::nullopt : std::optional(draw_tenant_retention(tenant_random_));
    cluster_.print_trace("operator: sets the retention of {} to {} s", tenant,
                         convert_to_seconds(retention.value_or(0s)));
    const Status status = co_await cluster_.get_tenant_checker().set_retention(
        tenant_random_.draw_element(cluster_.get_nodes()), tenant, retention);
    cluster_.print_trace("operator: the retention of {}: {}", tenant, status ? "set" : status.get_error().message);
    cluster_.count_event(status ? "retention set" : "retention refused");
  }

  void check_tenants() {
    TenantChecker& checker = cluster_.get_tenant_checker();
    const ClusterMap map = cluster_.get_newest_map();
    for (ShardId shard; shard.value < ShardRouter(map).get_shard_count(); shard = shard + 1) {
      const NodeId node = tenant_random_.draw_element(map.shards[shard.value].replicas);
      if (cluster_.run_call(checker.check_usage(node, shard))) cluster_.count_event("usage check");
      if (!has_tenant_retentions() || map.is_expiry_suspended) continue;
      wait_until_solved(
          cluster_,
          [&]() -> std::optional<std::string> {
            const SnapshotResult snapshot = cluster_.run_call(cluster_.read_shard(node, shard));
            return snapshot ? checker.find_overdue_row(**snapshot, map) : std::nullopt;
          },
          15s);
    }
  }

  bool is_tiered() const { return cluster_.get_options().tiering_age.has_value(); }

  // Another replica supersedes the upload. The uploader resumes just when that one has written its own object.
  void pause_uploader(NodeId node) {
    if (paused_uploader_) {
      cluster_.get_clock().post_callback(
          [this, paused = *std::exchange(paused_uploader_, {})] { cluster_.resume_node(paused); });
      if (bucket_random_.draw_bool(0.5)) return;
    } else if (bucket_random_.draw_bool(0.9)) {
      return;
    }
    cluster_.print_trace("fault: pauses node {} in an upload", node);
    cluster_.pause_node(node);
    paused_uploader_ = node;
    calls_.spawn_task(resume_uploader(node));
  }

  Task<> resume_uploader(NodeId node) {
    co_await sleep_for(cluster_.get_clock(), 6s);
    if (paused_uploader_ != node) co_return;
    paused_uploader_.reset();
    cluster_.resume_node(node);
  }

  Task<> generate_bucket_faults() {
    if (bucket_random_.draw_bool(0.5))
      cluster_.get_bucket().on_write = [this](NodeId node, const std::string& /*name*/) { pause_uploader(node); };
    const auto draw_probability = [this] { return bucket_random_.draw_element({0.0, 0.0, 0.0, 0.2, 1.0}); };
    while (true) {
      const BucketFaults& faults = cluster_.get_bucket().faults = {draw_probability(), draw_probability(),
                                                                   bucket_random_.draw_skewed_duration(10s),
                                                                   draw_probability(), draw_probability()};
      cluster_.print_trace("fault: the bucket refuses {}, loses {}, and damages {} of reads and {} of writes",
                           faults.refusal_probability, faults.lost_reply_probability, faults.damaged_read_probability,
                           faults.damaged_write_probability);
      cluster_.get_bucket().faults.denied_node = denied_node_;
      co_await sleep_for(cluster_.get_clock(), bucket_random_.draw_duration(0s, 5s));
    }
  }

  // Returns the first replica for which `has_work` holds.
  std::optional<std::string> find_tier_work(const std::function<bool(const TierStatus&)>& has_work) {
    const ClusterMap map = cluster_.get_newest_map();
    for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
      const auto status = cluster_.get_replica_status(map.shards[shard.value].replicas.front(), shard);
      if (!status || !has_work(status->tier)) continue;
      return fmt::format("shard {} has {} bytes to upload and {} objects to delete: {}", shard,
                         status->tier.backlog_byte_count, status->tier.obsolete_object_count, status->tier.problem);
    }
    return std::nullopt;
  }

  // Every due part is uploaded. Then, without the bucket, the cluster starts, rebuilds a replica and takes inserts.
  void check_bucket_independence() {
    const auto find_divergence_now = [this] { return find_divergence(cluster_, injector_.get_absent_node()); };
    if (cluster_.get_newest_map().are_merges_paused || injector_.get_absent_node() || !wait_until_solved(cluster_, [&] {
          const auto backlog = find_tier_work([](const TierStatus& tier) { return tier.backlog_byte_count > 0; });
          return backlog ? backlog : find_divergence_now();
        })) {
      return;
    }
    cluster_.print_trace("fault: the bucket is down, and every node restarts");
    cluster_.count_event("start without the bucket");
    cluster_.get_bucket().faults = {.refusal_probability = 1};
    for (const NodeId node : cluster_.get_nodes()) cluster_.kill_node(node);
    cluster_.replace_disk(bucket_random_.draw_element(cluster_.get_nodes()));
    for (const NodeId node : cluster_.get_nodes()) cluster_.start_node(node);
    if (wait_until_solved(cluster_, find_divergence_now)) {
      cluster_.record_repair();
      check_service();
    }
    cluster_.get_bucket().faults = {};
  }

  // Every stub of a failed upload is gone by now.
  void check_object_collection() {
    wait_until_solved(cluster_, [this] {
      return find_tier_work([](const TierStatus& tier) { return tier.obsolete_object_count > 0; });
    });
  }

  // These exceed the fault model of the PromiseChecker, so nothing can follow them.
  void run_last_round() {
    if (random_.draw_bool(0.2)) {
      ForkedHistories(cluster_, injector_, random_.draw_bits()).run_round();
    } else if (cluster_.get_nodes().size() == 3 && cluster_.get_options().replica.retention >= 1h &&
               random_.draw_bool(0.2)) {
      LostGrowth(cluster_, injector_, random_.draw_bits()).run_round();
    } else if (cluster_.get_options().replica.retention >= 1h && random_.draw_bool(0.3)) {
      RestoredCluster(cluster_, injector_, random_.draw_bits()).run_round();
    } else if (random_.draw_bool(0.3)) {
      RepeatedLoss(cluster_, injector_, random_.draw_bits()).run_round();
    } else if (is_tiered() && random_.draw_bool(0.3)) {
      run_cloned_cluster_round(cluster_, injector_, random_.draw_bits());
    }
  }

  // Every replica must take an insert and answer a fresh read.
  void check_service() {
    const ClusterMap map = cluster_.get_newest_map();
    for (ShardId shard; shard.value < ShardRouter(map).get_shard_count(); shard = shard + 1) {
      for (const NodeId node : map.shards[shard.value].replicas) {
        const auto reply = cluster_.run_call(cluster_.insert_at_writer(node, cluster_.make_piece(shard)));
        const auto snapshot = cluster_.run_call(cluster_.read_shard(node, shard));
        if (reply && snapshot) continue;
        cluster_.get_checker().report_violation("P3: shard {} on node {} fails after convergence: {}", shard, node,
                                                (reply ? snapshot.get_error() : reply.get_error()).message);
      }
    }
  }

  Task<> generate_inserts(Duration mean_gap) {
    while (true) {
      co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, 2 * mean_gap));
      if (!sent_batches_.empty() && random_.draw_bool(0.15)) {
        calls_.spawn_task(
            send_batch(random_.draw_bool(0.5) ? sent_batches_.back() : random_.draw_element(sent_batches_)));
        continue;
      }
      std::vector<TestPiece>& pieces = sent_batches_.emplace_back();
      const ShardId first_shard = draw_shard();
      for (ShardId shard; shard.value < cluster_.get_options().shard_count; shard = shard + 1) {
        if (shard != first_shard && random_.draw_bool(0.5)) continue;
        TestPiece& piece = pieces.emplace_back(cluster_.make_piece(shard));
        piece.message_bytes = random_.draw_element({8, 8, 8, 300});
        piece.service_hash = random_.draw_index(3);
        piece.is_sender_waiting = random_.draw_bool(0.3);
      }
      calls_.spawn_task(send_batch(pieces));
    }
  }

  // Some clients give up after an error, so that a refused batch must stay absent for good.
  Task<> send_batch(std::vector<TestPiece> pieces) {
    const bool is_persistent = random_.draw_bool(0.6);
    for (Duration backoff = 200ms;; backoff = std::min<Duration>(2 * backoff, 4s)) {
      const NodeId node = draw_node();
      const bool uses_gateway = pieces.size() > 1 || random_.draw_bool(0.8);
      const InsertReplies replies =
          co_await (uses_gateway ? cluster_.insert_batch(node, pieces) : cluster_.insert_at_writer(node, pieces[0]));
      if (replies) {
        acknowledged_positions_[pieces[0].shard] = replies->front().position;
        // A read that follows an acknowledgement at once is the likeliest to be stale.
        if (random_.draw_bool(0.5)) co_await read_once(pieces[0].shard);
      }
      if (replies || !is_persistent) co_return;
      co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, backoff));
    }
  }

  // A client that never gets its acknowledgements repeats one batch for longer than the deduplication window.
  Task<> generate_long_retries() {
    while (true) {
      co_await sleep_for(cluster_.get_clock(), retry_random_.draw_duration(0s, 3s));
      if (sent_batches_.empty()) continue;
      (void)co_await cluster_.insert_batch(retry_random_.draw_element(cluster_.get_nodes()), sent_batches_.front());
    }
  }

  Task<> generate_routed_calls(Duration mean_gap) {
    while (true) {
      co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, 2 * mean_gap));
      if (routed_calls_.get_task_count() >= kMaxRoutedCallCount) continue;
      if (routed_batches_.empty() || random_.draw_bool(0.6)) {
        std::vector<std::string> services = kRoutedServices;
        std::erase_if(services, [this](const std::string& /*service*/) { return random_.draw_bool(0.4); });
        if (services.empty()) continue;
        routed_batches_.push_back(routed_client_.make_batch(services));
      }
      routed_calls_.spawn_task(
          send_routed_batch(random_.draw_bool(0.7) ? routed_batches_.back() : random_.draw_element(routed_batches_)));
    }
  }

  Task<> send_routed_batch(std::vector<TestPiece> pieces) {
    const bool is_persistent = random_.draw_bool(0.6);
    for (Duration backoff = 200ms;; backoff = std::min<Duration>(2 * backoff, 4s)) {
      const auto receipt = co_await routed_client_.insert_batch(draw_node(), pieces);
      if (receipt) break;
      const bool is_final = receipt.get_error().code == ErrorCode::kRetryIncomplete;
      if (is_final) cluster_.count_event("incomplete retry");
      if (is_final && !cluster_.get_checker().may_have_lost_keys())
        cluster_.get_checker().report_violation(
            "P3: the retry of piece {} is refused for good, although no key was lost", pieces.front().id);
      if (is_final || !is_persistent) co_return;
      co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, backoff));
    }
    const NodeId node = draw_node();
    const size_t replica_index = random_.draw_index(3);
    const TestPiece& piece = random_.draw_element(pieces);
    (void)co_await routed_client_.read_service(node, piece.service, replica_index,
                                               replica_index == 0 ? PieceId() : piece.id);
  }

  Task<> generate_deletions() {
    const auto mean_gap = deletion_random_.draw_element<Duration>({300ms, 2s, 5s});
    while (true) {
      co_await sleep_for(cluster_.get_clock(), deletion_random_.draw_duration(0s, 2 * mean_gap));
      const ShardId shard(deletion_random_.draw_index(cluster_.get_options().shard_count));
      const double probability = deletion_random_.draw_element({0.05, 0.2, 0.9});
      std::set<PieceId> pieces;
      for (const TestPiece& piece : sent_batches_ | std::views::join) {
        if (piece.shard == shard && deletion_random_.draw_bool(probability)) pieces.insert(piece.id);
      }
      calls_.spawn_task(delete_pieces(shard, std::move(pieces)));
    }
  }

  Task<> delete_pieces(ShardId shard, std::set<PieceId> pieces) {
    if (co_await cluster_.delete_pieces(deletion_random_.draw_element(cluster_.get_nodes()), shard, pieces))
      co_await read_once(shard);
  }

  Task<> generate_reads(Duration mean_gap) {
    while (true) {
      co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, 2 * mean_gap));
      calls_.spawn_task(read_once(draw_shard()));
      // A probe spreads log entries, which would hide some faults, so most seeds have no further ones.
      if (cluster_.get_options().seed % 4 == 1) calls_.spawn_task(read_all_shards());
      if (random_.draw_bool(0.3)) cluster_.check_visible_parts();
    }
  }

  Task<> read_all_shards() { (void)co_await cluster_.read_all_shards(draw_node()); }

  Task<> read_once(ShardId shard) {
    ReadRequirement requirement{.allows_stale = random_.draw_bool(0.25),
                                .timeout = random_.draw_element<Duration>({0s, 100ms, 1s, 3s})};
    if (random_.draw_bool(0.3)) requirement.min_position = acknowledged_positions_[shard] + random_.draw_index(3);
    if (random_.draw_bool(0.25)) requirement.urgency = ReadUrgency::kHedge;
    const NodeId node = draw_node();
    // A replica on a fork has another entry at the end of its log than the one that was acknowledged there.
    const auto status = cluster_.get_replica_status(node, shard);
    if (status && requirement.allows_stale && random_.draw_bool(0.5)) requirement.min_position = status->log_position;
    (void)co_await cluster_.read_shard(node, shard, requirement, random_.draw_skewed_duration(8s));
  }

  // The cursor lasts across rounds, and is dropped only when it is refused as invalid.
  Task<> follow_tail(ShardId shard) {
    ReadRequirement& cursor = tail_cursors_[shard];
    while (true) {
      cursor.purpose = ReadPurpose::kTail;
      const SnapshotResult snapshot = co_await cluster_.read_shard(draw_node(), shard, cursor);
      if (snapshot) {
        cursor = {.min_position = (*snapshot)->position, .min_position_hash = (*snapshot)->unconfirmed_hash};
      } else if (snapshot.get_error().code == ErrorCode::kBadRequest) {
        cursor = {};
      }
      co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, 600ms));
    }
  }

  SeededRandom random_;
  CheckedCluster cluster_;
  FaultInjector injector_;
  RoutedClient routed_client_{cluster_};
  std::vector<std::vector<TestPiece>> routed_batches_;
  SeededRandom deletion_random_;
  SeededRandom retry_random_;
  std::optional<NodeId> paused_uploader_;
  // The bucket refuses it in this round.
  std::optional<NodeId> denied_node_;
  SeededRandom bucket_random_{cluster_.get_options().seed + 1};
  SeededRandom tenant_random_{cluster_.get_options().seed + 3};
  LateRetryClient late_retry_client_{cluster_, routed_client_, retry_random_.draw_bits()};
  RowSearchClient row_search_client_{cluster_, retry_random_.draw_bits()};
  RecoveryClient recovery_client_{cluster_, routed_client_, retry_random_.draw_bits()};
  QuotaClient quota_client_{cluster_, cluster_.get_options().seed + 5};
  std::vector<std::vector<TestPiece>> sent_batches_;
  Positions acknowledged_positions_;
  std::map<ShardId, ReadRequirement> tail_cursors_;
  TaskScope calls_;
  TaskScope routed_calls_;
  TaskScope retention_calls_;
  TaskScope generators_;
};

}  // namespace

SeedReport run_seed(uint64_t seed, bool prints_trace) { return SeededRun(seed, prints_trace).run_rounds(); }

}  // namespace wintrail
