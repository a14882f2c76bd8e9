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
  struct KeyLabel {
    std::string_view name;
    size_t index = 0;  // Of labels with one name, the last counts.
    std::optional<std::string_view> value;
  };

  void collect_labels(LogLine& line);
  bool is_excluded(std::string_view name, const LogLine& line) const;

  const CountScan& scan_;
  std::vector<KeyLabel> labels_;
  std::string key_;
};

}  // namespace wintrail
