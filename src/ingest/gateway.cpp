#include "ingest/gateway.h"

#include <bit>

#include "common/fair_budget.h"
#include "ingest/batch_key_pool.h"
#include "ingest/batch_router.h"
#include "ingest/client_credits.h"
#include "ingest/decompressor.h"
#include "ingest/traffic_reporter.h"

namespace wintrail {
namespace {

// The body size whose CPU time and memory equal those of an empty request.
constexpr uint64_t kRequestOverheadBytes = 4 << 10;
// A service with more unanswered rows than this is busy.
constexpr uint64_t kBusyServiceBytes = 256 << 10;

// How long an upload pauses for the credit of its size class while its own flow has some.
constexpr Duration kMaxClassPause = 500ms;
// The latest time after its arrival to which a refusal is delayed. Many clients time out after 5 s, and then reconnect.
constexpr Duration kMaxRefusalDelay = 3500ms;

// How long the key of a failed keyless batch waits for its retry. For lines without a date it is short, because an
// equal event would have the first one's arrival time. It still covers the longest backoff of most shippers.
constexpr Duration kDatedKeyDuration = 1h;
constexpr Duration kUndatedKeyDuration = 60s;

uint64_t estimate_body_bytes(const InsertRequest& request) {
  const bool is_snappy = request.compression == Compression::kNone && request.format == BodyFormat::kLokiProtobuf;
  return estimate_decompressed_size(request.body, is_snappy ? Compression::kSnappy : request.compression);
}

uint64_t get_sender_service_hash(const InsertRequest& request) {
  return request.sender_service_hash ? *request.sender_service_hash : 0;
}

// Services are unknown before decoding. A connection mostly repeats its services. A new one, or one that a proxy shares
// between services, tells less, but a storm's requests are still alike in size, so each power of two is a flow.
Flow select_flow(const InsertRequest& request, uint64_t byte_count) {
  const std::string& named_service = request.parameters.default_service;
  const uint64_t service_hash =
      named_service.empty() ? get_sender_service_hash(request) : compute_checksum(named_service);
  return {hash_tenant(request.tenant), service_hash + std::bit_width(byte_count)};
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

Error make_overload_error(std::string_view buffer_name) {
  return make_error(ErrorCode::kOverloaded, "this node's buffer for {} is full, or this sender has used up its share",
                    buffer_name);
}

Error make_credit_error() {
  return {ErrorCode::kOverloaded, "the cluster is overloaded, and this sender has used its share"};
}

}  // namespace

class IngestGateway::Pipeline {
 public:
  Pipeline(NodeEnvironment environment, const IngestOptions& options, const GatewayHealth& health)
      : runtime_(environment.runtime),
        directory_(environment.directory),
        link_(environment.flow_control.link),
        health_(health),
        dated_keys_(runtime_, kDatedKeyDuration),
        undated_keys_(runtime_, kUndatedKeyDuration),
        max_request_bytes_(options.max_request_bytes),
        min_retry_age_((options.deduplication_time / 2) - kMaxRefusalDelay - options.request_timeout),
        body_budget_(options.buffer_bytes / 2),
        piece_budget_(options.buffer_bytes / 2),
        report_budget_(std::make_shared<FairBudget>(options.buffer_bytes / 4)),
        credits_(runtime_, {options.part_interval, [&health] { return health.is_loop_late(); },
                            [this] { return directory_.has_quorum(); }, options.has_query_flood}),
        decoder_(runtime_, options.decode, options.max_request_bytes),
        sender_(environment, options.part_interval, options.request_timeout),
        batch_router_(environment, sender_),
        traffic_(environment) {}

