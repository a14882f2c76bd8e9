#include "part/file/section.h"

namespace wintrail::columnar {
namespace {

constexpr size_t kFlushBytes = 256 << 10;

// It is applied with XOR, so a merge moves a section without hashing it again.
uint64_t get_checksum_mask(uint64_t salt, uint64_t offset) { return salt + offset; }

}  // namespace

void check_range(const PartInput& file, FileRange range) {
  const uint64_t size = file.get_size();
  check_format(range.offset <= size && range.byte_count <= size - range.offset, "a section passes the end of the file");
}

ByteReader verify_section(const PartInput& file, uint64_t offset, std::string_view section) {
  check_format(section.size() >= sizeof(uint64_t), "a section lacks its checksum");
  const std::string_view payload = section.substr(0, section.size() - sizeof(uint64_t));
  const bool is_intact = (compute_checksum(payload) ^ get_checksum_mask(file.get_salt(), offset)) ==
                         load_unaligned<uint64_t>(payload.data() + payload.size());
#ifdef FUZZING_BUILD_MODE_UNSAFE_FOR_PRODUCTION
  // Mutated inputs would otherwise never reach the decoders.
  static_cast<void>(is_intact);
#else
  check_format(is_intact, "a section fails its checksum");
#endif
  return ByteReader(payload);
}

ByteReader read_section(const PartInput& file, FileRange range, ByteBuffer& buffer) {
  check_range(file, range);
  buffer.resize(range.byte_count);
  file.read_bytes(range.offset, buffer);
  return verify_section(file, range.offset, buffer.get_view());
}

SectionWriter::SectionWriter(WritableFile* output, uint64_t salt) : output_(output), salt_(salt) {
  if (output != nullptr) checksum_.emplace();
}

FileRange SectionWriter::end_section() {
  write_fixed(buffer_,
              compute_checksum(buffer_.get_view().substr(section_start_)) ^ get_checksum_mask(salt_, get_offset()));
  const FileRange range{get_offset(), buffer_.size() - section_start_};
  flush_buffer(kFlushBytes);
  return range;
}

void SectionWriter::copy_section(const PartInput& source, uint64_t offset, std::string_view section) {
  const std::string_view payload = section.substr(0, section.size() - sizeof(uint64_t));
  const uint64_t checksum = load_unaligned<uint64_t>(payload.data() + payload.size()) ^
                            get_checksum_mask(source.get_salt(), offset) ^ get_checksum_mask(salt_, get_offset());
  append_verbatim(payload);
  write_fixed(buffer_, checksum);
  flush_buffer(kFlushBytes);
}

void SectionWriter::append_verbatim(std::string_view bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += kFlushBytes) {
    buffer_.append(bytes.substr(offset, kFlushBytes));
    flush_buffer(kFlushBytes);
  }
}

uint64_t SectionWriter::finish() {
  flush_buffer(1);
  return checksum_ ? checksum_->get_value() : compute_checksum(buffer_.get_view());
}

void SectionWriter::flush_buffer(size_t min_byte_count) {
  if (output_ != nullptr && !held_start_ && buffer_.size() >= min_byte_count) {
    checksum_->append(buffer_.get_view());
    output_->append_bytes(buffer_.get_view());
    flushed_byte_count_ += buffer_.size();
    buffer_.clear();
  }
  section_start_ = buffer_.size();
}

}  // namespace wintrail::columnar
