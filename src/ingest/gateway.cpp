#include "ingest/gateway.h"

#include "common/checksum.h"
#include "ingest/admission.h"
#include "ingest/batch_key_pool.h"
#include "ingest/batch_router.h"
#include "ingest/ingest_quotas.h"
#include "ingest/refused_batches.h"
#include "ingest/traffic_reporter.h"

namespace wintrail {
namespace {

// A service with more unanswered rows than this is busy.
constexpr uint64_t kBusyServiceBytes = 256 << 10;

// How long the key of a failed keyless batch waits for its retry. For lines without a date it is short, because an
// equal event would have the first one's arrival time. It still covers the longest backoff of most shippers.
constexpr Duration kDatedKeyDuration = 1h;
constexpr Duration kUndatedKeyDuration = 60s;

// While its tenant is over its quota, a batch renews its keys at most this often in a deduplication window.
constexpr int kRenewalsPerWindow = 8;

// Is equal for all attempts of a batch, and needs no decoding. A collision only changes when keys are renewed.
uint64_t compute_upload_digest(const InsertRequest& request) {
  constexpr size_t kSampleBytes = 1 << 10;
  constexpr size_t kGzipHeaderBytes = 10;  // It may have the time of the attempt.
  std::string_view sample = request.body;
  if (request.compression == Compression::kGzip) sample.remove_prefix(std::min(sample.size(), kGzipHeaderBytes));
  sample.remove_prefix(sample.size() - std::min(sample.size(), kSampleBytes));
  const std::array<uint64_t, 4> words{compute_checksum(request.tenant),
                                      request.idempotency_key ? compute_checksum(*request.idempotency_key) : 0,
                                      request.body.size(), compute_checksum(sample)};
  return compute_checksum({reinterpret_cast<const char*>(words.data()), sizeof words});
}

// Samples a piece by size, so that over many mixed batches each service is charged for its own bytes. Null without
// rows.
const DecodedPiece* sample_piece(const DecodedBatch& batch, uint64_t row_bytes, BatchKey key) {
  uint64_t offset = (key.low * row_bytes) >> 32;
  for (const DecodedPiece& piece : batch.pieces) {
    if (offset < piece.rows.size()) return &piece;
    offset -= piece.rows.size();
  }
  return nullptr;
}

// A batch of many services is not throttled as one of them, because that wait would be the others' too.
bool is_major_piece(const DecodedPiece& piece, uint64_t batch_row_bytes) {
  return 4 * piece.rows.size() >= batch_row_bytes;
}

uint64_t measure_bulk_report(const DecodeReport& report) {
  uint64_t byte_count = report.bulk_items.capacity() + (report.bulk_indexes.capacity() * sizeof(BulkIndexRun));
  for (const BulkIndexRun& run : report.bulk_indexes) byte_count += run.index.size();
  return byte_count;
}

// Shares the budget, because a response may outlive the gateway.
struct ReportReservation {
  std::shared_ptr<FairBudget> budget;
  FairBudget::Reservation reservation;
};

}  // namespace

class IngestGateway::Pipeline {
 public:
  Pipeline(NodeEnvironment environment, const IngestOptions& options, const GatewayHealth& health)
      : runtime_(environment.runtime),
        directory_(environment.directory),
        dated_keys_(runtime_, kDatedKeyDuration),
        undated_keys_(runtime_, kUndatedKeyDuration),
        deduplication_time_(options.deduplication_time),
        refused_batches_(options.deduplication_time / kRenewalsPerWindow),
        admission_(environment, options, health),
        report_budget_(std::make_shared<FairBudget>(options.buffer_bytes / 4)),
        decoder_(runtime_, options.decode, options.max_request_bytes),
        sender_(environment, options.part_interval, options.deduplication_time, options.request_timeout),
        batch_router_(environment, sender_, options.deduplication_time),
        traffic_(environment),
        quotas_(environment) {}

  Task<Status> wait_for_upload_credit(InsertRequest& request, BodyProgress progress) {
    const Status status = co_await admission_.wait_for_upload_credit(request, progress);
    if (!status) ++statistics_.failed_request_counts[status.get_error().code];
    co_return status;
  }

  Task<Result<InsertResult>> insert_batch(InsertRequest request) {
    ++statistics_.active_request_count;
    const absl::Cleanup end_request = [this] {
      --statistics_.active_request_count;
      admission_.serve_waiters();
    };
    const uint64_t upload_bytes = request.body.size();
    const TimePoint start_time = runtime_.get_time() - request.credit_wait_time;
    const uint64_t upload_digest = compute_upload_digest(request);
    bool is_admitted = false;
    Result<InsertResult> result = co_await store_batch(std::move(request), upload_digest, is_admitted);
    if (result) co_return result;
    for (BatchKeyPool* const pool : {&dated_keys_, &undated_keys_}) pool->renew_keys(upload_digest);
    ++statistics_.failed_request_counts[result.get_error().code];
    if (is_insert_outage(result.get_error())) sender_.get_outcomes().record_failed_request(runtime_.get_time());
    co_await admission_.delay_refusal(result.get_error().code, upload_bytes, is_admitted, start_time);
    co_return result;
  }

