// Vector primitives on Clang's portable vector types. They are inlined into their caller, and so use the instruction
// set of the kernel that calls them. Every instruction set gives the same results.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string_view>
#include <type_traits>
#include <utility>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

#include "part/codec/buffer.h"

// Marks a function that run_kernel compiles once for each instruction set.
#define WINTRAIL_KERNEL [[gnu::always_inline]] inline

// Mark functions that use intrinsics. Kernels call them if uses_avx2() or uses_avx512(), and have a portable
// equivalent.
#define WINTRAIL_AVX2 [[gnu::target("arch=x86-64-v3")]] inline
#define WINTRAIL_AVX512 [[gnu::target("arch=x86-64-v4,avx512vbmi,avx512vbmi2"), clang::min_vector_width(512)]] inline

namespace wintrail::columnar {

static_assert(std::endian::native == std::endian::little, "the part format is little-endian");

enum class InstructionSet : uint8_t { kBaseline, kAvx2, kAvx512 };

// The best that the processor supports. Tests lower it while no kernel runs.
extern InstructionSet selected_instruction_set;

[[gnu::always_inline]] inline bool uses_avx2() { return selected_instruction_set >= InstructionSet::kAvx2; }
[[gnu::always_inline]] inline bool uses_avx512() { return selected_instruction_set == InstructionSet::kAvx512; }

namespace kernels {

template <auto Kernel, class First, class... Rest>
[[gnu::always_inline]] inline auto invoke_inline(First&& first, Rest&&... rest) {
  if constexpr (std::is_member_function_pointer_v<decltype(Kernel)>) {
    return (first->*Kernel)(std::forward<Rest>(rest)...);
  } else {
    return Kernel(std::forward<First>(first), std::forward<Rest>(rest)...);
  }
}

#if defined(__x86_64__)
template <auto Kernel, class... Arguments>
WINTRAIL_AVX512 auto run_avx512(Arguments&&... arguments) {
  return invoke_inline<Kernel>(std::forward<Arguments>(arguments)...);
}

template <auto Kernel, class... Arguments>
WINTRAIL_AVX2 auto run_avx2(Arguments&&... arguments) {
  return invoke_inline<Kernel>(std::forward<Arguments>(arguments)...);
}
#endif

template <auto Kernel, class... Arguments>
[[gnu::noinline]] auto run_baseline(Arguments&&... arguments) {
  return invoke_inline<Kernel>(std::forward<Arguments>(arguments)...);
}

}  // namespace kernels

// Calls a WINTRAIL_KERNEL function; for a method, the first argument points to the object. The target_clones attribute
// would do the same, but Clang 19 omits the inline constructors that a clone uses.
template <auto Kernel, class... Arguments>
[[gnu::always_inline]] inline auto run_kernel(Arguments&&... arguments) {
#if defined(__x86_64__)
  if (uses_avx512()) {
    return kernels::run_avx512<Kernel>(std::forward<Arguments>(arguments)...);
  }
  if (uses_avx2()) {
    return kernels::run_avx2<Kernel>(std::forward<Arguments>(arguments)...);
  }
#endif
  return kernels::run_baseline<Kernel>(std::forward<Arguments>(arguments)...);
}

template <class T>
[[gnu::always_inline]] inline T load_unaligned(const void* source) {
  T value;
  std::memcpy(&value, source, sizeof value);
  return value;
}

template <class T>
[[gnu::always_inline]] inline void store_unaligned(void* destination, T value) {
  std::memcpy(destination, &value, sizeof value);
}

// Returns a mask of the lowest min(count, 64) bits.
[[gnu::always_inline]] inline uint64_t make_low_mask(size_t count) {
  return count >= 64 ? ~uint64_t{0} : (uint64_t{1} << count) - 1;
}

// Prefetches the cache line after that of `address`.
[[gnu::always_inline]] inline void prefetch_next_line(const void* address) {
  __builtin_prefetch(static_cast<const char*>(address) + 64);
}

// Includes the padding. The processor's prefetcher follows ranges of more than a page.
inline void prefetch_bytes(const void* address, size_t byte_count) {
  for (size_t offset = 0; offset < std::min<size_t>(byte_count + kPaddingBytes, 4096); offset += 64) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
}

// Both ranges must be padded.
[[gnu::always_inline]] inline void copy_padded(void* destination, const void* source, size_t byte_count) {
  size_t offset = 0;
  do {
    std::memcpy(static_cast<char*>(destination) + offset, static_cast<const char*>(source) + offset, kPaddingBytes);
    offset += kPaddingBytes;
  } while (offset < byte_count);
}

// Both ranges must be padded. Returns the end of the copy.
[[gnu::always_inline]] inline char* append_padded(char* destination, std::string_view text) {
  copy_padded(destination, text.data(), text.size());
  return destination + text.size();
}

// The same, but faster for up to 32 bytes, because fewer of its stores cross a cache line.
[[gnu::always_inline]] inline char* append_short_text(char* destination, std::string_view text) {
  constexpr size_t kShortSize = 32;
  std::memcpy(destination, text.data(), kShortSize);
  if (text.size() > kShortSize)
    copy_padded(destination + kShortSize, text.data() + kShortSize, text.size() - kShortSize);
  return destination + text.size();
}

// Whether `size` bytes at the start of unpadded `text` can be loaded without a fault, because they lie in a page that
// holds a byte of it or the byte before it. Sanitizers would report such a load.
[[gnu::always_inline]] inline bool can_load_past_end([[maybe_unused]] std::string_view text,
                                                     [[maybe_unused]] size_t size) {
#if defined(__x86_64__) && !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
  constexpr uintptr_t kPageSize = 4096;
  return (reinterpret_cast<uintptr_t>(text.data()) - 1) % kPageSize < kPageSize - size;
#else
  return false;
#endif
}

// kWindowSize bytes of text. Bit i of a mask describes byte i.
template <size_t kWindowSize>
class BasicTextWindow {
 public:
  static constexpr size_t kSize = kWindowSize;

