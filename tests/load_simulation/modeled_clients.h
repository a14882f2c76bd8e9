// Open-loop HTTP clients of a ModeledCluster. A client that gets no answer in time closes its connection, and pays for
// a new one at a random gateway, as it does when its gateway closes one. After a refusal it waits a second. It works on
// three requests at a time, and latency counts from the time a request was due.
#pragma once

#include "load_simulation/modeled_cluster.h"

namespace wintrail {

struct RequestRecord {
  TimePoint due_time;
  TimePoint success_time = kNoDeadline;
  uint32_t failed_attempt_count = 0;
};

struct ClientGroupOptions {
  uint32_t client_count = 0;  // Each makes one request a second.
  // 0 makes the clients ask for the newest lines of a service instead of inserting.
  uint64_t batch_bytes = 0;
  // Empty for batches that mix many services.
  std::string service;
  std::string tenant;
  uint64_t query_host_hash = 0;  // See HttpRequest::client_host_hash.
  bool keeps_connections = true;
  // The limits on acknowledgements apply to these clients.
  bool is_ordinary = false;
};

// Destruction stops the clients.
class ClientGroup {
 public:
  ClientGroup(ModeledCluster& cluster, ClientGroupOptions options);

  const std::deque<RequestRecord>& get_records() const { return records_; }
  // By error message, without its numbers.
  const std::map<std::string, uint64_t>& get_failure_counts() const { return failure_counts_; }
  const ClientGroupOptions& get_options() const { return options_; }
  // Only ordinary clients finish their requests in progress.
  void stop_clients();

 private:
  struct Connection {
    TimePoint start_time;
    std::shared_ptr<uint64_t> tag = std::make_shared<uint64_t>();  // See HttpRequest::connection_tag.
    // The gateway reads the next request once it has discarded the last refused body.
    std::optional<Future<Ok>> discarded;
  };
  struct Client {
    Semaphore request_permits;
    size_t gateway_index = 0;
    std::vector<Connection> idle_connections;
  };

  std::string draw_service();
  std::string make_body();
  Task<> run_client(Client& client);
  Task<> retry_request(Client& client);
  void move_client(Client& client);
  void record_failure(std::string message);
  Task<Status> send_request(Client& client, uint64_t request_id);

  ModeledCluster& cluster_;
  SimulatedRuntime& clock_;
  ClientGroupOptions options_;
  SeededRandom random_;
  ModeledMachine machine_;  // Its link has no limit.
  std::vector<std::string> bodies_;
  std::deque<Client> clients_;
  std::deque<RequestRecord> records_;
  std::map<std::string, uint64_t> failure_counts_;
  TaskScope discards_;
  TaskScope requests_;
  TaskScope tasks_;
};

}  // namespace wintrail
