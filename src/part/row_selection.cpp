#include "part/row_selection.h"

#include "common/checksum.h"
#include "part/row_batch_indexer.h"

namespace wintrail {

using namespace columnar;

namespace {

// A thread frees its buffers after a larger batch.
constexpr uint64_t kMaxRetainedBytes = 4 << 20;
// Rows have left the cache while they waited for their flush.
constexpr size_t kPrefetchedRowCount = 8;

class TableReader {
 public:
  TableReader(std::string_view table, uint32_t row_count)
      : header_(load_unaligned<SelectionHeader>(table.data())),
        batch_(table.data() - header_.table_offset),
        rows_(table.data() + sizeof header_),
        texts_(rows_ + (row_count * sizeof(RowReference))) {}

  std::string_view get_batch() const { return {batch_, header_.batch_bytes}; }
  uint32_t get_service_count() const { return header_.service_count; }
  uint32_t get_text_count() const { return header_.service_count + header_.shape_count; }
  RowReference get_row(size_t index) const {
    return load_unaligned<RowReference>(rows_ + (index * sizeof(RowReference)));
  }
  // The shapes follow the services.
  TextRange get_range(size_t index) const { return load_unaligned<TextRange>(texts_ + (index * sizeof(TextRange))); }
  std::string_view get_bytes(uint32_t offset, uint32_t size) const { return {batch_ + offset, size}; }

  void prefetch_range(uint32_t offset, uint32_t size) const {
    constexpr uint32_t kMaxPrefetchedBytes = 1024;
    const char* const end = batch_ + offset + std::min(size, kMaxPrefetchedBytes);
    for (const char* address = batch_ + offset; address < end; address += 64) __builtin_prefetch(address);
    __builtin_prefetch(end);
  }
  void prefetch_row(size_t index) const {
    const RowReference row = get_row(index);
    prefetch_range(row.offset, row.entry.size);
  }

 private:
  SelectionHeader header_;
  const char* batch_;
  const char* rows_;
  const char* texts_;
};

// Runs ahead of a loop over `remaining`.
struct PrefetchCursor {
  // Returns the next selection, or null if those taken have `min_row_count` rows beyond the `current` one.
  const RowSelection* take_selection(const RowSelection& current, size_t min_row_count) {
    if (remaining.empty() || row_count >= current.get_row_count() + min_row_count) return nullptr;
    row_count += remaining.front().get_row_count();
    return std::exchange(remaining, remaining.subspan(1)).data();
  }
  void pass_selection(const RowSelection& current) { row_count -= current.get_row_count(); }

  std::span<const RowSelection> remaining;
  size_t row_count = 0;  // Taken and not passed.
};

}  // namespace

class RowGatherer {
 public:
  SharedBytes gather_rows(std::span<const RowSelection> selections, uint64_t max_byte_count) {
    ByteBuffer bytes;
    char* const output = bytes.reserve_tail(max_byte_count);
    *output = kRowBatchVersion;
    bytes.set_end(run_kernel<&RowGatherer::copy_rows>(this, selections, output + sizeof kRowBatchVersion));
    finish_batch(bytes, entries_, services_, shapes_);
    entries_.clear();
    services_.clear_texts();
    shapes_.clear_texts();
    return share_bytes(std::move(bytes));
  }

 private:
  WINTRAIL_KERNEL char* copy_rows(std::span<const RowSelection> selections, char* output) {
    // The distances are in rows, because a selection has about two in a cluster of hundreds of shards.
    PrefetchCursor tables{selections};
    PrefetchCursor rows{selections};
    for (const RowSelection& selection : selections) {
      while (const RowSelection* next = tables.take_selection(selection, 4 * kPrefetchedRowCount)) {
        if (next->has_table_) prefetch_bytes(next->bytes_.data(), next->bytes_.size());
      }
      while (const RowSelection* next = rows.take_selection(selection, kPrefetchedRowCount)) {
        if (next->has_table_) prefetch_rows(*next);
      }
      tables.pass_selection(selection);
      rows.pass_selection(selection);
      output = selection.has_table_ ? copy_selected_rows(selection, output) : copy_batch(selection.bytes_, output);
    }
    return output;
  }

  [[gnu::always_inline]] static void prefetch_rows(const RowSelection& selection) {
    const TableReader table(selection.bytes_.get_view(), selection.row_count_);
    for (size_t index = 0; index < std::min<size_t>(table.get_text_count(), 8 * kPrefetchedRowCount); ++index)
      table.prefetch_range(table.get_range(index).offset, table.get_range(index).size);
    for (size_t index = 0; index < std::min<size_t>(selection.row_count_, kPrefetchedRowCount); ++index)
      table.prefetch_row(index);
  }

