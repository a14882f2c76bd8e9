#include "simulation/test_pieces.h"

#include <algorithm>
#include <array>

#include "common/checksum.h"
#include "part/reader.h"
#include "part/row_batch.h"
#include "part/service_key.h"
#include "support/rollup_model.h"
#include "support/string_file.h"

namespace wintrail {
namespace {

// A row's timestamp is its piece's id times this, plus its index in the piece.
constexpr uint64_t kMaxRowCount = 3;

uint64_t count_rows(PieceId id) { return 1 + id.value % kMaxRowCount; }

constexpr std::string_view kDefaultService = "service";

// Each tenant gets pieces of every row count. Half of the pieces have the default tenant.
std::string_view get_tenant(PieceId id) { return std::array{"", "red", "", "blue"}.at(id.value % 4); }

void check_tenants(const GranuleMatch& match, std::span<const int64_t> timestamps) {
  for (const ServiceRun& run : match.runs) {
    if (get_key_service(run.service) != kDefaultService) continue;
    for (const int64_t timestamp : timestamps.subspan(run.first_row, run.row_count)) {
      const PieceId id(timestamp / kMaxRowCount);
      if (get_key_tenant(run.service) == get_tenant(id)) continue;
      throw_failure(ErrorCode::kCorrupt, "piece {} has moved to tenant '{}'", id, get_key_tenant(run.service));
    }
  }
}

// Calls `visit` with each granule's index and timestamps.
void visit_timestamps(std::unique_ptr<PartInput> input,
                      const std::function<void(uint32_t, std::span<const int64_t>)>& visit) {
  static GranuleReader granule_reader;
  PartCache cache(1 << 20);
  const PartReader part(cache, PartId(1), std::move(input));
  for (const GranuleMatch& match : part.find_granules({.tenant = std::nullopt})) {
    granule_reader.open_granule(part, match.granule);
    check_tenants(match, granule_reader.read_timestamps());
    visit(match.granule->index, granule_reader.read_timestamps());
  }
}

void check_rollups(const SharedBytes& bytes) {
  PartCache cache(1 << 20);
  std::map<std::string, uint64_t> row_counts;
  for (const GranuleMatch& match : PartReader(cache, PartId(1), make_part_input(bytes)).find_granules({})) {
    for (const ServiceRun& run : match.runs) row_counts[std::string(run.service)] += run.row_count;
  }
  const part_model::RollupContent rollups = part_model::read_rollups(bytes);
  for (const auto& [service, row_count] : rollups.row_counts) {
    if (row_count == row_counts[service] || (row_count < row_counts[service] && !rollups.is_complete)) continue;
    throw_failure(ErrorCode::kCorrupt, "the rollups count {} of the {} rows of a service", row_count,
                  row_counts[service]);
  }
}

std::vector<int64_t> read_timestamps(std::string_view file_contents, const RowMask* mask) {
  std::vector<int64_t> timestamps;
  const SharedBytes bytes{std::string(file_contents)};
  check_rollups(bytes);
  visit_timestamps(make_part_input(bytes), [&](uint32_t granule, auto values) {
    const std::vector<uint32_t> masked_rows = mask != nullptr ? mask->list_rows(granule) : std::vector<uint32_t>();
    for (uint32_t row = 0; row < values.size(); ++row) {
      if (!std::ranges::binary_search(masked_rows, row)) timestamps.push_back(values[row]);
    }
  });
  return timestamps;
}

}  // namespace

BatchKey compute_piece_key(PieceId id) { return compute_batch_key("", std::to_string(id.value)); }

ShardBatch make_insert_request(const TestPiece& piece) {
  static RowBatchBuilder builder;
  const std::string name = std::to_string(piece.id.value);
  const std::string service =
      piece.service.empty() ? make_service_key(get_tenant(piece.id), kDefaultService) : piece.service;
  uint64_t bits = compute_checksum(name);
  for (uint64_t index = 0; index < count_rows(piece.id); ++index) {
    std::string message(piece.message_bytes, ' ');
    for (char& character : message) {
      bits = bits * 6364136223846793005U + 1;
      character = static_cast<char>(':' + (bits >> 58));
    }
    builder.add_row({static_cast<int64_t>(piece.id.value * kMaxRowCount + index), service, "info", message});
  }
  return {.shard = piece.shard,
          .batch = {piece.quarantine_run_id == 0 ? compute_piece_key(piece.id)
                                                 : compute_batch_key(name, std::to_string(piece.quarantine_run_id)),
                    builder.finish()},
          .service_hash = piece.service_hash,
          .is_sender_waiting = piece.is_sender_waiting,
          .retry_age = piece.retry_age,
          .usage = get_piece_usage(piece.id)};
}

std::map<PieceId, PieceOwner> read_piece_owners(std::string_view file_contents) {
  static GranuleReader granule_reader;
  PartCache cache(1 << 20);
  const PartReader part(cache, PartId(1), make_part_input(SharedBytes(std::string(file_contents))));
  std::map<PieceId, PieceOwner> owners;
  for (const GranuleMatch& match : part.find_granules({})) {
    granule_reader.open_granule(part, match.granule);
    for (const ServiceRun& run : match.runs) {
      for (const int64_t timestamp : granule_reader.read_timestamps().subspan(run.first_row, run.row_count))
        owners[get_row_piece(timestamp)] = {std::string(get_key_tenant(run.service)),
                                            get_key_service(run.service) != kDefaultService};
    }
  }
  return owners;
}

PieceUsage get_piece_usage(PieceId id) {
  const auto row_count = static_cast<uint32_t>(count_rows(id));
  return {row_count * kReceivedBytesPerRow, row_count};
}

void add_piece_rows(RowMask& mask, std::unique_ptr<PartInput> input, const std::set<PieceId>& pieces) {
  visit_timestamps(std::move(input), [&](uint32_t granule, auto timestamps) {
    std::vector<uint32_t> rows;
    for (uint32_t row = 0; row < timestamps.size(); ++row) {
      if (pieces.contains(PieceId(timestamps[row] / kMaxRowCount))) rows.push_back(row);
    }
    mask.add_rows(granule, rows);
  });
}

std::vector<PieceId> read_part_pieces(std::string_view file_contents, const RowMask* mask) {
  std::vector<int64_t> timestamps = read_timestamps(file_contents, mask);
  std::vector<PieceId> pieces;
  std::vector<int64_t> expected_timestamps;
  for (const int64_t timestamp : timestamps) {
    if (timestamp % kMaxRowCount != 0) continue;
    const PieceId id = pieces.emplace_back(timestamp / kMaxRowCount);
    for (uint64_t index = 0; index < count_rows(id); ++index) expected_timestamps.push_back(timestamp + index);
  }
  std::ranges::sort(timestamps);
  std::ranges::sort(expected_timestamps);
  if (timestamps != expected_timestamps) throw_failure(ErrorCode::kCorrupt, "a part holds only some rows of a piece");
  std::ranges::sort(pieces);
  return pieces;
}

Task<Result<InsertPieceReply>> insert_one_piece(ReplicaHost& host, ShardBatch piece) {
  const auto outcomes = co_await host.insert_pieces({piece.shard, {std::move(piece)}});
  if (!outcomes) co_return outcomes.get_error();
  const PieceOutcome& outcome = outcomes->front();
  if (outcome.error) co_return *outcome.error;
  co_return outcome.reply;
}

PieceId get_row_piece(int64_t timestamp_ns) { return PieceId(timestamp_ns / kMaxRowCount); }

int64_t get_first_timestamp(PieceId id) { return static_cast<int64_t>(id.value * kMaxRowCount); }

}  // namespace wintrail
