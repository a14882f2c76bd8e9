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

// A host's class is the value of its name's last hexadecimal digit, modulo this.
inline constexpr size_t kHostClassCount = 8;
inline constexpr size_t kRouteCount = 8;
// The first duration of each class but the first. They are close to the 99th percentile, so that they check it tightly.
inline constexpr std::array<uint32_t, 7> kDurationBoundsMs = {2000, 2450, 2560, 2587, 2615, 2720, 3100};

// Where a line has the values of its request: nowhere, in fields, or in a message of JSON or logfmt.
enum class RequestFormat : uint8_t { kNone, kFields, kJson, kLogfmt };

struct RequestFacts {
  RequestFormat format = RequestFormat::kNone;
  uint8_t route_index = 0;
  uint8_t duration_class = 0;
  bool is_server_error = false;
  bool is_tracked_customer = false;
};

struct LineRecord {
  int64_t timestamp_ns = 0;
  uint32_t message_hash = 0;
  ServiceIndex service = 0;
  Level level = Level::kOther;
  // Bit i is set if the message contains kSearchTerms[i].
  uint8_t search_term_bits = 0;
  // Only generated lines have these two.
  uint8_t host_class = 0;
  RequestFacts request;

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
