// Treats the input as the text of rows, which must survive build_part and merge_parts, and as a hostile row batch.
#include <algorithm>

#include "common/result.h"
#include "ingest/batch_decoder.h"
#include "part/row_batch.h"
#include "support/part_model.h"

namespace wintrail::part_model {
namespace {

void check_search(const SharedBytes& bytes, std::string_view substring) {
  OpenPart part(bytes);
  part.visit_granules({}, [&](const GranuleMatch& match) {
    const Rows rows = part.read_granule_rows(*match.granule);
    std::vector<uint32_t> expected;
    for (uint32_t row = 0; row < rows.size(); ++row) {
      if (rows[row].message.find(substring) != std::string::npos) expected.push_back(row);
      WINTRAIL_CHECK(!part.reader.find_granules({.id_tokens = find_id_tokens(rows[row].message)}).empty(),
                     "the id index lacks a token of row {}", row);
    }
    WINTRAIL_CHECK(std::ranges::equal(part.granule_reader.find_message_rows(substring, 0, rows.size()), expected),
                   "the search for a substring disagrees with the messages");
  });
}

void check_round_trip(const Rows& rows, std::string_view substring) {
  const BuiltPart merged = merge_in_memory(std::vector(2, build_block(rows)));
  WINTRAIL_CHECK(OpenPart(merged.bytes).read_all_rows() == compute_expected_rows(std::vector(2, rows)), "rows changed");
  check_search(merged.bytes, substring);
}

// recover-quarantine sends a row batch as the body of a request.
void decode_as_recovered_rows(std::string body) {
  static const ShardRouter router(ClusterMap{.shards_per_group = 1, .shards = std::vector<ShardPlacement>(2)});
  InsertRequest request{.format = BodyFormat::kRecoveredRows,
                        .body = std::move(body),
                        .idempotency_key = "key",
                        .format_version = kClusterFormatVersion};
  const auto batch = capture_failure([&] { return decode_batch(request, router, 0, 1 << 16); });
  if (!batch) return;
  for (const DecodedPiece& piece : batch->pieces) {
    const KeyedRows rows{{}, piece.rows.encode_rows()};
    build_part({&rows, 1}, 0);
  }
}

Rows split_into_rows(std::string_view text) {
  Rows rows;
  while (!text.empty() && rows.size() < 20) {
    const std::string line(text.substr(0, text.find('\n')));
    text.remove_prefix(std::min(text.size(), line.size() + 1));
    rows.push_back({static_cast<int64_t>(line.size() % 3),
                    line.substr(0, 1),
                    "",
                    line,
                    {{line.substr(0, line.find(' ')), line}, {line.substr(line.size() / 2), line.substr(0, 20)}}});
  }
  return rows;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  const Rows rows = split_into_rows(text);
  check_round_trip(rows, rows.empty() ? "" : std::string_view(rows.front().message));

  std::string batch(encode_batch(split_into_rows("a\xffx 1\n0123456789abcdef")).get_view());
  batch.replace(size == 0 ? 0 : data[0] % batch.size(), size % 8, text.substr(size / 2));
  const KeyedRows hostile{{}, SharedBytes(batch)};
  Rows decoded;
  const Status status = capture_failure(
      [&] { visit_batch_rows(hostile.rows, [&](const Row& row) { decoded.push_back(copy_row(row, 0)); }); });
  const Result<BuiltPart> part = capture_failure([&] { return build_part({&hostile, 1}, 0); });
  WINTRAIL_CHECK(static_cast<bool>(status) == static_cast<bool>(part), "the two readers of a row batch disagree");
  if (part)
    WINTRAIL_CHECK(OpenPart(part->bytes).read_all_rows() == compute_expected_rows({&decoded, 1}), "rows changed");

  for (const std::string& body : {text, batch, std::string(encode_batch(rows).get_view())})
    decode_as_recovered_rows(body);

  // A piece table comes from the network too.
  BlockRows block{{hostile.rows}};
  for (size_t index = 0; index + 1 < std::min<size_t>(size, 6); index += 2)
    block.add_piece({}, {}, data[index] % 4, data[index + 1] % 4);
  (void)capture_failure([&] { return build_part(block, 0, 0); });
  return 0;
}

}  // namespace wintrail::part_model
