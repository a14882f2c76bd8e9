#include "support/memory_file_system.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace wintrail {
namespace {

std::string get_parent_path(const std::string& path) {
  const size_t separator = path.rfind('/');
  return separator == std::string::npos ? "" : path.substr(0, separator);
}

std::string get_file_name(const std::string& path) { return path.substr(path.rfind('/') + 1); }

bool is_inside(const std::string& path, const std::string& directory) {
  return path == directory || path.starts_with(directory + "/");
}

}  // namespace

class MemoryFileSystem::Reader : public ReadableFile {
 public:
  Reader(MemoryFileSystem& owner, std::string path)
      : owner_(owner), path_(std::move(path)), inode_(owner.get_inode(path_)), size_(inode_->contents.size()) {}

  uint64_t get_size() const override { return size_; }
  void read_bytes(uint64_t offset, std::span<char> buffer) const override {
    const std::scoped_lock lock(owner_.mutex_);
    owner_.begin_operation(FileOperation::kRead, path_);
    if (offset > inode_->contents.size() || buffer.size() > inode_->contents.size() - offset) {
      throw_failure(ErrorCode::kCorrupt, "{} ends before {} bytes at offset {}", path_, buffer.size(), offset);
    }
    inode_->contents.copy(buffer.data(), buffer.size(), offset);
  }

 private:
  MemoryFileSystem& owner_;
  std::string path_;
  std::shared_ptr<Inode> inode_;
  uint64_t size_;
};

class MemoryFileSystem::Writer : public WritableFile {
 public:
  Writer(MemoryFileSystem& owner, std::string path)
      : owner_(owner), path_(std::move(path)), inode_(owner.get_inode(path_)) {}
  ~Writer() override { owner_.close_inode(*inode_); }

  void append_bytes(std::string_view bytes) override { owner_.append_to_inode(*inode_, path_, bytes); }
  void sync_data() override { owner_.sync_inode(*inode_, path_); }

 private:
  MemoryFileSystem& owner_;
  std::string path_;
  std::shared_ptr<Inode> inode_;
};

void MemoryFileSystem::EntryChange::apply_to(Entries& entries) const {
  entries.erase(removed_name);
  if (inode) entries[added_name] = inode;
}

void MemoryFileSystem::begin_operation(FileOperation operation, const std::string& path) {
  if (operation != FileOperation::kRead) {
    ++change_count_;
    if (operations_before_halt_ && (*operations_before_halt_)-- == 0) {
      operations_before_halt_.reset();
      is_halted_ = true;
      on_halt_();
    }
  }
  if (is_halted_) throw_failure(ErrorCode::kDiskFailure, "the disk of {} is halted", path);
  if (!fault_hook_) return;
  if (const auto code = fault_hook_(operation, path)) throw_failure(*code, "injected error on {}", path);
}

MemoryFileSystem::Directory& MemoryFileSystem::get_directory(const std::string& path) {
  const auto found = path.empty() ? directories_.try_emplace(path).first : directories_.find(path);
  if (found == directories_.end() || found->second.is_removed) {
    throw_failure(ErrorCode::kNotFound, "directory {} does not exist", path);
  }
  return found->second;
}

std::shared_ptr<MemoryFileSystem::Inode> MemoryFileSystem::find_inode(const std::string& path) const {
  const auto directory = directories_.find(get_parent_path(path));
  if (directory == directories_.end()) return nullptr;
  const auto entry = directory->second.entries.find(get_file_name(path));
  return entry == directory->second.entries.end() ? nullptr : entry->second;
}

std::shared_ptr<MemoryFileSystem::Inode> MemoryFileSystem::get_inode(const std::string& path) const {
  auto inode = find_inode(path);
  if (!inode) throw_failure(ErrorCode::kNotFound, "file {} does not exist", path);
  return inode;
}

void MemoryFileSystem::change_entries(Directory& directory, EntryChange change) {
  change.apply_to(directory.entries);
  directory.unsynced_changes.push_back(std::move(change));
}

void MemoryFileSystem::truncate_inode(Inode& inode, uint64_t byte_count) {
  if (byte_count < inode.synced_byte_count) {
    inode.truncated_bytes.insert(0, inode.contents, byte_count, inode.synced_byte_count - byte_count);
    inode.synced_byte_count = byte_count;
  }
  if (byte_count <= inode.first_failed_offset) inode.first_failed_offset = UINT64_MAX;
  inode.contents.resize(byte_count);
  inode.version = ++change_count_;
}

void MemoryFileSystem::append_to_inode(Inode& inode, const std::string& path, std::string_view bytes) {
  const std::scoped_lock lock(mutex_);
  const uint64_t free_bytes = get_free_bytes(path);
  const bool was_halted = is_halted_;
  absl::Cleanup append_prefix = [&] {
    if (!was_halted)
      inode.contents.append(bytes.substr(0, random_.draw_integer(0, std::min(free_bytes, bytes.size()))));
  };
  begin_operation(FileOperation::kAppend, path);
  if (bytes.size() > free_bytes) throw_failure(ErrorCode::kDiskFull, "no space for {} bytes in {}", bytes.size(), path);
  std::move(append_prefix).Cancel();
  inode.contents.append(bytes);
}

