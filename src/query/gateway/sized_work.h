#pragma once

#include <string_view>

#include "runtime/async.h"

namespace wintrail {

// The byte count of run_sized_work for parsing and compiling `query`. That is linear only if it has no regular
// expression, template or parser, and unlike the strings of a query, the operators for those cannot be escaped.
inline size_t estimate_planning_bytes(std::string_view query) {
  constexpr size_t kBytesPerCharacter = 16;
  constexpr size_t kCompilationBytes = size_t{1} << 20;
  bool is_linear = query.find('~') == std::string_view::npos && query.find("label_replace") == std::string_view::npos;
  for (size_t offset = query.find('|'); offset != std::string_view::npos; offset = query.find('|', offset + 1)) {
    is_linear &= query.substr(offset).starts_with("|=");
  }
  return is_linear ? kBytesPerCharacter * query.size() : kCompilationBytes;
}

// Runs `function` where its `byte_count` bytes of input do least harm: a small job on the event loop, which saves two
// thread switches, and a large one behind the first slices of other queries.
template <class Function>
Task<ResultOf<Function>> run_sized_work(Runtime& runtime, size_t byte_count, Function function) {
  constexpr size_t kAlwaysInlineBytes = size_t{16} << 10;
  constexpr size_t kMaxInlineBytes = size_t{256} << 10;
  constexpr size_t kMaxShortBytes = size_t{4} << 20;
  if (byte_count <= kAlwaysInlineBytes || (byte_count <= kMaxInlineBytes && runtime.has_spare_time()))
    co_return capture_failure(function);
  const WorkClass work_class = byte_count <= kMaxShortBytes ? WorkClass::kGatewayQuery : WorkClass::kLongGatewayQuery;
  co_return *co_await run_cancellable_work(runtime, {work_class, 0, byte_count}, kNoDeadline, std::move(function));
}

}  // namespace wintrail
