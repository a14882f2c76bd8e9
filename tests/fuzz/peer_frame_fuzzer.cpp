// Builds valid frames from the input, then splits and corrupts the stream. Random bytes alone would never pass a
// checksum. The parser must return a prefix of the original frames, and all of them if nothing was corrupted.
#include <fuzzer/FuzzedDataProvider.h>

#include "rpc/peer_frame.h"

namespace wintrail {
namespace {

std::vector<Frame> make_frames(FuzzedDataProvider& input) {
  std::vector<Frame> frames(input.ConsumeIntegralInRange(0, 6));
  for (Frame& frame : frames) {
    frame = {FrameKind{input.ConsumeIntegral<uint8_t>()}, input.ConsumeIntegral<uint64_t>(),
             SharedBytes(input.ConsumeRandomLengthString(kMaxControlPayloadBytes)),
             MessageType{input.ConsumeIntegral<uint8_t>()}};
  }
  return frames;
}

void parse_in_pieces(std::string_view stream, FuzzedDataProvider& input, std::vector<Frame>& parsed) {
  FrameParser parser;
  while (!stream.empty()) {
    std::string_view piece = stream.substr(0, input.ConsumeIntegralInRange(1, 200));
    stream.remove_prefix(piece.size());
    if (const std::span<char> missing = parser.get_missing_payload(); !missing.empty() && input.ConsumeBool()) {
      const size_t count = piece.copy(missing.data(), missing.size());
      parser.commit_payload_bytes(count);
      piece.remove_prefix(count);
    }
    while (std::optional<Frame> frame = parser.parse_frame(piece)) parsed.push_back(std::move(*frame));
  }
}

void check_frames(FuzzedDataProvider& input) {
  const std::vector<Frame> frames = make_frames(input);
  std::string stream;
  for (const Frame& frame : frames) {
    stream.append(encode_frame_header(frame).data(), kFrameHeaderBytes).append(frame.payload.get_view());
    std::ignore = capture_failure([&] { decode_value<PeerHello>(frame.payload); });
    std::ignore = capture_failure([&] { decode_value<PeerWelcome>(frame.payload); });
    std::ignore = capture_failure([&] { decode_value<Error>(frame.payload); });
  }
  const char flipped_bits = stream.empty() || input.ConsumeBool() ? '\0' : input.ConsumeIntegral<char>();
  if (flipped_bits != 0) stream[input.ConsumeIntegralInRange<size_t>(0, stream.size() - 1)] ^= flipped_bits;

  std::vector<Frame> parsed;
  const Status status = capture_failure([&] { parse_in_pieces(stream, input, parsed); });
  WINTRAIL_CHECK(
      flipped_bits == 0 ? status && parsed.size() == frames.size() : !status && parsed.size() < frames.size(),
      "parsed {} of {} frames", parsed.size(), frames.size());
  for (size_t index = 0; index < parsed.size(); ++index) {
    WINTRAIL_CHECK(encode_frame_header(parsed[index]) == encode_frame_header(frames[index]), "frame {} differs", index);
  }
}

}  // namespace
}  // namespace wintrail

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  wintrail::check_frames(input);
  std::string_view raw(reinterpret_cast<const char*>(data), size);
  std::ignore = wintrail::capture_failure([&] { wintrail::FrameParser().parse_frame(raw); });
  return 0;
}
