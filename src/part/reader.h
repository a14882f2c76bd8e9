// Reads rows and metadata from a part. Everything here blocks, verifies checksums, and throws Failure (kCorrupt, or
// what the file system throws).
//
// A part is one or more time segments (part.h). The rows of each are sorted by (service as unsigned bytes, timestamp,
// block, input order). Rows that are equal in the first three share a segment, and merges keep their order, so those
// three and the rank among such rows identify a row for as long as it exists. Consecutive rows of a segment form
// granules, of up to 8,192 rows. The rows of one service in one granule are a run. Equal rows may span granules.
#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "part/column.h"
#include "part/id_substring.h"
#include "part/id_token.h"
#include "part/part_input.h"
#include "part/row.h"
#include "part/tie_gaps.h"

namespace wintrail {

struct LevelCount {
  uint32_t level_index = 0;  // Into Granule::levels.
  uint32_t row_count = 0;
};

// Timestamps never decrease within a run.
struct ServiceRun {
  std::string_view service;
  uint32_t first_row = 0;  // Rows are numbered from 0 in each granule.
  uint32_t row_count = 0;
  int64_t min_timestamp_ns = 0;  // Of the first row.
  int64_t max_timestamp_ns = 0;  // Of the last row.
  std::span<const LevelCount> level_counts;
  // The total size of the messages. Absent in format version 1, and from 4 GiB on.
  std::optional<uint32_t> message_byte_count;
};

// What some row of a granule or part may have.
struct RowTraits {
  bool has_empty_message = true;
  bool has_stream_label = false;
  // A field or stream label whose path has the NameCode of this name.
  bool has_level_key = false;
  bool has_detected_level_key = false;
  bool has_service_key = false;
  bool has_service_name_key = false;
};

// Format version 1 stores no traits. Of its fields, only detected_level replaces a built-in label.
inline constexpr RowTraits kVersionOneTraits{.has_detected_level_key = true};

struct GranuleLocation;
namespace columnar {
class CachedIdIndex;
class GranuleDecoder;
struct RollupDirectory;
}  // namespace columnar

// What the index knows about a granule. Using it reads no rows.
struct Granule {
  uint32_t index = 0;  // Granules are numbered from 0, in row order.
  uint32_t row_count = 0;
  int64_t min_timestamp_ns = 0;
  int64_t max_timestamp_ns = 0;
  std::span<const std::string_view> levels;  // Distinct.
  std::span<const ServiceRun> runs;          // In row order.
  const GranuleLocation* location = nullptr;
  uint32_t segment_index = 0;  // Into list_time_segments. It never decreases from one granule to the next.
  RowTraits traits;
  // Whether a row's service label differs from its service: unknown until a query has read those labels. Atomic.
  enum class AliasState : uint8_t { kUnknown, kAbsent, kPresent };
  mutable AliasState alias_state = AliasState::kUnknown;
  // Likewise, whether a row has_id_after_escape.
  mutable AliasState escaped_id_state = AliasState::kUnknown;
};

// True if `granule` has lines of several tenants. Its indexes and summaries then tell of all of them.
bool is_shared_granule(const Granule& granule);

// The memory of a GranuleReader that has read all of `granule` and no other.
uint64_t estimate_decoded_bytes(const Granule& granule);

struct GranuleMatch {
  // Keeps everything that it refers to alive, even after the reader is destroyed.
  std::shared_ptr<const Granule> granule;
  // The run of GranuleFilter::service; without one, all runs of the tenant, whatever their time range.
  std::span<const ServiceRun> runs;
  // Set by a search: the id index rules out every row, unless one has_id_after_escape.
  bool requires_id_after_escape = false;
};

// A row has a field or a stream label with this name and, if one is given, exactly this value.
struct RequiredField {
  NameCode name{};
  std::optional<std::string_view> value;
};

struct GranuleFilter {
  std::optional<std::string_view> service;  // A service key.
  // Both inclusive.
  int64_t min_timestamp_ns = std::numeric_limits<int64_t>::min();
  int64_t max_timestamp_ns = std::numeric_limits<int64_t>::max();
  // Results of find_id_tokens, all of which a row must contain. About one granule in 4,000 passes a token by chance,
  // and in a small part up to one lookup in 64.
  std::span<const std::string_view> id_tokens;
  // Applies if there is no `service`. Without a value, all tenants pass. With one, a shared granule passes whatever
  // `id_tokens` and `required_fields` are, so that the result says nothing of other tenants' values.
  std::optional<std::string_view> tenant;
  std::optional<uint32_t> segment_index;
  // A row must have all of them. Merged parts index every key, and the values of keys that have few.
  std::span<const RequiredField> required_fields;
  // The search may end once its matches have more runs than this.
  size_t max_run_count = SIZE_MAX;
  // From a text that a row's message must contain. A shared granule passes this too.
  const IdSubstring* id_substring = nullptr;
};

// For each make_service_key(tenant, level), (slot, row count) in ascending order. Slot 2s is exactly the Unix second s,
// and slot 2s + 1 is the open interval (s, s + 1). So both LogQL's windows (a, b] and time ranges [a, b) on whole
// seconds are unions of slots.
using TimeHistogram = std::map<std::string, std::vector<std::pair<int64_t, uint64_t>>>;

// A node's decoded part metadata, least recently used first out. Thread-safe. It holds no file descriptors, and
// entries of deleted parts simply age out.
class PartCache {
 public:
  explicit PartCache(uint64_t capacity_bytes);
  ~PartCache();

