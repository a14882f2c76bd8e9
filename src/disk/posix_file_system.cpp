#include "disk/posix_file_system.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <filesystem>
#include <mutex>

#include "common/result.h"
#include "disk/read_timer.h"

namespace wintrail {
namespace {

namespace fs = std::filesystem;

// A multiple of every common logical block size, as O_DIRECT requires of addresses, offsets and lengths.
constexpr size_t kBlockBytes = 4096;
// Large enough that a typical inserted part is one write; see journal/file-writes.md.
constexpr size_t kDirectBufferBytes = size_t{2} << 20;
// Below this size a buffered write costs no more, and leaves the bytes in the page cache.
constexpr size_t kMinDirectWriteBytes = size_t{256} << 10;
// What a direct read fetches for a smaller request. A merge holds two for each source.
constexpr size_t kReadWindowBytes = size_t{512} << 10;

[[noreturn]] void throw_file_error(std::string_view operation, const std::string& path, int error_number = errno) {
  ErrorCode code = ErrorCode::kDiskFailure;
  if (error_number == ENOENT) code = ErrorCode::kNotFound;
  if (error_number == ENOSPC || error_number == EDQUOT) code = ErrorCode::kDiskFull;
  if (error_number == EMFILE || error_number == ENFILE || error_number == ENOMEM) code = ErrorCode::kOverloaded;
  throw_failure(code, "cannot {} {}: {}", operation, path, std::generic_category().message(error_number));
}

FileDescriptor open_path(const std::string& path, int flags) {
  FileDescriptor file(TEMP_FAILURE_RETRY(open(path.c_str(), flags | O_CLOEXEC, 0640)));
  if (!file) throw_file_error("open", path);
  return file;
}

// Uninitialised, and aligned as O_DIRECT requires.
struct AlignedBuffer {
  AlignedBuffer() = default;
  explicit AlignedBuffer(size_t size)
      : owner(std::make_shared_for_overwrite<char[]>(size + kBlockBytes)),
        bytes(owner.get() + ((0 - reinterpret_cast<uintptr_t>(owner.get())) % kBlockBytes), size) {}

  std::shared_ptr<char[]> owner;
  std::span<char> bytes;
};

class OpenFile {
 public:
  OpenFile(std::string path, int flags) : path_(std::move(path)), file_(open_path(path_, flags)) {}

  uint64_t get_size() const {
    struct stat status{};
    if (fstat(file_.get(), &status) != 0) throw_file_error("stat", path_);
    return status.st_size;
  }

  int get_descriptor() const { return file_.get(); }

  // The file may end within the last `optional_bytes` of `buffer`.
  void read_bytes(uint64_t offset, std::span<char> buffer, size_t optional_bytes = 0) const {
    const ReadTimer timer;
    while (buffer.size() > optional_bytes) {
      const ssize_t count = TEMP_FAILURE_RETRY(pread(file_.get(), buffer.data(), buffer.size(), offset));
      if (count < 0 && fall_back_from_direct()) continue;
      if (count < 0) throw_file_error("read", path_);
      if (count == 0) {
        throw_failure(ErrorCode::kCorrupt, "{} has no data at offset {}; expected {} more bytes", path_, offset,
                      buffer.size() - optional_bytes);
      }
      offset += count;
      buffer = buffer.subspan(count);
    }
  }

  void write_bytes(uint64_t offset, std::string_view bytes) {
    while (!bytes.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(pwrite(file_.get(), bytes.data(), bytes.size(), offset));
      if (count < 0 && fall_back_from_direct()) continue;
      if (count < 0) throw_file_error("write", path_);
      offset += count;
      bytes.remove_prefix(count);
    }
  }

  // Returns false if the file system does not support the mode.
  bool set_direct(bool is_direct) const {
    if (is_direct != is_direct_ && fcntl(file_.get(), F_SETFL, is_direct ? O_DIRECT : 0) != 0) return false;
    is_direct_ = is_direct;
    return true;
  }

  void sync_data() {
    if (TEMP_FAILURE_RETRY(fdatasync(file_.get())) != 0) throw_file_error("sync", path_);
  }

