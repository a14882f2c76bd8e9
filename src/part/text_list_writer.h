// Writes the tables at the end of a row batch. See row_batch_format.h.
#pragma once

#include <array>

#include "common/result.h"
#include "part/codec/simd.h"
#include "part/row_batch_format.h"

namespace wintrail::columnar {

struct TextRange {
  uint32_t offset;
  uint32_t size;
  uint32_t hash;  // Stands for the text's hash in another TextListWriter.
};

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

  std::span<const TextRange> get_ranges() const { return ranges_; }
  size_t get_text_bytes() const { return bytes_.size(); }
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
    const auto short_hash = static_cast<uint32_t>(hash ^ (hash >> 32));
    hash = short_hash * 0x9e3779b97f4a7c15;
    // With the batch number, the hints of earlier batches fail the first comparison.
    const auto check = static_cast<uint16_t>((hash >> 32) + batch_number_);
    Hint& hint = hints_[hash >> (64 - kHintBits)];
    if (hint.check == check && hint.index < size() &&
        are_padded_texts_equal({&bytes_[ranges_[hint.index].offset], ranges_[hint.index].size}, text)) {
      return hint.index;
    }
    hint = {check, static_cast<uint16_t>(size())};
    ranges_.push_back({static_cast<uint32_t>(bytes_.size()), static_cast<uint32_t>(text.size()), short_hash});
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

// Appends everything that follows the rows of `batch`.
inline void finish_batch(ByteBuffer& batch, std::span<const BatchRowEntry> entries, const TextListWriter& services,
                         const TextListWriter& shapes) {
  const BatchTrailer trailer{batch.size() - sizeof kRowBatchVersion, static_cast<uint32_t>(entries.size()),
                             static_cast<uint32_t>(services.size()), shapes.size()};
  batch.append({reinterpret_cast<const char*>(entries.data()), entries.size_bytes()});
  services.write_list(batch);
  shapes.write_list(batch);
  write_fixed(batch, trailer);
  std::memset(batch.extend(kPaddingBytes), 0, kPaddingBytes);
}

}  // namespace wintrail::columnar
