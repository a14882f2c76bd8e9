#include "part/row_batch.h"

#include <array>
#include <string>

#include "common/result.h"
#include "part/row_batch_splitter.h"
#include "part/row_fields_writer.h"

namespace wintrail {

using namespace columnar;

namespace {

// A larger batch hands over its buffer instead of being copied.
constexpr size_t kMaxCopiedBytes = 256 << 10;

constexpr size_t kMaxRowBytes = kMaxTextBytes / 2;

template <class T>
void append_elements(ByteBuffer& output, std::span<T> elements) {
  output.append({reinterpret_cast<const char*>(elements.data()), elements.size_bytes()});
}

// The services or the shapes of a batch. A small direct-mapped cache finds most repetitions. A text that it has evicted
// is listed again, which costs fewer cycles than a dictionary would.
class TextListWriter {
 public:
  size_t size() const { return ranges_.size(); }
  size_t get_byte_count() const { return bytes_.size() + (sizeof(uint32_t) * size()); }

  // Returns where the next text, of at most `max_size` bytes, must be written.
  [[gnu::always_inline]] char* begin_text(size_t max_size) {
    if (bytes_.size() + max_size > kMaxTextBytes) [[unlikely]] {
      throw_too_large();
    }
    return bytes_.reserve_tail(max_size);
  }

  // Returns the index of the text that was written up to `end`. Equal texts should have the same `hash`.
  [[gnu::always_inline]] uint32_t add_written_text(const char* end, uint64_t hash) {
    return find_or_add_text({bytes_.end(), end}, hash, [end] { return end; });
  }
  [[gnu::always_inline]] uint32_t add_padded_text(std::string_view text, uint64_t hash) {
    return find_or_add_text(
        text, hash, [&]() __attribute__((always_inline)) { return append_padded(begin_text(text.size()), text); });
  }

  TextListView get_view() const { return {bytes_.data(), ranges_}; }
  void write_list(ByteBuffer& output) const {
    for (const TextRange& range : ranges_) write_fixed(output, range.size);
    output.append(bytes_);
  }
  void clear_texts() {
    ranges_.clear();
    bytes_.clear();
    ++batch_number_;
  }

 private:
  static constexpr unsigned kHintBits = 11;

  // Every hint is verified, so none is cleared between batches.
  struct Hint {
    uint16_t check = 0;
    uint16_t index = 0;
  };

  // write_text() returns the end of the text's copy.
  template <class TextWriter>
  [[gnu::always_inline]] uint32_t find_or_add_text(std::string_view text, uint64_t hash, TextWriter write_text) {
    hash = (hash ^ (hash >> 32)) * 0x9e3779b97f4a7c15;
    // With the batch number, the hints of earlier batches fail the first comparison.
    const auto check = static_cast<uint16_t>((hash >> 32) + batch_number_);
    Hint& hint = hints_[hash >> (64 - kHintBits)];
    if (hint.check == check && hint.index < size() &&
        are_padded_texts_equal({&bytes_[ranges_[hint.index].offset], ranges_[hint.index].size}, text)) {
      return hint.index;
    }
    hint = {check, static_cast<uint16_t>(size())};
    ranges_.push_back({static_cast<uint32_t>(bytes_.size()), static_cast<uint32_t>(text.size())});
    bytes_.set_end(write_text());
    return size() - 1;
  }

  [[noreturn, gnu::noinline]] static void throw_too_large() {
    throw_failure(ErrorCode::kTooLarge, "field and service names exceed the limit of {} bytes", kMaxTextBytes);
  }

  ByteBuffer bytes_;
  Buffer<TextRange> ranges_;
  uint32_t batch_number_ = 0;
  std::array<Hint, size_t{1} << kHintBits> hints_;
};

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
    // The buffer is larger than the first-level cache.
    for (size_t offset = 256; offset < 448; offset += 64) __builtin_prefetch(start + offset, 1);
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
  BatchSplitter splitter;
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
  ByteBuffer& bytes = state.bytes;
  const BatchTrailer trailer{bytes.size() - sizeof kRowBatchVersion, static_cast<uint32_t>(row_count_),
                             static_cast<uint32_t>(state.services.size()), state.shapes.size()};
  append_elements(bytes, std::span(state.row_entries));
  state.services.write_list(bytes);
  state.shapes.write_list(bytes);
  write_fixed(bytes, trailer);
  std::memset(bytes.extend(kPaddingBytes), 0, kPaddingBytes);
  SharedBytes batch =
      bytes.size() > kMaxCopiedBytes ? share_bytes(std::move(bytes)) : SharedBytes(std::string(bytes.get_view()));
  clear_rows();
  return batch;
}

std::vector<SharedBytes> RowBatchBuilder::finish_groups(std::span<const uint32_t> row_groups, size_t group_count,
                                                        uint64_t max_bytes) {
  WINTRAIL_CHECK(row_groups.size() == row_count_, "{} groups for {} rows", row_groups.size(), row_count_);
  if (std::ranges::adjacent_find(row_groups, std::not_equal_to()) == row_groups.end()) {
    std::vector<SharedBytes> batches(group_count);
    if (!row_groups.empty()) batches[row_groups.front()] = finish();
    return batches;
  }
  State& state = *state_;
  const BatchSplitter::Rows rows{state.bytes.data() + sizeof kRowBatchVersion, state.row_entries, row_groups,
                                 state.services.get_view(), state.shapes.get_view()};
  std::vector<SharedBytes> batches = state.splitter.split_rows(rows, group_count, max_bytes);
  clear_rows();
  return batches;
}

void RowBatchBuilder::clear_rows() {
  state_->bytes.clear();
  state_->row_entries.clear();
  state_->services.clear_texts();
  state_->shapes.clear_texts();
  state_->last_bare_row = {};
  row_count_ = 0;
  byte_count_ = 0;
}

}  // namespace wintrail
