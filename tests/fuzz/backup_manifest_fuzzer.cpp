// The input is a backup's manifest: once as it is, and once as the payload of a record with a valid checksum.
#include "backup/restore.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace wintrail;
  const std::string bytes(reinterpret_cast<const char*>(data), size);
  std::ignore = capture_failure([&] { return decode_manifest(bytes); });
  const auto manifest = capture_failure([&] { return decode_manifest(make_versioned_record(bytes)); });
  if (!manifest) return 0;
  const std::string encoded = encode_manifest(*manifest);
  WINTRAIL_CHECK(encode_manifest(decode_manifest(encoded)) == encoded, "a manifest changed in a round trip");
  const ClusterMap map{.shards = std::vector<ShardPlacement>(manifest->shards.size())};
  for (ShardId shard; shard.value < map.shards.size(); shard = shard + 1) {
    std::ignore = capture_failure([&] { return make_restored_log(*manifest, {.map = map}, shard); });
  }
  return 0;
}
