#include <cstdio>
#include <cstdlib>

#include "support/signature_checks.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto violation = wintrail::find_signature_violation({reinterpret_cast<const char*>(data), size});
  if (!violation) return 0;
  std::fprintf(stderr, "the signature is wrong: %s\n", violation->c_str());
  std::abort();
}
