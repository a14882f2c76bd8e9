// The three kinds of failure:
// - Synchronous code (files, parts, parsers) throws Failure.
// - Coroutines return Result; run_work and capture_failure convert the former to the latter.
// - A broken invariant stops the process through WINTRAIL_CHECK, in release builds too.
#pragma once

#include <fmt/format.h>

#include <exception>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <variant>

namespace wintrail {

// The values are part of the wire format: add new ones at the end.
enum class ErrorCode : uint8_t {
  kInternal,
  kBadRequest,
  kUnsupported,
  kUnauthorized,
  kForbidden,
  kNotFound,
  kTooLarge,
  kLimitExceeded,
  kOverloaded,
  kNoQuorum,
  kNotEnoughReplicas,
  kReplicaBehind,
  kReplicaLost,
  kReplicaStarting,
  kNotReplica,
  kLogDiverged,
  kDataUnavailable,
  kCorrupt,
  kDiskFailure,
  kDiskFull,
  kUnreachable,  // The request was certainly not delivered.
  kTimeout,      // The request may or may not have been delivered.
  kCancelled,
  kShuttingDown,
  kConflict,
  kRetryTooOld,        // A shard has forgotten the batch keys of the time of a retry's first attempt.
  kRetryIncomplete,    // An earlier attempt stored a part of the batch, and the other rows are gone.
  kNeedsRemoteRead,    // The bytes are in object storage, and this thread must not wait for it. See RemoteReadScope.
  kObjectUnavailable,  // Object storage did not deliver a tiered part's bytes. Another attempt may succeed.
  kObjectLost,         // Object storage answers, but lacks a tiered part's object or has other bytes.
  kQuotaExceeded,      // The tenant has used up its ingest rate.
};

// Returns the name that HTTP clients see, such as "no_quorum".
std::string_view get_error_name(ErrorCode code);

struct Error {
  ErrorCode code = ErrorCode::kInternal;
  std::string message;
  // True if the failed operation may have taken effect, or may still do so.
  bool is_outcome_unknown = false;
  // With kQuotaExceeded: an earlier retry would fail too.
  uint32_t retry_after_seconds = 0;
};

template <class... Arguments>
Error make_error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

class Failure : public std::exception {
 public:
  explicit Failure(Error error) : error_(std::move(error)) {}
  const char* what() const noexcept override { return error_.message.c_str(); }
  const Error& get_error() const { return error_; }

 private:
  Error error_;
};

template <class... Arguments>
[[noreturn]] void throw_failure(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  throw Failure(make_error(code, format, std::forward<Arguments>(arguments)...));
}

[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition, const std::string& message);

#define WINTRAIL_CHECK(condition, ...) \
  ((condition) ? void() : ::wintrail::abort_on_failed_check(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)))

struct Ok {};

template <class T>
class [[nodiscard]] Result {
 public:
  Result(T value) : state_(std::in_place_index<0>, std::move(value)) {}
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}

  explicit operator bool() const { return state_.index() == 0; }
  const Error& get_error() const { return std::get<1>(state_); }

  // These throw Failure if the result is an error.
  T& operator*() & { return throw_if_error(), std::get<0>(state_); }
  const T& operator*() const& { return throw_if_error(), std::get<0>(state_); }
  T operator*() && { return std::move(**this); }
  T* operator->() { return &**this; }
  const T* operator->() const { return &**this; }

  void throw_if_error() const {
    if (!*this) throw Failure(get_error());
  }

 private:
  std::variant<T, Error> state_;
};

using Status = Result<Ok>;

template <class Function>
using ResultOf =
    Result<std::conditional_t<std::is_void_v<std::invoke_result_t<Function&>>, Ok, std::invoke_result_t<Function&>>>;

// Calls `function` and returns its value, or the Failure that it threw.
template <class Function>
ResultOf<Function> capture_failure(Function&& function) {
  try {
    if constexpr (std::is_void_v<std::invoke_result_t<Function&>>) {
      function();
      return Ok{};
    } else {
      return function();
    }
  } catch (const Failure& failure) {
    return failure.get_error();
  }
}

}  // namespace wintrail