  BasicTextWindow() = default;
  [[gnu::always_inline]] explicit BasicTextWindow(const char* text) { std::memcpy(&bytes_, text, kSize); }

  // For unpadded `text` of at most kSize bytes. The rest of the window is unspecified.
  [[gnu::always_inline]] static BasicTextWindow load_unpadded(std::string_view text) {
    if (can_load_past_end(text, kSize)) [[likely]] {
      const char* address = text.begin();
      // Hides the object's size from the compiler.
      asm("" : "+r"(address));
      return BasicTextWindow(address);
    }
    char bytes[kSize];
    // Not zeros, so that tests under a sanitizer catch code that relies on these bytes.
    std::memset(bytes, text.size() % 2 == 0 ? 'a' : 0xff, kSize);
    std::ranges::copy(text, bytes);
    return BasicTextWindow(bytes);
  }
  [[gnu::always_inline]] void store_bytes(char* destination) const { std::memcpy(destination, &bytes_, kSize); }

  [[gnu::always_inline]] BasicTextWindow& replace_bytes(uint64_t mask, uint8_t byte) {
    using Selection = int8_t __attribute__((ext_vector_type(kSize)));
    bytes_ =
        -__builtin_convertvector(__builtin_bit_cast(Bits, static_cast<Mask>(mask)), Selection) ? Bytes(byte) : bytes_;
    return *this;
  }

  [[gnu::always_inline]] uint64_t match_byte(uint8_t byte) const { return convert_to_mask(bytes_ == byte); }
  [[gnu::always_inline]] uint64_t match_range(uint8_t first, uint8_t last) const {
    return convert_to_mask(bytes_ - first <= static_cast<uint8_t>(last - first));
  }
  [[gnu::always_inline]] uint64_t match_window(const BasicTextWindow& other) const {
    return convert_to_mask(bytes_ == other.bytes_);
  }
  [[gnu::always_inline]] uint64_t match_digits() const { return match_range('0', '9'); }
  [[gnu::always_inline]] uint64_t match_hex_digits() const { return match_digits() | match_range('a', 'f'); }
  [[gnu::always_inline]] uint64_t match_word_bytes() const {
    return match_digits() | convert_to_mask((bytes_ | 0x20) - 'a' <= 25) | match_byte('_');
  }

 private:
  using Bytes = uint8_t __attribute__((ext_vector_type(kSize)));
  using Mask = std::conditional_t<kSize == 64, uint64_t, uint32_t>;
  using Bits = bool __attribute__((ext_vector_type(kSize)));

  [[gnu::always_inline]] static uint64_t convert_to_mask(const auto& comparison) {
    return __builtin_bit_cast(Mask, __builtin_convertvector(comparison, Bits));
  }

  Bytes bytes_{};
};

using TextWindow = BasicTextWindow<kPaddingBytes>;
// One register with AVX2. Most names and values fit.
using ShortTextWindow = BasicTextWindow<32>;

// Only `destination` must be padded. Returns the end of the copy.
[[gnu::always_inline]] inline char* copy_to_padded(char* destination, std::string_view text) {
  if (text.size() > ShortTextWindow::kSize || !can_load_past_end(text, ShortTextWindow::kSize)) [[unlikely]] {
    return std::ranges::copy(text, destination).out;
  }
  ShortTextWindow::load_unpadded(text).store_bytes(destination);
  return destination + text.size();
}

// Returns the length of the longest prefix of padded `text` whose bytes all match.
template <uint64_t (TextWindow::*Match)() const>
[[gnu::always_inline]] inline size_t count_leading_matches(std::string_view text) {
  for (size_t offset = 0; offset < text.size(); offset += TextWindow::kSize) {
    const uint64_t others = ~(TextWindow(text.data() + offset).*Match)();
    if (others != 0) return std::min(text.size(), offset + std::countr_zero(others));
  }
  return text.size();
}

// Both texts must be padded.
[[gnu::always_inline]] inline bool are_padded_texts_equal(std::string_view left, std::string_view right) {
  if (left.size() != right.size()) return false;
  for (size_t offset = 0;; offset += TextWindow::kSize) {
    const uint64_t differences = ~TextWindow(left.data() + offset).match_window(TextWindow(right.data() + offset));
    if (left.size() - offset <= TextWindow::kSize) return (differences & make_low_mask(left.size() - offset)) == 0;
    if (differences != 0) return false;
  }
}

// Orders padded texts as unsigned bytes, without a call.
inline bool is_padded_text_less(std::string_view left, std::string_view right) {
  const size_t size = std::min(left.size(), right.size());
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t differences =
        load_unaligned<uint64_t>(left.data() + offset) ^ load_unaligned<uint64_t>(right.data() + offset);
    if (differences == 0) continue;
    const size_t index = offset + (std::countr_zero(differences) / 8);
    if (index >= size) break;
    return static_cast<uint8_t>(left[index]) < static_cast<uint8_t>(right[index]);
  }
  return left.size() < right.size();
}

// Bit i of the result is set if bits i to i + 7 of `mask` all are.
[[gnu::always_inline]] inline uint64_t find_runs_of_eight(uint64_t mask) {
  mask &= mask >> 1;
  mask &= mask >> 2;
  return mask & (mask >> 4);
}

}  // namespace wintrail::columnar
