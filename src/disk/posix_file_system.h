// The production FileSystem, on Linux system calls.
#pragma once

#include <memory>
#include <string>

#include "common/file_descriptor.h"
#include "disk/file_system.h"

namespace wintrail {

std::unique_ptr<FileSystem> make_posix_file_system();

// Creates the file if needed, and waits without a timeout until no other process holds its lock.
[[nodiscard]] FileDescriptor wait_for_file_lock(const std::string& path);

// Locks the existing `directory` until the result is destroyed or the process ends. Creates no file. Throws
// Failure(kConflict) if it is already locked.
[[nodiscard]] FileDescriptor lock_directory(const std::string& directory);

}  // namespace wintrail
