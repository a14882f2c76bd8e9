#include "recovery/recovered_usage.h"

#include <cmath>

#include "common/checksum.h"
#include "common/encoding.h"
#include "part/row_batch.h"
#include "part/service_alias.h"

namespace wintrail {

HashedTotals select_branch_totals(const AbandonedPart& abandoned, BlockNumber block, const ShardState& kept) {
  // The kept log has counted its lost blocks, and this may be one of them.
  const auto is_lost = [block](const LoggedPart& lost) { return lost.blocks.contains({block, block}); };
  if (abandoned.branch_total.line_count == 0 ||
      (abandoned.branch_point.is_lower_bound && std::ranges::any_of(kept.lost_parts, is_lost))) {
    return {};
  }
  if (const auto found = abandoned.block_totals.find(block); found != abandoned.block_totals.end())
    return decode_value<HashedTotals>(found->second);
  const HashedTotals kept_totals = hash_tenants(sum_received(kept));
  return kept_totals.empty() ? HashedTotals{{0, abandoned.branch_total}} : kept_totals;
}

ReceivedByTenant count_recovered_rows(const SharedBytes& rows, const HashedTotals& branch_totals) {
  ReceivedByTenant received;
  ReceivedTotals sum;
  for (const auto& [hash, totals] : branch_totals) sum += totals;
  if (sum.line_count == 0) return received;
  visit_batch_rows(rows, [&](const Row& row) {
    if (!is_alias_key(row.service)) ++select_totals(received, get_key_tenant(row.service), SIZE_MAX).line_count;
  });
  for (auto& [tenant, totals] : received) {
    const auto found = branch_totals.find(compute_checksum(tenant));
    const ReceivedTotals& known = found != branch_totals.end() && found->second.line_count > 0 ? found->second : sum;
    const double bytes_per_line = static_cast<double>(known.byte_count) / static_cast<double>(known.line_count);
    totals.byte_count = std::llround(bytes_per_line * static_cast<double>(totals.line_count));
  }
  return received;
}

}  // namespace wintrail
