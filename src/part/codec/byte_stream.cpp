#include "part/codec/byte_stream.h"

#include "common/result.h"

namespace wintrail::columnar {

void throw_corrupt(const char* violation) { throw_failure(ErrorCode::kCorrupt, "corrupt part data: {}", violation); }

}  // namespace wintrail::columnar
