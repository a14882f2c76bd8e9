#include "part/row_batch.h"

#include <string>

#include "common/result.h"
#include "part/row_batch_indexer.h"
#include "part/row_fields_writer.h"

namespace wintrail {

using namespace columnar;

namespace {

// A larger batch hands over its buffer instead of being copied. The new buffer is not in the cache, but its misses
// overlap with parsing, which those of a copy do not.
constexpr size_t kMaxCopiedBytes = 32 << 10;

constexpr size_t kMaxRowBytes = kMaxTextBytes / 2;

// Samples the start, the middle and the end of padded `text`.
[[gnu::always_inline]] inline uint64_t sample_text(std::string_view text) {
  const size_t last_offset = std::max(text.size(), sizeof(uint64_t)) - sizeof(uint64_t);
  const auto load_word = [&](size_t offset) {
    return load_unaligned<uint64_t>(text.data() + offset) & make_low_mask(8 * text.size());
  };
  return load_word(0) + (3 * load_word(last_offset / 2)) + std::rotl(load_word(last_offset), 29) + text.size();
}

// Splits whole paths, which need not be padded, into parents and leaves.
class PathSplitter {
 public:
  [[gnu::always_inline]] void add_key(std::string_view path, uint32_t kind, ShapeWriter& shape) {
    const bool has_new_parent = update_parent(path);
    path.remove_prefix(parent_.size());
    if (has_new_parent) [[unlikely]] {
      return shape.add_key(parent_, path, kind);
    }
    shape.add_key(path, kind);
  }

 private:
  // Returns whether the parent has changed.
  [[gnu::always_inline]] bool update_parent(std::string_view path) {
    // Most keys are short and at the top level.
    if (parent_.empty() && path.size() <= ShortTextWindow::kSize &&
        (ShortTextWindow::load_unpadded(path).match_byte(kPathSeparator) & make_low_mask(path.size())) == 0) {
      return false;
    }
    if (path.size() > TextWindow::kSize) [[unlikely]] {
      const std::string_view parent = path.substr(0, path.rfind(kPathSeparator) + 1);
      parent_window_ = TextWindow(path.begin());
      return std::exchange(parent_, parent) != parent;
    }
    const auto window = TextWindow::load_unpadded(path);
    const size_t size = std::bit_width(window.match_byte(kPathSeparator) & make_low_mask(path.size()));
    if (size == parent_.size() && (~window.match_window(parent_window_) & make_low_mask(size)) == 0) return false;
    parent_ = {path.begin(), path.begin() + size};
    parent_window_ = window;
    return true;
  }

  // Starts with the parent, as far as it fits.
  TextWindow parent_window_;
  std::string_view parent_;
};

struct SizeBounds {
  size_t record_bytes = 0;
  size_t shape_bytes = 0;
  size_t hex_bytes = 0;
};

[[gnu::always_inline]] inline SizeBounds compute_size_bounds(std::span<const Field> fields) {
  SizeBounds bounds{.hex_bytes = (1 + kMaxHexFieldLength) * fields.size()};
#pragma clang loop vectorize(disable) unroll(disable)
  for (const Field& field : fields) {
    bounds.record_bytes += kMaxRecordLengthBytes + field.value.size();
    bounds.shape_bytes += 1 + (2 * kMaxVarintBytes) + field.path.size();
  }
  return bounds;
}

[[gnu::always_inline]] inline void write_fields(std::span<const Field> fields, PathSplitter& splitter,
                                                ShapeWriter& shape, ValueWriter& values) {
  for (const Field field : fields) {
    splitter.add_key(field.path, static_cast<uint32_t>(field.type) | values.add_value(field.value), shape);
  }
}

// The state after the first fields of a row.
struct EncodedFields {
  std::string_view shape;
  uint64_t shape_hash = 0;
  std::string_view record;
  std::string_view hex_values;
  PathSplitter splitter;
  // Counts the calls of encode_fields.
  uint64_t number = 0;
};

}  // namespace

struct SharedFields::State {
  WINTRAIL_KERNEL void encode_fields(std::span<const Field> fields) {
    const SizeBounds bounds = compute_size_bounds(fields);
    char* const shape_start =
        bytes.reserve_tail(bounds.shape_bytes + bounds.record_bytes + bounds.hex_bytes + (2 * kPaddingBytes));
    char* const record = shape_start + bounds.shape_bytes + kPaddingBytes;
    char* const hex_start = record + bounds.record_bytes + kPaddingBytes;
    PathSplitter splitter;
    ShapeWriter shape(shape_start);
    ValueWriter values{record, hex_start};
    write_fields(fields, splitter, shape, values);
    encoded = {{shape_start, shape.get_end()},
               shape.get_hash(),
               {record, values.record_end},
               {hex_start, values.hex_end},
               splitter};
  }

