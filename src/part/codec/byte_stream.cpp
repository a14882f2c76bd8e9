#include "part/codec/byte_stream.h"

#include "common/result.h"

namespace wintrail::columnar {

void throw_corrupt(const char* violation) { throw_failure(ErrorCode::kCorrupt, "corrupt part data: {}", violation); }

SharedBytes share_bytes(ByteBuffer bytes) {
  const auto owner = std::make_shared<const ByteBuffer>(std::move(bytes));
  return {owner, owner->get_view()};
}

}  // namespace wintrail::columnar
