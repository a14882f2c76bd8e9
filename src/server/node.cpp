#include "server/node.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "coordination/placement.h"
#include "disk/posix_file_system.h"
#include "disk/spare_descriptors.h"
#include "http/http_client.h"
#include "recovery/block_quarantine.h"
#include "replica/membership/replica_seeder.h"
#include "server/allocator.h"
#include "server/component_metrics.h"
#include "server/identity_file.h"
#include "server/ingest_requests.h"
#include "server/membership.h"
#include "server/responses.h"

namespace wintrail {
namespace {

FileDescriptor create_and_lock_directory(FileSystem& file_system, const std::string& path) {
  file_system.create_directories(path);
  return lock_directory(path);
}

}  // namespace

Node::Node(NodeOptions options)
    : options_(complete_node_options(std::move(options))),
      loop_(options_.event_loop),
      file_system_(make_posix_file_system()),
      directory_lock_(create_and_lock_directory(*file_system_, options_.data_directory)),
      has_new_data_directory_(
          claim_data_directory(*file_system_, options_.data_directory, options_.cluster_id, options_.record.name)),
      certificates_(loop_, options_.client_tls, options_.store_tls, options_.store.endpoints),
      store_client_(make_persistent_http_client(
          loop_, certificates_.get_store_context(),
          [this] { return directory_.get_map() ? directory_.get_map()->nodes.size() : 1; })),
      store_(loop_, *store_client_, options_.store),
      directory_(loop_, *file_system_, store_, options_.cluster_id, options_.data_directory),
      dispatcher_(loop_, load_access_control(), make_startup_routes()),
      server_(make_http_server(loop_, make_server_options())),
      exit_status_(loop_) {
  const Status status = capture_failure([&] { remove_restore_downloads(*file_system_, options_.data_directory); });
  if (!status) spdlog::warn("cannot remove the downloads of an interrupted restore: {}", status.get_error().message);
}

Node::~Node() { loop_.join_workers(); }

AccessControl Node::load_access_control() const {
  if (options_.token_file.empty()) return {{}, options_.record.url};
  const auto tokens =
      capture_failure([&] { return parse_token_file(read_whole_file(*file_system_, options_.token_file)); });
  if (!tokens) {
    throw_failure(ErrorCode::kBadRequest, "token file {}: {}", options_.token_file, tokens.get_error().message);
  }
  return {*tokens, options_.record.url};
}

void Node::reload_token_file() {
  const Status status = capture_failure([&] { dispatcher_.set_access_control(load_access_control()); });
  if (status) {
    spdlog::info("reloaded the tokens");
  } else {
    spdlog::error("keeping the previous tokens: {}", status.get_error().message);
  }
  token_problem_ = status ? "" : status.get_error().message;
  if (services_) services_->set_token_problem(token_problem_);
}

Routes Node::make_startup_routes() {
  return {{{"GET"}, "/ready", Right::kNone, [this](HttpRequest) { return get_readiness(); }},
          {{"GET"}, "/metrics", Right::kMetrics, [this](HttpRequest) { return get_metrics(); }}};
}

HttpServerOptions Node::make_server_options() {
  options_.query.spare_descriptors = std::make_shared<SpareDescriptors>();
  return {
      .listen_address = options_.listen_address,
      .tls = certificates_.get_client_context(),
      .limits = options_.http,
      .handle_request = std::bind_front(&RequestDispatcher::handle_request, &dispatcher_),
      .inspect_headers = std::bind_front(&RequestDispatcher::inspect_headers, &dispatcher_),
      .make_error_response = std::bind_front(&RequestDispatcher::refuse_request, &dispatcher_),
      .acquire_body_credit =
          [this](HttpRequest& request, BodyProgress progress) {
            return acquire_upload_credit(services_ ? &services_->get_gateway() : nullptr, request, progress);
          },
      .acquire_discard_credit = std::bind_front(&Node::acquire_discard_credit, this),
      .is_link_congested = [this] { return services_ && services_->get_link().is_congested(); },
      .get_drain_start_time =
          [this] { return services_ ? services_->get_gateway().get_health().get_demotion_start_time() : std::nullopt; },
      .is_short_of_cpu = [this] { return services_ && services_->get_gateway().is_short_of_cpu(); },
      .set_spare_descriptor_count = std::bind_front(&SpareDescriptors::set_count, options_.query.spare_descriptors)};
}

Task<bool> Node::acquire_discard_credit(size_t byte_count, bool has_started) {
  co_return !services_ || co_await services_->get_link().wait_for_discard_credit(byte_count, has_started);
}

Task<HttpResponse> Node::get_readiness() const {
  if (!directory_.get_map()) co_return make_error_response({ErrorCode::kNoQuorum, std::string(kMissingMapNotice)});
  if (!services_) co_return make_error_response({ErrorCode::kNoQuorum, "this node has not joined the cluster yet"});
  const Status status = services_->check_readiness();
  co_return status ? make_response("ready\n", "text/plain") : make_error_response(status.get_error());
}

Task<HttpResponse> Node::get_metrics() {
  const auto allocator_statistics = co_await run_work(loop_, WorkClass::kGatewayQuery, read_allocator_statistics);
  MetricSet metrics;
  add_process_metrics(metrics);
  if (allocator_statistics) add_metrics(metrics, *allocator_statistics);
  metrics.add_gauge("wintrail_ready", "1 if /ready answers 200", services_ && services_->check_readiness());
  add_metrics(metrics, loop_);
  add_metrics(metrics, server_->get_statistics());
  add_metrics(metrics, store_.get_statistics());
  certificates_.collect_metrics(metrics);
  dispatcher_.collect_metrics(metrics);
  if (services_) services_->collect_metrics(metrics);
  co_return make_response(metrics.format_text(), "text/plain; version=0.0.4; charset=utf-8");
}

void Node::run_until_shutdown() {
  for (const int signal_number : {SIGTERM, SIGINT}) {
    loop_.set_signal_handler(signal_number, [this] { exit_status_.set_value(Ok{}); });
  }
  loop_.set_signal_handler(SIGHUP, [this] {
    reload_token_file();
    certificates_.reload_files();
    if (services_) services_->get_rules().reload_files();
  });
  spdlog::info("wintrail {} {} {} in {}, listening on {}", WINTRAIL_VERSION, kStartNotice, options_.record.name,
               options_.data_directory, options_.listen_address);
  const Status status = loop_.run_task(manage_lifecycle());
  if (!status && services_) {
    // With the map that it started on, the next process would repeat this one's conflict.
    loop_.join_workers();
    std::ignore =
        capture_failure([this] { save_cluster_map(*file_system_, options_.data_directory, *directory_.get_map()); });
  }
  status.throw_if_error();
}

Task<Status> Node::serve_cluster() {
  directory_.start_polling();
  Result<NodeId> node = co_await join_cluster(loop_, directory_, options_.record, has_new_data_directory_);
  // A removed node runs under its last id until its replicas are gone, and only then reports the removal.
  Status removal = Ok{};
  if (!node && is_node_removed(*directory_.get_map(), options_.record.name)) {
    removal = node.get_error();
    const std::vector<NodeRecord>& records = directory_.get_map()->nodes;
    for (NodeId id; id.value < records.size(); id = id + 1) {
      if (records[id.value].name == options_.record.name) node = id;
    }
  }
  if (!node) co_return node.get_error();
  Status status =
      co_await check_not_superseded(loop_, directory_, cluster_store_, *node, *file_system_, options_.data_directory);
  if (!status) co_return status;
  status = capture_failure([&] {
    services_.emplace(options_, *node, loop_, *file_system_, cluster_store_, *store_client_, directory_);
    services_->set_token_problem(token_problem_);
    certificates_.add_peer_contexts(services_->list_tls_contexts());
    dispatcher_.add_service_routes(services_->make_routes(*store_client_),
                                   [this] { return check_format_version(*directory_.get_map()); });
  });
  if (!status) co_return status;
  spdlog::info("serving as node {} of cluster {:016x}", *node, options_.cluster_id);
  TaskScope tracking;
  tracking.spawn_task(track_machine_node_count());
  tracking.spawn_task(answer_name_challenges(directory_, cluster_store_, *node));
  tracking.spawn_task(report_exit(wait_for_displacement(directory_, *node, options_.record)));
  status =
      co_await maintain_membership(loop_, directory_, *node, options_.record, *file_system_, options_.data_directory);
  if (!status) co_return status;
  // A machine that was given up may hold the only copy of acknowledged lines; see BranchRecovery.
  spdlog::info("leaving the cluster once its replicas hold every line of this disk");
  while (services_->may_hold_replicas()) co_await sleep_for(loop_, 100ms);
  // The other messages invite the operator to erase this disk.
  if (status = check_empty_quarantine(*file_system_, options_.data_directory); !status) {
    co_return make_error(ErrorCode::kConflict, "{} {}, but {}", options_.record.name, kRemovalNotice,
                         status.get_error().message);
  }
  if (removal) spdlog::info("this node {}", kRemovalNotice);
  co_return removal;
}

Task<> Node::track_machine_node_count() {
  while (true) {
    loop_.set_machine_node_count(std::ranges::count_if(directory_.get_map()->nodes, [this](const NodeRecord& record) {
      return record.machine == options_.record.machine && record.state != NodeState::kRemoved;
    }));
    co_await directory_.get_change_signal().wait_for_notification(kNoDeadline);
  }
}

Task<> Node::report_exit(Task<Status> task) { exit_status_.set_value(co_await task); }

Task<Status> Node::manage_lifecycle() {
  TaskScope serving;
  serving.spawn_task(release_free_memory(loop_, directory_.get_tick_phase()));
  serving.spawn_task(report_exit(serve_cluster()));
  const Status status = *co_await exit_status_.wait_until(kNoDeadline);
  if (!status || !services_) co_return status;

  spdlog::info("shutting down");
  const TimePoint deadline = loop_.get_time() + options_.shutdown_delay + options_.shutdown_timeout;
  TaskGroup<Ok> draining(loop_);
  draining.spawn_task(drain_requests(deadline));
  if (!co_await draining.wait_for_result(deadline))
    spdlog::warn("--shutdown-timeout expired with requests in progress");
  co_return Ok{};
}

// The gateway keeps working throughout, with other nodes as its writers.
Task<Ok> Node::drain_requests(TimePoint deadline) {
  const TimePoint close_time = loop_.get_time() + options_.shutdown_delay;
  co_await services_->drain_inserts();
  co_await sleep_until(loop_, close_time);
  services_->get_tail_records().begin_shutdown();
  co_await server_->stop_gracefully(deadline);
  co_await services_->get_tail_records().wait_until_written();
  co_return Ok{};
}

}  // namespace wintrail
