// Ends a Loki response so that logcli's paging omits no line.
//
// logcli starts its next request at the last timestamp that it has printed, and discards each line of that timestamp
// whose text it has printed, whatever the labels. So a response that has one line with some timestamp and text must
// have all of them, even beyond its limit. logcli fails if `limit` lines share the last timestamp.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "query/messages.h"

namespace wintrail {

class LogcliPage {
 public:
  // `scan` has the client's limit, and a Loki format.
  explicit LogcliPage(const LogScan& scan);

  // How many lines must be offered to select_lines, unless it finishes earlier.
  uint32_t get_scan_limit() const { return 2 * limit_; }
  // Takes the next lines of the scan, and keeps those of the response. Fails if logcli may discard all of them, which
  // it takes for the end of the lines.
  Status select_lines(std::vector<ResultLine>& lines);
  bool is_finished() const { return is_finished_; }

 private:
  uint32_t limit_;
  // Where the client's previous response may have ended.
  int64_t first_timestamp_ns_;
  uint32_t line_count_ = 0;
  // Of the response's lines with its last timestamp.
  int64_t last_timestamp_ns_ = 0;
  uint32_t tied_count_ = 0;
  absl::flat_hash_set<uint64_t> text_hashes_;
  bool is_finished_ = false;
};

}  // namespace wintrail