  // A paused upload holds no credit, because its client may be slow. So it polls instead of queueing.
  Task<Status> wait_for_upload_credit(InsertRequest& request, BodyProgress progress) {
    const uint64_t upload_bytes = progress.declared_bytes.value_or(progress.received_bytes);
    const uint64_t byte_count = upload_bytes + kRequestOverheadBytes;
    const Flow flow = select_flow(request, byte_count);
    const TimePoint start_time = runtime_.get_time();
    const TimePoint deadline = start_time + get_max_credit_wait(request, upload_bytes) - request.credit_wait_time;
    bool has_credit = false;
    for (Duration max_delay = 10ms;; max_delay = std::min<Duration>(2 * max_delay, 500ms)) {
      // Queued requests take their class's credit before any poll sees it, so only a body can get its turn there.
      const bool has_waited = request.credit_wait_time + (runtime_.get_time() - start_time) >= kMaxClassPause;
      has_credit = (has_waited ? credits_.has_flow_credit(flow) : credits_.has_credit(flow, byte_count)) &&
                   has_piece_buffer(request, byte_count);
      if (has_credit || runtime_.get_time() >= deadline) break;
      const Duration delay(runtime_.draw_random() % max_delay.count());
      co_await sleep_until(runtime_, std::min(deadline, runtime_.get_time() + delay));
    }
    const bool is_first_step = progress.received_bytes == 0;
    if (upload_bytes > kBodyStepBytes && (has_credit || !is_first_step)) {
      // A body with one throttled step is as late as one with many, so the guarantee covers all of it if it can.
      if (!request.is_upload_guaranteed || !progress.declared_bytes) {
        request.is_upload_guaranteed =
            link_.take_upload_guarantee(progress.declared_bytes.value_or(progress.next_bytes));
      }
      // Uploads that have started go first, or they would all finish late. The newest of the others follows, because
      // its client is the least likely to time out.
      UntimedOptions options{.position = is_first_step ? QueuePosition::kBehindFront : QueuePosition::kFront,
                             .is_guaranteed = *request.is_upload_guaranteed,
                             .size_class = static_cast<size_t>(std::bit_width(upload_bytes))};
      if (is_first_step) options.timeout = deadline - runtime_.get_time();
      has_credit = co_await link_.wait_for_untimed_credit(flow, progress.next_bytes, options);
    }
    request.credit_wait_time += runtime_.get_time() - start_time;
    if (has_credit || !is_first_step) co_return Ok{};
    ++statistics_.failed_request_counts[ErrorCode::kOverloaded];
    co_return make_credit_error();
  }

  Task<Result<InsertResult>> insert_batch(InsertRequest request) {
    ++statistics_.active_request_count;
    const absl::Cleanup end_request = [this] {
      --statistics_.active_request_count;
      credits_.serve_waiters();
    };
    const uint64_t upload_bytes = request.body.size();
    const TimePoint start_time = runtime_.get_time() - request.credit_wait_time;
    bool is_admitted = false;
    Result<InsertResult> result = co_await store_batch(std::move(request), is_admitted);
    if (result) co_return result;
    ++statistics_.failed_request_counts[result.get_error().code];
    if (is_insert_outage(result.get_error())) sender_.get_outcomes().record_failed_request(runtime_.get_time());
    co_await delay_refusal(result.get_error().code, upload_bytes, is_admitted, start_time + kMaxRefusalDelay);
    co_return result;
  }

  bool is_short_of_cpu() { return credits_.is_short_of_cpu(); }
  const RequestOutcomes& get_outcomes() { return sender_.get_outcomes(); }

  IngestStatistics get_statistics() const {
    IngestStatistics statistics = statistics_;
    statistics.piece_count = batch_router_.get_piece_count();
    statistics.rerouted_batch_count = batch_router_.get_rerouted_batch_count();
    statistics.key_lookup_count = batch_router_.get_key_lookup_count();
    statistics.resent_piece_count = sender_.get_resent_piece_count();
    statistics.message_count = sender_.get_client().get_message_count();
    statistics.offer_count = sender_.get_client().get_offer_count();
    statistics.buffered_bytes = body_budget_.get_used_bytes() + piece_budget_.get_used_bytes();
    statistics.backlog_bytes = credits_.get_held_bytes();
    return statistics;
  }

