// Decodes a request and renders its rows as text, so that a test states each expected row on one line.
#pragma once

#include <gmock/gmock.h>

#include "common/timestamp.h"
#include "ingest/batch_decoder.h"
#include "part/event_marker.h"

namespace wintrail {

inline constexpr int64_t kArrivalTimeNs = 1'800'000'000'000'000'000;
inline constexpr uint64_t kMaxTestBodyBytes = 4 << 20;

inline ShardRouter make_router(size_t shard_count = 1) {
  return ShardRouter(ClusterMap{.shards_per_group = 2, .shards = std::vector<ShardPlacement>(shard_count)});
}

inline DecodedBatch decode_request(InsertRequest request, size_t shard_count = 1) {
  return decode_batch(request, make_router(shard_count), kArrivalTimeNs, kMaxTestBodyBytes);
}

// "timestamp|service|level|message|path='string'|path=json". A slash stands for the path separator, # for the prefix of
// a stream label, and "arrival" for a time in the second of kArrivalTimeNs.
inline std::string format_row(const Row& row, bool shows_marker = false) {
  std::string text = fmt::format(
      "{}|{}|{}|{}",
      row.timestamp_ns / 1'000'000'000 == kArrivalTimeNs / 1'000'000'000 ? "arrival" : std::to_string(row.timestamp_ns),
      row.service, row.level, row.message);
  for (const Field& field : row.fields) {
    if (is_event_marker(field.path) && !shows_marker) continue;
    std::string path(field.path);
    if (is_stream_label(path)) path.replace(0, kStreamLabelPrefix.size(), "#");
    std::ranges::replace(path, kPathSeparator, '/');
    text += fmt::format("|{0}={1}{2}{1}", path, field.type == FieldType::kString ? "'" : "", field.value);
  }
  return text;
}

inline std::vector<std::string> format_rows(const DecodedBatch& batch, bool shows_markers = false) {
  std::vector<std::string> rows;
  for (const DecodedPiece& piece : batch.pieces) {
    visit_batch_rows(piece.rows.encode_rows(), [&](const Row& row) { rows.push_back(format_row(row, shows_markers)); });
  }
  return rows;
}

inline std::vector<std::string> decode_rows(std::string body, BodyFormat format = BodyFormat::kLines,
                                            DecodeParameters parameters = {}) {
  return format_rows(decode_request({.format = format, .body = std::move(body), .parameters = std::move(parameters)}));
}

// Returns kInternal if the request is decoded.
inline Error get_decode_error(InsertRequest request) {
  const auto batch = capture_failure([&] { return decode_request(std::move(request)); });
  return batch ? Error{} : batch.get_error();
}

}  // namespace wintrail
