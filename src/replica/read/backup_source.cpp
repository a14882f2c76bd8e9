#include "replica/read/backup_source.h"

#include "common/encoding.h"
#include "replica/replica_registry.h"
#include "shard_state/deletion_fold.h"
#include "shard_state/tier_fold.h"

namespace wintrail {
namespace {

constexpr Duration kLeaseTimeout = 1min;
constexpr size_t kMaxLeaseCount = 256;
// How long a replica may take to obtain the files that it lacks, before the backup asks another.
constexpr Duration kMissingFileTimeout = 3s;
constexpr Duration kBudgetTimeout = 5s;

ShardImage make_image(const ShardLog& log) {
  ShardState state = log.get_state();
  state.tier = {};
  for (std::vector<LoggedPart>* const parts : {&state.parts, &state.lost_parts}) {
    for (LoggedPart& part : *parts) {
      if (part.is_remote()) part = describe_source_part(part);
    }
  }
  ShardImage image{.epoch = log.get_epoch(), .position = state.head.position, .state = encode_value(state)};
  image.block_ages = log.get_block_ages();
  for (const LoggedPart& part : state.parts) {
    image.row_count += part.get_visible_line_count();
    image.files.push_back({part.id, part.summary.byte_count, part.summary.checksum});
  }
  for (const auto& [id, file] : list_mask_files(state.parts)) {
    image.files.push_back({id, file.summary.byte_count, file.summary.checksum});
  }
  return image;
}

}  // namespace

BackupSource::BackupSource(NodeContext& context, const ReplicaRegistry& registry)
    : context_(context), registry_(registry) {
  tasks_.spawn_task(release_idle_leases());
}

Task<Result<BackupLease>> BackupSource::create_lease(ShardId shard, uint64_t max_byte_count) {
  const auto replica = registry_.find_replica(shard);
  if (!replica) co_return replica.get_error();
  ShardCore& core = (*replica)->get_core();
  const uint64_t generation = core.log.get_generation();
  // Only the proof of freshness is used: a snapshot may show the sources of a merge instead of the state's own files.
  if (const auto fresh = co_await (*replica)->get_snapshots().acquire_snapshot({.is_probe = true}); !fresh) {
    co_return fresh.get_error();
  }
  co_await core.changed.wait_until(context_.get_time() + kMissingFileTimeout, [&] {
    return core.parts.get_missing_parts().empty() && core.masks.has_target_masks();
  });
  if (generation != core.log.get_generation()) {
    co_return make_error(ErrorCode::kReplicaBehind, "the log of shard {} was replaced during the request", shard);
  }
  if (leases_.size() >= kMaxLeaseCount) {
    co_return make_error(ErrorCode::kOverloaded, "node {} already has {} backup leases", context_.node, kMaxLeaseCount);
  }
  BackupLease reply{context_.runtime.draw_random(), make_image(core.log)};
  Lease lease{.shard = shard, .expiry_time = context_.get_time() + kLeaseTimeout};
  for (const LoggedPart& part : core.log.get_state().parts) {
    if (part.is_remote()) lease.files[describe_source_part(part).id].stub = part;
  }
  for (const ShardFile& file : reply.image.files) {
    PinnedFile& pinned = lease.files[file.id];
    pinned.file = core.parts.find_file(pinned.stub ? pinned.stub->id : file.id);
    pinned.byte_count = file.byte_count;
    if (pinned.stub) reply.remote_ids.insert(file.id);
    if (!pinned.file) {
      co_return make_error(ErrorCode::kReplicaBehind, "node {} lacks file {:016x} of shard {}", context_.node, file.id,
                           shard);
    }
  }
  if (const SharedBytes bytes(encode_value(reply)); bytes.size() > max_byte_count) {
    lease.files[kLeaseFileId] = {.byte_count = bytes.size(), .contents = bytes};
    reply = {.id = reply.id, .encoded_byte_count = bytes.size()};
  }
  leases_[reply.id] = std::move(lease);
  co_return reply;
}

Task<Result<std::string>> BackupSource::read_file(uint64_t lease_id, PartId file_id, uint64_t offset,
                                                  uint64_t max_byte_count) {
  const auto lease = leases_.find(lease_id);
  if (lease == leases_.end() || !lease->second.files.contains(file_id)) {
    co_return make_error(ErrorCode::kNotFound, "backup lease {} has expired, or has no file {}", lease_id, file_id);
  }
  lease->second.expiry_time = context_.get_time() + kLeaseTimeout;
  const PinnedFile pinned = lease->second.files.at(file_id);
  if (max_byte_count == 0) co_return std::string();
  if (offset >= pinned.byte_count) {
    co_return make_error(ErrorCode::kBadRequest, "offset must be below {}", pinned.byte_count);
  }
  const uint64_t byte_count = std::min({pinned.byte_count - offset, max_byte_count, context_.get_max_chunk_bytes()});
  const TimePoint deadline = context_.get_time() + kBudgetTimeout;
  if (!co_await context_.send_budget.acquire_bytes(TransferPurpose::kBackup, byte_count, deadline)) {
    co_return make_error(ErrorCode::kOverloaded, "the send budget of node {} is exhausted", context_.node);
  }
  if (!pinned.file) co_return std::string(pinned.contents.get_view().substr(offset, byte_count));
  auto bytes = co_await run_part_reads(
      context_.runtime, WorkClass::kTransfer, [&file_system = context_.file_system, pinned, offset, byte_count] {
        std::string buffer(byte_count, '\0');
        const std::unique_ptr<ReadableFile> file = pinned.stub
                                                       ? VisiblePart{*pinned.stub, pinned.file}.make_input(file_system)
                                                       : file_system.open_file(pinned.file->path);
        file->read_bytes(offset, buffer);
        return buffer;
      });
  if (bytes) {
    context_.statistics.sent_bytes[static_cast<size_t>(TransferPurpose::kBackup)] += byte_count;
  } else if (bytes.get_error().code != ErrorCode::kObjectUnavailable) {
    release_lease(lease_id, file_id);
  }
  co_return bytes;
}

void BackupSource::release_lease(uint64_t lease_id, std::optional<PartId> suspect_file) {
  const auto lease = leases_.extract(lease_id);
  if (lease.empty() || !suspect_file) return;
  if (const auto replica = registry_.find_replica(lease.mapped().shard)) {
    const auto pinned = lease.mapped().files.find(*suspect_file);
    const bool is_stub = pinned != lease.mapped().files.end() && pinned->second.stub;
    (*replica)->get_core().report_suspect_part(is_stub ? pinned->second.stub->id : *suspect_file);
  }
}

Task<> BackupSource::release_idle_leases() {
  while (true) {
    co_await context_.tick.wait_for_notification(kNoDeadline);
    // The node cannot take a shard again until the files of its replaced replica are released.
    std::erase_if(leases_, [this](const auto& entry) {
      return entry.second.expiry_time <= context_.get_time() || !registry_.find_replica(entry.second.shard);
    });
  }
}

}  // namespace wintrail
