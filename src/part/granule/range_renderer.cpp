#include "part/granule/range_renderer.h"

#include <vector>

namespace wintrail::columnar {
namespace {

class RangeRenderer {
 public:
  RangeRenderer(GranuleDecoder& decoder, std::span<const uint32_t> rows)
      : decoder_(decoder), messages_(decoder.read_template_indexes()), rows_(rows) {}

  WINTRAIL_KERNEL void render_rows(std::span<const TextRange> ranges, StringList& texts) {
    list_slices(ranges);
    if (!select_variables()) {
      decoder_.read_messages();
      numbers_ = messages_.numbers.data();
      number_offsets_ = messages_.number_offsets.data();
      hex_values_ = &messages_.hex_values;
      hex_offsets_ = messages_.hex_offsets.data();
    }
    texts.clear();
    // The texts of so many rows' numbers stay in the cache.
    constexpr size_t kBatchSize = 256;
    for (size_t first = 0; first < rows_.size(); first += kBatchSize)
      render_batch(rows_.subspan(first, std::min(kBatchSize, rows_.size() - first)), texts);
  }

 private:
  struct Slice {
    const char* text;  // Null if no row has the template.
    uint32_t size;
    // Among the template's variables that have been decoded.
    uint8_t first_number;
    uint8_t number_count;
    uint8_t first_hex_value;
    uint8_t hex_count;
  };

  [[gnu::always_inline]] void list_slices(std::span<const TextRange> ranges) {
    slices_.assign(ranges.size(), {});
    for (const uint32_t row : rows_) {
      const uint32_t index = messages_.template_indexes[row];
      if (slices_[index].text != nullptr) continue;
      const std::string_view text = messages_.templates[index];
      const TextRange range = ranges[index];
      const PlaceholderCounts skipped = count_placeholders(text.substr(0, range.start));
      const PlaceholderCounts counts = count_placeholders(text.substr(range.start, range.size()));
      slices_[index] = {text.data() + range.start,
                        range.size(),
                        static_cast<uint8_t>(skipped.number_count),
                        static_cast<uint8_t>(counts.number_count),
                        static_cast<uint8_t>(skipped.hex_count),
                        static_cast<uint8_t>(counts.hex_count)};
      used_templates_.push_back(index);
    }
  }

  // Returns false if the variables must all be decoded, or have been.
  [[gnu::always_inline]] bool select_variables() {
    if (decoder_.has_all_variables()) return false;
    MessageCursor& cursor = decoder_.open_message_cursor();
    const NumberLayout& layout = cursor.get_numbers().get_layout();
    // The next number of each column, or null if no slice has one.
    std::vector<const uint32_t*> cursors(layout.column_offsets.size() - 1, nullptr);
    bool has_hex_value = false;
    for (const uint32_t index : used_templates_) {
      const Slice slice = slices_[index];
      if (!cursor.is_unstructured(index)) return false;
      has_hex_value |= slice.hex_count > 0;
      for (const uint16_t column : layout.get_slot_columns(index).subspan(slice.first_number, slice.number_count)) {
        if (cursors[column] == nullptr) cursors[column] = cursor.get_numbers().read_column(column).data();
      }
    }
    const std::span indexes = messages_.template_indexes.get_span(0, rows_.back() + 1);
    select_numbers(layout, indexes, cursors.data());
    if (!has_hex_value) return true;
    hex_values_ = &cursor.read_hex_values();
    const Buffer<uint32_t> hex_counts(slices_.size());
    for (size_t index = 0; index < hex_counts.size(); ++index)
      hex_counts[index] =
          cursor.is_unstructured(index) ? MessageTemplate(messages_.templates[index]).get_hex_count() : 0;
    selected_hex_offsets_.resize(indexes.size());
    std::ranges::transform(indexes, selected_hex_offsets_.begin(), [&](uint32_t index) { return hex_counts[index]; });
    convert_counts_to_offsets(selected_hex_offsets_);
    hex_offsets_ = selected_hex_offsets_.data();
    return true;
  }

