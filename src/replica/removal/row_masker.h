// The first phase of a deletion on one shard: finds its rows, and hides them by logging masks.
#pragma once

#include "replica/quorum.h"
#include "replica/read/snapshot_source.h"
#include "replica/removal/row_selector.h"

namespace wintrail {

// Serves one request.
class RowMasker {
 public:
  // `select_rows` skips the blocks after `last_selected_block`. If one is a recovered block, calls fail with kConflict.
  RowMasker(ShardCore& core, Quorum& quorum, SnapshotSource& snapshots, DeletionRequest request,
            RowSelector select_rows, std::optional<BlockNumber> last_selected_block = std::nullopt)
      : core_(core),
        quorum_(quorum),
        snapshots_(snapshots),
        request_(std::move(request)),
        select_rows_(std::move(select_rows)),
        last_selected_block_(last_selected_block) {}

  // Covers every insert that was acknowledged before the call. Yields the number of rows that the request has masked in
  // the shard, once no fresh read can return them. After a failure some may be masked, and the call may be repeated.
  Task<Result<uint64_t>> mask_rows();
  // Succeeds once two replicas have fsynced the masks of `blocks`. The deletion does not count as acknowledged.
  Task<Status> mask_without_confirmation(BlockRange blocks);
  // For rows that have passed `duration`, which is one of `retention`, instead of a request. Fails with kConflict once
  // that no longer applies.
  // The selector must add the slots of those rows' tenants to `tenant_slots` before it yields them.
  Task<Status> mask_expired_rows(BlockRange blocks, RetentionSetting retention, Duration duration,
                                 const std::set<uint32_t>& tenant_slots);

 private:
  // The new masks of consecutive parts, for one entry.
  struct MaskBatch {
    MaskFile masks;
    std::vector<MaskChange> changes;
    BlockNumber next_block;
    // The last part has further rows to mask, so it is scanned again after its rewrite.
    bool is_truncated = false;
  };

  Task<Status> prepare_scan();
  Task<Status> mask_blocks(BlockRange blocks);
  Task<Status> wait_for_rewrites();
  Task<Result<MaskBatch>> scan_parts(BlockRange blocks);
  // Yields the block to continue at, which is that of the first part that was replaced or masked since the scan.
  Task<Result<BlockNumber>> commit_batch(MaskBatch batch);
  Task<Status> confirm_deletion();
  Task<Status> wait_until_appendable(TimePoint deadline);
  Status check_recovered_blocks() const;
  Status check_retention() const;

  ShardCore& core_;
  Quorum& quorum_;
  SnapshotSource& snapshots_;
  DeletionRequest request_;
  RowSelector select_rows_;
  std::optional<BlockNumber> last_selected_block_;
  std::optional<RetentionSetting> retention_;
  Duration expired_duration_{};
  const std::set<uint32_t>* expired_tenant_slots_ = nullptr;
  const uint64_t generation_ = core_.log.get_generation();
};

}  // namespace wintrail
