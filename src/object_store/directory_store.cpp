#include <absl/cleanup/cleanup.h>

#include <filesystem>
#include <fstream>
#include <mutex>
#include <random>
#include <thread>

#include "common/result.h"
#include "disk/posix_file_system.h"
#include "object_store/object_store.h"

namespace wintrail {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kChunkBytes = uint64_t{1} << 20;
constexpr std::string_view kTemporarySuffix = ".tmp";

// A FileSystem is not used for reads, because it would report a stalled network mount as a stall of the node's disk.
class ObjectFile {
 public:
  explicit ObjectFile(const fs::path& path) : path_(path), stream_(path, std::ios::binary | std::ios::ate) {
    if (!stream_) throw_error(errno == ENOENT ? ErrorCode::kNotFound : ErrorCode::kDiskFailure);
    size_ = stream_.tellg();
  }

  uint64_t get_size() const { return size_; }

  std::string read_range(uint64_t offset, uint64_t byte_count) {
    if (offset > size_ || byte_count > size_ - offset) {
      throw_failure(ErrorCode::kCorrupt, "{} ends before {} bytes at offset {}", path_.string(), byte_count, offset);
    }
    std::string bytes(byte_count, '\0');
    if (!stream_.seekg(static_cast<std::streamoff>(offset)).read(bytes.data(), std::ssize(bytes)))
      throw_error(ErrorCode::kDiskFailure);
    return bytes;
  }

 private:
  [[noreturn]] void throw_error(ErrorCode code) const {
    throw_failure(code, "cannot read {}: {}", path_.string(), std::generic_category().message(errno));
  }

  fs::path path_;
  std::ifstream stream_;
  uint64_t size_ = 0;
};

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
    return ObjectFile(root_ / name).get_size();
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
    ObjectFile file(root_ / name);
    for (; offset < file.get_size(); offset += kChunkBytes)
      sink(file.read_range(offset, std::min(kChunkBytes, file.get_size() - offset)));
  }

  std::string read_range(const std::string& name, uint64_t offset, uint64_t byte_count,
                         Duration /*stall_timeout*/) override {
    return ObjectFile(root_ / name).read_range(offset, byte_count);
  }

  void remove_object(const std::string& name) override {
    file_system_->remove_path(root_ / name);
    const Status status = capture_failure([&] { file_system_->sync_directory((root_ / name).parent_path()); });
    if (!status && status.get_error().code != ErrorCode::kNotFound) status.throw_if_error();
  }

  void abort_writes(const std::string& name) override {
    for (const auto& [other_name, byte_count] : list_objects(fs::path(name).parent_path(), 0s)) {
      if (other_name.starts_with(name + std::string(kTemporarySuffix))) remove_object(other_name);
    }
  }

  void limit_write_rate(uint64_t bytes_per_second) override { write_bytes_per_second_ = bytes_per_second; }

 private:
  // Writes a temporary file, and calls `assign_name` with its path and the object's.
  void publish_file(const std::string& name, uint64_t byte_count, const ChunkSource& source,
                    const std::function<void(const std::string&, const std::string&)>& assign_name) {
    const fs::path path = root_ / name;
    create_directory(path.parent_path());
    const std::string temporary_path = fmt::format("{}{}{}", path.string(), kTemporarySuffix, std::random_device()());
    const absl::Cleanup remove_temporary_file = [&] {
      std::error_code ignored_error;
      fs::remove(temporary_path, ignored_error);
    };
    auto output = file_system_->create_file(temporary_path, WriteMode::kBulk);
    for (uint64_t offset = 0; offset < byte_count;) {
      const std::string chunk = source();
      output->append_bytes(chunk);
      offset += chunk.size();
      if (write_bytes_per_second_ > 0)
        std::this_thread::sleep_for(1us * (chunk.size() * 1'000'000 / write_bytes_per_second_));
    }
    output->sync_data();
    output.reset();
    assign_name(temporary_path, path);
    file_system_->sync_directory(path.parent_path());
  }

  // The objects hold every tenant's lines, so other users get no access.
  void create_directory(const fs::path& path) {
    const std::scoped_lock lock(mutex_);
    std::error_code ignored_error;
    if (fs::exists(path, ignored_error)) return;
    file_system_->create_directories(path);
    // Some network file systems have no permissions to set.
    fs::permissions(path, fs::perms::others_all, fs::perm_options::remove, ignored_error);
  }

  fs::path root_;
  uint64_t write_bytes_per_second_ = 0;
  std::unique_ptr<FileSystem> file_system_ = make_posix_file_system();
  std::mutex mutex_;
};

}  // namespace

std::unique_ptr<ObjectStore> make_directory_store(const std::string& path) {
  return std::make_unique<DirectoryStore>(path);
}

}  // namespace wintrail
