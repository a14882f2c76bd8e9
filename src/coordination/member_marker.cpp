#include "coordination/member_marker.h"

#include "common/checksum.h"
#include "common/encoding.h"

namespace wintrail {
namespace {

constexpr const char* kFileName = "marker";

struct ChecksummedMarker {
  std::string bytes;
  uint64_t checksum = 0;
};

}  // namespace

std::string encode_marker(const MemberMarker& marker) {
  const std::string bytes = encode_value(marker);
  return encode_value(ChecksummedMarker{bytes, compute_checksum(bytes)});
}

MemberMarker decode_marker(std::string_view bytes) {
  const auto checksummed = decode_value<ChecksummedMarker>(bytes);
  if (compute_checksum(checksummed.bytes) != checksummed.checksum) {
    throw_failure(ErrorCode::kCorrupt, "the coordinator marker does not match its checksum");
  }
  return decode_value<MemberMarker>(checksummed.bytes);
}

std::optional<MemberMarker> load_marker(FileSystem& file_system, const std::string& data_directory) {
  const auto marker =
      capture_failure([&] { return decode_marker(read_whole_file(file_system, data_directory + "/" + kFileName)); });
  return marker ? std::optional(*marker) : std::nullopt;
}

void save_marker(FileSystem& file_system, const std::string& data_directory, const MemberMarker& marker) {
  replace_file(file_system, data_directory, kFileName, encode_marker(marker));
}

}  // namespace wintrail