  uint64_t get_used_bytes() const;
  // Returns null unless PartReader::probe_id_tokens has copied the part's id index. It outlives that reader.
  std::shared_ptr<const columnar::CachedIdIndex> find_id_index(PartId id) const;

  // See part_cache.h.
  struct State;
  State& get_state() const { return *state_; }

 private:
  friend class PartReader;
  std::unique_ptr<State> state_;
};

// In ascending order, so the presence of any of several ids is the greatest.
enum class IdPresence : uint8_t { kAbsent, kPending, kPossible };

// What a probe may wait for. It starts any other read from the disk and gives kPending, so that the reads of many parts
// overlap. Each value includes the previous.
enum class ProbeWait : uint8_t { kNothing, kFooter, kIdPages };

// Thread-safe, and cheap to construct. It opens the file when the cache cannot answer, and holds the file and its
// footer until it is destroyed.
class PartReader {
 public:
  // Parts that share `cache` must have distinct ids.
  PartReader(PartCache& cache, PartId id, std::unique_ptr<PartInput> input);
  ~PartReader();

  // Returns, in row order, every granule that may hold a row that passes `filter`. Decodes only the index pages that
  // cover the service, the time range and the granules with the tokens.
  std::vector<GranuleMatch> find_granules(const GranuleFilter& filter) const;
  // kAbsent only if find_granules finds nothing with these GranuleFilter::id_tokens, or this id_substring, for any
  // tenant. It is far cheaper. Try PartCache::find_id_index first, which is cheaper still.
  IdPresence probe_id_tokens(std::span<const std::string> tokens, ProbeWait wait) const;
  IdPresence probe_id_substring(const IdSubstring& substring, ProbeWait wait) const;
  // These two start reading from the disk what find_granules will need, so that the waits for many parts overlap. The
  // first returns false if the footer has been read before. The second waits for the footer, and is for small parts.
  bool prefetch_footer() const;
  void prefetch_index() const;
  RowTraits load_traits() const;
  // Returns the entries of `tenant`, or null if the part has no histogram because it would be too large.
  std::shared_ptr<const TimeHistogram> load_time_histogram(std::string_view tenant = {}) const;
  std::shared_ptr<const TieGaps> load_tie_gaps() const;
  // It is empty if the part has no rollups. They are read from get_file().
  std::shared_ptr<const columnar::RollupDirectory> load_rollup_directory() const;
  const PartInput& get_file() const;

 private:
  friend class GranuleReader;
  struct State;
  std::unique_ptr<State> state_;
};

// The fields of a granule that have one path and one type.
struct FieldKey {
  std::string_view path;
  FieldType type = FieldType::kString;
};

// Decodes the columns of one granule, each on first use. For one thread at a time. Reuse it across granules and
// parts, because it keeps its buffers. Results are valid until the next open_granule unless stated otherwise.
class GranuleReader {
 public:
  GranuleReader();
  ~GranuleReader();

