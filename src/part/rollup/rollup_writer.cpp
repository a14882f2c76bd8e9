#include "part/rollup/rollup_writer.h"

#include <array>
#include <numeric>

#include "common/encoding.h"
#include "part/granule/limits.h"
#include "part/service_key.h"

namespace wintrail::columnar {
namespace {

// A query of one service reads all of its rollup, and a query of all services the fragments that rollups repeat.
constexpr uint64_t kRollupsPerPart = 16;
constexpr uint64_t kMinFullRowCount = 1 << 16;
constexpr size_t kFullWeight = 4 << 20;
constexpr size_t kFullClassCount = 128;
constexpr size_t kMaxClassCount = kMaxGranuleLevels;
constexpr size_t kMaxServiceCellCount = 1 << 16;

// Rollups take at most this share of the other bytes of a part, and an allowance. That is for the text which the few
// rows of a small part do not amortise.
constexpr uint64_t kPartBytesPerRollupByte = 25;
constexpr uint64_t kMinAllowanceBytes = 16 << 10;
constexpr uint64_t kMaxAllowanceBytes = 2 << 20;
constexpr uint64_t kSourceBytesPerAllowanceByte = 8;
// Before its granules are written, a part is expected to be at least this much smaller than its sources.
constexpr uint64_t kMergeCompressionRatio = 3;

}  // namespace

RollupWriter::RollupWriter(SectionWriter& output, uint64_t source_byte_count, uint64_t source_row_count)
    : output_(output),
      source_byte_count_(source_byte_count),
      full_row_count_(std::max(kMinFullRowCount, source_row_count / kRollupsPerPart)) {}

void RollupWriter::begin_service(std::string_view service) {
  const bool has_other_tenant = has_service_ && get_key_tenant(service) != get_key_tenant(service_.get_view());
  finish_service();
  if (has_other_tenant || rollup_->row_count >= full_row_count_ || rollup_->get_weight() >= kFullWeight ||
      rollup_->cells.get_class_count() >= kFullClassCount) {
    write_rollup();
  }
  service_.clear();
  service_.append(service);
  has_service_ = true;
}

void RollupWriter::add_service_rows(uint64_t row_count) {
  service_row_count_ += row_count;
  if (service_row_count_ > UINT32_MAX || rollup_->cells.get_service_cell_count() > kMaxServiceCellCount ||
      rollup_->cells.get_class_count() > kMaxClassCount) {
    drop_service();
  }
}

void RollupWriter::drop_service() {
  is_service_dropped_ = true;
  rollup_->cells.drop_service_cells();
  rollup_->fragments.drop_service();
  rollup_->aggregates.drop_service();
}

void RollupWriter::finish_service() {
  if (!std::exchange(has_service_, false)) return;
  rollup_->fragments.finish_service(rollup_->cells.finish_service(service_.get_view()));
  rollup_->aggregates.finish_service(rollup_->cells.get_service_slots(), service_row_count_);
  rollup_->row_count += std::exchange(service_row_count_, 0);
  is_service_dropped_ = false;
}

void RollupWriter::end_segment() {
  finish_service();
  write_rollup();
  ++segment_index_;
}

uint64_t RollupWriter::get_remaining_bytes() const {
  const uint64_t part_bytes =
      std::max(output_.get_offset() - written_byte_count_, source_byte_count_ / kMergeCompressionRatio);
  const uint64_t budget =
      (part_bytes / kPartBytesPerRollupByte) +
      std::min(kMinAllowanceBytes + (source_byte_count_ / kSourceBytesPerAllowanceByte), kMaxAllowanceBytes);
  return budget - std::min(budget, written_byte_count_ + directory_byte_count_);
}

void RollupWriter::write_rollup() {
  if (rollup_->cells.get_services().size() == 0) return;
  const std::unique_ptr<OpenRollup> rollup = std::exchange(rollup_, std::make_unique<OpenRollup>());
  ++generation_;
  const StringList& services = rollup->cells.get_services();
  RollupEntry entry{segment_index_, std::string(services[0]), std::string(services[services.size() - 1]),
                    output_.get_offset()};
  entry.decoded_byte_count = rollup->get_weight();
  std::array<ByteBuffer, kRollupSectionCount> sections;
  rollup->cells.write_section(sections[kCellSection]);
  rollup->fragments.write_sections(sections[kFragmentSection], sections[kPostingSection]);
  rollup->aggregates.write_sections(sections[kAggregateKeySection], sections[kAggregateValueSection],
                                    sections[kAggregateTableSection]);
  const auto count_bytes = [&](RollupSection first, RollupSection end) {
    return std::accumulate(&sections[first], sections.data() + end, uint64_t{0},
                           [](uint64_t sum, const ByteBuffer& bytes) { return sum + bytes.size() + sizeof(uint64_t); });
  };
  const uint64_t required_bytes = count_bytes(kCellSection, kFragmentSection) + encode_value(entry).size();
  uint64_t fragment_bytes = count_bytes(kFragmentSection, kAggregateKeySection);
  uint64_t aggregate_bytes = count_bytes(kAggregateKeySection, kRollupSectionCount);
  while (required_bytes + fragment_bytes + aggregate_bytes > get_remaining_bytes()) {
    directory_.is_complete = false;
    if (fragment_bytes + aggregate_bytes == 0) return;
    (fragment_bytes > aggregate_bytes ? fragment_bytes : aggregate_bytes) = 0;
  }
  for (size_t section = 0; section < kRollupSectionCount; ++section) {
    if (section != kCellSection && (section < kAggregateKeySection ? fragment_bytes : aggregate_bytes) == 0) {
      entry.section_sizes.push_back(0);
      continue;
    }
    output_.get_buffer().append(sections[section]);
    entry.section_sizes.push_back(output_.end_section().byte_count);
  }
  written_byte_count_ += output_.get_offset() - entry.offset;
  directory_byte_count_ += encode_value(entry).size();
  directory_.rollups.push_back(std::move(entry));
}

FileRange RollupWriter::finish() {
  output_.get_buffer().append(encode_value(directory_));
  return output_.end_section();
}

}  // namespace wintrail::columnar