 private:
  // Sets `is_admitted` once the request has its credit.
  Task<Result<InsertResult>> store_batch(InsertRequest request, bool& is_admitted) {
    if (const Status quorum = sender_.check_quorum(); !quorum) co_return quorum.get_error();

    const TimePoint start_time = runtime_.get_time() - request.credit_wait_time;
    const uint64_t body_bytes = std::min(estimate_body_bytes(request), max_request_bytes_);
    const uint64_t byte_count = body_bytes + kRequestOverheadBytes;
    const Flow flow = select_flow(request, byte_count);
    FairBudget::Reservation body_reservation =
        body_budget_.reserve_bytes(flow.get_hash(), request.body.size() + kRequestOverheadBytes);
    if (!body_reservation) co_return make_overload_error("request bodies");
    ClientCredits::Credit credit;
    if (has_piece_buffer(request, byte_count)) credit = credits_.try_acquire_credit(flow, byte_count);
    if (!credit) credit = co_await wait_for_credit(request, flow, byte_count);
    if (!credit) co_return make_credit_error();
    is_admitted = true;

    request.format_version = directory_.get_map()->format_version;
    request.names_containers_by_pod_label = directory_.get_map()->names_containers_by_pod_label;
    const BodyFormat format = request.format;
    Duration retry_age = request.retry_age >= min_retry_age_ ? request.retry_age : 0s;
    const bool is_sender_waiting = request.is_sender_waiting;
    const std::shared_ptr<uint64_t> sender_service_hash = request.sender_service_hash;
    ShardRouter router = batch_router_.get_router();
    Result<DecodedBatch> batch = co_await decoder_.decode_request(std::move(request), router, flow.get_hash(),
                                                                  body_bytes, std::move(body_reservation));
    CommitWindow::Reservation commit;
    const auto redeem_credit = [&](Duration transit_time) {
      if (credit) commit = credits_.redeem_credit(std::move(credit), transit_time);
    };
    if (!batch) co_return batch.get_error();

    std::shared_ptr<ReportReservation> report_reservation;
    if (const uint64_t report_bytes = measure_bulk_report(batch->report); report_bytes > kRequestOverheadBytes) {
      report_reservation = std::make_shared<ReportReservation>(
          ReportReservation{report_budget_, report_budget_->reserve_bytes(flow.get_hash(), report_bytes)});
      if (!report_reservation->reservation) co_return make_overload_error("unread bulk responses");
    }

    uint64_t row_bytes = 0;
    for (const DecodedPiece& piece : batch->pieces) row_bytes += piece.rows.size();
    BatchKeyLease key_lease(batch->is_dated ? dated_keys_ : undated_keys_, batch->content_hash,
                            batch->identifies_retry);
    const BatchKey key = key_lease.get_key();
    FairBudget::Reservation reservation = reserve_pieces(*batch, row_bytes, key, sender_service_hash.get());
    if (!reservation) co_return make_overload_error("decoded lines");
    traffic_.record_samples(batch->sampled_service_hashes, kTrafficSampleBytes);
    advance_retry_age(retry_age, runtime_.get_time() - start_time);
    auto receipt = co_await batch_router_.send_batch(
        {std::move(router), key, std::move(batch->pieces), is_sender_waiting,
         [this, row_bytes](const DecodedPiece& piece) { return classify_piece(piece, row_bytes); },
         batch->identifies_retry ? retry_age : 0s},
        {flow.tenant_hash, std::move(reservation), redeem_credit});
    if (!receipt && receipt.get_error().code == ErrorCode::kRetryIncomplete && !batch->identifies_retry) {
      // This request may be a second event, so its retry stores it under a new key.
      key_lease.discard_key();
      co_return Error{ErrorCode::kDataUnavailable, "an equal batch has lost some of its lines; send this one again",
                      /*is_outcome_unknown=*/true};
    }
    if (!receipt) co_return receipt.get_error();
    if (CommitWindow* const window = commit.get()) window->record_acknowledgement(std::move(commit));
    key_lease.discard_key();
    InsertResult result = record_success(format, std::move(*batch), std::move(*receipt));
    result.report_reservation = std::move(report_reservation);
    co_return result;
  }

  // A client repeats a refused request soon, so only the time until the refusal bounds what its retries cost.
  Task<> delay_refusal(ErrorCode code, uint64_t upload_bytes, bool is_admitted, TimePoint deadline) {
    // A body of one step has crossed the link without credit, and so will its retry.
    const bool has_used_link = code == ErrorCode::kOverloaded && upload_bytes <= kBodyStepBytes;
    // Reading and refusing a body takes about half the CPU time of storing it.
    const bool has_used_cpu = (code == ErrorCode::kOverloaded || code == ErrorCode::kNoQuorum) &&
                              credits_.is_short_of_cpu(upload_bytes + kRequestOverheadBytes);
    // A writer's refusal does not show that uploads fill this link: a slow network makes it look congested too.
    if (has_used_cpu || (has_used_link && !is_admitted && link_.is_congested())) {
      co_await sleep_until(runtime_, deadline);
    } else if (has_used_link) {
      co_await link_.wait_for_discard_credit(upload_bytes, /*has_started=*/false, deadline - runtime_.get_time());
    }
  }

