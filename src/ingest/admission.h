// Decides when a gateway reads and decodes an insert, and when it refuses one. For the event loop thread.
#pragma once

#include "ingest/client_credits.h"
#include "ingest/gateway.h"

namespace wintrail {

Error make_buffer_error(std::string_view buffer_name);

class Admission {
 public:
  // The body size whose CPU time and memory equal those of an empty request.
  static constexpr uint64_t kRequestOverheadBytes = 4 << 10;
  // The latest time after its arrival at which a request is refused. Many clients time out after 5 s, and reconnect.
  static constexpr Duration kMaxWaitTime = 3500ms;

  // The InsertRequest::sender_service_hash of a sender whose batches mix many services.
  static constexpr uint64_t kMixedSender = UINT64_MAX;

  // What an admitted request holds. Must not outlive the Admission.
  struct Ticket {
    Flow flow;
    // The declared size after decompression.
    uint64_t body_bytes = 0;
    FairBudget::Reservation body_reservation;
    ClientCredits::Credit credit;
    CommitWindow::Reservation commit;
  };

  Admission(NodeEnvironment environment, const IngestOptions& options, const GatewayHealth& health);

  // See IngestGateway::wait_for_upload_credit.
  Task<Status> wait_for_upload_credit(InsertRequest& request, BodyProgress progress);
  // Yields kOverloaded if the request cannot start in time.
  Task<Result<Ticket>> admit_request(const InsertRequest& request);
  // The end of the last copy lets waiting requests in.
  std::shared_ptr<Ticket> share_ticket(Ticket ticket);
  // The writers have the request's rows.
  void record_transfer(Ticket& ticket);
  // The client gets its response, or has left. The rest of the ticket should last until the writers have answered.
  static void record_response(Ticket& ticket, bool is_acknowledged);
  // Precedes the response to a failed request that arrived at `start_time`.
  Task<> delay_refusal(ErrorCode code, uint64_t upload_bytes, bool is_admitted, TimePoint start_time);

  // For decoded rows, by service. Call serve_waiters after releasing some.
  FairBudget& get_row_budget() { return row_budget_; }
  void serve_waiters() { credits_.serve_waiters(); }

  // True if this gateway has sent its clients away since the request's connection was opened.
  bool is_connection_closing(const InsertRequest& request) const {
    return health_.get_demotion_start_time() > request.connection_start_time;
  }
  bool is_short_of_cpu() { return credits_.is_saturated(); }
  void add_statistics(IngestStatistics& statistics) const;

 private:
  Duration get_max_credit_wait(const InsertRequest& request, uint64_t upload_bytes) const;
  bool has_row_buffer(const InsertRequest& request, uint64_t byte_count) const;
  Task<bool> wait_for_link_credit(Flow flow, const BodyProgress& progress, UntimedOptions options);
  Task<ClientCredits::Credit> wait_for_credit(const InsertRequest& request, Flow flow, uint64_t byte_count);

  Runtime& runtime_;
  LinkWindow& link_;
  const GatewayHealth& health_;
  uint64_t max_request_bytes_;
  FairBudget body_budget_;
  FairBudget row_budget_;
  ClientCredits credits_;
  uint64_t delayed_request_count_ = 0;
  uint64_t last_upload_id_ = 0;
};

}  // namespace wintrail
