#include "replica/tier/uploader.h"

#include <spdlog/spdlog.h>

#include "replica/tier/object_work.h"
#include "replica/tier/stub_options.h"
#include "replica/tier/upload_policy.h"
#include "shard_state/tier_fold.h"
#include "tier/object_builder.h"
#include "tier/object_client.h"

namespace wintrail {
namespace {

constexpr Duration kTakeoverDelay = 2s;
// The first exceeds the next replica's takeover, so that one node's bad credentials do not stop the shard's uploads.
constexpr Duration kMinRetryDelay = 5s;
constexpr Duration kMaxRetryDelay = 20s;
constexpr Duration kConfirmTimeout = 10s;
constexpr Duration kMinVerifyTimeout = 30s;
// Half of the least --object-bandwidth.
constexpr uint64_t kMinVerifiedBytesPerSecond = 500'000;
// Each failed attempt adds an obsolete object to the state, where it stays while the collection waits. Beyond this
// count, a replica waits kSlowRetryDelay longer after a failure.
constexpr size_t kMaxUncollectedUploadCount = 64;
constexpr Duration kSlowRetryDelay = 10min;

}  // namespace

Uploader::Uploader(ShardCore& core, Quorum& quorum, Merger& merger) : core_(core), quorum_(quorum), merger_(merger) {
  tasks_.spawn_task(upload_parts());
}

Task<Status> Uploader::serve_verify(VerifyObjectRequest request) {
  const RemoteObject& object = request.object;
  return download_object(core_.context, object.address, object.byte_count, object.checksum);
}

bool Uploader::can_upload() const {
  const auto failed_count =
      std::ranges::count_if(core_.log.get_state().tier.obsolete_objects, &ObsoleteObject::is_uncommitted);
  const bool is_slow = retry_delay_ > 0s && std::cmp_greater_equal(failed_count, kMaxUncollectedUploadCount);
  return core_.context.get_time() >= retry_time_ + (is_slow ? kSlowRetryDelay : 0s) && select_source().has_value();
}

std::optional<VisiblePart> Uploader::select_source() const {
  const std::shared_ptr<const ClusterMap> map = core_.context.directory.get_map();
  if (!map->tiering || map->are_merges_paused || !core_.check_proposal()) return std::nullopt;
  const UploadPolicy policy(core_);
  for (const LoggedPart& part : core_.log.get_state().parts) {
    if (policy.is_due(part) && !core_.parts.is_missing(part)) return core_.parts.find_logged_part(part.id);
  }
  return std::nullopt;
}

Task<> Uploader::upload_parts() {
  NodeContext& context = core_.context;
  while (true) {
    co_await context.tick.wait_for_notification(kNoDeadline);
    if (!select_source()) problem_.clear();
    if (!can_upload()) continue;
    if (core_.get_rank() > 0) co_await sleep_for(context.runtime, kTakeoverDelay);
    while (can_upload()) {
      const Semaphore::Permit permit = co_await context.upload_permits.acquire_permit();
      if (!co_await check_upload_ownership()) {
        problem_.clear();
        break;
      }
      std::optional<VisiblePart> source = select_source();
      if (!source) break;
      const PartId id(context.runtime.draw_random());
      const ClusterMap& map = *context.directory.get_map();
      PendingUpload upload{id, get_shard_objects_address(map, map.tiering->location, core_.shard), source->part.id,
                           source->part.blocks};
      upload.address.name = format_object_name(upload.address.name, id);
      is_uploading_ = true;
      const Status status = co_await upload_part(std::move(*source), std::move(upload));
      is_uploading_ = false;
      if (status || status.get_error().code == ErrorCode::kConflict) {
        problem_.clear();
        retry_delay_ = 0s;
        if (status) continue;
      } else {
        problem_ = "cannot upload a part: " + status.get_error().message;
        spdlog::warn("shard {}: {}", core_.shard, problem_);
        retry_delay_ = std::clamp(2 * retry_delay_, kMinRetryDelay, kMaxRetryDelay);
        retry_time_ = context.get_time() + retry_delay_;
      }
      break;
    }
  }
}

// A preferred replica that returns must not supersede the upload of the one that has taken over.
Task<bool> Uploader::check_upload_ownership() {
  bool is_preferred = true;
  for (const NodeId node : ReplicaSet(core_.context.get_placement(core_.shard).replicas)) {
    is_preferred &= node != core_.context.node;
    if (node == core_.context.node || (!is_preferred && !core_.log.get_state().tier.pending_upload)) continue;
    const auto status = co_await call_node(core_.context.network, node, ReplicaStatusRequest{core_.shard});
    if (status && (status->tier.is_uploading || (is_preferred && status->tier.can_upload))) co_return false;
  }
  co_return !is_preferred;
}

Task<Status> Uploader::upload_part(VisiblePart source, PendingUpload upload) {
  const uint64_t generation = core_.log.get_generation();
  // While the writer exists, this replica does not report the object as unused.
  const auto writer = core_.directory.make_writer(upload.id);
  if (const Status status = co_await begin_upload(upload); !status) co_return status;
  const auto stub = co_await write_object(std::move(source), upload, writer);
  if (!stub) {
    if (stub.get_error().code != ErrorCode::kObjectUnavailable) core_.verifier.report_suspect_part(upload.source_id);
    co_return stub.get_error();
  }
  if (const Status status = co_await verify_at_peer(*stub->remote_object); !status) co_return status;
  co_return co_await merger_.commit_result(*stub, writer->get_final_file(), generation);
}

Task<Status> Uploader::begin_upload(PendingUpload upload) {
  NodeContext& context = core_.context;
  const Status has_marker = co_await run_object_work(
      context.runtime, [client = context.objects, address = upload.address] { client->check_marker(address); });
  if (!has_marker) co_return has_marker;
  if (!co_await quorum_.propose_entry(core_.log.get_state().head,
                                      {.type = EntryType::kBeginUpload, .tier = {{upload}}}))
    co_return make_error(ErrorCode::kConflict, "BeginUpload was not appended");
  co_return co_await quorum_.confirm_blocks({}, context.get_time() + kConfirmTimeout);
}

Task<Result<LoggedPart>> Uploader::write_object(VisiblePart source, PendingUpload upload,
                                                std::shared_ptr<PartFileWriter> writer) {
  NodeContext& context = core_.context;
  const auto is_pending = [&] { return core_.log.get_state().tier.pending_upload == upload; };
  const auto is_cancelled = std::make_shared<std::atomic<bool>>(false);
  const absl::Cleanup cancel_write = [&] { *is_cancelled = true; };
  TaskGroup<Result<LoggedPart>> write(context.runtime);
  if (is_pending()) {
    StubOptions options = select_stub_options(core_.log.get_state(), source.part, context.options,
                                              core_.log.get_time_bounds().min_time_ns);
    // The window also goes by measured ages, from which a restart of all replicas takes up to this much.
    constexpr Duration kMaxAgeLoss = 10min;
    options.keeps_batch_keys |= source.part.blocks.last >
                                core_.log.find_aged_sample(context.options.deduplication_time + kMaxAgeLoss).last_block;
    const bool has_newest_format = context.directory.get_map()->has_newest_format();
    write.spawn_task(
        run_object_work(context.runtime, [=, &file_system = context.file_system, client = context.objects] {
          const auto input = source.make_input(file_system);
          ObjectPlan plan = plan_object(*input, source.part.summary, options, *is_cancelled);
          plan.object.address = upload.address;
          LoggedPart stub = describe_stub_part(source.part, upload.id, plan.object, plan.stub.get_view());
          writer->append_bytes(plan.stub.get_view());
          writer->commit_file(stub.summary);
          const ChunkSource chunks = make_object_source(*input, plan, *is_cancelled);
          const bool has_failed_request = client->write_object(upload.address, plan.object.byte_count, chunks);
          stub.remote_object->is_write_final = has_newest_format && !has_failed_request;
          return stub;
        }));
  }
  while (is_pending()) {
    if (auto stub = co_await write.wait_for_result(context.get_time() + 1s)) co_return std::move(*stub);
  }
  co_return make_error(ErrorCode::kConflict, "the upload was superseded, or its source has changed");
}

Task<Status> Uploader::verify_at_peer(RemoteObject object) {
  const CallOptions options{
      .timeout = kMinVerifyTimeout + std::chrono::seconds(object.byte_count / kMinVerifiedBytesPerSecond),
      .cancels_handler = true};
  std::string errors;
  for (const NodeId peer : core_.log.list_peers()) {
    const Status status =
        co_await call_node(core_.context.network, peer, VerifyObjectRequest{core_.shard, object}, options);
    if (status) co_return status;
    errors += fmt::format("; node {}: {}", peer, status.get_error().message);
  }
  co_return make_error(ErrorCode::kNotEnoughReplicas, "no peer has verified the object{}", errors);
}

}  // namespace wintrail
