#include "ingest/retry_evidence.h"

#include <absl/strings/ascii.h>

#include "common/checksum.h"
#include "common/timestamp.h"
#include "ingest/name_table.h"
#include "part/codec/simd.h"
#include "part/row_batch.h"
#include "part/row_batch_format.h"

namespace wintrail {
namespace {

using columnar::TextWindow;

struct TraceIdName {
  std::string_view name;
};

constexpr auto kTraceIdNames = std::to_array<TraceIdName>(
    {{"trace_id"}, {"traceid"}, {"trace-id"}, {"trace.id"}, {"trace\xffid"}, {"dd.trace_id"}, {"@tr"}});
constexpr NameTable kTraceIdTable(kTraceIdNames);
// A shorter id may be a counter, which two processes can repeat.
constexpr size_t kMinTraceIdLength = 16;

constexpr int64_t kDayNs = 86'400'000'000'000;
// The longest whole part of a time: ten digits of Unix seconds.
constexpr size_t kMaxSecondsLength = 10;
constexpr size_t kTimeOfDayLength = 8;

// Returns the offset of the point or comma in the first "hh:mm:ss.f" or "1sssssssss.f", or 0.
WINTRAIL_KERNEL size_t find_fraction(std::string_view text) {
  for (size_t offset = 0; offset < text.size(); offset += TextWindow::kSize - kMaxSecondsLength - 1) {
    const std::string_view part = text.substr(offset, TextWindow::kSize);
    const auto window = TextWindow::load_unpadded(part);
    const uint64_t digits = window.match_digits() & columnar::make_low_mask(part.size());
    const uint64_t pairs = digits & (digits >> 1);
    const uint64_t colons = window.match_byte(':');
    const uint64_t points = window.match_byte('.');
    const uint64_t times_of_day = pairs & (colons >> 2) & (pairs >> 3) & (colons >> 5) & (pairs >> 6);
    const uint64_t unix_times = window.match_byte('1') & columnar::find_runs_of_eight(digits) & (pairs >> 8);
    const uint64_t ends = ((times_of_day << kTimeOfDayLength) & (points | window.match_byte(','))) |
                          ((unix_times << kMaxSecondsLength) & points);
    if (const uint64_t matches = ends & (digits >> 1); matches != 0) return offset + std::countr_zero(matches);
  }
  return 0;
}

// Parses the "2027-01-08 02:37:36" that starts `message`, with its fraction and without its zone. A bracket may precede
// it.
std::optional<int64_t> parse_leading_time(std::string_view message) {
  constexpr size_t kDateTimeLength = 19;
  if (message.starts_with('[')) message.remove_prefix(1);
  if (message.size() < kDateTimeLength || message[kDateTimeLength - 3] != ':') return std::nullopt;
  size_t end = kDateTimeLength;
  const auto is_digit = [&](size_t offset) { return offset < message.size() && absl::ascii_isdigit(message[offset]); };
  if (is_digit(end + 1) && (message[end] == '.' || message[end] == ',')) {
    for (++end; is_digit(end);) ++end;
  }
  return parse_rfc3339(message.substr(0, end));
}

// Returns false only if no row has a trace id or a sub-second time. It decodes no row.
bool may_have_text_evidence(std::string_view row_batch) {
  columnar::BatchReader reader;
  reader.open_batch(row_batch);
  bool has_trace_id = false;
  for (const std::string_view shape : reader.get_shapes()) {
    columnar::visit_shape_keys(
        shape, [&](std::string_view parent) { has_trace_id |= equals_ignoring_case(parent, "trace\xff"); },
        [&](std::string_view leaf, uint32_t) { has_trace_id |= kTraceIdTable.find_entry(leaf) != nullptr; });
    if (has_trace_id) return true;
  }
  return columnar::run_kernel<&find_fraction>(reader.get_row_bytes()) != 0;
}

}  // namespace

void RetryEvidence::add_untimed_row(std::string_view message) {
  is_every_row_dated_ = is_every_row_dated_ && parse_leading_time(message) >= kMinPlausibleTimeNs;
}

void RetryEvidence::add_batch_text(const SharedBytes& row_batch) {
  if (!is_every_row_dated_ || is_sufficient() || !may_have_text_evidence(row_batch.get_view())) return;
  visit_batch_rows_while(row_batch, [this](const Row& row) { return add_row_text(row), !is_sufficient(); });
}

void RetryEvidence::add_row_text(const Row& row) {
  const int64_t time_ns = parse_leading_time(row.message).value_or(0);
  if (time_ns % 1'000'000'000 != 0) message_times_.add_value(time_ns);
  // A timestamp that is only a day does not separate two runs with the same ids.
  if (row.timestamp_ns % kDayNs == 0) return;
  for (const Field& field : row.fields) {
    if (field.value.size() < kMinTraceIdLength || kTraceIdTable.find_entry(field.path) == nullptr) continue;
    return trace_ids_.add_value(compute_checksum(field.value));
  }
}

}  // namespace wintrail
