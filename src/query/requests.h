// What endpoints ask of the engine, and what it answers.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "query/messages.h"
#include "query/query_memory.h"

namespace wintrail {

inline constexpr uint32_t kMaxLineLimit = 100'000;
inline constexpr uint64_t kMaxPointCount = 11'001;

struct ReadOptions {
  Positions min_positions;
  // Reads only this shard.
  std::optional<ShardId> shard;
  // Asks only this node's replica.
  bool is_local = false;
  bool allows_stale = false;
  bool allows_partial = false;
  std::string tenant;  // Empty for the default tenant.
  uint64_t client_host_hash = 0;
  // What earlier queries of the same request have used of the time limit.
  Duration elapsed_time{};
  // The caller aggregates the series, so only memory limits their number.
  bool is_intermediate = false;
  // Those of a cursor, whose ordinal counts their matches. By default, the format version decides.
  std::optional<logql::LabelRules> label_rules;
};

// What an answer reflects, and what it cost.
struct Coverage {
  Positions positions;
  std::vector<ShardId> missing_shards;  // Only with allows_partial.
  ScanStatistics statistics;
  Duration elapsed_time{};
};

// A result counts against the node's query memory for as long as its copy of this exists.
using ResultMemory = std::shared_ptr<QueryMemory>;

inline uint64_t get_line_bytes(const ResultLine& line) { return sizeof line + line.text.size() + line.stream.size(); }

struct LogResult {
  std::vector<ResultLine> lines;
  bool has_more = false;
  Coverage coverage;
  ResultMemory memory;
};

// Evaluates `query` at start_ns, start_ns + step, and so on, up to and including end_ns.
struct MetricRequest {
  std::string query;
  int64_t start_ns = 0;
  int64_t end_ns = 0;
  Duration step = 1s;
  bool uses_service_alias = false;
  logql::Dialect dialect = logql::Dialect::kNative;
  // Loki's structured metadata does not tell series apart.
  bool ignores_metadata = false;
  // The windows of a single point reach this far past it, for senders whose clocks are ahead. Those of rates do not,
  // since they are divided by their length, and neither do those with an offset.
  Duration lookahead{};
  uint64_t max_point_count = kMaxPointCount;
};

struct Sample {
  uint32_t point_index = 0;
  double value = 0;
};

struct Series {
  std::string key;              // See series_key.h.
  std::vector<Sample> samples;  // Sorted, and never empty.
};

struct MetricResult {
  std::vector<Series> series;
  bool is_scalar = false;
  Coverage coverage;
  ResultMemory memory;
};

struct LabelCount {
  std::string key;  // A series key, or a label name for kLabelNames.
  uint64_t line_count = 0;
};

// Counts the lines of `query` in `time_range` by label set.
struct LabelCountRequest {
  std::string query;
  TimeRange time_range;
  LabelSelection labels;
  // If not 0, a shard stops reading once it has found this many label sets.
  uint64_t sufficient_series_count = 0;
  logql::Dialect dialect = logql::Dialect::kNative;
};

struct LabelCountResult {
  std::vector<LabelCount> counts;  // Sorted by key.
  bool is_truncated = false;
  std::optional<bool> are_counts_complete;  // Set for a label's values, where a limit also sets is_truncated.
  Coverage coverage;
  ResultMemory memory;
};

// Where a tail stands. It names blocks, which mean the same on every replica and after any merge.
struct TailCursor {
  struct Shard {
    ShardId shard;
    Position position;
    // The lines of earlier blocks have been delivered.
    BlockNumber first_block;
    // The last block at `position`.
    BlockNumber last_block;
    // See Snapshot.
    std::optional<ChainHash> unconfirmed_hash;
    std::optional<WriterSession> unconfirmed_session;
  };

  std::vector<Shard> shards;
  // If set, the lines up to each shard's last_block have been delivered up to this key, and later blocks must wait.
  std::optional<LineKey> after;
  // Unless it is 0, a backlog has exceeded a query limit, and a scan takes only this many blocks of each shard.
  uint64_t max_block_count = 0;
  TieHistory tie_history;  // Of `after`.

  // A range of blocks whose lines have been delivered up to a key, and whose remainder is read in smaller ranges.
  struct Backlog {
    LineKey after;
    TieHistory tie_history;
    std::map<ShardId, BlockNumber> last_blocks;
  };
  // Each lies within the previous one.
  std::vector<Backlog> backlogs;
  // Unless it is 0, one block has exceeded a query limit, and a scan takes only this many rows. `after` is then a key
  // of LogScan::returns_discarded_rows.
  uint32_t max_row_count = 0;
  // Such scans have passed this many of the delivered lines that tie with the last backlog's key. Without `after`,
  // any count but 0 makes the replica find that key by its tie_history.
  uint64_t passed_tie_count = 0;
  std::vector<uint64_t> passed_line_counts;  // The same for each hash of that backlog's tie_history.
  // Those of the last scan, whose matches the ordinals of `after` and `backlogs` count.
  logql::LabelRules label_rules = logql::LabelRules::kPrevious;
};

struct TailRequest {
  std::string query;
  LineFormat format = LineFormat::kNative;
  logql::Dialect dialect = logql::Dialect::kNative;
  // Without a cursor, the answer is the newest `history_limit` lines since `history_start_ns`, at once.
  std::optional<TailCursor> cursor;
  uint32_t history_limit = 0;
  int64_t history_start_ns = 0;
  // The client reconnects with its last line's timestamp as `history_start_ns`. If a line has that timestamp, the
  // answer is instead a cursor for all lines from that timestamp on.
  bool resumes_by_timestamp = false;
  // With a cursor, the answer is up to `limit` new lines, or none after `wait`.
  uint32_t limit = 1000;
  Duration wait = 10s;
  std::string tenant;
};

struct TailResult {
  std::vector<ResultLine> lines;  // Oldest first.
  TailCursor cursor;
  ResultMemory memory;
  // For Loki's tail: the newest line that the history's limit leaves out.
  std::optional<ResultLine> last_omitted_line;
};

}  // namespace wintrail
