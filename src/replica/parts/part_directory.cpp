#include "replica/parts/part_directory.h"

#include <charconv>
#include <mutex>
#include <optional>

namespace wintrail {
namespace {

constexpr std::string_view kTemporaryExtension = ".tmp";

struct FileName {
  PartId id;
  uint64_t sequence_number = 0;
  std::string_view extension;
  // Of the complete file. Only in the temporary name of a pushed part.
  std::optional<uint64_t> checksum;
};

std::optional<FileName> parse_file_name(std::string_view text) {
  FileName name;
  const char* const end = text.end();
  const auto id = std::from_chars(text.begin(), end, name.id.value, 16);
  if (id.ec != std::errc() || id.ptr == end || *id.ptr != '-') return std::nullopt;
  const auto number = std::from_chars(id.ptr + 1, end, name.sequence_number, 16);
  name.extension = {number.ptr, end};
  if (name.extension.starts_with('.') && name.extension.substr(1).ends_with(kTemporaryExtension)) {
    const auto checksum = std::from_chars(number.ptr + 1, end, name.checksum.emplace(), 16);
    if (checksum.ec != std::errc()) return std::nullopt;
    name.extension = {checksum.ptr, end};
  }
  if (number.ec != std::errc() || (name.extension != kPartExtension && name.extension != kTemporaryExtension)) {
    return std::nullopt;
  }
  return name;
}

// A power cut can undo the rename of a pushed part that this replica has reported as durable.
void adopt_pushed_files(FileSystem& file_system, const std::string& directory) {
  for (const DirectoryEntry& entry : file_system.list_directory(directory)) {
    const auto name = parse_file_name(entry.name);
    if (!name || !name->checksum) continue;
    const std::string path = directory + "/" + entry.name;
    if (compute_checksum(read_whole_file(file_system, path)) != name->checksum) continue;
    // A process that was killed may not have synced it.
    file_system.resync_file(path);
    file_system.rename_file(
        path, directory + "/" + format_part_file_name(name->id, name->sequence_number, /*is_temporary=*/false));
  }
}

// A step that the first of several worker threads runs. The others wait for it, and share its outcome.
class SharedStep {
 public:
  explicit SharedStep(std::function<void()> function) : function_(std::move(function)) {}

  Status run_once() {
    const std::scoped_lock lock(mutex_);
    if (!status_) status_ = capture_failure(function_);
    return *status_;
  }

