#include "part/codec/text_codec.h"

#include <lz4.h>
#include <zstd.h>

#include <memory>
#include <mutex>
#include <vector>

#include "common/result.h"
#include "part/codec/digit_packing.h"
#include "part/codec/integer_codec.h"
#include "part/codec/row_compressor.h"
#include "part/codec/word_compressor.h"

namespace wintrail::columnar {
namespace {

// The values are part of the format.
enum class Compression : uint8_t { kNone, kLz4, kZstd, kRows };

constexpr size_t kMinCompressedBytes = 96;
// Below this size zstd's entropy tables cost more time than they save bytes.
constexpr size_t kMinZstdBytes = 768;
// Below this size LZ4 is as fast as compress_rows, and finds more.
constexpr size_t kMinRowCodecBytes = 4096;

// Contexts are pooled rather than thread-local, so that memory follows the concurrency and not the thread count.
template <class Context, Context* (*Create)(), size_t (*Free)(Context*)>
class PooledContext {
 public:
  PooledContext() {
    const std::scoped_lock lock(pool.mutex);
    if (pool.contexts.empty()) {
      context_.reset(Create());
      if (context_ == nullptr) throw std::bad_alloc();
    } else {
      context_ = std::move(pool.contexts.back());
      pool.contexts.pop_back();
    }
  }
  ~PooledContext() {
    const std::scoped_lock lock(pool.mutex);
    pool.contexts.push_back(std::move(context_));
  }
  Context* get() const { return context_.get(); }

 private:
  struct Deleter {
    void operator()(Context* context) const { Free(context); }
  };
  struct Pool {
    std::mutex mutex;
    std::vector<std::unique_ptr<Context, Deleter>> contexts;
  };
  [[clang::no_destroy]] static inline Pool pool;

