#include "ingest/row_sink.h"

#include "ingest/text.h"
#include "part/codec/buffer.h"
#include "part/service_alias.h"
#include "part/service_key.h"

namespace wintrail {
namespace {

// A repeated path is encoded as an index, but comparing it still takes time.
constexpr uint64_t kPathBytesPerEncodedByte = 8;

}  // namespace

void RowSink::start_batch(const ShardRouter& router, const InsertRequest& request, int64_t arrival_time_ns,
                          uint64_t max_encoded_bytes) {
  router_ = router;
  groups_.assign(router.get_group_count(), {});
  row_groups_.clear();
  alias_row_indexes_.clear();
  tenant_ = request.tenant;
  const std::string tenant_prefix = make_tenant_prefix(tenant_);
  tenant_prefix_size_ = tenant_prefix.size();
  service_key_.resize(tenant_prefix_size_ + kMaxServiceBytes + columnar::kPaddingBytes);
  std::ranges::copy(tenant_prefix, service_key_.begin());
  alias_keys_.clear();
  last_alias_service_.clear();
  arrival_time_ns_ = next_assigned_time_ns_ = arrival_time_ns;
  max_encoded_bytes_ = max_encoded_bytes;
  encoded_bytes_ = path_bytes_ = 0;
  // A pseudo-random start, so that small batches are sampled in proportion too.
  bytes_until_sample_ =
      static_cast<int64_t>((static_cast<uint64_t>(arrival_time_ns) * 0x9e3779b97f4a7c15 >> 32) % kTrafficSampleBytes);
  sampled_service_hashes_.clear();
  report_ = {};
  evidence_ = {};
  identified_row_count_ = 0;
}

[[gnu::always_inline]] inline int64_t RowSink::select_timestamp(std::optional<int64_t> own_timestamp_ns,
                                                                std::string_view message) {
  if (!own_timestamp_ns) {
    evidence_.add_untimed_row(message);
    return next_assigned_time_ns_++;
  }
  evidence_.add_timestamp(*own_timestamp_ns);
  return *own_timestamp_ns;
}

[[gnu::always_inline]] inline uint64_t RowSink::inspect_fields(std::span<const Field> fields,
                                                               std::string_view service) {
  uint64_t path_bytes = 0;
  for (const Field& field : fields) {
    path_bytes += field.path.size();
    std::string_view name = field.path;
    name.remove_prefix(is_stream_label(name) ? kStreamLabelPrefix.size() : 0);
    if (is_service_label(name) && !are_texts_equal(field.value, service)) add_alias_rows(field.value, service);
  }
  return path_bytes;
}

void RowSink::add_row(Row& row, std::optional<int64_t> own_timestamp_ns) {
  row.timestamp_ns = select_timestamp(own_timestamp_ns, row.message);
  path_bytes_ += inspect_fields(row.fields, row.service);
  if (tenant_prefix_size_ > 0) row.service = write_service_key(row.service);
  route_row(compute_checksum(row.service), [&](RowBatchBuilder& builder) { builder.add_row(row); });
}

void RowSink::start_stream(std::string_view service, std::span<const Field> fields) { stream_ = {service, fields}; }

void RowSink::add_stream_row(Row& row, std::optional<int64_t> own_timestamp_ns) {
  if (!stream_.has_rows) {
    stream_.path_bytes = inspect_fields(stream_.fields, stream_.service);
    stream_fields_.encode_fields(stream_.fields);
  }
  row.timestamp_ns = select_timestamp(own_timestamp_ns, row.message);
  path_bytes_ += stream_.path_bytes + inspect_fields(row.fields, stream_.service);
  row.service = tenant_prefix_size_ > 0 ? write_service_key(stream_.service) : stream_.service;
  if (!std::exchange(stream_.has_rows, true)) stream_.service_hash = compute_checksum(row.service);
  route_row(stream_.service_hash, [&](RowBatchBuilder& builder) { builder.add_row(row, stream_fields_); });
}

void RowSink::add_encoded_row(EncodedRow& row, uint64_t path_bytes) {
  evidence_.add_timestamp(row.timestamp_ns);
  path_bytes_ += path_bytes;
  if (tenant_prefix_size_ > 0) row.service = write_service_key(row.service);
  route_row(compute_checksum(row.service), [&](RowBatchBuilder& builder) { builder.add_encoded_row(row); });
}

std::string_view RowSink::write_service_key(std::string_view service) {
  WINTRAIL_CHECK(service.size() <= kMaxServiceBytes, "a service has {} bytes", service.size());
  return {service_key_.data(), std::ranges::copy(service, &service_key_[tenant_prefix_size_]).out};
}

void RowSink::add_alias_rows(std::string_view label_value, std::string_view service) {
  if (!is_valid_service(label_value)) return;
  if (service == last_alias_service_ && label_value == last_alias_label_value_) return;
  last_alias_label_value_ = label_value;
  last_alias_service_ = service;
  const auto [key, is_new] = alias_keys_.insert(make_alias_key(tenant_, label_value, service));
  if (!is_new) return;
  alias_row_indexes_.push_back(row_groups_.size());
  builder_.add_row({.timestamp_ns = kAliasTimestampNs, .service = *key});
  groups_[row_groups_.emplace_back(router_->select_group(write_service_key(service)))].has_alias_rows = true;
  check_expansion(builder_.get_byte_count());
}

template <class RowAdder>
[[gnu::always_inline]] inline void RowSink::route_row(uint64_t service_hash, RowAdder add_to_builder) {
  ++report_.line_count;
  const uint64_t previous_bytes = builder_.get_byte_count();
  add_to_builder(builder_);
  const uint64_t row_bytes = builder_.get_byte_count() - previous_bytes;
  Group& group = groups_[row_groups_.emplace_back(router_->select_group_by_hash(service_hash))];
  ++group.row_count;
  group.byte_count += row_bytes;
  for (bytes_until_sample_ -= static_cast<int64_t>(row_bytes); bytes_until_sample_ < 0;
       bytes_until_sample_ += kTrafficSampleBytes) {
    sampled_service_hashes_.push_back(service_hash);
  }

  const bool is_leading = service_hash == group.leading_service_hash;
  const auto lead_bytes =
      static_cast<int64_t>(is_leading ? group.lead_bytes + row_bytes : group.lead_bytes - row_bytes);
  group.leading_service_hash = lead_bytes < 0 ? service_hash : group.leading_service_hash;
  group.lead_bytes = std::abs(lead_bytes);

  // Shared labels and parent paths are repeated in every row, so rows can be far larger than their body.
  encoded_bytes_ = builder_.get_byte_count();
  check_expansion(std::max(encoded_bytes_, path_bytes_ / kPathBytesPerEncodedByte));
}

void RowSink::check_expansion(uint64_t byte_count) const {
  if (byte_count > max_encoded_bytes_) {
    throw_failure(ErrorCode::kTooLarge, "the request expands to more than {} bytes of rows; send smaller batches",
                  max_encoded_bytes_);
  }
}

bool RowSink::has_retry_evidence(const std::vector<DecodedPiece>& pieces) {
  if (identified_row_count_ == report_.line_count) return true;
  if (report_.line_count < RetryEvidence::kMinDistinctCount) return false;
  evidence_.add_batch_text(pieces.front().rows.get_source_batch());
  return evidence_.is_sufficient();
}

std::vector<DecodedPiece> RowSink::finish_pieces(uint64_t body_bytes) {
  uint64_t end_index = report_.line_count == 0 ? 0 : body_bytes % report_.line_count;
  for (const uint32_t index : alias_row_indexes_) {
    if (index >= end_index) break;
    ++end_index;
    --groups_[row_groups_[index]].remainder_row_count;
  }
  for (const uint32_t group : std::span(row_groups_).first(end_index)) ++groups_[group].remainder_row_count;
  std::vector<DecodedPiece> pieces;
  std::vector<RowSelection> selections = builder_.finish_groups(row_groups_, groups_.size(), max_encoded_bytes_);
  pieces.reserve(selections.size());
  for (uint32_t index = 0; pieces.size() < selections.size(); ++index) {
    const Group& group = groups_[index];
    if (group.row_count == 0 && !group.has_alias_rows) continue;
    const bool is_single_service = group.row_count > 0 && 8 * group.lead_bytes >= 7 * group.byte_count;
    pieces.push_back({index, std::move(selections[pieces.size()]), group.row_count, group.leading_service_hash,
                      is_single_service, group.remainder_row_count});
  }
  return pieces;
}

}  // namespace wintrail
