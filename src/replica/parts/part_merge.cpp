#include "replica/parts/part_merge.h"

namespace wintrail {
namespace {

// A smaller source would hold much of itself in the buffers of a bulk read, and may be in the page cache anyway.
constexpr uint64_t kMinBulkSourceBytes = uint64_t{8} << 20;

}  // namespace

MergeSpaceReservation::MergeSpaceReservation(std::atomic<uint64_t>& total_bytes, const MergeSize& size,
                                             uint64_t free_bytes, uint64_t reserved_disk_bytes, std::string_view path)
    : total_bytes_(total_bytes), byte_count_(size.byte_count) {
  // Inserts have priority over a merge on a disk that is nearly full, but not over the rewrite that a deletion needs.
  const bool is_rewrite = size.source_count == 1;
  const uint64_t required_bytes = ((is_rewrite ? 1 : 2) * byte_count_) + reserved_disk_bytes;
  if (free_bytes < required_bytes)
    throw_failure(ErrorCode::kDiskFull, "a merge in {} needs {} free bytes", path, required_bytes);
  if (const uint64_t other_bytes = total_bytes_.fetch_add(byte_count_);
      !is_rewrite && free_bytes < required_bytes + other_bytes) {
    total_bytes_ -= byte_count_;
    throw_failure(ErrorCode::kOverloaded, "a merge in {} needs {} free bytes beside the {} of other merges", path,
                  required_bytes, other_bytes);
  }
}

Task<Result<MergedFile>> write_merged_file(ShardCore& core, PartId id, std::vector<VisiblePart> sources,
                                           std::optional<PartSummary> expected,
                                           std::shared_ptr<std::atomic<bool>> has_started, uint64_t space_factor) {
  if (const Status status = core.masks.attach_current_masks(sources); !status) co_return status.get_error();
  MergeSize size;
  MergeOptions options;
  if (!core.context.directory.get_map()->has_newest_format()) options.format_version = kRollupFormatVersion;
  if (expected) options.format_version = std::min(expected->format_version, kMaxPartFormatVersion);
  for (const VisiblePart& source : sources) {
    size.add_source(source.part.summary);
    options.omitted_rows.push_back(source.mask);
  }
  const auto writer = core.directory.make_writer(id);
  const auto is_cancelled = std::make_shared<std::atomic<bool>>(false);
  const absl::Cleanup cancel_merge = [&] { *is_cancelled = true; };
  const auto summary = co_await run_work(
      core.context.runtime, size.is_small() ? WorkClass::kSmallMerge : WorkClass::kLargeMerge,
      [&file_system = core.context.file_system, sources, expected, options, writer, is_cancelled, path = core.path,
       size, has_started, space_factor, merging_byte_count = core.context.merging_byte_count,
       reserved_bytes = core.context.options.reserved_disk_bytes] {
        if (has_started) *has_started = true;
        const uint64_t free_bytes = file_system.get_free_bytes(path);
        if (const uint64_t required_bytes = reserved_bytes + (space_factor * size.byte_count);
            space_factor > 0 && free_bytes < required_bytes) {
          throw_failure(ErrorCode::kOverloaded, "an additional merge in {} needs {} free bytes", path, required_bytes);
        }
        const MergeSpaceReservation reservation(*merging_byte_count, size, free_bytes, reserved_bytes, path);
        std::vector<std::unique_ptr<PartInput>> files;
        files.reserve(sources.size());
        for (const VisiblePart& source : sources) {
          const bool is_cached = source.part.summary.byte_count < kMinBulkSourceBytes;
          files.push_back(std::make_unique<PartInput>(source.part.summary.salt, [&, is_cached] {
            return is_cached ? file_system.open_file(source.file->path) : file_system.open_bulk_file(source.file->path);
          }));
        }
        const PartSummary merged = merge_parts(files, *writer, *is_cancelled, options);
        // A start adopts files by name and size, so other bytes must never get the logged part's name.
        if (expected && merged != *expected)
          throw_failure(ErrorCode::kConflict, "the merge gave other bytes than the logged ones");
        writer->commit_file(merged);
        return merged;
      });
  if (summary) co_return MergedFile{*summary, writer->get_final_file()};
  if (const ErrorCode code = summary.get_error().code;
      code != ErrorCode::kDiskFull && code != ErrorCode::kOverloaded && code != ErrorCode::kConflict) {
    for (const VisiblePart& source : sources) co_await core.verifier.verify_held_part(source.part.id);
  }
  co_return summary.get_error();
}

}  // namespace wintrail
