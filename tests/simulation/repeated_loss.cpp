#include "simulation/repeated_loss.h"

#include "simulation/convergence.h"

namespace wintrail {

void RepeatedLoss::run_round() {
  const ClusterOptions& options = cluster_.get_options();
  if (options.replica.retention < 1h || !options.tenant_retentions.empty() ||
      (options.repair && options.repair->repair_after < 10min))
    return;
  injector_.stop_operator();
  cluster_.disable_checks();
  const TestPiece piece = cluster_.make_piece();
  piece_id_ = piece.id;
  if (!cluster_.run_call(cluster_.insert_batch(draw_replica(), {piece}))) return;
  if (random_.draw_bool(0.5)) cluster_.run_for(15s);
  if (!cluster_.run_call(cluster_.update_map(draw_replica(), [](ClusterMap& map) { map.are_merges_paused = true; })))
    return;
  cluster_.run_for(10s);
  const auto status = cluster_.get_replica_status(draw_replica(), {}, StatusDetail::kParts);
  if (!status || status->parts.empty()) return;
  part_ = status->parts.back();

  // No replica can confirm the loss with its peers until the part is back.
  cluster_.intercept_messages([](const NetworkMessage& message) -> std::optional<Duration> {
    return message.type == MessageType::kCheckLostPart ? std::nullopt : std::optional<Duration>(0s);
  });
  lose_part();
  cluster_.run_for(10s);
  const bool returns_first = part_.is_remote() && random_.draw_bool(0.5);
  if (returns_first) return_part();
  NodeId gateway = draw_replica();
  while (gateway == holder_) gateway = draw_replica();
  if (!cluster_.run_call(cluster_.restore_logs(gateway, {.allows_data_loss = true}))) return;
  cluster_.run_for(random_.draw_duration(0s, 5s));
  if (!returns_first) return_part();
  cluster_.run_for(random_.draw_duration(30s, 40s));
  if (!cluster_.run_call(cluster_.read_shard(gateway, {}))) return;
  if (random_.draw_bool(0.3)) {
    const NodeId node = draw_replica();
    cluster_.kill_node(node);
    cluster_.start_node(node);
    cluster_.run_for(10s);
  }

  cluster_.count_event(part_.is_remote() ? "object lost after a consent" : "part lost after a consent");
  cluster_.intercept_messages({});
  lose_part();
  for (int second = 0; second < 12; ++second) {
    cluster_.run_for(1s);
    check_reads();
  }
  return_part();
  wait_until_solved(cluster_, [&]() -> std::optional<std::string> {
    check_reads();
    const auto pieces = read_shard_pieces(cluster_, draw_replica(), {});
    return pieces ? std::nullopt : std::optional(pieces.get_error().message);
  });
}

void RepeatedLoss::lose_part() {
  holder_ = cluster_.get_newest_map().shards[0].list_permanent_replicas().at(random_.draw_index(3));
  cluster_.print_trace("fault: part {} is lost", format_part_name(part_));
  if (part_.is_remote()) {
    saved_object_ = cluster_.get_bucket().objects.extract(part_.remote_object->address.name).mapped();
  } else {
    cluster_.kill_node(holder_);
  }
  for (const NodeId node : cluster_.get_nodes()) {
    const auto status = cluster_.get_replica_status(node, {}, StatusDetail::kFiles);
    if (!status) continue;
    const auto file = std::ranges::find(status->files, part_.id, &PartFileStatus::id);
    if (file != status->files.end() && !part_.is_remote()) cluster_.get_disk(node).remove_path(file->path);
    cluster_.find_process(node)->host->report_suspect_part({}, part_.id);
  }
}

void RepeatedLoss::return_part() {
  if (part_.is_remote()) cluster_.get_bucket().objects[part_.remote_object->address.name] = saved_object_;
  cluster_.start_node(holder_);
}

void RepeatedLoss::check_reads() {
  const NodeId node = draw_replica();
  const auto pieces = read_shard_pieces(cluster_, node, {});
  if (pieces && std::ranges::count(*pieces, piece_id_) != 1)
    cluster_.get_checker().report_violation("P7: node {} omits piece {} under an earlier consent", node, piece_id_);
}

}  // namespace wintrail
