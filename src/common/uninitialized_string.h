#pragma once

#include <string>

namespace wintrail {

// Like std::string::resize, but does not zero-fill the new bytes. The caller must write them before reading them.
void resize_uninitialized(std::string& bytes, size_t size);

}  // namespace wintrail
