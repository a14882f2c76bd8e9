#include "disk/file_pool.h"

namespace wintrail {
namespace {

class PooledFile final : public ReadableFile {
 public:
  PooledFile(FileSystem& file_system, std::string path, std::shared_ptr<std::atomic<size_t>> held_count,
             size_t capacity)
      : file_system_(file_system), path_(std::move(path)), held_file_(open_file()), held_count_(std::move(held_count)) {
    if (++*held_count_ <= capacity) return;
    --*held_count_;
    held_file_.reset();
  }
  PooledFile(const PooledFile&) = delete;
  PooledFile& operator=(const PooledFile&) = delete;
  ~PooledFile() override {
    if (held_file_) --*held_count_;
  }

  uint64_t get_size() const override { return held_file_ ? held_file_->get_size() : open_file()->get_size(); }
  void read_bytes(uint64_t offset, std::span<char> buffer) const override {
    held_file_ ? held_file_->read_bytes(offset, buffer) : open_file()->read_bytes(offset, buffer);
  }
  bool read_cached_bytes(uint64_t offset, std::span<char> buffer) const override {
    return held_file_ ? held_file_->read_cached_bytes(offset, buffer) : open_file()->read_cached_bytes(offset, buffer);
  }
  void prefetch_bytes(uint64_t offset, uint64_t byte_count) const override {
    held_file_ ? held_file_->prefetch_bytes(offset, byte_count) : open_file()->prefetch_bytes(offset, byte_count);
  }

 private:
  std::unique_ptr<ReadableFile> open_file() const {
    std::unique_ptr<ReadableFile> file = file_system_.open_file(path_);
    file->disable_readahead();
    return file;
  }

  FileSystem& file_system_;
  std::string path_;
  std::unique_ptr<ReadableFile> held_file_;
  std::shared_ptr<std::atomic<size_t>> held_count_;
};

}  // namespace

std::unique_ptr<ReadableFile> FilePool::open_file(const std::string& path) const {
  return std::make_unique<PooledFile>(file_system_, path, held_count_, capacity_);
}

}  // namespace wintrail
