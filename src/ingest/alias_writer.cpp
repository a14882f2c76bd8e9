#include "ingest/alias_writer.h"

#include "common/encoding.h"
#include "part/row_batch_format.h"
#include "part/service_alias.h"

namespace wintrail {
namespace {

// About 6 MB.
constexpr size_t kMaxRememberedAliasCount = 200'000;
// A line may be this fraction of the retention younger than its alias row. find_alias_horizon allows twice as much.
constexpr int kRetentionDivisor = 16;

struct AliasPiece {
  InsertPieceRequest request;
  std::vector<uint64_t> alias_hashes;
};

std::vector<AliasPiece> make_alias_pieces(const std::vector<DecodedPiece>& pieces, const ShardRouter& router,
                                          const BatchKey& batch_key) {
  std::vector<AliasPiece> alias_pieces;
  columnar::BatchReader reader;
  RowBatchBuilder builder;
  for (const DecodedPiece& piece : pieces) {
    const ShardGroup& group = router.get_group(piece.group);
    const uint64_t group_hash = compute_checksum(
        encode_value(std::pair(std::pair(group.first_shard, group.shard_count), router.get_restore_count())));
    std::vector<uint64_t> alias_hashes;
    reader.open_batch(piece.rows.get_view());
    for (const std::string_view key : reader.get_services()) {
      if (!is_alias_key(key) || router.select_group(split_alias_key(key).second) == piece.group) continue;
      builder.add_row({.timestamp_ns = kAliasTimestampNs, .service = key});
      alias_hashes.push_back(compute_checksum(key) ^ group_hash);
    }
    if (alias_hashes.empty()) continue;
    const SharedBytes rows = builder.finish();
    // The batch needs this shard anyway. The key covers the rows, which differ in a retry after a routing change.
    const ShardId shard = group.select_shard(batch_key);
    const BatchKey key = compute_batch_key(encode_value(batch_key), rows.get_view());
    const bool is_large = rows.size() > WriterClient::kMaxPushedMessageBytes;
    alias_pieces.push_back({{.shard = shard,
                             .batch = {key, rows, piece.max_aliased_timestamp_ns},
                             .service_hash = piece.service_hash,
                             .is_sender_waiting = true,
                             .piece_class = is_large ? PieceClass::kLarge : PieceClass::kOrdinary,
                             .fence_version = router.get_fence_version(shard),
                             .restore_count = router.get_restore_count()},
                            std::move(alias_hashes)});
  }
  return alias_pieces;
}

}  // namespace

bool AliasWriter::is_stored(uint64_t alias_hash) const {
  const auto entry = store_times_.find(alias_hash);
  const Duration max_age = environment_.directory.get_map()->retention.value_or(1h) / kRetentionDivisor;
  return entry != store_times_.end() && environment_.runtime.get_time() - entry->second < max_age;
}

Task<Status> AliasWriter::store_alias_rows(std::vector<DecodedPiece> pieces, ShardRouter router, BatchKey batch_key,
                                           DeliveryOptions& batch_options) {
  auto alias_pieces = co_await run_work(environment_.runtime, WorkClass::kDecode,
                                        std::bind_front(make_alias_pieces, std::move(pieces), router, batch_key));
  if (!alias_pieces) co_return alias_pieces.get_error();
  std::erase_if(*alias_pieces, [this](const AliasPiece& piece) {
    return std::ranges::all_of(piece.alias_hashes, std::bind_front(&AliasWriter::is_stored, this));
  });
  if (alias_pieces->empty()) co_return Ok{};
  std::vector<InsertPieceRequest> requests;
  for (AliasPiece& piece : *alias_pieces) requests.push_back(std::move(piece.request));
  DeliveryOptions options{.tenant_hash = batch_options.tenant_hash,
                          .on_transferred = std::exchange(batch_options.on_transferred, nullptr),
                          .is_urgent = true};
  const auto replies = co_await sender_.send_pieces(std::move(requests), std::move(options));
  if (!replies) co_return make_error(replies.get_error().code, "{}", replies.get_error().message);
  const TimePoint now = environment_.runtime.get_time();
  size_t remaining_count = kMaxRememberedAliasCount;
  for (const AliasPiece& piece : *alias_pieces) {
    for (const uint64_t alias_hash : piece.alias_hashes) {
      if (remaining_count-- == 0) co_return Ok{};
      if (store_times_.size() == kMaxRememberedAliasCount) store_times_.clear();
      store_times_[alias_hash] = now;
    }
  }
  co_return Ok{};
}

}  // namespace wintrail
