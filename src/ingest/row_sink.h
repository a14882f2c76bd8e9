// Receives the rows of one batch from any decoder, and sorts them into one piece per shard group.
#pragma once

#include <optional>
#include <vector>

#include "common/result.h"
#include "coordination/routing.h"
#include "ingest/insert_request.h"
#include "part/row_batch.h"

namespace wintrail {

inline constexpr std::string_view kUnknownService = "unknown_service";
// A longer name stays a field, because services are the key of each part's index.
inline constexpr size_t kMaxServiceBytes = 1024;

inline bool is_valid_service(std::string_view name) { return !name.empty() && name.size() <= kMaxServiceBytes; }

struct DecodedPiece {
  uint32_t group = 0;
  SharedBytes rows;
  uint64_t row_count = 0;
  uint64_t service_hash = 0;       // Of the service with most of the piece's bytes, if there is one.
  bool is_single_service = false;  // That service has nearly all of them.
};

// The builders' buffers are reused from batch to batch. After a Failure, discard the sink.
class RowSink {
 public:
  void start_batch(const ShardRouter& router, int64_t arrival_time_ns, uint64_t max_encoded_bytes);

  // Sets row.timestamp_ns to `own_timestamp_ns`, or else to the arrival time. Throws Failure(kTooLarge).
  void add_row(Row& row, std::optional<int64_t> own_timestamp_ns);
  // For a row with its own timestamp. `path_bytes` is the total size of its fields' paths.
  void add_encoded_row(const EncodedRow& row, uint64_t path_bytes);
  // `make_message` is called only for the warnings that are reported.
  template <class MessageMaker>
  void add_warning(uint64_t line_number, MessageMaker make_message) {
    if (++report_.warning_count > DecodeReport::kMaxWarningCount) return;
    report_.warnings.push_back({line_number, make_message()});
  }
  DecodeReport& get_report() { return report_; }
  uint64_t get_encoded_bytes() const { return encoded_bytes_; }

  // True if the rows' own timestamps make it implausible that anyone sends the same body twice on purpose.
  bool has_distinctive_timestamps() const;
  std::vector<DecodedPiece> finish_pieces();

 private:
  struct Group {
    RowBatchBuilder builder;
    // A Boyer-Moore majority vote, weighted by bytes.
    uint64_t leading_service_hash = 0;
    uint64_t lead_bytes = 0;
  };

  template <class AnyRow>
  void route_row(const AnyRow& row, void (RowBatchBuilder::*add_to_builder)(const AnyRow&));
  void record_timestamp(int64_t timestamp_ns);

  std::optional<ShardRouter> router_;
  std::vector<Group> groups_;
  int64_t arrival_time_ns_ = 0;
  uint64_t max_encoded_bytes_ = 0;
  uint64_t encoded_bytes_ = 0;
  uint64_t path_bytes_ = 0;
  DecodeReport report_;
  uint64_t own_timestamp_count_ = 0;
  int64_t first_timestamp_ns_ = 0;
  bool has_fine_timestamps_ = false;
};

}  // namespace wintrail
