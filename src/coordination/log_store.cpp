#include "coordination/log_store.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <limits>

#include "common/encoding.h"

namespace wintrail {
namespace {

// Long enough to ride out an election.
constexpr Duration kStoreTimeout = 2500ms;
constexpr uint32_t kSliceEntryCount = 512;
// Fits one transaction, and one slice, so that a replica that enters the new epoch reaches the restored head at once.
constexpr size_t kRestoredEntryCount = 100;
constexpr Position kEndPosition{std::numeric_limits<uint64_t>::max()};

std::string format_head(const StoreHead& head) {
  return fmt::format("1 {} {} {}", head.epoch, head.point.position, head.point.hash);
}

std::optional<StoreHead> parse_head(const std::vector<KeyValue>& values) {
  if (values.empty()) return std::nullopt;
  const std::vector<std::string> fields = absl::StrSplit(values[0].value, ' ');
  StoreHead head;
  if (fields.size() != 4 || fields[0] != "1" || !absl::SimpleAtoi(fields[1], &head.epoch.value) ||
      !absl::SimpleAtoi(fields[2], &head.point.position.value) ||
      !absl::SimpleAtoi(fields[3], &head.point.hash.value)) {
    throw_failure(ErrorCode::kCorrupt, "store key {} has the unreadable value \"{}\"", values[0].key, values[0].value);
  }
  return head;
}

LogSlice parse_slice(const TransactionResult& result) {
  LogSlice slice{parse_head(result.reads.at(0))};
  for (const KeyValue& pair : result.reads.at(1)) slice.entries.push_back(decode_entry(pair.value));
  return slice;
}

StoreEvidence parse_evidence(const TransactionResult& result) {
  const auto& values = result.reads.at(0);
  return values.empty() ? StoreEvidence{} : decode_value<StoreEvidence>(values[0].value);
}

ShardState make_genesis_state(const ClusterMap& map, ShardId shard, const ReplicaSet& replicas) {
  // After a rollback, a shard can be added a second time, on other nodes.
  const bool is_added = shard.value >= map.get_initial_shard_count();
  return {.head = make_genesis_point(map.cluster_id, shard, is_added ? replicas : ReplicaSet()), .replicas = replicas};
}

// Runs `transaction` and converts its result with `parse`, which may throw Failure.
template <class Parse>
auto execute_and_parse(KeyValueStore& store, Transaction transaction, Parse parse)
    -> Task<Result<decltype(parse(TransactionResult{}))>> {
  const auto result = co_await store.execute_transaction(std::move(transaction), kStoreTimeout);
  if (!result) co_return result.get_error();
  co_return capture_failure([&] { return parse(*result); });
}

}  // namespace

ChainRelation LogSlice::relate_point(ChainPoint point) const {
  if (point.position > head->point.position) return ChainRelation::kAhead;
  const ChainPoint oldest_point = entries.empty() ? head->point : entries.front().entry.previous;
  if (point.position < oldest_point.position) return ChainRelation::kTooOld;
  return point == oldest_point ? ChainRelation::kContained : ChainRelation::kForked;
}

void LogStore::add_creation(Transaction& transaction, const ClusterMap& map) const {
  transaction.comparisons.push_back({make_key("head"), std::nullopt});
  add_genesis(transaction, map, Epoch(1));
}

void LogStore::add_replacement(Transaction& transaction, const ClusterMap& map, StoreIncarnation incarnation) const {
  add_genesis(transaction, map, Epoch(1));
  transaction.puts.push_back({make_key("evidence"), encode_value(StoreEvidence{.incarnation = incarnation})});
  transaction.deletions.push_back({make_entry_key(Position(0)), make_entry_key(kEndPosition)});
}

Task<Status> LogStore::reset_log(const ClusterMap& map, Epoch epoch, std::optional<StoreHead> expected_head) const {
  Transaction transaction{
      .comparisons = {{make_key("head"), expected_head ? std::optional(format_head(*expected_head)) : std::nullopt}},
      .deletions = {{make_entry_key(Position(0)), make_entry_key(kEndPosition)}}};
  add_genesis(transaction, map, epoch);
  return execute_and_parse(store_, std::move(transaction), [](const TransactionResult& /*result*/) { return Ok{}; });
}

void LogStore::add_genesis(Transaction& transaction, const ClusterMap& map, Epoch epoch) const {
  const ShardState state = make_genesis_state(map, shard_, map.shards.at(shard_.value).replicas);
  transaction.puts.push_back({make_key("head"), format_head({epoch, state.head})});
  transaction.puts.push_back({make_key("genesis"), encode_value(state.replicas)});
}

Task<Result<std::optional<StoreHead>>> LogStore::read_head(Duration max_delay) const {
  return execute_and_parse(store_, {.reads = {{make_key("head")}}, .max_delay = max_delay},
                           [](const TransactionResult& result) { return parse_head(result.reads.at(0)); });
}

Task<Result<LogSlice>> LogStore::read_entries_after(Position position) const {
  return execute_and_parse(store_, {.reads = make_slice_reads(position)}, parse_slice);
}

Task<Result<std::optional<Checkpoint>>> LogStore::read_genesis(std::shared_ptr<const ClusterMap> map) const {
  const auto parse_genesis = [map = std::move(map),
                              shard = shard_](const TransactionResult& result) -> std::optional<Checkpoint> {
    const auto& values = result.reads.at(0);
    if (values.empty()) return std::nullopt;
    const std::optional<StoreHead> head = parse_head(result.reads.at(1));
    return Checkpoint{head && head->point.position == Position(0) ? head->epoch : Epoch(1),
                      make_genesis_state(*map, shard, decode_value<ReplicaSet>(values[0].value))};
  };
  return execute_and_parse(store_, {.reads = {{make_key("genesis")}, {make_key("head")}}}, parse_genesis);
}

Task<Result<StoreEvidence>> LogStore::read_evidence() const {
  return execute_and_parse(store_, {.reads = {{make_key("evidence")}}}, parse_evidence);
}

Task<Status> LogStore::record_evidence(StoreIncarnation incarnation) const {
  const std::string key = make_key("evidence");
  Transaction transaction{.reads = {{key}}};
  while (true) {
    const auto result = co_await store_.execute_transaction(transaction, kStoreTimeout);
    if (result && result->is_applied) co_return Ok{};
    auto evidence = capture_failure([&] { return parse_evidence(*result); });
    if (!evidence) co_return evidence.get_error();
    if (evidence->incarnation == incarnation) co_return Ok{};
    if (!transaction.puts.empty()) co_return make_error(ErrorCode::kConflict, "store key {} changed", key);
    evidence->incarnation = incarnation;
    const auto& values = result->reads.at(0);
    transaction.comparisons = {{key, values.empty() ? std::nullopt : std::optional(values[0].value)}};
    transaction.puts = {{key, encode_value(*evidence)}};
  }
}

Task<Result<std::optional<LogSlice>>> LogStore::append_entry(Epoch epoch, EncodedEntry entry, Position trim_position,
                                                             Duration max_delay) const {
  Transaction transaction{.comparisons = {{make_key("head"), format_head({epoch, entry.entry.previous})}},
                          .puts = {{make_key("head"), format_head({epoch, entry.point})},
                                   {make_entry_key(entry.point.position), entry.bytes}},
                          .reads = make_slice_reads(entry.entry.previous.position),
                          .max_delay = max_delay};
  if (trim_position > Position(0)) {
    transaction.deletions.push_back({make_entry_key(Position(0)), make_entry_key(trim_position + 1)});
  }
  return execute_and_parse(store_, std::move(transaction), [](const TransactionResult& result) {
    return result.is_applied ? std::nullopt : std::optional(parse_slice(result));
  });
}

Task<Status> LogStore::replace_log(std::optional<StoreHead> expected_head, Checkpoint checkpoint,
                                   const StoreEvidence& evidence) const {
  const Position head_position = checkpoint.state.head.position;
  const size_t entry_count = std::min(checkpoint.recent_entries.size(), kRestoredEntryCount);
  std::vector<EncodedEntry> entries;
  entries.reserve(entry_count);
  for (std::string& bytes : std::span(checkpoint.recent_entries).last(entry_count)) {
    entries.push_back(decode_entry(std::move(bytes)));
  }
  // Each StartEpoch costs a deletion as well.
  const auto start_count =
      std::ranges::count_if(entries, [](const auto& encoded) { return encoded.entry.epoch_start.has_value(); });
  if (entries.size() + start_count > kRestoredEntryCount) {
    entries.erase(entries.begin(),
                  entries.end() - std::max<ptrdiff_t>(kRestoredEntryCount - start_count, kRestoredEntryCount / 2));
  }
  const Position first_position = entries.empty() ? head_position + 1 : entries.front().point.position;
  Transaction transaction{
      .comparisons = {{make_key("head"), expected_head ? std::optional(format_head(*expected_head)) : std::nullopt}},
      .puts = {{make_key("head"), format_head({checkpoint.epoch, checkpoint.state.head})},
               {make_key("evidence"), encode_value(evidence)}},
      .deletions = {{make_entry_key(Position(0)), make_entry_key(first_position)},
                    {make_entry_key(head_position + 1), make_entry_key(kEndPosition)}},
      .reads = {{make_key("head")}}};
  for (EncodedEntry& entry : entries) {
    const Position position = entry.point.position;
    const Position first_skipped_position = entry.entry.previous.position + 1;
    if (position != first_position && position != first_skipped_position) {
      transaction.deletions.push_back({make_entry_key(first_skipped_position), make_entry_key(position)});
    }
    transaction.puts.push_back({make_entry_key(position), std::move(entry.bytes)});
  }
  return execute_and_parse(store_, std::move(transaction), [epoch = checkpoint.epoch](const TransactionResult& result) {
    if (result.is_applied) return Ok{};
    // The comparison also fails after an earlier copy of this transaction, or another restore, has succeeded.
    const auto head = parse_head(result.reads.at(0));
    if (!head || head->epoch < epoch)
      throw_failure(ErrorCode::kConflict, "the store's head changed during the restore");
    return Ok{};
  });
}

std::string LogStore::make_key(std::string_view kind) const { return fmt::format("{}/{:06}", kind, shard_); }

std::string LogStore::make_entry_key(Position position) const {
  return fmt::format("{}/{:020}", make_key("log"), position);
}

std::vector<KeyRange> LogStore::make_slice_reads(Position position) const {
  return {{make_key("head")}, {make_entry_key(position + 1), make_entry_key(kEndPosition), kSliceEntryCount}};
}

}  // namespace wintrail
