#include "coordination/cluster_directory.h"

#include <spdlog/spdlog.h>

#include "common/checksum.h"
#include "common/encoding.h"
#include "common/record.h"
#include "common/units.h"
#include "coordination/log_store.h"
#include "runtime/periodic.h"

namespace wintrail {
namespace {

constexpr Duration kTickInterval = 1s;
// A poll that fails after this long means that the store has no quorum; an election takes half as long.
constexpr Duration kQuorumTimeout = 1800ms;
constexpr Duration kUpdateTimeout = 5s;
constexpr Duration kRoutingPollInterval = 50ms;
// A saved map that stays unreadable for this long is overwritten.
constexpr Duration kMapReadTimeout = 1min;
constexpr int kMaxUpdateAttempts = 200;
constexpr size_t kShardsPerCreation = 30;
constexpr const char* kVersionKey = ClusterDirectory::kVersionKey;
constexpr const char* kMapKey = "map";
constexpr const char* kMapFileName = "cluster_map";

// Set in the version byte of some maps of format version 2.
constexpr uint8_t kRestoredMapFlag = 0x80;

// The leading byte keeps a binary that does not read the cluster's format version from ever getting a map.
std::string encode_map(const ClusterMap& map) { return static_cast<char>(map.format_version) + encode_value(map); }

ClusterMap decode_map(std::string_view bytes) {
  const uint32_t version = bytes.empty() ? 0 : static_cast<uint8_t>(bytes[0] & ~kRestoredMapFlag);
  if (version == 0 || version > kClusterFormatVersion) {
    throw_failure(ErrorCode::kUnsupported, "the cluster has format version {}, but this binary reads only 1 to {}",
                  version, kClusterFormatVersion);
  }
  return decode_value<ClusterMap>(bytes.substr(1));
}

std::string format_checksum(std::string_view bytes) { return fmt::format(" {:016x}", compute_checksum(bytes)); }

std::string format_version_value(const ClusterMap& map) {
  return fmt::format("{} {} {}{}", map.cluster_id, map.epoch, map.version, format_checksum(encode_map(map)));
}

Transaction make_map_swap(std::optional<std::string> expected_version_value, const ClusterMap& map) {
  return {.comparisons = {{kVersionKey, std::move(expected_version_value)}},
          .puts = {{kVersionKey, format_version_value(map)}, {kMapKey, encode_map(map)}},
          .reads = {{kVersionKey}}};
}

// Also true if `known` is the same map as an earlier release saves and sends it, without the fields that it lacks.
bool supersedes_map(const ClusterMap& map, const ClusterMap& known) {
  if (is_successor(map, known)) return true;
  if (map.version != known.version || map == known) return false;
  ClusterMap reduced = map;
  reduced.first_position = {};
  reduced.restore_time_ns.reset();
  reduced.bootstrap_id = 0;
  return reduced == known;
}

bool are_comparable(const ClusterMap& left, const ClusterMap& right) {
  return get_lineage(left).descends_from(get_lineage(right)) || get_lineage(right).descends_from(get_lineage(left));
}

}  // namespace

void save_cluster_map(FileSystem& file_system, const std::string& data_directory, const ClusterMap& map) {
  std::string contents;
  append_record(contents, encode_map(map));
  file_system.create_directories(data_directory);
  replace_file(file_system, data_directory, kMapFileName, contents);
}

RoutingUpdate make_routing_update(const ClusterMap& map) {
  return {map.routing_changes.back(), compute_checksum(encode_map(map))};
}

Task<Result<ClusterMap>> claim_store(KeyValueStore& store, ClusterMap map) {
  Transaction swap = make_map_swap(std::nullopt, map);
  swap.reads.push_back({kMapKey});
  const auto claim = co_await store.execute_transaction(std::move(swap), kUpdateTimeout);
  if (!claim) co_return claim.get_error();
  if (claim->is_applied) co_return map;
  if (!claim->reads.at(0).at(0).value.starts_with(fmt::format("{} ", map.cluster_id))) {
    co_return make_error(ErrorCode::kConflict, "the store already holds a cluster other than {}", map.cluster_id);
  }
  if (claim->reads.at(1).empty()) co_return make_error(ErrorCode::kCorrupt, "the store lacks its cluster map");
  co_return capture_failure([&] { return decode_map(claim->reads[1][0].value); });
}

Task<Status> initialize_cluster(KeyValueStore& store, ClusterMap map, StoreIncarnation incarnation) {
  // The map goes first, so that logs are never created inside another cluster.
  const Result<ClusterMap> stored_map = co_await claim_store(store, map);
  if (!stored_map) co_return stored_map.get_error();
  map.first_position = stored_map->first_position;
  // A log that starts at a later position takes more operations.
  const size_t batch_size = map.first_position == Position(0) ? kShardsPerCreation : kShardsPerCreation / 2;
  for (size_t first = 0; first < map.shards.size(); first += batch_size) {
    Transaction transaction;
    for (size_t index = first; index < std::min(first + batch_size, map.shards.size()); ++index) {
      LogStore(store, ShardId(index)).add_creation(transaction, map, incarnation);
    }
    const auto created = co_await store.execute_transaction(std::move(transaction), kUpdateTimeout);
    if (!created) co_return created.get_error();
  }
  co_return Ok{};
}

ClusterDirectory::ClusterDirectory(Runtime& runtime, FileSystem& file_system, KeyValueStore& store,
                                   ClusterId cluster_id, std::string data_directory)
    : runtime_(runtime),
      file_system_(file_system),
      store_(store),
      cluster_id_(cluster_id),
      data_directory_(std::move(data_directory)),
      tick_phase_(draw_slot_phase(runtime, kTickInterval, kPollSlotCount)),
      lease_(runtime, store),
      changed_(runtime) {}

void ClusterDirectory::start_polling() {
  load_map();
  tasks_.spawn_task(poll_store());
}

Task<> ClusterDirectory::wait_for_tick() { return sleep_until_next_multiple(runtime_, kTickInterval, tick_phase_); }

void ClusterDirectory::adopt_map(ClusterMap map) {
  if (map.cluster_id != cluster_id_ || (map_ && !supersedes_map(map, *map_))) return;
  if (map.retention && (!map_ || map_->retention != map.retention)) {
    spdlog::info("the cluster's retention is {}", format_duration(*map.retention));
  }
  if (map_ && map_->lineage != map.lineage) diverged_lineage_id_.reset();
  map_ = std::make_shared<const ClusterMap>(std::move(map));
  version_value_ = format_version_value(*map_);
  changed_.notify_all();
}

void ClusterDirectory::adopt_peer_map(ClusterMap map) {
  if (map.cluster_id == cluster_id_ && map_ && drops_routing(map, *map_)) {
    diverged_lineage_id_ = map.lineage.get_id();
  } else {
    adopt_map(std::move(map));
  }
}

void ClusterDirectory::adopt_routing_update(RoutingUpdate update) {
  ClusterMap map = *map_;
  map.routing_changes.push_back(std::move(update.change));
  ++map.version;
  if (compute_checksum(encode_map(map)) == update.checksum) adopt_map(std::move(map));
}

Status ClusterDirectory::check_lineage() const {
  if (diverged_lineage_id_ && is_store_behind_) {
    return make_error(ErrorCode::kLogDiverged,
                      "this node's history (lineage {:016x}) and lineage {:016x} differ in their routing since a "
                      "give-up; run: wintrail admin restore-log --url URL_OF_THIS_NODE",
                      get_lineage(*map_).get_id(), *diverged_lineage_id_);
  }
  if (!conflicting_lineage_ || get_lineage(*map_).descends_from(*conflicting_lineage_)) return Ok{};
  return make_error(
      ErrorCode::kLogDiverged,
      "this node's history (lineage {0:016x}) and the store's (lineage {1:016x}) are from different give-ups; "
      "to keep the store's, run: wintrail admin restore-log --keep-lineage {1:016x} --url URL_OF_THIS_NODE",
      get_lineage(*map_).get_id(), conflicting_lineage_->get_id());
}

Task<bool> ClusterDirectory::wait_for_saved_lineage(TimePoint deadline) {
  return changed_.wait_until(deadline,
                             [this, lineage = get_lineage(*map_)] { return saved_lineage_.descends_from(lineage); });
}

Task<Status> ClusterDirectory::update_map(std::function<void(ClusterMap&)> change, StoreIncarnation incarnation) {
  for (int attempt = 1; attempt <= kMaxUpdateAttempts; ++attempt) {
    const auto known_map = map_;
    auto stored = co_await read_stored_map();
    if (!stored) co_return stored.get_error();
    if (!stored->map ||
        (known_map && (is_older(*stored->map, *known_map) || !contains_nodes(*stored->map, *known_map) ||
                       !get_lineage(*stored->map).descends_from(get_lineage(*known_map))))) {
      co_return make_error(ErrorCode::kLogDiverged, "the store has {} the cluster map; run wintrail admin restore-log",
                           stored->is_damaged ? "damaged" : "lost");
    }
    adopt_map(*stored->map);
    ClusterMap map = *stored->map;
    if (const Status changed = capture_failure([&] { change(map); }); !changed) co_return changed;
    if (map == *stored->map) co_return Ok{};
    ++map.version;
    Transaction swap = make_map_swap(stored->version_value, map);
    for (size_t index = stored->map->shards.size(); index < map.shards.size(); ++index) {
      LogStore(store_, ShardId(index)).add_replacement(swap, map, incarnation);
    }
    const auto swapped = co_await swap_stored_map(std::move(swap), std::move(map));
    if (!swapped) co_return swapped.get_error();
    if (*swapped) co_return Ok{};
    co_await sleep_for(runtime_, 1ms * (runtime_.draw_random() % (10 * std::min(attempt, 50))));
  }
  co_return make_error(ErrorCode::kOverloaded, "the cluster map changed during {} attempts", kMaxUpdateAttempts);
}

Task<Result<std::optional<ClusterMap>>> ClusterDirectory::read_store_map() {
  auto stored = co_await read_stored_map();
  if (!stored) co_return stored.get_error();
  co_return std::move(stored->map);
}

Task<Status> ClusterDirectory::restore_map(std::vector<ClusterMap> peer_maps) {
  const auto stored = co_await read_stored_map();
  if (!stored) co_return stored.get_error();
  if (stored->map) adopt_map(*stored->map);
  if (!map_) co_return make_error(ErrorCode::kNotFound, "this node has no copy of the cluster map; use another node");
  peer_maps.insert(peer_maps.begin(), *map_);
  if (stored->map) peer_maps.push_back(*stored->map);
  std::erase_if(peer_maps, [this](const ClusterMap& other) { return other.cluster_id != cluster_id_; });
  const auto descendant = std::ranges::find_if(peer_maps, [&](const ClusterMap& candidate) {
    return std::ranges::all_of(
        peer_maps, [&](const ClusterMap& other) { return get_lineage(candidate).descends_from(get_lineage(other)); });
  });
  if (descendant == peer_maps.end())
    co_return make_error(ErrorCode::kConflict, "a cluster map of another lineage has appeared; repeat the command");
  // A node adopts no other map of its own version, so a fork needs a new version even if the merge is the store's map.
  const bool has_fork =
      stored->map && std::ranges::any_of(peer_maps, [&](const ClusterMap& other) {
        return !is_older(other, *stored->map) && other != *stored->map && !supersedes_map(*stored->map, other);
      });
  ClusterMap map = *descendant;
  for (ClusterMap& other : peer_maps) map = merge_maps(std::move(map), std::move(other));
  if (stored->map == map && !stored->is_damaged && !has_fork) co_return Ok{};
  map.epoch = std::max(map.epoch, stored->map ? stored->map->epoch : Epoch(0)) + 1;
  ++map.version;
  const auto swapped = co_await swap_stored_map(make_map_swap(stored->version_value, map), map);
  if (!swapped) co_return swapped.get_error();
  if (!*swapped) co_return make_error(ErrorCode::kConflict, "the store's cluster map changed during the restore");
  co_return Ok{};
}

Task<> ClusterDirectory::poll_store() {
  tasks_.spawn_task(save_maps());
  while (true) {
    const TimePoint send_time = runtime_.get_time();
    const Status status = co_await refresh_map();
    const bool had_lease = has_map_lease();
    if (status) map_lease_expiry_time_ = send_time + kMapLeaseTime;
    if (!had_lease && has_map_lease()) changed_.notify_all();
    const bool has_quorum = status || (status.get_error().code != ErrorCode::kNoQuorum && !is_store_foreign_);
    if (has_quorum != has_quorum_) {
      spdlog::warn("the coordination store {}", has_quorum ? "has a quorum again" : "has no quorum");
      has_quorum_ = has_quorum;
      changed_.notify_all();
    }
    if (!status && status.get_error().code != ErrorCode::kNoQuorum)
      spdlog::error("cannot read the cluster map: {}", status.get_error().message);
    co_await (is_store_foreign_ || (map_ && has_quorum && has_map_lease()) ? wait_for_tick()
                                                                           : sleep_for(runtime_, 200ms));
    // The other reads of this tick are queued meanwhile, and leave with the poll.
    co_await sleep_for(runtime_, 0s);
  }
}

Task<Status> ClusterDirectory::refresh_map() {
  const TimePoint send_time = runtime_.get_time();
  const auto polled = co_await store_.execute_transaction({.reads = {{kVersionKey}, {kHeartbeatKey}}}, kQuorumTimeout);
  if (!polled) co_return polled.get_error();
  lease_.record_read(send_time, polled->reads.at(1));
  const std::vector<KeyValue>& values = polled->reads.at(0);
  confirmation_expiry_time_ =
      !values.empty() && is_own_version(values[0].value) ? send_time + kQuorumTimeout : TimePoint();
  if (!values.empty() && values[0].value == version_value_) {
    is_store_behind_ = is_store_foreign_ = false;
    conflicting_lineage_.reset();
    diverged_lineage_id_.reset();
    has_read_store_ = true;
    co_return Ok{};
  }
  const auto known_map = map_;
  auto stored = co_await read_stored_map();
  if (!stored) co_return stored.get_error();
  if (stored->map) adopt_map(*stored->map);
  is_store_behind_ =
      known_map && (!stored->map || (!supersedes_map(*stored->map, *known_map) && *known_map != *stored->map));
  if (stored->map) {
    const bool had_conflict = conflicting_lineage_ || diverged_lineage_id_;
    if (drops_routing(*map_, *stored->map)) diverged_lineage_id_ = get_lineage(*stored->map).get_id();
    conflicting_lineage_ =
        are_comparable(*map_, *stored->map) ? std::nullopt : std::optional(get_lineage(*stored->map));
    // The status of the other nodes omits this one if their map has removed it, or has never had it.
    if (const Status status = check_lineage(); !status && !had_conflict)
      spdlog::error("{}", status.get_error().message);
  }
  // A binary that knows other fields computes another checksum for the same map.
  if (map_ && stored->map == *map_ && stored->version_value) version_value_ = *stored->version_value;
  has_read_store_ = true;
  co_return Ok{};
}

Task<Status> ClusterDirectory::wait_for_map(std::function<bool(const ClusterMap&)> is_expected, TimePoint deadline) {
  if (is_expected(*map_)) co_return Ok{};
  ++routing_waiter_count_;
  const absl::Cleanup end_wait = [this] { --routing_waiter_count_; };
  if (routing_poll_.get_task_count() == 0) routing_poll_.spawn_task(poll_for_routing());
  if (co_await changed_.wait_until(deadline, [&] { return is_expected(*map_); })) co_return Ok{};
  co_return make_error(
      has_quorum_ ? ErrorCode::kReplicaBehind : ErrorCode::kNoQuorum,
      "this node's routing is out of date, and it cannot read a later one from the coordination store");
}

Task<Status> ClusterDirectory::wait_for_routing(RoutingVersion version, TimePoint deadline) {
  const Status status = co_await wait_for_map(
      [version](const ClusterMap& map) { return map.get_routing_version() >= version; }, deadline);
  if (status) co_return Ok{};
  co_return make_error(status.get_error().code,
                       "this node has routing version {}, and cannot read version {} from the coordination store",
                       map_->get_routing_version(), version);
}

Task<> ClusterDirectory::poll_for_routing() {
  while (routing_waiter_count_ > 0) {
    (void)co_await refresh_map();
    co_await sleep_for(runtime_, kRoutingPollInterval);
  }
}

void ClusterDirectory::load_map() {
  auto map = capture_failure([this] {
    const std::string contents = read_whole_file(file_system_, data_directory_ + "/" + kMapFileName);
    std::string_view input = contents;
    const auto payload = consume_record(input);
    if (!payload) throw_failure(ErrorCode::kCorrupt, "{}/{} fails its checksum", data_directory_, kMapFileName);
    return decode_map(*payload);
  });
  has_map_read_error_ =
      !map && (map.get_error().code == ErrorCode::kDiskFailure || map.get_error().code == ErrorCode::kOverloaded);
  if (map) {
    if (map->cluster_id == cluster_id_) {
      saved_shard_count_ = map->shards.size();
      saved_lineage_ = get_lineage(*map);
      // The store's map has stood in during a read error, but must not replace one of another lineage.
      if (map_ && !are_comparable(*map_, *map)) conflicting_lineage_ = get_lineage(*std::exchange(map_, nullptr));
      loaded_map_ = std::make_shared<const ClusterMap>(*map);
    }
    adopt_map(std::move(*map));
    changed_.notify_all();
  } else if (map.get_error().code != ErrorCode::kNotFound) {
    spdlog::warn("cannot load the saved cluster map: {}", map.get_error().message);
  }
}

Task<> ClusterDirectory::save_maps() {
  // A saved map that could not be read may be newer than that of a store that was wiped or rolled back.
  const TimePoint deadline = runtime_.get_time() + kMapReadTimeout;
  while (has_map_read_error_ && (!map_ || runtime_.get_time() < deadline)) {
    co_await sleep_for(runtime_, kTickInterval);
    load_map();
  }
  std::shared_ptr<const ClusterMap> saved_map;
  while (true) {
    co_await changed_.wait_until(kNoDeadline, [&] { return map_ != saved_map; });
    const auto map = map_;
    const Status status =
        co_await run_work(runtime_, WorkClass::kDisk, [&file_system = file_system_, directory = data_directory_, map] {
          save_cluster_map(file_system, directory, *map);
        });
    if (status) {
      saved_map = map;
      const bool has_new_lineage = std::exchange(saved_lineage_, get_lineage(*map)) != get_lineage(*map);
      if (std::exchange(saved_shard_count_, map->shards.size()) != map->shards.size() || has_new_lineage)
        changed_.notify_all();
    } else {
      spdlog::warn("cannot save the cluster map: {}", status.get_error().message);
      co_await sleep_for(runtime_, 5s);
    }
  }
}

Task<Result<ClusterDirectory::StoredMap>> ClusterDirectory::read_stored_map() {
  const auto result = co_await store_.execute_transaction({.reads = {{kVersionKey}, {kMapKey}}}, kUpdateTimeout);
  if (!result) co_return result.get_error();
  co_return capture_failure([&] {
    is_store_foreign_ = false;
    StoredMap stored;
    if (!result->reads.at(0).empty()) stored.version_value = result->reads[0][0].value;
    if (result->reads.at(1).empty()) return stored;
    // etcd has no checksums. The raw bytes count, because another release encodes the same map differently.
    const std::string& bytes = result->reads[1][0].value;
    stored.is_damaged = !stored.version_value || !stored.version_value->ends_with(format_checksum(bytes));
    if (!stored.is_damaged) {
      stored.map = decode_map(bytes);
    } else {
      spdlog::error("the store's cluster map fails its checksum; wintrail admin restore-log rewrites it");
      if (map_ && stored.version_value == version_value_) stored.map = *map_;
    }
    if (stored.map && stored.map->cluster_id != cluster_id_) {
      is_store_foreign_ = true;
      throw_failure(ErrorCode::kConflict, "the store holds cluster {}, but this node belongs to cluster {}",
                    stored.map->cluster_id, cluster_id_);
    }
    return stored;
  });
}

Task<Result<bool>> ClusterDirectory::swap_stored_map(Transaction swap, ClusterMap map) {
  const auto result = co_await store_.execute_transaction(std::move(swap), kUpdateTimeout);
  if (!result) co_return result.get_error();
  const bool is_swapped =
      result->is_applied || (!result->reads.at(0).empty() && result->reads[0][0].value == format_version_value(map));
  if (is_swapped) {
    adopt_map(std::move(map));
    is_store_behind_ = false;
  }
  co_return is_swapped;
}

}  // namespace wintrail
