#pragma once

#include "runtime/async.h"

namespace wintrail {

// Runs `function` where its `byte_count` bytes of input do least harm: a small job on the event loop, which saves two
// thread switches, and a large one behind the first slices of other queries.
template <class Function>
Task<ResultOf<Function>> run_sized_work(Runtime& runtime, size_t byte_count, Function function) {
  constexpr size_t kAlwaysInlineBytes = size_t{16} << 10;
  constexpr size_t kMaxInlineBytes = size_t{256} << 10;
  constexpr size_t kMaxShortBytes = size_t{4} << 20;
  if (byte_count <= kAlwaysInlineBytes || (byte_count <= kMaxInlineBytes && runtime.has_spare_time()))
    co_return capture_failure(function);
  const WorkClass work_class = byte_count <= kMaxShortBytes ? WorkClass::kQuery : WorkClass::kLongQuery;
  co_return *co_await run_cancellable_work(runtime, {work_class, 0, byte_count}, kNoDeadline, std::move(function));
}

}  // namespace wintrail
