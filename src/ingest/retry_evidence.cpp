#include "ingest/retry_evidence.h"

#include <absl/strings/ascii.h>

#include "common/checksum.h"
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

// Loggers write the time near the start of a line.
constexpr size_t kMaxSearchedBytes = 256;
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

// Returns the end of the first time in `text`, or an empty string if there is none or its fraction is zero.
std::string_view find_sub_second_time(std::string_view text) {
  const size_t point = columnar::run_kernel<&find_fraction>(text);
  if (point == 0) return {};
  size_t end = point + 1;
  bool has_fraction = false;
  for (; end < text.size() && absl::ascii_isdigit(text[end]); ++end) has_fraction |= text[end] != '0';
  return has_fraction ? text.substr(0, end).substr(point - kTimeOfDayLength) : std::string_view();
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

void RetryEvidence::add_batch_text(const SharedBytes& row_batch) {
  if (is_sufficient() || !may_have_text_evidence(row_batch.get_view())) return;
  visit_batch_rows_while(row_batch, [this](const Row& row) { return add_row_text(row), !is_sufficient(); });
}

void RetryEvidence::add_row_text(const Row& row) {
  const std::string_view time = find_sub_second_time(row.message.substr(0, kMaxSearchedBytes));
  if (!time.empty()) message_times_.add_value(compute_checksum(time));
  for (const Field& field : row.fields) {
    if (field.value.size() < kMinTraceIdLength || kTraceIdTable.find_entry(field.path) == nullptr) continue;
    return trace_ids_.add_value(compute_checksum(field.value));
  }
}

}  // namespace wintrail