  // Reads nothing. `part` must outlive the calls that follow.
  void open_granule(const PartReader& part, std::shared_ptr<const Granule> granule);
  // Serves the methods of `columns`, which must outlive the calls that follow, for the rows that `granule` describes.
  // Every other read throws RowsUnavailable.
  void open_columns(ColumnProvider& columns, std::shared_ptr<const Granule> granule);
  // Until the next granule is opened, `columns` serves those methods. Returns what has served them so far.
  ColumnProvider& exchange_columns(ColumnProvider& columns);
  // Also closes the granule.
  void free_buffers();

  // Each has one element for each row. A row's service is that of its run.
  std::span<const int64_t> read_timestamps();
  std::span<const uint8_t> read_level_indexes();   // Into Granule::levels.
  std::span<const uint32_t> read_block_indexes();  // The part's first block has index 0.

  // Returns, in ascending order, the rows in [first_row, end_row) whose message contains the bytes of `substring`.
  // Far cheaper than read_message on each row, above all if `substring` has no digit. Valid until the next call.
  // With `ignores_ascii_case`, `substring` must have no upper-case ASCII letter. `is_absent_from_lines` asserts that
  // the further lines of long messages lack it, which saves decoding them.
  std::span<const uint32_t> find_message_rows(std::string_view substring, uint32_t first_row, uint32_t end_row,
                                              bool ignores_ascii_case = false, bool is_absent_from_lines = false);
  // Returns, in ascending order, at least the rows whose message is empty. Valid until the next search.
  std::span<const uint32_t> find_empty_message_rows();
  // Decodes the variables of all messages, which is cheaper than doing so as needed if many rows will be read.
  void prepare_all_messages();
  // Rows may be read in any order. Valid until the next read_message, read_row or find_message_rows.
  std::string_view read_message(uint32_t row);

  // In no particular order. A key is listed twice if only some of its values look like trace ids. Reads no values.
  std::span<const FieldKey> read_field_keys();
  // The keys of a record's fields, in order, as indexes into read_field_keys().
  std::span<const uint32_t> read_record_keys(uint32_t record);
  // The RecordTrait bits of each record.
  std::span<const uint8_t> read_record_traits();

  // Returns, in ascending order, the rows with a field value that contains `substring`; see find_message_rows.
  std::span<const uint32_t> find_field_rows(std::string_view substring, bool ignores_ascii_case = false);

  // Returns every key whose path has the code `name`. Several may have one path. Valid until the next call.
  std::span<const ColumnKey> find_columns(ColumnSource source, NameCode name);
  // These three return nothing if a row has the key twice, or if its values take many megabytes. Read rows instead.
  std::optional<Column> read_column(const ColumnKey& key);
  // Cheaper than read_column, since it compares in the stored form. Valid until the next call.
  std::optional<MatchColumn> match_column(const ColumnKey& key, std::string_view value);
  // Also returns nothing unless all values are decimals that are stored as numbers. read_column then has their text.
  std::optional<NumberColumn> read_number_column(const ColumnKey& key);
  // Bounds the values without decoding them. Returns nothing unless all are decimals and bounds are stored.
  std::optional<NumberRange> read_number_range(const ColumnKey& key);

  // For records and templates: each row's entry, and each entry's row count, which merged parts store.
  std::span<const uint32_t> read_row_entries(EntryKind kind);
  std::span<const uint32_t> read_entry_row_counts(EntryKind kind);

  // For each template. A message has the columns of kJsonMessage or kLogfmtMessage only if it has that format.
  std::span<const MessageFormat> read_message_formats();
  // Whether a kJson message may have a non-empty object at `path`. Only its members are columns.
  bool has_message_object(std::string_view path);

  // Valid until the next read_message, read_row or find_message_rows.
  Row read_row(uint32_t row);

 private:
  friend class TemplateReader;
  const Granule& get_granule() const;
  columnar::GranuleDecoder& get_decoder();
  void open_file_granule(const PartInput& file, std::shared_ptr<const Granule> granule);

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace wintrail
