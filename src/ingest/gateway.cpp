#include "ingest/gateway.h"

#include <bit>

#include "common/fair_budget.h"
#include "ingest/admission_window.h"
#include "ingest/batch_decoder.h"
#include "ingest/batch_key_pool.h"
#include "ingest/decompressor.h"

namespace wintrail {
namespace {

// Up to this size, decoding holds the event loop for about 0.2 ms, and finds the body still in this core's cache. A
// worker would add two wake-ups and the cache misses. See journal/ingest-roofline.md.
constexpr uint64_t kMaxInlineBytes = 256 << 10;
// Inline decoding gets a quarter of the event loop's time, in bursts of up to kMaxInlineDebt / 4, so that a backlog of
// requests cannot delay heartbeats. Beyond that, only requests that cost less than a hand-over stay inline.
constexpr int kInlineTimeDivisor = 4;
constexpr Duration kMaxInlineDebt = 40ms;
constexpr uint64_t kAlwaysInlineBytes = 16 << 10;
// Bounds the memory of bodies that are larger than they declare. Four threads decode more than one event loop can read.
// Small and large bodies each have this many permits, so that the small do not queue behind the large.
constexpr size_t kMaxWorkerDecodeCount = 4;
constexpr uint64_t kMaxSmallBodyBytes = 1 << 20;
// The coroutine frames, timers and connection of a request, which outweigh the rows of a small one.
constexpr uint64_t kPieceOverheadBytes = 1024;
// The body size whose CPU time equals that of an empty request.
constexpr uint64_t kRequestOverheadCost = 8 << 10;
// Even a refused request costs about 100 us, and many clients retry at once. Spacing the refusals bounds the event
// loop's share of that work, however many clients there are. See journal/overload.md.
constexpr Duration kRefusalSpacing = 2ms;
// A client uploads a refused body again, so refusals of large bodies are spaced by size too. That bounds the link's
// share of the retries. See journal/transfer-grants.md.
constexpr Duration kRefusalSpacingPerByte = 250ns;
constexpr Duration kMaxRefusalDelay = 8s;
// What one piece, or all unanswered pieces of one service, may put on writers' links without a grant.
constexpr uint64_t kMaxUngrantedBytes = 256 << 10;
// A smaller piece costs less than asking for a grant.
constexpr uint64_t kMinGrantedPieceBytes = 2 << 10;

uint64_t estimate_body_bytes(const InsertRequest& request) {
  const bool is_snappy = request.compression == Compression::kNone && request.format == BodyFormat::kLokiProtobuf;
  return estimate_decompressed_size(request.body, is_snappy ? Compression::kSnappy : request.compression);
}

// Services are unknown before decoding. A connection mostly repeats its services; on a new one, a storm's requests are
// still alike in size, so each power of two gets a share.
uint64_t select_share(const InsertRequest& request, uint64_t byte_count) {
  if (request.sender_service_hash && *request.sender_service_hash != 0) return *request.sender_service_hash;
  return compute_checksum(request.parameters.default_service) + std::bit_width(byte_count);
}

// Samples the leading service of a piece by size, so that over many mixed batches each is charged for its own bytes.
uint64_t sample_service_hash(const DecodedBatch& batch, uint64_t row_bytes, BatchKey key) {
  uint64_t offset = (key.low * row_bytes) >> 32;
  for (const DecodedPiece& piece : batch.pieces) {
    if (offset < piece.rows.size()) return piece.service_hash;
    offset -= piece.rows.size();
  }
  return 0;
}

Error make_overload_error(std::string_view buffer_name) {
  return make_error(ErrorCode::kOverloaded, "this node's buffer for {} is full, or this sender has used up its share",
                    buffer_name);
}

}  // namespace

class IngestGateway::Pipeline {
 public:
  Pipeline(NodeEnvironment environment, PieceSender::LocalWriter local_writer, const IngestOptions& options)
      : runtime_(environment.runtime),
        directory_(environment.directory),
        key_pool_(runtime_),
        max_request_bytes_(options.max_request_bytes),
        decode_(options.decode),
        router_(*environment.directory.get_map()),
        piece_budget_(options.buffer_bytes / 2),
        sender_(environment, std::move(local_writer), options.part_interval, options.request_timeout),
        window_(runtime_, options.part_interval, [this] { return sender_.is_congested(); }),
        body_budget_(options.buffer_bytes / 2),
        decode_permits_(runtime_, kMaxWorkerDecodeCount),
        small_decode_permits_(runtime_, kMaxWorkerDecodeCount) {}

  Task<Result<InsertResult>> insert_batch(InsertRequest request) {
    ++statistics_.active_request_count;
    const absl::Cleanup end_request = [this] { --statistics_.active_request_count; };
    const uint64_t upload_bytes = request.body.size();
    Result<InsertResult> result = co_await store_batch(std::move(request));
    if (result) co_return result;
    ++statistics_.failed_request_counts[result.get_error().code];
    if (result.get_error().code == ErrorCode::kOverloaded)
      co_await sleep_until(runtime_, reserve_refusal_time(upload_bytes));
    co_return result;
  }

