#include "recovery/abandoned_block.h"

#include <numeric>

#include "part/row_batch.h"
#include "recovery/block_quarantine.h"

namespace wintrail {
namespace {

// Without origins, the block is one batch with several keys.
std::vector<KeyedRows> split_batches(const AppendBlockRequest& request) {
  const std::vector<BatchKey>& keys = request.keys;
  if (keys.empty()) return {{.rows = request.rows}};
  const std::vector<uint32_t>& key_counts = request.origins.batch_key_counts;
  const std::vector<uint32_t>& batch_indexes = request.origins.row_batch_indexes;
  if (key_counts.empty())
    return {{.key = keys.front(), .rows = request.rows, .omission_keys = {keys.begin() + 1, keys.end()}}};
  if (std::reduce(key_counts.begin(), key_counts.end(), size_t{0}) != keys.size() || std::ranges::min(key_counts) == 0)
    throw_failure(ErrorCode::kCorrupt, "the row origins of a block do not match its {} keys", keys.size());

  std::vector<RowBatchBuilder> builders(key_counts.size());
  size_t row_index = 0;
  visit_batch_rows(request.rows, [&](const Row& row) { builders.at(batch_indexes.at(row_index++)).add_row(row); });
  std::vector<KeyedRows> batches;
  auto key = keys.begin();
  for (size_t index = 0; index < builders.size(); key += key_counts[index++])
    batches.push_back(
        {.key = *key, .rows = builders[index].finish(), .omission_keys = {key + 1, key + key_counts[index]}});
  return batches;
}

}  // namespace

std::vector<AppendBlockRequest> extract_blocks(FileSystem& file_system, const VisiblePart& held, BlockRange blocks) {
  if (blocks.empty()) return {};
  const uint64_t first_index = blocks.first.value - held.part.blocks.first.value;
  const uint64_t block_count = blocks.last.value + 1 - blocks.first.value;
  const RowOrigins origins = read_row_origins(*held.make_input(file_system), held.part.summary.row_count);
  std::vector<AppendBlockRequest> requests(
      block_count, {.insert_time_ns = held.part.max_insert_time_ns, .origins = {origins.batch_key_counts}});
  std::vector<RowBatchBuilder> builders(block_count);
  const auto add_row = [&](RowLocation location, const Row& row) {
    const uint64_t index = location.block_index - first_index;
    if (index >= block_count) return;
    builders[index].add_row(row);
    if (!origins.batch_key_counts.empty())
      requests[index].origins.row_batch_indexes.push_back(origins.row_batch_indexes.at(location.row_index));
  };
  visit_part_rows(held.make_input(file_system), add_row, held.mask ? *held.mask : RowMask());
  for (size_t index = 0; index < block_count; ++index) requests[index].rows = builders[index].finish();
  for (BlockKeys& block : read_batch_keys(*held.make_input(file_system), first_index, INT64_MAX)) {
    if (block.block_index - first_index < block_count)
      requests[block.block_index - first_index].keys = std::move(block.keys);
  }
  return requests;
}

std::optional<AppendBlockRequest> remove_stored_batches(AppendBlockRequest request,
                                                        const std::set<BatchKey>& stored_keys) {
  const std::vector<KeyedRows> batches = split_batches(request);
  request.keys.clear();
  request.origins = {};
  RowBatchBuilder builder;
  for (const KeyedRows& batch : batches) {
    const bool is_stored = stored_keys.contains(batch.key);
    if (std::ranges::any_of(batch.omission_keys,
                            [&](const BatchKey& key) { return stored_keys.contains(key) != is_stored; }))
      return std::nullopt;
    if (is_stored) continue;
    visit_batch_rows(batch.rows, [&](const Row& row) {
      builder.add_row(row);
      request.origins.row_batch_indexes.push_back(request.origins.batch_key_counts.size());
    });
    request.keys.push_back(batch.key);
    std::ranges::copy(batch.omission_keys, std::back_inserter(request.keys));
    request.origins.batch_key_counts.push_back(1 + batch.omission_keys.size());
  }
  request.rows = builder.finish();
  return request;
}

BuiltPart build_block(const AppendBlockRequest& request, TimeBounds time) {
  return build_part(split_batches(request), time.max_time_ns, time.min_time_ns);
}

}  // namespace wintrail
