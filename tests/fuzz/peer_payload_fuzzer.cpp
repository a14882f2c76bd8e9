// Decompresses the input as a peer's payload, and checks that any split of it into segments survives compression.
#include "rpc/payload_compression.h"
#include "rpc/peer_frame.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace wintrail;
  constexpr size_t kMaxBytes = 1 << 20;
  const SharedBytes padded(std::string(reinterpret_cast<const char*>(data), size) + std::string(kPayloadPadding, 0));
  const SharedBytes input = padded.make_slice(padded.get_view().substr(0, size));
  const auto decompressed = capture_failure([&] { return decompress_payload(input, kMaxBytes); });
  WINTRAIL_CHECK(!decompressed || decompressed->size() <= kMaxBytes, "{} bytes exceed the limit", decompressed->size());
  const size_t split_offset = size == 0 ? 0 : data[0] * size / 256;
  const SharedBytes compressed = compress_payload({input.make_slice(input.get_view().substr(0, split_offset)),
                                                   input.make_slice(input.get_view().substr(split_offset))},
                                                  static_cast<PayloadCodec>(1 + (size % 3)));
  WINTRAIL_CHECK(compressed.empty() || decompress_payload(compressed, size).get_view() == input.get_view(),
                 "a payload of {} bytes has changed", size);
  return 0;
}
