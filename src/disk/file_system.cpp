#include "disk/file_system.h"

namespace wintrail {

std::string read_whole_file(FileSystem& file_system, const std::string& path) {
  const auto file = file_system.open_file(path);
  std::string contents(file->get_size(), '\0');
  file->read_bytes(0, contents);
  return contents;
}

std::unique_ptr<WritableFile> replace_file(FileSystem& file_system, const std::string& directory,
                                           const std::string& name, std::string_view contents) {
  const std::string path = directory + "/" + name;
  auto file = file_system.create_file(path + ".tmp", WriteMode::kSmallAppends);
  file->append_bytes(contents);
  file->sync_data();
  file_system.rename_file(path + ".tmp", path);
  file_system.sync_directory(directory);
  return file;
}

}  // namespace wintrail
