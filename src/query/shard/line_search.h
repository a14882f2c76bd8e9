// Finds a shard's first `limit` lines. It visits parts and granules in the order of the best rank that their rows can
// have, keeps only the locations of the best rows, and ends when nothing left can beat them.
#pragma once

#include <mutex>
#include <vector>

#include "query/shard/rollup_pruner.h"

namespace wintrail {

struct ScannedGranule {
  std::shared_ptr<const ScannedPart> part;
  GranuleMatch match;
};

struct FoundLine {
  LineKey key;  // Without a row_number.
  std::shared_ptr<const ScannedGranule> granule;
  uint32_t row = 0;
  const ResultLine* known_line = nullptr;  // Set instead of `granule`.
};

// All the matching lines of a time range in the blocks up to one, newest first.
struct KnownLines {
  TimeRange time_range;
  BlockNumber last_block;
  std::vector<ResultLine> lines;
};

struct FoundLines {
  std::vector<FoundLine> lines;  // In the direction of the scan.
  bool may_have_more = false;
  // No line that is left out has the timestamp of the last one.
  bool is_last_timestamp_complete = false;
};

class LineSearch {
 public:
  // `searches_ids` is from GranuleScanner. `context` and `known` must outlive the search. `known` is only for a
  // backward scan of all blocks without a cursor.
  LineSearch(ScanContext& context, LogScan scan, const std::optional<KnownLines>& known, bool searches_ids);

  // Returns false if no step is left to start. Several threads may call this at a time.
  bool run_step(GranuleScanner& scanner, RollupPruner& pruner);
  // Once every step has finished.
  FoundLines take_lines(GranuleScanner& scanner);

 private:
  // Ascends in the direction of the scan: a backward scan complements each field. A part's rows are sorted by service,
  // so `location` orders equal timestamps of one block as LineKey does.
  struct Rank {
    int64_t time = 0;
    uint64_t block = 0;
    uint64_t location = 0;

    auto operator<=>(const Rank&) const = default;
  };

  // The rows of a part that are searched.
  struct Scope {
    TimeRange time_range;
    BlockRange blocks;
  };

  struct Candidate {
    enum class Kind : uint8_t {
      kParts,  // Those of `remaining_rows` in unchecked_parts_.
      kSegment,
      kGroup,      // See count_group_granules. Most are never opened, so their granules stay out of the heap.
      kTiedGroup,  // Runs that all have one service and one timestamp. The first in the scan's direction is last.
      kGranule,
    };

    Kind kind = Kind::kSegment;
    Rank best_rank;  // No row of the candidate precedes it.
    Scope scope;
    const VisiblePart* visible_part = nullptr;
    ScannedGranule granule;  // A group has only the part.
    std::vector<GranuleMatch> group;
    RowRange remaining_rows = kAllRows;
    uint32_t segment_index = 0;
    SearchHints hints;
    bool is_pruned = false;  // prune_candidate has postponed it.
  };

  // Most parts lack an id, and ruling them out costs less than a candidate for each of their segments.
  struct UncheckedPart {
    const VisiblePart* visible = nullptr;
    Scope scope;
    ProbeWait wait = ProbeWait::kNothing;
  };

  struct Hit {
    Rank rank;
    std::shared_ptr<const ScannedGranule> granule;
    const ServiceRun* run = nullptr;
    uint32_t row = 0;
    const ResultLine* known_line = nullptr;
    bool may_tie_with_next = false;
  };

  template <class Integer>
  Integer orient_value(Integer value) const {
    return scan_.is_forward ? value : ~value;
  }
  Rank make_rank(int64_t timestamp_ns, BlockNumber block, uint64_t location) const {
    return {orient_value(timestamp_ns), orient_value(block.value), orient_value(location)};
  }
  template <class Bounded>
  Rank get_best_rank(const Bounded& rows, const LoggedPart& part, TimeRange time_range) const;
  uint32_t get_first_row(std::span<const ServiceRun> runs) const;
  uint32_t get_last_row(std::span<const ServiceRun> runs) const;

  bool start_after_cursor();
  std::optional<uint64_t> count_passed_hits(std::span<const Hit> tied_hits, GranuleScanner& scanner) const;
  void relocate_cursor(GranuleScanner& scanner);
  bool may_tie_with_next(std::span<const int64_t> timestamps, const ServiceRun& run, uint32_t row) const;
  void add_part(const VisiblePart& visible, Scope scope);
  void start_from_known_lines(const KnownLines& known);
  bool precedes_cursor(const Rank& rank, std::string_view service_key) const;
  bool is_settled(const Hit& hit) const;
  bool has_sufficient_hits() const;

  // These need mutex_.
  void push_candidate(Candidate candidate);
  void push_unchecked_parts(RowRange indexes);
  void push_segments(const VisiblePart& visible, Scope scope);
  void push_granules(const std::shared_ptr<const ScannedPart>& part, std::span<GranuleMatch> matches, Scope scope);

  void check_parts(RowRange indexes, GranuleScanner& scanner);
  void expand_segment(const Candidate& candidate, TimeRange time_range, GranuleScanner& scanner);
  // Returns true if it has dropped `candidate`, or pushed it with a later rank. Otherwise it may set its hints.
  bool prune_candidate(Candidate& candidate, GranuleScanner& scanner, RollupPruner& pruner);
  void expand_group(Candidate candidate);
  void expand_tied_group(Candidate candidate, GranuleScanner& scanner);
  void search_granule(Candidate candidate, TimeRange time_range, const Rank& worst, GranuleScanner& scanner);
  void keep_best_hits(std::vector<Hit>& hits, const std::shared_ptr<const ScannedGranule>& granule);

  ScanContext& context_;
  LogScan scan_;  // `after` is set only if it is a line of this shard.
  // The limit, plus the returned lines that equal a cursor without a row number.
  size_t capacity_ = scan_.limit;
  bool searches_ids_;
  std::vector<UncheckedPart> unchecked_parts_;
  bool may_cursor_have_moved_ = false;
  // The oriented location of the cursor's row, once its part is open, if the cursor has a row number.
  std::atomic<uint64_t> cursor_location_ = 0;
  std::atomic<uint64_t> failed_granule_count_ = 0;

  std::mutex mutex_;
  std::vector<Candidate> candidates_;      // A heap with the most promising one first.
  int64_t best_skipped_time_ = INT64_MAX;  // Of the rows that may match and are neither hits nor in candidates.
  std::vector<Hit> hits_;                  // A heap with the worst one first.
};

}  // namespace wintrail