 private:
  std::mutex mutex_;
  std::function<void()> function_;
  std::optional<Status> status_;
};

}  // namespace

std::string format_part_file_name(PartId id, uint64_t sequence_number, bool is_temporary) {
  return fmt::format("{:016x}-{:012x}{}", id, sequence_number, is_temporary ? kTemporaryExtension : kPartExtension);
}

PartDirectory::PartDirectory(NodeContext& context, std::string path)
    : context_(context),
      path_(std::move(path)),
      deletions_(context.deletions.get(), [queue = context.deletions](DeletionQueue*) {}) {}

Task<Result<FoundFiles>> PartDirectory::scan_files() {
  // The work item can outlive the replica. Holding `usage` keeps it from recreating the directory after its removal.
  const auto entries = co_await run_work(context_.runtime, WorkClass::kDisk,
                                         [&file_system = context_.file_system, path = path_, usage = deletions_] {
                                           file_system.create_independent_directory(path);
                                           adopt_pushed_files(file_system, path);
                                           // A process that was killed may have renamed a file without syncing the
                                           // directory.
                                           file_system.sync_directory(path);
                                           return file_system.list_directory(path);
                                         });
  if (!entries) co_return entries.get_error();
  FoundFiles found;
  // Sequence numbers have a fixed width, so the listing gives each id's files from oldest to newest.
  for (const DirectoryEntry& entry : *entries) {
    const auto name = parse_file_name(entry.name);
    if (!name) continue;
    next_sequence_number_ = std::max(next_sequence_number_, name->sequence_number + 1);
    if (name->checksum) {
      register_file(entry.name, /*is_kept=*/false);
      continue;
    }
    FoundFile& slot = (name->extension == kPartExtension ? found.complete : found.partial)[name->id];
    if (slot.file) slot.file->is_kept = false;
    slot = {register_file(entry.name, /*is_kept=*/true), entry.byte_count};
  }
  // A deletion may still be queued for a name in an earlier directory at this path.
  if (next_sequence_number_ == 0) next_sequence_number_ = context_.runtime.draw_random() >> 24;
  co_return found;
}

Task<Result<DirectoryChanges>> PartDirectory::rescan_files() {
  DirectoryChanges changes{.absent_paths = list_owned_paths()};
  const uint64_t first_new_number = next_sequence_number_;
  const auto entries = co_await run_work(
      context_.runtime, WorkClass::kTransfer,
      [&file_system = context_.file_system, path = path_] { return file_system.list_directory(path); });
  if (!entries) co_return entries.get_error();
  const std::set<std::string> earlier_names = std::exchange(unowned_names_, {});
  for (const DirectoryEntry& entry : *entries) {
    const std::string old_path = path_ + "/" + entry.name;
    const auto name = parse_file_name(entry.name);
    if (!name || changes.absent_paths.erase(old_path) > 0 ||
        (first_new_number <= name->sequence_number && name->sequence_number < next_sequence_number_)) {
      continue;
    }
    // Most such files are about to be deleted.
    unowned_names_.insert(entry.name);
    if (!earlier_names.contains(entry.name)) continue;
    next_sequence_number_ = std::max(next_sequence_number_, name->sequence_number + 1);
    const bool is_complete = name->extension == kPartExtension;
    const auto file = make_file(name->id, !is_complete);
    file->is_kept = is_complete;
    const auto lock = co_await rename_lock_.acquire_permit();
    const Status status = co_await run_work(context_.runtime, WorkClass::kTransfer,
                                            [&file_system = context_.file_system, path = path_, old_path, file] {
                                              file_system.rename_file(old_path, file->path);
                                              file_system.sync_directory(path);
                                            });
    if (status && is_complete) changes.added_files.emplace_back(name->id, FoundFile{file, entry.byte_count});
  }
  co_return changes;
}

std::shared_ptr<PartFileWriter> PartDirectory::make_writer(PartId id, const FoundFile& partial) {
  return register_writer(id, make_file(id, /*is_temporary=*/true), partial, WriteMode::kBulk);
}

Task<Result<std::shared_ptr<OwnedFile>>> PartDirectory::store_file(LoggedPart part, SharedBytes bytes,
                                                                   uint64_t needed_bytes) {
  // The temporary and the final name share a number, so that an adoption cannot reuse the name of another file.
  const std::string name = fmt::format("{:016x}-{:012x}.{:016x}{}", part.id, next_sequence_number_,
                                       part.summary.checksum, kTemporaryExtension);
  const auto writer = register_writer(part.id, register_file(name, /*is_kept=*/false), {},
                                      context_.get_time() < cached_until_ ? WriteMode::kCached : WriteMode::kBulk);
  FileSystem& file_system = context_.file_system;
  const auto creation = std::make_shared<SharedStep>([writer, byte_count = bytes.size(), needed_bytes, &file_system,
                                                      path = path_,
                                                      reserved_bytes = context_.options.reserved_disk_bytes] {
    if (needed_bytes > 0 && file_system.get_free_bytes(path) < reserved_bytes + needed_bytes + byte_count)
      throw_failure(ErrorCode::kDiskFull, "{} needs its free space for {} bytes of earlier parts", path, needed_bytes);
    writer->prepare_append(byte_count);
  });
  const auto directory_sync = std::make_shared<SharedStep>([creation, &file_system, path = path_] {
    creation->run_once().throw_if_error();
    file_system.sync_directory(path);
  });
  // Either name of the file identifies it after a power cut, so the two syncs need no order. This item only lets them
  // overlap. The other one awaits both, so the event loop is woken once.
  context_.runtime.submit_work(
      WorkClass::kDisk, [directory_sync] { std::ignore = directory_sync->run_once(); }, nullptr);
  const Status status = co_await run_work(context_.runtime, WorkClass::kDisk,
                                          [writer, bytes, summary = part.summary, creation, directory_sync] {
                                            creation->run_once().throw_if_error();
                                            writer->append_bytes(bytes.get_view());
                                            writer->sync_and_rename(summary);
                                            directory_sync->run_once().throw_if_error();
                                          });
  if (!status) co_return status.get_error();
  co_return writer->get_final_file();
}

Task<Status> PartDirectory::probe_write(uint64_t byte_count) {
  return run_work(context_.runtime, WorkClass::kTransfer, [writer = make_writer(PartId()), byte_count] {
    writer->check_free_space(byte_count);
    writer->append_bytes("\n");
    writer->sync_data();
  });
}

std::shared_ptr<PartFileWriter> PartDirectory::register_writer(PartId id, std::shared_ptr<OwnedFile> temporary_file,
                                                               const FoundFile& partial, WriteMode mode) {
  auto writer = std::make_shared<PartFileWriter>(context_.file_system, std::move(temporary_file),
                                                 make_file(id, /*is_temporary=*/false), partial,
                                                 context_.options.reserved_disk_bytes, mode);
  std::erase_if(writers_, [](const auto& entry) { return entry.second.expired(); });
  writers_.emplace_back(id, writer);
  return writer;
}

Task<Result<std::set<PartId>>> PartDirectory::list_file_ids() {
  const auto lock = co_await rename_lock_.acquire_permit();
  std::set<PartId> ids;
  for (const auto& [id, writer] : writers_) {
    if (!writer.expired()) ids.insert(id);
  }
  co_return co_await run_work(context_.runtime, WorkClass::kTransfer,
                              [&file_system = context_.file_system, path = path_, ids]() mutable {
                                for (const DirectoryEntry& entry : file_system.list_directory(path)) {
                                  if (const auto name = parse_file_name(entry.name)) ids.insert(name->id);
                                }
                                file_system.sync_directory(path);
                                return ids;
                              });
}

std::shared_ptr<OwnedFile> PartDirectory::make_file(PartId id, bool is_temporary) {
  return register_file(format_part_file_name(id, next_sequence_number_++, is_temporary), /*is_kept=*/false);
}

std::shared_ptr<OwnedFile> PartDirectory::register_file(const std::string& name, bool is_kept) {
  auto file = std::make_shared<OwnedFile>(path_ + "/" + name, deletions_, is_kept);
  file->objects = context_.objects;
  files_.push_back(file);
  return file;
}

std::set<std::string> PartDirectory::list_owned_paths() {
  std::set<std::string> paths;
  std::erase_if(files_, [&](const std::weak_ptr<OwnedFile>& reference) {
    const auto file = reference.lock();
    if (file) paths.insert(file->path);
    return !file;
  });
  return paths;
}

}  // namespace wintrail
