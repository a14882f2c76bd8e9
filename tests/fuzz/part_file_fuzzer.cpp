// Reads and merges hostile part files. The input is a list of edits to a valid part, because no mutation of raw bytes
// would find the structure; fuzzing builds skip checksums, so the edits reach the decoders.
#include <fuzzer/FuzzedDataProvider.h>

#include "part/file/row_origins.h"
#include "support/part_model.h"
#include "support/rollup_model.h"
#include "support/string_file.h"
#include "support/version_one_parts.h"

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

// Its merge has a message table, with whole templates or only their tails, and two time segments.
BuiltPart make_structured_block(bool has_many_templates) {
  Rows rows;
  for (int64_t index = 0; index < 60; ++index) {
    const uint64_t bits = (index + 1) * uint64_t{0x9e3779b97f4a7c15};
    const std::string word(has_many_templates ? index : index % 2, 'w');
    rows.push_back({index == 0 ? INT64_MAX : index, "a", "info",
                    index % 9 == 0   ? fmt::format("text {} {:x}", index, bits)
                    : index % 4 == 0 ? fmt::format("k0={}.5 host=\"{}\"", index, word)
                                     : fmt::format(R"({{"k0":{},"p":{{"host":"{}-{}"}},"trace":"{:x}"}})", index, word,
                                                   index % 3, bits)});
  }
  return build_block(rows);
}

void read_columns(GranuleReader& reader, ColumnSource source, std::string_view name) {
  const auto check_entry_count = [&](EntryKind kind, size_t count) {
    if (kind == EntryKind::kRow) return;
    WINTRAIL_CHECK(
        count == reader.read_entry_row_counts(kind).size() && std::ranges::max(reader.read_row_entries(kind)) < count,
        "a column has {} entries", count);
  };
  if (source != ColumnSource::kFields) check_entry_count(EntryKind::kTemplate, reader.read_message_formats().size());
  for (const ColumnKey& key : reader.find_columns(source, compute_name_code(name))) {
    reader.read_number_range(key);
    if (const auto column = reader.match_column(key, "1"))
      check_entry_count(column->entry_kind, column->matches.size());
    if (const auto column = reader.read_number_column(key))
      check_entry_count(column->entry_kind, column->numbers.size());
    if (const auto column = reader.read_column(key)) {
      check_entry_count(column->entry_kind, column->codes.size());
      WINTRAIL_CHECK(std::ranges::max(column->codes) < column->values.size(), "a code refers to no value");
      for (const std::string_view value : column->values) compute_name_code(value);
    }
  }
}

void read_part(const SharedBytes& bytes) {
  OpenPart part(bytes);
  part.visit_granules({}, [&](const GranuleMatch& match) {
    GranuleReader& reader = part.granule_reader;
    // Each column fails separately, so that one error does not hide the decoders after it.
    static_cast<void>(capture_failure([&] { reader.find_message_rows("ww-1", 0, match.granule->row_count); }));
    static_cast<void>(capture_failure([&] { reader.read_row(match.granule->row_count / 2); }));
    static_cast<void>(capture_failure([&] { reader.find_message_rows("23", 0, match.granule->row_count); }));
    static_cast<void>(capture_failure([&] { reader.find_message_rows(":2", 0, match.granule->row_count); }));
    static_cast<void>(capture_failure([&] { reader.find_message_rows("t 1", 0, match.granule->row_count); }));
    static_cast<void>(capture_failure([&] { reader.find_message_rows("9e3779b97f", 0, match.granule->row_count); }));
    static_cast<void>(capture_failure([&] { reader.find_field_rows("1"); }));
    for (const ColumnSource source :
         {ColumnSource::kFields, ColumnSource::kJsonMessage, ColumnSource::kLogfmtMessage}) {
      for (const std::string_view name : {"host", "p.host", "trace", "k0", "attribute_60"}) {
        static_cast<void>(capture_failure([&] { read_columns(reader, source, name); }));
      }
    }
    part.read_granule_rows(*match.granule);
  });
  part.reader.find_granules({.service = "b", .id_tokens = find_id_tokens("9e3779b97f4a7c15")});
  // Repeated lookups copy the part's id index.
  for (int index = 0; index < 8; ++index)
    part.reader.probe_id_tokens(std::array{std::string("9e3779b97f4a7c15")}, ProbeWait::kFooter);
  const RequiredField field{compute_name_code("host"), "host-1"};
  part.reader.find_granules({.required_fields = {&field, 1}});
  part.reader.load_time_histogram();
  read_batch_keys(*make_part_input(bytes), 0, 0);
  read_row_origins(*make_part_input(bytes), /*row_count=*/100);
}

std::vector<BuiltPart> make_samples() {
  std::vector<BuiltPart> samples = {
      make_sample_block(3, 0), make_sample_block(60, 0), make_wide_block(),
      merge_in_memory(std::vector{make_wide_block()}),
      merge_in_memory(std::vector{make_sample_block(160, 0), make_sample_block(160, 5000)})};
  for (const std::string_view text :
       {kVersionOnePart, kVersionOneInsertedPart, kVersionOneWidePart, kVersionOneMergedWidePart})
    samples.push_back({{}, decode_base64(text)});
  for (const bool has_many_templates : {false, true})
    samples.push_back(merge_in_memory(std::vector{make_structured_block(has_many_templates)}));
  samples.push_back(merge_in_memory(std::vector{build_block(make_rare_key_rows())}));
  return samples;
}

void check_error(const Status& status) {
  WINTRAIL_CHECK(
      status || status.get_error().code == ErrorCode::kCorrupt || status.get_error().code == ErrorCode::kUnsupported,
      "unexpected failure: {}", status.get_error().message);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const std::vector<BuiltPart> samples = make_samples();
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
  check_error(capture_failure([&] { read_rollups(part.bytes); }));
  return 0;
}

}  // namespace wintrail::part_model
