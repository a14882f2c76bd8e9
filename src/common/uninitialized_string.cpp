// The only file that is compiled as C++23, for std::string::resize_and_overwrite.
#include "common/uninitialized_string.h"

namespace wintrail {

void resize_uninitialized(std::string& bytes, size_t size) {
  // libstdc++ 12 passes the capacity to the callback, so the size is captured.
  bytes.resize_and_overwrite(size, [size](char* /*data*/, size_t /*capacity*/) { return size; });
}

}  // namespace wintrail
