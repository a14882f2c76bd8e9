// Decodes the input as each request and reply that nodes exchange, and as each other value in the same encoding. What
// decodes must encode to a fixed point.
#include "backup/restore.h"
#include "cli/batch_claims.h"
#include "coordination/log_store.h"
#include "coordination/settings_negotiator.h"
#include "deletion/messages.h"
#include "ingest/gateway_health.h"
#include "ingest/ingest_quotas.h"
#include "query/node_query.h"
#include "recovery/abandoned_block.h"
#include "recovery/block_comparison.h"
#include "recovery/branch_recovery.h"
#include "recovery/deletion_replay.h"
#include "recovery/lost_part_replacer.h"
#include "recovery/quarantine_run.h"
#include "recovery/row_search.h"
#include "replica/insert/insert_messages.h"
#include "replica/parts/part_messages.h"
#include "replica/read/shared_probe.h"
#include "replica/removal/deletion_verifier.h"
#include "replica/removal/mask_cache.h"
#include "replica/routing/routing_messages.h"
#include "replica/shard_image.h"
#include "replica/tier/location_probe.h"
#include "replica/usage/usage_messages.h"
#include "rpc/paged_reply.h"
#include "rules/rule_messages.h"
#include "server/admin_precondition.h"
#include "server/contact_survey.h"
#include "server/node_status.h"
#include "server/tail_records.h"

namespace wintrail {
namespace {

template <class Message>
void check_message(const SharedBytes& bytes) {
  const auto message = capture_failure([&] { return decode_value<Message>(bytes); });
  if (!message) return;
  const std::string encoded = encode_value(*message);
  WINTRAIL_CHECK(encode_value(decode_value<Message>(encoded)) == encoded, "a message changed in a round trip");
}

template <class... Messages>
void check_messages(const SharedBytes& bytes) {
  (check_message<Messages>(bytes), ...);
}

template <class... Requests>
void check_requests(const SharedBytes& bytes) {
  check_messages<Requests..., typename Requests::Reply...>(bytes);
}

}  // namespace
}  // namespace wintrail

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace wintrail;
  const SharedBytes bytes(std::string(reinterpret_cast<const char*>(data), size));
  check_requests<RuleCatalogRequest, RuleStateRequest, RuleListRequest, SyncLogRequest, ConfirmRequest,
                 StagePartRequest, FetchPartRequest, ReadKeysRequest, ReadCheckpointRequest, ReadReplyPageRequest,
                 FenceLogRequest, ReplicaStatusRequest, InsertPiecesRequest, AwaitOutcomesRequest, ReadRowsRequest,
                 ReadCallAgeRequest, InsertShardRequest, GatewayHealthRequest, ClusterMapRequest, ShardQueryRequest,
                 ShardProgressRequest, ShardTailRequest, SnapshotLeaseRequest, NodeStatusRequest, ListContactsRequest,
                 ReadMaskFileRequest, VerifyDeletionRequest, ListDeletionsRequest, FindKeysRequest,
                 ReadKeyFilterRequest, ChangeRoutingRequest, ServiceTrafficRequest, DeleteBoundedLinesRequest,
                 ReadDeletionBoundRequest, AcquireQuotaRequest, ShardUsageRequest, VerifyObjectRequest,
                 ListUnusedObjectsRequest, ListObjectsRequest, FenceRecoveryRequest, ProbeLocationRequest,
                 AppendBlockRequest, CheckLostPartRequest, CompareBlockRequest, NodeSettingsRequest, ReducePartRequest,
                 ReplayDeletionRequest, SearchRowsRequest, SyncLogsRequest, NodeQueryRequest>(bytes);
  check_messages<AdminPrecondition, BackupLease, BatchClaim, DeletionScope, MaskFile, QuarantineRun,
                 RestoreSpecification, StoreEvidence, TailRecord>(bytes);
  return 0;
}
