// The rows of one tenant in one part, counted by time and by the values of a few labels. It depends on the names that a
// count reads, and not on its filters, grouping or window, so it serves queries that nobody has run before. Queries
// build it in memory. See journal/part-summaries.md.
#pragma once

#include <atomic>
#include <optional>
#include <string>
#include <vector>

#include "query/shard/window_plan.h"

namespace wintrail {

// Consecutive parts have nearly the same services, so their tables share one list, or an extension of it.
struct ServiceList {
  uint64_t get_byte_count() const { return names.capacity() + (end_offsets.capacity() * sizeof(uint32_t)); }
  std::string_view get_name(uint32_t service) const;

  // Of two lists with the same one, the shorter is a prefix of the other.
  std::shared_ptr<std::atomic<size_t>> longest_size;
  std::string names;
  std::vector<uint32_t> end_offsets;
};

struct PartSummaryTable {
  // The values of all labels but the service.
  struct Profile {
    BatchKey hash;
    std::string labels;  // A series key.
    uint32_t end_entry = 0;
  };
  struct Entry {
    int64_t time_ns = 0;  // The start of its cell, or outside the cells the timestamp of its rows.
    uint32_t service = 0;
    uint32_t row_count = 0;
  };

  uint64_t get_byte_count() const;

  TimeRange time_range;          // It has all rows of these times.
  std::vector<TimeRange> cells;  // Adjacent. They are the minute slots of the part's largest time segment.
  std::vector<Profile> profiles;
  std::shared_ptr<const ServiceList> services;
  std::vector<Entry> entries;  // By profile, and then by time.
};

// What scans without a table have cost. It decides when building one pays off.
struct SummaryDemand {
  std::atomic<uint32_t> scan_count = 0;
  std::atomic<int64_t> cost_ns = 0;
  std::atomic<int64_t> required_cost_ns = 0;
  std::atomic<bool> is_building = false;
};

// It outlives the table, so tables that do not fit the cache together are built ever more rarely.
struct CachedDemand {
  static uint64_t get_byte_count() { return sizeof(SummaryDemand); }

  std::shared_ptr<SummaryDemand> demand = std::make_shared<SummaryDemand>();
};

// It has one of its members.
struct CachedSummary {
  uint64_t get_byte_count() const {
    return table ? table->get_byte_count() : services ? services->get_byte_count() : 0;
  }

  std::optional<PartSummaryTable> table;
  std::shared_ptr<const ServiceList> services;  // Of the shard's last table.
};

// The labels of the tables that can answer one count.
struct SummaryLabels {
  // Returns std::nullopt unless the scan counts all services, by named labels, and has only label filters.
  static std::optional<SummaryLabels> select_labels(const ScanContext& context, const CountScan& scan,
                                                    const ScanPlan& plan);

  BatchKey make_cache_key(PartId part) const;

  std::vector<std::string> names;  // Sorted and distinct.
  std::string service_name;        // The one of `names` that ServiceList holds, or empty.
  logql::Dialect dialect = logql::Dialect::kNative;
  std::string scope;  // All that a table depends on, but its part.
};

// Builds a table by running ordinary counts without filters, in as many slices as that takes. For one thread at a time.
class SummaryBuilder {
 public:
  // Returns null unless the scans of `demand` have paid for a table, and no other query is building it.
  static std::unique_ptr<SummaryBuilder> start_builder(const SummaryLabels& labels, const VisiblePart& part,
                                                       const std::shared_ptr<SummaryDemand>& demand);
  SummaryBuilder(const SummaryLabels& labels, const VisiblePart& part, std::shared_ptr<SummaryDemand> demand);
  SummaryBuilder(const SummaryBuilder&) = delete;
  ~SummaryBuilder() { demand_->is_building = false; }

  // Returns false once it has cached the table, or has found it too large or too expensive.
  bool run_steps(Slice& slice);

 private:
  bool run_job(Slice& slice);
  void start_job(Slice& slice);
  PartSummaryTable make_table(const ScanContext& context) const;

  const SummaryLabels& labels_;
  const VisiblePart& part_;
  const std::shared_ptr<SummaryDemand> demand_;
  int64_t remaining_cost_ns_;
  TimeRange cell_times_;
  TimeRange time_range_;
  std::unique_ptr<ScanJob> job_;
  // The encoded counts by cell, and then by timestamp if there are rows outside the cells.
  std::vector<SharedBytes> counts_;
};

}  // namespace wintrail
