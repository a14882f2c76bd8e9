#include "server/allocator.h"

#include <jemalloc/jemalloc.h>

#include "io/async.h"

// Null in tests and under sanitizers, which do not link jemalloc.
#pragma weak mallctl

namespace wintrail {

Task<> release_free_memory(Runtime& runtime) {
  const auto purge_arenas = [name = fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL)] {
    mallctl(name.c_str(), nullptr, nullptr, nullptr, 0);
  };
  while (&mallctl != nullptr) {
    co_await sleep_for(runtime, 30s);
    std::ignore = co_await run_work(runtime, WorkClass::kTransfer, purge_arenas);
  }
}

}  // namespace wintrail
