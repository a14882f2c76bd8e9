// A part file is a sequence of sections. Each is a payload and then its 8-byte checksum, which also covers the
// part's salt and the section's offset, so that a section is valid in one place only.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "common/checksum.h"
#include "part/codec/byte_stream.h"
#include "part/part_input.h"

namespace wintrail::columnar {

struct FileRange {
  uint64_t offset = 0;
  uint64_t byte_count = 0;
};

// Throws Failure(kCorrupt) unless `range` lies inside `file`.
void check_range(const PartInput& file, FileRange range);

// Returns a reader of the payload. Throws Failure(kCorrupt) if the checksum disagrees.
ByteReader verify_section(const PartInput& file, uint64_t offset, std::string_view section);

// Reads a section into `buffer` and verifies it.
ByteReader read_section(const PartInput& file, FileRange range, ByteBuffer& buffer);

class SectionWriter {
 public:
  // Without `output`, the whole file stays in the buffer.
  SectionWriter(WritableFile* output, uint64_t salt);

  // The payload of the current section is appended to this.
  ByteBuffer& get_buffer() { return buffer_; }
  // Where the current section starts in the file.
  uint64_t get_offset() const { return flushed_byte_count_ + section_start_; }

  FileRange end_section();
  uint64_t get_salt() const { return salt_; }
  // Appends a verified section that is at `offset` in `source`. The current section must be empty.
  void copy_section(const PartInput& source, uint64_t offset, std::string_view section);
  // Appends bytes that need no further checksum. The current section must be empty.
  void append_verbatim(std::string_view bytes);
  // Keeps the sections from here on in the buffer. release_sections returns them, valid until the next append.
  void hold_sections() { held_start_ = section_start_; }
  std::string_view release_sections() { return buffer_.get_view().substr(*std::exchange(held_start_, std::nullopt)); }
  // Returns the checksum of the whole file.
  uint64_t finish();

 private:
  void flush_buffer(size_t min_byte_count);

  WritableFile* output_;
  uint64_t salt_;
  std::optional<StreamingChecksum> checksum_;
  ByteBuffer buffer_;
  size_t section_start_ = 0;
  std::optional<size_t> held_start_;
  uint64_t flushed_byte_count_ = 0;
};

}  // namespace wintrail::columnar
