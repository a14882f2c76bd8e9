#include "part/codec/simd.h"

#include <cstdlib>

namespace wintrail::columnar {
namespace {

InstructionSet detect_instruction_set() {
#if defined(__x86_64__)
  __builtin_cpu_init();
  // WINTRAIL_DISABLE_AVX512 lets a machine with AVX-512 run the kernels that other servers use. It is unset by default
  // because those are slower. Set it only to measure or test them. See journal/ingest-roofline.md.
  const bool allows_avx512 = std::getenv("WINTRAIL_DISABLE_AVX512") == nullptr;  // NOLINT(concurrency-mt-unsafe)
  if (allows_avx512 && __builtin_cpu_supports("x86-64-v4") && __builtin_cpu_supports("avx512vbmi") &&
      __builtin_cpu_supports("avx512vbmi2")) {
    return InstructionSet::kAvx512;
  }
  if (__builtin_cpu_supports("x86-64-v3")) return InstructionSet::kAvx2;
#endif
  return InstructionSet::kBaseline;
}

}  // namespace

InstructionSet selected_instruction_set = detect_instruction_set();

}  // namespace wintrail::columnar
