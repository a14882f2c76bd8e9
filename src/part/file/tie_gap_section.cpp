#include "part/file/tie_gap_section.h"

#include "common/encoding.h"
#include "part/file/index_page.h"
#include "part/granule/granule_decoder.h"

namespace wintrail {
namespace {

constexpr size_t kMaxGapBytes = size_t{16} << 20;
constexpr size_t kGroupOverheadBytes = 96;

size_t estimate_group_bytes(size_t run_count) { return kGroupOverheadBytes + (run_count * sizeof(uint32_t)); }

// `is_omitted` has an element for each row that remains in `old_lengths`. Those are empty for a group without gaps.
std::vector<uint32_t> add_omitted_rows(std::vector<uint32_t> old_lengths, const std::vector<bool>& is_omitted) {
  if (old_lengths.empty()) old_lengths = {static_cast<uint32_t>(is_omitted.size())};
  std::vector<uint32_t> lengths = {0};
  const auto append_rows = [&lengths](bool are_omitted, uint32_t row_count) {
    if (are_omitted != (lengths.size() % 2 == 0)) lengths.push_back(0);
    lengths.back() += row_count;
  };
  size_t row = 0;
  for (size_t index = 0; index < old_lengths.size(); ++index) {
    if (index % 2 == 1) {
      append_rows(/*are_omitted=*/true, old_lengths[index]);
      continue;
    }
    columnar::check_format(old_lengths[index] <= is_omitted.size() - row, "tie gaps disagree with the rows");
    for (const size_t end = row + old_lengths[index]; row < end; ++row) append_rows(is_omitted[row], 1);
  }
  return lengths;
}

// Takes the rows of a part in order, and adds the omitted ones to its gaps.
class GapRecorder {
 public:
  explicit GapRecorder(TieGaps& gaps) : gaps_(gaps), byte_count_(estimate_memory_bytes(gaps)) {}

  void add_row(const TieGroup& group, bool is_omitted) {
    if (group != group_) end_group();
    group_ = group;
    is_omitted_.push_back(is_omitted);
    omitted_count_ += is_omitted ? 1 : 0;
  }

  void end_group() {
    if (omitted_count_ == is_omitted_.size()) {
      if (omitted_count_ > 0) gaps_.run_lengths.erase(group_);
    } else if (omitted_count_ > 0 &&
               (is_omitted_.size() > kMaxUnrecordedTieCount || gaps_.run_lengths.contains(group_))) {
      std::vector<uint32_t>& lengths = gaps_.run_lengths[group_];
      byte_count_ -= lengths.empty() ? 0 : estimate_group_bytes(lengths.size());
      lengths = add_omitted_rows(std::move(lengths), is_omitted_);
      byte_count_ += estimate_group_bytes(lengths.size());
    }
    gaps_.omitted_row_count += std::exchange(omitted_count_, 0);
    is_omitted_.clear();
  }

  bool is_full() const { return byte_count_ > kMaxGapBytes; }

 private:
  TieGaps& gaps_;
  size_t byte_count_;
  TieGroup group_;
  std::vector<bool> is_omitted_;  // For each row of group_ so far.
  size_t omitted_count_ = 0;
};

}  // namespace

size_t estimate_memory_bytes(const TieGaps& gaps) {
  size_t byte_count = sizeof gaps;
  for (const auto& [group, lengths] : gaps.run_lengths) byte_count += estimate_group_bytes(lengths.size());
  return byte_count;
}

namespace columnar {

TieGaps read_tie_gaps(const PartInput& file, const Footer& footer) {
  TieGaps gaps{.omitted_row_count = footer.recorded_omitted_row_count};
  if (footer.tie_gaps.byte_count == 0) return gaps;
  ByteBuffer buffer;
  gaps.run_lengths = decode_value<decltype(gaps.run_lengths)>(
      SharedBytes(nullptr, read_section(file, footer.tie_gaps, buffer).get_remaining_bytes()));
  return gaps;
}

void write_tie_gaps(SectionWriter& output, const TieGaps& gaps, Footer& footer) {
  footer.recorded_omitted_row_count = gaps.omitted_row_count;
  if (gaps.run_lengths.empty()) return;
  output.get_buffer().append(encode_value(gaps.run_lengths));
  footer.tie_gaps = output.end_section();
}

bool add_source_tie_gaps(TieGaps& gaps, const PartInput& file, const Footer& footer, uint32_t block_index_offset,
                         const RowMask* omitted_rows, const std::function<void()>& check_cancellation) {
  if (omitted_rows == nullptr && footer.recorded_omitted_row_count == 0) return true;
  TieGaps source_gaps = read_tie_gaps(file, footer);
  gaps.omitted_row_count += source_gaps.omitted_row_count;
  for (auto& [group, lengths] : source_gaps.run_lengths) {
    gaps.run_lengths[{group.block_index + block_index_offset, group.timestamp_ns, group.service_hash}] =
        std::move(lengths);
  }
  GapRecorder recorder(gaps);
  GranuleDecoder decoder;
  for (size_t page_index = 0; omitted_rows != nullptr && page_index < footer.index_pages.size(); ++page_index) {
    const IndexPage page(file, footer, page_index);
    for (const Granule& granule : page.get_granules()) {
      check_cancellation();
      if (recorder.is_full()) return false;
      decoder.open_granule(file, granule);
      const std::span<const int64_t> timestamps = decoder.read_timestamps();
      const std::span<const uint32_t> block_indexes = decoder.read_block_indexes();
      const std::vector<uint32_t> rows = omitted_rows->list_rows(granule.index);
      auto next_omitted = rows.begin();
      for (const ServiceRun& run : granule.runs) {
        const uint64_t service_hash = compute_checksum(run.service);
        for (uint32_t row = run.first_row; row < run.first_row + run.row_count; ++row) {
          const bool is_omitted = next_omitted != rows.end() && *next_omitted == row;
          if (is_omitted) ++next_omitted;
          recorder.add_row({block_indexes[row] + block_index_offset, timestamps[row], service_hash}, is_omitted);
        }
      }
    }
  }
  recorder.end_group();
  return !recorder.is_full();
}

}  // namespace columnar
}  // namespace wintrail
