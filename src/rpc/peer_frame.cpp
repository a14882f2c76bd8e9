#include "rpc/peer_frame.h"

#include <algorithm>
#include <bit>

#include "common/checksum.h"

namespace wintrail {
namespace {

struct FrameHeader {
  uint32_t payload_size;
  FrameKind kind;
  MessageType type;
  uint16_t reply_delay_ms;
  uint64_t call_id;
  // On a connection without checksums: the offset in the payload that the receiver aligns.
  uint64_t payload_checksum;
  // Separate, so that a corrupt size is noticed before it is allocated or waited for.
  uint64_t header_checksum;
};
static_assert(sizeof(FrameHeader) == kFrameHeaderBytes && std::endian::native == std::endian::little);

constexpr size_t kMaxPrefetchedBytes = 32 << 10;
// A part that starts at a multiple of the block size is written to the disk without a copy.
constexpr size_t kSegmentAlignment = 4096;
constexpr size_t kMinAlignedPayloadBytes = 256 << 10;

uint64_t compute_header_checksum(const FrameHeader& header) {
  return compute_checksum({reinterpret_cast<const char*>(&header), offsetof(FrameHeader, header_checksum)});
}

uint64_t compute_payload_checksum(const ByteSegments& payload) {
  if (payload.size() == 1) return compute_checksum(payload.front().get_view());
  StreamingChecksum checksum;
  for (const SharedBytes& segment : payload) {
    // Held segments have left the cache, and are too short for the processor's prefetcher.
    for (size_t offset = 0; offset < std::min(segment.size(), kMaxPrefetchedBytes); offset += 64) {
      __builtin_prefetch(segment.data() + offset, 0, 2);
    }
    checksum.append(segment.get_view());
  }
  return checksum.get_value();
}

uint64_t find_largest_segment_offset(const ByteSegments& payload) {
  uint64_t offset = 0;
  for (const SharedBytes& segment :
       std::span(payload.begin(), std::ranges::max_element(payload, {}, &SharedBytes::size)))
    offset += segment.size();
  return offset;
}

size_t move_prefix(std::string_view& input, std::span<char> output) {
  const size_t count = input.copy(output.data(), output.size());
  input.remove_prefix(count);
  return count;
}

}  // namespace

EncodedFrameHeader encode_frame_header(const Frame& frame, const ByteSegments& payload, bool omits_checksum) {
  FrameHeader header{
      .payload_size = static_cast<uint32_t>(count_bytes(payload)),
      .kind = frame.kind,
      .type = frame.type,
      .reply_delay_ms = frame.reply_delay.count(),
      .call_id = frame.call_id,
      .payload_checksum = omits_checksum ? find_largest_segment_offset(payload) : compute_payload_checksum(payload)};
  header.header_checksum = compute_header_checksum(header);
  return std::bit_cast<EncodedFrameHeader>(header);
}

Frame make_error_frame(uint64_t call_id, Error error) {
  error.message.resize(std::min(error.message.size(), kMaxControlPayloadBytes / 2));
  return {FrameKind::kError, call_id, SharedBytes(encode_value(error))};
}

std::optional<Frame> FrameParser::parse_frame(std::string_view& input) {
  if (header_size_ < kFrameHeaderBytes) {
    header_size_ += move_prefix(input, std::span(header_).subspan(header_size_));
    if (header_size_ < kFrameHeaderBytes) return std::nullopt;
    start_payload();
  }
  commit_payload_bytes(move_prefix(input, missing_payload_));
  if (!missing_payload_.empty()) return std::nullopt;

  const auto header = std::bit_cast<FrameHeader>(header_);
  header_size_ = 0;
  return Frame{header.kind, header.call_id, std::exchange(payload_, {}), header.type,
               decltype(Frame::reply_delay)(header.reply_delay_ms)};
}

void FrameParser::commit_payload_bytes(size_t byte_count) {
  missing_payload_ = missing_payload_.subspan(byte_count);
  if (!missing_payload_.empty() || std::exchange(is_payload_verified_, true)) return;
  if (compute_checksum(payload_.get_view()) != std::bit_cast<FrameHeader>(header_).payload_checksum) {
    throw_failure(ErrorCode::kCorrupt, "a frame payload of {} bytes does not match its checksum", payload_.size());
  }
}

void FrameParser::start_payload() {
  is_payload_verified_ = !verifies_payloads_;
  const auto header = std::bit_cast<FrameHeader>(header_);
  if (compute_header_checksum(header) != header.header_checksum) {
    throw_failure(ErrorCode::kCorrupt,
                  "a frame header does not match its checksum; the other side may not be a peer port, or may differ in "
                  "its TLS setting");
  }
  if (header.payload_size > max_payload_bytes_) {
    throw_failure(ErrorCode::kTooLarge, "a frame has {} payload bytes, but the limit is {}", header.payload_size,
                  max_payload_bytes_);
  }
  if (header.payload_size == 0) return;
  const size_t alignment =
      !verifies_payloads_ && header.payload_size >= kMinAlignedPayloadBytes ? kSegmentAlignment : 1;
  auto buffer = std::make_shared_for_overwrite<char[]>(alignment - 1 + header.payload_size + kPayloadPadding);
  const size_t start = (0 - (reinterpret_cast<uintptr_t>(buffer.get()) + header.payload_checksum)) % alignment;
  missing_payload_ = {buffer.get() + start, header.payload_size};
  payload_ = {std::move(buffer), {missing_payload_.data(), missing_payload_.size()}};
}

}  // namespace wintrail