 private:
  // Some file systems accept O_DIRECT but need a larger alignment.
  bool fall_back_from_direct() const { return errno == EINVAL && is_direct_ && set_direct(false); }

  std::string path_;
  FileDescriptor file_;
  mutable bool is_direct_ = false;
};

class PosixReadableFile final : public ReadableFile {
 public:
  explicit PosixReadableFile(OpenFile file) : file_(std::move(file)) {}
  uint64_t get_size() const override { return file_.get_size(); }
  void read_bytes(uint64_t offset, std::span<char> buffer) const override { file_.read_bytes(offset, buffer); }
  void disable_readahead() const override { posix_fadvise(file_.get_descriptor(), 0, 0, POSIX_FADV_RANDOM); }

  bool read_cached_bytes(uint64_t offset, std::span<char> buffer) const override {
    if (supports_nowait_) {
      const iovec vector{buffer.data(), buffer.size()};
      const ssize_t count = preadv2(file_.get_descriptor(), &vector, 1, offset, RWF_NOWAIT);
      if (count >= 0 || errno != EOPNOTSUPP) return count == std::ssize(buffer);
      supports_nowait_ = false;
    }
    return ReadableFile::read_cached_bytes(offset, buffer);
  }

  void prefetch_bytes(uint64_t offset, uint64_t byte_count) const override {
    posix_fadvise(file_.get_descriptor(), offset, byte_count, POSIX_FADV_WILLNEED);
  }

 private:
  OpenFile file_;
  mutable std::atomic<bool> supports_nowait_ = true;  // False on tmpfs, for example.
};

// Reads with O_DIRECT. The page cache would need a new page, and a copy, for bytes that are read once.
class DirectReadableFile final : public ReadableFile {
 public:
  DirectReadableFile(OpenFile file, uint64_t size) : file_(std::move(file)), size_(size) {}
  uint64_t get_size() const override { return size_; }

  SharedBytes read_range(uint64_t offset, size_t byte_count) const override {
    const std::scoped_lock lock(mutex_);
    return read_blocks(offset, byte_count);
  }

  void read_bytes(uint64_t offset, std::span<char> buffer) const override {
    const std::scoped_lock lock(mutex_);
    while (!buffer.empty()) {
      const size_t count = load_window(offset).copy(buffer.data(), buffer.size());
      offset += count;
      buffer = buffer.subspan(count);
    }
  }

 private:
  struct Window {
    bool contains(uint64_t position) const { return position >= offset && position - offset < bytes.size(); }

    uint64_t offset = 0;
    SharedBytes bytes;
  };

  SharedBytes read_blocks(uint64_t offset, size_t byte_count) const {
    const size_t head_bytes = offset % kBlockBytes;
    const size_t tail_bytes = (0 - (offset + byte_count)) % kBlockBytes;
    const AlignedBuffer buffer(head_bytes + byte_count + tail_bytes);
    file_.read_bytes(offset - head_bytes, buffer.bytes, tail_bytes);
    return {buffer.owner, {buffer.bytes.data() + head_bytes, byte_count}};
  }

  // Returns at least one byte from `offset` on.
  std::string_view load_window(uint64_t offset) const {
    auto& [newest, oldest] = windows_;
    if (!newest.contains(offset)) std::swap(newest, oldest);
    if (!newest.contains(offset)) {
      // A read past the end fails in read_blocks.
      const uint64_t start = offset < size_ ? offset - (offset % kReadWindowBytes) : offset;
      newest = {};
      newest = {start, read_blocks(start, offset < size_ ? std::min<uint64_t>(kReadWindowBytes, size_ - start) : 1)};
    }
    return newest.bytes.get_view().substr(offset - newest.offset);
  }

  mutable std::mutex mutex_;
  OpenFile file_;
  const uint64_t size_;
  // Two, so that reading a part's index does not evict its granules.
  mutable std::array<Window, 2> windows_;
};

class BufferedFile final : public WritableFile {
 public:
  explicit BufferedFile(OpenFile file) : file_(std::move(file)) {}

  void append_bytes(std::string_view bytes) override {
    file_.write_bytes(size_, bytes);
    size_ += bytes.size();
  }
  void sync_data() override { file_.sync_data(); }

