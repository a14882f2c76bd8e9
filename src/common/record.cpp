#include "common/record.h"

#include <cstdint>
#include <cstring>

#include "common/checksum.h"

namespace wintrail {
namespace {

constexpr size_t kChecksumBytes = sizeof(uint64_t);
constexpr size_t kHeaderBytes = kChecksumBytes + sizeof(uint32_t);

}  // namespace

void append_record(std::string& output, std::string_view payload) {
  const size_t start = output.size();
  const auto length = static_cast<uint32_t>(payload.size());
  output.append(kChecksumBytes, '\0').append(reinterpret_cast<const char*>(&length), sizeof length).append(payload);
  const uint64_t checksum = compute_checksum(std::string_view(output).substr(start + kChecksumBytes));
  std::memcpy(output.data() + start, &checksum, sizeof checksum);
}

std::optional<std::string_view> consume_record(std::string_view& input) {
  if (input.size() < kHeaderBytes) return std::nullopt;
  uint64_t checksum = 0;
  uint32_t length = 0;
  std::memcpy(&checksum, input.data(), sizeof checksum);
  std::memcpy(&length, input.data() + kChecksumBytes, sizeof length);
  if (input.size() - kHeaderBytes < length) return std::nullopt;
  if (compute_checksum(input.substr(kChecksumBytes, sizeof length + length)) != checksum) return std::nullopt;
  const std::string_view payload = input.substr(kHeaderBytes, length);
  input.remove_prefix(kHeaderBytes + length);
  return payload;
}

}  // namespace wintrail
