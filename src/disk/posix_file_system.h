// The production FileSystem, on Linux system calls.
#pragma once

#include <memory>
#include <string>

#include "common/file_descriptor.h"
#include "disk/file_system.h"

namespace wintrail {

std::unique_ptr<FileSystem> make_posix_file_system();

// Locks the existing `directory` until the result is destroyed or the process ends. Creates no file. Throws
// Failure(kConflict) if it is already locked.
[[nodiscard]] FileDescriptor lock_directory(const std::string& directory);
// The same for a file, which is created if needed.
[[nodiscard]] FileDescriptor lock_file(const std::string& path);

}  // namespace wintrail
