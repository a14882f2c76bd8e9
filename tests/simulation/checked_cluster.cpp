#include "simulation/checked_cluster.h"

#include <sstream>

#include "common/checksum.h"
#include "recovery/collection_consent.h"
#include "replica/log/log_messages.h"
#include "replica/tier/cluster_announcer.h"

namespace wintrail {
namespace {

// This many events at one instant mean that a loop never waits.
constexpr uint64_t kMaxSimultaneousEvents = 200'000;

std::string describe_message(const NetworkMessage& message) {
  constexpr std::array kNames = {"",           "SyncLog",        "Confirm",       "StagePart",     "FetchPart",
                                 "ReadKeys",   "ReadCheckpoint", "ReplicaStatus", "FenceLog",      "InsertShard",
                                 "ClusterMap", "TransferGrant",  "InsertPieces",  "AwaitOutcomes", "ReadRows"};
  const auto type = static_cast<size_t>(message.type);
  const std::string name = type < kNames.size() ? kNames[type] : fmt::format("message {}", type);
  std::string text =
      fmt::format("{} -> {} {}{}", message.sender, message.receiver, name, message.is_reply ? " reply" : "");
  if (message.error) return text + ": " + message.error->message;
  // These requests all start with the fields of SyncLogRequest.
  if (message.is_reply || message.type > MessageType::kReadKeys) return text;
  const auto request = decode_value<SyncLogRequest>(message.bytes);
  return fmt::format("{} shard {} epoch {} head {} durable {}", text, request.shard, request.log.epoch,
                     request.log.head.position, request.log.durable_position);
}

ShardBatch add_fence_version(ShardBatch request, NodeProcess& process) {
  request.fence_version = process.batch_router->get_router().get_fence_version(request.shard);
  return request;
}

Task<InsertReplies> insert_locally(ReplicaHost& host, ShardBatch request) {
  const auto reply = co_await insert_one_piece(host, std::move(request));
  if (!reply) co_return reply.get_error();
  co_return std::vector{*reply};
}

Task<Status> restore_every_shard(RestoreConsent consent, NodeProcess& process) {
  const auto reports = co_await restore_log(process.get_environment(), std::move(consent));
  if (!reports) co_return reports.get_error();
  for (const ShardRestoreReport& report : *reports) {
    if (!report.error.empty()) co_return make_error(ErrorCode::kInternal, "shard {}: {}", report.shard, report.error);
  }
  co_return Ok{};
}

Task<Status> preview_and_resume(NodeEnvironment environment) {
  const GiveUpId lineage_id = get_lineage(*environment.directory.get_map()).get_id();
  const auto ids = co_await request_announcements(environment, {});
  co_return co_await resume_collection(environment, lineage_id, ids ? *ids : std::vector<uint64_t>());
}

}  // namespace

CheckedCluster::CheckedCluster(const ClusterOptions& options, bool prints_trace)
    : SimulatedCluster(options), checker_(*this), prints_trace_(prints_trace) {
  get_store().set_observer(std::bind_front(&CheckedCluster::observe_writes, this));
  get_store().set_interceptor([this](NodeId node, const Transaction& transaction) {
    return store_interceptor_ ? store_interceptor_(node, transaction) : TransactionDelays{};
  });
  get_bucket().on_deletion = [this](NodeId node, const std::string& name) {
    print_trace("bucket: node {} deletes {}", node, name);
    if (is_checking_ && !is_announcement(name)) object_checker_.check_deletion(node, name);
  };
  get_network().set_interceptor([this](const NetworkMessage& message) {
    if (prints_trace_) print_trace_line(describe_message(message));
    return message_interceptor_ ? message_interceptor_(message) : 0s;
  });
}

void CheckedCluster::observe_writes(NodeId node, const Transaction& transaction) {
  for (const KeyValue& put : transaction.puts) {
    add_to_digest(compute_checksum(put.value));
    if (put.key == "map") observe_map(decode_value<ClusterMap>(std::string_view(put.value).substr(1)));
    if (!put.key.starts_with("log/")) {
      if (put.key.starts_with("head/") || put.key == "map_version")
        print_trace("store: node {} sets {} to {}", node, put.key, put.value);
      continue;
    }
    const ShardId shard(std::stoul(put.key.substr(4)));
    const EncodedEntry encoded = decode_entry(put.value);
    if (encoded.entry.epoch_start) check_give_up_delay(*encoded.entry.epoch_start);
    if (is_checking_ && !checker_.check_entry(shard, encoded)) continue;
    const LogEntry& entry = encoded.entry;
    print_trace("store: node {} appends shard {} position {}: {} {} [{}]", node, shard, encoded.point.position,
                get_entry_type_name(entry.type), format_part_name(entry.part), fmt::join(entry.replicas, " "));
    count_event(fmt::format("entry {}", get_entry_type_name(entry.type)));
    if (is_checking_) tenant_checker_.check_entry(shard, encoded.point);
    if (!get_options().tenant_retentions.empty()) {
      if (!is_checking_) checker_.refresh_inventory();
      tenant_checker_.record_entry(entry);
    }
    if (entry.type == EntryType::kMaskRows && entry.retention) count_event("tenant expiry");
    if (is_checking_) deletion_checker_.check_entry(shard, encoded);
    if (is_checking_) object_checker_.check_entry(shard, encoded.point);
    if (entry_observer_) entry_observer_(node, shard, entry);
  }
  // Only restore-log writes both the head and the evidence.
  if (is_checking_ && transaction.puts.size() > 1 && transaction.puts[1].key.starts_with("evidence/")) {
    const ShardId shard(std::stoul(transaction.puts[1].key.substr(9)));
    count_event("restore");
    for (const std::string& event : checker_.check_restore(shard, get_store_head(shard)->point)) count_event(event);
    deletion_checker_.record_restore(shard);
  }
}

void CheckedCluster::observe_map(const ClusterMap& map) {
  give_up_times_.try_emplace(map.lineage.get_id(), get_time());
  for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
    const ShardPlacement& placement = map.shards[shard.value];
    const std::optional<AbsentReplica>& absent = placement.absent_replica;
    print_trace("store: map {} places shard {} on [{}], retiring [{}]{}", map.version, shard,
                fmt::join(placement.replicas, " "), fmt::join(placement.retiring_replicas, " "),
                absent ? fmt::format(", absent {}", absent->node) : "");
    if (!absent) continue;
    count_event("map with a temporary replica");
    if (!contains_node(placement.retiring_replicas, absent->node) || contains_node(placement.replicas, absent->node) ||
        placement.incoming_replica != placement.replicas.back()) {
      checker_.report_violation("placement: map {} has a malformed temporary move of shard {}", map.version, shard);
    }
  }
}

