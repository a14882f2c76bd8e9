// The settings of `wintrail node`, as docs/configuration.md and docs/limits.md describe them.
#pragma once

#include <string>

#include "coordination/cluster_map.h"
#include "coordination/etcd_store.h"
#include "coordination/self_repair.h"
#include "http/http_server.h"
#include "ingest/gateway.h"
#include "query/options.h"
#include "replica/options.h"
#include "rpc/payload_codec.h"
#include "rules/ruler_options.h"

namespace wintrail {

struct NodeOptions {
  // Empty fields other than the name and the site take their defaults in complete_node_options.
  NodeRecord record;
  ClusterId cluster_id;
  std::string data_directory;
  std::string listen_address = "127.0.0.1:3100";
  std::string peer_listen_address = "127.0.0.1:3200";

  // Each is off while its certificate_file and ca_file are empty. The last two default to the first.
  TlsOptions peer_tls;
  TlsOptions client_tls;
  TlsOptions store_tls;
  std::string token_file;

  PayloadCodec codec_between_sites = PayloadCodec::kRows;

  Duration shutdown_delay = 1s;
  Duration shutdown_timeout = 15s;

  EventLoopOptions event_loop;
  HttpServerLimits http;
  EtcdStoreOptions store;
  ReplicaOptions replica;
  SelfRepairOptions repair;
  IngestOptions ingest;
  QueryOptions query;
  RulerOptions rules;
};

// Fills in the defaults that depend on other options. Throws Failure(kBadRequest) for a combination that is invalid, or
// that would expose an unauthenticated port beyond loopback.
NodeOptions complete_node_options(NodeOptions options);
// Those of its checks that depend on one option each.
void check_option_values(const NodeOptions& options);

}  // namespace wintrail