  // Puts the numbers of the columns that have a cursor in row order.
  [[gnu::always_inline]] void select_numbers(const NumberLayout& layout, std::span<const uint32_t> indexes,
                                             const uint32_t** cursors) {
    const Buffer<uint16_t> slot_columns(layout.slot_columns.size() + 1);
    const Buffer<uint32_t> slot_ranks(layout.slot_columns.size() + 1);
    uint32_t slot_count = 0;
    for (uint32_t* rank = slot_ranks.data(); const uint16_t column : layout.slot_columns) {
      *rank++ = slot_count;
      slot_columns[slot_count] = column;
      slot_count += static_cast<uint32_t>(cursors[column] != nullptr);
    }
    slot_ranks.back() = slot_count;
    const Buffer<uint32_t> first_slots(layout.first_slots.size());
    std::ranges::transform(layout.first_slots, first_slots.begin(), [&](uint32_t slot) { return slot_ranks[slot]; });
    for (const uint32_t index : used_templates_) {
      uint8_t& first_number = slices_[index].first_number;
      first_number = slot_ranks[layout.first_slots[index] + first_number] - first_slots[index];
    }

    const Buffer<uint16_t> columns(layout.column_offsets.back());
    selected_number_offsets_.resize(indexes.size());
    uint32_t count = 0;
    for (uint32_t* offset = selected_number_offsets_.data(); const uint32_t index : indexes) {
      const uint32_t size = first_slots[index + 1] - first_slots[index];
      append_short_text(reinterpret_cast<char*>(&columns[count]),
                        {reinterpret_cast<const char*>(&slot_columns[first_slots[index]]), size * sizeof(uint16_t)});
      *offset++ = std::exchange(count, count + size);
    }
    selected_numbers_.resize(count);
    for (uint32_t* number = selected_numbers_.data(); const uint16_t column : columns.get_span(0, count))
      *number++ = *cursors[column]++;
    numbers_ = selected_numbers_.data();
    number_offsets_ = selected_number_offsets_.data();
  }

  [[gnu::always_inline]] void render_batch(std::span<const uint32_t> rows, StringList& texts) {
    const uint32_t* const indexes = messages_.template_indexes.data();
    const Slice* const slices = slices_.data();
    batch_numbers_.clear();
    size_t byte_count = 0;
    for (const uint32_t row : rows) {
      const Slice slice = slices[indexes[row]];
      append_short_text(reinterpret_cast<char*>(batch_numbers_.extend(slice.number_count)),
                        {reinterpret_cast<const char*>(numbers_ + number_offsets_[row] + slice.first_number),
                         slice.number_count * sizeof(uint32_t)});
      byte_count += slice.size;
    }
    if (hex_offsets_ != nullptr) {
      const uint32_t end = hex_offsets_[rows.back()] + MessageTemplate::kMaxHexCount;
      byte_count += hex_values_->offsets[std::min<size_t>(end, hex_values_->size())] -
                    hex_values_->offsets[hex_offsets_[rows.front()]];
    }
    number_texts_.resize(batch_numbers_.size());
    format_numbers(batch_numbers_, number_texts_.data());
    char* output = texts.bytes.reserve_tail(byte_count + (kMaxNumberDigits * batch_numbers_.size()));
    const char* const start = texts.bytes.data();
    uint32_t* offset = texts.offsets.extend(rows.size());
    for (const uint64_t* number_text = number_texts_.data(); const uint32_t row : rows) {
      const Slice slice = slices[indexes[row]];
      const size_t hex_index = slice.hex_count > 0 ? hex_offsets_[row] + slice.first_hex_value : 0;
      output = substitute_variables({slice.text, slice.size}, {number_text, slice.number_count}, *hex_values_,
                                    hex_index, hex_index + slice.hex_count, output);
      number_text += slice.number_count;
      *offset++ = output - start;
    }
    texts.bytes.set_end(output);
  }

  GranuleDecoder& decoder_;
  const MessageDecoder& messages_;
  std::span<const uint32_t> rows_;
  Buffer<Slice> slices_;  // By template.
  Buffer<uint32_t> used_templates_;

  // The decoded variables in row order, and each row's first. hex_offsets_ is null if no slice has a hex value.
  const uint32_t* numbers_ = nullptr;
  const uint32_t* number_offsets_ = nullptr;
  const StringList* hex_values_ = &messages_.hex_values;
  const uint32_t* hex_offsets_ = nullptr;
  Buffer<uint32_t> selected_numbers_;
  Buffer<uint32_t> selected_number_offsets_;
  Buffer<uint32_t> selected_hex_offsets_;

  Buffer<uint32_t> batch_numbers_;
  Buffer<uint64_t> number_texts_;
};

}  // namespace

void render_ranges(GranuleDecoder& decoder, std::span<const uint32_t> rows, std::span<const TextRange> ranges,
                   StringList& texts) {
  if (rows.empty()) return texts.clear();
  RangeRenderer renderer(decoder, rows);
  run_kernel<&RangeRenderer::render_rows>(&renderer, ranges, texts);
}

}  // namespace wintrail::columnar
