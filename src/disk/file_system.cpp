#include "disk/file_system.h"

namespace wintrail {

SharedBytes ReadableFile::read_range(uint64_t offset, size_t byte_count) const {
  const auto buffer = std::make_shared_for_overwrite<char[]>(byte_count);
  read_bytes(offset, {buffer.get(), byte_count});
  return {buffer, {buffer.get(), byte_count}};
}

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
