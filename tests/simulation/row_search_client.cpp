#include "simulation/row_search_client.h"

#include "part/service_alias.h"
#include "recovery/block_quarantine.h"
#include "simulation/convergence.h"
#include "support/string_file.h"

namespace wintrail {
namespace {

constexpr int kBlocksPerSearch = 4;

}  // namespace

Task<> RowSearchClient::generate_searches() {
  TaskScope searches;
  while (true) {
    co_await sleep_for(cluster_.get_clock(), random_.draw_duration(0s, 2s));
    searches.spawn_task(check_search(draw_search()));
  }
}

RowSearchClient::Search RowSearchClient::draw_search() {
  PromiseChecker& checker = cluster_.get_checker();
  RowSearchBuilder builder;
  std::map<uint64_t, PieceId> row_pieces;
  std::string buffer;
  const auto add_row = [&](RowLocation /*location*/, const Row& row) {
    if (is_alias_key(row.service)) return;
    const uint64_t checksum = compute_row_checksum(row, buffer);
    row_pieces[checksum] = get_row_piece(row.timestamp_ns);
    builder.add_row(row.service, row.timestamp_ns, checksum);
  };
  for (int count = 0; count < kBlocksPerSearch; ++count) {
    const auto& blocks =
        checker.get_model(ShardId(random_.draw_index(cluster_.get_options().get_max_shard_count()))).get_blocks();
    if (blocks.empty()) continue;
    // The latest block is the one that a stale replica lacks.
    const ModelBlock& block = random_.draw_bool(0.5) ? blocks.back() : blocks[random_.draw_index(blocks.size())];
    const WrittenPart* const part = checker.get_inventory().find_written_part(block.entry->entry.part.summary.checksum);
    if (part != nullptr) visit_part_rows(make_part_input(SharedBytes(std::string(part->contents))), add_row);
  }
  Search search{builder.finish()};
  for (const uint64_t checksum : search.request.checksums) search.pieces.push_back(row_pieces.at(checksum));
  return search;
}

Task<Result<RowSearchResult>> RowSearchClient::send_search(SearchRowsRequest request) {
  return cluster_.run_on_node<RowSearchResult>(
      random_.draw_element(cluster_.get_nodes()),
      [request](NodeProcess& process) { return search_cluster_rows(process.get_environment(), request); });
}

bool RowSearchClient::is_required(PieceId id) {
  PromiseChecker& checker = cluster_.get_checker();
  return checker.is_protected(id) && !checker.may_be_deleted(id) &&
         std::ranges::none_of(checker.get_piece_blocks(id), &ModelBlock::is_dropped);
}

Task<> RowSearchClient::check_search(Search search) {
  PromiseChecker& checker = cluster_.get_checker();
  const TimePoint start_time = cluster_.get_time();
  std::set<PieceId> required_pieces(search.pieces.begin(), search.pieces.end());
  std::erase_if(required_pieces, [this](PieceId id) { return !is_required(id); });
  const auto result = co_await send_search(search.request);
  cluster_.count_event(result ? "row search answered" : "row search refused");
  if (!result) co_return;
  for (size_t index = 0; index < search.pieces.size(); ++index) {
    const PieceId id = search.pieces[index];
    const uint64_t row_count = result->row_counts.at(index);
    if (row_count == 0 && required_pieces.contains(id) && is_required(id))
      checker.report_violation("row search: a row of acknowledged piece {} counts as absent", id);
    if (row_count > checker.get_piece_blocks(id).size())
      checker.report_violation("row search: a row of piece {} has the count {}", id, row_count);
    for (const uint64_t deletion_id : cluster_.get_deletion_checker().list_acknowledged_deletions(id, start_time)) {
      cluster_.count_event("row search for a deleted piece");
      if (row_count > 0 && !checker.is_stored_twice(id))
        checker.report_violation("row search: piece {} counts as stored after deletion {}", id, deletion_id);
      if (!result->may_lack_deletions && std::ranges::count(result->deletions, deletion_id, &DeletionRequest::id) == 0)
        checker.report_violation("row search: deletion {} of piece {} is not listed", deletion_id, id);
    }
  }
}

void RowSearchClient::check_exact_counts() {
  const Search search = draw_search();
  // Parts may expire meanwhile.
  const auto earlier_pieces = read_cluster_pieces(cluster_);
  const auto result = cluster_.run_call(send_search(search.request));
  const auto later_pieces = read_cluster_pieces(cluster_);
  if (!result || !earlier_pieces || !later_pieces || *earlier_pieces != *later_pieces) return;
  cluster_.count_event("row search compared with a read");
  for (size_t index = 0; index < search.pieces.size(); ++index) {
    const PieceId id = search.pieces[index];
    if (result->row_counts.at(index) == later_pieces->count(id)) continue;
    cluster_.get_checker().report_violation("row search: a row of piece {} has the count {}, but a read shows {}", id,
                                            result->row_counts.at(index), later_pieces->count(id));
  }
}

}  // namespace wintrail