  // Only its capacity is used.
  ByteBuffer bytes;
  EncodedFields encoded;
};

SharedFields::SharedFields() : state_(std::make_unique<State>()) {}
SharedFields::~SharedFields() = default;

void SharedFields::encode_fields(std::span<const Field> fields) {
  const uint64_t number = state_->encoded.number + 1;
  run_kernel<&State::encode_fields>(state_.get(), fields);
  state_->encoded.number = number;
}

struct RowBatchBuilder::State {
  // Writes everything before the record, and returns its address.
  [[gnu::always_inline]] char* begin_row(std::string_view level, size_t max_row_bytes) {
    if (max_row_bytes > kMaxRowBytes) [[unlikely]] {
      throw_failure(ErrorCode::kTooLarge, "a row exceeds the limit of {} bytes", kMaxRowBytes);
    }
    char* const start = bytes.reserve_tail(max_row_bytes);
    for (size_t offset = 768; offset < 1152; offset += 64) __builtin_prefetch(start + offset, 1);
    return copy_to_padded(store_varint(start, level.size()), level) + sizeof(uint32_t);
  }

  [[gnu::always_inline]] void end_row(const char* end, int64_t timestamp_ns, uint32_t service_index,
                                      uint32_t shape_index) {
    row_entries.push_back({timestamp_ns, static_cast<uint32_t>(end - bytes.end()), service_index, shape_index});
    bytes.set_end(end);
  }

  WINTRAIL_KERNEL void add_whole_row(const Row& row) { add_row(row, {}, false); }
  WINTRAIL_KERNEL void add_continued_row(const Row& row, const EncodedFields& leading) {
    if (!row.fields.empty()) return add_row(row, leading, true);
    if (last_bare_row.fields != &leading || last_bare_row.number != leading.number) {
      add_row(row, leading, true);
      last_bare_row = {&leading, leading.number, row_entries.back().service_index, row_entries.back().shape_index};
      return;
    }
    char* const message = write_encoded_fields(row.level, leading.record, leading.hex_values, row.message.size());
    end_row(std::copy_n(row.message.data(), row.message.size(), message), row.timestamp_ns, last_bare_row.service_index,
            last_bare_row.shape_index);
  }

  [[gnu::always_inline]] void add_row(const Row& row, const EncodedFields& leading, bool has_leading_fields) {
    const SizeBounds bounds = compute_size_bounds(row.fields);
    char* const service = services.begin_text(row.service.size());
    char* const service_end = copy_to_padded(service, row.service);
    char* const shape_start = shapes.begin_text(leading.shape.size() + bounds.shape_bytes);
    char* const record =
        begin_row(row.level, (2 * kMaxVarintBytes) + row.level.size() + row.message.size() + leading.record.size() +
                                 leading.hex_values.size() + bounds.record_bytes);
    char* const hex_start = hex_values.reserve_tail(leading.hex_values.size() + bounds.hex_bytes);
    const auto copy_leading = [&](char* output, std::string_view text) __attribute__((always_inline)) {
      return has_leading_fields ? append_padded(output, text) : output;
    };
    ShapeWriter shape(copy_leading(shape_start, leading.shape), leading.shape_hash);
    ValueWriter values{copy_leading(record, leading.record), copy_leading(hex_start, leading.hex_values)};
    PathSplitter path_splitter = leading.splitter;
    write_fields(row.fields, path_splitter, shape, values);
    store_unaligned<uint32_t>(record - sizeof(uint32_t), values.record_end - record);
    const uint32_t service_index = services.add_written_text(service_end, sample_text({service, service_end}));
    char* const message = append_padded(values.record_end, {hex_start, values.hex_end});
    const char* const end = std::copy_n(row.message.data(), row.message.size(), message);
    const uint64_t shape_hash = shape.get_hash() + sample_text({shape_start, shape.get_end()});
    end_row(end, row.timestamp_ns, service_index, shapes.add_written_text(shape.get_end(), shape_hash));
  }

  // Writes everything before the message, and returns its address.
  [[gnu::always_inline]] char* write_encoded_fields(std::string_view level, std::string_view record,
                                                    std::string_view hex_text, size_t message_size) {
    char* const output =
        begin_row(level, (2 * kMaxVarintBytes) + level.size() + record.size() + hex_text.size() + message_size);
    store_unaligned<uint32_t>(output - sizeof(uint32_t), record.size());
    return append_padded(append_padded(output, record), hex_text);
  }

  WINTRAIL_KERNEL void add_encoded_row(const EncodedRow& row) {
    const char* const end =
        append_padded(write_encoded_fields(row.level, row.record, row.hex_values, row.message.size()), row.message);
    end_row(end, row.timestamp_ns, services.add_padded_text(row.service, sample_text(row.service)),
            shapes.add_padded_text(row.shape, row.shape_hash + sample_text(row.shape)));
  }

