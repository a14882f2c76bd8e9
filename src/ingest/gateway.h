// The one ingest path: admits a request, decodes it into one piece per shard group, and sends each piece to a writer.
// For the event loop thread.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "flow_control/node_environment.h"
#include "flow_control/request_outcomes.h"
#include "http/http.h"
#include "ingest/decode_queue.h"
#include "ingest/gateway_health.h"
#include "shard_state/seal_policy.h"

namespace wintrail {

struct IngestOptions {
  // The largest body, after decompression.
  uint64_t max_request_bytes = uint64_t{64} << 20;
  // The memory that requests may hold between arrival and acknowledgement: half for bodies that wait to be decoded,
  // and half for encoded pieces.
  uint64_t buffer_bytes = uint64_t{1} << 30;
  Duration request_timeout = 5s;
  // Must equal ReplicaOptions::part_interval: it tells how long a healthy writer may take.
  Duration part_interval = kDefaultPartInterval;
  // Must equal ReplicaOptions::deduplication_time.
  Duration deduplication_time = 1h;
  // Reported to Elasticsearch clients. Filebeat refuses a server that is older than itself.
  std::string elasticsearch_version = "8.19.0";
  // The load simulation wraps this, to charge its CPU time.
  BatchDecoder decode = decode_batch;
};

// Counters since the start, except where noted.
struct IngestStatistics {
  struct FormatCounters {
    uint64_t request_count = 0;  // Acknowledged requests; the other counters cover the same requests.
    uint64_t line_count = 0;
    uint64_t byte_count = 0;  // After decompression.
  };

  std::array<FormatCounters, kBodyFormatNames.size()> formats;  // Indexed by BodyFormat.
  std::map<ErrorCode, uint64_t> failed_request_counts;
  std::map<std::string, uint64_t> quota_refusal_counts;  // By tenant.
  uint64_t deduplicated_line_count = 0;
  uint64_t warning_count = 0;
  uint64_t piece_count = 0;
  uint64_t resent_piece_count = 0;     // Attempts after a piece's first.
  uint64_t rerouted_batch_count = 0;   // Split again, because the routing changed during the request.
  uint64_t key_lookup_count = 0;       // For pieces that an earlier routing may have stored.
  uint64_t message_count = 0;          // To writers.
  uint64_t offer_count = 0;            // Those of the messages that had no credit for their rows.
  uint64_t delayed_request_count = 0;  // Requests that waited for credit.
  uint64_t active_request_count = 0;   // A gauge.
  uint64_t buffered_bytes = 0;         // A gauge.
  uint64_t backlog_bytes = 0;          // A gauge: admitted bodies whose rows the writers have not taken yet.
};

class IngestGateway {
 public:
  // environment.directory must have a map.
  explicit IngestGateway(NodeEnvironment environment, IngestOptions options = {});
  ~IngestGateway();

  // Returns when the next step of an upload may be read, or refuses it before the first. `request` needs neither its
  // body nor its compression yet, and its credit_wait_time grows by the wait.
  Task<Status> wait_for_upload_credit(InsertRequest& request, BodyProgress progress);
  // Yields once every line is durable. On an error, Error::is_outcome_unknown is false only if no line of this request
  // was or ever will be stored.
  Task<Result<InsertResult>> insert_batch(InsertRequest request);

  const IngestOptions& get_options() const { return options_; }
  // True while requests of some size wait for admission, whatever their flow.
  bool is_short_of_cpu();
  const GatewayHealth& get_health() const { return health_; }
  const RequestOutcomes& get_outcomes() const;
  IngestStatistics get_statistics() const;

 private:
  class Pipeline;

  IngestOptions options_;
  GatewayHealth health_;
  std::unique_ptr<Pipeline> pipeline_;
};

}  // namespace wintrail
