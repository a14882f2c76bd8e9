#include "replica/removal/mask_cache.h"

#include "common/encoding.h"
#include "replica/shard_core.h"
#include "shard_state/deletion_fold.h"

namespace wintrail {
namespace {

// Half of a read's default timeout.
constexpr Duration kMaxBriefLoadTime = 500ms;
constexpr char kMaskFormatVersion = 2;
// Keeps is_mask_file from reading a large part into memory.
constexpr uint64_t kMaxInspectedBytes = uint64_t{32} << 20;
constexpr Duration kRetryDelay = 500ms;
// The replica answers no read meanwhile, so a lost request for a small file must not take long.
constexpr Duration kMinFetchTimeout = 5s;
constexpr uint64_t kMinFetchBytesPerSecond = 1'000'000;
// While merges are paused a mask may stay for long, so its file is read again like those of the parts.
constexpr Duration kScrubInterval = 10s;

MaskFile decode_mask_file(const LoggedPart& file, const SharedBytes& bytes) {
  if (bytes.empty() || compute_checksum(bytes.get_view()) != file.summary.checksum) {
    throw_failure(ErrorCode::kCorrupt, "the file does not have the logged checksum {:016x}", file.summary.checksum);
  }
  if (bytes.data()[0] != kMaskFormatVersion) {
    throw_failure(ErrorCode::kUnsupported, "the file has format version {}", int{bytes.data()[0]});
  }
  return decode_value<MaskFile>(bytes.make_slice(bytes.get_view().substr(1)));
}

}  // namespace

std::string encode_mask_file(const MaskFile& masks) { return kMaskFormatVersion + encode_value(masks); }

bool is_mask_file(FileSystem& file_system, const std::string& path) {
  if (file_system.open_file(path)->get_size() > kMaxInspectedBytes) return false;
  const std::string bytes = read_whole_file(file_system, path);
  if (!bytes.starts_with(kMaskFormatVersion)) return false;
  const auto masks = capture_failure([&] { return decode_value<MaskFile>(std::string_view(bytes).substr(1)); });
  return masks && encode_mask_file(*masks) == bytes;
}

MaskCache::MaskCache(ShardCore& core) : core_(core) { tasks_.spawn_task(load_needed_files()); }

Status MaskCache::attach_masks(std::span<VisiblePart> parts) const {
  for (VisiblePart& visible : parts) {
    if (!visible.part.mask) continue;
    const auto file = files_.find(visible.part.mask->file_id);
    if (file == files_.end() || !file->second->masks.contains(visible.part.id)) {
      return make_error(ErrorCode::kReplicaBehind, "node {} lacks the mask of part {} of shard {}", core_.context.node,
                        format_part_name(visible.part), core_.shard);
    }
    visible.mask = {file->second, &file->second->masks.at(visible.part.id)};
  }
  return Ok{};
}

Status MaskCache::attach_current_masks(std::span<VisiblePart> parts) const {
  if (parts.empty()) return Ok{};
  uint64_t row_count =
      count_deleted_rows(core_.log.get_state(), {parts.front().part.blocks.first, parts.back().part.blocks.last});
  if (row_count == 0) return Ok{};
  for (const VisiblePart& visible : parts) row_count -= visible.part.get_deleted_row_count();
  if (row_count == 0) return attach_masks(parts);
  return make_error(ErrorCode::kReplicaBehind, "the parts of shard {} on node {} predate the deletion of {} lines",
                    core_.shard, core_.context.node, row_count);
}

bool MaskCache::has_target_masks() const {
  return std::ranges::all_of(list_mask_files(core_.log.get_state().parts),
                             [this](const auto& file) { return files_.contains(file.first); });
}

bool MaskCache::is_loading_briefly() const {
  const auto is_overdue = [this](const auto& file) {
    const auto load = load_start_times_.find(file.first);
    return !files_.contains(file.first) && load != load_start_times_.end() &&
           core_.context.get_time() >= load->second + kMaxBriefLoadTime;
  };
  return problem_.empty() && !has_target_masks() &&
         std::ranges::none_of(list_mask_files(core_.log.get_state().parts), is_overdue);
}

Task<Error> MaskCache::explain_missing_mask(LoggedPart part, Error error) {
  const auto bytes = co_await serve_read(part.mask->file_id);
  co_return !bytes && bytes.get_error().code == ErrorCode::kDiskFailure ? bytes.get_error() : error;
}

Task<Result<SharedBytes>> MaskCache::serve_read(PartId id) {
  if (const auto file = files_.find(id); file != files_.end()) co_return file->second->bytes;
  co_return co_await read_local_file(id);
}

// The sources of a merge serve reads until its result arrives, and an abandoned part is read once more.
std::map<PartId, LoggedPart> MaskCache::list_needed_files() const {
  auto files = list_mask_files(core_.log.get_state().parts);
  files.merge(list_mask_files(core_.parts.list_superseded_parts()));
  files.merge(list_mask_files(core_.log.get_branches().list_branch_parts()));
  return files;
}

Task<> MaskCache::load_needed_files() {
  Signal& masks_changed = core_.parts.get_mask_signal();
  co_await masks_changed.wait_for_notification(kNoDeadline);
  for (TimePoint scrub_time = core_.context.get_time();;) {
    const bool is_scrub_due = core_.context.get_time() >= scrub_time;
    if (is_scrub_due) scrub_time = core_.context.get_time() + kScrubInterval;
    const auto needed_files = list_needed_files();
    std::erase_if(files_, [&](const auto& file) { return !needed_files.contains(file.first); });
    if (has_target_masks()) problem_.clear();
    for (const auto& [id, file] : needed_files) {
      if ((is_scrub_due || !files_.contains(id)) && load_start_times_.try_emplace(id, core_.context.get_time()).second)
        tasks_.spawn_task(run_load(file));
    }
    co_await masks_changed.wait_for_notification(needed_files.empty() ? kNoDeadline
                                                                      : core_.context.get_time() + kRetryDelay);
  }
}

// Loads run side by side. The mask of a superseded part may exist nowhere, and its fetch from a dead node must not
// delay reads.
Task<> MaskCache::run_load(LoggedPart file) {
  const Status status = co_await load_file(file);
  load_start_times_.erase(file.id);
  if (has_target_masks()) {
    problem_.clear();
  } else if (!status && !files_.contains(file.id) && list_mask_files(core_.log.get_state().parts).contains(file.id)) {
    problem_ = fmt::format("cannot obtain mask file {:016x}: {}", file.id, status.get_error().message);
  }
  if (!list_needed_files().contains(file.id)) files_.erase(file.id);
}

Task<Status> MaskCache::load_file(LoggedPart file) {
  NodeContext& context = core_.context;
  const bool is_held = core_.parts.find_file(file.id) != nullptr;
  Status status = co_await add_file(file, co_await read_local_file(file.id));
  if (status || status.get_error().code == ErrorCode::kOverloaded) co_return status;
  if (is_held && status.get_error().code != ErrorCode::kDiskFailure) {
    ++context.statistics.corrupt_part_count;
    core_.parts.discard_unlogged_part(file.id);
  }
  const CallOptions options{
      .timeout = kMinFetchTimeout + std::chrono::seconds(file.summary.byte_count / kMinFetchBytesPerSecond),
      .is_bulk = file.summary.byte_count > context.options.fetch_chunk_bytes};
  for (const NodeId node : core_.order_by_responsiveness(core_.list_other_holders())) {
    if (status) break;
    status = co_await add_file(
        file, co_await call_node(context.network, node, ReadMaskFileRequest{core_.shard, file.id}, options));
  }
  co_return status;
}

Task<Result<SharedBytes>> MaskCache::read_local_file(PartId id) {
  const std::shared_ptr<OwnedFile> file = core_.parts.find_file(id);
  if (!file) co_return make_error(ErrorCode::kNotFound, "node {} does not hold it", core_.context.node);
  co_return co_await run_work(core_.context.runtime, select_work_class(id),
                              [&file_system = core_.context.file_system, file] {
                                return SharedBytes(read_whole_file(file_system, file->path));
                              });
}

// A loaded mask counts as a copy, so the file must be durable here first.
Task<Status> MaskCache::add_file(LoggedPart file, Result<SharedBytes> bytes) {
  if (!bytes) co_return bytes.get_error();
  const auto writer = core_.parts.find_file(file.id) ? nullptr : core_.directory.make_writer(file.id);
  const auto loaded =
      co_await run_work(core_.context.runtime, select_work_class(file.id), [file, bytes = *bytes, writer] {
        auto decoded = std::make_shared<const LoadedFile>(bytes, decode_mask_file(file, bytes));
        if (writer) {
          writer->append_bytes(bytes.get_view());
          writer->commit_file(file.summary);
        }
        return decoded;
      });
  if (!loaded) co_return loaded.get_error();
  if (writer)
    core_.parts.add_unlogged_part(file.id, {writer->get_final_file(), bytes->size()}, core_.log.get_position());
  files_[file.id] = *loaded;
  core_.changed.notify_all();
  co_return Ok{};
}

}  // namespace wintrail