  std::unique_ptr<Context, Deleter> context_;
};

// Dictionaries have few short repetitions worth coding, and a small hash table stays in the cache. On large ones the
// double hash table costs no more, and gives fewer sequences to decode. See journal/part-encoding.md.
void configure_zstd(ZSTD_CCtx* context, size_t byte_count, Effort effort) {
  const bool is_highest = effort == Effort::kHighest;
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context, ZSTD_c_minMatch, is_highest ? 6 : 7);
  ZSTD_CCtx_setParameter(context, ZSTD_c_windowLog, 20);
  ZSTD_CCtx_setParameter(context, ZSTD_c_hashLog, byte_count > (128 << 10) ? 15 : is_highest ? 14 : 12);
  ZSTD_CCtx_setParameter(context, ZSTD_c_strategy, is_highest || byte_count > (384 << 10) ? ZSTD_dfast : ZSTD_fast);
}

// Returns the size written to `output`, or 0 on failure.
size_t compress_bytes(std::string_view bytes, Effort effort, std::span<char> output) {
  if (effort == Effort::kLow) return LZ4_compress_default(bytes.data(), output.data(), bytes.size(), output.size());
  const PooledContext<ZSTD_CCtx, ZSTD_createCCtx, ZSTD_freeCCtx> context;
  configure_zstd(context.get(), bytes.size(), effort);
  const size_t size = ZSTD_compress2(context.get(), output.data(), output.size(), bytes.data(), bytes.size());
  if (ZSTD_isError(size) != 0) throw_failure(ErrorCode::kInternal, "zstd failed: {}", ZSTD_getErrorName(size));
  return size;
}

size_t decompress_bytes(std::string_view input, Compression compression, ByteBuffer& output) {
  if (compression == Compression::kRows) return decompress_rows(input, output), output.size();
  if (compression == Compression::kLz4) {
    return LZ4_decompress_safe(input.data(), output.data(), input.size(), output.size());
  }
  const PooledContext<ZSTD_DCtx, ZSTD_createDCtx, ZSTD_freeDCtx> context;
  return ZSTD_decompressDCtx(context.get(), output.data(), output.size(), input.data(), input.size());
}

WINTRAIL_KERNEL void fold_bytes(std::string_view text, char* __restrict folded) {
  for (size_t index = 0; index < text.size(); ++index) {
    folded[index] = static_cast<char>(text[index] + (static_cast<uint8_t>(text[index] - 'A') <= 25 ? 0x20 : 0));
  }
}

// Compares only where the first, the middle and the last byte match.
WINTRAIL_KERNEL size_t scan_for_substring(std::string_view text, std::string_view substring, size_t offset) {
  // Repetitive text defeats the filter; memmem then keeps the time linear.
  size_t remaining_comparisons = 256;
  for (; offset + substring.size() <= text.size(); offset += TextWindow::kSize) {
    uint64_t candidates = TextWindow(&text[offset]).match_byte(substring.front()) &
                          TextWindow(&text[offset + substring.size() - 1]).match_byte(substring.back());
    if (candidates == 0) continue;
    candidates &= TextWindow(&text[offset + (substring.size() / 2)]).match_byte(substring[substring.size() / 2]);
    for (; candidates != 0; candidates &= candidates - 1) {
      const size_t start = offset + std::countr_zero(candidates);
      if (start + substring.size() > text.size()) return std::string_view::npos;
      if (std::memcmp(&text[start], substring.data(), substring.size()) == 0) return start;
      if (substring.size() > TextWindow::kSize && --remaining_comparisons == 0) {
        const void* match = memmem(&text[start], text.size() - start, substring.data(), substring.size());
        return match == nullptr ? std::string_view::npos : static_cast<const char*>(match) - text.data();
      }
    }
  }
  return std::string_view::npos;
}

// Returns whether compression shrinks `bytes`, and writes nothing otherwise.
bool try_write_compressed(ByteBuffer& output, std::string_view bytes, Effort effort) {
  if (bytes.size() < kMinCompressedBytes) return false;
  // The bytes are compressed in place, after room for the longest header, because a large buffer is slow to allocate.
  constexpr size_t kMaxHeaderBytes = 1 + kMaxVarintBytes;
  const size_t capacity = effort == Effort::kLow ? LZ4_compressBound(bytes.size()) : ZSTD_compressBound(bytes.size());
  char* header = output.reserve_tail(kMaxHeaderBytes + capacity);
  char* const compressed = header + kMaxHeaderBytes;
  const size_t size = compress_bytes(bytes, effort, {compressed, capacity});
  if (size == 0 || size >= bytes.size() - (bytes.size() / 16)) return false;
  *header++ = static_cast<char>(effort == Effort::kLow ? Compression::kLz4 : Compression::kZstd);
  output.set_end(std::copy_n(compressed, size, store_varint(header, size)));
  return true;
}

bool try_write_compressed_rows(ByteBuffer& output, std::string_view bytes) {
  ByteBuffer compressed;
  compress_rows(bytes, compressed);
  if (compressed.size() >= bytes.size() - (bytes.size() / 16)) return false;
  write_fixed(output, Compression::kRows);
  write_text(output, compressed.get_view());
  return true;
}

// Uses only the spare capacity of `output`.
bool has_repetitions(ByteBuffer& output, std::string_view bytes) {
  const size_t initial_size = output.size();
  const bool is_compressed = try_write_compressed(output, bytes, Effort::kLow);
  output.resize(initial_size);
  return is_compressed;
}

// Packed hex digits are often random, so zstd runs only if LZ4, which is much faster on such bytes, finds repetitions.
void write_bytes(ByteBuffer& output, std::string_view bytes, Effort effort, Alphabet alphabet) {
  if (bytes.size() > kMaxTextBytes) {
    throw_failure(ErrorCode::kTooLarge, "a column of {} bytes exceeds the limit of {}", bytes.size(), kMaxTextBytes);
  }
  write_varint(output, bytes.size());
  if (effort == Effort::kLowest && bytes.size() >= kMinRowCodecBytes && try_write_compressed_rows(output, bytes))
    return;
  const bool uses_zstd = effort > Effort::kLow && bytes.size() >= kMinZstdBytes;
  if (alphabet == Alphabet::kNumeric || (uses_zstd && alphabet == Alphabet::kHex && !has_repetitions(output, bytes)) ||
      !try_write_compressed(output, bytes, uses_zstd ? effort : Effort::kLow)) {
    write_fixed(output, Compression::kNone);
    output.append(bytes);
  }
}

// Sets `bytes` to at least the first `min_size`, or to all.
void read_leading_bytes(ByteReader& input, size_t min_size, ByteBuffer& bytes) {
  const size_t size = input.read_bounded_varint(kMaxTextBytes);
  const auto compression = static_cast<Compression>(input.read_bounded_varint(uint8_t(Compression::kRows)));
  bytes.clear();
  if (compression == Compression::kNone) return bytes.append(input.read_bytes(size));
  const std::string_view compressed = input.read_text();
  check_format(compressed.size() < size && size <= compressed.size() * kMaxCompressionRatio,
               "a compressed size is impossible");
  const bool is_partial = compression == Compression::kLz4 && min_size < size;
  bytes.resize(is_partial ? min_size : size);
  const size_t result = is_partial ? LZ4_decompress_safe_partial(compressed.begin(), bytes.data(), compressed.size(),
                                                                 bytes.size(), bytes.size())
                                   : decompress_bytes(compressed, compression, bytes);
  check_format(result == bytes.size(), "a column does not decompress");
}

}  // namespace

