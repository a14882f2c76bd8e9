#pragma once

#include <sys/resource.h>

#include <cstdint>
#include <functional>

namespace wintrail {

// Returns how often the calling thread has slept in `function`.
inline int64_t count_thread_sleeps(const std::function<void()>& function) {
  rusage before{};
  rusage after{};
  getrusage(RUSAGE_THREAD, &before);
  function();
  getrusage(RUSAGE_THREAD, &after);
  return after.ru_nvcsw - before.ru_nvcsw;
}

}  // namespace wintrail