  bool is_short_of_cpu() { return admission_.is_short_of_cpu(); }
  const RequestOutcomes& get_outcomes() { return sender_.get_outcomes(); }

  IngestStatistics get_statistics() const {
    IngestStatistics statistics = statistics_;
    statistics.piece_count = batch_router_.get_piece_count();
    statistics.rerouted_batch_count = batch_router_.get_rerouted_batch_count();
    statistics.key_lookup_count = batch_router_.get_key_lookup_count();
    statistics.resent_piece_count = sender_.get_resent_piece_count();
    statistics.message_count = sender_.get_client().get_message_count();
    statistics.offer_count = sender_.get_client().get_offer_count();
    statistics.quota_refusal_counts = quotas_.list_refusal_counts();
    admission_.add_statistics(statistics);
    return statistics;
  }

 private:
  // Sets `is_admitted` once the request has its credit.
  Task<Result<InsertResult>> store_batch(InsertRequest request, uint64_t upload_digest, bool& is_admitted) {
    if (const Status quorum = sender_.check_quorum(); !quorum) co_return quorum.get_error();
    const uint64_t upload_bytes = request.body.size();
    // The tenant has paid for recovered rows before.
    const auto account = request.format == BodyFormat::kRecoveredRows ? nullptr : quotas_.find_account(request.tenant);
    bool is_renewal_due = false;
    const auto record_quota_refusal = [&] {
      is_renewal_due = is_renewal_due || refused_batches_.record_refusal(upload_digest, runtime_.get_time());
      return is_renewal_due;
    };
    if (account) {
      const Status quota = quotas_.check_upload(*account, upload_bytes, std::ref(record_quota_refusal));
      if (!quota) co_return quota.get_error();
    }

    const TimePoint arrival_time = std::min(request.arrival_time, runtime_.get_time() - request.credit_wait_time);
    Result<Admission::Ticket> admitted = co_await admission_.admit_request(request);
    if (!admitted) co_return admitted.get_error();
    // The delivery's callback shares it, because the writers work on after a client has left.
    const std::shared_ptr<Admission::Ticket> ticket = admission_.share_ticket(std::move(*admitted));
    bool is_acknowledged = false;
    const absl::Cleanup record_response = [&] { Admission::record_response(*ticket, is_acknowledged); };
    const Flow flow = ticket->flow;
    is_admitted = true;

    request.format_version = directory_.get_map()->format_version;
    request.names_containers_by_pod_label = directory_.get_map()->names_containers_by_pod_label;
    const BodyFormat format = request.format;
    const uint64_t quarantine_run_id = request.quarantine_run_id;
    Duration retry_age = request.retry_age;
    const Duration upload_time = request.upload_time;
    // Its request is late already, and its client can move only after the response, so it waits for no regular seal.
    const bool is_connection_closing = admission_.is_connection_closing(request);
    const bool is_sender_waiting = request.is_sender_waiting;
    const std::shared_ptr<uint64_t> sender_service_hash = request.sender_service_hash;
    ShardRouter router = batch_router_.get_router();
    Result<DecodedBatch> batch = co_await decoder_.decode_request(
        std::move(request), router, flow.get_hash(), ticket->body_bytes, std::move(ticket->body_reservation));
    if (!batch) co_return batch.get_error();
    Result<IngestQuotas::Charge> charge = IngestQuotas::Charge();
    if (account)
      charge = co_await quotas_.charge_batch(account, {upload_bytes, batch->content_hash}, batch->body_bytes);
    if (!charge) {
      // An earlier attempt may be stored, and the refusals may outlast the deduplication window.
      if (batch->identifies_retry && record_quota_refusal()) {
        batch_router_.renew_batch_keys(
            {.router = std::move(router),
             .key = batch->content_hash,
             .pieces = std::move(batch->pieces),
             .origin_time = get_origin_time(runtime_.get_time(), retry_age, deduplication_time_)});
      }
      co_return charge.get_error();
    }

    std::shared_ptr<ReportReservation> report_reservation;
    if (const uint64_t report_bytes = measure_bulk_report(batch->report);
        report_bytes > Admission::kRequestOverheadBytes) {
      report_reservation = std::make_shared<ReportReservation>(
          ReportReservation{report_budget_, report_budget_->reserve_bytes(flow.get_hash(), report_bytes)});
      if (!report_reservation->reservation) co_return make_buffer_error("unread bulk responses");
    }

    uint64_t row_bytes = 0;
    for (const DecodedPiece& piece : batch->pieces) row_bytes += piece.rows.size();
    BatchKeyLease key_lease(batch->is_dated ? dated_keys_ : undated_keys_, batch->content_hash, batch->identifies_retry,
                            upload_digest);
    const BatchKey key = key_lease.get_key();
    FairBudget::Reservation reservation = reserve_pieces(*batch, row_bytes, key, sender_service_hash.get());
    if (!reservation) co_return make_buffer_error("decoded lines");
    traffic_.record_samples(batch->sampled_service_hashes, kTrafficSampleBytes);
    if (!batch->identifies_retry) retry_age = 0s;
    auto receipt = co_await batch_router_.send_batch(
        {std::move(router),
         key,
         std::move(batch->pieces),
         is_sender_waiting,
         [this, row_bytes](const DecodedPiece& piece) { return classify_piece(piece, row_bytes); },
         get_origin_time(arrival_time, retry_age, deduplication_time_, upload_time),
         {batch->body_bytes, batch->report.line_count},
         quarantine_run_id},
        {flow.tenant_hash, std::move(reservation),
         [this, ticket](Duration /*transit_time*/) { admission_.record_transfer(*ticket); },
         /*is_resent=*/is_connection_closing});
    if (!receipt && receipt.get_error().code == ErrorCode::kRetryIncomplete && !batch->identifies_retry) {
      // This request may be a second event, so its retry stores it under a new key.
      key_lease.discard_key();
      co_return Error{ErrorCode::kDataUnavailable, "an equal batch has lost some of its lines; send this one again",
                      /*is_outcome_unknown=*/true};
    }
    if (!receipt && receipt.get_error().code == ErrorCode::kRetryTooOld &&
        retry_age < get_assumed_retry_age(deduplication_time_)) {
      // The cause is this request's wait, and a 409 would make its client discard the batch.
      co_return Error{ErrorCode::kTimeout, "the request has waited for so long that a shard may have forgotten its key",
                      /*is_outcome_unknown=*/true};
    }
    if (!receipt) co_return receipt.get_error();
    is_acknowledged = true;
    charge->record_acknowledgement();
    key_lease.discard_key();
    InsertResult result = record_success(format, std::move(*batch), std::move(*receipt));
    result.report_reservation = std::move(report_reservation);
    co_return result;
  }

