#include "backup/manifest.h"

#include "common/checksum.h"
#include "common/encoding.h"
#include "common/record.h"

namespace wintrail {
namespace {

constexpr char kBackupFormatVersion = 2;

}  // namespace

std::vector<StoredFile> Manifest::list_files() const {
  std::vector<StoredFile> files;
  for (ShardId shard; shard.value < shards.size(); shard = shard + 1) {
    for (const ShardFile& file : shards[shard.value].files) {
      files.push_back({shard, file, files.size() < backup_numbers.size() ? backup_numbers[files.size()] : 0});
    }
  }
  return files;
}

uint64_t Manifest::count_rows() const {
  uint64_t row_count = 0;
  for (const ShardImage& image : shards) row_count += image.row_count;
  return row_count;
}

uint64_t Manifest::count_bytes() const {
  uint64_t byte_count = 0;
  for (const StoredFile& stored : list_files()) byte_count += stored.file.byte_count;
  return byte_count;
}

uint64_t Manifest::compute_fingerprint() const {
  StreamingChecksum checksum;
  checksum.append(fmt::format("{:016x} {}", cluster_id, start_time_ns));
  checksum.append(cluster_map);
  for (const ShardImage& image : shards) checksum.append(image.state);
  return checksum.get_value() | 1;
}

std::string encode_manifest(const Manifest& manifest) { return make_versioned_record(encode_value(manifest)); }

Manifest decode_manifest(std::string_view bytes) { return decode_value<Manifest>(parse_versioned_record(bytes)); }

std::string make_versioned_record(std::string_view payload) {
  std::string bytes;
  append_record(bytes, kBackupFormatVersion + std::string(payload));
  return bytes;
}

std::string_view parse_versioned_record(std::string_view bytes) {
  const auto payload = consume_record(bytes);
  if (!payload || !bytes.empty()) throw_failure(ErrorCode::kCorrupt, "it fails its checksum");
  if (payload->empty() || payload->front() < 1 || payload->front() > kBackupFormatVersion) {
    throw_failure(ErrorCode::kUnsupported, "its format version is above {}, so it needs a newer release of wintrail",
                  int{kBackupFormatVersion});
  }
  return payload->substr(1);
}

}  // namespace wintrail