void write_compressed(ByteBuffer& output, std::string_view bytes, Effort effort) {
  write_bytes(output, bytes, effort, Alphabet::kAny);
}

void write_compressed_words(ByteBuffer& output, std::string_view text, Effort effort) {
  constexpr size_t kMinTextBytes = 2048;
  // Shorter texts of words have few of the long matches that compress_rows needs.
  constexpr size_t kMinRowCodecTextBytes = 128 << 10;
  if (effort == Effort::kLowest && text.size() < kMinRowCodecTextBytes) effort = Effort::kLow;
  if (effort == Effort::kLow && text.size() >= kMinTextBytes && text.size() <= kMaxTextBytes) {
    ByteBuffer compressed;
    compress_words(text, compressed);
    if (compressed.size() <= text.size() / 2) {
      write_varint(output, text.size());
      write_fixed(output, Compression::kLz4);
      return write_text(output, compressed.get_view());
    }
  }
  write_compressed(output, text, effort);
}

void read_compressed(ByteReader& input, ByteBuffer& bytes) { read_leading_bytes(input, SIZE_MAX, bytes); }

void write_lengths(ByteBuffer& output, const StringList& strings, Effort effort) {
  Buffer<uint32_t> lengths(strings.size());
  for (size_t index = 0; index < lengths.size(); ++index) {
    lengths[index] = strings.offsets[index + 1] - strings.offsets[index];
  }
  write_varint(output, lengths.size());
  write_integers(output, lengths, effort);
}

uint64_t read_lengths(ByteReader& input, size_t max_count, StringList& strings) {
  const size_t count = input.read_bounded_varint(max_count);
  strings.offsets.resize(count + 1);
  read_integers(input, strings.offsets.get_span(0, count));
  strings.offsets.back() = 0;
  const uint64_t byte_count = convert_counts_to_offsets(strings.offsets);
  check_format(byte_count <= kMaxTextBytes, "a string list is too large");
  return byte_count;
}

void write_strings(ByteBuffer& output, const StringList& strings, Effort effort, Alphabet alphabet) {
  write_lengths(output, strings, effort);
  if (alphabet == Alphabet::kAny) return write_compressed(output, strings.bytes.get_view(), effort);
  ByteBuffer packed(strings.bytes.size() / 2);
  if (alphabet == Alphabet::kHex) {
    run_kernel<pack_digits<Alphabet::kHex>>(strings.bytes.data(), packed.size(), packed.data());
  } else {
    run_kernel<pack_digits<Alphabet::kNumeric>>(strings.bytes.data(), packed.size(), packed.data());
  }
  if (strings.bytes.size() % 2 != 0) packed.push_back(strings.bytes.back());
  write_bytes(output, packed.get_view(), effort, alphabet);
}

void read_strings(ByteReader& input, size_t max_count, StringList& strings, Alphabet alphabet) {
  const uint64_t byte_count = read_lengths(input, max_count, strings);
  if (alphabet == Alphabet::kAny) {
    read_compressed(input, strings.bytes);
    return check_format(strings.bytes.size() == byte_count, "string lengths disagree with their bytes");
  }
  ByteBuffer packed;
  read_compressed(input, packed);
  check_format(packed.size() == (byte_count + 1) / 2, "string lengths disagree with their packed digits");
  strings.bytes.resize(byte_count);
  if (alphabet == Alphabet::kHex) {
    run_kernel<unpack_digits<Alphabet::kHex>>(packed.data(), byte_count / 2, strings.bytes.data());
  } else {
    run_kernel<unpack_digits<Alphabet::kNumeric>>(packed.data(), byte_count / 2, strings.bytes.data());
  }
  if (byte_count % 2 != 0) strings.bytes.back() = packed.back();
}

void read_leading_strings(ByteReader& input, size_t max_count, size_t count, StringList& strings) {
  read_lengths(input, max_count, strings);
  check_format(count <= strings.size(), "a list lacks strings");
  strings.offsets.resize(count + 1);
  read_leading_bytes(input, strings.offsets.back(), strings.bytes);
  check_format(strings.bytes.size() >= strings.offsets.back(), "string lengths disagree with their bytes");
}

void skip_strings(ByteReader& input, size_t max_count) {
  read_leading_integers(input, input.read_bounded_varint(max_count), {});
  const size_t size = input.read_varint();
  input.read_bytes(input.read_fixed<Compression>() == Compression::kNone ? size : input.read_varint());
}

void fold_ascii_case(std::string_view text, ByteBuffer& folded) {
  folded.resize(text.size());
  run_kernel<fold_bytes>(text, folded.data());
}

size_t find_substring(std::string_view text, std::string_view substring, size_t offset) {
  return run_kernel<scan_for_substring>(text, substring, offset);
}

}  // namespace wintrail::columnar
