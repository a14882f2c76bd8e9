#include "ingest/row_sink.h"

namespace wintrail {
namespace {

// A repeated path is encoded as an index, but comparing it still takes time.
constexpr uint64_t kPathBytesPerEncodedByte = 8;
constexpr uint64_t kMaxSharedBufferBytes = 256 << 10;

}  // namespace

void RowSink::start_batch(const ShardRouter& router, int64_t arrival_time_ns, uint64_t max_encoded_bytes) {
  router_ = router;
  groups_.resize(router.get_group_count());
  arrival_time_ns_ = arrival_time_ns;
  max_encoded_bytes_ = max_encoded_bytes;
  encoded_bytes_ = path_bytes_ = 0;
  report_ = {};
  own_timestamp_count_ = 0;
  has_fine_timestamps_ = false;
}

void RowSink::add_row(Row& row, std::optional<int64_t> own_timestamp_ns) {
  row.timestamp_ns = own_timestamp_ns.value_or(arrival_time_ns_);
  if (own_timestamp_ns) record_timestamp(*own_timestamp_ns);
  for (const Field& field : row.fields) path_bytes_ += field.path.size();
  route_row(row, &RowBatchBuilder::add_row);
}

void RowSink::add_encoded_row(const EncodedRow& row, uint64_t path_bytes) {
  record_timestamp(row.timestamp_ns);
  path_bytes_ += path_bytes;
  route_row(row, &RowBatchBuilder::add_encoded_row);
}

template <class AnyRow>
[[gnu::always_inline]] inline void RowSink::route_row(const AnyRow& row,
                                                      void (RowBatchBuilder::*add_to_builder)(const AnyRow&)) {
  ++report_.line_count;

  const uint64_t service_hash = compute_checksum(row.service);
  Group& group = groups_[router_->select_group_by_hash(service_hash)];
  const uint64_t previous_bytes = group.builder.get_byte_count();
  (group.builder.*add_to_builder)(row);
  const uint64_t row_bytes = group.builder.get_byte_count() - previous_bytes;

  const bool is_leading = service_hash == group.leading_service_hash;
  const auto lead_bytes =
      static_cast<int64_t>(is_leading ? group.lead_bytes + row_bytes : group.lead_bytes - row_bytes);
  group.leading_service_hash = lead_bytes < 0 ? service_hash : group.leading_service_hash;
  group.lead_bytes = std::abs(lead_bytes);

  // Shared labels and parent paths are repeated in every row, so rows can be far larger than their body.
  encoded_bytes_ += row_bytes;
  if (encoded_bytes_ > max_encoded_bytes_ || path_bytes_ > kPathBytesPerEncodedByte * max_encoded_bytes_) {
    throw_failure(ErrorCode::kTooLarge, "the request expands to more than {} bytes of rows; send smaller batches",
                  max_encoded_bytes_);
  }
}

// A program can log the same text twice within a second or a millisecond, and a shipper can send each in its own
// request. So a timestamp must be finer than a millisecond, or the body must span several that are finer than a second.
void RowSink::record_timestamp(int64_t timestamp_ns) {
  if (own_timestamp_count_++ == 0) first_timestamp_ns_ = timestamp_ns;
  if (has_fine_timestamps_) return;
  const bool has_fraction = timestamp_ns % 1'000'000'000 != 0 || first_timestamp_ns_ % 1'000'000'000 != 0;
  has_fine_timestamps_ = timestamp_ns % 1'000'000 != 0 || (has_fraction && timestamp_ns != first_timestamp_ns_);
}

bool RowSink::has_distinctive_timestamps() const {
  return has_fine_timestamps_ && 2 * own_timestamp_count_ > report_.line_count;
}

std::vector<DecodedPiece> RowSink::finish_pieces() {
  std::vector<DecodedPiece> pieces;
  pieces.reserve(std::min<uint64_t>(groups_.size(), report_.line_count));
  // The allocator's thread cache cannot hold the many pieces that are freed together, so they share one buffer.
  SharedArena arena(encoded_bytes_ <= kMaxSharedBufferBytes ? encoded_bytes_ : 0);
  for (uint32_t index = 0; index < groups_.size(); ++index) {
    Group& group = groups_[index];
    const uint64_t row_count = group.builder.get_row_count();
    if (row_count == 0) continue;
    const bool is_single_service = 8 * group.lead_bytes >= 7 * group.builder.get_byte_count();
    pieces.push_back({index, group.builder.finish(&arena), row_count, group.leading_service_hash, is_single_service});
    group.lead_bytes = 0;
  }
  return pieces;
}

}  // namespace wintrail
