// Files that are plain strings, for code that needs no file system.
#pragma once

#include <algorithm>
#include <string>

#include "common/bytes.h"
#include "common/result.h"
#include "disk/file_system.h"
#include "part/part.h"

namespace wintrail {

class StringReadableFile final : public ReadableFile {
 public:
  explicit StringReadableFile(SharedBytes bytes) : bytes_(std::move(bytes)) {}

  uint64_t get_size() const override { return bytes_.size(); }
  void read_bytes(uint64_t offset, std::span<char> buffer) const override {
    if (offset > bytes_.size() || buffer.size() > bytes_.size() - offset) {
      throw_failure(ErrorCode::kCorrupt, "the file ends before {} bytes at offset {}", buffer.size(), offset);
    }
    std::copy_n(bytes_.data() + offset, buffer.size(), buffer.data());
  }

 private:
  SharedBytes bytes_;
};

// Trusts the salt in `bytes`.
inline std::unique_ptr<PartInput> make_part_input(const SharedBytes& bytes) {
  return std::make_unique<PartInput>(read_part_salt(StringReadableFile(bytes)),
                                     [bytes] { return std::make_unique<StringReadableFile>(bytes); });
}

class StringWritableFile final : public WritableFile {
 public:
  void append_bytes(std::string_view bytes) override { bytes_.append(bytes); }
  void sync_data() override {}

  // Also touches the memory, so that later appends take no page faults.
  void reserve_bytes(size_t byte_count) {
    bytes_.resize(byte_count);
    bytes_.clear();
  }
  SharedBytes take_bytes() { return SharedBytes(std::move(bytes_)); }

 private:
  std::string bytes_;
};

}  // namespace wintrail
