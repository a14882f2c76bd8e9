#include "server/component_metrics.h"

#include "server/tenant_names.h"

#include <ctime>

#include "runtime/work_scheduler.h"

namespace wintrail {
namespace {

// Indexed by TransferPurpose.
constexpr std::array<const char*, kTransferPurposeCount> kPurposeNames = {"stage", "catch_up", "merge", "clone",
                                                                          "backup"};

}  // namespace

void add_metrics(MetricSet& metrics, const ReplicaStatus& replica, bool is_placed) {
  const MetricSet::Labels labels = {{"shard", fmt::to_string(replica.shard.value)}};
  const auto add_gauge = [&](std::string_view suffix, const std::string& help, double value) {
    metrics.add_gauge(fmt::format("wintrail_replica_{}", suffix), help, value, labels);
  };
  // The alerts count these series, and a replica that is moving away takes neither inserts nor queries.
  if (is_placed) add_gauge("active", "1 if the replica serves queries", replica.state == ReplicaState::kActive);
  add_gauge("lost", "1 while the replica rebuilds", replica.state == ReplicaState::kLost);
  add_gauge("accepts_inserts", "1 if the replica takes inserts", replica.accepts_inserts);
  add_gauge("problem", "1 if the replica reports a problem in its status", !replica.problem.empty());
  add_gauge("position", "The visible log position", replica.position.value);
  add_gauge("log_position", "The last position in the local log", replica.log_position.value);
  add_gauge("parts", "Parts that the log names", replica.target_part_count);
  add_gauge("bytes", "Size of the parts that the log names", replica.target_byte_count);
  add_gauge("rows", "Lines in the parts that the log names", replica.target_row_count);
  add_gauge("masked_rows", "Deleted lines that the parts still hold", replica.masked_row_count);
  add_gauge("pending_deletion", "1 until no file holds a deleted line", replica.has_pending_deletion ? 1 : 0);
  add_gauge("pending_parts", "Parts still to be fetched", replica.pending_part_count);
  add_gauge("pending_bytes", "Size of the parts still to be fetched", replica.pending_byte_count);
  add_gauge("remote_parts", "Parts whose rows are in object storage", replica.tier.remote_part_count);
  add_gauge("remote_bytes", "Size of their objects", replica.tier.remote_byte_count);
  add_gauge("upload_backlog_bytes", "Size of the parts that are due for their upload", replica.tier.backlog_byte_count);
  add_gauge("obsolete_objects", "Objects that await their deletion", replica.tier.obsolete_object_count);
  add_gauge("lost_objects", "Objects that are missing or damaged", replica.tier.lost_object_count);
  add_gauge("tier_problem", "1 while a read, an upload or a deletion fails, or an object is lost",
            !replica.tier.problem.empty());
}

void add_process_metrics(MetricSet& metrics) {
  metrics.add_counter("process_cpu_seconds_total", "User and system CPU time",
                      static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  metrics.add_gauge("process_resident_memory_bytes", "Resident memory", read_resident_bytes());
  metrics.add_gauge("wintrail_build_info", "The version, as a label", 1, {{"version", WINTRAIL_VERSION}});
}

void add_metrics(MetricSet& metrics, const AllocatorStatistics& statistics) {
  metrics.add_gauge("wintrail_memory_live_bytes", "Allocated memory, caches included", statistics.live_bytes);
  metrics.add_gauge("wintrail_memory_free_bytes", "Resident pages that are held for reuse", statistics.free_bytes);
}

void add_metrics(MetricSet& metrics, const HttpServerStatistics& statistics) {
  metrics.add_gauge("wintrail_http_connections", "Open client connections", statistics.connection_count);
  metrics.add_gauge("wintrail_http_active_requests", "Requests in progress", statistics.active_request_count);
  metrics.add_gauge("wintrail_http_buffered_bytes", "Partly received bodies", statistics.buffered_body_bytes);
  metrics.add_counter("wintrail_http_dropped_connections_total", "Connections closed at once, without a response",
                      statistics.dropped_connection_count);
}

void add_metrics(MetricSet& metrics, const NetworkStatistics& statistics, const std::string& own_site) {
  for (const auto& [site, byte_count] : statistics.sent_bytes_by_site) {
    metrics.add_counter("wintrail_site_sent_bytes_total", "Bytes sent to the nodes of a site", byte_count,
                        {{"from_site", own_site}, {"to_site", site}, {"scope", site == own_site ? "local" : "remote"}});
  }
  metrics.add_counter("wintrail_peer_sent_bytes_total", "Bytes sent to peers", statistics.sent_bytes);
  metrics.add_counter("wintrail_peer_received_bytes_total", "Bytes received from peers", statistics.received_bytes);
  metrics.add_gauge("wintrail_peer_connections", "Open peer connections", statistics.connection_count);
}

void add_metrics(MetricSet& metrics, const EtcdStatistics& statistics) {
  metrics.add_counter("wintrail_store_transactions_total", "Store transactions", statistics.transaction_count);
  metrics.add_counter("wintrail_store_failed_transactions_total", "Store transactions that failed",
                      statistics.failed_transaction_count);
  metrics.add_counter("wintrail_store_requests_total", "HTTP requests to the store", statistics.request_count);
  metrics.add_counter("wintrail_store_resends_total", "Requests resent to another member", statistics.resend_count);
}

void add_metrics(MetricSet& metrics, const ReplicaStatistics& statistics) {
  metrics.add_gauge("wintrail_key_index_bytes", "Memory of the batch keys of writers and standbys",
                    statistics.key_index_bytes);
  for (size_t index = 0; index < kTransferPurposeCount; ++index) {
    const MetricSet::Labels labels = {{"purpose", kPurposeNames[index]}};
    metrics.add_counter("wintrail_part_bytes_sent_total", "Part bytes sent", statistics.sent_bytes[index], labels);
    metrics.add_counter("wintrail_part_bytes_received_total", "Part bytes received", statistics.received_bytes[index],
                        labels);
  }
  metrics.add_counter("wintrail_parts_sealed_total", "Parts made from inserts", statistics.sealed_part_count);
  for (const auto& [step, time] : statistics.commit_step_times) {
    metrics.add_counter("wintrail_commit_step_seconds_total", "Time from the seal of parts to their acknowledgement",
                        convert_to_seconds(time), {{"step", std::string(step)}});
  }
  metrics.add_counter("wintrail_rows_written_total", "Lines in sealed parts", statistics.inserted_row_count);
  metrics.add_counter("wintrail_duplicate_pieces_total", "Pieces already stored", statistics.duplicate_piece_count);
  metrics.add_counter("wintrail_refused_pieces_total", "Pieces that a writer refused", statistics.refused_piece_count);
  metrics.add_counter("wintrail_append_conflicts_total", "Log append conflicts", statistics.append_conflict_count);
  metrics.add_counter("wintrail_merges_total", "Merges that this node logged", statistics.merge_count);
  metrics.add_counter("wintrail_merged_bytes_total", "Size of merge results", statistics.merged_byte_count);
  metrics.add_counter("wintrail_reproduced_merges_total", "Merges repeated locally", statistics.reproduced_merge_count);
  metrics.add_counter("wintrail_parts_fetched_total", "Parts fetched from peers", statistics.fetched_part_count);
  metrics.add_counter("wintrail_redirected_fetches_total", "Fetches redirected to a covering part",
                      statistics.redirected_fetch_count);
  metrics.add_counter("wintrail_rebuilds_total", "Rebuilds of lost replicas", statistics.rebuild_count);
  metrics.add_counter("wintrail_corrupt_parts_total", "Parts found damaged", statistics.corrupt_part_count);
  metrics.add_gauge("wintrail_unrepeated_deletions", "Deletions of abandoned histories that an operator must repeat",
                    statistics.unrepeated_deletions.size());
  metrics.add_gauge("wintrail_quarantined_blocks", "Blocks of abandoned histories that await an operator",
                    statistics.quarantined_block_count);
  metrics.add_counter("wintrail_scrubbed_bytes_total", "Part bytes verified", statistics.scrubbed_byte_count);
  metrics.add_counter("wintrail_disk_errors_total", "Failed disk operations", statistics.disk_error_count);
  metrics.add_counter("wintrail_deleted_lines_total", "Lines whose deletion this node logged",
                      statistics.masked_row_count);
  metrics.add_counter("wintrail_expired_parts_total", "Parts whose expiry this node logged",
                      statistics.expired.part_count);
  metrics.add_counter("wintrail_expired_lines_total", "Lines in expired parts", statistics.expired.row_count);
  metrics.add_counter("wintrail_expired_bytes_total", "Size of expired parts", statistics.expired.byte_count);
}

void add_metrics(MetricSet& metrics, const ObjectStatistics& statistics) {
  constexpr std::array<const char*, kObjectOperationCount> kOperationNames = {"read", "write", "delete", "list"};
  for (size_t index = 0; index < kObjectOperationCount; ++index) {
    const MetricSet::Labels labels = {{"operation", kOperationNames[index]}};
    metrics.add_counter("wintrail_object_requests_total", "Requests to object storage",
                        statistics.request_counts[index].load(), labels);
    metrics.add_counter("wintrail_failed_object_requests_total", "Requests to object storage that failed",
                        statistics.failure_counts[index].load(), labels);
  }
  metrics.add_counter("wintrail_object_read_bytes_total", "Bytes read from object storage",
                      statistics.read_bytes.load());
  metrics.add_counter("wintrail_object_written_bytes_total", "Bytes written to object storage",
                      statistics.written_bytes.load());
}

void add_metrics(MetricSet& metrics, const FlowControl& flow_control) {
  metrics.add_gauge("wintrail_demoted_machines", "Machines that this node avoids as slow",
                    flow_control.health.count_demoted_machines());
  metrics.add_gauge("wintrail_link_window_bytes", "Large transfers to this node may have this much in transit",
                    flow_control.link.get_window_bytes());
}

void add_metrics(MetricSet& metrics, const IngestStatistics& statistics) {
  for (const auto& [tenant, count] : statistics.quota_refusal_counts) {
    metrics.add_counter("wintrail_tenant_quota_refusals_total", "Inserts that this node answered with 429", count,
                        {{"tenant", std::string(get_tenant_name(tenant))}});
  }
  for (size_t index = 0; index < kBodyFormatNames.size(); ++index) {
    const MetricSet::Labels labels = {{"format", std::string(kBodyFormatNames[index])}};
    const IngestStatistics::FormatCounters& counters = statistics.formats[index];
    metrics.add_counter("wintrail_inserts_total", "Acknowledged inserts", counters.request_count, labels);
    metrics.add_counter("wintrail_inserted_lines_total", "Acknowledged lines", counters.line_count, labels);
    metrics.add_counter("wintrail_inserted_bytes_total", "Acknowledged bytes, decompressed", counters.byte_count,
                        labels);
  }
  for (const auto& [code, count] : statistics.failed_request_counts) {
    metrics.add_counter("wintrail_failed_inserts_total", "Failed inserts", count,
                        {{"code", std::string(get_error_name(code))}});
  }
  metrics.add_counter("wintrail_deduplicated_lines_total", "Lines of retries", statistics.deduplicated_line_count);
  metrics.add_counter("wintrail_insert_warnings_total", "Warnings about lines", statistics.warning_count);
  metrics.add_counter("wintrail_pieces_total", "Pieces sent to writers", statistics.piece_count);
  metrics.add_counter("wintrail_rerouted_batches_total", "Batches that met a routing change",
                      statistics.rerouted_batch_count);
  metrics.add_counter("wintrail_key_lookups_total", "Checks for pieces of an earlier routing",
                      statistics.key_lookup_count);
  metrics.add_counter("wintrail_resent_pieces_total", "Attempts after a piece's first", statistics.resent_piece_count);
  metrics.add_gauge("wintrail_active_inserts", "Inserts in progress", statistics.active_request_count);
  metrics.add_counter("wintrail_insert_messages_total", "Messages with pieces, to writers", statistics.message_count);
  metrics.add_counter("wintrail_insert_offers_total", "Messages whose rows the writer had to read",
                      statistics.offer_count);
  metrics.add_counter("wintrail_delayed_inserts_total", "Inserts that waited for credit",
                      statistics.delayed_request_count);
  metrics.add_gauge("wintrail_insert_backlog_bytes", "Admitted bodies whose rows no writer has taken yet",
                    statistics.backlog_bytes);
  metrics.add_gauge("wintrail_gateway_buffered_bytes", "Memory of inserts in progress", statistics.buffered_bytes);
}

void add_metrics(MetricSet& metrics, const QueryStatistics& statistics) {
  metrics.add_counter("wintrail_queries_total", "Queries received", statistics.query_count);
  metrics.add_counter("wintrail_failed_queries_total", "Queries that failed", statistics.failed_query_count);
  metrics.add_counter("wintrail_refused_queries_total", "Queries past a limit", statistics.refused_query_count);
  metrics.add_counter("wintrail_cancelled_queries_total", "Queries whose client left",
                      statistics.cancelled_query_count);
  metrics.add_counter("wintrail_slow_queries_total", "Queries that took --slow-query-time",
                      statistics.slow_query_count);
  metrics.add_counter("wintrail_query_hedges_total", "Hedged shard queries", statistics.hedged_request_count);
  metrics.add_counter("wintrail_query_failovers_total", "Shard queries retried elsewhere", statistics.failover_count);
  metrics.add_counter("wintrail_shard_queries_total", "Shard queries served", statistics.shard_query_count);
  metrics.add_counter("wintrail_scanned_rows_total", "Lines that queries scanned", statistics.scanned_row_count);
  metrics.add_gauge("wintrail_parked_queries", "Queries that have waited 1 s or more for CPU",
                    statistics.parked_query_count);
  metrics.add_gauge("wintrail_running_queries", "Queries in progress", statistics.running_query_count);
  metrics.add_gauge("wintrail_running_tails", "Live tails in progress", statistics.running_tail_count);
  metrics.add_gauge("wintrail_index_cache_bytes", "Cached part indexes", statistics.index_cache_bytes);
}

void add_metrics(MetricSet& metrics, const EventLoop& loop) {
  metrics.add_counter("wintrail_event_loop_cpu_seconds_total", "CPU time of the event loop's thread",
                      convert_to_seconds(loop.get_thread_cpu_time()));
  const WorkStatistics statistics = loop.get_work_statistics();
  for (size_t index = 0; index < kWorkClassCount; ++index) {
    const MetricSet::Labels labels = {{"class", get_work_class_name(static_cast<WorkClass>(index))}};
    metrics.add_counter("wintrail_work_cpu_seconds_total", "CPU time of worker threads",
                        convert_to_seconds(statistics[index].cpu_time), labels);
    metrics.add_gauge("wintrail_queued_work_items", "Work that waits for a core", statistics[index].queued_count,
                      labels);
  }
}

void add_metrics(MetricSet& metrics, const ClusterMap& map) {
  metrics.add_gauge("wintrail_cluster_epoch", "Grows with each restore-log", map.epoch.value);
  metrics.add_gauge("wintrail_cluster_shards", "Shards in the cluster", map.shards.size());
  metrics.add_gauge("wintrail_merges_paused", "1 while merges are paused", map.are_merges_paused);
  metrics.add_gauge("wintrail_cluster_format_version", "The format version in use", map.format_version);
  metrics.add_gauge("wintrail_retention_seconds", "The cluster's retention, or 0 while it has none",
                    convert_to_seconds(map.retention.value_or(0s)));
  metrics.add_gauge("wintrail_expiry_suspended", "1 from a give-up or a restore until the retention is confirmed",
                    map.is_expiry_suspended);
}

void add_metrics(MetricSet& metrics, const NodeStatus& status) {
  metrics.add_gauge("wintrail_store_has_quorum", "1 if the store answers this node", status.has_store_quorum);
  metrics.add_gauge("wintrail_store_behind", "1 if the store needs restore-log", status.is_store_behind);
  metrics.add_gauge("wintrail_disk_free_bytes", "Free space under the data directory", status.free_disk_bytes);
  for (const ErrorCode code : {ErrorCode::kDiskFull, ErrorCode::kDiskFailure}) {
    metrics.add_gauge("wintrail_disk_problem", "1 while the data directory cannot take parts for this cause",
                      status.disk_problem && status.disk_problem->code == code,
                      {{"code", std::string(get_error_name(code))}});
  }
  metrics.add_gauge("wintrail_disk_slow", "1 while writes with an fsync take 200 ms or more",
                    status.slow_write_time > 0s);
  metrics.add_gauge("wintrail_max_format_version", "The newest format version that this node reads",
                    status.max_format_version);
}

void add_metrics(MetricSet& metrics, const StoreHealth& health) {
  metrics.add_gauge("wintrail_store_refuses_writes", "1 during an etcd alarm, or if the store refused a test write",
                    health.refuses_writes());
  for (const MemberHealth& member : health.members) {
    const MetricSet::Labels labels = {{"coordinator", member.endpoint}};
    metrics.add_gauge("wintrail_coordinator_voting", "1 if the member answers this node, has a leader and votes",
                      member.state == MemberState::kVoting, labels);
    if (member.state == MemberState::kUnreachable) continue;
    metrics.add_gauge("wintrail_coordinator_database_bytes", "Size of the member's database file",
                      member.database_bytes, labels);
  }
}

}  // namespace wintrail