// A given-up replica may answer reads until its map lease has expired.
void CheckedCluster::check_give_up_delay(const EpochStart& start) {
  const GiveUpId id = start.lineage.get_id();
  if (id == GiveUpId()) return;
  last_restored_lineage_ = start.lineage;
  // A shard to which nothing is routed has the flag for its empty logs too, although every replica has been fenced.
  if (start.is_give_up && !start.has_unknown_deletions &&
      get_time() < give_up_times_[id] + ClusterDirectory::kMapLeaseTime)
    checker_.report_violation("P7: a log of give-up {:016x} starts within the map lease", id);
}

bool CheckedCluster::run_until(const std::function<bool()>& is_done, Duration timeout) {
  SimulatedRuntime& clock = get_clock();
  const TimePoint deadline = get_time() + timeout;
  for (uint64_t simultaneous_count = 0; !checker_.get_violation();) {
    if (is_done()) return true;
    const TimePoint previous_time = get_time();
    if (!clock.run_next_event(deadline)) {
      clock.run_for(deadline - previous_time);
      return false;
    }
    add_to_digest(get_time().time_since_epoch().count());
    simultaneous_count = get_time() == previous_time ? simultaneous_count + 1 : 0;
    if (simultaneous_count > kMaxSimultaneousEvents) checker_.report_violation("livelock: time does not advance");
    if (!is_checking_) continue;
    checker_.check_disks();
    object_checker_.check_disks();
    tenant_checker_.record_outages();
  }
  return false;
}

void CheckedCluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

Task<InsertReplies> CheckedCluster::insert_batch(NodeId gateway, std::vector<TestPiece> pieces) {
  const ShardBatch first = make_insert_request(pieces.front());
  OutgoingBatch batch{.is_sender_waiting = first.is_sender_waiting};
  // A paused gateway learns from its socket when the request arrived.
  batch.origin_time = get_origin_time(get_time(), first.retry_age, get_options().replica.deduplication_time);
  for (const TestPiece& piece : pieces) {
    const KeyedRows rows = make_insert_request(piece).batch;
    // The key selects half of the pieces, which leaves the seed's other draws as they are.
    const PieceClass piece_class = rows.key.low % 2 == 0 ? PieceClass::kLarge : PieceClass::kOrdinary;
    batch.pieces.push_back(
        {piece.shard, {}, rows.key, piece_class, rows.rows, piece.service_hash, {}, get_piece_usage(piece.id)});
  }
  return check_insert(gateway, std::move(pieces), [batch](NodeProcess& process) mutable {
    for (OutgoingPiece& piece : batch.pieces)
      piece.fence_version = process.batch_router->get_router().get_fence_version(piece.shard);
    return process.sender->send_pieces(batch);
  });
}

Task<InsertReplies> CheckedCluster::insert_at_writer(NodeId writer, TestPiece piece) {
  return check_insert(writer, {piece}, [this, piece, arrival_time = get_time()](NodeProcess& process) mutable {
    // As a gateway on a paused node would.
    if (get_time() > arrival_time)
      piece.retry_age =
          get_time() - get_origin_time(arrival_time, piece.retry_age, get_options().replica.deduplication_time);
    return insert_locally(*process.host, add_fence_version(make_insert_request(piece), process));
  });
}

Task<InsertReplies> CheckedCluster::check_insert(NodeId node, std::vector<TestPiece> pieces,
                                                 std::function<Task<InsertReplies>(NodeProcess&)> send_pieces) {
  const TimePoint start_time = get_time();
  for (const TestPiece& piece : pieces) {
    print_trace("client: sends piece {} of shard {} to node {}", piece.id, piece.shard, node);
    checker_.record_attempt(piece);
  }
  const InsertReplies replies = co_await run_on_node(node, std::move(send_pieces));
  for (size_t index = 0; index < pieces.size() && is_checking_; ++index) {
    const TestPiece& piece = pieces[index];
    if (replies) {
      const InsertPieceReply& reply = replies->at(index);
      print_trace("client: piece {} is acknowledged at position {}", piece.id, reply.position);
      count_event(reply.is_duplicate ? "insert duplicate" : "insert acknowledged");
      checker_.check_acknowledgement(piece, reply.position, start_time);
      continue;
    }
    const Error& error = replies.get_error();
    print_trace("client: piece {} is {}: {}", piece.id, error.is_outcome_unknown ? "unknown" : "refused",
                error.message);
    count_event(error.is_outcome_unknown ? "insert unknown"
                                         : fmt::format("insert refused {}", get_error_name(error.code)));
    if (!error.is_outcome_unknown) checker_.check_refusal(piece, start_time);
  }
  co_return replies;
}

