#pragma once

#include "part/rollup/aggregate_section.h"
#include "part/rollup/fragment_section.h"

namespace wintrail::columnar {

// Writes the rollups of a part, a service at a time. Their bytes depend only on what is added.
class RollupWriter {
 public:
  // The arguments describe all sources of the merge.
  RollupWriter(SectionWriter& output, uint64_t source_byte_count, uint64_t source_row_count);

  bool is_current_service(std::string_view service) const { return has_service_ && service_.get_view() == service; }
  // Finishes the current service. Those of a segment must ascend.
  void begin_service(std::string_view service);
  void end_segment();
  // Returns the range of the directory.
  FileRange finish();

  // The ids that these return are valid for as long as get_generation() is unchanged.
  CellWriter& get_cells() { return rollup_->cells; }
  FragmentWriter& get_fragments() { return rollup_->fragments; }
  AggregateWriter& get_aggregates() { return rollup_->aggregates; }
  uint64_t get_generation() const { return generation_; }

  // Each row of the current service must be counted by this, unless the service is dropped.
  void add_service_rows(uint64_t row_count);
  uint64_t get_service_row_count() const { return service_row_count_; }
  // The rollup will say that it knows nothing about the current service.
  void drop_service();
  bool is_service_dropped() const { return is_service_dropped_; }

 private:
  struct OpenRollup {
    size_t get_weight() const { return cells.get_weight() + fragments.get_weight() + aggregates.get_weight(); }

    CellWriter cells;
    FragmentWriter fragments;
    AggregateWriter aggregates;
    uint64_t row_count = 0;
  };

  void finish_service();
  uint64_t get_remaining_bytes() const;
  void write_rollup();

  SectionWriter& output_;
  uint64_t source_byte_count_;
  uint64_t full_row_count_;
  uint64_t written_byte_count_ = 0;
  uint64_t directory_byte_count_ = 0;
  RollupDirectory directory_{.is_complete = true};
  uint32_t segment_index_ = 0;
  std::unique_ptr<OpenRollup> rollup_ = std::make_unique<OpenRollup>();
  uint64_t generation_ = 1;

  ByteBuffer service_;
  bool has_service_ = false;
  bool is_service_dropped_ = false;
  uint64_t service_row_count_ = 0;
};

}  // namespace wintrail::columnar
