// An insert request's body, with the facts about each line that the checker needs.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace wintrail::bench {

using ServiceIndex = uint32_t;

// kOther is a missing level or any other spelling, which the server may normalise to one of the rest.
enum class Level : uint8_t { kTrace, kDebug, kInfo, kWarn, kError, kFatal, kOther };
inline constexpr std::array<std::string_view, 6> kLevelNames = {"trace", "debug", "info", "warn", "error", "fatal"};
Level parse_level(std::string_view name);

// The substrings that the query mix counts: rare, common and absent ones. Newest errors are filtered by the first.
inline constexpr std::array<std::string_view, 6> kSearchTerms = {"timeout",   "failed", "aborted",
                                                                 "completed", "GET /",  "OutOfMemory"};

struct LineRecord {
  int64_t timestamp_ns = 0;
  uint32_t message_hash = 0;
  ServiceIndex service = 0;
  Level level = Level::kOther;
  // Bit i is set if the message contains kSearchTerms[i].
  uint8_t search_term_bits = 0;

  bool has_search_term(size_t term_index) const { return ((search_term_bits >> term_index) & 1U) != 0; }
};

// `message` is unescaped.
LineRecord describe_line(ServiceIndex service, int64_t timestamp_ns, Level level, std::string_view message);

struct Batch {
  std::string body;
  std::vector<LineRecord> records;
  // Replayed lines that have no record, because they lack a timestamp, service or message under these names.
  size_t unchecked_line_count = 0;

  size_t get_line_count() const { return records.size() + unchecked_line_count; }
};

struct BatchRequest {
  size_t line_count = 0;
  // Timestamps ascend over [start_ns, end_ns).
  int64_t start_ns = 0;
  int64_t end_ns = 0;
  // Empty for a mixed-service batch.
  std::optional<ServiceIndex> service;
};

class BatchSource {
 public:
  virtual ~BatchSource() = default;
  // Never blocks: returns std::nullopt if no input is available at the moment.
  virtual std::optional<Batch> take_batch(const BatchRequest& request) = 0;
  virtual bool is_exhausted() const { return false; }
};

}  // namespace wintrail::bench
