// One `wintrail node` process. The HTTP server starts first, and answers 503 until the node has a cluster map.
#pragma once

#include <memory>
#include <optional>

#include "common/file_descriptor.h"
#include "coordination/cluster_store.h"
#include "server/node_certificates.h"
#include "server/node_services.h"
#include "server/request_dispatcher.h"

namespace wintrail {

class Node {
 public:
  // Locks and checks the data directory, and listens for clients. Throws Failure.
  explicit Node(NodeOptions options);
  ~Node();

  // Serves until SIGTERM, SIGINT or the node's removal, then shuts down gracefully. SIGHUP reloads the credentials and
  // the rules. Throws Failure if the node cannot be, or stay, a member of the cluster.
  void run_until_shutdown();

 private:
  AccessControl load_access_control() const;
  Routes make_startup_routes();
  HttpServerOptions make_server_options();
  Task<bool> acquire_discard_credit(size_t byte_count, bool has_started);
  Task<HttpResponse> get_readiness() const;
  Task<HttpResponse> get_metrics();
  void reload_token_file();

  Task<Status> serve_cluster();
  Task<> report_exit(Task<Status> task);
  Task<> track_machine_node_count();
  Task<Status> manage_lifecycle();
  Task<Ok> drain_requests(TimePoint deadline);

  NodeOptions options_;
  EventLoop loop_;
  std::unique_ptr<FileSystem> file_system_;
  FileDescriptor directory_lock_;
  bool has_new_data_directory_;
  NodeCertificates certificates_;
  std::unique_ptr<HttpClient> store_client_;
  EtcdStore store_;
  ClusterDirectory directory_;
  ClusterStore cluster_store_{store_, directory_};
  std::optional<NodeServices> services_;
  std::string token_problem_;
  RequestDispatcher dispatcher_;
  std::unique_ptr<HttpServer> server_;
  // Set by a signal, or when serve_cluster ends.
  Future<Status> exit_status_;
};

}  // namespace wintrail
