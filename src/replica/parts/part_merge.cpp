#include "replica/parts/part_merge.h"

namespace wintrail {
namespace {

// A smaller source would hold much of itself in the buffers of a bulk read, and may be in the page cache anyway.
constexpr uint64_t kMinBulkSourceBytes = uint64_t{8} << 20;

}  // namespace

Task<Result<MergedFile>> write_merged_file(ShardCore& core, PartId id, std::vector<VisiblePart> sources,
                                           std::optional<PartSummary> expected) {
  if (const Status status = core.masks.attach_current_masks(sources); !status) co_return status.get_error();
  uint64_t source_bytes = 0;
  MergeOptions options;
  if (expected) options.format_version = std::min(expected->format_version, kMaxPartFormatVersion);
  for (const VisiblePart& source : sources) {
    source_bytes += source.part.summary.byte_count;
    options.omitted_rows.push_back(source.mask);
  }
  // Inserts have priority over a merge on a disk that is nearly full, but not over the rewrite that a deletion needs.
  const uint64_t required_bytes =
      (sources.size() == 1 ? 1 : 2) * source_bytes + core.context.options.reserved_disk_bytes;
  const auto writer = core.directory.make_writer(id);
  const auto is_cancelled = std::make_shared<std::atomic<bool>>(false);
  const absl::Cleanup cancel_merge = [&] { *is_cancelled = true; };
  const auto summary = co_await run_work(
      core.context.runtime,
      is_small_merge(sources.size(), source_bytes) ? WorkClass::kSmallMerge : WorkClass::kLargeMerge,
      [&file_system = core.context.file_system, sources, expected, options, writer, is_cancelled, path = core.path,
       required_bytes] {
        if (file_system.get_free_bytes(path) < required_bytes) {
          throw_failure(ErrorCode::kDiskFull, "a merge in {} needs {} free bytes", path, required_bytes);
        }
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
  if (summary.get_error().code != ErrorCode::kDiskFull && summary.get_error().code != ErrorCode::kConflict) {
    for (const VisiblePart& source : sources) co_await core.verifier.verify_held_part(source.part.id);
  }
  co_return summary.get_error();
}

}  // namespace wintrail
