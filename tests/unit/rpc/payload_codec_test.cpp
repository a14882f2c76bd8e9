#include <gtest/gtest.h>

#include "rpc/frame_connection.h"
#include "rpc/payload_compression.h"

namespace wintrail {
namespace {

TEST(PayloadCodec, SubstitutesLz4WhileAPeerMayRunThePreviousRelease) {
  EventLoop loop;
  uint32_t required_version = kOldestPeerProtocolVersion;
  const auto select_codec = [&](PayloadCodec codec) {
    return PeerContext{loop, {.get_required_version = [&] { return required_version; }, .codec_between_sites = codec}}
        .select_codec();
  };
  EXPECT_EQ(select_codec(PayloadCodec::kRows), PayloadCodec::kLz4);
  EXPECT_EQ(select_codec(PayloadCodec::kZstd), PayloadCodec::kZstd);
  required_version = kPeerProtocolVersion;
  EXPECT_EQ(select_codec(PayloadCodec::kRows), PayloadCodec::kRows);
}

TEST(PayloadCodec, SubstitutesLz4ForASmallPayload) {
  EventLoop loop;
  const auto read_codec = [&](size_t byte_count) {
    const ByteSegments payload{SharedBytes(std::string(byte_count, 'x'))};
    return static_cast<PayloadCodec>(loop.run_task(run_compression(loop, payload, PayloadCodec::kRows)).get_view()[0]);
  };
  EXPECT_EQ(read_codec(100'000), PayloadCodec::kLz4);
  EXPECT_EQ(read_codec(200'000), PayloadCodec::kRows);
}

TEST(PayloadCodec, RestoresSmallAndLargeSegmentsInTheirOrder) {
  ByteSegments segments;
  for (const size_t size : {10, 0, 200'000, 3000, 50'000, 1'500'000, 140'000, 7}) {
    std::string text;
    while (text.size() < size) text += fmt::format("line {} of segment {}\n", text.size(), segments.size());
    segments.emplace_back(text.substr(0, size));
  }
  const SharedBytes compressed = compress_payload(segments, PayloadCodec::kRows);
  EXPECT_LT(compressed.size(), count_bytes(segments) / 2);
  EXPECT_TRUE(decompress_payload(compressed, count_bytes(segments)).get_view() == join_segments(segments).get_view());
}

}  // namespace
}  // namespace wintrail
