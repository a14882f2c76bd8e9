#include "ingest/ingest_quotas.h"

#include "common/checksum.h"
#include "common/units.h"
#include "coordination/placement.h"

namespace wintrail {
namespace {

constexpr CallOptions kAcquireOptions{.timeout = 1s};
// After this many failed calls, a gateway uses a bucket of its own rather than delay the request further.
constexpr int kMaxFailedCallCount = 2;
// The owner, and the nodes that take over from it.
constexpr size_t kDebtHolderCount = 3;
// All gateways together hold at most this fraction of a second's bytes.
constexpr uint64_t kLeaseDivisor = 4;
// A client must notice a raised quota, and some give up at once if the delay exceeds their retry limit.
constexpr auto kMaxRetryAfter = 30s;
// As long as a gateway keeps the key of a failed batch.
constexpr Duration kPaidBatchTime = 2h;
constexpr size_t kMaxPaidBatchCount = 50'000;

}  // namespace

// One tenant at one gateway.
struct IngestQuotas::Account {
  Runtime& runtime;
  std::string tenant;
  uint64_t bytes_per_second = 0;
  uint64_t leased_byte_count = 0;
  bool is_leasing = false;
  // The bucket is in debt until then. This also carries a debt over to the next owner.
  TimePoint refusal_end_time;
  uint64_t refusal_count = 0;
  // The batches that were charged but not acknowledged, with the time of their failure.
  std::multimap<BatchIdentity, TimePoint> paid_batches;
};

IngestQuotas::Charge::~Charge() {
  if (account_ && account_->paid_batches.size() < kMaxPaidBatchCount)
    account_->paid_batches.emplace(batch_, account_->runtime.get_time());
}

std::vector<NodeId> rank_quota_owners(const ClusterMap& map, std::string_view tenant) {
  std::vector<NodeId> nodes = list_storage_nodes(map);
  std::ranges::sort(nodes, {}, [tenant_hash = compute_checksum(tenant)](NodeId node) {
    const std::array<uint64_t, 2> words{tenant_hash, node.value};
    return compute_checksum({reinterpret_cast<const char*>(words.data()), sizeof words});
  });
  return nodes;
}

IngestQuotas::IngestQuotas(NodeEnvironment environment) : environment_(environment) {
  serve_requests<AcquireQuotaRequest>(environment.network, [this](NodeId /*sender*/, AcquireQuotaRequest request) {
    return serve_request(std::move(request));
  });
  tasks_.spawn_task(maintain_state());
}

std::shared_ptr<IngestQuotas::Account> IngestQuotas::find_account(std::string_view tenant) {
  const auto& rates = environment_.directory.get_map()->ingest_rates;
  const auto rate = rates.find(tenant);
  if (rate == rates.end()) return nullptr;
  std::shared_ptr<Account>& account = accounts_[rate->first];
  if (!account) account = std::make_shared<Account>(Account{environment_.runtime, rate->first});
  if (std::exchange(account->bytes_per_second, rate->second) != rate->second) {
    account->leased_byte_count = 0;
    account->refusal_end_time = {};
  }
  return account;
}

Status IngestQuotas::check_upload(Account& account, uint64_t upload_bytes,
                                  const std::function<bool()>& needs_decoding) {
  if (environment_.runtime.get_time() >= account.refusal_end_time) return Ok{};
  const auto paid = account.paid_batches.lower_bound({upload_bytes, BatchKey()});
  if (paid != account.paid_batches.end() && paid->first.first == upload_bytes) return Ok{};
  if (needs_decoding && needs_decoding()) return Ok{};
  return record_refusal(account);
}

Task<Result<IngestQuotas::Charge>> IngestQuotas::charge_batch(std::shared_ptr<Account> account, BatchIdentity batch,
                                                              uint64_t byte_count) {
  if (account->paid_batches.extract(batch)) co_return Charge(account, batch);
  if (environment_.runtime.get_time() < account->refusal_end_time) co_return record_refusal(*account);
  if (byte_count <= account->leased_byte_count) {
    account->leased_byte_count -= byte_count;
    co_return Charge(account, batch);
  }
  AcquireQuotaRequest request{account->tenant, account->bytes_per_second, byte_count};
  const bool renews_lease = !std::exchange(account->is_leasing, true);
  const absl::Cleanup end_renewal = [&] { account->is_leasing &= !renews_lease; };
  if (renews_lease) {
    const uint64_t lease_bytes =
        request.bytes_per_second / kLeaseDivisor / environment_.directory.get_map()->nodes.size();
    request.max_leased_byte_count = lease_bytes - std::min(lease_bytes, account->leased_byte_count);
  }
  const QuotaGrant grant = co_await request_grant(request);
  const bool is_same_rate = account->bytes_per_second == request.bytes_per_second;
  if (is_same_rate) account->leased_byte_count += grant.leased_byte_count;
  if (grant.wait_time == 0s) co_return Charge(account, batch);
  if (is_same_rate) account->refusal_end_time = environment_.runtime.get_time() + grant.wait_time;
  co_return record_refusal(*account);
}

std::map<std::string, uint64_t> IngestQuotas::list_refusal_counts() const {
  std::map<std::string, uint64_t> counts;
  for (const auto& [tenant, account] : accounts_) counts.emplace(tenant, account->refusal_count);
  return counts;
}

Error IngestQuotas::record_refusal(Account& account) {
  ++account.refusal_count;
  Error error = make_error(ErrorCode::kQuotaExceeded, "the tenant has exceeded its ingest quota of {}/s",
                           format_byte_count(account.bytes_per_second));
  const auto wait_time =
      std::chrono::ceil<std::chrono::seconds>(account.refusal_end_time - environment_.runtime.get_time());
  error.retry_after_seconds = std::clamp(wait_time, 1s, kMaxRetryAfter).count();
  return error;
}

Task<QuotaGrant> IngestQuotas::request_grant(AcquireQuotaRequest request) {
  int failed_call_count = 0;
  for (const NodeId node : rank_quota_owners(*environment_.directory.get_map(), request.tenant)) {
    if (node == environment_.node || failed_call_count == kMaxFailedCallCount) break;
    if (!environment_.network.is_responsive(node)) continue;
    const auto grant = co_await call_node(environment_.network, node, request, kAcquireOptions);
    if (grant) co_return *grant;
    ++failed_call_count;
  }
  co_return grant_bytes(request);
}

Task<Result<QuotaGrant>> IngestQuotas::serve_request(AcquireQuotaRequest request) {
  if (request.bytes_per_second == 0) co_return make_error(ErrorCode::kBadRequest, "bytes_per_second must be positive");
  if (request.debt.id == 0) co_return grant_bytes(request);
  buckets_[request.tenant].merge_debt(request.bytes_per_second, request.debt, environment_.runtime.get_time());
  co_return QuotaGrant{};
}

// Each holder of a debt repeats it to the first owners, so it also outlasts a rolling restart.
void IngestQuotas::share_debts() {
  const std::shared_ptr<const ClusterMap> map = environment_.directory.get_map();
  for (auto& [tenant, bucket] : buckets_) {
    const uint64_t rate = map->ingest_rates.at(tenant);
    const QuotaDebt debt =
        bucket.read_debt(rate, environment_.runtime.draw_random() | 1, environment_.runtime.get_time());
    if (debt.id == 0) continue;
    const std::vector<NodeId> owners = rank_quota_owners(*map, tenant);
    for (const NodeId node : std::span(owners).first(std::min(owners.size(), kDebtHolderCount))) {
      if (node != environment_.node) tasks_.spawn_task(send_debt(node, {tenant, rate, 0, 0, debt}));
    }
  }
}

Task<> IngestQuotas::send_debt(NodeId node, AcquireQuotaRequest request) {
  // A paused node would read the report only after the debt has been paid, so it must first answer an empty request.
  const AcquireQuotaRequest empty_request{request.tenant, request.bytes_per_second};
  if (co_await call_node(environment_.network, node, empty_request, kAcquireOptions))
    (void)co_await call_node(environment_.network, node, request, kAcquireOptions);
}

QuotaGrant IngestQuotas::grant_bytes(const AcquireQuotaRequest& request) {
  return buckets_[request.tenant].acquire_bytes(request.bytes_per_second, request.byte_count,
                                                request.max_leased_byte_count, environment_.runtime.get_time());
}

Task<> IngestQuotas::maintain_state() {
  while (true) {
    co_await environment_.directory.wait_for_tick();
    const auto& rates = environment_.directory.get_map()->ingest_rates;
    const auto has_no_quota = [&rates](const auto& entry) { return !rates.contains(entry.first); };
    std::erase_if(accounts_, has_no_quota);
    std::erase_if(buckets_, has_no_quota);
    share_debts();
    const TimePoint min_time = environment_.runtime.get_time() - kPaidBatchTime;
    for (const auto& [tenant, account] : accounts_)
      std::erase_if(account->paid_batches, [min_time](const auto& batch) { return batch.second < min_time; });
  }
}

}  // namespace wintrail