Task<Result<uint64_t>> CheckedCluster::delete_pieces(NodeId node, ShardId shard, std::set<PieceId> pieces) {
  print_trace("client: deletes pieces [{}] of shard {} at node {}", fmt::join(pieces, " "), shard, node);
  const auto row_count = co_await deletion_checker_.delete_pieces(node, shard, pieces);
  print_trace("client: deletion of [{}]: {}", fmt::join(pieces, " "),
              row_count ? "acknowledged" : row_count.get_error().message);
  count_event(row_count ? "deletion acknowledged" : "deletion failed");
  co_return row_count;
}

Task<SnapshotResult> CheckedCluster::read_shard(NodeId node, ShardId shard, ReadRequirement requirement,
                                                Duration read_time) {
  const ReadExpectation expectation =
      is_checking_ ? checker_.make_expectation(shard, requirement) : ReadExpectation{requirement};
  return run_on_node<std::shared_ptr<const Snapshot>>(
      node, [=, this](NodeProcess& process) { return read_in_process(process, shard, expectation, read_time); });
}

Task<SnapshotResult> CheckedCluster::read_in_process(NodeProcess& process, ShardId shard, ReadExpectation expectation,
                                                     Duration read_time) {
  const SnapshotResult snapshot = co_await process.host->acquire_snapshot(shard, expectation.requirement);
  if (!snapshot) {
    count_event(fmt::format("read refused {}", get_error_name(snapshot.get_error().code)));
    co_return snapshot;
  }
  print_trace("client: reads shard {} at position {} on node {}", shard, (*snapshot)->position, process.node);
  count_event("read answered");
  if (!is_checking_) co_return snapshot;

  checker_.check_snapshot(process.node, **snapshot, expectation);
  deletion_checker_.check_snapshot(process.node, **snapshot, expectation);
  co_await sleep_for(process.runtime, read_time);
  verify_pinned_files(process, **snapshot);
  object_checker_.check_snapshot(process.node, **snapshot, expectation.start_time,
                                 !expectation.requirement.allows_stale);
  co_return snapshot;
}

Task<Result<size_t>> CheckedCluster::read_all_shards(NodeId node) {
  std::vector<ReadExpectation> expectations;
  for (ShardId shard; shard.value < get_options().shard_count; shard = shard + 1)
    expectations.push_back(checker_.make_expectation(shard, {}));
  return run_on_node<size_t>(node,
                             [=, this](NodeProcess& process) { return read_all_in_process(process, expectations); });
}

Task<Result<size_t>> CheckedCluster::read_all_in_process(NodeProcess& process,
                                                         std::vector<ReadExpectation> expectations) {
  std::vector<ShardId> shards;
  while (shards.size() < expectations.size()) shards.emplace_back(shards.size());
  const auto snapshots = co_await process.host->acquire_fresh_snapshots(shards);
  for (const auto& snapshot : snapshots) {
    count_event(snapshot ? "shared probe answered" : "shared probe declined");
    if (!snapshot || !is_checking_) continue;
    print_trace("client: reads shard {} at position {} on node {} after a shared probe", snapshot->shard,
                snapshot->position, process.node);
    checker_.check_snapshot(process.node, *snapshot, expectations[snapshot->shard.value]);
    deletion_checker_.check_snapshot(process.node, *snapshot, expectations[snapshot->shard.value]);
  }
  co_return snapshots.size() - std::ranges::count(snapshots, nullptr);
}

void CheckedCluster::verify_pinned_files(NodeProcess& process, const Snapshot& snapshot) {
  for (const auto& [part, file, mask, running_max_timestamp_ns] : snapshot.parts) {
    const auto contents = get_disk(process.node).find_contents(file->path);
    if (contents && compute_checksum(*contents) == part.summary.checksum) continue;
    process.host->report_suspect_part(snapshot.shard, part.id);
    if (!checker_.is_damaged(process.node)) {
      checker_.report_violation("P2: pinned file {} on node {} is {}", file->path, process.node,
                                contents ? "damaged" : "gone");
    }
  }
}

