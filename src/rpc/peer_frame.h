// The frames of the peer protocol; see docs/internals/wire-format.md. No I/O.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "rpc/network.h"

namespace wintrail {

// The newest that this binary speaks. All versions have the same frames, but not the same messages.
inline constexpr uint32_t kPeerProtocolVersion = 5;
// That of the previous release.
inline constexpr uint32_t kOldestPeerProtocolVersion = 4;
inline constexpr std::string_view kUpgradeInstruction =
    "release 0.5.0 runs only beside 0.4.0, in a cluster of format version 4; upgrade every node to 0.4.0 first, or "
    "stop all nodes and start them on 0.5.0";
inline constexpr size_t kFrameHeaderBytes = 32;
// Readable bytes after each payload, for vectorised parsers.
inline constexpr size_t kPayloadPadding = 64;
// The payload limit before the handshake has succeeded, and of an encoded Error.
inline constexpr size_t kMaxControlPayloadBytes = 8192;

// The values are part of the wire format.
enum class FrameKind : uint8_t {
  kHello = 1,
  kWelcome = 2,
  kRequest = 3,
  kCancellableRequest = 4,
  kCancel = 5,
  kReply = 6,
  kError = 7,
  kHeartbeat = 8,
  // Like kRequest and kReply; see payload_compression.h.
  kCompressedRequest = 9,
  kCompressedReply = 10,
};

// The payload of kHello.
struct PeerHello {
  uint32_t version = 0;  // The callee must speak this one.
  ClusterId cluster;
  NodeId sender;
  NodeId target;
  bool reserved_is_batched = false;
  uint32_t max_version = 1;  // The newest that the caller speaks.
  // Proposes that the frames after kWelcome have no payload checksum, because TLS protects them.
  bool omits_checksums = false;
};

// The payload of kWelcome.
struct PeerWelcome {
  bool omits_checksums = false;
  uint32_t max_version = kOldestPeerProtocolVersion;  // The newest that the callee speaks.
};

struct Frame {
  FrameKind kind{};
  uint64_t call_id = 0;
  SharedBytes payload;
  MessageType type{};
  // CallOptions::reply_delay of a request.
  std::chrono::duration<uint16_t, std::milli> reply_delay{};
};

using EncodedFrameHeader = std::array<char, kFrameHeaderBytes>;

// `payload` replaces frame.payload.
EncodedFrameHeader encode_frame_header(const Frame& frame, const ByteSegments& payload, bool omits_checksum = false);
inline EncodedFrameHeader encode_frame_header(const Frame& frame) {
  return encode_frame_header(frame, {frame.payload});
}
// Truncates a very long message.
Frame make_error_frame(uint64_t call_id, Error error);

// Each payload gets its own allocation, so that a retained message does not pin its neighbours. Methods throw
// Failure with kCorrupt or kTooLarge, after which the parser must not be used.
class FrameParser {
 public:
  void set_max_payload_bytes(size_t byte_count) { max_payload_bytes_ = byte_count; }
  void ignore_payload_checksums() { verifies_payloads_ = false; }

  // Consumes `input` until it is empty or a frame is complete.
  std::optional<Frame> parse_frame(std::string_view& input);

  // The part of the current payload that has not arrived. The caller may read into its start, report that through
  // commit_payload_bytes, and then call parse_frame.
  std::span<char> get_missing_payload() const { return missing_payload_; }
  // Also verifies a payload that is now complete.
  void commit_payload_bytes(size_t byte_count);
  bool has_partial_frame() const { return header_size_ > 0; }

 private:
  void start_payload();

  size_t max_payload_bytes_ = kMaxControlPayloadBytes;
  EncodedFrameHeader header_{};
  size_t header_size_ = 0;
  SharedBytes payload_;
  std::span<char> missing_payload_;
  bool verifies_payloads_ = true;
  bool is_payload_verified_ = false;
};

}  // namespace wintrail
