// What a gateway asks of a shard's replica. A replica parses the query text itself, so no syntax tree is encoded.
#pragma once

#include <algorithm>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "coordination/cluster_map.h"
#include "query/logql/ast.h"
#include "replica/read/snapshot.h"
#include "rpc/network.h"

namespace wintrail {

inline logql::LabelRules select_label_rules(const ClusterMap& map) {
  return map.has_newest_format() ? logql::LabelRules::kCurrent : logql::LabelRules::kPrevious;
}

// Inclusive at both ends.
struct TimeRange {
  int64_t min_ns = std::numeric_limits<int64_t>::min();
  int64_t max_ns = std::numeric_limits<int64_t>::max();

  bool overlaps(int64_t other_min_ns, int64_t other_max_ns) const {
    return min_ns <= max_ns && other_min_ns <= max_ns && other_max_ns >= min_ns;
  }
  bool contains(int64_t other_min_ns, int64_t other_max_ns) const {
    return other_min_ns >= min_ns && other_max_ns <= max_ns;
  }
};

// The total order of a query's lines. No merge or failover changes a line's key.
struct LineKey {
  // For the key of a scan with returns_discarded_rows: its tie_history locates it.
  static constexpr uint64_t kUnknownOrdinal = UINT64_MAX;

  int64_t timestamp_ns = 0;
  ShardId shard;
  BlockNumber block;
  std::string service;
  // Counts from 1, in the direction of the scan, the matching lines that are equal in the four fields above.
  uint64_t ordinal = 0;
  // Likewise, but counts all rows, so that a scan can start after the line without finding those before it. May be 0.
  uint64_t row_number = 0;
  // Set unless the line is known to be the last of those: the position of its snapshot's latest mask. A later deletion
  // among them would change what the two numbers mean.
  std::optional<Position> mask_position;
  // Set with mask_position: a hash of the stored row.
  uint64_t row_hash = 0;
  // Like row_number, but also counts the rows that deletions have removed, so it never changes. Unless the part lacks
  // that record, it is set wherever a TieHistory may be incomplete, and is otherwise 0.
  uint64_t original_row_number = 0;
};

// The contents of the lines that have been delivered among those that equal a key but for its ordinal. They locate the
// key after a deletion has changed the ordinals. See tie_history.h.
struct TieHistory {
  // Distinct, and the most recently delivered one last.
  std::vector<uint64_t> row_hashes;
  // How many delivered lines had each hash; 0 if that is unknown.
  std::vector<uint64_t> line_counts;
  // row_hashes has the hash of every delivered line.
  bool is_complete = false;
};

enum class LineFormat : uint8_t {
  kNative,                // text: the line as a JSON object.
  kNativeWithProvenance,  // Also _shard and _block.
  kLoki,                  // text: ["<ns>","<message>"]. stream: a JSON object of all labels.
  kLokiCategorized,       // Only service and level are in the stream, and the others in a third element.
};

struct ResultLine {
  LineKey key;
  SharedBytes text;
  SharedBytes stream;
};

struct LogScan {
  std::string query;
  TimeRange time_range;
  bool is_forward = false;
  uint32_t limit = 0;
  std::optional<LineKey> after;
  BlockRange blocks{BlockNumber(1), BlockNumber(UINT64_MAX)};
  LineFormat format = LineFormat::kNative;
  // Once a shard knows this many of its first lines, it reads no further granules to reach `limit`.
  uint32_t sufficient_line_count = UINT32_MAX;
  // Unless it is 0, only the leading lines whose text and stream fit this are returned, and they may hold unescaped
  // control characters.
  uint64_t max_bytes = 0;
  // The first line is returned even if it exceeds max_bytes.
  bool needs_first_line = false;
  logql::Dialect dialect = logql::Dialect::kNative;
  // `after` is from an earlier round of this request, not from the client's cursor.
  bool is_continuation = false;
  uint8_t reserved_rules = 0;  // Always 0.
  TieHistory tie_history;      // Of `after`.
  // A line that exceeds a limit gets __error__ instead of failing the scan, because a tail could never pass it.
  bool keeps_oversized_lines = false;
  // The limit and the keys count every row of the selected services, and one that the query discards is returned
  // without a text. So the limit bounds the work.
  bool returns_discarded_rows = false;
  // Unless it is 0, a line whose text would exceed this is returned without a text.
  uint64_t max_text_bytes = 0;
};

struct LogScanResult {
  std::vector<ResultLine> lines;  // In the direction of the scan.
  bool may_have_more = false;
  // Of the first line that exceeded max_bytes.
  std::optional<LineKey> next_key;
};

// The labels that tell series apart.
struct LabelSelection {
  enum class Mode : uint8_t {
    kNamed,       // Exactly `names`.
    kStream,      // The stream labels, the service, the level, the labels that stages add, and `names`.
    kAllExcept,   // Everything but `names`.
    kLabelNames,  // Instead of counting lines, lists label names as series keys.
  };

