#include "replica/usage/received_counter.h"

#include "part/row_batch_format.h"
#include "part/service_alias.h"

namespace wintrail {

// All rows of a piece are from one request, so its first row names its tenant.
ReceivedByTenant count_received(const BlockRows& block, std::span<const PieceUsage> usages) {
  ReceivedByTenant received;
  columnar::BatchReader batch;
  uint32_t batch_index = UINT32_MAX;
  std::string_view last_tenant;
  ReceivedTotals* last_totals = nullptr;
  for (size_t index = 0; index < block.pieces.size(); ++index) {
    const BlockRows::Piece& piece = block.pieces[index];
    if (usages[index].line_count == 0) continue;
    if (std::exchange(batch_index, piece.batch_index) != piece.batch_index)
      batch.open_batch(block.batches[batch_index].get_view());
    const std::string_view service_key = batch.get_row_service(piece.first_row);
    const std::string_view tenant = get_key_tenant(service_key).substr(is_alias_key(service_key) ? 1 : 0);
    if (last_totals == nullptr || tenant != last_tenant) {
      last_tenant = tenant;
      last_totals = &received[std::string(tenant)];
    }
    *last_totals += {usages[index].received_byte_count, usages[index].line_count};
  }
  return received;
}

}  // namespace wintrail
