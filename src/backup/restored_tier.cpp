#include "backup/restored_tier.h"

#include <absl/cleanup/cleanup.h>

#include "common/checksum.h"
#include "common/encoding.h"
#include "replica/tier/stub_options.h"
#include "shard_state/tier_fold.h"
#include "tier/location.h"
#include "tier/object_client.h"

namespace wintrail {
namespace {

constexpr Duration kStallTimeout = 10s;

ObjectClient make_client(const ObjectStoreOpener& open_store) {
  return {{.open_store = open_store, .cache_bytes = 0},
          [] { return TimePoint(std::chrono::steady_clock::now().time_since_epoch()); }};
}

// Returns false if the object is missing.
bool read_if_present(Duration retry_timeout, const std::function<void()>& read_object) {
  const Status status = capture_failure([&] { run_with_retries(retry_timeout, read_object); });
  if (!status && status.get_error().code != ErrorCode::kNotFound) status.throw_if_error();
  return static_cast<bool>(status);
}

}  // namespace

RestoredTier::RestoredTier(const RestoreSpecification& specification, Duration retry_timeout,
                           ObjectStoreOpener open_store)
    : cluster_directory_(format_cluster_directory(specification.map.cluster_id, specification.map.bootstrap_id)),
      retry_timeout_(retry_timeout),
      open_store_(std::move(open_store)) {
  if (!specification.map.tiering) return;
  location_ = specification.map.tiering->location;
  tier_time_ns_ = specification.tier_time_ns;
  store_ = open_store_(location_);
}

void RestoredTier::write_marker() const {
  if (!store_) return;
  check_location_root(*store_, cluster_directory_ + "/restore", "");
  make_client(open_store_).write_marker({location_, cluster_directory_});
}

void RestoredTier::check_location(const std::string& data_directory) const {
  if (!store_) return;
  check_location_root(*store_, cluster_directory_ + "/probes", data_directory);
  make_client(open_store_).check_marker({location_, cluster_directory_});
}

bool RestoredTier::is_due(const LoggedPart& part) const {
  return part.max_insert_time_ns < tier_time_ns_ && part.summary.row_count > 0;
}

LoggedPart RestoredTier::upload_part(ShardId shard, const ShardState& state, const LoggedPart& part,
                                     FileSystem& file_system, const std::string& temporary_path,
                                     const PartDownload& download_part) const {
  const std::string record_name = fmt::format("{}-{:016x}", shard, part.id);
  if (const auto record = read_record(record_name)) return record->at(0);
  const absl::Cleanup remove_file = [&] { (void)capture_failure([&] { file_system.remove_path(temporary_path); }); };
  // It is never synced, so closing it may discard bytes.
  const std::unique_ptr<WritableFile> file = file_system.create_file(temporary_path, WriteMode::kCached);
  download_part(*file);
  const PartInput input(part.summary.salt, file_system, temporary_path);
  const std::atomic<bool> is_cancelled = false;
  ObjectPlan plan = plan_object(input, part.summary, select_stub_options(state, part, {}, INT64_MAX), is_cancelled);
  plan.object.address = {location_, format_object_name(format_shard_directory(cluster_directory_, shard), part.id)};
  // Another node may have finished it during the download.
  if (const auto record = read_record(record_name)) return record->at(0);
  const LoggedPart stub = describe_stub_part(part, part.id, plan.object, plan.stub.get_view());
  claim_plan(record_name + ".plan", stub);
  store_->write_object(plan.object.address.name, plan.object.byte_count, make_object_source(input, plan, is_cancelled),
                       retry_timeout_);
  verify_object(plan.object);
  write_record(record_name, {stub});
  return stub;
}

void RestoredTier::claim_plan(const std::string& name, const LoggedPart& stub) const {
  const std::vector stubs{stub};
  // A store without conditional writes would overwrite the plan.
  if (!read_record(name)) {
    const auto is_created = capture_failure([&] {
      return store_->create_object(format_record_name(name), make_versioned_record(encode_value(stubs)),
                                   retry_timeout_);
    });
    if (!is_created && is_created.get_error().code == ErrorCode::kUnsupported) {
      write_record(name, stubs);
    } else if (*is_created) {
      return;
    }
  }
  if (read_record(name) == stubs) return;
  throw_failure(ErrorCode::kConflict,
                "another node has planned other bytes for {}/{}; use one release for all commands of a restore",
                location_, stub.remote_object->address.name);
}

std::string RestoredTier::format_record_name(const std::string& name) const {
  return fmt::format("{}/restore/{}", cluster_directory_, name);
}

void RestoredTier::verify_object(const RemoteObject& object) const {
  run_with_retries(retry_timeout_, [&] {
    StreamingChecksum checksum;
    store_->read_object(object.address.name, 0, [&](std::string_view bytes) { checksum.append(bytes); });
    if (checksum.get_value() == object.checksum) return;
    throw_failure(ErrorCode::kUnreachable, "{}/{} does not have the bytes that were written", location_,
                  object.address.name);
  });
}

std::optional<std::string> RestoredTier::read_stub_file(const LoggedPart& stub) const {
  const RemoteObject& object = *stub.remote_object;
  std::string bytes;
  const bool is_present = read_if_present(retry_timeout_, [&] {
    bytes = store_->read_range(object.address.name, object.byte_count - stub.summary.byte_count,
                               stub.summary.byte_count, kStallTimeout);
    if (compute_checksum(bytes) != stub.summary.checksum)
      throw_failure(ErrorCode::kUnreachable, "the stub in {}/{} fails its checksum", location_, object.address.name);
  });
  return is_present ? std::optional(std::move(bytes)) : std::nullopt;
}

std::optional<std::vector<LoggedPart>> RestoredTier::find_stubs(ShardId shard, const ShardState& state) const {
  std::vector<LoggedPart> parts;
  std::ranges::copy_if(state.parts, std::back_inserter(parts), std::bind_front(&RestoredTier::is_due, this));
  if (parts.empty()) return parts;
  auto stubs = read_record(fmt::to_string(shard.value));
  const auto is_stub_of = [](const LoggedPart& stub, const LoggedPart& part) {
    return stub.is_remote() && describe_source_part(stub) == part;
  };
  if (stubs && !std::ranges::equal(*stubs, parts, is_stub_of))
    throw_failure(ErrorCode::kConflict, "{}/{}/restore/{} is from another restore", location_, cluster_directory_,
                  shard);
  return stubs;
}

void RestoredTier::record_stubs(ShardId shard, const std::vector<LoggedPart>& stubs) const {
  write_record(fmt::to_string(shard.value), stubs);
}

void RestoredTier::check_presence(ShardId shard, const std::vector<LoggedPart>& stubs) const {
  if (stubs.empty()) return;
  const ObjectSizes sizes = store_->list_objects(format_shard_directory(cluster_directory_, shard), retry_timeout_);
  for (const LoggedPart& stub : stubs) {
    const RemoteObject& object = *stub.remote_object;
    if (sizes.contains(object.address.name) && sizes.at(object.address.name) == object.byte_count) continue;
    throw_failure(ErrorCode::kConflict, "{}/{} is missing or damaged; start the restore again with a new configuration",
                  location_, object.address.name);
  }
}

std::optional<std::vector<LoggedPart>> RestoredTier::read_record(const std::string& name) const {
  const std::string object_name = format_record_name(name);
  std::vector<LoggedPart> stubs;
  const bool is_present = read_if_present(retry_timeout_, [&] {
    std::string bytes;
    store_->read_object(object_name, 0, [&](std::string_view chunk) { bytes += chunk; });
    auto decoded =
        capture_failure([&] { return decode_value<std::vector<LoggedPart>>(parse_versioned_record(bytes)); });
    // A download that is cut looks complete.
    if (!decoded)
      throw_failure(ErrorCode::kUnreachable, "{}/{}: {}", location_, object_name, decoded.get_error().message);
    stubs = std::move(*decoded);
  });
  return is_present ? std::optional(std::move(stubs)) : std::nullopt;
}

void RestoredTier::write_record(const std::string& name, const std::vector<LoggedPart>& stubs) const {
  const std::string bytes = make_versioned_record(encode_value(stubs));
  store_->write_object(format_record_name(name), bytes.size(), [&] { return std::string(bytes); }, retry_timeout_);
}

}  // namespace wintrail
