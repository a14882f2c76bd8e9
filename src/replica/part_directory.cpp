#include "replica/part_directory.h"

#include <charconv>
#include <optional>

namespace wintrail {
namespace {

constexpr std::string_view kPartExtension = ".part";
constexpr std::string_view kTemporaryExtension = ".tmp";

struct FileName {
  PartId id;
  uint64_t sequence_number = 0;
  std::string_view extension;
};

std::optional<FileName> parse_file_name(std::string_view text) {
  FileName name;
  const char* const end = text.end();
  const auto id = std::from_chars(text.begin(), end, name.id.value, 16);
  if (id.ec != std::errc() || id.ptr == end || *id.ptr != '-') return std::nullopt;
  const auto number = std::from_chars(id.ptr + 1, end, name.sequence_number, 16);
  name.extension = {number.ptr, end};
  if (number.ec != std::errc() || (name.extension != kPartExtension && name.extension != kTemporaryExtension)) {
    return std::nullopt;
  }
  return name;
}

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
    FoundFile& slot = (name->extension == kPartExtension ? found.complete : found.partial)[name->id];
    if (slot.file) slot.file->is_kept = false;
    slot = {std::make_shared<OwnedFile>(path_ + "/" + entry.name, deletions_, true), entry.byte_count};
  }
  // A deletion may still be queued for a name in an earlier directory at this path.
  if (next_sequence_number_ == 0) next_sequence_number_ = context_.runtime.draw_random() >> 24;
  co_return found;
}

std::shared_ptr<PartFileWriter> PartDirectory::make_writer(PartId id, const FoundFile& partial, WriteMode mode) {
  auto temporary_file = make_file(id, /*is_temporary=*/true);
  auto writer = std::make_shared<PartFileWriter>(context_.file_system, std::move(temporary_file),
                                                 make_file(id, /*is_temporary=*/false), partial,
                                                 context_.options.reserved_disk_bytes, mode);
  std::erase_if(writers_, [](const auto& entry) { return entry.second.expired(); });
  writers_.emplace_back(id, writer);
  return writer;
}

Task<Result<std::set<PartId>>> PartDirectory::list_file_ids() {
  std::set<PartId> ids;
  for (const auto& [id, writer] : writers_) {
    if (!writer.expired()) ids.insert(id);
  }
  return run_work(context_.runtime, WorkClass::kTransfer,
                  [&file_system = context_.file_system, path = path_, ids]() mutable {
                    for (const DirectoryEntry& entry : file_system.list_directory(path)) {
                      if (const auto name = parse_file_name(entry.name)) ids.insert(name->id);
                    }
                    file_system.sync_directory(path);
                    return ids;
                  });
}

std::shared_ptr<OwnedFile> PartDirectory::make_file(PartId id, bool is_temporary) {
  return std::make_shared<OwnedFile>(path_ + "/" + format_part_file_name(id, next_sequence_number_++, is_temporary),
                                     deletions_, false);
}

}  // namespace wintrail
