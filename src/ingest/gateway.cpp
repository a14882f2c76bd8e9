#include "ingest/gateway.h"

#include <bit>

#include "common/fair_budget.h"
#include "ingest/batch_decoder.h"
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
constexpr size_t kMaxWorkerDecodeCount = 4;
// The coroutine frames, timers and connection of a request, which outweigh the rows of a small one.
constexpr uint64_t kPieceOverheadBytes = 1024;

uint64_t estimate_body_bytes(const InsertRequest& request) {
  const bool is_snappy = request.compression == Compression::kNone && request.format == BodyFormat::kLokiProtobuf;
  return estimate_decompressed_size(request.body, is_snappy ? Compression::kSnappy : request.compression);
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
        max_request_bytes_(options.max_request_bytes),
        router_(*environment.directory.get_map()),
        sender_(environment, std::move(local_writer), options.part_interval, options.request_timeout),
        body_budget_(options.buffer_bytes / 2),
        piece_budget_(options.buffer_bytes / 2),
        decode_permits_(runtime_, kMaxWorkerDecodeCount) {}

  Task<Result<InsertResult>> insert_batch(InsertRequest request) {
    ++statistics_.active_request_count;
    const absl::Cleanup end_request = [this] { --statistics_.active_request_count; };
    if (const Status quorum = sender_.check_quorum(); !quorum) co_return record_failure(quorum.get_error());

    const BodyFormat format = request.format;
    const bool is_sender_waiting = request.is_sender_waiting;
    std::optional<Result<DecodedBatch>> batch = decode_inline(request);
    if (batch) {
      std::string().swap(request.body);
    } else {
      batch = co_await start_worker_decode(std::move(request)).wait_until(kNoDeadline);
    }
    if (!*batch) co_return record_failure(batch->get_error());

    std::vector<FairBudget::Reservation> reservations;
    if (!reserve_pieces(**batch, reservations)) co_return record_failure(make_overload_error("decoded lines"));
    const BatchKey key = (*batch)->key ? *(*batch)->key : draw_batch_key();
    const auto replies = co_await sender_.send_pieces(make_piece_requests(**batch, key, is_sender_waiting));
    if (!replies) co_return record_failure(replies.get_error());
    co_return record_success(format, std::move(**batch), key, *replies);
  }

  IngestStatistics get_statistics() const {
    IngestStatistics statistics = statistics_;
    statistics.resent_piece_count = sender_.get_resent_piece_count();
    statistics.buffered_bytes = body_budget_.get_used_bytes() + piece_budget_.get_used_bytes();
    return statistics;
  }

 private:
  using DecodeFuture = Future<Result<DecodedBatch>>;

  // Returns std::nullopt if the request is too large for the event loop thread.
  std::optional<Result<DecodedBatch>> decode_inline(InsertRequest& request) {
    const TimePoint start = runtime_.get_time();
    const bool has_inline_time = inline_debt_end_ <= start + kMaxInlineDebt;
    if (estimate_body_bytes(request) > (has_inline_time ? kMaxInlineBytes : kAlwaysInlineBytes)) return std::nullopt;
    const uint64_t max_bytes = std::min(max_request_bytes_, 4 * kMaxInlineBytes);
    Result<DecodedBatch> batch =
        capture_failure([&] { return decode_batch(request, router_, runtime_.get_unix_time_ns(), max_bytes); });
    if (has_inline_time) {
      inline_debt_end_ = std::max(inline_debt_end_, start) + (kInlineTimeDivisor * (runtime_.get_time() - start));
    }
    if (!batch && batch.get_error().code == ErrorCode::kTooLarge) return std::nullopt;
    return batch;
  }

  DecodeFuture start_worker_decode(InsertRequest request) {
    const DecodeFuture batch(runtime_);
    // Services are unknown before decoding. A storm's requests are alike in size, so each power of two gets a share.
    const uint64_t byte_count = std::min(estimate_body_bytes(request), max_request_bytes_);
    const uint64_t share = compute_checksum(request.parameters.default_service) + std::bit_width(byte_count);
    if (FairBudget::Reservation reservation = body_budget_.reserve_bytes(share, byte_count)) {
      tasks_.spawn_task(decode_on_worker(std::move(request), std::move(reservation), batch));
    } else {
      batch.set_value(make_overload_error("request bodies"));
    }
    return batch;
  }

  // Outlives a cancelled request, so that its body stays charged for as long as the work queue holds it.
  Task<> decode_on_worker(InsertRequest request, FairBudget::Reservation /*reservation*/, DecodeFuture batch) {
    auto decode = [request = std::move(request), router = router_, arrival_time_ns = runtime_.get_unix_time_ns(),
                   max_bytes = max_request_bytes_]() mutable {
      InsertRequest owned_request = std::move(request);
      return decode_batch(owned_request, router, arrival_time_ns, max_bytes);
    };
    const Semaphore::Permit permit = co_await decode_permits_.acquire_permit();
    batch.set_value(co_await run_work(runtime_, WorkClass::kDecode, std::move(decode)));
  }

  // The pieces of a request that finds the budget empty are always admitted, so that none is refused forever.
  bool reserve_pieces(const DecodedBatch& batch, std::vector<FairBudget::Reservation>& reservations) {
    const bool is_alone = piece_budget_.get_used_bytes() == 0;
    reservations.reserve(batch.pieces.size());
    for (const DecodedPiece& piece : batch.pieces) {
      reservations.push_back(piece_budget_.reserve_bytes(piece.service_hash, piece.rows.size() + kPieceOverheadBytes));
      if (!reservations.back() && !is_alone) return false;
    }
    return true;
  }

  BatchKey draw_batch_key() {
    const uint64_t bits = runtime_.draw_random();
    return {static_cast<uint32_t>(bits >> 32), static_cast<uint32_t>(bits),
            static_cast<uint32_t>(runtime_.draw_random())};
  }

  // Moves the rows out of `batch`.
  std::vector<InsertPieceRequest> make_piece_requests(DecodedBatch& batch, BatchKey key, bool is_sender_waiting) {
    std::vector<InsertPieceRequest> requests;
    requests.reserve(batch.pieces.size());
    for (DecodedPiece& piece : batch.pieces) {
      requests.push_back({.shard = router_.select_shard(piece.group, key),
                          .batch = {key, std::move(piece.rows)},
                          .service_hash = piece.service_hash,
                          .is_sender_waiting = is_sender_waiting});
    }
    statistics_.piece_count += requests.size();
    return requests;
  }

  Error record_failure(const Error& error) {
    ++statistics_.failed_request_counts[error.code];
    return error;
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
  uint64_t max_request_bytes_;
  ShardRouter router_;
  PieceSender sender_;
  FairBudget body_budget_;
  FairBudget piece_budget_;
  Semaphore decode_permits_;
  // When the time spent on inline decoding so far falls back to its share.
  TimePoint inline_debt_end_;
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

IngestStatistics IngestGateway::get_statistics() const { return pipeline_->get_statistics(); }

}  // namespace wintrail