  // Also sets `sender_service_hash`, unless it is null, to the service that is charged. A sender of many services
  // gets Admission::kMixedSender instead.
  FairBudget::Reservation reserve_pieces(const DecodedBatch& batch, uint64_t row_bytes, BatchKey key,
                                         uint64_t* sender_service_hash) {
    const DecodedPiece* piece = sample_piece(batch, row_bytes, key);
    const uint64_t service_hash = piece != nullptr ? piece->service_hash : 0;
    if (sender_service_hash != nullptr && piece != nullptr) {
      *sender_service_hash = is_major_piece(*piece, row_bytes) ? service_hash : Admission::kMixedSender;
    }
    return admission_.get_row_budget().reserve_bytes(service_hash,
                                                     row_bytes + (get_charged_bytes(0) * (batch.pieces.size() + 1)));
  }

  PieceClass classify_piece(const DecodedPiece& piece, uint64_t batch_row_bytes) {
    if (piece.rows.size() > WriterClient::kMaxPushedMessageBytes) return PieceClass::kLarge;
    const bool is_busy = piece.is_single_service && is_major_piece(piece, batch_row_bytes) &&
                         admission_.get_row_budget().get_service_bytes(piece.service_hash) > kBusyServiceBytes;
    return is_busy ? PieceClass::kBusyService : PieceClass::kOrdinary;
  }

  InsertResult record_success(BodyFormat format, DecodedBatch batch, BatchReceipt receipt) {
    InsertResult result{std::move(batch.report), receipt.duplicate_row_count, std::move(receipt.positions)};
    IngestStatistics::FormatCounters& counters = statistics_.formats[static_cast<size_t>(format)];
    ++counters.request_count;
    counters.line_count += result.report.line_count;
    counters.byte_count += batch.body_bytes;
    statistics_.deduplicated_line_count += result.deduplicated_line_count;
    statistics_.warning_count += result.report.warning_count;
    return result;
  }

  Runtime& runtime_;
  ClusterDirectory& directory_;
  BatchKeyPool dated_keys_;
  BatchKeyPool undated_keys_;
  Duration deduplication_time_;
  RefusedBatches refused_batches_;
  // These outlive decoder_ and sender_, which hold reservations.
  Admission admission_;
  std::shared_ptr<FairBudget> report_budget_;
  DecodeQueue decoder_;
  PieceSender sender_;
  BatchRouter batch_router_;
  TrafficReporter traffic_;
  IngestQuotas quotas_;
  IngestStatistics statistics_;
};

IngestGateway::IngestGateway(NodeEnvironment environment, IngestOptions options)
    : options_(std::move(options)),
      health_(environment),
      pipeline_(std::make_unique<Pipeline>(environment, options_, health_)) {}

IngestGateway::~IngestGateway() = default;

Task<Result<InsertResult>> IngestGateway::insert_batch(InsertRequest request) {
  health_.record_insert(pipeline_->is_short_of_cpu());
  return pipeline_->insert_batch(std::move(request));
}

Task<Status> IngestGateway::wait_for_upload_credit(InsertRequest& request, BodyProgress progress) {
  return pipeline_->wait_for_upload_credit(request, progress);
}

bool IngestGateway::is_short_of_cpu() { return pipeline_->is_short_of_cpu(); }

const RequestOutcomes& IngestGateway::get_outcomes() const { return pipeline_->get_outcomes(); }

IngestStatistics IngestGateway::get_statistics() const { return pipeline_->get_statistics(); }

}  // namespace wintrail
