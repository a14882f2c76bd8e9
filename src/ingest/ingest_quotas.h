// Limits each tenant to its ClusterMap::ingest_rates across all gateways. For the event loop thread.
//
// One node owns a tenant's QuotaBucket, and gateways lease bytes from it. Nothing is stored: when the owner fails, the
// next node starts a new bucket, with any long debt that the owner has passed on. See journal/ingest-quotas.md.
#pragma once

#include <map>

#include "flow_control/node_environment.h"
#include "ingest/quota_bucket.h"

namespace wintrail {

struct AcquireQuotaRequest {
  static constexpr MessageType kType = MessageType::kAcquireQuota;
  using Reply = QuotaGrant;

  std::string tenant;
  // The owner's map may not have it yet.
  uint64_t bytes_per_second = 0;
  uint64_t byte_count = 0;
  uint64_t max_leased_byte_count = 0;
  // Of the sender's own bucket.
  QuotaDebt debt;
};

class IngestQuotas {
 public:
  // A batch's size before its decompression, and its content hash.
  using BatchIdentity = std::pair<uint64_t, BatchKey>;
  struct Account;

  // Unless the batch is acknowledged, its retry passes without another charge. It may be partly stored, and a refusal
  // could outlast its key.
  class Charge {
   public:
    Charge() = default;
    Charge(std::shared_ptr<Account> account, BatchIdentity batch) : account_(std::move(account)), batch_(batch) {}
    Charge(Charge&&) = default;
    Charge& operator=(Charge&&) = default;
    ~Charge();

    void record_acknowledgement() { account_.reset(); }

   private:
    std::shared_ptr<Account> account_;
    BatchIdentity batch_;
  };

  explicit IngestQuotas(NodeEnvironment environment);

  // Returns null for a tenant without a quota.
  std::shared_ptr<Account> find_account(std::string_view tenant);
  // Refuses a request before it is decoded, if charge_batch would certainly refuse it. It then calls `needs_decoding`,
  // which can leave the refusal to charge_batch.
  Status check_upload(Account& account, uint64_t upload_bytes, const std::function<bool()>& needs_decoding = {});
  // Yields kQuotaExceeded, or succeeds.
  Task<Result<Charge>> charge_batch(std::shared_ptr<Account> account, BatchIdentity batch, uint64_t byte_count);
  // By tenant, since the node's start or the quota's creation.
  std::map<std::string, uint64_t> list_refusal_counts() const;

 private:
  Error record_refusal(Account& account);
  Task<QuotaGrant> request_grant(AcquireQuotaRequest request);
  Task<Result<QuotaGrant>> serve_request(AcquireQuotaRequest request);
  QuotaGrant grant_bytes(const AcquireQuotaRequest& request);
  void share_debts();
  Task<> send_debt(NodeId node, AcquireQuotaRequest request);
  Task<> maintain_state();

  NodeEnvironment environment_;
  std::map<std::string, std::shared_ptr<Account>, std::less<>> accounts_;
  // Of the tenants that this node owns, or has owned.
  std::map<std::string, QuotaBucket> buckets_;
  TaskScope tasks_;
};

// The nodes that may own the bucket of `tenant`, in the order in which every gateway tries them.
std::vector<NodeId> rank_quota_owners(const ClusterMap& map, std::string_view tenant);

}  // namespace wintrail
