#include "coordination/cluster_store.h"

namespace wintrail {
namespace {

Error make_foreign_store_error() { return {ErrorCode::kNoQuorum, "the coordination store holds another cluster"}; }

}  // namespace

Task<Result<TransactionResult>> ClusterStore::execute_transaction(Transaction transaction, Duration timeout) {
  if (directory_.is_store_foreign()) co_return make_foreign_store_error();
  const bool needs_check = !transaction.reads.empty() && !directory_.is_store_confirmed();
  if (needs_check) transaction.reads.push_back({ClusterDirectory::kVersionKey});
  Result<TransactionResult> result = co_await store_.execute_transaction(std::move(transaction), timeout);
  if (!needs_check || !result || result->reads.empty()) co_return result;
  const std::vector<KeyValue> versions = std::move(result->reads.back());
  result->reads.pop_back();
  if (versions.empty() || directory_.is_own_version(versions[0].value)) co_return result;
  // The map's checksum tells another cluster from a damaged value.
  const Status status = co_await directory_.refresh_map();
  if (directory_.is_store_foreign()) co_return make_foreign_store_error();
  if (!status) co_return status.get_error();
  co_return result;
}

}  // namespace wintrail