  Mode mode = Mode::kNamed;
  std::vector<std::string> names;  // Sorted and distinct.
  // kStream and kAllExcept call the service `service_name`.
  bool uses_service_alias = false;
  // kStream also takes the fields of rows with stream labels, which are Loki's structured metadata.
  bool includes_metadata = false;
  // For kAllExcept: the gateway will exclude these. A label that only their aliases name gets kAliasMark.
  std::vector<std::string> later_excluded_names;
  std::vector<std::string> non_ascii_names;  // See logql::LogQuery.
};

// What a bucket keeps of its lines. All but kCount are for the samples of a query with an unwrap stage.
enum class Accumulation : uint8_t {
  kCount,
  kSum,
  kMin,
  kMax,
  kVariance,
  kDistribution,  // The count of each distinct value.
  kFirst,
  kLast,
  kSequence,  // Every value with its timestamp.
};

inline bool needs_timestamps(Accumulation accumulation) { return accumulation >= Accumulation::kFirst; }

// Window i covers the `range` from time_range.min_ns + i * step. The last window ends with time_range.
struct CountScan {
  std::string query;
  TimeRange time_range;
  Duration step{1};
  Duration range{1};
  LabelSelection labels;
  bool counts_bytes = false;
  // If not 0, the scan stops early, with incomplete counts, once it has this many series.
  uint64_t sufficient_series_count = 0;
  logql::Dialect dialect = logql::Dialect::kNative;
  Accumulation accumulation = Accumulation::kCount;
  // A line with __error__ gets an error key (see series_key.h), which fails the query if a window holds it.
  bool fails_on_error = false;
  bool reserved_accepts_bucket_logs = true;  // Release 0.3.0 requires it.
  // Exempts the errors of parsers from fails_on_error.
  bool counts_parser_errors = false;
  uint8_t reserved_rules = 0;  // Always 0.
};

struct BucketCount {
  uint64_t bucket = 0;  // See WindowBuckets.
  uint64_t count = 0;
};

struct CountScanResult {
  SharedBytes reserved_counts;
  bool is_truncated = false;
  SharedBytes counts;  // See encoded_counts.h.
};

// Of the requesting tenant's rows only.
struct ScanStatistics {
  uint64_t scanned_line_count = 0;
  uint64_t scanned_byte_count = 0;
  uint64_t matched_line_count = 0;

  ScanStatistics& operator+=(const ScanStatistics& other) {
    scanned_line_count += other.scanned_line_count;
    scanned_byte_count += other.scanned_byte_count;
    matched_line_count += other.matched_line_count;
    return *this;
  }
};

// No row in the blocks up to `last_block` has a later timestamp.
struct TimestampBound {
  BlockNumber last_block;
  int64_t max_timestamp_ns = 0;
};

struct ShardQueryReply {
  Position position;
  BlockNumber last_block;
  // From the request's arrival to the reply. The rest of the call's time is the network's.
  Duration service_time{};
  // One encoded LogScanResult or CountScanResult for each scan, so that worker threads encode and decode them.
  std::vector<SharedBytes> results;
  ScanStatistics statistics;
  std::vector<std::string> reserved_services;  // Only release 0.3.0 uses it.
  std::optional<ChainHash> unconfirmed_hash;   // See Snapshot.
  RoutingVersion fence_version;                // See Snapshot.
  std::vector<FenceHorizon> fence_horizons;
  std::optional<int64_t> reserved_alias_horizon_ns;
  // For a log scan, whose later rounds may read newer snapshots. See removed_lines.h.
  BlockNumber first_block;
  std::vector<TimestampBound> timestamp_bounds;  // Ascending.
  Position tenant_mask_position;
  bool reserved_has_requested_rules = true;          // Release 0.3.0 requires it.
  std::optional<WriterSession> unconfirmed_session;  // See Snapshot.
  uint32_t fence_restore_count = 0;                  // See Snapshot.
  std::optional<int64_t> reserved_timestamp_ns;      // Only release 0.3.0 uses it.
  GiveUpId lineage_id;                               // See Snapshot.
};

// All scans of one request read one snapshot. A request without a scan only reports the position.
struct ShardQueryRequest {
  static constexpr MessageType kType = MessageType::kShardQuery;
  using Reply = ShardQueryReply;

  ShardId shard;
  uint64_t request_id = 0;
  ReadRequirement requirement;
  Duration timeout{};
  std::optional<LogScan> log_scan;
  std::vector<CountScan> count_scans;
  // Under overload, a replica serves low ranks first. See QueryQueue.
  uint64_t rank = 0;
  // No scan sees a row of another tenant.
  std::string tenant;
  bool reserved_has_rules = true;  // Release 0.3.0 requires it.
  // Unless it is 0, the replica keeps its snapshot, and uses it for later requests with this id.
  uint64_t lease_id = 0;
  logql::LabelRules label_rules = logql::LabelRules::kPrevious;
};

// What determines the lines that a tenant sees in a shard's blocks up to a position.
struct SnapshotState {
  Position position;
  BlockNumber first_block;
  Position tenant_mask_position;
};

// Makes a node keep its snapshots for a ShardQueryRequest::lease_id, or keep them for longer.
struct SnapshotLeaseRequest {
  static constexpr MessageType kType = MessageType::kSnapshotLease;
  static constexpr Duration kDuration = 30s;
  using Reply = bool;  // True if a snapshot lacks lines of its expected state.

  uint64_t lease_id = 0;
  std::string tenant;
  std::map<ShardId, SnapshotState> expected_states;  // Empty to end the lease.
};

struct RequestProgress {
  // The request has its snapshot.
  bool is_scanning = false;
  uint64_t finished_slice_count = 0;
  // Since it arrived, the node's queries have had only a small part of a core.
  bool is_starved = false;
};

struct ShardProgressReply {
  bool reserved_is_scanning = false;
  uint64_t reserved_finished_slice_count = 0;
  // Of request_id, and then of other_request_ids.
  std::vector<RequestProgress> requests;
};

// Tells an expensive request from a replica that is frozen, behind or stuck.
struct ShardProgressRequest {
  static constexpr MessageType kType = MessageType::kShardProgress;
  using Reply = ShardProgressReply;

  uint64_t request_id = 0;
  std::vector<uint64_t> other_request_ids;
};

// Answers once the replica has passed `position`, or fails at the timeout.
struct ShardTailRequest {
  static constexpr MessageType kType = MessageType::kShardTail;
  using Reply = Position;

  ShardId shard;
  Position position;
  Duration timeout{};
};

}  // namespace wintrail
