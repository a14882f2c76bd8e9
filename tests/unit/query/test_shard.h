// One replica's parts, on which scan jobs run directly, with the answer that the stages give on the inserted rows.
#pragma once

#include <map>

#include "query/shard/scan_job.h"
#include "support/test_tier.h"
#include "unit/query/test_cluster.h"

namespace wintrail {

class TestShard {
 public:
  using FileWrapper =
      std::function<std::unique_ptr<ReadableFile>(const std::string& path, std::unique_ptr<ReadableFile>)>;
  // The count, or the samples, of each series key and bucket. Those of kDistribution are sorted by value.
  using Cells = std::map<std::pair<std::string, uint64_t>, std::vector<double>>;

  explicit TestShard(const QueryOptions& options = {});

  // Adds one block, with the alias rows that ingest would add. For format version 1, see find_version_one_block.
  void insert_rows(std::vector<TestRow> rows, uint32_t format_version = kPartFormatVersion);
  void merge_parts(size_t first_index, size_t end_index);
  void merge_all_parts() { merge_parts(0, get_part_count()); }
  // Masks the rows of every tenant whose message passes `is_deleted`, until a merge omits them.
  void delete_rows(const std::function<bool(std::string_view)>& is_deleted);
  // As if an earlier release had omitted a row of the first part.
  void add_unrecorded_deletion() { ++snapshot_.parts.front().part.omitted_row_count; }
  // Replaces every local, unmasked part by a stub. A merge brings such a part back.
  void tier_parts(const StubOptions& options);
  void drop_first_part();
  void change_history() { ++snapshot_.history_id; }
  ScanCaches& get_caches() { return *caches_; }
  // Applies to the files that are opened from now on.
  void set_file_wrapper(FileWrapper wrap_file) { file_system_.wrap_file = std::move(wrap_file); }
  size_t get_part_count() const { return snapshot_.parts.size(); }

  LogScanResult run_scan(const LogScan& scan, const std::string& tenant = {});
  Cells run_scan(const CountScan& scan, const std::string& tenant = {});
  // Follows the cursors to the end, and returns the text of each line.
  std::vector<std::string> read_all_pages(LogScan scan, const std::string& tenant = {});

  std::vector<std::string> compute_expected(const LogScan& scan, const std::string& tenant = {}) const;
  Cells compute_expected(const CountScan& scan, const std::string& tenant = {}) const;

  // For merge_parts, which sets their omitted rows.
  MergeOptions merge_options;
  // A scan that has cost this much throws Failure(kCancelled).
  Duration cost_limit = Duration::max();
  // What all queries of the node hold.
  QueryMemory::NodeTotal memory_total = std::make_shared<std::atomic<uint64_t>>(0);
  logql::LabelRules label_rules = logql::LabelRules::kCurrent;
  // Of the last scan.
  ScanStatistics statistics;
  Duration max_slice_cost{};
  Duration total_cost{};
  // Of all scans.
  uint64_t decoded_row_count = 0;

 private:
  struct WrappingFileSystem : MemoryFileSystem {
    std::unique_ptr<ReadableFile> open_file(const std::string& path) override {
      std::unique_ptr<ReadableFile> file = MemoryFileSystem::open_file(path);
      return wrap_file ? wrap_file(path, std::move(file)) : std::move(file);
    }

    FileWrapper wrap_file;
  };

  SharedBytes run_job(const std::function<std::unique_ptr<ScanJob>(Slice&)>& make_job, const std::string& tenant);

  QueryOptions options_;
  SimulatedRuntime runtime_{1};
  WrappingFileSystem file_system_;
  TestTier tier_;
  std::shared_ptr<ScanCaches> caches_ = std::make_shared<ScanCaches>(options_, file_system_);
  Snapshot snapshot_{.blocks = {BlockNumber(1), BlockNumber(0)}};
  std::vector<TestRow> rows_;
  uint64_t last_part_id_ = 0;
};

}  // namespace wintrail
