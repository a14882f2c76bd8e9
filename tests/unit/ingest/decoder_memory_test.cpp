#include <protozero/pbf_writer.hpp>

#include "decoding.h"

namespace wintrail {
namespace {

// Nests `content` in length-delimited fields, innermost first.
std::string wrap_in_fields(std::string content, std::initializer_list<uint32_t> numbers) {
  for (const uint32_t number : numbers) {
    std::string message;
    protozero::pbf_writer(message).add_bytes(number, content);
    content = std::move(message);
  }
  return content;
}

TEST(DecoderMemory, PathsOfScopesWithoutRecordsCountAgainstTheLimit) {
  std::string members;
  for (int index = 0; index < 5000; ++index) members += wrap_in_fields("", {1});
  const std::string attribute = wrap_in_fields(std::string(250, 'k'), {1}) + wrap_in_fields(members, {6, 2});
  std::string scopes;
  for (int index = 0; index < 20; ++index) scopes += wrap_in_fields(attribute, {3, 1, 2});
  EXPECT_EQ(get_decode_error({.format = BodyFormat::kOtlpProtobuf, .body = wrap_in_fields(scopes, {1})}).code,
            ErrorCode::kTooLarge);
}

TEST(DecoderMemory, EscapesInAnArrayCountAgainstTheLimit) {
  const std::string body = wrap_in_fields(std::string(3 << 20, '\x01'), {1, 1, 5, 2, 1, 1, 1});
  EXPECT_EQ(get_decode_error({.format = BodyFormat::kOtlpProtobuf, .body = body}).code, ErrorCode::kTooLarge);
}

}  // namespace
}  // namespace wintrail
