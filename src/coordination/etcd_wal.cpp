#include "coordination/etcd_wal.h"

#include <fcntl.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <filesystem>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <ranges>
#include <system_error>

#include "common/crc32c.h"
#include "common/file_descriptor.h"
#include "common/result.h"
#include "disk/posix_file_system.h"

namespace wintrail::etcd {
namespace {

// A frame is a little-endian header, a record, and padding to a multiple of the header's size. The header holds the
// record's size, and in its top byte that of any padding, with kPaddingFlag.
constexpr size_t kHeaderBytes = 8;
constexpr int kSizeBits = 56;
constexpr uint64_t kPaddingFlag = 0x80;
constexpr size_t kSectorBytes = 512;
constexpr size_t kSegmentBytes = 64'000'000;
constexpr const char* kSpareSegmentName = "/0.tmp";
// For the member's database and marker.
constexpr size_t kMinFreeBytes = size_t{8} << 20;

// Of walpb.Record and raftpb.HardState.
enum RecordField : uint8_t { kType = 1, kChecksum = 2, kData = 3 };
enum StateField : uint8_t { kTerm = 1, kCommitIndex = 3 };
constexpr uint32_t kMaxField = 3;
constexpr uint64_t kStateType = 3;
// Carries the running checksum over from the previous segment.
constexpr uint64_t kChecksumType = 4;
constexpr uint64_t kMaxType = 5;

uint64_t read_integer(std::string_view message, uint32_t field) {
  protozero::pbf_reader reader(message.data(), message.size());
  return reader.next(field, protozero::pbf_wire_type::varint) ? reader.get_uint64() : 0;
}

uint64_t make_frame_header(uint64_t record_bytes) {
  const uint64_t padding_bytes = -record_bytes % kHeaderBytes;
  return record_bytes | (padding_bytes == 0 ? 0 : (kPaddingFlag | padding_bytes) << kSizeBits);
}

bool has_unknown_field(std::string_view message) {
  for (protozero::pbf_reader reader(message.data(), message.size()); reader.next(); reader.skip()) {
    if (reader.tag() > kMaxField) return true;
  }
  return false;
}

[[noreturn]] void throw_unknown_layout(size_t offset) {
  throw_failure(ErrorCode::kUnsupported, "etcd's write-ahead log has an unknown layout at offset {}", offset);
}

// Returns false, and leaves `segment` unchanged, if `record` is invalid.
bool apply_record(WalSegment& segment, std::string_view record) {
  try {
    protozero::pbf_reader reader(record.data(), record.size());
    const std::string data = reader.next(kData, protozero::pbf_wire_type::length_delimited) ? reader.get_bytes() : "";
    const uint64_t type = read_integer(record, kType);
    const auto checksum = static_cast<uint32_t>(read_integer(record, kChecksum));
    if (type != kChecksumType && checksum != compute_crc32c(data, segment.checksum)) return false;
    if (type > kMaxType || has_unknown_field(record) || (type == kStateType && has_unknown_field(data)))
      throw_unknown_layout(segment.end_offset);
    if (type == kStateType) segment.state = {read_integer(data, kTerm), read_integer(data, kCommitIndex)};
    segment.checksum = checksum;
    return true;
  } catch (const protozero::exception&) {
    return false;
  }
}

// A segment is preallocated, so a sector that was not written holds zeros.
bool has_unwritten_sector(std::string_view bytes, size_t offset) {
  while (offset < bytes.size()) {
    const std::string_view sector = bytes.substr(offset, kSectorBytes - (offset % kSectorBytes));
    if (sector.find_first_not_of('\0') == std::string_view::npos) return true;
    offset += sector.size();
  }
  return false;
}

// The member has voted for nobody in the new term.
std::string encode_state_frame(RaftState state, uint32_t previous_checksum) {
  std::string data;
  protozero::pbf_writer state_writer(data);
  state_writer.add_uint64(kTerm, state.term);
  state_writer.add_uint64(kCommitIndex, state.commit_index);
  std::string frame(kHeaderBytes, '\0');
  protozero::pbf_writer record_writer(frame);
  record_writer.add_uint64(kType, kStateType);
  record_writer.add_uint32(kChecksum, compute_crc32c(data, previous_checksum));
  record_writer.add_bytes(kData, data);
  boost::endian::store_little_u64(reinterpret_cast<uint8_t*>(frame.data()),
                                  make_frame_header(frame.size() - kHeaderBytes));
  frame.append(-frame.size() % kHeaderBytes, '\0');
  return frame;
}

// What followed a torn record is removed first, so that it cannot become the successor of `frame`.
void replace_tail(const std::string& path, off_t offset, std::string_view frame) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  // A short write sets no error number.
  if (file) errno = ENOSPC;
  if (!file || ftruncate(file.get(), offset) != 0 || fdatasync(file.get()) != 0 ||
      pwrite(file.get(), frame.data(), frame.size(), offset) != std::ssize(frame) || fdatasync(file.get()) != 0) {
    throw_failure(ErrorCode::kDiskFailure, "cannot write {}: {}", path, std::generic_category().message(errno));
  }
  // Best effort: etcd also runs without the preallocation.
  (void)fallocate(file.get(), 0, 0, kSegmentBytes);
}

}  // namespace

