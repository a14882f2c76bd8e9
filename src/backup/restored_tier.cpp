#include "backup/restored_tier.h"

#include <absl/cleanup/cleanup.h>

#include <random>

#include "common/checksum.h"
#include "common/encoding.h"
#include "replica/tier/stub_options.h"
#include "shard_state/tier_fold.h"
#include "tier/location.h"
#include "tier/object_client.h"

namespace wintrail {
namespace {

constexpr Duration kStallTimeout = 10s;
constexpr const char* kWritesDirectory = "writes";
constexpr const char* kBootstrapRecordName = "bootstrap";

std::string format_part_record_name(ShardId shard, PartId id) { return fmt::format("{}-{:016x}", shard, id); }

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

std::string read_stub_range(ObjectStore& store, const LoggedPart& stub) {
  const RemoteObject& object = *stub.remote_object;
  std::string bytes = store.read_range(object.address.name, object.byte_count - stub.summary.byte_count,
                                       stub.summary.byte_count, kStallTimeout);
  if (compute_checksum(bytes) == stub.summary.checksum) return bytes;
  throw_failure(ErrorCode::kUnreachable, "the stub in {}/{} fails its checksum", object.address.location,
                object.address.name);
}

// Returns false if the object is missing. A download that is cut looks complete, so its length is checked.
bool read_whole_object(ObjectStore& store, const std::string& name, Duration retry_timeout,
                       const std::function<ChunkSink()>& make_sink) {
  return read_if_present(retry_timeout, [&] {
    uint64_t byte_count = 0;
    store.read_object(name, 0, [&byte_count, sink = make_sink()](std::string_view bytes) {
      byte_count += bytes.size();
      sink(bytes);
    });
    if (byte_count < store.get_object_size(name, 0s)) {
      throw_failure(ErrorCode::kUnreachable, "the download of {}/{} ended after {} bytes", store.get_location(), name,
                    byte_count);
    }
  });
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
  const std::string record_name = format_part_record_name(shard, part.id);
  if (const auto stub = find_uploaded_stub(record_name)) return *stub;
  const absl::Cleanup remove_file = [&] { (void)capture_failure([&] { file_system.remove_path(temporary_path); }); };
  // It is never synced, so closing it may discard bytes.
  const std::unique_ptr<WritableFile> file = file_system.create_file(temporary_path, WriteMode::kCached);
  download_part(*file);
  const PartInput input(part.summary.salt, file_system, temporary_path);
  const std::atomic<bool> is_cancelled = false;
  ObjectPlan plan = plan_object(input, part.summary, select_stub_options(state, part, {}, INT64_MAX), is_cancelled);
  plan.object.address = {location_, format_object_name(format_shard_directory(cluster_directory_, shard), part.id)};
  const LoggedPart stub = describe_stub_part(part, part.id, plan.object, plan.stub.get_view());
  claim_plan(record_name + ".plan", stub);
  const std::string write_name = fmt::format("{}/{}-{:08x}", kWritesDirectory, record_name, std::random_device()());
  write_record(write_name, {});
  // During the download, another node may have finished the object, and the cluster may have deleted it.
  if (!find_uploaded_stub(record_name, write_name) &&
      (find_size(plan.object.address.name) || !has_bootstrap_record())) {
    write_verified_object(plan.object.address.name, plan.object.byte_count, plan.object.checksum,
                          [&] { return make_object_source(input, plan, is_cancelled); });
    if (list_unverified_writes(write_name).contains(record_name))
      run_with_retries(retry_timeout_, [&] { store_->abort_writes(plan.object.address.name); });
    write_record(record_name, {stub});
  }
  run_with_retries(retry_timeout_, [&] { store_->remove_object(format_record_name(write_name)); });
  return stub;
}

std::optional<LoggedPart> RestoredTier::find_uploaded_stub(const std::string& record_name,
                                                           const std::string& own_write) const {
  const auto record = read_record(record_name);
  if (!record) return std::nullopt;
  const LoggedPart& stub = record->at(0);
  const RemoteObject& object = *stub.remote_object;
  const std::optional<uint64_t> byte_count = find_size(object.address.name);
  if (!byte_count) return has_bootstrap_record() ? std::optional(stub) : std::nullopt;
  if (*byte_count != object.byte_count) return std::nullopt;
  const auto stub_bytes = capture_failure([&] { return read_stub_range(*store_, stub); });
  const bool is_suspect = !stub_bytes || list_unverified_writes(own_write).contains(record_name);
  return !is_suspect || verify_object(object) ? std::optional(stub) : std::nullopt;
}

std::set<std::string> RestoredTier::list_unverified_writes(const std::string& own_write) const {
  const std::string directory = format_record_name(kWritesDirectory);
  std::set<std::string> record_names;
  for (const auto& [name, byte_count] : store_->list_objects(directory, retry_timeout_)) {
    if (name != format_record_name(own_write))
      record_names.insert(name.substr(0, name.rfind('-')).substr(directory.size() + 1));
  }
  return record_names;
}

bool RestoredTier::has_bootstrap_record() const {
  return find_size(format_record_name(kBootstrapRecordName)).has_value();
}

void RestoredTier::record_bootstrap() const {
  if (store_) write_record(kBootstrapRecordName, {});
}

void RestoredTier::claim_plan(const std::string& name, const LoggedPart& stub) const {
  const std::vector stubs{stub};
  // A store without conditional writes would overwrite the plan.
  std::optional<std::vector<LoggedPart>> plan = read_record(name);
  if (!plan) {
    const auto is_created = capture_failure([&] {
      return store_->create_object(format_record_name(name), make_versioned_record(encode_value(stubs)),
                                   retry_timeout_);
    });
    if (!is_created && is_created.get_error().code != ErrorCode::kUnsupported) throw Failure(is_created.get_error());
    plan = read_record(name);
  }
  if (!plan) return write_record(name, stubs);
  if (plan == stubs) return;
  throw_failure(ErrorCode::kConflict,
                "another node has planned other bytes for {}/{}; use one release for all commands of a restore",
                location_, stub.remote_object->address.name);
}

std::string RestoredTier::format_record_name(const std::string& name) const {
  return fmt::format("{}/restore/{}", cluster_directory_, name);
}

std::optional<uint64_t> RestoredTier::find_size(const std::string& object_name) const {
  uint64_t byte_count = 0;
  const bool is_present =
      read_if_present(retry_timeout_, [&] { byte_count = store_->get_object_size(object_name, 0s); });
  return is_present ? std::optional(byte_count) : std::nullopt;
}

bool RestoredTier::has_checksum(const std::string& object_name, uint64_t checksum) const {
  std::optional<StreamingChecksum> actual;
  const bool is_present = read_whole_object(*store_, object_name, retry_timeout_, [&] {
    actual.emplace();
    return [&](std::string_view bytes) { actual->append(bytes); };
  });
  return is_present && actual->get_value() == checksum;
}

void RestoredTier::write_verified_object(const std::string& object_name, uint64_t byte_count, uint64_t checksum,
                                         const std::function<ChunkSource()>& make_source) const {
  run_with_retries(retry_timeout_, [&] {
    const Status status =
        capture_failure([&] { store_->write_object(object_name, byte_count, make_source(), retry_timeout_); });
    // A node that has completed the object aborts the writes of the others, which then find their upload gone.
    const ErrorCode code = status ? ErrorCode::kNotFound : status.get_error().code;
    if (code != ErrorCode::kNotFound && code != ErrorCode::kUnreachable) status.throw_if_error();
    if (has_checksum(object_name, checksum)) return;
    throw_failure(ErrorCode::kUnreachable, "{}/{} does not have the bytes that were written{}", location_, object_name,
                  status ? "" : ": " + status.get_error().message);
  });
}

bool RestoredTier::verify_object(const RemoteObject& object) const {
  if (!has_checksum(object.address.name, object.checksum)) return false;
  run_with_retries(retry_timeout_, [&] { store_->abort_writes(object.address.name); });
  return true;
}

std::optional<std::string> RestoredTier::read_stub_file(const LoggedPart& stub) const {
  std::string bytes;
  const bool is_present = read_if_present(retry_timeout_, [&] { bytes = read_stub_range(*store_, stub); });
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
  const std::set<std::string> unverified_writes = list_unverified_writes();
  for (const LoggedPart& stub : stubs) {
    const RemoteObject& object = *stub.remote_object;
    const bool is_listed = sizes.contains(object.address.name);
    if (is_listed && sizes.at(object.address.name) == object.byte_count &&
        (!unverified_writes.contains(format_part_record_name(shard, stub.id)) || verify_object(object))) {
      continue;
    }
    throw_failure(ErrorCode::kConflict, "{}/{} is missing or damaged; {}", location_, object.address.name,
                  !is_listed && has_bootstrap_record()
                      ? "start the restore again with a new configuration"
                      : fmt::format("run wintrail cluster restore-node again for a node of shard {}", shard));
  }
}

std::optional<std::vector<LoggedPart>> RestoredTier::read_record(const std::string& name) const {
  std::string bytes;
  const bool is_present = read_whole_object(*store_, format_record_name(name), retry_timeout_, [&] {
    bytes.clear();
    return [&](std::string_view chunk) { bytes += chunk; };
  });
  if (!is_present) return std::nullopt;
  auto stubs = capture_failure([&] { return decode_value<std::vector<LoggedPart>>(parse_versioned_record(bytes)); });
  if (!stubs && stubs.get_error().code == ErrorCode::kCorrupt) return std::nullopt;
  return std::move(*stubs);
}

void RestoredTier::write_record(const std::string& name, const std::vector<LoggedPart>& stubs) const {
  const std::string bytes = make_versioned_record(encode_value(stubs));
  write_verified_object(format_record_name(name), bytes.size(), compute_checksum(bytes),
                        [&] { return [&] { return std::string(bytes); }; });
}

}  // namespace wintrail