  // How long a request waits for credit before it is refused. A refused body is uploaded again, often at once, so the
  // wait also bounds what one connection's retries cost.
  Duration get_max_credit_wait(const InsertRequest& request, uint64_t upload_bytes) const {
    // This connection will close, so the retry can reach a faster gateway, after its Retry-After of a second.
    if (health_.get_demotion_start_time() > request.connection_start_time) return 1s;
    return std::min<Duration>(2s + (3us * static_cast<int64_t>(upload_bytes)), kMaxRefusalDelay);
  }

  // The sender's service is a guess, which is wrong on a shared connection. A small body is cheap to decode, so only
  // its true service counts, in reserve_pieces.
  bool has_piece_buffer(const InsertRequest& request, uint64_t byte_count) const {
    return byte_count <= kBodyStepBytes + kRequestOverheadBytes ||
           piece_budget_.has_capacity(get_sender_service_hash(request), byte_count);
  }

  Task<ClientCredits::Credit> wait_for_credit(const InsertRequest& request, Flow flow, uint64_t byte_count) {
    ++statistics_.delayed_request_count;
    // A refusal now would waste the upload, so a body that was admitted late still gets some time.
    const TimePoint deadline =
        runtime_.get_time() +
        std::max<Duration>(get_max_credit_wait(request, request.body.size()) - request.credit_wait_time, 1s);
    return credits_.wait_for_credit(flow, byte_count, deadline,
                                    [this, &request, byte_count] { return has_piece_buffer(request, byte_count); });
  }

  // Also sets `sender_service_hash`, unless it is null, to the service that is charged. A sender of many services
  // gets a random value instead, and so a flow of its own.
  FairBudget::Reservation reserve_pieces(const DecodedBatch& batch, uint64_t row_bytes, BatchKey key,
                                         uint64_t* sender_service_hash) {
    const DecodedPiece* piece = sample_piece(batch, row_bytes, key);
    const uint64_t service_hash = piece != nullptr ? piece->service_hash : 0;
    if (sender_service_hash != nullptr && piece != nullptr) {
      *sender_service_hash = is_major_piece(*piece, row_bytes) ? service_hash : runtime_.draw_random();
    }
    return piece_budget_.reserve_bytes(service_hash, row_bytes + (get_charged_bytes(0) * (batch.pieces.size() + 1)));
  }

  PieceClass classify_piece(const DecodedPiece& piece, uint64_t batch_row_bytes) const {
    if (piece.rows.size() > WriterClient::kMaxPushedMessageBytes) return PieceClass::kLarge;
    const bool is_busy = piece.is_single_service && is_major_piece(piece, batch_row_bytes) &&
                         piece_budget_.get_service_bytes(piece.service_hash) > kBusyServiceBytes;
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
  LinkWindow& link_;
  const GatewayHealth& health_;
  BatchKeyPool dated_keys_;
  BatchKeyPool undated_keys_;
  uint64_t max_request_bytes_;
  // Every shard knows the key of a younger retry, even after its waits here, so it needs no further lookups.
  Duration min_retry_age_;
  // These outlive decoder_ and sender_, which hold reservations.
  FairBudget body_budget_;
  FairBudget piece_budget_;
  std::shared_ptr<FairBudget> report_budget_;
  ClientCredits credits_;
  DecodeQueue decoder_;
  PieceSender sender_;
  BatchRouter batch_router_;
  TrafficReporter traffic_;
  IngestStatistics statistics_;
};

IngestGateway::IngestGateway(NodeEnvironment environment, IngestOptions options)
    : options_(std::move(options)),
      health_(environment),
      pipeline_(std::make_unique<Pipeline>(environment, options_, health_)) {}

IngestGateway::~IngestGateway() = default;

Task<Result<InsertResult>> IngestGateway::insert_batch(InsertRequest request) {
  health_.record_insert();
  return pipeline_->insert_batch(std::move(request));
}

Task<Status> IngestGateway::wait_for_upload_credit(InsertRequest& request, BodyProgress progress) {
  return pipeline_->wait_for_upload_credit(request, progress);
}

bool IngestGateway::is_short_of_cpu() { return pipeline_->is_short_of_cpu(); }

const RequestOutcomes& IngestGateway::get_outcomes() const { return pipeline_->get_outcomes(); }

IngestStatistics IngestGateway::get_statistics() const { return pipeline_->get_statistics(); }

}  // namespace wintrail