void MemoryFileSystem::sync_inode(Inode& inode, const std::string& path) {
  const std::scoped_lock lock(mutex_);
  absl::Cleanup record_failure = [&] {
    if (!is_halted_) inode.first_failed_offset = std::min(inode.first_failed_offset, inode.synced_byte_count);
  };
  begin_operation(FileOperation::kSyncData, path);
  std::move(record_failure).Cancel();
  inode.synced_byte_count = std::min<uint64_t>(inode.contents.size(), inode.first_failed_offset);
  inode.truncated_bytes.clear();
  inode.version = ++change_count_;
}

void MemoryFileSystem::close_inode(Inode& inode) {
  const std::scoped_lock lock(mutex_);
  if (!discards_on_close_ || inode.first_failed_offset != UINT64_MAX) return;
  if (inode.contents.size() == inode.synced_byte_count || random_.draw_bool(0.5)) return;
  inode.contents.resize(random_.draw_integer(inode.synced_byte_count, inode.contents.size()));
}

std::unique_ptr<ReadableFile> MemoryFileSystem::open_file(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  begin_operation(FileOperation::kRead, path);
  return std::make_unique<Reader>(*this, path);
}

std::unique_ptr<WritableFile> MemoryFileSystem::create_file(const std::string& path, WriteMode /*mode*/) {
  const std::scoped_lock lock(mutex_);
  begin_operation(FileOperation::kCreate, path);
  if (!find_inode(path)) {
    change_entries(get_directory(get_parent_path(path)), {"", get_file_name(path), std::make_shared<Inode>()});
  }
  truncate_inode(*get_inode(path), 0);
  return std::make_unique<Writer>(*this, path);
}

void MemoryFileSystem::resync_file(const std::string& path) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Inode> inode = get_inode(path);
  inode->first_failed_offset = UINT64_MAX;
  lock.unlock();
  sync_inode(*inode, path);
}

void MemoryFileSystem::rename_file(const std::string& old_path, const std::string& new_path) {
  const std::scoped_lock lock(mutex_);
  WINTRAIL_CHECK(get_parent_path(old_path) == get_parent_path(new_path), "{} and {} are in different directories",
                 old_path, new_path);
  begin_operation(FileOperation::kRename, new_path);
  change_entries(get_directory(get_parent_path(old_path)),
                 {get_file_name(old_path), get_file_name(new_path), get_inode(old_path)});
}

void MemoryFileSystem::remove_path(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  begin_operation(FileOperation::kRemove, path);
  if (find_inode(path)) return change_entries(get_directory(get_parent_path(path)), {get_file_name(path)});
  for (auto& [directory_path, directory] : directories_) {
    while (is_inside(directory_path, path) && !directory.entries.empty()) {
      const std::string name =
          std::next(directory.entries.begin(), random_.draw_index(directory.entries.size()))->first;
      begin_operation(FileOperation::kRemove, fmt::format("{}/{}", directory_path, name));
      change_entries(directory, {name});
    }
  }
  for (auto& [directory_path, directory] : directories_) directory.is_removed |= is_inside(directory_path, path);
}

void MemoryFileSystem::create_directories(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  begin_operation(FileOperation::kCreate, path);
  for (std::string ancestor = path; !ancestor.empty(); ancestor = get_parent_path(ancestor)) {
    if (directories_[ancestor].is_removed) directories_[ancestor] = {};
  }
}

void MemoryFileSystem::sync_directory(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  begin_operation(FileOperation::kSyncDirectory, path);
  Directory& directory = get_directory(path);
  for (const EntryChange& change : directory.unsynced_changes) change.apply_to(directory.durable_entries);
  directory.unsynced_changes.clear();
  std::erase_if(directories_,
                [&](const auto& other) { return other.second.is_removed && is_inside(other.first, path); });
}

std::vector<DirectoryEntry> MemoryFileSystem::list_directory(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  begin_operation(FileOperation::kRead, path);
  std::vector<DirectoryEntry> entries;
  for (const auto& [name, inode] : get_directory(path).entries) entries.push_back({name, inode->contents.size()});
  for (const auto& [child_path, child] : directories_) {
    if (!child.is_removed && child_path != path && get_parent_path(child_path) == path) {
      entries.push_back({get_file_name(child_path), 0, /*is_directory=*/true});
    }
  }
  std::ranges::sort(entries, {}, &DirectoryEntry::name);
  return entries;
}

uint64_t MemoryFileSystem::get_free_bytes(const std::string& /*path*/) {
  if (!capacity_bytes_) return uint64_t{1} << 40;
  return *capacity_bytes_ - std::min(*capacity_bytes_, get_used_bytes());
}

void MemoryFileSystem::halt_after(uint64_t operation_count, std::function<void()> on_halt) {
  operations_before_halt_ = operation_count;
  on_halt_ = std::move(on_halt);
}

