#include "support/part_model.h"

#include <algorithm>
#include <tuple>

#include "part/row_batch.h"
#include "support/string_file.h"

namespace wintrail::part_model {

std::ostream& operator<<(std::ostream& stream, const OwnedRow& row) {
  stream << fmt::format("{{{} {:.40} {:.40} block {} '{:.400}'", row.timestamp_ns, row.service, row.level,
                        row.block_index, row.message);
  for (const OwnedField& field : row.fields) stream << fmt::format(" {:.40}={:.80}", field.path, field.value);
  return stream << '}';
}

OwnedRow copy_row(const Row& row, uint32_t block_index) {
  OwnedRow copy{row.timestamp_ns, std::string(row.service), std::string(row.level), std::string(row.message), {},
                block_index};
  for (const Field& field : row.fields)
    copy.fields.push_back({std::string(field.path), std::string(field.value), field.type});
  return copy;
}

SharedBytes encode_batch(std::span<const OwnedRow> rows) {
  RowBatchBuilder builder;
  std::vector<Field> fields;
  for (const OwnedRow& row : rows) {
    fields.clear();
    for (const OwnedField& field : row.fields) fields.push_back({field.path, field.value, field.type});
    builder.add_row({row.timestamp_ns, row.service, row.level, row.message, fields});
  }
  return builder.finish();
}

BuiltPart build_block(const Rows& rows, size_t batch_row_count, int64_t insert_time_ns) {
  std::vector<KeyedRows> batches;
  for (size_t first = 0; first < rows.size(); first += batch_row_count) {
    batches.push_back({{static_cast<uint32_t>(insert_time_ns), 0, static_cast<uint32_t>(batches.size())},
                       encode_batch(std::span(rows).subspan(first, std::min(batch_row_count, rows.size() - first)))});
  }
  return build_part(batches, insert_time_ns, std::nullopt, /*may_use_row_codec=*/batches.size() % 2 == 1);
}

BuiltPart merge_in_memory(std::span<const BuiltPart> sources, const MergeOptions& options) {
  std::vector<std::unique_ptr<PartInput>> files;
  for (const BuiltPart& source : sources) files.push_back(make_part_input(source.bytes));
  StringWritableFile output;
  const PartSummary summary = merge_parts(files, output, std::atomic<bool>(false), options);
  return {summary, output.take_bytes()};
}

Rows make_rare_key_rows() {
  Rows rows;
  for (const char* service : {"a", "b", "c"})
    rows.insert(rows.end(), 4096, {0, service, "info", "", {{"host", "host-0"}}});
  for (int64_t index = 0; index < 300; ++index) {
    OwnedRow& row = rows.emplace_back(OwnedRow{index, "d", "info", index == 7 ? "build_1742" : ""});
    row.fields = {{"host", fmt::format("host-{}", index / 100)}, {"k0", fmt::format("u_{:x}", index * index)}};
    for (int64_t key = 0; key < 70 && index % 100 == 1; ++key)
      row.fields.push_back({fmt::format("attribute_{}", key + (index / 2)), key % 3 == 0 ? "true" : "none"});
  }
  return rows;
}

Rows compute_expected_rows(std::span<const Rows> blocks) {
  std::vector<std::tuple<std::string_view, int64_t, uint32_t, size_t>> keys;
  for (uint32_t block_index = 0; block_index < blocks.size(); ++block_index) {
    for (size_t index = 0; const OwnedRow& row : blocks[block_index]) {
      keys.emplace_back(row.service, row.timestamp_ns, block_index, index++);
    }
  }
  std::ranges::sort(keys);
  Rows rows;
  for (const auto& [service, timestamp_ns, block_index, index] : keys) {
    rows.emplace_back(blocks[block_index][index]).block_index = block_index;
  }
  return rows;
}

OpenPart::OpenPart(const SharedBytes& bytes) : reader(cache, PartId(1), make_part_input(bytes)) {}

void OpenPart::visit_granules(const GranuleFilter& filter, const std::function<void(const GranuleMatch&)>& visit) {
  for (const GranuleMatch& match : reader.find_granules(filter)) {
    granule_reader.open_granule(reader, match.granule);
    visit(match);
  }
}

Rows OpenPart::read_granule_rows(const Granule& granule) {
  Rows rows;
  for (uint32_t row = 0; row < granule.row_count; ++row) {
    rows.push_back(copy_row(granule_reader.read_row(row), granule_reader.read_block_indexes()[row]));
  }
  return rows;
}

Rows OpenPart::read_all_rows() {
  std::vector<Rows> segments;
  visit_granules({.tenant = std::nullopt}, [&](const GranuleMatch& match) {
    segments.resize(match.granule->segment_index + 1);
    std::ranges::move(read_granule_rows(*match.granule), std::back_inserter(segments.back()));
  });
  const auto get_key = [](const OwnedRow& row) { return std::tie(row.service, row.timestamp_ns, row.block_index); };
  Rows rows;
  for (const Rows& segment : segments)
    std::ranges::merge(std::exchange(rows, {}), segment, std::back_inserter(rows), {}, get_key, get_key);
  return rows;
}

}  // namespace wintrail::part_model
