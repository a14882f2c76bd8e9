#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "query/messages.h"
#include "query/pipeline/log_line.h"

namespace wintrail {

// Defines the series that a line belongs to, once the stages have run. For one thread.
class SeriesKeyBuilder {
 public:
  // `scan` must outlive the builder.
  explicit SeriesKeyBuilder(const CountScan& scan) : scan_(scan) {}

  // The result is valid until the next call.
  const std::string& make_key(LogLine& line);

 private:
  void collect_names(const LogLine& line);

  const CountScan& scan_;
  std::vector<std::string_view> names_;
  std::string key_;
};

}  // namespace wintrail
