#pragma once

#include "common/result.h"

namespace wintrail {

// True if an earlier attempt may have stored the batch, and no replica will take it under the same key.
inline bool is_retry_refusal(const Error& error) {
  return error.code == ErrorCode::kRetryTooOld || error.code == ErrorCode::kRetryIncomplete;
}

}  // namespace wintrail
