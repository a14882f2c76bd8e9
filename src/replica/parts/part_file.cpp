#include "replica/parts/part_file.h"

#include <algorithm>

#include "common/result.h"

namespace wintrail {
namespace {

constexpr uint64_t kReadBufferBytes = uint64_t{1} << 20;
constexpr uint64_t kFreeSpaceCheckBytes = uint64_t{4} << 20;
// Between two checks a writer takes only this fraction of the usable space, because many files are written at once.
constexpr uint64_t kUsableSpaceDivisor = 256;

std::string get_parent_directory(const std::string& path) { return path.substr(0, path.rfind('/')); }

}  // namespace

void DeletionQueue::add_path(std::string path) {
  const std::lock_guard lock(mutex_);
  paths_.push_back(std::move(path));
}

std::vector<std::string> DeletionQueue::take_paths() {
  const std::lock_guard lock(mutex_);
  return std::exchange(paths_, {});
}

PartFileWriter::PartFileWriter(FileSystem& file_system, std::shared_ptr<OwnedFile> temporary_file,
                               std::shared_ptr<OwnedFile> final_file, FoundFile partial, uint64_t reserved_disk_bytes,
                               WriteMode mode)
    : file_system_(file_system),
      temporary_file_(std::move(temporary_file)),
      final_file_(std::move(final_file)),
      partial_file_(std::move(partial.file)),
      byte_count_(partial.byte_count),
      reserved_disk_bytes_(reserved_disk_bytes),
      mode_(mode) {}

uint64_t PartFileWriter::check_free_space(uint64_t byte_count) const {
  const std::string directory = get_parent_directory(temporary_file_->path);
  const uint64_t free_bytes = file_system_.get_free_bytes(directory);
  if (free_bytes < reserved_disk_bytes_ + byte_count) {
    throw_failure(ErrorCode::kDiskFull, "{} has {} free bytes; writing {} would leave less than the reserve of {}",
                  directory, free_bytes, byte_count, reserved_disk_bytes_);
  }
  return free_bytes - reserved_disk_bytes_ - byte_count;
}

void PartFileWriter::prepare_append(uint64_t byte_count) {
  if (partial_file_) open_output();
  if (byte_count_ + byte_count > checked_byte_count_) {
    const uint64_t usable_bytes = check_free_space(byte_count);
    checked_byte_count_ = byte_count_ + byte_count + std::min(usable_bytes / kUsableSpaceDivisor, kFreeSpaceCheckBytes);
  }
  open_output();
}

void PartFileWriter::append_bytes(std::string_view bytes) {
  prepare_append(bytes.size());
  output_->append_bytes(bytes);
  checksum_.append(bytes);
  byte_count_ += bytes.size();
}

void PartFileWriter::sync_data() { open_output().sync_data(); }

void PartFileWriter::commit_file(const PartSummary& summary) {
  sync_and_rename(summary);
  file_system_.sync_directory(get_parent_directory(final_file_->path));
}

void PartFileWriter::sync_and_rename(const PartSummary& summary) {
  open_output();
  if (byte_count_ != summary.byte_count || checksum_.get_value() != summary.checksum) {
    throw_failure(ErrorCode::kCorrupt, "{} has {} bytes with checksum {:016x}; expected {} bytes with checksum {:016x}",
                  temporary_file_->path, byte_count_, checksum_.get_value(), summary.byte_count, summary.checksum);
  }
  sync_data();
  output_.reset();
  file_system_.rename_file(temporary_file_->path, final_file_->path);
  // The temporary name is gone, so there is nothing to delete.
  temporary_file_->is_kept = true;
}

WritableFile& PartFileWriter::open_output() {
  if (output_) return *output_;
  output_ = file_system_.create_file(temporary_file_->path, mode_);
  if (!partial_file_) return *output_;
  // The old file is not continued: if an fsync of it failed, its bytes read back well, yet no fsync will write them.
  read_file_range(*file_system_.open_file(partial_file_->path), 0, byte_count_, [this](std::string_view bytes) {
    check_free_space(bytes.size());
    output_->append_bytes(bytes);
    checksum_.append(bytes);
  });
  std::exchange(partial_file_, nullptr)->is_kept = false;
  return *output_;
}

void PartFileWriter::set_kept(bool is_kept) {
  temporary_file_->is_kept = is_kept;
  if (partial_file_) partial_file_->is_kept = is_kept;
}

void read_file_range(const ReadableFile& file, uint64_t begin, uint64_t end,
                     const std::function<void(std::string_view)>& consume) {
  for (uint64_t offset = begin; offset < end; offset += kReadBufferBytes) {
    consume(file.read_range(offset, std::min(kReadBufferBytes, end - offset)).get_view());
  }
}

}  // namespace wintrail
