#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <cstring>
#include <new>
#include <span>
#include <string_view>
#include <type_traits>
#include <utility>

namespace wintrail::columnar {

// Text is "padded" if this many bytes after its end may be read. Vector code takes only padded text, so it needs no
// scalar tail loops.
inline constexpr size_t kPaddingBytes = 64;

// A vector that leaves new elements uninitialised. Once it has grown, kPaddingBytes after its end may be read and
// overwritten.
template <class T>
class Buffer {
  static_assert(std::is_trivially_copyable_v<T>);

 public:
  Buffer() = default;
  explicit Buffer(size_t size) { resize(size); }
  Buffer(size_t size, T value) { assign(size, value); }
  Buffer(Buffer&& other) noexcept { swap(other); }
  Buffer& operator=(Buffer&& other) noexcept { return swap(other), *this; }
  ~Buffer() { std::free(data_); }

  T* data() const { return data_; }
  T* begin() const { return data_; }
  T* end() const { return data_ + size_; }
  size_t size() const { return size_; }
  size_t get_spare_capacity() const { return capacity_ - size_; }
  bool empty() const { return size_ == 0; }
  T& operator[](size_t index) const { return data_[index]; }
  T& back() const { return data_[size_ - 1]; }
  std::span<T> get_span(size_t offset, size_t count) const { return {data_ + offset, count}; }
  std::string_view get_view() const { return {data_, size_}; }

  // Returns the end, with room for `count` elements after it. set_end then says how many were written.
  T* reserve_tail(size_t count) {
    if (size_ + count >= capacity_) [[unlikely]] {
      grow_capacity(size_ + count);
    }
    return end();
  }
  void set_end(const T* new_end) { size_ = new_end - data_; }

  // Returns the first of `count` new elements.
  T* extend(size_t count) {
    T* first = reserve_tail(count);
    size_ += count;
    return first;
  }
  void push_back(T value) { *extend(1) = value; }
  void append(std::span<const T> values) { std::copy(values.begin(), values.end(), extend(values.size())); }
  void clear() { size_ = 0; }
  void resize(size_t size) {
    size_ = 0;
    extend(size);
  }
  void assign(size_t size, T value) {
    resize(size);
    std::fill_n(data_, size, value);
  }
  void swap(Buffer& other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    std::swap(capacity_, other.capacity_);
  }

 private:
  [[gnu::noinline]] void grow_capacity(size_t size) {
    const size_t capacity = std::max(size + 16, capacity_ * 2);
    void* data = std::realloc(data_, (capacity * sizeof(T)) + kPaddingBytes);
    if (data == nullptr) throw std::bad_alloc();
    data_ = static_cast<T*>(data);
    capacity_ = capacity;
  }

  T* data_ = nullptr;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

using ByteBuffer = Buffer<char>;

// Replaces each count with the sum of those before it, and returns the total.
inline uint64_t convert_counts_to_offsets(std::span<uint32_t> counts) {
  uint64_t total = 0;
  for (uint32_t& count : counts) total += std::exchange(count, static_cast<uint32_t>(total));
  return total;
}

}  // namespace wintrail::columnar