  ByteBuffer bytes;
  Buffer<BatchRowEntry> row_entries;
  // Only its capacity is used.
  ByteBuffer hex_values;
  TextListWriter services;
  TextListWriter shapes;
  BatchIndexer indexer;
  // The last row of this batch that had only shared fields.
  struct {
    const EncodedFields* fields = nullptr;
    uint64_t number = 0;
    uint32_t service_index = 0;
    uint32_t shape_index = 0;
  } last_bare_row;
};

RowBatchBuilder::RowBatchBuilder() = default;
RowBatchBuilder::RowBatchBuilder(RowBatchBuilder&& other) noexcept { *this = std::move(other); }
RowBatchBuilder::~RowBatchBuilder() = default;

RowBatchBuilder& RowBatchBuilder::operator=(RowBatchBuilder&& other) noexcept {
  state_ = std::move(other.state_);
  row_count_ = std::exchange(other.row_count_, 0);
  byte_count_ = std::exchange(other.byte_count_, 0);
  return *this;
}

[[gnu::always_inline]] inline RowBatchBuilder::State& RowBatchBuilder::prepare_state() {
  if (state_ == nullptr) state_ = std::make_unique<State>();
  if (state_->bytes.empty()) {
    state_->bytes.reserve_tail(4000);
    state_->bytes.push_back(kRowBatchVersion);
  }
  return *state_;
}

void RowBatchBuilder::reserve_bytes(size_t byte_count) { prepare_state().bytes.reserve_tail(byte_count); }

void RowBatchBuilder::add_row(const Row& row) {
  run_kernel<&State::add_whole_row>(&prepare_state(), row);
  count_row();
}

void RowBatchBuilder::add_row(const Row& row, const SharedFields& leading_fields) {
  run_kernel<&State::add_continued_row>(&prepare_state(), row, leading_fields.state_->encoded);
  count_row();
}

void RowBatchBuilder::add_encoded_row(const EncodedRow& row) {
  run_kernel<&State::add_encoded_row>(&prepare_state(), row);
  count_row();
}

[[gnu::always_inline]] inline void RowBatchBuilder::count_row() {
  const State& state = *state_;
  ++row_count_;
  byte_count_ = state.bytes.size() + (row_count_ * sizeof(BatchRowEntry)) + state.services.get_byte_count() +
                state.shapes.get_byte_count() + kFixedBatchBytes;
}

SharedBytes RowBatchBuilder::finish() {
  State& state = prepare_state();
  finish_batch(state.bytes, state.row_entries, state.services, state.shapes);
  return take_bytes();
}

std::vector<RowSelection> RowBatchBuilder::finish_groups(std::span<const uint32_t> row_groups, size_t group_count,
                                                         uint64_t max_bytes) {
  WINTRAIL_CHECK(row_groups.size() == row_count_, "{} groups for {} rows", row_groups.size(), row_count_);
  std::vector<RowSelection> selections;
  if (std::ranges::adjacent_find(row_groups, std::not_equal_to()) == row_groups.end()) {
    if (!row_groups.empty()) selections.emplace_back(finish());
    return selections;
  }
  State& state = *state_;
  finish_batch(state.bytes, state.row_entries, state.services, state.shapes);
  const size_t shapes_end = state.bytes.size() - kFixedBatchBytes;
  const auto locate_texts = [](const TextListWriter& list, size_t end_offset) {
    return BatchIndexer::TextList{static_cast<uint32_t>(end_offset - list.get_text_bytes()), list.get_ranges()};
  };
  const BatchIndexer::Rows rows{state.row_entries, row_groups,
                                locate_texts(state.services, shapes_end - state.shapes.get_byte_count()),
                                locate_texts(state.shapes, shapes_end)};
  const std::span<const BatchIndexer::Group> groups = state.indexer.append_tables(state.bytes, rows, group_count);
  const SharedBytes bytes = take_bytes();
  selections.reserve(std::min(group_count, row_groups.size()));
  uint64_t byte_count = 0;
  for (const BatchIndexer::Group& group : groups) {
    if (group.row_count == 0) continue;
    selections.emplace_back(bytes.make_slice({bytes.data() + group.table_offset, group.table_bytes}), group.byte_count,
                            group.row_count);
    byte_count += group.byte_count;
  }
  // Each shard is sent the shapes that its rows use.
  if (byte_count > max_bytes) {
    throw_failure(ErrorCode::kTooLarge, "the request expands to more than {} bytes of rows; send smaller batches",
                  max_bytes);
  }
  return selections;
}

SharedBytes RowBatchBuilder::take_bytes() {
  ByteBuffer& bytes = state_->bytes;
  const bool is_handed_over = bytes.size() > kMaxCopiedBytes && bytes.get_spare_capacity() <= 2 * bytes.size();
  SharedBytes result = is_handed_over ? share_bytes(std::move(bytes)) : SharedBytes(std::string(bytes.get_view()));
  state_->bytes.clear();
  state_->row_entries.clear();
  state_->services.clear_texts();
  state_->shapes.clear_texts();
  state_->last_bare_row = {};
  row_count_ = 0;
  byte_count_ = 0;
  return result;
}

}  // namespace wintrail
