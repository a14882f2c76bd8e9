// Storage for the text that decoding produces (unescaped strings, joined paths), freed all at once.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <string_view>
#include <vector>

namespace wintrail {

// Text keeps its address until clear_text. It is padded: kPaddingBytes after its end may be read.
class TextArena {
 public:
  static constexpr size_t kPaddingBytes = 32;

  // Returns room for `byte_count` bytes, which stays free until commit_bytes.
  char* reserve_bytes(size_t byte_count) {
    if (static_cast<size_t>(end_ - next_) < byte_count) add_block(byte_count);
    return next_;
  }
  // Keeps the first `byte_count` bytes of the last reservation.
  std::string_view commit_bytes(size_t byte_count) {
    next_ += byte_count;
    return {next_ - byte_count, byte_count};
  }

  // Returns a copy of the concatenation of `pieces`.
  template <class... Pieces>
  std::string_view store_text(const Pieces&... pieces) {
    const size_t byte_count = (std::string_view(pieces).size() + ...);
    char* output = reserve_bytes(byte_count);
    ((output = copy_text(output, pieces)), ...);
    return commit_bytes(byte_count);
  }

  // The same for two padded texts, without a branch on their exact sizes.
  [[gnu::always_inline]] std::string_view join_padded(std::string_view first, std::string_view second) {
    char* const output = reserve_bytes(first.size() + second.size());
    copy_padded(copy_padded(output, first), second);
    next_ = output + first.size() + second.size();
    return {output, first.size() + second.size()};
  }

  template <class Integer>
  std::string_view store_integer(Integer value) {
    const fmt::format_int text(value);
    return store_text(std::string_view(text.data(), text.size()));
  }

  size_t get_used_bytes() const { return earlier_block_bytes_ + block_size_ - (end_ - next_); }

  // Keeps the newest block, which is the largest.
  void clear_text() {
    if (blocks_.size() > 1) blocks_.erase(blocks_.begin(), blocks_.end() - 1);
    next_ = end_ - block_size_;
    earlier_block_bytes_ = 0;
  }

 private:
  static constexpr size_t kMinBlockSize = 4096;

  // Most texts are keys, which are too short to be worth a library call.
  static char* copy_text(char* output, std::string_view text) {
    const auto copy_ends = [&](size_t width) {
      std::memcpy(output, text.data(), width);
      std::memcpy(output + text.size() - width, text.end() - width, width);
    };
    if (text.size() >= 8) {
      text.size() <= 16 ? copy_ends(8) : void(std::memcpy(output, text.data(), text.size()));
    } else if (text.size() >= 4) {
      copy_ends(4);
    } else if (!text.empty()) {
      text.size() >= 2 ? copy_ends(2) : copy_ends(1);
    }
    return output + text.size();
  }

  [[gnu::always_inline]] static char* copy_padded(char* output, std::string_view text) {
    size_t offset = 0;
    do {
      std::memmove(output + offset, text.data() + offset, kPaddingBytes);
      offset += kPaddingBytes;
    } while (offset < text.size());
    return output + text.size();
  }

  [[gnu::noinline]] void add_block(size_t byte_count) {
    earlier_block_bytes_ = get_used_bytes();
    block_size_ = std::max({kMinBlockSize, byte_count, 2 * block_size_});
    next_ = blocks_.emplace_back(std::make_unique_for_overwrite<char[]>(block_size_ + kPaddingBytes)).get();
    end_ = next_ + block_size_;
  }

  std::vector<std::unique_ptr<char[]>> blocks_;
  size_t block_size_ = 0;
  size_t earlier_block_bytes_ = 0;  // The text in all blocks but the newest.
  char* next_ = nullptr;
  char* end_ = nullptr;
};

}  // namespace wintrail