  IngestStatistics get_statistics() const {
    IngestStatistics statistics = statistics_;
    statistics.resent_piece_count = sender_.get_resent_piece_count();
    statistics.admission_limit_bytes = window_.get_limit().value_or(0);
    statistics.buffered_bytes = body_budget_.get_used_bytes() + piece_budget_.get_used_bytes();
    return statistics;
  }

  std::optional<uint64_t> get_upload_limit() {
    // A busy event loop alone is no reason to spare the link.
    if (!sender_.are_most_pieces_late()) return std::nullopt;
    window_.update_limit();
    return window_.get_limit();
  }

 private:
  using DecodeFuture = Future<Result<DecodedBatch>>;

  Task<Result<InsertResult>> store_batch(InsertRequest request) {
    if (const Status quorum = sender_.check_quorum(); !quorum) co_return quorum.get_error();

    const uint64_t byte_count = std::min(estimate_body_bytes(request), max_request_bytes_);
    const uint64_t share = select_share(request, byte_count);
    const uint64_t cost = byte_count + kRequestOverheadCost;
    AdmissionWindow::Permit permit = window_.try_admit(share, cost);
    if (!permit) permit = co_await wait_for_admission(share, cost);
    if (!permit) {
      co_return Error{ErrorCode::kOverloaded, "the cluster is overloaded, and this sender has used its share"};
    }

    request.format_version = directory_.get_map()->format_version;
    const BodyFormat format = request.format;
    const bool is_sender_waiting = request.is_sender_waiting;
    const std::shared_ptr<uint64_t> sender_service_hash = request.sender_service_hash;
    std::optional<Result<DecodedBatch>> batch = decode_inline(request, byte_count);
    if (batch) {
      std::string().swap(request.body);
    } else {
      batch = co_await start_worker_decode(std::move(request), share, byte_count).wait_until(kNoDeadline);
    }
    if (!*batch) co_return batch->get_error();

    BatchKeyLease key_lease(key_pool_, (*batch)->content_hash, (*batch)->identifies_retry);
    const BatchKey key = key_lease.get_key();
    FairBudget::Reservation reservation = reserve_pieces(**batch, key, sender_service_hash.get());
    if (!reservation) co_return make_overload_error("decoded lines");
    const auto replies =
        co_await sender_.send_pieces(make_piece_requests(**batch, key, is_sender_waiting), std::move(reservation));
    if (!replies) co_return replies.get_error();
    key_lease.mark_acknowledged();
    window_.record_acknowledgement(cost);
    co_return record_success(format, std::move(**batch), key, *replies);
  }

  // The first refusal is immediate. Small bodies do not wait behind large ones.
  TimePoint reserve_refusal_time(uint64_t upload_bytes) {
    const TimePoint now = runtime_.get_time();
    const Duration upload_spacing = kRefusalSpacingPerByte * static_cast<int64_t>(upload_bytes);
    TimePoint& next_time = upload_spacing > kRefusalSpacing ? next_large_refusal_time_ : next_small_refusal_time_;
    const TimePoint time = std::clamp(next_time, now, now + kMaxRefusalDelay);
    next_time = time + std::max(upload_spacing, kRefusalSpacing);
    return time;
  }

  Task<AdmissionWindow::Permit> wait_for_admission(uint64_t share, uint64_t cost) {
    const FairBudget::Reservation reservation = body_budget_.reserve_bytes(share, cost);
    if (!reservation) co_return AdmissionWindow::Permit();
    co_return co_await window_.wait_for_admission(share, cost);
  }

  // Returns std::nullopt if the request is too large for the event loop thread.
  std::optional<Result<DecodedBatch>> decode_inline(InsertRequest& request, uint64_t byte_count) {
    const TimePoint start = runtime_.get_time();
    const bool has_inline_time = inline_debt_end_ <= start + kMaxInlineDebt;
    if (byte_count > (has_inline_time ? kMaxInlineBytes : kAlwaysInlineBytes)) return std::nullopt;
    const uint64_t max_bytes = std::min(max_request_bytes_, 4 * kMaxInlineBytes);
    Result<DecodedBatch> batch =
        capture_failure([&] { return decode_(request, router_, runtime_.get_unix_time_ns(), max_bytes); });
    if (has_inline_time) {
      inline_debt_end_ = std::max(inline_debt_end_, start) + (kInlineTimeDivisor * (runtime_.get_time() - start));
    }
    if (!batch && batch.get_error().code == ErrorCode::kTooLarge) return std::nullopt;
    return batch;
  }

