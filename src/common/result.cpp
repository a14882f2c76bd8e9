#include "common/result.h"

#include <cstdio>
#include <cstdlib>

namespace wintrail {

std::string_view get_error_name(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInternal:
      return "internal";
    case ErrorCode::kBadRequest:
      return "bad_request";
    case ErrorCode::kUnsupported:
      return "unsupported";
    case ErrorCode::kUnauthorized:
      return "unauthorized";
    case ErrorCode::kForbidden:
      return "forbidden";
    case ErrorCode::kNotFound:
      return "not_found";
    case ErrorCode::kTooLarge:
      return "too_large";
    case ErrorCode::kLimitExceeded:
      return "limit_exceeded";
    case ErrorCode::kOverloaded:
      return "overloaded";
    case ErrorCode::kNoQuorum:
      return "no_quorum";
    case ErrorCode::kNotEnoughReplicas:
      return "not_enough_replicas";
    case ErrorCode::kReplicaBehind:
      return "replica_behind";
    case ErrorCode::kReplicaLost:
      return "replica_lost";
    case ErrorCode::kReplicaStarting:
      return "replica_starting";
    case ErrorCode::kNotReplica:
      return "not_replica";
    case ErrorCode::kLogDiverged:
      return "log_diverged";
    case ErrorCode::kDataUnavailable:
      return "data_unavailable";
    case ErrorCode::kCorrupt:
      return "corrupt";
    case ErrorCode::kDiskFailure:
      return "disk_failure";
    case ErrorCode::kDiskFull:
      return "disk_full";
    case ErrorCode::kUnreachable:
      return "unreachable";
    case ErrorCode::kTimeout:
      return "timeout";
    case ErrorCode::kCancelled:
      return "cancelled";
    case ErrorCode::kShuttingDown:
      return "shutting_down";
    case ErrorCode::kConflict:
      return "conflict";
    case ErrorCode::kRetryTooOld:
      return "retry_too_old";
    case ErrorCode::kRetryIncomplete:
      return "retry_incomplete";
    case ErrorCode::kNeedsRemoteRead:
      return "needs_remote_read";
    case ErrorCode::kObjectUnavailable:
      return "object_unavailable";
    case ErrorCode::kObjectLost:
      return "object_lost";
    case ErrorCode::kQuotaExceeded:
      return "quota_exceeded";
  }
  return "internal";
}

void abort_on_failed_check(const char* file, int line, const char* condition, const std::string& message) {
  fmt::print(stderr, "{}:{}: check failed: {}: {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace wintrail
