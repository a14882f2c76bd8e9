#include "part/rollup/row_summarizer.h"

#include "part/granule/limits.h"
#include "part/service_alias.h"

namespace wintrail::columnar {
namespace {

constexpr size_t kMaxDecodedWeight = 8 * kFullGranuleWeight;

// A file of which only the bytes from `offset` on are known.
class FileTail final : public ReadableFile {
 public:
  FileTail(uint64_t offset, std::string_view bytes) : offset_(offset), bytes_(bytes) {}

  uint64_t get_size() const override { return offset_ + bytes_.size(); }
  void read_bytes(uint64_t offset, std::span<char> buffer) const override {
    bytes_.copy(buffer.data(), buffer.size(), offset - offset_);
  }

 private:
  uint64_t offset_;
  std::string_view bytes_;
};

}  // namespace

bool RowSummarizer::needs_bytes(size_t granule_weight) { return granule_weight <= kMaxDecodedWeight; }

void RowSummarizer::add_granule(const Granule& granule, uint64_t salt, std::string_view bytes,
                                const MessageEncoder* encoder) {
  // Alias rows come last, and no scan returns them.
  if (is_alias_key(granule.runs[0].service)) return;
  const bool is_decoded = !bytes.empty() && needs_bytes(granule.location->weight);
  const PartInput file(salt, [&] { return std::make_unique<FileTail>(granule.location->offset, bytes); });
  if (is_decoded) {
    decoder_.open_granule(file, granule);
    decoder_.read_all_sections();
    open_granule(encoder);
  }
  for (const ServiceRun& run : granule.runs) {
    if (is_alias_key(run.service)) break;
    enter_service(run.service);
    if (!is_decoded) writer_.drop_service();
    if (!writer_.is_service_dropped()) add_run(run);
  }
}

void RowSummarizer::open_granule(const MessageEncoder* encoder) {
  const Granule& granule = decoder_.get_granule();
  columns_.open_granule(decoder_);
  const MessageRows& rows = encoder != nullptr ? messages_.emplace(*encoder) : messages_.emplace(decoder_, columns_);
  fragments_.open_granule(rows);
  aggregates_.open_granule(decoder_, columns_, rows);
  message_sizes_ = rows.measure_messages();
  for (Buffer<uint32_t>* buffer : {&class_keys_, &classes_, &cells_}) buffer->resize(granule.row_count);
  slots_.resize(granule.row_count);

  const std::span<const uint8_t> levels = decoder_.read_level_indexes();
  const std::span<const uint8_t> record_traits = columns_.read_record_traits();
  const std::span<const uint32_t> records = columns_.read_row_entries(EntryKind::kRecord);
  for (uint32_t row = 0; row < granule.row_count; ++row) {
    const ClassTag tag{rows.formats[rows.messages.template_indexes[row]], record_traits[records[row]],
                       message_sizes_[row] == 0};
    class_keys_[row] = (levels[row] * ClassTag::kValueCount) + tag.encode();
  }
  known_classes_.assign(granule.levels.size() * ClassTag::kValueCount, {});
}

void RowSummarizer::finish_service() {
  if (std::exchange(has_service_, false) && !writer_.is_service_dropped()) aggregates_.finish_service();
}

void RowSummarizer::enter_service(std::string_view service) {
  if (writer_.is_current_service(service)) return;
  finish_service();
  writer_.begin_service(service);
  aggregates_.begin_service();
  has_service_ = true;
}

void RowSummarizer::add_run(const ServiceRun& run) {
  CellWriter& cells = writer_.get_cells();
  const std::span<const int64_t> timestamps = decoder_.read_timestamps();
  const std::span<const std::string_view> levels = decoder_.get_granule().levels;
  const uint32_t end_row = run.first_row + run.row_count;
  for (uint32_t row = run.first_row; row < end_row;) {
    const uint32_t first_row = row;
    const MinuteSlot slot = find_minute_slot(timestamps[row]);
    for (const int64_t max_ns = get_slot_times(slot).max_ns; row < end_row && timestamps[row] <= max_ns; ++row) {
      KnownClass& known = known_classes_[class_keys_[row]];
      if (known.first_row != first_row) [[unlikely]] {
        const uint32_t row_class = cells.intern_class(levels[class_keys_[row] / ClassTag::kValueCount],
                                                      class_keys_[row] % ClassTag::kValueCount);
        known = {first_row, row_class, cells.find_cell(slot, row_class)};
      }
      CellWriter::Cell& cell = cells.get_cell(known.cell);
      ++cell.row_count;
      cell.byte_count += message_sizes_[row];
      slots_[row] = slot;
      classes_[row] = known.row_class;
      cells_[row] = known.cell;
    }
  }
  writer_.add_service_rows(run.row_count);
  if (writer_.is_service_dropped()) return;
  fragments_.add_run(run, cells_);
  aggregates_.add_run(run, slots_.get_span(run.first_row, run.row_count),
                      classes_.get_span(run.first_row, run.row_count));
}

}  // namespace wintrail::columnar
