#include "disk/file_pool.h"

#include <algorithm>
#include <atomic>
#include <deque>
#include <mutex>

namespace wintrail {
namespace {

// About one for each thread that reads. Opening a file for every read doubled the cost of a query over many parts.
constexpr size_t kMaxRecentFileCount = 16;

}  // namespace

struct FilePool::State {
  FileSystem& file_system;
  size_t capacity = 0;
  std::shared_ptr<SpareDescriptors> spare_descriptors;  // May be null.
  std::atomic<size_t> held_count = 0;
  std::mutex mutex;
  // The last files that were opened beyond `capacity`, oldest first.
  std::deque<std::shared_ptr<ReadableFile>> recent_files;
};

class FilePool::PooledFile final : public ReadableFile {
 public:
  PooledFile(std::shared_ptr<State> pool, std::string path) : pool_(std::move(pool)), path_(std::move(path)) {
    held_file_ = open_file();
    if (++pool_->held_count <= pool_->capacity) return;
    --pool_->held_count;
    add_recent_file(std::exchange(held_file_, nullptr));
  }
  PooledFile(const PooledFile&) = delete;
  PooledFile& operator=(const PooledFile&) = delete;
  ~PooledFile() override {
    if (held_file_) --pool_->held_count;
    // A deleted file takes disk space for as long as it is open.
    if (const auto file = recent_file_.lock()) {
      if (pool_->spare_descriptors) pool_->spare_descriptors->remove_file(file);
      const std::scoped_lock lock(pool_->mutex);
      std::erase(pool_->recent_files, file);
    }
  }

  uint64_t get_size() const override { return get_file()->get_size(); }
  void read_bytes(uint64_t offset, std::span<char> buffer) const override { get_file()->read_bytes(offset, buffer); }
  bool read_cached_bytes(uint64_t offset, std::span<char> buffer) const override {
    return get_file()->read_cached_bytes(offset, buffer);
  }
  void prefetch_bytes(uint64_t offset, uint64_t byte_count) const override {
    get_file()->prefetch_bytes(offset, byte_count);
  }

 private:
  std::shared_ptr<ReadableFile> open_file() const {
    std::unique_ptr<ReadableFile> file = pool_->file_system.open_file(path_);
    file->disable_readahead();
    return file;
  }

  std::shared_ptr<ReadableFile> get_file() const {
    if (held_file_) return held_file_;
    const std::scoped_lock lock(mutex_);
    std::shared_ptr<ReadableFile> file = recent_file_.lock();
    if (file) return file;
    file = open_file();
    add_recent_file(file);
    return file;
  }

  void add_recent_file(std::shared_ptr<ReadableFile> file) const {
    recent_file_ = file;
    if (pool_->spare_descriptors && pool_->spare_descriptors->add_file(file)) return;
    // Closed after the lock is released.
    std::shared_ptr<ReadableFile> evicted_file;
    const std::scoped_lock lock(pool_->mutex);
    pool_->recent_files.push_back(std::move(file));
    if (pool_->recent_files.size() <= kMaxRecentFileCount) return;
    evicted_file = std::move(pool_->recent_files.front());
    pool_->recent_files.pop_front();
  }

  std::shared_ptr<State> pool_;
  std::string path_;
  std::shared_ptr<ReadableFile> held_file_;
  mutable std::mutex mutex_;
  mutable std::weak_ptr<ReadableFile> recent_file_;
};

FilePool::FilePool(FileSystem& file_system, size_t capacity, std::shared_ptr<SpareDescriptors> spare_descriptors)
    : state_(std::make_shared<State>(file_system, capacity, std::move(spare_descriptors))) {}

std::unique_ptr<ReadableFile> FilePool::open_file(const std::string& path) const {
  return std::make_unique<PooledFile>(state_, path);
}

}  // namespace wintrail