  [[gnu::always_inline]] char* copy_selected_rows(const RowSelection& selection, char* output) {
    const TableReader table(selection.bytes_.get_view(), selection.row_count_);
    text_indexes_.resize(table.get_text_count());
    const auto add_text = [&](TextListWriter& list, size_t index) __attribute__((always_inline)) {
      const TextRange range = table.get_range(index);
      text_indexes_[index] = list.add_padded_text(table.get_bytes(range.offset, range.size), range.hash);
    };
    for (size_t index = 0; index < table.get_service_count(); ++index) add_text(services_, index);
    for (size_t index = table.get_service_count(); index < table.get_text_count(); ++index) add_text(shapes_, index);
    BatchRowEntry* const entries = entries_.extend(selection.row_count_);
    for (size_t index = 0; index < selection.row_count_; ++index) {
      if (index + kPrefetchedRowCount < selection.row_count_) table.prefetch_row(index + kPrefetchedRowCount);
      const RowReference row = table.get_row(index);
      entries[index] = translate_entry(row.entry, table.get_service_count());
      output = append_padded(output, table.get_bytes(row.offset, row.entry.size));
    }
    return output;
  }

  [[gnu::always_inline]] char* copy_batch(const SharedBytes& batch, char* output) {
    reader_.open_batch(batch.get_view());
    text_indexes_.clear();
    for (const std::string_view service : reader_.get_services())
      text_indexes_.push_back(services_.add_padded_text(service, compute_checksum(service)));
    for (const std::string_view shape : reader_.get_shapes())
      text_indexes_.push_back(shapes_.add_padded_text(shape, compute_checksum(shape)));
    reader_.visit_rows([&](const BatchRowEntry& entry, std::string_view bytes) {
      entries_.push_back(translate_entry(entry, reader_.get_services().size()));
      output = append_padded(output, bytes);
    });
    return output;
  }

  BatchRowEntry translate_entry(BatchRowEntry entry, size_t service_count) const {
    return {entry.timestamp_ns, entry.size, text_indexes_[entry.service_index],
            text_indexes_[service_count + entry.shape_index]};
  }

  Buffer<BatchRowEntry> entries_;
  TextListWriter services_;
  TextListWriter shapes_;
  // For each service and then each shape of the current selection, its index in the result.
  Buffer<uint32_t> text_indexes_;
  BatchReader reader_;
};

RowSelection::RowSelection(SharedBytes batch) : bytes_(std::move(batch)), byte_count_(bytes_.size()) {
  check_format(bytes_.size() >= kFixedBatchBytes, "a row batch lacks its trailer");
  row_count_ = load_unaligned<BatchTrailer>(bytes_.get_view().end() - kFixedBatchBytes).row_count;
}

SharedBytes RowSelection::get_source_batch() const {
  return has_table_ ? bytes_.make_slice(TableReader(bytes_.get_view(), row_count_).get_batch()) : bytes_;
}

std::vector<std::string_view> RowSelection::list_services() const {
  if (!has_table_) {
    BatchReader reader;
    reader.open_batch(bytes_.get_view());
    return {reader.get_services().begin(), reader.get_services().end()};
  }
  const TableReader table(bytes_.get_view(), row_count_);
  std::vector<std::string_view> services(table.get_service_count());
  for (size_t index = 0; index < services.size(); ++index)
    services[index] = table.get_bytes(table.get_range(index).offset, table.get_range(index).size);
  return services;
}

SharedBytes RowSelection::encode_rows() const { return gather_rows({this, 1}); }

SharedBytes gather_rows(std::span<const RowSelection> selections) {
  if (selections.size() == 1 && selections.front().is_whole_batch()) return selections.front().get_source_batch();
  uint64_t byte_count = 0;
  for (const RowSelection& selection : selections) byte_count += selection.size();
  thread_local std::unique_ptr<RowGatherer> retained_gatherer;
  // A Failure destroys the gatherer, and with it the rows that were added before it.
  auto gatherer = retained_gatherer ? std::move(retained_gatherer) : std::make_unique<RowGatherer>();
  SharedBytes batch = gatherer->gather_rows(selections, byte_count);
  if (byte_count <= kMaxRetainedBytes) retained_gatherer = std::move(gatherer);
  return batch;
}

}  // namespace wintrail
