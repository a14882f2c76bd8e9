#include "replica/parts/part_verifier.h"

#include <spdlog/spdlog.h>

namespace wintrail {
namespace {

constexpr uint64_t kVerifiedChunkBytes = uint64_t{4} << 20;

}  // namespace

void PartVerifier::report_suspect_part(PartId id) {
  if (suspects_.insert(id).second) tasks_.spawn_task(verify_suspect_part(id));
}

void PartVerifier::report_suspect_file(const LoggedPart& part) {
  if (parts_.find_logged_part(part.id)) return report_suspect_part(part.id);
  auto file = parts_.find_file(part.id);
  if (file && suspects_.insert(part.id).second) tasks_.spawn_task(verify_unlogged_part({part, std::move(file)}));
}

Task<> PartVerifier::verify_held_part(PartId id, ReadPacer pacer) {
  const auto part = parts_.find_logged_part(id);
  if (!part) co_return;
  const Status status = co_await verify_file(*part, std::move(pacer));
  if (status) co_return;
  const ErrorCode code = status.get_error().code;
  // A shortage of descriptors or memory says nothing about the file.
  if (code != ErrorCode::kCorrupt && code != ErrorCode::kNotFound && code != ErrorCode::kDiskFailure) co_return;
  spdlog::error("part {} is damaged and will be fetched again: {}", format_part_name(part->part),
                status.get_error().message);
  ++context_.statistics.corrupt_part_count;
  parts_.quarantine_part(*part, /*may_be_intact=*/code == ErrorCode::kDiskFailure);
}

Task<Status> PartVerifier::recheck_unreadable_parts() {
  for (const HeldPart& held : parts_.list_unreadable_parts()) {
    const Status status = co_await verify_file({held.part, held.file});
    if (status) {
      parts_.release_from_quarantine(held);
    } else if (status.get_error().code == ErrorCode::kDiskFailure && parts_.may_recover_blocks(held.part.blocks)) {
      co_return status;
    }
  }
  co_return Ok{};
}

Task<Status> PartVerifier::verify_file(VisiblePart part, ReadPacer pacer) {
  const PartSummary& summary = part.part.summary;
  const auto checksum = std::make_shared<StreamingChecksum>();
  // A scrub checks the disk. A suspect part is read as the reader that failed has read it.
  const bool is_scrub = pacer != nullptr;
  for (uint64_t begin = 0; begin < summary.byte_count; begin += kVerifiedChunkBytes) {
    const uint64_t end = std::min(begin + kVerifiedChunkBytes, summary.byte_count);
    if (pacer) co_await pacer(end - begin);
    const Status status = co_await run_work(
        context_.runtime, WorkClass::kTransfer,
        [&file_system = context_.file_system, part, begin, end, checksum, is_scrub] {
          const auto file =
              is_scrub ? file_system.open_bulk_file(part.file->path) : file_system.open_file(part.file->path);
          if (file->get_size() != part.part.summary.byte_count) {
            throw_failure(ErrorCode::kCorrupt, "{} has {} bytes; expected {}", part.file->path, file->get_size(),
                          part.part.summary.byte_count);
          }
          read_file_range(*file, begin, end, [&](std::string_view bytes) { checksum->append(bytes); });
        });
    if (!status) co_return status;
  }
  if (checksum->get_value() == summary.checksum) co_return Ok{};
  co_return make_error(ErrorCode::kCorrupt, "{} has checksum {:016x}; expected {:016x}", part.file->path,
                       checksum->get_value(), summary.checksum);
}

Task<> PartVerifier::verify_suspect_part(PartId id) {
  co_await verify_held_part(id);
  suspects_.erase(id);
}

Task<> PartVerifier::verify_unlogged_part(VisiblePart part) {
  const Status status = co_await verify_file(part);
  if (!status && status.get_error().code == ErrorCode::kCorrupt) parts_.discard_merge_result(part.part.id);
  suspects_.erase(part.part.id);
}

}  // namespace wintrail
