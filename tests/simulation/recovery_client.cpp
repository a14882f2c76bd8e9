#include "simulation/recovery_client.h"

#include "part/row_batch.h"
#include "recovery/quarantine_run.h"
#include "recovery/row_search.h"
#include "simulation/fault_injector.h"

namespace wintrail {
namespace {

constexpr int kMaxInsertAttemptCount = 3;

SearchRowsRequest make_search(const TestPiece& piece) {
  RowSearchBuilder builder;
  std::string buffer;
  visit_batch_rows(make_insert_request(piece).batch.rows, [&](const Row& row) {
    builder.add_row(row.service, row.timestamp_ns, compute_row_checksum(row, buffer));
  });
  return builder.finish();
}

}  // namespace

Task<> RecoveryClient::generate_runs() {
  cluster_.get_checker().record_quarantine_run();
  TaskScope runs;
  const auto max_gap = random_.draw_element<Duration>({300ms, 2s, 8s});
  while (true) {
    co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, max_gap));
    if (pieces_.empty() || random_.draw_bool(0.3))
      pieces_.push_back(routed_client_.make_batch({random_.draw_element(kRoutedServices)}).front());
    runs.spawn_task(recover_piece(random_.draw_bool(0.7) ? pieces_.back() : random_.draw_element(pieces_)));
  }
}

// Returning blocks are quarantined until its end, which a fault may prevent, and searched from then on.
Task<> RecoveryClient::recover_piece(TestPiece piece) {
  const auto run = co_await cluster_.run_on_node<QuarantineRun>(
      draw_node(), [](NodeProcess& process) { return begin_quarantine_run(process.get_environment()); });
  if (!run) co_return;
  const auto found = co_await cluster_.run_on_node<RowSearchResult>(draw_node(), [piece](NodeProcess& process) {
    return search_cluster_rows(process.get_environment(), make_search(piece));
  });
  if (!found) co_return;
  // If a tenant's retention has removed the piece, the checker would take its new copy for a duplicate.
  const bool is_absent = found->row_counts.at(0) == 0 && !cluster_.get_checker().may_be_deleted(piece.id);
  cluster_.print_trace("operator: run {} finds {} copies of piece {}", run->id, found->row_counts.at(0), piece.id);
  piece.quarantine_run_id = run->id;
  // A suspended process sends its insert late.
  co_await sleep_for(cluster_.get_clock(), random_.draw_skewed_duration(4s));
  for (int attempt = 1; is_absent; ++attempt) {
    if (co_await routed_client_.insert_batch(draw_node(), {piece})) {
      cluster_.count_event("quarantine run inserted");
      break;
    }
    if (attempt == kMaxInsertAttemptCount) co_return;
  }
  const Status status = co_await cluster_.run_on_node<Ok>(
      draw_node(), [id = run->id](NodeProcess& process) { return end_quarantine_run(*process.directory, id); });
  if (status) cluster_.count_event("quarantine run ended");
}

}  // namespace wintrail
