#include "part/row_batch_indexer.h"

#include "common/result.h"

namespace wintrail::columnar {

void BatchIndexer::sort_rows(const Rows& rows, size_t group_count) {
  groups_.assign(group_count, {});
  for (const uint32_t group : rows.groups) ++groups_[group].row_count;
  uint32_t row_count = 0;
  for (Group& group : groups_) {
    group.first_row = row_count;
    row_count += std::exchange(group.row_count, 0);
  }
  order_.resize(row_count);
  uint32_t offset = sizeof kRowBatchVersion;
  for (uint32_t row = 0; row < row_count; ++row) {
    Group& group = groups_[rows.groups[row]];
    order_[group.first_row + group.row_count++] = {row, offset};
    offset += rows.entries[row].size;
  }
}

[[gnu::always_inline]] inline char* BatchIndexer::write_table(const Rows& rows, uint32_t group_index,
                                                              uint32_t batch_bytes, char* output) {
  Group& group = groups_[group_index];
  SelectionHeader header{group.table_offset, batch_bytes, 0, 0};
  uint64_t byte_count = sizeof kRowBatchVersion + kFixedBatchBytes;
  // Without a branch, because about every other service is new to its group.
  const auto select_text = [&](TextSelection& selection, TextList list, uint32_t text_index, uint32_t& count) {
    const TextUse use = selection.uses[text_index];
    const TextRange text = list.ranges[text_index];
    const uint32_t new_mask = use.group != group_index ? UINT32_MAX : 0;
    const uint32_t index = (count & new_mask) | (use.index & ~new_mask);
    selection.uses[text_index] = {group_index, index};
    selection.texts[count] = {list.offset + text.offset, text.size, text.hash};
    byte_count += (text.size + sizeof(uint32_t)) & new_mask;
    count -= new_mask;
    return index;
  };
  char* const start = std::exchange(output, output + sizeof header);
  for (const auto [row, offset] : order_.get_span(group.first_row, group.row_count)) {
    BatchRowEntry entry = rows.entries[row];
    entry.service_index = select_text(services_, rows.services, entry.service_index, header.service_count);
    entry.shape_index = select_text(shapes_, rows.shapes, entry.shape_index, header.shape_count);
    byte_count += entry.size + sizeof entry;
    store_unaligned(std::exchange(output, output + sizeof(RowReference)), RowReference{entry, offset});
  }
  store_unaligned(start, header);
  for (const auto& [selection, count] :
       {std::pair(&services_, header.service_count), std::pair(&shapes_, header.shape_count)}) {
    output = append_short_text(output, {reinterpret_cast<char*>(selection->texts.data()), count * sizeof(TextRange)});
  }
  group.table_bytes = output - start;
  group.byte_count = byte_count;
  return output;
}

std::span<const BatchIndexer::Group> BatchIndexer::append_tables(ByteBuffer& batch, const Rows& rows,
                                                                 size_t group_count) {
  constexpr size_t kMaxTableBytesPerRow = sizeof(SelectionHeader) + sizeof(RowReference) + (2 * sizeof(TextRange));
  const size_t max_table_bytes = kMaxTableBytesPerRow * rows.entries.size();
  if (batch.size() + max_table_bytes > UINT32_MAX) {
    throw_failure(ErrorCode::kTooLarge, "the request expands to more than {} bytes of rows; send smaller batches",
                  UINT32_MAX);
  }
  sort_rows(rows, group_count);
  services_.uses.assign(rows.services.ranges.size(), {});
  shapes_.uses.assign(rows.shapes.ranges.size(), {});
  services_.texts.resize(order_.size());
  shapes_.texts.resize(order_.size());
  const uint32_t batch_bytes = batch.size();
  char* output = batch.reserve_tail(max_table_bytes);
  for (uint32_t index = 0; index < group_count; ++index) {
    if (groups_[index].row_count == 0) continue;
    groups_[index].table_offset = output - batch.data();
    output = write_table(rows, index, batch_bytes, output);
  }
  batch.set_end(output);
  return groups_;
}

}  // namespace wintrail::columnar