 private:
  OpenFile file_;
  uint64_t size_ = 0;
};

// Writes whole blocks with O_DIRECT. Partial blocks go through the page cache rather than being padded, so that the
// file never holds a byte that was not appended, even after a crash.
class DirectFile final : public WritableFile {
 public:
  explicit DirectFile(OpenFile file) : file_(std::move(file)) {}

  void append_bytes(std::string_view bytes) override {
    const bool is_aligned = (reinterpret_cast<uintptr_t>(bytes.data()) | written_size_) % kBlockBytes == 0;
    if (is_aligned && buffered_size_ == 0 && bytes.size() >= kMinDirectWriteBytes)
      write_prefix(bytes, bytes.size() - (bytes.size() % kBlockBytes), /*is_direct=*/true);
    while (!bytes.empty()) {
      const size_t buffer_offset = written_size_ % kBlockBytes + buffered_size_;
      const size_t count = std::min(bytes.size(), kDirectBufferBytes - buffer_offset);
      if (buffer_offset + count > buffer_.bytes.size()) grow_buffer(buffer_offset + count);
      std::memcpy(&buffer_.bytes[buffer_offset], bytes.data(), count);
      buffered_size_ += count;
      bytes.remove_prefix(count);
      if (buffer_offset + count == kDirectBufferBytes) flush_buffer();
    }
  }

  void sync_data() override {
    if (buffered_size_ > 0) flush_buffer();
    buffer_ = {};
    file_.sync_data();
  }

 private:
  // Dozens of files are written at once, and most need only a part of kDirectBufferBytes.
  void grow_buffer(size_t min_size) {
    AlignedBuffer grown(std::clamp(4 * buffer_.bytes.size(), min_size, kDirectBufferBytes));
    std::ranges::copy(buffer_.bytes, grown.bytes.begin());
    buffer_ = std::move(grown);
  }

  void flush_buffer() {
    std::string_view bytes(buffer_.bytes.data() + written_size_ % kBlockBytes, std::exchange(buffered_size_, 0));
    if (bytes.size() >= kMinDirectWriteBytes) {
      write_prefix(bytes, (0 - written_size_) % kBlockBytes, /*is_direct=*/false);
      write_prefix(bytes, bytes.size() - bytes.size() % kBlockBytes, /*is_direct=*/true);
    }
    write_prefix(bytes, bytes.size(), /*is_direct=*/false);
  }

  void write_prefix(std::string_view& bytes, size_t count, bool is_direct) {
    if (count == 0) return;
    file_.set_direct(is_direct);
    file_.write_bytes(written_size_, bytes.substr(0, count));
    written_size_ += count;
    bytes.remove_prefix(count);
  }

  OpenFile file_;
  uint64_t written_size_ = 0;
  size_t buffered_size_ = 0;
  // A byte's offset in the buffer and in the file are equal modulo kBlockBytes.
  AlignedBuffer buffer_;
};

std::unique_ptr<WritableFile> make_writable_file(OpenFile file, WriteMode mode) {
  if (mode == WriteMode::kBulk && file.set_direct(true)) return std::make_unique<DirectFile>(std::move(file));
  return std::make_unique<BufferedFile>(std::move(file));
}

class PosixFileSystem final : public FileSystem {
 public:
  std::unique_ptr<ReadableFile> open_file(const std::string& path) override {
    const ReadTimer timer;
    return std::make_unique<PosixReadableFile>(OpenFile(path, O_RDONLY));
  }

  std::unique_ptr<ReadableFile> open_bulk_file(const std::string& path) override {
    const ReadTimer timer;
    OpenFile file(path, O_RDONLY);
    // A smaller file was written through the page cache.
    if (const uint64_t size = file.get_size(); size >= kMinDirectWriteBytes && file.set_direct(true)) {
      return std::make_unique<DirectReadableFile>(std::move(file), size);
    }
    return std::make_unique<PosixReadableFile>(std::move(file));
  }

  std::unique_ptr<WritableFile> create_file(const std::string& path, WriteMode mode) override {
    // Unlinking rather than truncating leaves the old contents to any open reader.
    if (unlink(path.c_str()) != 0 && errno != ENOENT) throw_file_error("replace", path);
    return make_writable_file(OpenFile(path, O_WRONLY | O_CREAT | O_EXCL), mode);
  }

