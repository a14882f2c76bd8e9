#include "ingest/admission.h"

#include <bit>

#include "ingest/decompressor.h"

namespace wintrail {
namespace {

// How long an upload pauses for the credit of its size class while its own flow has some.
constexpr Duration kMaxClassPause = 500ms;
constexpr Duration kArrivalPollPeriod = 100ms;

uint64_t estimate_body_bytes(const InsertRequest& request) {
  const bool is_snappy = request.compression == Compression::kNone && request.format == BodyFormat::kLokiProtobuf;
  return estimate_decompressed_size(request.body, is_snappy ? Compression::kSnappy : request.compression);
}

uint64_t get_sender_service_hash(const InsertRequest& request) {
  return request.sender_service_hash ? *request.sender_service_hash : 0;
}

// Services are unknown before decoding. Senders of many share one flow, in which the newest request can go first. A
// connection mostly repeats its services. A new one, or one that a proxy shares between services, tells less, but a
// storm's requests are still alike in size, so each power of two is a flow.
Flow select_flow(const InsertRequest& request, uint64_t byte_count) {
  const std::string& named_service = request.parameters.default_service;
  const uint64_t service_hash =
      named_service.empty() ? get_sender_service_hash(request) : compute_checksum(named_service);
  if (service_hash == Admission::kMixedSender) return {hash_tenant(request.tenant), kMixedServices};
  return {hash_tenant(request.tenant), service_hash + std::bit_width(byte_count)};
}

// The kernel accepts bytes without credit. If it holds most of what remains of a body, a pause or a refusal would waste
// more of the link than it saves.
bool has_mostly_arrived(const BodyProgress& progress) {
  return progress.declared_bytes && progress.count_unread_bytes &&
         2 * progress.count_unread_bytes() >= *progress.declared_bytes - progress.received_bytes;
}

Error make_credit_error() {
  return {ErrorCode::kOverloaded, "the cluster is overloaded, and this sender has used its share"};
}

}  // namespace

Error make_buffer_error(std::string_view buffer_name) {
  return make_error(ErrorCode::kOverloaded, "this node's buffer for {} is full, or this sender has used up its share",
                    buffer_name);
}

Admission::Admission(NodeEnvironment environment, const IngestOptions& options, const GatewayHealth& health)
    : runtime_(environment.runtime),
      link_(environment.flow_control.link),
      health_(health),
      max_request_bytes_(options.max_request_bytes),
      body_budget_(options.buffer_bytes / 2),
      row_budget_(options.buffer_bytes / 2),
      credits_(runtime_, options.part_interval) {}

// A paused upload holds no credit, because its client may be slow. So it polls instead of queueing.
Task<Status> Admission::wait_for_upload_credit(InsertRequest& request, BodyProgress progress) {
  link_.record_upload_arrival(request.upload_id);
  const uint64_t upload_bytes = progress.declared_bytes.value_or(progress.received_bytes);
  const uint64_t byte_count = upload_bytes + kRequestOverheadBytes;
  const Flow flow = select_flow(request, byte_count);
  const TimePoint start_time = runtime_.get_time();
  const TimePoint deadline = start_time + get_max_credit_wait(request, upload_bytes) - request.credit_wait_time;
  bool has_credit = false;
  for (Duration max_delay = 10ms;; max_delay = std::min<Duration>(2 * max_delay, 500ms)) {
    // Queued requests take their class's credit before any poll sees it, so only a body can get its turn there. A body
    // of one step has arrived anyway, and a pause would only use up its client's timeout.
    const bool ignores_class = upload_bytes <= kBodyStepBytes ||
                               request.credit_wait_time + (runtime_.get_time() - start_time) >= kMaxClassPause;
    has_credit = (ignores_class ? credits_.has_flow_credit(flow) : credits_.has_credit(flow, byte_count)) &&
                 has_row_buffer(request, byte_count);
    if (has_credit || runtime_.get_time() >= deadline) break;
    const Duration delay(runtime_.draw_random() % max_delay.count());
    co_await sleep_until(runtime_, std::min(deadline, runtime_.get_time() + delay));
  }
  const bool is_first_step = progress.received_bytes == 0;
  if (upload_bytes > kBodyStepBytes && (has_credit || !is_first_step)) {
    if (request.upload_id == 0) request.upload_id = ++last_upload_id_;
    // Uploads that have started go first, or they would all finish late. The newest of the others follows, because
    // its client is the least likely to time out.
    UntimedOptions options{.position = is_first_step ? QueuePosition::kBehindFront : QueuePosition::kFront,
                           .upload_id = request.upload_id,
                           .size_class = static_cast<size_t>(std::bit_width(upload_bytes))};
    if (is_first_step) options.timeout = deadline - runtime_.get_time();
    has_credit = co_await wait_for_link_credit(flow, progress, options);
  }
  request.credit_wait_time += runtime_.get_time() - start_time;
  if (has_credit || !is_first_step) co_return Ok{};
  co_return make_credit_error();
}

// A body that arrives during the wait ends it.
Task<bool> Admission::wait_for_link_credit(Flow flow, const BodyProgress& progress, UntimedOptions options) {
  if (link_.has_capacity()) co_return co_await link_.wait_for_untimed_credit(flow, progress.next_bytes, options);
  TaskGroup<bool> wait(runtime_);
  while (!has_mostly_arrived(progress)) {
    if (wait.empty()) wait.spawn_task(link_.wait_for_untimed_credit(flow, progress.next_bytes, options));
    if (const auto has_credit = co_await wait.wait_for_result(runtime_.get_time() + kArrivalPollPeriod)) {
      co_return *has_credit;
    }
  }
  co_return true;
}

Task<Result<Admission::Ticket>> Admission::admit_request(const InsertRequest& request) {
  link_.record_upload_arrival(request.upload_id);
  Ticket ticket{.body_bytes = std::min(estimate_body_bytes(request), max_request_bytes_)};
  const uint64_t byte_count = ticket.body_bytes + kRequestOverheadBytes;
  ticket.flow = select_flow(request, byte_count);
  ticket.body_reservation =
      body_budget_.reserve_bytes(ticket.flow.get_hash(), request.body.size() + kRequestOverheadBytes);
  if (!ticket.body_reservation) co_return make_buffer_error("request bodies");
  if (has_row_buffer(request, byte_count)) ticket.credit = credits_.try_acquire_credit(ticket.flow, byte_count);
  if (!ticket.credit) ticket.credit = co_await wait_for_credit(request, ticket.flow, byte_count);
  if (!ticket.credit) co_return make_credit_error();
  co_return ticket;
}

std::shared_ptr<Admission::Ticket> Admission::share_ticket(Ticket ticket) {
  return {new Ticket(std::move(ticket)), [this](const Ticket* shared) {
            delete shared;
            credits_.serve_waiters();
          }};
}

void Admission::record_transfer(Ticket& ticket) {
  if (ticket.credit) ticket.commit = credits_.redeem_credit(std::move(ticket.credit));
}

void Admission::record_response(Ticket& ticket, bool is_acknowledged) {
  ticket.credit.reset();
  if (ticket.commit) ticket.commit->record_response(ticket.commit, is_acknowledged);
}

void Admission::add_statistics(IngestStatistics& statistics) const {
  statistics.delayed_request_count = delayed_request_count_;
  statistics.buffered_bytes = body_budget_.get_used_bytes() + row_budget_.get_used_bytes();
  statistics.backlog_bytes = credits_.get_held_bytes();
}

// A client repeats a refused request soon, so only the time until the refusal bounds what its retries cost.
Task<> Admission::delay_refusal(ErrorCode code, uint64_t upload_bytes, bool is_admitted, TimePoint start_time) {
  const TimePoint deadline = start_time + kMaxWaitTime;
  // A body of one step has crossed the link without credit, and so will its retry.
  const bool has_used_link = code == ErrorCode::kOverloaded && upload_bytes <= kBodyStepBytes;
  // Reading and refusing a body takes about half the CPU time of storing it.
  const bool has_used_cpu = (code == ErrorCode::kOverloaded || code == ErrorCode::kNoQuorum) && credits_.is_saturated();
  // A writer's refusal does not show that uploads fill this link: a slow network makes it look congested too.
  if (has_used_cpu || (has_used_link && !is_admitted && link_.is_congested())) {
    co_await sleep_until(runtime_, deadline);
  } else if (has_used_link) {
    co_await link_.wait_for_discard_credit(upload_bytes, /*has_started=*/false, deadline - runtime_.get_time());
  }
}

// How long a request waits for credit before it is refused. A refused body is uploaded again, often at once, so the
// wait also bounds what one connection's retries cost.
Duration Admission::get_max_credit_wait(const InsertRequest& request, uint64_t upload_bytes) const {
  // This connection will close, so the retry can reach a faster gateway, after its Retry-After of a second.
  if (is_connection_closing(request)) return 1s;
  return std::min<Duration>(2s + (3us * static_cast<int64_t>(upload_bytes)), kMaxWaitTime);
}

// The sender's service is a guess, which is wrong on a shared connection. A small body is cheap to decode, so only
// its true service counts, when its rows are reserved.
bool Admission::has_row_buffer(const InsertRequest& request, uint64_t byte_count) const {
  return byte_count <= kBodyStepBytes + kRequestOverheadBytes ||
         row_budget_.has_capacity(get_sender_service_hash(request), byte_count);
}

Task<ClientCredits::Credit> Admission::wait_for_credit(const InsertRequest& request, Flow flow, uint64_t byte_count) {
  ++delayed_request_count_;
  // A refusal now would waste the upload, so a body that was admitted late still gets some time.
  const TimePoint deadline =
      runtime_.get_time() +
      std::max<Duration>(get_max_credit_wait(request, request.body.size()) - request.credit_wait_time, 1s);
  return credits_.wait_for_credit(flow, byte_count, deadline,
                                  [this, &request, byte_count] { return has_row_buffer(request, byte_count); });
}

}  // namespace wintrail