void MemoryFileSystem::resume_operations() {
  operations_before_halt_.reset();
  is_halted_ = false;
}

void MemoryFileSystem::lose_unsynced_bytes(Inode& inode, PowerCutMode mode) {
  std::string& contents = inode.contents;
  const uint64_t synced = inode.synced_byte_count;
  if (synced == contents.size() && inode.truncated_bytes.empty()) return;
  if (mode == PowerCutMode::kLoseAll || random_.draw_bool(0.4)) {
    contents.replace(synced, std::string::npos, inode.truncated_bytes);
  } else if (random_.draw_bool(0.5)) {
    contents.resize(random_.draw_integer(synced, contents.size()));
  } else if (random_.draw_bool(0.6)) {
    const uint64_t hole_offset = random_.draw_integer(synced, contents.size());
    std::fill_n(contents.data() + hole_offset, random_.draw_integer(0, contents.size() - hole_offset), '\0');
  }
  inode = {.contents = std::move(contents), .version = ++change_count_};
  inode.synced_byte_count = inode.contents.size();
}

void MemoryFileSystem::cut_power(PowerCutMode mode) {
  const std::scoped_lock lock(mutex_);
  resume_operations();
  ++change_count_;
  const double survival_probability = mode == PowerCutMode::kLoseAll ? 0 : random_.draw_element({0.0, 0.5, 1.0});
  if (random_.draw_bool(survival_probability)) {
    std::erase_if(directories_, [](const auto& directory) { return directory.second.is_removed; });
  }
  for (auto& [path, directory] : directories_) {
    for (const EntryChange& change : directory.unsynced_changes) {
      if (random_.draw_bool(survival_probability)) change.apply_to(directory.durable_entries);
    }
    directory.unsynced_changes.clear();
    directory.entries = directory.durable_entries;
    directory.is_removed = false;
    for (const auto& [name, inode] : directory.entries) lose_unsynced_bytes(*inode, mode);
  }
}

void MemoryFileSystem::flip_bit(const std::string& path, uint64_t bit_index) {
  const std::scoped_lock lock(mutex_);
  Inode& inode = *get_inode(path);
  if (inode.contents.empty()) return;
  inode.contents[bit_index / 8 % inode.contents.size()] ^= static_cast<char>(1 << (bit_index % 8));
  inode.version = ++change_count_;
}

void MemoryFileSystem::truncate_file(const std::string& path, uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  Inode& inode = *get_inode(path);
  truncate_inode(inode, byte_count);
  inode.truncated_bytes.clear();
}

DiskImage MemoryFileSystem::take_image() const {
  const std::scoped_lock lock(mutex_);
  DiskImage image;
  for (const auto& [path, directory] : directories_) {
    if (directory.is_removed) continue;
    auto& files = image[path];
    for (const auto& [name, inode] : directory.entries) files[name] = inode->contents;
  }
  return image;
}

void MemoryFileSystem::restore_image(const DiskImage& image) {
  const std::scoped_lock lock(mutex_);
  directories_.clear();
  ++change_count_;
  for (const auto& [path, files] : image) {
    Directory& directory = directories_[path];
    for (const auto& [name, contents] : files) {
      directory.entries[name] = std::make_shared<Inode>(
          Inode{.contents = contents, .synced_byte_count = contents.size(), .version = ++change_count_});
    }
    directory.durable_entries = directory.entries;
  }
}

std::vector<std::string> MemoryFileSystem::list_file_paths() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> paths;
  for (const auto& [path, directory] : directories_) {
    for (const auto& [name, inode] : directory.entries) paths.push_back(fmt::format("{}/{}", path, name));
  }
  return paths;
}

std::vector<DurableFile> MemoryFileSystem::list_durable_files(const std::string& directory) const {
  const std::scoped_lock lock(mutex_);
  std::vector<DurableFile> files;
  const auto found = directories_.find(directory);
  if (found == directories_.end()) return files;
  for (const auto& [name, inode] : found->second.durable_entries) {
    // An unsynced rename over the name leaves either file, and counts as the old one.
    const std::vector<EntryChange>& changes = found->second.unsynced_changes;
    const auto removal = std::ranges::find(changes, name, &EntryChange::removed_name);
    if (removal != changes.end() &&
        (!removal->inode || std::ranges::count(changes, removal->added_name, &EntryChange::removed_name) > 0)) {
      continue;
    }
    files.push_back({name, std::string_view(inode->contents).substr(0, inode->synced_byte_count), inode->version});
  }
  return files;
}

std::optional<std::string_view> MemoryFileSystem::find_contents(const std::string& path) const {
  const std::scoped_lock lock(mutex_);
  const auto inode = find_inode(path);
  return inode ? std::optional<std::string_view>(inode->contents) : std::nullopt;
}

uint64_t MemoryFileSystem::get_used_bytes() const {
  const std::scoped_lock lock(mutex_);
  uint64_t byte_count = 0;
  for (const auto& [path, directory] : directories_) {
    for (const auto& [name, inode] : directory.entries) byte_count += inode->contents.size();
  }
  return byte_count;
}

}  // namespace wintrail
