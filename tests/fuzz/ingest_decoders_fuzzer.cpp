// The first byte selects the protocol, the compression and the format version. Whatever is accepted must yield rows
// that a query can write as valid JSON.
#include <snappy.h>

#include <boost/json/parse.hpp>

#include "common/timestamp.h"
#include "ingest/batch_decoder.h"
#include "ingest/text.h"
#include "part/event_marker.h"
#include "part/service_alias.h"

namespace wintrail {
namespace {

void check_field(const Field& field, int64_t timestamp_ns) {
  if (is_event_marker(field.path)) {
    const EventMarker marker = EventMarker::decode_path(field.path);
    const std::string time_text = marker.restore_time_text(field.value, timestamp_ns);
    WINTRAIL_CHECK(marker.encode_path() == field.path, "a marker has changed");
    WINTRAIL_CHECK(time_text.empty() || parse_timestamp(time_text) == timestamp_ns, "{} is another time", time_text);
    return;
  }
  const bool is_label = is_stream_label(field.path);
  std::string path(field.path.substr(is_label ? kStreamLabelPrefix.size() : 0));
  std::ranges::replace(path, kPathSeparator, '.');
  WINTRAIL_CHECK(is_valid_utf8(path) && is_valid_utf8(field.value), "a field is not valid UTF-8");
  if (field.type == FieldType::kString) return;
  boost::json::error_code error;
  boost::json::parse(field.value, error, {}, {.max_depth = 200});
  WINTRAIL_CHECK(!error || error == boost::json::error::exponent_overflow, "invalid JSON value {}", field.value);
}

void check_batch(const DecodedBatch& batch) {
  uint64_t row_count = 0;
  for (const DecodedPiece& piece : batch.pieces) {
    visit_batch_rows(piece.rows.encode_rows(), [&](const Row& row) {
      if (row.timestamp_ns == kAliasTimestampNs && row.service.starts_with(kTenantSeparator)) return;
      ++row_count;
      WINTRAIL_CHECK(is_valid_service(row.service), "invalid service of {} bytes", row.service.size());
      WINTRAIL_CHECK(is_valid_utf8(row.service) && is_valid_utf8(row.level) && is_valid_utf8(row.message),
                     "a core field is not valid UTF-8");
      for (const Field& field : row.fields) check_field(field, row.timestamp_ns);
    });
  }
  WINTRAIL_CHECK(row_count == batch.report.line_count, "{} rows for {} lines", row_count, batch.report.line_count);
  for (const LineWarning& warning : batch.report.warnings) {
    WINTRAIL_CHECK(is_valid_utf8(warning.message), "a warning is not valid UTF-8");
  }
}

// Returns the rows of one line, or nothing if it is refused or is not a JSON object.
std::string describe_json_line(std::string line, const ShardRouter& router) {
  InsertRequest request{.body = std::move(line), .format_version = kClusterFormatVersion};
  const auto batch = capture_failure([&] { return decode_batch(request, router, 0, 1 << 17); });
  if (!batch || (batch->report.warning_count > 0 && batch->report.warnings.back().message.ends_with("message")))
    return {};
  check_batch(*batch);
  std::string text;
  visit_batch_rows(batch->pieces.at(0).rows.encode_rows(), [&](const Row& row) {
    text = fmt::format("{}\n{}\n{}\n{}", row.timestamp_ns, row.service, row.level, row.message);
    for (const Field& field : row.fields)
      text += fmt::format("\n{}\n{}\n{}", field.path, field.value, field.type == FieldType::kString);
  });
  return text;
}

// A tab after the brace makes ObjectScanner decline a line. With core members, JsonLineEncoder may take it.
void compare_scanner_with_cursor(std::string_view body, const ShardRouter& router) {
  if (!body.starts_with('{')) return;
  const std::string_view members = body.substr(1, body.find_first_of("\r\n") - 1);
  for (const char* core : {"", R"("timestamp":"2027-01-08T02:37:36Z","service":"a","level":"info","message":"m",)",
                           R"("ts":1799375856.5,"msg":"m",)", R"("time":"2027-01-08T02:37:36Z","log":"ERROR m\n",)"}) {
    WINTRAIL_CHECK(describe_json_line(fmt::format("{{{}{}", core, members), router) ==
                       describe_json_line(fmt::format("{{\t{}{}", core, members), router),
                   "the scanner and the cursor disagree");
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0) return 0;
  const std::string_view body(reinterpret_cast<const char*>(data + 1), size - 1);
  InsertRequest request{.format = static_cast<BodyFormat>((data[0] & 7) % static_cast<int>(BodyFormat::kRecoveredRows)),
                        .compression = data[0] < 0xd8   ? Compression::kNone
                                       : data[0] < 0xe0 ? Compression::kLz4
                                                        : static_cast<Compression>(1 + (data[0] >> 3 & 3)),
                        .body = std::string(body),
                        .format_version = (data[0] & 0xc0) == 0x80 ? 2U : kClusterFormatVersion};
  if (request.format == BodyFormat::kLokiProtobuf) snappy::Compress(body.data(), body.size(), &request.body);
  const ShardRouter router(ClusterMap{.shards_per_group = 1, .shards = std::vector<ShardPlacement>(2)});
  const auto batch = capture_failure([&] { return decode_batch(request, router, 0, 1 << 16); });
  if (batch) check_batch(*batch);
  if (request.format == BodyFormat::kLines) compare_scanner_with_cursor(body, router);
  return 0;
}

}  // namespace wintrail
