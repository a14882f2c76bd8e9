#include "support/rollup_model.h"

#include <numeric>

#include "part/file/footer.h"
#include "part/rollup/aggregate_section.h"
#include "part/rollup/fragment_section.h"
#include "support/string_file.h"

namespace wintrail::part_model {
namespace {

using namespace columnar;

void read_fragments(const PartInput& file, const RollupEntry& entry, const RollupCells& cells, RollupContent& content) {
  RollupFragments fragments(file, entry, cells);
  for (uint32_t index = 0; index < fragments.get_tags().size(); ++index) {
    content.text.append(fragments.get_text(index)).push_back('\n');
    fragments.visit_postings(index, [&](uint32_t cell, uint32_t) {
      WINTRAIL_CHECK(cell < cells.get_cell_count(), "a posting has cell {}", cell);
    });
  }
  match_fragments(fragments.get_texts(), fragments.get_tags(), "timeout of 1", /*ignores_ascii_case=*/true);
  for (size_t service = 0; service < cells.services.size(); ++service) {
    if (fragments.covers_service(service)) content.services_with_fragments.emplace(cells.services[service]);
  }
}

void read_aggregates(const PartInput& file, const RollupEntry& entry, const RollupCells& cells,
                     RollupContent& content) {
  RollupAggregates aggregates(file, entry, cells);
  for (const ColumnKey& key : aggregates.get_keys()) {
    content.text.append(key.path).push_back('\n');
    for (const std::string_view value : aggregates.read_values(key.index)) content.text.append(value).push_back('\n');
  }
  ServiceAggregates record;
  for (size_t service = 0; service < cells.services.size(); ++service) {
    if (!aggregates.read_service(service, record)) continue;
    std::set<std::string>& paths = content.covered_paths[std::string(cells.services[service])];
    for (const auto [key, code] : record.constants) paths.emplace(aggregates.get_keys()[key].path);
    for (const AggregateTable& table : record.tables) {
      for (const uint32_t key : table.keys) paths.emplace(aggregates.get_keys()[key].path);
      TupleCounts counts;
      aggregates.read_table(service, table, counts);
      for (const TupleCount& count : counts.counts)
        WINTRAIL_CHECK(count.tuple < table.tuple_count, "a count has tuple {}", count.tuple);
    }
  }
}

}  // namespace

RollupContent read_rollups(const SharedBytes& part_bytes) {
  const std::unique_ptr<PartInput> file = make_part_input(part_bytes);
  const FileRange range = read_footer(*file).rollup_directory;
  const RollupDirectory directory = read_rollup_directory(*file, range);
  RollupContent content{range.byte_count, directory.is_complete};
  for (const RollupEntry& entry : directory.rollups) {
    content.byte_count += std::reduce(entry.section_sizes.begin(), entry.section_sizes.end(), uint64_t{0});
    RollupCells cells(*file, entry);
    cells.read_byte_counts();
    for (size_t index = 0; index < cells.levels.size(); ++index)
      content.text.append(cells.levels[index]).push_back('\n');
    for (size_t service = 0; service < cells.services.size(); ++service) {
      content.text.append(cells.services[service]).push_back('\n');
      for (uint32_t cell = cells.cell_offsets[service]; cell < cells.cell_offsets[service + 1]; ++cell)
        content.row_counts[std::string(cells.services[service])] += cells.row_counts[cell];
    }
    if (entry.has_section(kFragmentSection)) read_fragments(*file, entry, cells, content);
    if (entry.has_section(kAggregateKeySection)) read_aggregates(*file, entry, cells, content);
  }
  return content;
}

}  // namespace wintrail::part_model