  // After a failed fsync the kernel marks the pages as clean, so only a write makes it try again.
  void resync_file(const std::string& path) override {
    OpenFile file(path, O_WRONLY);
    file.write_bytes(0, read_whole_file(*this, path));
    file.sync_data();
  }

  void rename_file(const std::string& old_path, const std::string& new_path) override {
    if (rename(old_path.c_str(), new_path.c_str()) != 0) throw_file_error("rename", old_path);
  }

  void remove_path(const std::string& path) override {
    if (unlink(path.c_str()) == 0 || errno == ENOENT) return;
    std::error_code error;
    fs::remove_all(path, error);
    if (error) throw_file_error("remove", path, error.value());
  }

  void create_directories(const std::string& path) override {
    std::error_code error;
    fs::path directory = fs::absolute(path, error);
    if (!error) fs::create_directories(directory, error);
    if (error) throw_file_error("create directory", path, error.value());
    // Existing levels are synced too: another thread, or a process that crashed, may have created them without a sync.
    for (; directory.has_relative_path(); directory = directory.parent_path()) {
      if (access(directory.parent_path().c_str(), R_OK | W_OK) != 0) break;
      sync_directory(directory.parent_path());
    }
  }

  // ext4 otherwise takes all inodes from one group, where each creation searches past every recently deleted inode.
  // Other file systems refuse the flag. See journal/file-writes.md.
  void create_independent_directory(const std::string& path) override {
    const fs::path parent_path = fs::path(path).parent_path();
    std::error_code ignored_error;
    fs::create_directories(parent_path, ignored_error);
    const FileDescriptor parent(open(parent_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (int flags = 0; ioctl(parent.get(), FS_IOC_GETFLAGS, &flags) == 0 && (flags & FS_TOPDIR_FL) == 0) {
      flags |= FS_TOPDIR_FL;
      ioctl(parent.get(), FS_IOC_SETFLAGS, &flags);
    }
    create_directories(path);
  }

  void sync_directory(const std::string& path) override {
    const FileDescriptor directory = open_path(path, O_RDONLY | O_DIRECTORY);
    if (TEMP_FAILURE_RETRY(fsync(directory.get())) != 0) throw_file_error("sync", path);
  }

  std::vector<DirectoryEntry> list_directory(const std::string& path) override {
    std::vector<DirectoryEntry> entries;
    std::error_code error;
    for (fs::directory_iterator entry(path, error), end; !error && entry != end; entry.increment(error)) {
      struct stat status{};
      if (stat(entry->path().c_str(), &status) != 0) {
        if (errno == ENOENT) continue;  // Removed concurrently.
        throw_file_error("stat", entry->path().native());
      }
      const bool is_directory = S_ISDIR(status.st_mode);
      entries.push_back({entry->path().filename(), is_directory ? 0 : uint64_t(status.st_size), is_directory});
    }
    if (error) throw_file_error("list", path, error.value());
    std::ranges::sort(entries, {}, &DirectoryEntry::name);
    return entries;
  }

  uint64_t get_free_bytes(const std::string& path) override {
    std::error_code error;
    const fs::space_info space = fs::space(path, error);
    if (error) throw_file_error("read the free space of", path, error.value());
    return space.available;
  }

  Duration get_longest_read_time() const override { return ReadTimer::get_longest_time(); }
};

FileDescriptor lock_path(const std::string& path, int flags) {
  FileDescriptor lock = open_path(path, flags);
  if (flock(lock.get(), LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno == EWOULDBLOCK) {
    throw_failure(ErrorCode::kConflict, "{} {} is in use by another process",
                  (flags & O_DIRECTORY) != 0 ? "directory" : "file", path);
  }
  throw_file_error("lock", path);
}

}  // namespace

std::unique_ptr<FileSystem> make_posix_file_system() { return std::make_unique<PosixFileSystem>(); }

FileDescriptor lock_directory(const std::string& directory) { return lock_path(directory, O_RDONLY | O_DIRECTORY); }

FileDescriptor lock_file(const std::string& path) { return lock_path(path, O_RDWR | O_CREAT); }

}  // namespace wintrail