WalSegment parse_wal_segment(std::string_view bytes) {
  WalSegment segment;
  while (segment.end_offset + kHeaderBytes <= bytes.size()) {
    const uint64_t header =
        boost::endian::load_little_u64(reinterpret_cast<const uint8_t*>(&bytes[segment.end_offset]));
    const size_t record_offset = segment.end_offset + kHeaderBytes;
    const size_t record_bytes = header & ((uint64_t{1} << kSizeBits) - 1);
    const size_t end_offset = record_offset + record_bytes + ((header >> kSizeBits) % kHeaderBytes);
    if (header == 0) break;
    // A header is aligned, so it is never torn.
    if (header != make_frame_header(record_bytes)) throw_unknown_layout(segment.end_offset);
    if (end_offset > bytes.size() || !apply_record(segment, bytes.substr(record_offset, record_bytes))) {
      const bool is_torn = end_offset > bytes.size() ? record_bytes < kSegmentBytes
                                                     : has_unwritten_sector(bytes.substr(0, end_offset), record_offset);
      if (is_torn) break;
      throw_failure(ErrorCode::kCorrupt, "etcd's write-ahead log is damaged at offset {}", segment.end_offset);
    }
    segment.end_offset = end_offset;
  }
  return segment;
}

void raise_raft_term(const std::string& wal_directory, uint64_t min_term, uint64_t increment) {
  const auto file_system = make_posix_file_system();
  std::vector<DirectoryEntry> files = file_system->list_directory(wal_directory);
  std::erase_if(files, [](const DirectoryEntry& file) { return !file.name.ends_with(".wal"); });
  std::optional<WalSegment> last_segment;
  for (const DirectoryEntry& file : files | std::views::reverse) {
    const WalSegment segment = parse_wal_segment(read_whole_file(*file_system, wal_directory + "/" + file.name));
    if (segment.end_offset == 0) break;
    if (!last_segment) last_segment = segment;
    if (!segment.state) continue;
    const RaftState state{std::max(segment.state->term, min_term) + increment, segment.state->commit_index};
    return replace_tail(wal_directory + "/" + files.back().name, static_cast<off_t>(last_segment->end_offset),
                        encode_state_frame(state, last_segment->checksum));
  }
  throw_failure(ErrorCode::kCorrupt, "etcd's write-ahead log in {} has no raft term", wal_directory);
}

void reserve_spare_segment(const std::string& wal_directory, bool is_starting) {
  const std::string path = wal_directory + kSpareSegmentName;
  std::error_code error;
  // Space that the member has held until now needs no margin.
  size_t required_bytes = is_starting || std::filesystem::is_directory(path, error) ? kSegmentBytes + kMinFreeBytes : 0;
  // etcd alternates between two names, and a killed one leaves either.
  for (const std::string& old_path : {path, wal_directory + "/1.tmp"}) {
    if (std::filesystem::file_size(old_path, error) == kSegmentBytes) required_bytes = 0;
    std::filesystem::remove(old_path, error);
  }
  if (std::filesystem::space(wal_directory, error).available >= required_bytes) {
    const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    if (!file || fallocate(file.get(), 0, 0, kSegmentBytes) == 0 || errno != ENOSPC) return;
    std::filesystem::remove(path, error);
  }
  if (is_starting) std::filesystem::create_directory(path, error);
}

void unblock_spare_segment(const std::string& wal_directory) { rmdir((wal_directory + kSpareSegmentName).c_str()); }

}  // namespace wintrail::etcd
