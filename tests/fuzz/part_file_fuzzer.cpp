// Reads and merges hostile part files. The input is a list of edits to a valid part, because no mutation of raw bytes
// would find the structure; fuzzing builds skip checksums, so the edits reach the decoders.
#include <fuzzer/FuzzedDataProvider.h>

#include "support/part_model.h"
#include "support/string_file.h"

namespace wintrail::part_model {
namespace {

BuiltPart make_sample_block(int64_t row_count, int64_t first_timestamp_ns) {
  Rows rows;
  for (int64_t index = 0; index < row_count; ++index) {
    const uint64_t bits = (index + 1) * uint64_t{0x9e3779b97f4a7c15};
    OwnedRow& row = rows.emplace_back(
        OwnedRow{first_timestamp_ns + (index * index), index % 9 == 0 ? "a" : "b", index % 20 == 0 ? "error" : "info"});
    row.message = index % 7 == 0 ? fmt::format("timeout of request {:x} in worker {}", bits, char('g' + (index % 19)))
                                 : fmt::format("offset {} took {} ms", 1000 * index, bits >> (48 + (bits >> 60)));
    for (int frame = 0; frame < 30 && index % 50 == 2; ++frame) {
      row.message += fmt::format("\n\tat Worker.java:{}", (bits >> frame) % 5);
    }
    row.fields.push_back({"host", fmt::format("host-{}", bits % 31)});
    if (index % 5 == 0) row.fields.push_back({fmt::format("p{}{}k{}", bits % 2, kPathSeparator, bits % 3), "1"});
    if (index % 11 == 0) row.fields.push_back({"trace", fmt::format("{:x}", ~bits), FieldType::kJson});
  }
  return build_block(rows);
}

// Its records are stored with references, and its merge has numeric columns.
BuiltPart make_wide_block() {
  Rows rows;
  for (int64_t index = 0; index < 20; ++index) {
    OwnedRow& row = rows.emplace_back(OwnedRow{index, "a", "info"});
    for (int key = 0; key < 60; ++key) {
      row.fields.push_back({fmt::format("k{}", key), key % 4 == 0 ? fmt::format("{}.5", index * key) : "value"});
    }
    row.fields.push_back({"long", std::string(4 * index, 'x')});
  }
  return build_block(rows);
}

void read_part(const SharedBytes& bytes) {
  OpenPart part(bytes);
  part.visit_granules({}, [&](const GranuleMatch& match) {
    GranuleReader& reader = part.granule_reader;
    // Each column fails separately, so that one error does not hide the decoders after it.
    static_cast<void>(capture_failure([&] { reader.find_message_rows("t 1", 0, match.granule->row_count); }));
    static_cast<void>(capture_failure([&] {
      for (uint32_t key = 0; key < reader.read_field_keys().size(); ++key) reader.read_field_column(key);
    }));
    part.read_granule_rows(*match.granule);
  });
  part.reader.find_granules({.service = "b", .id_tokens = find_id_tokens("9e3779b97f4a7c15")});
  part.reader.load_time_histogram();
  read_batch_keys(*make_part_input(bytes), 0, 0);
}

void check_error(const Status& status) {
  WINTRAIL_CHECK(
      status || status.get_error().code == ErrorCode::kCorrupt || status.get_error().code == ErrorCode::kUnsupported,
      "unexpected failure: {}", status.get_error().message);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const std::vector<BuiltPart> samples = {
      make_sample_block(3, 0), make_sample_block(60, 0), make_wide_block(),
      merge_in_memory(std::vector{make_wide_block()}),
      merge_in_memory(std::vector{make_sample_block(160, 0), make_sample_block(160, 5000)})};
  FuzzedDataProvider input(data, size);
  std::string bytes(samples[input.ConsumeIntegralInRange<size_t>(0, samples.size() - 1)].bytes.get_view());
  for (int edit = 0; edit < 6 && input.remaining_bytes() > 0; ++edit) {
    const auto offset = input.ConsumeIntegralInRange<size_t>(0, bytes.size() - 1);
    const std::string text = input.ConsumeBytesAsString(input.ConsumeIntegralInRange<size_t>(1, 5));
    bytes.replace(offset, text.size(), text);
  }
  const BuiltPart part{{}, SharedBytes(bytes)};
  check_error(capture_failure([&] { read_part(part.bytes); }));
  check_error(capture_failure([&] { merge_in_memory(std::vector{samples[0], part}); }));
  return 0;
}

}  // namespace wintrail::part_model