void CheckedCluster::check_visible_parts() {
  for (const NodeId node : get_nodes()) {
    for (ShardId shard; shard.value < get_options().get_max_shard_count(); shard = shard + 1) {
      const auto status = get_replica_status(node, shard, StatusDetail::kParts);
      if (!status || status->state != ReplicaState::kActive) continue;
      Snapshot snapshot{shard, status->position, status->blocks};
      for (const LoggedPart& part : status->parts) snapshot.parts.push_back({part});
      checker_.check_snapshot(node, snapshot, {});
    }
  }
}

Task<Status> CheckedCluster::update_map(NodeId node, std::function<void(ClusterMap&)> change) {
  return run_on_node<Ok>(node, [change](NodeProcess& process) { return process.directory->update_map(change); });
}

Task<Status> CheckedCluster::resume_collection(NodeId node) {
  print_trace("operator: runs resume-collection on node {}", node);
  return run_on_node<Ok>(node, [](NodeProcess& process) { return preview_and_resume(process.get_environment()); });
}

Task<Status> CheckedCluster::restore_logs(NodeId node, RestoreConsent consent) {
  print_trace("operator: runs restore-log on node {}, giving up [{}], keeping [{:016x}]{}", node,
              fmt::join(consent.given_up_nodes, " "), fmt::join(consent.kept_lineages, " "),
              consent.allows_data_loss ? ", with data loss" : "");
  for (const NodeId given_up : consent.given_up_nodes) checker_.record_consent(given_up);
  if (!consent.given_up_nodes.empty() || consent.allows_data_loss) tenant_checker_.record_give_up();
  const Status status = co_await run_on_node<Ok>(node, std::bind_front(restore_every_shard, consent));
  print_trace("operator: restore-log on node {}: {}", node, status ? "done" : status.get_error().message);
  co_return status;
}

void CheckedCluster::replace_disk(NodeId node, const DiskImage& image) {
  if (is_checking_) checker_.record_disk_loss(node);
  deletion_checker_.record_disk_loss(node);
  object_checker_.record_disk_loss(node);
  cut_power(node);
  get_disk(node).restore_image(image);
}

void CheckedCluster::record_repair() { checker_.record_repair(); }

ClusterMap CheckedCluster::get_newest_map() const {
  const ClusterMap* newest = &get_initial_map();
  for (const NodeId node : get_nodes()) {
    const NodeProcess* const process = find_process(node);
    const ClusterMap* const map = process != nullptr ? process->directory->get_map().get() : newest;
    if (is_older(*newest, *map)) newest = map;
  }
  return *newest;
}

bool CheckedCluster::has_store_evidence(NodeId node, ShardId shard) {
  const StoreImage& image = get_store().get_image();
  const auto value = image.find(fmt::format("evidence/{:06}", shard));
  return value != image.end() && decode_value<StoreEvidence>(value->second).incarnation ==
                                     find_process(node)->directory->get_store_lease().get_incarnation();
}

std::optional<StoreHead> CheckedCluster::get_store_head(ShardId shard) {
  const StoreImage& image = get_store().get_image();
  const auto value = image.find(fmt::format("head/{:06}", shard));
  if (value == image.end()) return std::nullopt;
  StoreHead head;
  int format_version = 0;
  std::istringstream(value->second) >> format_version >> head.epoch.value >> head.point.position.value >>
      head.point.hash.value;
  return head;
}

Result<ReplicaStatus> CheckedCluster::get_replica_status(NodeId node, ShardId shard, StatusDetail detail) const {
  const NodeProcess* const process = find_process(node);
  if (process == nullptr) return make_error(ErrorCode::kUnreachable, "node {} is down", node);
  return process->host->get_replica_status(shard, detail);
}

void CheckedCluster::print_trace_line(std::string_view text) const {
  fmt::print("{:10.6f} {}\n", convert_to_seconds(get_time() - start_time_), text);
}

}  // namespace wintrail
