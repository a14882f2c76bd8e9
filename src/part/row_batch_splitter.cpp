#include "part/row_batch_splitter.h"

#include "common/result.h"
#include "part/codec/simd.h"

namespace wintrail::columnar {
namespace {

[[gnu::always_inline]] inline char* write_text_list(char* output, const char* padded_bytes,
                                                    std::span<const TextRange> texts) {
  for (const TextRange text : texts) {
    store_unaligned<uint32_t>(output, text.size);
    output += sizeof(uint32_t);
  }
  for (const TextRange text : texts) output = append_short_text(output, {padded_bytes + text.offset, text.size});
  return output;
}

}  // namespace

void BatchSplitter::sort_rows(const Rows& rows, size_t group_count) {
  groups_.assign(group_count, {});
  for (const uint32_t group : rows.groups) ++groups_[group].row_count;
  uint32_t row_count = 0;
  for (Group& group : groups_) {
    group.first_row = row_count;
    row_count += std::exchange(group.row_count, 0);
  }
  entries_.resize(row_count);
  row_offsets_.resize(row_count);
  uint64_t offset = 0;
  for (size_t index = 0; index < row_count; ++index) {
    Group& group = groups_[rows.groups[index]];
    const uint32_t position = group.first_row + group.row_count++;
    entries_[position] = rows.entries[index];
    row_offsets_[position] = offset;
    offset += rows.entries[index].size;
  }
}

void BatchSplitter::select_texts(const Rows& rows, uint32_t group_index) {
  Group group = groups_[group_index];
  // Without a branch, because about every other service is new to its group.
  const auto select_text = [&](TextSelection& selection, TextListView list, uint32_t text_index, uint32_t& count) {
    const TextUse use = selection.uses[text_index];
    const TextRange text = list.ranges[text_index];
    const uint32_t new_mask = use.group != group_index ? UINT32_MAX : 0;
    const uint32_t index = (count & new_mask) | (use.index & ~new_mask);
    selection.uses[text_index] = {group_index, index};
    selection.texts[group.first_row + count] = text;
    group.byte_count += (text.size + sizeof(uint32_t)) & new_mask;
    count -= new_mask;
    return index;
  };
  for (BatchRowEntry& entry : entries_.get_span(group.first_row, group.row_count)) {
    entry.service_index = select_text(services_, rows.services, entry.service_index, group.service_count);
    entry.shape_index = select_text(shapes_, rows.shapes, entry.shape_index, group.shape_count);
    group.byte_count += entry.size + sizeof entry;
  }
  if (group.row_count > 0) group.byte_count += sizeof kRowBatchVersion + kFixedBatchBytes;
  groups_[group_index] = group;
}

// A copy may write past its end, but not past the padding of its batch.
WINTRAIL_KERNEL void BatchSplitter::write_batches(const Rows& rows, char* output) const {
  for (const Group group : groups_) {
    if (group.row_count == 0) continue;
    *output++ = kRowBatchVersion;
    const char* const first_row = output;
    const std::span<const BatchRowEntry> entries = entries_.get_span(group.first_row, group.row_count);
    const uint64_t* offset = &row_offsets_[group.first_row];
    for (const BatchRowEntry& entry : entries)
      output = append_padded(output, {rows.padded_bytes + *offset++, entry.size});
    const BatchTrailer trailer{static_cast<uint64_t>(output - first_row), group.row_count, group.service_count,
                               group.shape_count};
    output = append_padded(output, {reinterpret_cast<const char*>(entries.data()), entries.size_bytes()});
    output = write_text_list(output, rows.services.padded_bytes,
                             services_.texts.get_span(group.first_row, group.service_count));
    output =
        write_text_list(output, rows.shapes.padded_bytes, shapes_.texts.get_span(group.first_row, group.shape_count));
    std::memcpy(output, &trailer, sizeof trailer);
    std::memset(output + sizeof trailer, 0, kPaddingBytes);
    output += kFixedBatchBytes;
  }
}

std::vector<SharedBytes> BatchSplitter::split_rows(const Rows& rows, size_t group_count, uint64_t max_bytes) {
  sort_rows(rows, group_count);
  services_.uses.assign(rows.services.ranges.size(), {});
  shapes_.uses.assign(rows.shapes.ranges.size(), {});
  services_.texts.resize(entries_.size());
  shapes_.texts.resize(entries_.size());
  uint64_t byte_count = 0;
  for (uint32_t index = 0; index < group_count; ++index) {
    select_texts(rows, index);
    byte_count += groups_[index].byte_count;
  }
  // Each batch repeats the shapes that it uses.
  if (byte_count > max_bytes) {
    throw_failure(ErrorCode::kTooLarge, "the request expands to more than {} bytes of rows; send smaller batches",
                  max_bytes);
  }
  const auto buffer = std::make_shared_for_overwrite<char[]>(byte_count);
  run_kernel<&BatchSplitter::write_batches>(this, rows, buffer.get());
  std::vector<SharedBytes> batches(group_count);
  const char* batch = buffer.get();
  for (size_t index = 0; index < group_count; batch += groups_[index++].byte_count) {
    if (groups_[index].row_count > 0) batches[index] = {buffer, {batch, groups_[index].byte_count}};
  }
  return batches;
}

}  // namespace wintrail::columnar
