// Receives the rows of one batch from any decoder, and sorts them into one piece per shard group.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "common/result.h"
#include "coordination/routing.h"
#include "ingest/insert_request.h"
#include "ingest/retry_evidence.h"
#include "part/row_batch.h"
#include "part/service_key.h"

namespace wintrail {

inline constexpr std::string_view kUnknownService = "unknown_service";

// The service of one row in this many encoded bytes is sampled.
inline constexpr int64_t kTrafficSampleBytes = 32 << 10;

inline bool is_valid_service(std::string_view name) { return !name.empty() && name.size() <= kMaxServiceBytes; }

// Whether queries see a field or stream label with this `name` as `service` or `service_name`.
[[gnu::always_inline]] inline bool is_service_label(std::string_view name) {
  constexpr std::string_view kPrefix = "service";
  return name.starts_with(kPrefix) && (name.size() == kPrefix.size() || name.substr(kPrefix.size() + 1) == "name");
}

struct DecodedPiece {
  uint32_t group = 0;
  RowSelection rows;
  uint64_t row_count = 0;          // Without alias rows.
  uint64_t service_hash = 0;       // Of the service with most of the piece's bytes, if there is one.
  bool is_single_service = false;  // That service has nearly all of them.
  // Each line counts an equal share of the request's bytes, and the request's first lines count one more byte each, for
  // the remainder. This many of them are the piece's first lines. So the shares sum exactly, however lines are routed.
  uint64_t remainder_row_count = 0;
};

// The builder's buffers are reused from batch to batch. After a Failure, discard the sink.
class RowSink {
 public:
  void start_batch(const ShardRouter& router, const InsertRequest& request, int64_t arrival_time_ns,
                   uint64_t max_encoded_bytes);
  void reserve_bytes(size_t byte_count) { builder_.reserve_bytes(byte_count); }
  int64_t get_arrival_time_ns() const { return arrival_time_ns_; }

  // Sets row.timestamp_ns to `own_timestamp_ns`, or else to the arrival time plus a nanosecond for each earlier row
  // without one, because Loki's clients page by time alone. Replaces row.service, which must be valid, with its key.
  // Throws Failure(kTooLarge).
  void add_row(Row& row, std::optional<int64_t> own_timestamp_ns);
  // Sets the service and the first fields of the rows of add_stream_row, which both must outlive.
  void start_stream(std::string_view service, std::span<const Field> fields);
  // Like add_row, but sets row.service, and row.fields follow those of the stream.
  void add_stream_row(Row& row, std::optional<int64_t> own_timestamp_ns);
  // Like add_row, for a row with its own timestamp and no service label. `path_bytes` is the total size of its fields'
  // paths.
  void add_encoded_row(EncodedRow& row, uint64_t path_bytes);
  // Call this for each row whose sender has declared its id unique.
  void count_identified_row() { ++identified_row_count_; }
  // `make_message` is called only for the warnings that are reported.
  template <class MessageMaker>
  void add_warning(uint64_t line_number, MessageMaker make_message) {
    if (++report_.warning_count > DecodeReport::kMaxWarningCount) return;
    report_.warnings.push_back({line_number, make_message()});
  }
  // Throws Failure(kTooLarge) if `byte_count` bytes of decoded text exceed the limit of the rows.
  void check_expansion(uint64_t byte_count) const;
  DecodeReport& get_report() { return report_; }
  uint64_t get_encoded_bytes() const { return encoded_bytes_; }

  std::vector<uint64_t> take_sampled_service_hashes() { return std::exchange(sampled_service_hashes_, {}); }
  std::vector<DecodedPiece> finish_pieces(uint64_t body_bytes = 0);
  // True if nobody would send the same rows twice on purpose. `pieces` is the result of finish_pieces.
  bool has_retry_evidence(const std::vector<DecodedPiece>& pieces);
  bool is_every_row_dated() const { return evidence_.is_every_row_dated(); }

 private:
  struct Group {
    uint32_t row_count = 0;  // Without alias rows.
    uint32_t remainder_row_count = 0;
    bool has_alias_rows = false;
    uint64_t byte_count = 0;
    // A Boyer-Moore majority vote, weighted by bytes.
    uint64_t leading_service_hash = 0;
    uint64_t lead_bytes = 0;
  };

  struct Stream {
    std::string_view service;
    std::span<const Field> fields;
    // The rest is set by the first row.
    bool has_rows = false;
    uint64_t service_hash = 0;
    uint64_t path_bytes = 0;
  };

  int64_t select_timestamp(std::optional<int64_t> own_timestamp_ns, std::string_view message);
  // Adds the alias rows that `fields` need, and returns the total size of their paths.
  uint64_t inspect_fields(std::span<const Field> fields, std::string_view service);
  // add_to_builder(builder) adds a row whose service key has this hash.
  template <class RowAdder>
  void route_row(uint64_t service_hash, RowAdder add_to_builder);
  // The result is padded, and valid until the next call.
  std::string_view write_service_key(std::string_view service);
  // Lets a query for the service `label_value` find the rows that are stored under `service`. See service_alias.h.
  void add_alias_rows(std::string_view label_value, std::string_view service);

  std::optional<ShardRouter> router_;
  RowBatchBuilder builder_;
  std::vector<uint32_t> row_groups_;  // For each row of builder_.
  std::vector<uint32_t> alias_row_indexes_;
  std::vector<Group> groups_;
  std::string tenant_;
  // Starts with the tenant's prefix.
  std::string service_key_;
  size_t tenant_prefix_size_ = 0;
  absl::flat_hash_set<std::string> alias_keys_;
  // The arguments of the last add_alias_rows call, which the rows of a stream repeat.
  std::string last_alias_label_value_;
  std::string last_alias_service_;
  Stream stream_;
  SharedFields stream_fields_;
  int64_t arrival_time_ns_ = 0;
  int64_t next_assigned_time_ns_ = 0;
  uint64_t max_encoded_bytes_ = 0;
  uint64_t encoded_bytes_ = 0;
  uint64_t path_bytes_ = 0;
  int64_t bytes_until_sample_ = 0;
  std::vector<uint64_t> sampled_service_hashes_;
  DecodeReport report_;
  RetryEvidence evidence_;
  uint64_t identified_row_count_ = 0;
};

}  // namespace wintrail
