#include "replica/tier/cluster_announcer.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "replica/tier/object_work.h"
#include "tier/object_client.h"

namespace wintrail {
namespace {

// The other cluster's second replica announces after two intervals.
constexpr int kObservedIntervalCount = 3;
// The log keeps these ids after their objects are deleted, in case a write arrives late.
constexpr size_t kRecentIdCount = 64;
constexpr Duration kConfirmTimeout = 5s;
constexpr Duration kRequestTimeout = 15s;
constexpr std::string_view kAnnouncementText = "A Wintrail cluster has used this directory.\n";

Error make_foreign_error(uint64_t id) {
  return make_error(ErrorCode::kConflict,
                    "a copy of this cluster, or a history that it has lost, has used the object storage (announcement "
                    "{:016x}), so no object is deleted; once nothing else needs the objects, run: wintrail admin "
                    "resume-collection",
                    id);
}

}  // namespace

Task<Result<std::vector<uint64_t>>> request_announcements(NodeEnvironment environment, AnnouncementsRequest request) {
  const std::shared_ptr<const ClusterMap> map = environment.directory.get_map();
  Result<std::vector<uint64_t>> ids = std::vector<uint64_t>();
  if (!map->tiering || !map->has_newest_format()) co_return ids;
  for (const NodeId node : get_placement(*map, ShardId(0)).replicas) {
    ids = co_await call_node(environment.network, node, request, {.timeout = kRequestTimeout});
    if (ids) break;
  }
  co_return ids;
}

Task<Status> check_sole_cluster(NodeEnvironment environment) {
  const auto ids = co_await request_announcements(environment, {.precedes_deletion = true});
  if (!ids) co_return Error{ErrorCode::kDataUnavailable, ids.get_error().message};
  co_return ids->empty() ? Status(Ok{}) : make_foreign_error(ids->front());
}

ClusterAnnouncer::ClusterAnnouncer(ShardCore& core, Quorum& quorum)
    : core_(core), quorum_(quorum), last_announcement_time_(core.context.get_time()) {
  if (core.shard != ShardId(0)) return;
  // A copy of the disks has objects only if it starts with tiering.
  observation_start_time_ = core.context.get_time();
  if (!core.context.directory.get_map()->tiering)
    observation_start_time_ -= kObservedIntervalCount * core.context.options.announcement_interval;
  tasks_.spawn_task(announce_periodically());
}

bool ClusterAnnouncer::is_enabled() const {
  const ClusterMap& map = *core_.context.directory.get_map();
  return map.tiering && map.has_newest_format();
}

ObjectAddress ClusterAnnouncer::get_directory() const {
  const ClusterMap& map = *core_.context.directory.get_map();
  return {map.tiering->location, format_cluster_directory(map.cluster_id, map.bootstrap_id) + "/announcements"};
}

void ClusterAnnouncer::observe_log() {
  const TierState& tier = core_.log.get_state().tier;
  const TimePoint now = core_.context.get_time();
  // Only the replica that announces keeps on listing.
  if (now >= listing_time_ + (kObservedIntervalCount * core_.context.options.announcement_interval)) problem_.clear();
  if (std::exchange(adoption_position_, tier.adoption_position) != tier.adoption_position) {
    observation_start_time_ = now;
    problem_.clear();
  }
  if (!tier.announcement_ids.empty() &&
      std::exchange(last_id_, tier.announcement_ids.back()) != tier.announcement_ids.back()) {
    last_announcement_time_ = now;
  }
}

Task<> ClusterAnnouncer::announce_periodically() {
  NodeContext& context = core_.context;
  while (true) {
    co_await context.tick.wait_for_notification(kNoDeadline);
    observe_log();
    if (!is_enabled()) last_announcement_time_ = context.get_time();
    // Each logged id restarts the others' delays, so a replica that cannot write must let them go first.
    const size_t rank = core_.get_rank() + (has_write_failed_ ? core_.log.get_state().replicas.size() : 0);
    const Duration delay = static_cast<int>(rank + 1) * context.options.announcement_interval;
    if (!is_enabled() || context.get_time() < last_announcement_time_ + delay || !core_.check_proposal()) continue;
    // Uploads and reads report an outage.
    if (const Status status = co_await announce_cluster(); !status)
      spdlog::debug("cannot announce the cluster: {}", status.get_error().message);
    last_announcement_time_ = context.get_time();
  }
}

Task<Status> ClusterAnnouncer::announce_cluster() {
  NodeContext& context = core_.context;
  const ObjectAddress directory = get_directory();
  // An id that is logged after this may be written after the listing.
  const std::vector<uint64_t> earlier_ids = core_.log.get_state().tier.announcement_ids;
  const auto listing = co_await list_announcements();
  if (!listing) co_return listing.get_error();
  const uint64_t id = context.runtime.draw_random();
  TierStep step{.added_announcement_ids = {id}};
  std::ranges::copy_if(earlier_ids | std::views::reverse | std::views::drop(kRecentIdCount),
                       std::back_inserter(step.removed_announcement_ids),
                       [&](uint64_t old_id) { return !listing->contains(old_id); });
  std::vector<std::string> old_names;
  for (const auto& [listed_id, name] : *listing) {
    if (std::ranges::count(earlier_ids, listed_id) > 0) old_names.push_back(name);
  }
  if (const Status status = co_await log_step(std::move(step)); !status) co_return status;
  // The older ones are deleted only afterwards, so that the bucket always has one.
  const Status status = co_await run_object_work(context.runtime, [client = context.objects, directory, id, old_names] {
    client->write_object({directory.location, fmt::format("{}/{:016x}", directory.name, id)}, kAnnouncementText.size(),
                         [] { return std::string(kAnnouncementText); });
    for (const std::string& name : old_names) client->remove_object({directory.location, name}, false);
  });
  has_write_failed_ = !status;
  co_return status;
}

Task<Result<ClusterAnnouncer::Listing>> ClusterAnnouncer::list_announcements() {
  if (!is_enabled()) co_return make_error(ErrorCode::kReplicaBehind, "this node's cluster map has no tiering yet");
  const ObjectAddress directory = get_directory();
  const auto sizes = co_await list_objects(core_.context, directory);
  if (!sizes) co_return sizes.get_error();
  if (const Status status = co_await core_.follower.sync_with_store(); !status) co_return status.get_error();
  if (const Status status = core_.check_proposal(); !status) co_return status.get_error();
  Listing listing;
  for (const auto& [name, byte_count] : *sizes) {
    // A directory store writes an object under its name and a suffix.
    const std::string_view file_name = std::string_view(name).substr(directory.name.size() + 1);
    if (uint64_t id = 0; absl::SimpleHexAtoi(std::string(file_name.substr(0, file_name.find('.'))), &id))
      listing.emplace(id, name);
  }
  const std::vector<uint64_t> foreign_ids = list_foreign_ids(listing);
  listing_time_ = core_.context.get_time();
  const bool had_problem = !problem_.empty();
  problem_ = foreign_ids.empty() ? "" : make_foreign_error(foreign_ids.front()).message;
  if (!had_problem && !problem_.empty()) spdlog::warn("{}", problem_);
  co_return listing;
}

std::vector<uint64_t> ClusterAnnouncer::list_foreign_ids(const Listing& listing) const {
  std::vector<uint64_t> ids;
  std::ranges::copy_if(listing | std::views::keys, std::back_inserter(ids), [this](uint64_t id) {
    return std::ranges::count(core_.log.get_state().tier.announcement_ids, id) == 0;
  });
  return ids;
}

Task<Status> ClusterAnnouncer::log_step(TierStep step) {
  if (!co_await quorum_.propose_entry(core_.log.get_state().head,
                                      {.type = EntryType::kAnnounceCluster, .tier = std::move(step)}))
    co_return make_error(ErrorCode::kConflict, "AnnounceCluster was not appended");
  co_return co_await quorum_.confirm_blocks({}, core_.context.get_time() + kConfirmTimeout);
}

Task<Result<std::vector<uint64_t>>> ClusterAnnouncer::serve_request(AnnouncementsRequest request) {
  if (!request.adopted_ids.empty()) {
    if (!is_enabled()) co_return make_error(ErrorCode::kReplicaBehind, "this node's cluster map has no tiering yet");
    const Status status = co_await log_step({.added_announcement_ids = request.adopted_ids, .is_adoption = true});
    if (!status) co_return status.get_error();
  }
  const TimePoint listing_time = core_.context.get_time();
  const auto listing = co_await list_announcements();
  if (!listing) co_return listing.get_error();
  observe_log();
  std::vector<uint64_t> ids = list_foreign_ids(*listing);
  if (ids.empty() && request.precedes_deletion &&
      listing_time < observation_start_time_ + (kObservedIntervalCount * core_.context.options.announcement_interval))
    co_return make_error(ErrorCode::kReplicaStarting, "a copy of this cluster may yet announce itself");
  co_return ids;
}

}  // namespace wintrail