  DecodeFuture start_worker_decode(InsertRequest request, uint64_t share, uint64_t byte_count) {
    const DecodeFuture batch(runtime_);
    if (FairBudget::Reservation reservation = body_budget_.reserve_bytes(share, byte_count)) {
      Semaphore& permits = byte_count <= kMaxSmallBodyBytes ? small_decode_permits_ : decode_permits_;
      tasks_.spawn_task(decode_on_worker(std::move(request), std::move(reservation), permits, batch));
    } else {
      batch.set_value(make_overload_error("request bodies"));
    }
    return batch;
  }

  // Outlives a cancelled request, so that its body stays charged for as long as the work queue holds it.
  Task<> decode_on_worker(InsertRequest request, FairBudget::Reservation /*reservation*/, Semaphore& permits,
                          DecodeFuture batch) {
    auto decode = [request = std::move(request), router = router_, arrival_time_ns = runtime_.get_unix_time_ns(),
                   max_bytes = max_request_bytes_, decode_request = decode_]() mutable {
      InsertRequest owned_request = std::move(request);
      return decode_request(owned_request, router, arrival_time_ns, max_bytes);
    };
    const Semaphore::Permit permit = co_await permits.acquire_permit();
    batch.set_value(co_await run_work(runtime_, WorkClass::kDecode, std::move(decode)));
  }

  // Also sets `sender_service_hash`, unless it is null, to the service that is charged.
  FairBudget::Reservation reserve_pieces(const DecodedBatch& batch, BatchKey key, uint64_t* sender_service_hash) {
    uint64_t row_bytes = 0;
    for (const DecodedPiece& piece : batch.pieces) row_bytes += piece.rows.size();
    const uint64_t service_hash = sample_service_hash(batch, row_bytes, key);
    if (sender_service_hash != nullptr) *sender_service_hash = service_hash;
    return piece_budget_.reserve_bytes(service_hash, row_bytes + (kPieceOverheadBytes * (batch.pieces.size() + 1)));
  }

  bool is_grant_needed(const DecodedPiece& piece) const {
    return piece.rows.size() > kMaxUngrantedBytes ||
           (piece.is_single_service && piece.rows.size() >= kMinGrantedPieceBytes &&
            piece_budget_.get_service_bytes(piece.service_hash) > kMaxUngrantedBytes);
  }

  // Moves the rows out of `batch`.
  std::vector<InsertPieceRequest> make_piece_requests(DecodedBatch& batch, BatchKey key, bool is_sender_waiting) {
    std::vector<InsertPieceRequest> requests;
    requests.reserve(batch.pieces.size());
    for (DecodedPiece& piece : batch.pieces) {
      const bool needs_grant = is_grant_needed(piece);
      requests.push_back({.shard = router_.select_shard(piece.group, key),
                          .batch = {key, std::move(piece.rows)},
                          .service_hash = piece.service_hash,
                          .is_sender_waiting = is_sender_waiting,
                          .needs_grant = needs_grant});
    }
    statistics_.piece_count += requests.size();
    return requests;
  }

  InsertResult record_success(BodyFormat format, DecodedBatch batch, BatchKey key,
                              const std::vector<InsertPieceReply>& replies) {
    InsertResult result{.report = std::move(batch.report)};
    for (size_t index = 0; index < replies.size(); ++index) {
      result.positions[router_.select_shard(batch.pieces[index].group, key)] = replies[index].position;
      if (replies[index].is_duplicate) result.deduplicated_line_count += batch.pieces[index].row_count;
    }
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
  BatchKeyPool key_pool_;
  uint64_t max_request_bytes_;
  decltype(IngestOptions::decode) decode_;
  ShardRouter router_;
  FairBudget piece_budget_;  // Outlives sender_, which holds reservations.
  PieceSender sender_;
  AdmissionWindow window_;
  FairBudget body_budget_;
  Semaphore decode_permits_;
  Semaphore small_decode_permits_;
  // When the time spent on inline decoding so far falls back to its share.
  TimePoint inline_debt_end_;
  TimePoint next_small_refusal_time_;
  TimePoint next_large_refusal_time_;
  IngestStatistics statistics_;
  TaskScope tasks_;
};

IngestGateway::IngestGateway(NodeEnvironment environment, PieceSender::LocalWriter local_writer, IngestOptions options)
    : options_(std::move(options)),
      pipeline_(std::make_unique<Pipeline>(environment, std::move(local_writer), options_)) {}

IngestGateway::~IngestGateway() = default;

Task<Result<InsertResult>> IngestGateway::insert_batch(InsertRequest request) {
  return pipeline_->insert_batch(std::move(request));
}

std::optional<uint64_t> IngestGateway::get_upload_limit() { return pipeline_->get_upload_limit(); }

IngestStatistics IngestGateway::get_statistics() const { return pipeline_->get_statistics(); }

}  // namespace wintrail
