#include "coordination/log_store.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <limits>
#include <ranges>

#include "common/checksum.h"
#include "common/encoding.h"
#include "coordination/first_position.h"
#include "coordination/map_ancestry.h"

namespace wintrail {
namespace {

// Long enough to ride out an election.
constexpr Duration kStoreTimeout = 2500ms;
// The sizes of the entries are unknown at first, and one entry shows that a replica's position has been trimmed.
constexpr uint32_t kFirstPageKeyCount = 4;
constexpr uint32_t kMaxPageKeyCount = 512;
constexpr uint32_t kPageGrowthFactor = 8;
constexpr size_t kSlicesPerTransaction = 8;
constexpr size_t kMinExpectedEntryBytes = 1024;
// Fits one transaction. The first slice of an epoch has as many, so that a replica that enters the epoch reaches the
// restored head at once.
constexpr size_t kRestoredEntryCount = 100;
constexpr size_t kReplicaCount = 3;
constexpr Position kEndPosition{std::numeric_limits<uint64_t>::max()};

std::string format_head(const StoreHead& head) {
  return fmt::format("1 {} {} {}", head.epoch, head.point.position, head.point.hash);
}

std::optional<StoreHead> parse_head(const std::vector<KeyValue>& values) {
  if (values.empty()) return std::nullopt;
  const auto& [key, value] = values[0];
  const std::vector<std::string> fields = absl::StrSplit(value, ' ');
  StoreHead head;
  // An append compares the formatted head, so another spelling of the same numbers is damage too.
  if (fields.size() != 4 || !absl::SimpleAtoi(fields[1], &head.epoch.value) ||
      !absl::SimpleAtoi(fields[2], &head.point.position.value) ||
      !absl::SimpleAtoi(fields[3], &head.point.hash.value) || format_head(head) != value) {
    throw_failure(ErrorCode::kCorrupt, "store key {} has the unreadable value \"{}\"", key, value);
  }
  return head;
}

// Another format version is damage too: a newer release would have made the cluster map unreadable first.
HeadValue parse_head_value(const TransactionResult& result) {
  const auto& values = result.reads.at(0);
  if (values.empty()) return {};
  const auto head = capture_failure([&] { return parse_head(values); });
  return {values[0].value, head ? *head : std::nullopt};
}

// Follows the hash chain backwards from `head`. Returns std::nullopt if it breaks.
std::optional<std::vector<EncodedEntry>> verify_entries(std::span<const KeyValue> values, ChainPoint head,
                                                        uint32_t key_count) {
  ChainPoint expected_point = head;
  if (values.size() == key_count) {
    const auto last = capture_failure([&] { return decode_entry(values.back().value); });
    if (!last) return std::nullopt;
    // If the head is further on, nothing confirms the last entry, but it confirms the others.
    if (last->point.position < head.position) {
      expected_point = last->entry.previous;
      values = values.first(values.size() - 1);
    }
  }
  std::vector<EncodedEntry> entries;
  for (const KeyValue& pair : values | std::views::reverse) {
    if (ChainHash(compute_checksum(pair.value)) != expected_point.hash) return std::nullopt;
    const EncodedEntry& encoded = entries.emplace_back(decode_entry(pair.value));
    if (encoded.point != expected_point) return std::nullopt;
    expected_point = encoded.entry.previous;
  }
  std::ranges::reverse(entries);
  return entries;
}

// `result` holds the reads of LogStore::read_page.
LogSlice parse_page(Position position, uint32_t key_count, const TransactionResult& result) {
  const HeadValue value = parse_head_value(result);
  if (!value.head) return {.is_damaged = value.bytes.has_value()};
  auto entries = verify_entries(result.reads.at(1), value.head->point, key_count);
  // The last entry is never trimmed.
  if (!entries || (entries->empty() && value.head->point.position > position)) return {.is_damaged = true};
  return {value.head, std::move(*entries)};
}

// True if `page` was read from the same history as `slice`, and not from an older state of it.
bool is_continuation(const LogSlice& slice, const LogSlice& page) {
  return page.head && page.head->epoch == slice.head->epoch && !page.entries.empty() &&
         page.head->point.position >= slice.head->point.position &&
         page.entries.front().entry.previous == slice.entries.back().point;
}

// Returns the entries at the end of `checkpoint` that one transaction can write.
std::vector<EncodedEntry> select_restored_entries(Checkpoint& checkpoint, size_t max_byte_count) {
  std::vector<EncodedEntry> entries;
  size_t byte_count = 0;
  size_t start_count = 0;
  for (std::string& bytes : checkpoint.recent_entries | std::views::reverse) {
    byte_count += bytes.size();
    EncodedEntry encoded = decode_entry(std::move(bytes));
    // The replica whose log was kept needs every entry from the last StartEpoch on.
    if (start_count > 0 && byte_count > max_byte_count) break;
    // Each StartEpoch costs a deletion as well.
    start_count += encoded.entry.epoch_start ? 1 : 0;
    if (entries.size() + start_count >= kRestoredEntryCount) break;
    entries.push_back(std::move(encoded));
  }
  std::ranges::reverse(entries);
  return entries;
}

StoreEvidence parse_evidence(const TransactionResult& result) {
  const auto& values = result.reads.at(0);
  if (values.empty()) return {};
  const auto evidence = capture_failure([&] { return decode_value<StoreEvidence>(values[0].value); });
  return evidence ? *evidence : StoreEvidence{};
}

// Earlier releases write only the replica set, and ignore what follows it.
std::string encode_genesis(const ReplicaSet& replicas, Epoch epoch) {
  const std::string bytes = encode_value(std::pair(replicas, epoch));
  return bytes + encode_value(compute_checksum(bytes));
}

// Returns the replica set and the epoch. The hash chain of the cluster's first shards covers neither.
std::pair<ReplicaSet, Epoch> decode_genesis(const std::string& bytes, const ShardPlacement& placement,
                                            const std::optional<StoreHead>& head) {
  const auto replicas = decode_value<ReplicaSet>(bytes);
  if (bytes != encode_value(replicas)) {
    auto genesis = decode_value<std::pair<ReplicaSet, Epoch>>(bytes);
    if (bytes == encode_genesis(genesis.first, genesis.second)) return genesis;
  } else if (replicas.size() == kReplicaCount && std::ranges::all_of(replicas, [&](NodeId node) {
               return std::ranges::count(replicas, node) == 1 &&
                      (contains_node(placement.replicas, node) || contains_node(placement.retiring_replicas, node));
             })) {
    // Without a checksum the map confirms it. Once a move has ended, the peers have a checkpoint.
    return {replicas, head && head->point.position == Position(0) ? head->epoch : Epoch(1)};
  }
  throw_failure(ErrorCode::kCorrupt, "neither a checksum nor the cluster map confirms the store's first replica set");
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

AddressChecksums compute_address_checksums(const ClusterMap& map, const ReplicaSet& nodes) {
  AddressChecksums checksums;
  for (const NodeId node : nodes) {
    if (node.value < map.nodes.size()) checksums[node] = compute_checksum(map.nodes[node.value].peer_address);
  }
  return checksums;
}

bool has_other_address(const AddressChecksums& checksums, const ClusterMap& map, const ReplicaSet& nodes) {
  return std::ranges::any_of(compute_address_checksums(map, nodes), [&](const auto& pair) {
    return checksums.contains(pair.first) && checksums.at(pair.first) != pair.second;
  });
}

bool StoreHead::is_epoch_confirmed(Epoch highest_known_epoch) const {
  return epoch <= highest_known_epoch || (point.position.value / kPositionsPerEpoch) + 1 == epoch.value;
}

ChainRelation LogSlice::relate_point(ChainPoint point) const {
  if (point.position > head->point.position) return ChainRelation::kAhead;
  const ChainPoint oldest_point = entries.empty() ? head->point : entries.front().entry.previous;
  if (point.position < oldest_point.position) return ChainRelation::kTooOld;
  return point == oldest_point ? ChainRelation::kContained : ChainRelation::kForked;
}

void LogStore::add_creation(Transaction& transaction, const ClusterMap& map, StoreIncarnation incarnation) const {
  transaction.comparisons.push_back({make_key("head"), std::nullopt});
  if (map.first_position > Position(0)) return add_replacement(transaction, map, incarnation);
  add_empty_log(transaction, map, incarnation);
}

void LogStore::add_replacement(Transaction& transaction, const ClusterMap& map, StoreIncarnation incarnation) const {
  add_log_reset(transaction, map, get_added_shard_epoch(map), /*skips_positions=*/false);
  transaction.puts.push_back({make_key("evidence"), encode_value(StoreEvidence{.incarnation = incarnation})});
}

Task<Status> LogStore::reset_log(const ClusterMap& map, Epoch epoch, std::optional<std::string> expected_head,
                                 const std::optional<StoreEvidence>& evidence) const {
  Transaction transaction{.comparisons = {{make_key("head"), std::move(expected_head)}}};
  add_log_reset(transaction, map, epoch, /*skips_positions=*/evidence.has_value());
  if (evidence) transaction.puts.push_back({make_key("evidence"), encode_value(*evidence)});
  return execute_and_parse(store_, std::move(transaction), [](const TransactionResult& /*result*/) { return Ok{}; });
}

void LogStore::add_log_reset(Transaction& transaction, const ClusterMap& map, Epoch epoch, bool skips_positions) const {
  const Position first_position = select_first_position(map, shard_);
  epoch = std::max(epoch, Epoch((first_position.value / kPositionsPerEpoch) + 1));
  StoreHead head = add_genesis(transaction, map, epoch);
  if (skips_positions || first_position > Position(0) || (map.restore_count > 0 && epoch > Epoch(1))) {
    uint64_t offset = first_position.value % kPositionsPerEpoch;
    const Lineage lineage = get_lineage(map);
    if (lineage.get_id() != GiveUpId()) offset = shift_epoch_offset(offset, lineage.get_id());
    const Position position(((epoch.value - 1) * kPositionsPerEpoch) + offset);
    // The cluster's id marks a log that has never had another entry; see is_initial_log.
    const EncodedEntry entry =
        encode_entry({.previous = head.point,
                      .id = skips_positions ? epoch.value : map.cluster_id.value,
                      .type = EntryType::kStartEpoch,
                      .epoch_start = {{.position = position,
                                       .has_unknown_deletions = skips_positions,
                                       .lineage = map.has_supported_format() ? lineage : Lineage{}}}});
    head.point = entry.point;
    transaction.puts.push_back({make_entry_key(entry.point.position), entry.bytes});
    transaction.deletions.push_back({make_entry_key(Position(0)), make_entry_key(entry.point.position)});
  }
  transaction.puts.push_back({make_key("head"), format_head(head)});
  transaction.deletions.push_back({make_entry_key(head.point.position + 1), make_entry_key(kEndPosition)});
}

void LogStore::add_empty_log(Transaction& transaction, const ClusterMap& map, StoreIncarnation incarnation) const {
  const StoreHead head = add_genesis(transaction, map, Epoch(1));
  transaction.puts.push_back({make_key("head"), format_head(head)});
  transaction.puts.push_back({make_key("evidence"), encode_value(StoreEvidence{.incarnation = incarnation})});
}

StoreHead LogStore::add_genesis(Transaction& transaction, const ClusterMap& map, Epoch epoch) const {
  const ShardState state = make_genesis_state(map, shard_, map.shards.at(shard_.value).replicas);
  transaction.puts.push_back({make_key("genesis"), encode_genesis(state.replicas, epoch)});
  return {epoch, state.head};
}

Task<Result<std::optional<StoreHead>>> LogStore::read_head(Duration max_delay) const {
  return execute_and_parse(store_, {.reads = {{make_key("head")}}, .max_delay = max_delay},
                           [](const TransactionResult& result) { return parse_head(result.reads.at(0)); });
}

Task<Result<HeadValue>> LogStore::read_head_value() const {
  return execute_and_parse(store_, {.reads = {{make_key("head")}}}, parse_head_value);
}

Task<Result<LogSlice>> LogStore::read_entries_after(Position position, Epoch known_epoch) const {
  auto slice = co_await read_slice({}, position, known_epoch);
  if (!slice) co_return slice.get_error();
  co_return std::move(**slice);
}

Task<Result<LogSlice>> LogStore::read_committed_entries_after(Position position, Epoch known_epoch) const {
  // The key never exists, so the comparison fails and the reads run.
  const std::string key = make_key("absent");
  Transaction transaction{.comparisons = {{key, key}}, .deletions = {{key}}, .reads = {{kHeartbeatKey}}};
  auto slice = co_await read_slice(std::move(transaction), position, known_epoch);
  if (!slice) co_return slice.get_error();
  co_return std::move(**slice);
}

Task<Result<std::optional<LogSlice>>> LogStore::read_page(Transaction transaction, Position position,
                                                          uint32_t key_count) const {
  transaction.reads.insert(
      transaction.reads.begin(),
      {{make_key("head")}, {make_entry_key(position + 1), make_entry_key(kEndPosition), key_count}});
  transaction.expected_read_bytes = key_count * entry_byte_count_;
  const auto parse = [position, key_count](const TransactionResult& result) -> std::optional<LogSlice> {
    if (result.is_applied) return std::nullopt;
    LogSlice page = parse_page(position, key_count, result);
    if (result.reads.size() > 2) page.heartbeat_values = result.reads[2];
    return page;
  };
  auto page = co_await execute_and_parse(store_, std::move(transaction), parse);
  // The response may have been too large, so the next read shares its request with fewer others.
  entry_byte_count_ =
      page ? 0
           : std::clamp(4 * entry_byte_count_, kMinExpectedEntryBytes, kMaxTransactionBytes / kSlicesPerTransaction);
  if (page && *page) {
    for (const EncodedEntry& entry : (*page)->entries)
      entry_byte_count_ = std::max(entry_byte_count_, entry.bytes.size());
  }
  co_return page;
}

Task<Result<std::optional<LogSlice>>> LogStore::read_slice(Transaction transaction, Position position,
                                                           Epoch known_epoch) const {
  uint32_t key_count = kFirstPageKeyCount;
  auto first_page = co_await read_page(std::move(transaction), position, key_count);
  if (!first_page || !*first_page || (*first_page)->entries.empty() ||
      (*first_page)->entries.front().entry.previous.position != position) {
    co_return first_page;
  }
  LogSlice& slice = **first_page;
  const size_t max_byte_count = store_.get_max_transaction_bytes() / kSlicesPerTransaction;
  while (slice.entries.back().point.position < slice.head->point.position) {
    size_t byte_count = 0;
    size_t max_entry_bytes = 1;
    for (const EncodedEntry& entry : slice.entries) {
      byte_count += entry.bytes.size();
      max_entry_bytes = std::max(max_entry_bytes, entry.bytes.size());
    }
    const bool may_end = slice.head->epoch <= known_epoch || slice.entries.size() >= kRestoredEntryCount;
    if (may_end && byte_count >= max_byte_count) break;
    // The last key of a page only confirms the others.
    key_count = std::clamp<size_t>(max_byte_count / max_entry_bytes, 2,
                                   std::min(kPageGrowthFactor * key_count, kMaxPageKeyCount));
    auto page = co_await read_page({}, slice.entries.back().point.position, key_count);
    if (page && (*page)->is_damaged)
      co_return std::optional(LogSlice{.is_damaged = true, .heartbeat_values = slice.heartbeat_values});
    if (!page || !is_continuation(slice, **page)) {
      if (may_end) break;
      co_return page
          ? make_error(ErrorCode::kReplicaBehind, "the store's log of shard {} changed during a read", shard_)
          : page.get_error();
    }
    slice.head = (*page)->head;
    std::ranges::move((*page)->entries, std::back_inserter(slice.entries));
  }
  co_return first_page;
}

Task<Result<std::optional<Checkpoint>>> LogStore::read_genesis(std::shared_ptr<const ClusterMap> map) const {
  const auto parse_genesis = [map = std::move(map),
                              shard = shard_](const TransactionResult& result) -> std::optional<Checkpoint> {
    const auto& values = result.reads.at(0);
    if (values.empty()) return std::nullopt;
    const auto [replicas, epoch] =
        decode_genesis(values[0].value, get_placement(*map, shard), parse_head(result.reads.at(1)));
    return Checkpoint{epoch, make_genesis_state(*map, shard, replicas)};
  };
  return execute_and_parse(store_, {.reads = {{make_key("genesis")}, {make_key("head")}}}, parse_genesis);
}

Task<Result<StoreEvidence>> LogStore::read_evidence() const {
  return execute_and_parse(store_, {.reads = {{make_key("evidence")}}}, parse_evidence);
}

Task<Status> LogStore::record_evidence(StoreIncarnation incarnation, AddressChecksums addresses,
                                       NodeId own_node) const {
  const std::string key = make_key("evidence");
  Transaction transaction{.reads = {{key}}};
  while (true) {
    const auto result = co_await store_.execute_transaction(transaction, kStoreTimeout);
    if (result && result->is_applied) co_return Ok{};
    auto evidence = capture_failure([&] { return parse_evidence(*result); });
    if (!evidence) co_return evidence.get_error();
    for (const auto& [node, checksum] : evidence->addresses) {
      if (node != own_node && addresses.contains(node)) addresses[node] = checksum;
    }
    if (evidence->incarnation == incarnation && evidence->addresses == addresses) co_return Ok{};
    if (!transaction.puts.empty()) co_return make_error(ErrorCode::kConflict, "store key {} changed", key);
    evidence->incarnation = incarnation;
    evidence->addresses = addresses;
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
                          .max_delay = max_delay};
  if (trim_position > Position(0)) {
    transaction.deletions.push_back({make_entry_key(Position(0)), make_entry_key(trim_position + 1)});
  }
  // A competing entry is probably as large.
  entry_byte_count_ = std::max(entry_byte_count_, entry.bytes.size());
  return read_slice(std::move(transaction), entry.entry.previous.position, epoch);
}

Task<Status> LogStore::trim_entries(StoreHead head, Position trim_position) const {
  return execute_and_parse(store_,
                           {.comparisons = {{make_key("head"), format_head(head)}},
                            .deletions = {{make_entry_key(Position(0)), make_entry_key(trim_position + 1)}}},
                           [](const TransactionResult& /*result*/) { return Ok{}; });
}

Task<Status> LogStore::replace_log(std::optional<std::string> expected_head, Checkpoint checkpoint,
                                   const StoreEvidence& evidence) const {
  const Position head_position = checkpoint.state.head.position;
  std::vector<EncodedEntry> entries = select_restored_entries(checkpoint, store_.get_max_transaction_bytes());
  const Position first_position = entries.empty() ? head_position + 1 : entries.front().point.position;
  Transaction transaction{.comparisons = {{make_key("head"), std::move(expected_head)}},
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

}  // namespace wintrail
