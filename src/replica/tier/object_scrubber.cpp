#include "replica/tier/object_scrubber.h"

#include <spdlog/spdlog.h>

#include "tier/object_client.h"

namespace wintrail {
namespace {

constexpr Duration kFirstListingDelay = 10s;
constexpr Duration kListingInterval = 1h;
// A repair shows in the status after this long.
constexpr Duration kRecheckInterval = 20s;
// A small shard would otherwise pay for the same requests all day.
constexpr Duration kMinScrubInterval = 1min;

std::vector<LoggedPart> list_remote_parts(const ShardState& state) {
  std::vector<LoggedPart> parts;
  std::ranges::copy_if(state.parts, std::back_inserter(parts),
                       [](const LoggedPart& part) { return part.remote_object.has_value(); });
  return parts;
}

}  // namespace

ObjectScrubber::ObjectScrubber(NodeContext& context, const ShardLog& log) : context_(context), log_(log) {
  tasks_.spawn_task(verify_suspects());
  if (context.options.scrub_bytes_per_second > 0) tasks_.spawn_task(scrub_objects());
}

void ObjectScrubber::report_suspect_object(const LoggedPart& part) {
  if (part.remote_object && !lost_ids_.contains(part.id)) suspect_ids_.insert(part.id);
}

const LoggedPart* ObjectScrubber::find_remote_part(PartId id) const {
  const auto part = std::ranges::find(log_.get_state().parts, id, &LoggedPart::id);
  return part == log_.get_state().parts.end() ? nullptr : &*part;
}

std::string ObjectScrubber::describe_loss() const {
  for (const PartId id : lost_ids_) {
    const LoggedPart* const part = find_remote_part(id);
    if (part == nullptr) continue;
    const RemoteObject& object = *part->remote_object;
    return fmt::format("{} {} missing or damaged, such as {}/{}, whose file in a backup is parts/{}-*-{:016x}-*",
                       lost_ids_.size(), lost_ids_.size() == 1 ? "object is" : "objects are", object.address.location,
                       object.address.name, log_.get_shard(), object.source_checksum);
  }
  return "";
}

// Only the part's own bytes count, because a reader can do without the rest.
Task<Status> ObjectScrubber::read_object(RemoteObject object, ChunkConsumer consume) {
  return download_object(context_, object.address, object.source_byte_count, object.source_checksum,
                         std::move(consume));
}

Task<Status> ObjectScrubber::verify_object(LoggedPart part) {
  Status status = co_await read_object(*part.remote_object);
  // Damage in transit differs from one read to the next, and so does the checksum in its message.
  if (!status && status.get_error().code == ErrorCode::kCorrupt) {
    const Error first_error = std::exchange(status, co_await read_object(*part.remote_object)).get_error();
    if (!status && status.get_error().message == first_error.message)
      status = Error{ErrorCode::kObjectLost, first_error.message};
  }
  if (status) {
    lost_ids_.erase(part.id);
  } else if (status.get_error().code == ErrorCode::kObjectLost && find_remote_part(part.id) != nullptr &&
             lost_ids_.insert(part.id).second) {
    spdlog::error("shard {}: {}", log_.get_shard(), status.get_error().message);
  }
  co_return status;
}

Task<> ObjectScrubber::verify_suspects() {
  TimePoint listing_time = context_.get_time() + kFirstListingDelay;
  for (TimePoint recheck_time;;) {
    co_await context_.tick.wait_for_notification(kNoDeadline);
    std::erase_if(lost_ids_, [this](PartId id) { return find_remote_part(id) == nullptr; });
    if (context_.get_time() >= listing_time && log_.is_current()) {
      const Duration delay = co_await compare_listing() ? kListingInterval : kRecheckInterval;
      listing_time = context_.get_time() + delay;
    }
    if (context_.get_time() >= recheck_time) suspect_ids_.insert(lost_ids_.begin(), lost_ids_.end());
    if (suspect_ids_.empty()) continue;
    const TimePoint start_time = context_.get_time();
    for (const PartId id : std::exchange(suspect_ids_, {})) {
      const LoggedPart* const part = find_remote_part(id);
      if (part == nullptr) continue;
      const Status status = co_await verify_object(*part);
      if (!status && status.get_error().code != ErrorCode::kObjectLost && !lost_ids_.contains(id))
        suspect_ids_.insert(id);
    }
    // Damaged objects are read for at most a tenth of the time.
    recheck_time = context_.get_time() + std::max(kRecheckInterval, 10 * (context_.get_time() - start_time));
  }
}

Task<bool> ObjectScrubber::compare_listing() {
  std::map<ObjectAddress, Result<ObjectSizes>> listings;
  for (const LoggedPart& part : list_remote_parts(log_.get_state())) {
    const auto& [location, name] = part.remote_object->address;
    const ObjectAddress directory{location, name.substr(0, name.rfind('/'))};
    if (!listings.contains(directory)) listings.emplace(directory, co_await list_objects(context_, directory));
    const Result<ObjectSizes>& sizes = listings.at(directory);
    if (!sizes) co_return false;
    if (!sizes->contains(name) || sizes->at(name) < part.remote_object->source_byte_count) report_suspect_object(part);
  }
  co_return true;
}

// The first replica reads its objects in turn, from a random one on, because a pass outlasts many restarts.
Task<> ObjectScrubber::scrub_objects() {
  for (std::optional<BlockNumber> last_block;;) {
    co_await sleep_for(context_.runtime, kMinScrubInterval);
    const ReplicaSet& replicas = context_.get_placement(log_.get_shard()).replicas;
    if (replicas.empty() || replicas.front() != context_.node) continue;
    std::vector<LoggedPart> parts = list_remote_parts(log_.get_state());
    if (parts.empty()) continue;
    if (!last_block) last_block = parts[context_.runtime.draw_random() % parts.size()].blocks.last;
    const auto next =
        std::ranges::upper_bound(parts, *last_block, {}, [](const LoggedPart& part) { return part.blocks.last; });
    const LoggedPart part = next == parts.end() ? parts.front() : *next;
    parts = {};
    last_block = part.blocks.last;
    const Status status =
        co_await read_object(*part.remote_object, std::bind_front(&ObjectScrubber::throttle_scrub, this));
    if (!status && status.get_error().code != ErrorCode::kObjectUnavailable) report_suspect_object(part);
  }
}

// The node's shards share the rate.
Task<Status> ObjectScrubber::throttle_scrub(SharedBytes chunk) {
  const uint64_t byte_count = std::exchange(chunk, {}).size();
  context_.statistics.scrubbed_byte_count += byte_count;
  context_.object_scrub_time = std::max(context_.object_scrub_time, context_.get_time()) +
                               1us * (byte_count * 1'000'000 / context_.options.scrub_bytes_per_second);
  co_await sleep_until(context_.runtime, context_.object_scrub_time);
  co_return Ok{};
}

}  // namespace wintrail
