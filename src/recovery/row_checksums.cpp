#include "recovery/row_checksums.h"

#include "common/checksum.h"
#include "common/encoding.h"
#include "part/event_marker.h"
#include "part/reader.h"
#include "part/service_key.h"

namespace wintrail {
namespace {

constexpr uint64_t kCacheBytes = uint64_t{1} << 20;

bool has_service_rows(std::span<const ServiceRun> runs, const ServiceTimeRanges& services) {
  return std::ranges::any_of(runs, [&](const ServiceRun& run) {
    const auto range = services.find(run.service);
    return range != services.end() && run.max_timestamp_ns >= range->second.first &&
           run.min_timestamp_ns <= range->second.second;
  });
}

}  // namespace

uint64_t compute_row_checksum(const Row& row, std::string& buffer) {
  buffer.clear();
  const auto append_text = [&](std::string_view text) {
    encoding::append_varint(buffer, text.size());
    buffer += text;
  };
  encoding::append_varint(buffer, row.timestamp_ns);
  for (const std::string_view text : {row.service, row.level, row.message}) append_text(text);
  for (const Field& field : row.fields) {
    // A batch that was retried across an upgrade has markers in only one of its copies.
    if (is_event_marker(field.path)) continue;
    append_text(field.path);
    append_text(field.value);
    buffer += static_cast<char>(field.type);
  }
  return compute_checksum(buffer);
}

void visit_row_checksums(FileSystem& file_system, const VisiblePart& held, const RowScope& scope,
                         const std::function<void(const RowChecksum&)>& visit) {
  PartCache cache(kCacheBytes);
  const PartReader part(cache, held.part.id, held.make_input(file_system));
  GranuleReader reader;
  std::string buffer;
  for (const auto& match : part.find_granules(
           {.min_timestamp_ns = scope.min_time_ns, .max_timestamp_ns = scope.max_time_ns, .tenant = scope.tenant})) {
    if (scope.services != nullptr && !has_service_rows(match.runs, *scope.services)) continue;
    reader.open_granule(part, match.granule);
    const auto block_indexes = reader.read_block_indexes();
    const auto masked_rows = held.mask ? held.mask->list_rows(match.granule->index) : std::vector<uint32_t>();
    for (uint32_t index = 0; index < block_indexes.size(); ++index) {
      const BlockNumber block = held.part.blocks.first + block_indexes[index];
      if (!scope.blocks.contains({block, block}) || std::ranges::binary_search(masked_rows, index)) continue;
      const Row row = reader.read_row(index);
      if (row.timestamp_ns >= scope.min_time_ns && row.timestamp_ns <= scope.max_time_ns &&
          (!scope.tenant || *scope.tenant == get_key_tenant(row.service))) {
        visit({block, match.granule->index, index, compute_row_checksum(row, buffer)});
      }
    }
  }
}

}  // namespace wintrail
