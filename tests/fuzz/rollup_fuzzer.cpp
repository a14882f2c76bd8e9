// Reads, merges and queries hostile rollups. The input is a list of edits to those of a valid part.
#include <fuzzer/FuzzedDataProvider.h>

#include <numeric>

#include "part/codec/integer_codec.h"
#include "query/logql/parser.h"
#include "query/pipeline/scan_plan.h"
#include "query/shard/fragment_filter.h"
#include "query/shard/tuple_columns.h"
#include "support/part_model.h"
#include "support/rollup_model.h"
#include "support/string_file.h"

namespace wintrail::part_model {
namespace {

using namespace columnar;

struct Sample {
  BuiltPart part;
  FileRange rollups;  // Of its only rollup.
  FileRange directory;
};

Sample make_sample() {
  Rows rows;
  for (int64_t index = 0; index < 200; ++index) {
    const std::array<std::string, 4> messages = {
        fmt::format("timeout {} of task {} timeout", index, char('g' + (index % 3))),
        fmt::format(R"({{"status":{}}})", 200 + (index % 3)), "",
        "failure" + std::string(600, '.') + "\n\tat Worker.run(timeout)"};
    rows.push_back({index * 1'000'000'000,
                    index % 5 == 0 ? "a" : "b",
                    index % 7 == 0 ? "error" : "info",
                    messages[index % messages.size()],
                    {{"host", std::to_string(index % 11)}, {"zone", "z"}, {"user", std::to_string(index)}}});
  }
  const BuiltPart part = merge_in_memory(std::vector{build_block(rows)});
  const std::unique_ptr<PartInput> file = make_part_input(part.bytes);
  const FileRange directory = read_footer(*file).rollup_directory;
  const RollupEntry entry = read_rollup_directory(*file, directory).rollups.at(0);
  return {part, {entry.offset, std::reduce(entry.section_sizes.begin(), entry.section_sizes.end())}, directory};
}

void query_rollup(const PartInput& file, const RollupEntry& entry) {
  static const ScanPlan plan = make_scan_plan(logql::parse_log_query("{} |= `timeout` != `task g`", {}));
  const RollupCells cells(file, entry);
  static_cast<void>(capture_failure([&] {
    const FragmentFilter filter(plan.message_filters);
    const RollupFragments fragments(file, entry, cells);
    ByteBuffer postings;
    entry.read_section(file, kPostingSection, postings);
    filter.count_cell_rows(filter.search_entries(fragments, kNeverCancelled), fragments.get_directory(), postings,
                           cells, list_indexes(cells.services.size()));
  }));
  RollupAggregates aggregates(file, entry, cells);
  const std::array<KeyName, 2> names = {KeyName(ColumnSource::kFields, compute_name_code("host")),
                                        KeyName(ColumnSource::kFields, compute_name_code("zone"))};
  TupleColumns tuples(cells, &aggregates, names);
  Buffer<TupleCount> counts;
  for (uint32_t service = 0; service < cells.services.size(); ++service) {
    Buffer<TupleCount> service_cells;
    for (uint32_t cell = cells.cell_offsets[service]; cell < cells.cell_offsets[service + 1]; ++cell)
      service_cells.push_back({cells.slots[cell], cells.classes[cell], cells.row_counts[cell], cell});
    if (!service_cells.empty()) tuples.add_service(service, service_cells, /*accepts_table=*/true, counts);
  }
  if (tuples.empty()) return;
  const GranuleMatch match = tuples.make_match();
  for (const TupleCount& count : counts)
    WINTRAIL_CHECK(count.tuple < match.granule->row_count, "a count has tuple {}", count.tuple);
  for (const auto& [source, name] : names) {
    for (const ColumnKey& key : tuples.find_columns(source, name)) {
      const Column column = tuples.read_column(key).value();
      WINTRAIL_CHECK(std::ranges::max(column.codes) < column.values.size(), "a code refers to no value");
    }
  }
}

void check_error(const Status& status) {
  WINTRAIL_CHECK(status || status.get_error().code == ErrorCode::kCorrupt, "unexpected failure: {}",
                 status.get_error().message);
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const Sample sample = make_sample();
  FuzzedDataProvider input(data, size);
  std::string bytes(sample.part.bytes.get_view());
  for (int edit = 0; edit < 6 && input.remaining_bytes() > 0; ++edit) {
    const FileRange range = input.ConsumeIntegralInRange(0, 7) == 0 ? sample.directory : sample.rollups;
    const auto offset = range.offset + input.ConsumeIntegralInRange<size_t>(0, range.byte_count - 5);
    const std::string text = input.ConsumeBytesAsString(input.ConsumeIntegralInRange<size_t>(1, 5));
    bytes.replace(offset, text.size(), text);
  }
  const BuiltPart part{{}, SharedBytes(bytes)};
  check_error(capture_failure([&] { read_rollups(part.bytes); }));
  check_error(capture_failure([&] {
    const std::unique_ptr<PartInput> file = make_part_input(part.bytes);
    for (const RollupEntry& entry : read_rollup_directory(*file, sample.directory).rollups) query_rollup(*file, entry);
  }));
  check_error(capture_failure([&] {
    read_rollups(merge_in_memory(std::vector{sample.part, part}, {.min_rollup_source_row_count = 0}).bytes);
  }));
  return 0;
}

}  // namespace wintrail::part_model
