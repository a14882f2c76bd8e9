// The flags of `wintrail node`, in the order of docs/configuration.md and docs/limits.md.
#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <filesystem>

#include "cli/background_log.h"
#include "cli/commands.h"
#include "common/units.h"
#include "part/key_window.h"
#include "server/node.h"

// Null unless the build is instrumented. quick_exit would skip it.
extern "C" [[gnu::weak]] int __llvm_profile_write_file();  // NOLINT

namespace wintrail {
namespace {

void add_identity_options(CLI::App& command, NodeOptions& options) {
  command.option_defaults()->group("Identity");
  command.add_option("--name", options.record.name, "Name in the cluster map; a new name joins the cluster")
      ->required();
  add_cluster_id_option(command, options.cluster_id)->required();
  command.add_option("--data-dir", options.data_directory, "Directory of this node's replicas")->required();
  command.add_option("--machine", options.record.machine, "Failure domain of a joining node (default: host name)");
  command.add_option("--site", options.record.site, "Failure domain above the machine");
  // It keeps clients' bodies and handshakes off the links and cores of writers, which doubled the modeled goodput in an
  // overload. It is off because it needs further machines. Use it in a large cluster. See journal/byte-credits.md.
  command.add_flag("--gateway-only", options.record.is_gateway_only,
                   "A joining node serves clients and takes no replica");
}

void add_address_options(CLI::App& command, NodeOptions& options) {
  command.option_defaults()->group("Addresses");
  command.add_option("--listen", options.listen_address, "host:port for HTTP clients");
  command.add_option("--advertise-url", options.record.url, "URL at which clients reach this node");
  command.add_option("--peer-listen", options.peer_listen_address, "host:port for other nodes");
  command.add_option("--peer-advertise", options.record.peer_address, "host:port that other nodes dial");
  add_list_option(command, "--store-endpoints", options.store.endpoints, "URLs of the etcd members")
      ->default_str("")
      ->required();
  command.add_option("--store-prefix", options.store.key_prefix, "Prefix of every key in etcd");
}

void add_security_options(CLI::App& command, NodeOptions& options) {
  command.option_defaults()->group("Security");
  command.add_option("--tls-ca-file", options.peer_tls.ca_file, "The cluster's certificate authority");
  command.add_option("--tls-cert-file", options.peer_tls.certificate_file, "This node's certificate");
  command.add_option("--tls-key-file", options.peer_tls.key_file, "Its private key");
  command.add_option("--client-tls-cert-file", options.client_tls.certificate_file, "Certificate of the client port");
  command.add_option("--client-tls-key-file", options.client_tls.key_file, "Its private key");
  command.add_option("--store-tls-ca-file", options.store_tls.ca_file, "Certificate authority of an external etcd");
  command.add_option("--store-tls-cert-file", options.store_tls.certificate_file, "Client certificate for that etcd");
  command.add_option("--store-tls-key-file", options.store_tls.key_file, "Its private key");
  command.add_option("--token-file", options.token_file, "TOML file of client tokens; SIGHUP reloads it");
}

void add_replica_options(CLI::App& command, NodeOptions& options) {
  ReplicaOptions& replica = options.replica;
  command.option_defaults()->group("Replication and storage");
  add_duration_option(command, "--part-interval", replica.part_interval, "How long a shard buffers lines");
  command.add_option("--log-retention-entries", replica.log_retention_entries, "Log entries that the store keeps")
      ->check(CLI::Range(1, INT32_MAX));
  add_duration_option(command, "--retention", replica.retention,
                      "A new cluster's retention; `admin set-retention` changes it later");
  add_size_option(command, "--send-bandwidth", replica.send_bytes_per_second, "Per second, to replicas that catch up");
  add_size_option(command, "--scrub-bandwidth", replica.scrub_bytes_per_second, "Per second, to verify stored parts");
  add_size_option(command, "--object-cache", replica.objects.cache_bytes, "Memory for bytes read from object storage");
  add_size_option(command, "--object-bandwidth", replica.objects.transfer_bytes_per_second,
                  "Per second, for each upload or verification of an object");
  add_size_option(command, "--spread-threshold", replica.spread_bytes_per_second,
                  "Per second and shard, below which no service widens");
  add_size_option(command, "--insert-buffer", replica.insert_buffer_bytes, "Unacknowledged rows in this node's shards");
  add_size_option(command, "--reserved-disk", replica.reserved_disk_bytes, "Free space that parts must leave")
      ->default_str("1% of the disk, 160 to 256MiB");
  add_duration_option(command, "--deduplication-time", replica.deduplication_time, "How long retries are recognised")
      ->check([](const std::string& text) -> std::string {
        if (try_parse_duration(text).value_or(0s) <= kKeyWindowTime) return "";
        return fmt::format("{} exceeds {}, after which parts discard batch keys", text,
                           format_duration(kKeyWindowTime));
      });
  command.add_option("--deduplication-blocks", replica.deduplication_blocks, "The same in blocks; the longer applies")
      ->check(CLI::Range(uint64_t{0}, kKeyWindowBlocks));
  command.add_option("--merge-fan-in", replica.merge_policy.fan_in, "Size of a merge relative to its largest source")
      ->check(CLI::Range(2, 1000));
  add_size_option(command, "--max-part-size", replica.merge_policy.max_part_bytes, "Largest result of a merge");
  const auto set_codec = [&options](const std::string& name) {
    // Earlier releases call the default "lz4".
    options.codec_between_sites = name == "none"   ? PayloadCodec::kNone
                                  : name == "zstd" ? PayloadCodec::kZstd
                                                   : PayloadCodec::kRows;
  };
  command
      .add_option_function<std::string>("--compression-between-sites", set_codec,
                                        "Of the rows that a gateway sends to another site")
      ->check(CLI::IsMember({"none", "fast", "lz4", "zstd"}))
      ->default_str("fast");
  // ReplicaOptions::reproduces_merges explains why this is off.
  command.add_flag("--reproduce-merges", replica.reproduces_merges, "Repeat merges instead of fetching their results");
  add_duration_option(command, "--repair-after", options.repair.repair_after,
                      "Absence after which a machine's replicas move; 0 turns repair off");
  add_duration_option(command, "--temporary-replica-after", options.repair.temporary_replica_after,
                      "Absence after which temporary replicas stand in for a machine's; 0 turns them off");
}

void add_limit_options(CLI::App& command, NodeOptions& options) {
  HttpServerLimits& http = options.http;
  QueryOptions& query = options.query;
  command.option_defaults()->group("Limits");
  add_size_option(command, "--max-request-size", options.ingest.max_request_bytes, "Largest body, decompressed");
  add_size_option(command, "--receive-buffer", http.max_buffered_body_bytes, "Memory for partly received bodies");
  add_size_option(command, "--gateway-buffer", options.ingest.buffer_bytes, "Memory for inserts in progress");
  add_duration_option(command, "--insert-timeout", options.ingest.request_timeout, "Time to acknowledge an insert");
  command.add_option("--max-connections", http.max_connection_count, "Client connections")
      ->check(CLI::Range(1, INT32_MAX));
  add_duration_option(command, "--header-timeout", http.header_timeout, "Time to receive a request's headers");
  add_duration_option(command, "--body-timeout", http.body_timeout, "Longest stall within a body");
  add_duration_option(command, "--idle-timeout", http.idle_timeout, "Time between requests on a connection");
  add_duration_option(command, "--query-timeout", query.timeout, "Time of one query");
  add_duration_option(command, "--slow-query-time", query.slow_query_time, "A query that takes this long is logged");
  add_size_option(command, "--query-memory", query.max_query_memory_bytes, "Memory of one query");
  add_size_option(command, "--total-query-memory", query.max_total_memory_bytes, "Memory of all queries");
  command.add_option("--max-series", query.max_series_count, "Series of one answer");
  command.add_option("--max-queries", query.max_concurrent_queries, "Concurrent queries");
  command.add_option("--max-tails", query.max_concurrent_tails, "Concurrent live tails");
  add_size_option(command, "--count-cache", query.count_cache_bytes,
                  "Memory for the results of repeated queries, for each replica; 0 turns it off");
  // Configurations of earlier releases may set them.
  for (const char* name : {"--granule-cache", "--template-cache"})
    command.add_option(name, "Has no effect")->type_name("SIZE")->expected(1)->group("");
  add_size_option(command, "--index-cache", query.index_cache_bytes,
                  "Memory for the indexes of parts, for each replica");
  command.add_option("--elasticsearch-version", options.ingest.elasticsearch_version,
                     "Version reported to Elasticsearch clients");
}

void add_rule_options(CLI::App& command, RulerOptions& options) {
  command.option_defaults()->group("Alerts");
  command.add_option("--rules-dir", options.directory, "Directory of TENANT/*.yaml rule files; SIGHUP reloads them");
  add_list_option(command, "--alertmanager-url", options.alertmanager_urls, "Each of these receives every alert")
      ->default_str("");
  command.add_option("--remote-write-url", options.remote_write_url, "Receives the samples of recording rules");
  add_list_option(command, "--external-labels", options.external_labels, "NAME=VALUE pairs for all alerts and samples")
      ->default_str("");
  command.add_option("--external-url", options.external_url, "Base of the links in alerts (default: --advertise-url)");
}

void add_process_options(CLI::App& command, NodeOptions& options) {
  command.option_defaults()->group("Process");
  command.add_option("--threads", options.event_loop.thread_count, "Size of the largest worker pools; 0: core count");
  add_duration_option(command, "--shutdown-delay", options.shutdown_delay, "Time to serve on after /ready fails");
  add_duration_option(command, "--shutdown-timeout", options.shutdown_timeout,
                      "Time for requests to finish after that");
  const auto set_log_level = [](const std::string& name) { spdlog::set_level(spdlog::level::from_str(name)); };
  command.add_option_function<std::string>("--log-level", set_log_level, "Least severe level to log")
      ->transform(CLI::IsMember({"debug", "info", "warn", "error"}, CLI::ignore_case))
      ->default_str("info");
}

void add_node_options(CLI::App& command, NodeOptions& options) {
  add_identity_options(command, options);
  add_address_options(command, options);
  add_security_options(command, options);
  add_replica_options(command, options);
  add_limit_options(command, options);
  add_rule_options(command, options.rules);
  add_process_options(command, options);
}

// `directory` need not exist yet.
uint64_t get_disk_capacity(const std::string& directory) {
  std::filesystem::path path = std::filesystem::absolute(directory);
  while (!std::filesystem::exists(path)) path = path.parent_path();
  return std::filesystem::space(path).capacity;
}

ExitCode run_node(const NodeOptions& options) {
  start_background_log();
  absl::Cleanup flush_log = flush_background_log;
  Node node(options);
  node.run_until_shutdown();
  spdlog::info("stopped");
  std::move(flush_log).Invoke();
  if (&__llvm_profile_write_file != nullptr) __llvm_profile_write_file();
  // The data on disk is consistent at every instant, and destruction would wait for running merges.
  std::quick_exit(0);
}

}  // namespace

void check_node_setting(const std::string& key, const std::string& value) {
  NodeOptions options;
  CLI::App command;
  add_node_options(command, options);
  apply_config_value(command, key, value);
  check_option_values(options);
  check_process_addresses(options.listen_address, options.peer_listen_address, options.record.url,
                          options.record.peer_address);
}

void register_node_command(CLI::App& parent) {
  const auto options = std::make_shared<NodeOptions>();
  CLI::App& command = *parent.add_subcommand("node", "Run a node: replicas, and a gateway for inserts and queries");
  add_config_option(command);
  command.option_defaults()->always_capture_default();
  add_node_options(command, *options);
  set_command_action(command, [options, &command] {
    if (command.count("--reserved-disk") == 0) {
      options->replica.reserved_disk_bytes = get_default_reserved_bytes(get_disk_capacity(options->data_directory));
    }
    options->query.max_client_connection_count = options->http.max_connection_count;
    return run_node(*options);
  });
}

}  // namespace wintrail
