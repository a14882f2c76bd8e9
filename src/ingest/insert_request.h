// One insert, whatever its protocol, and its result.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/time.h"

namespace wintrail {

enum class BodyFormat : uint8_t {
  kLines,  // NDJSON, in which a line that is not a JSON object is a message, with a warning.
  kText,   // The same without that warning.
  kOtlpProtobuf,
  kOtlpJson,
  kLokiProtobuf,  // Inside a raw snappy block.
  kLokiJson,
  kElasticsearchBulk,
  // A row batch of a quarantined file. The idempotency key alone identifies it, because a retry omits the stored rows.
  kRecoveredRows,
};

// Indexed by BodyFormat.
inline constexpr std::array<std::string_view, 8> kBodyFormatNames = {
    "ndjson",        "text",      "otlp_protobuf",      "otlp_json",
    "loki_protobuf", "loki_json", "elasticsearch_bulk", "recovered_rows"};

// kSnappy is a raw block or a framed stream, and kLz4 a sequence of frames.
enum class Compression : uint8_t { kNone, kGzip, kDeflate, kZstd, kSnappy, kLz4 };

// An empty string selects the default.
struct DecodeParameters {
  // The service of lines that name none.
  std::string default_service;
  // Field names that replace the usual aliases. A dot also matches nesting.
  std::string timestamp_field;
  std::string service_field;
  std::string level_field;
  std::string message_field;
  // The index in the path of an Elasticsearch request.
  std::string default_index;
};

// The whole seconds since the start of the first attempt that may have stored lines. See docs/ingest.md.
inline constexpr std::string_view kRetryAgeHeader = "Wintrail-Retry-Age";

struct InsertRequest {
  BodyFormat format = BodyFormat::kLines;
  Compression compression = Compression::kNone;
  std::string body;
  DecodeParameters parameters;
  // False if the client has split any array, and has checked the format of its input. A body that starts like an array
  // or a binary format is then a part of some text.
  bool may_be_array = true;
  // With kLines: each line is a record, as with kText, and the body has the key that it has with kText.
  bool is_framed_by_lines = false;
  std::optional<std::string> idempotency_key;
  Duration retry_age{};  // See kRetryAgeHeader.
  // When retry_age was true; see HttpRequest. By default, when the gateway gets the request.
  TimePoint arrival_time = kNoDeadline;
  Duration upload_time{};  // See HttpRequest.
  std::string tenant;      // Empty for the default tenant.
  // The gateway sets it to ClusterMap::format_version. The key and the routing of lines must not depend on it.
  uint32_t format_version = 2;
  bool names_containers_by_pod_label = false;  // The gateway copies it from ClusterMap.
  // With kElasticsearchBulk: the body is one document with this id, which may be empty, and has no action line.
  std::optional<std::string> document_id;
  // That document's action is `create`, not `index`.
  bool creates_document = false;
  // The client appears to send its next request only after this one is answered.
  bool is_sender_waiting = false;
  // The hash of a service in this sender's previous batch, or 0. It selects the flow of a request that is not decoded
  // yet, and the gateway updates it. May be null.
  std::shared_ptr<uint64_t> sender_service_hash;
  TimePoint connection_start_time = kNoDeadline;
  // How long the upload has waited for credit.
  Duration credit_wait_time{};
  // See UntimedOptions::upload_id.
  uint64_t upload_id = 0;
  uint64_t quarantine_run_id = 0;  // With kRecoveredRows; see ShardBatch.
};

struct LineWarning {
  uint64_t line_number = 0;  // Starts at 1. Counts records in protocols that have no lines.
  std::string message;
};

// The result of one action of an Elasticsearch bulk request.
enum class BulkItem : uint8_t { kIndexed, kCreated, kUpdateRejected, kDeleteRejected };

inline bool is_rejected(BulkItem item) {
  return item == BulkItem::kUpdateRejected || item == BulkItem::kDeleteRejected;
}

// Consecutive items of a bulk request that name the same index.
struct BulkIndexRun {
  std::string index;
  uint64_t item_count = 0;
};

// What the decoder has to tell the client.
struct DecodeReport {
  static constexpr size_t kMaxWarningCount = 100;

  uint64_t line_count = 0;
  uint64_t warning_count = 0;
  std::vector<LineWarning> warnings;  // The first kMaxWarningCount.
  std::vector<BulkItem> bulk_items;
  std::vector<BulkIndexRun> bulk_indexes;
};

struct InsertResult {
  DecodeReport report;
  uint64_t deduplicated_line_count = 0;
  Positions positions;
  // Charges a large report to the gateway's memory for as long as a response needs it. May be null.
  std::shared_ptr<void> report_reservation;
};

}  // namespace wintrail
