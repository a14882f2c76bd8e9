#include "part/file/batch_keys.h"

namespace wintrail {
namespace columnar {
namespace {

constexpr size_t kFullPageBytes = 256 << 10;

static_assert(sizeof(BatchKey) == 12, "keys are stored as they are in memory");

}  // namespace

void BatchKeyWriter::add_block(const BlockKeys& block) {
  ByteBuffer& buffer = output_.get_buffer();
  const size_t initial_size = buffer.size();
  write_varint(buffer, block.block_index);
  write_fixed(buffer, block.insert_time_ns);
  write_varint(buffer, block.keys.size());
  buffer.append({reinterpret_cast<const char*>(block.keys.data()), block.keys.size() * sizeof(BatchKey)});
  page_.last_block_index = block.block_index;
  page_.max_insert_time_ns =
      page_.range.byte_count == 0 ? block.insert_time_ns : std::max(page_.max_insert_time_ns, block.insert_time_ns);
  page_.range.byte_count += buffer.size() - initial_size;
  if (page_.range.byte_count >= kFullPageBytes) end_page();
}

void BatchKeyWriter::end_page() {
  if (page_.range.byte_count == 0) return;
  page_.range = output_.end_section();
  pages_.push_back(std::exchange(page_, {}));
}

std::vector<KeyPageEntry> BatchKeyWriter::finish() {
  end_page();
  return std::move(pages_);
}

void visit_batch_keys(const PartInput& file, const Footer& footer, uint64_t min_block_index, int64_t min_insert_time_ns,
                      const std::function<void(BlockKeys)>& visit, KeyReadLimits limits) {
  ByteBuffer buffer;
  uint64_t next_block_index = 0;
  uint64_t key_count = 0;
  for (const KeyPageEntry& page : footer.key_pages) {
    if (page.last_block_index < limits.first_block_index) continue;
    if (page.last_block_index < min_block_index && page.max_insert_time_ns < min_insert_time_ns) continue;
    for (ByteReader input = read_section(file, page.range, buffer); !input.empty();) {
      BlockKeys block;
      block.block_index = input.read_bounded_varint(footer.block_count - 1);
      check_format(block.block_index >= next_block_index, "batch keys are not in block order");
      next_block_index = block.block_index + 1;
      block.insert_time_ns = input.read_fixed<int64_t>();
      const std::string_view keys = input.read_bytes(input.read_bounded_varint(UINT32_MAX) * sizeof(BatchKey));
      if (block.block_index < limits.first_block_index) continue;
      if (block.block_index < min_block_index && block.insert_time_ns < min_insert_time_ns) continue;
      block.keys.resize(keys.size() / sizeof(BatchKey));
      std::ranges::copy(keys, reinterpret_cast<char*>(block.keys.data()));
      key_count += block.keys.size();
      visit(std::move(block));
      if (key_count >= limits.max_key_count) return;
    }
  }
}

}  // namespace columnar

std::vector<BlockKeys> read_batch_keys(const PartInput& file, uint64_t min_block_index, int64_t min_insert_time_ns,
                                       KeyReadLimits limits) {
  std::vector<BlockKeys> blocks;
  columnar::visit_batch_keys(
      file, columnar::read_footer(file), min_block_index, min_insert_time_ns,
      [&](BlockKeys block) { blocks.push_back(std::move(block)); }, limits);
  return blocks;
}

}  // namespace wintrail
