// Whole-part operations, which are all that replication needs to know about the format. They block, and throw Failure:
// kCorrupt for bytes that fail a checksum or do not parse.
//
// A part file does not contain its id or its block numbers. Blocks inside it are numbered from 0.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "common/bytes.h"
#include "common/ids.h"
#include "part/part_input.h"
#include "part/row_mask.h"

namespace wintrail {

// The format of inserted parts, and the greatest that release 0.3.0 reads.
inline constexpr uint32_t kPartFormatVersion = 2;
// It adds rollups, and is the greatest that release 0.4.0 reads. Only merges write it and later ones.
inline constexpr uint32_t kRollupFormatVersion = 3;
// It has longer id hashes and larger id segments.
inline constexpr uint32_t kLongIdHashFormatVersion = 4;
// The greatest that this program reads.
inline constexpr uint32_t kMaxPartFormatVersion = kLongIdHashFormatVersion;

// Rows whose timestamps lie far from those of most rows are stored apart, so that a late batch or a wrong clock widens
// no other time range. Each such set of rows, and the ordinary rows, is a segment. Their ranges may overlap.
struct TimeSegment {
  int64_t min_timestamp_ns = 0;
  int64_t max_timestamp_ns = 0;
  uint64_t row_count = 0;

  bool operator==(const TimeSegment&) const = default;
};

struct PartSummary {
  uint64_t checksum = 0;  // compute_checksum of the whole file.
  uint64_t byte_count = 0;
  uint64_t row_count = 0;
  int64_t min_timestamp_ns = 0;
  int64_t max_timestamp_ns = 0;
  uint64_t salt = 0;  // Of the checksums of its sections; see PartInput.
  uint32_t format_version = 1;
  std::vector<TimeSegment> segments;  // Empty if there is only one; see list_time_segments.

  // An earlier release drops the remaining fields, so they do not affect equality.
  // False only if no row has_id_after_escape.
  bool may_have_id_after_escape = true;
  std::map<uint32_t, int64_t> reserved_alias_times;  // Only release 0.3.0 uses it.
  // Included in `row_count`. No deletion masks an alias row.
  uint64_t alias_row_count = 0;

  uint64_t get_line_count() const { return row_count - alias_row_count; }
  bool operator==(const PartSummary& other) const {
    const auto tie_fields = [](const PartSummary& part) {
      return std::tie(part.checksum, part.byte_count, part.row_count, part.min_timestamp_ns, part.max_timestamp_ns,
                      part.salt, part.format_version, part.segments);
    };
    return tie_fields(*this) == tie_fields(other);
  }
};

inline std::vector<TimeSegment> list_time_segments(const PartSummary& part) {
  if (!part.segments.empty()) return part.segments;
  return {{part.min_timestamp_ns, part.max_timestamp_ns, part.row_count}};
}

// The rows of one batch that belong to one shard, encoded by RowBatchBuilder.
struct KeyedRows {
  BatchKey key;
  SharedBytes rows;
  std::optional<int64_t> reserved_timestamp_ns;  // Only release 0.3.0 uses it.
  // Further keys of the block, which stand for no rows. See make_omission_key.
  std::vector<BatchKey> omission_keys;
};

struct BuiltPart {
  PartSummary summary;
  SharedBytes bytes;
};

// The pieces of one block. Each is a run of rows in one of `batches`, whose other rows are left out.
struct BlockRows {
  static constexpr uint32_t kAllRows = UINT32_MAX;

  struct Piece {
    uint32_t batch_index = 0;
    uint32_t first_row = 0;
    uint32_t row_count = kAllRows;
    uint32_t key_count = 1;
  };

  // The piece is in the last of `batches`, and follows that batch's earlier pieces.
  void add_piece(const BatchKey& key, std::span<const BatchKey> omission_keys, uint32_t first_row = 0,
                 uint32_t row_count = kAllRows) {
    pieces.push_back({static_cast<uint32_t>(batches.size() - 1), first_row, row_count,
                      static_cast<uint32_t>(1 + omission_keys.size())});
    keys.push_back(key);
    for (const BatchKey& omission_key : omission_keys) keys.push_back(omission_key);
  }

  std::vector<SharedBytes> batches;
  std::vector<Piece> pieces;
  std::vector<BatchKey> keys;  // The key of each piece, followed by its omission keys.
  // Lets the part have text that compress_rows wrote, which release 0.4.0 cannot read.
  bool may_use_row_codec = false;
};

// Encodes one block. Rows with equal service and timestamp keep their input order.
// Merges count the age of batch keys from `window_end_ns`, which is earlier if the time is uncertain.
BuiltPart build_part(const BlockRows& block, int64_t insert_time_ns, std::optional<int64_t> window_end_ns);
// The same for pieces that are whole batches.
BuiltPart build_part(std::span<const KeyedRows> batches, int64_t insert_time_ns,
                     std::optional<int64_t> window_end_ns = std::nullopt, bool may_use_row_codec = false);

struct MergeOptions {
  // Empty, or for each source null or the rows to leave out. Nothing of them reaches the result, but their batch keys
  // stay.
  std::vector<std::shared_ptr<const RowMask>> omitted_rows;
  uint32_t format_version = kMaxPartFormatVersion;
  // If the sources have fewer rows on average, the rollups are built from the rows again, which covers more.
  uint64_t min_rollup_source_row_count = 1 << 16;
};

// Streams the merge of `sources`, which are adjacent and in block order, to `output` in bounded memory, without
// syncing it. The bytes depend only on the sources' bytes and `options`, on every processor. Throws Failure(kCancelled)
// soon after `is_cancelled` becomes true.
PartSummary merge_parts(std::span<const std::unique_ptr<PartInput>> sources, WritableFile& output,
                        const std::atomic<bool>& is_cancelled, const MergeOptions& options = {});

// The salt that a file says it has, for reading a part without its log entry.
uint64_t read_part_salt(const ReadableFile& file);

struct BlockKeys {
  uint64_t block_index = 0;
  int64_t insert_time_ns = 0;
  std::vector<BatchKey> keys;
};

struct KeyReadLimits {
  // Earlier blocks are skipped, whatever their insert time.
  uint64_t first_block_index = 0;
  // The read ends with the block that reaches this many keys.
  uint64_t max_key_count = UINT64_MAX;
};

// Returns, in block order, the keys of each block whose index is at least `min_block_index` or whose insert time is
// at least `min_insert_time_ns`. Reads no rows.
std::vector<BlockKeys> read_batch_keys(const PartInput& file, uint64_t min_block_index, int64_t min_insert_time_ns,
                                       KeyReadLimits limits = {});

}  // namespace wintrail
