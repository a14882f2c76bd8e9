#include <absl/cleanup/cleanup.h>

#include <filesystem>
#include <mutex>
#include <random>

#include "backup/object_store.h"
#include "common/result.h"
#include "disk/posix_file_system.h"
#include "replica/parts/part_file.h"

namespace wintrail {
namespace {

namespace fs = std::filesystem;

class DirectoryStore final : public ObjectStore {
 public:
  explicit DirectoryStore(const std::string& path)
      : root_((fs::weakly_canonical(fs::absolute(path)) / "").parent_path()) {}

  std::string get_location() const override { return root_; }

  ObjectSizes list_objects(const std::string& directory, Duration /*retry_timeout*/) override {
    const auto entries = capture_failure([&] { return file_system_->list_directory(root_ / directory); });
    ObjectSizes objects;
    if (!entries && entries.get_error().code == ErrorCode::kNotFound) return objects;
    for (const DirectoryEntry& entry : *entries) objects[directory + "/" + entry.name] = entry.byte_count;
    return objects;
  }

  uint64_t get_object_size(const std::string& name, Duration /*retry_timeout*/) override {
    return file_system_->open_file(root_ / name)->get_size();
  }

  void write_object(const std::string& name, uint64_t byte_count, const ChunkSource& source,
                    Duration /*retry_timeout*/) override {
    publish_file(name, byte_count, source, std::bind_front(&FileSystem::rename_file, file_system_.get()));
  }

  bool create_object(const std::string& name, std::string_view bytes, Duration /*retry_timeout*/) override {
    std::error_code error;
    publish_file(
        name, bytes.size(), [&] { return std::string(bytes); },
        [&](const std::string& from, const std::string& to) { fs::create_hard_link(from, to, error); });
    if (!error || error == std::errc::file_exists) return !error;
    const bool lacks_links = error == std::errc::operation_not_permitted || error == std::errc::not_supported ||
                             error == std::errc::function_not_supported;
    throw_failure(lacks_links ? ErrorCode::kUnsupported : ErrorCode::kDiskFailure, "cannot link {}: {}",
                  (root_ / name).string(), error.message());
  }

  void read_object(const std::string& name, uint64_t offset, const ChunkSink& sink) override {
    const auto file = file_system_->open_file(root_ / name);
    read_file_range(*file, offset, file->get_size(), sink);
  }

  void remove_object(const std::string& name) override {
    file_system_->remove_path(root_ / name);
    file_system_->sync_directory((root_ / name).parent_path());
  }

 private:
  // Writes a temporary file, and calls `assign_name` with its path and the object's.
  void publish_file(const std::string& name, uint64_t byte_count, const ChunkSource& source,
                    const std::function<void(const std::string&, const std::string&)>& assign_name) {
    const fs::path path = root_ / name;
    create_directory(path.parent_path());
    const std::string temporary_path = fmt::format("{}.tmp{}", path.string(), std::random_device()());
    const absl::Cleanup remove_temporary_file = [&] {
      std::error_code ignored_error;
      fs::remove(temporary_path, ignored_error);
    };
    auto output = file_system_->create_file(temporary_path, WriteMode::kBulk);
    for (uint64_t offset = 0; offset < byte_count;) {
      const std::string chunk = source();
      output->append_bytes(chunk);
      offset += chunk.size();
    }
    output->sync_data();
    output.reset();
    assign_name(temporary_path, path);
    file_system_->sync_directory(path.parent_path());
  }

  // A backup holds every tenant's lines, so other users get no access.
  void create_directory(const fs::path& path) {
    const std::scoped_lock lock(mutex_);
    std::error_code ignored_error;
    if (fs::exists(path, ignored_error)) return;
    file_system_->create_directories(path);
    // Some network file systems have no permissions to set.
    fs::permissions(path, fs::perms::others_all, fs::perm_options::remove, ignored_error);
  }

  fs::path root_;
  std::unique_ptr<FileSystem> file_system_ = make_posix_file_system();
  std::mutex mutex_;
};

}  // namespace

std::unique_ptr<ObjectStore> make_directory_store(const std::string& path) {
  return std::make_unique<DirectoryStore>(path);
}

}  // namespace wintrail
