#include "cli/state_files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <cstdlib>
#include <cstring>

#include "common/file_descriptor.h"
#include "common/result.h"

namespace wintrail {

namespace fs = std::filesystem;

fs::path get_default_save_directory() {
  if (const char* path = std::getenv("XDG_STATE_HOME"); path != nullptr && *path == '/')
    return fs::path(path) / "wintrail";
  const char* home = std::getenv("HOME");
  return fs::path(home != nullptr && *home == '/' ? home : "/") / ".local/state/wintrail";
}

void save_file(const fs::path& path, std::string_view content) {
  const auto check_call = [&](bool has_succeeded) {
    if (!has_succeeded) throw_failure(ErrorCode::kInternal, "cannot write {}: {}", path.string(), std::strerror(errno));
  };
  std::error_code error;
  fs::create_directories(path.parent_path(), error);
  // An earlier run may have saved the same file, which a failure here must not truncate.
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  check_call(static_cast<bool>(file));
  const absl::Cleanup remove_temporary_file = [&] { unlink(temporary_path.c_str()); };
  while (!content.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(write(file.get(), content.data(), content.size()));
    check_call(byte_count > 0);
    content.remove_prefix(byte_count);
  }
  check_call(fsync(file.get()) == 0 && rename(temporary_path.c_str(), path.c_str()) == 0);
  const FileDescriptor directory(open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  check_call(directory && fsync(directory.get()) == 0);
}

}  // namespace wintrail
