#include "part/row_batch.h"

#include <array>
#include <string>

#include "common/result.h"
#include "part/row_batch_format.h"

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
// is listed again, which costs fewer cycles than a dictionary for each piece would.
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

  // Returns the index of the text that was written up to `end`. `hash` must depend only on that text.
  [[gnu::always_inline]] uint32_t end_text(const char* end, uint64_t hash) {
    const std::string_view text(bytes_.end(), end);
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
    bytes_.set_end(end);
    return size() - 1;
  }

  // Also empties the list.
  void write_list(ByteBuffer& output) {
    for (const Range& range : ranges_) write_fixed(output, range.size);
    output.append(bytes_);
    ranges_.clear();
    bytes_.clear();
    ++batch_number_;
  }

 private:
  static constexpr unsigned kHintBits = 8;

  struct Range {
    uint32_t offset;
    uint32_t size;
  };
  // Every hint is verified, so none is cleared between batches.
  struct Hint {
    uint16_t check = 0;
    uint16_t index = 0;
  };

  [[noreturn, gnu::noinline]] static void throw_too_large() {
    throw_failure(ErrorCode::kTooLarge, "field and service names exceed the limit of {} bytes", kMaxTextBytes);
  }

  ByteBuffer bytes_;
  Buffer<Range> ranges_;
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

[[gnu::always_inline]] inline char* store_text(char* destination, std::string_view text) {
  return copy_to_padded(store_varint(destination, text.size()), text);
}

// Writes one shape, whose paths need not be padded.
class ShapeWriter {
 public:
  explicit ShapeWriter(char* output) : output_(output) {}

  [[gnu::always_inline]] void add_key(std::string_view path, uint32_t kind) {
    char* const header = output_++;
    *header = static_cast<char>(kind);
    if (update_parent(path)) [[unlikely]] {
      *header = static_cast<char>(kind | kNewParentFlag);
      output_ = store_text(output_, parent_);
    }
    path.remove_prefix(parent_.size());
    output_ = store_text(output_, path);
    hash_ = std::rotl(hash_, 7) + (path.size() << kKeyKindBits) + kind;
  }

  char* get_end() const { return output_; }
  // Of the kinds and the sizes.
  uint64_t get_hash() const { return hash_; }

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
  char* output_;
  std::string_view parent_;
  uint64_t hash_ = 0;
};

// Writes the record and the hex values of one row, whose values need not be padded.
struct ValueWriter {
  static_assert(kMaxHexFieldLength <= ShortTextWindow::kSize);

  // Returns kHexKindFlag or 0. The value is written to both outputs and one keeps it, which avoids an unpredictable
  // branch.
  [[gnu::always_inline]] uint32_t add_value(std::string_view value) {
    const size_t size = value.size();
    char* const copy = store_record_length(record_end, size);
    if (size > kMaxHexFieldLength) {
      record_end = copy_to_padded(copy, value);
      return 0;
    }
    const auto window = ShortTextWindow::load_unpadded(value);
    window.store_bytes(copy);
    *hex_end = static_cast<char>(size);
    window.store_bytes(hex_end + 1);
    const size_t hex_length = std::countr_one(window.match_hex_digits());
    const size_t is_hex = static_cast<size_t>(size >= kMinHexFieldLength) & static_cast<size_t>(hex_length >= size);
    hex_end += (1 + size) & (0 - is_hex);
    record_end += (1 + size) & (is_hex - 1);
    return is_hex * kHexKindFlag;
  }

  char* record_end;
  char* hex_end;
};

}  // namespace

struct RowBatchBuilder::State {
  struct SizeBounds {
    size_t row_bytes;
    size_t shape_bytes;
  };

  [[gnu::always_inline]] static SizeBounds compute_size_bounds(const Row& row) {
    SizeBounds bounds{(2 * kMaxVarintBytes) + row.level.size() + row.message.size(), 0};
#pragma clang loop vectorize(disable) unroll(disable)
    for (const Field& field : row.fields) {
      bounds.row_bytes += kMaxRecordLengthBytes + field.value.size();
      bounds.shape_bytes += 1 + (2 * kMaxVarintBytes) + field.path.size();
    }
    if (bounds.row_bytes > kMaxRowBytes) [[unlikely]] {
      throw_failure(ErrorCode::kTooLarge, "a row exceeds the limit of {} bytes", kMaxRowBytes);
    }
    return bounds;
  }

  WINTRAIL_KERNEL void add_row(const Row& row) {
    const SizeBounds bounds = compute_size_bounds(row);
    char* const service = services.begin_text(row.service.size());
    char* const service_end = copy_to_padded(service, row.service);
    char* const shape_start = shapes.begin_text(bounds.shape_bytes);
    char* const start = bytes.reserve_tail(bounds.row_bytes);
    // Several builders take turns, so their buffers leave the first-level cache.
    for (size_t offset = 256; offset < 448; offset += 64) __builtin_prefetch(start + offset, 1);
    char* const record = store_text(start, row.level) + sizeof(uint32_t);
    char* const hex_start = hex_values.reserve_tail((1 + kMaxHexFieldLength) * row.fields.size());
    ShapeWriter shape(shape_start);
    ValueWriter values{record, hex_start};
    for (const Field field : row.fields) {
      shape.add_key(field.path, static_cast<uint32_t>(field.type) | values.add_value(field.value));
    }
    store_unaligned<uint32_t>(record - sizeof(uint32_t), values.record_end - record);
    const uint32_t service_index = services.end_text(service_end, sample_text({service, service_end}));
    char* const message = append_padded(values.record_end, {hex_start, values.hex_end});
    bytes.set_end(std::copy_n(row.message.data(), row.message.size(), message));
    const uint32_t shape_index =
        shapes.end_text(shape.get_end(), shape.get_hash() + sample_text({shape_start, shape.get_end()}));
    row_entries.push_back({row.timestamp_ns, static_cast<uint32_t>(bytes.end() - start), service_index, shape_index});
  }

  ByteBuffer bytes;
  Buffer<BatchRowEntry> row_entries;
  // Only its capacity is used.
  ByteBuffer hex_values;
  TextListWriter services;
  TextListWriter shapes;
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
  State& state = prepare_state();
  run_kernel<&State::add_row>(&state, row);
  ++row_count_;
  byte_count_ = state.bytes.size() + (row_count_ * sizeof(BatchRowEntry)) + state.services.get_byte_count() +
                state.shapes.get_byte_count() + kFixedBatchBytes;
}

SharedBytes RowBatchBuilder::finish(SharedArena* arena) {
  State& state = prepare_state();
  ByteBuffer& bytes = state.bytes;
  const BatchTrailer trailer{bytes.size() - sizeof kRowBatchVersion, static_cast<uint32_t>(row_count_),
                             static_cast<uint32_t>(state.services.size()), state.shapes.size()};
  append_elements(bytes, std::span(state.row_entries));
  state.services.write_list(bytes);
  state.shapes.write_list(bytes);
  write_fixed(bytes, trailer);
  std::memset(bytes.extend(kPaddingBytes), 0, kPaddingBytes);
  state.row_entries.clear();
  row_count_ = 0;
  byte_count_ = 0;
  if (bytes.size() > kMaxCopiedBytes) return share_bytes(std::move(bytes));
  SharedBytes batch =
      arena != nullptr ? arena->copy_bytes(bytes.get_view()) : SharedBytes(std::string(bytes.get_view()));
  bytes.clear();
  return batch;
}

}  // namespace wintrail
