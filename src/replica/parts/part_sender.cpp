#include "replica/parts/part_sender.h"

#include <bit>

namespace wintrail {
namespace {

constexpr Duration kPinTime = 10s;
// Shorter than the receiver's timeout, so that budget is not spent on a reply that nobody waits for.
constexpr Duration kBudgetTimeout = 2s;

}  // namespace

Task<Result<FetchPartReply>> PartSender::serve_fetch(NodeId sender, FetchPartRequest request) {
  NodeContext& context = core_.context;
  core_.log.apply_peer_log_state(sender, request.log);
  const LoggedPart& part = request.part;
  if (request.is_suspect) {
    pins_.erase(part.id);
    core_.verifier.report_suspect_file(part);
    co_return FetchPartReply{};
  }
  if (request.offset >= part.summary.byte_count || request.purpose > TransferPurpose::kClone) {
    co_return make_error(ErrorCode::kBadRequest, "offset {} or its purpose is out of range", request.offset);
  }

  auto file = core_.parts.find_file(part.id);
  if (!file && request.offset > 0 && pins_.contains(part.id)) file = pins_.at(part.id).file;
  if (!file) {
    FetchPartReply reply{core_.log.make_reply_exchange(request.log)};
    for (const VisiblePart& held : core_.parts.find_cover(part.blocks)) {
      if (part.blocks.contains(held.part.blocks)) reply.smaller_parts.push_back(held.part);
    }
    co_return reply;
  }

  SendBudget& budget = request.is_staging ? context.staging_budget : context.send_budget;
  // The staging budget varies, and a chunk of another size voids the receiver's read-ahead.
  const uint64_t chunk_bytes =
      request.is_staging ? std::min(context.options.fetch_chunk_bytes, std::bit_floor(budget.get_max_chunk_bytes()))
                         : context.get_max_chunk_bytes();
  const uint64_t byte_count = std::min(part.summary.byte_count - request.offset, chunk_bytes);
  if (byte_count < part.summary.byte_count) pins_[part.id] = {file, context.get_time() + kPinTime};
  if (!co_await budget.acquire_bytes(request.purpose, byte_count, context.get_time() + kBudgetTimeout)) {
    co_return make_error(ErrorCode::kOverloaded, "the send budget of node {} is exhausted", context.node);
  }
  auto bytes = co_await run_work(context.runtime, WorkClass::kTransfer,
                                 [&file_system = context.file_system, file, offset = request.offset, byte_count] {
                                   return file_system.open_bulk_file(file->path)->read_range(offset, byte_count);
                                 });
  if (!bytes) {
    core_.verifier.report_suspect_file(part);
    co_return bytes.get_error();
  }
  context.statistics.sent_bytes[static_cast<size_t>(request.purpose)] += byte_count;
  co_return FetchPartReply{core_.log.make_reply_exchange(request.log), std::move(*bytes)};
}

void PartSender::release_idle_pins() {
  std::erase_if(pins_, [now = core_.context.get_time()](const auto& pin) { return pin.second.expiry_time <= now; });
}

}  // namespace wintrail
