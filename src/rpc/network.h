// Request and reply between nodes. A request may be lost, delayed or reordered. The transport never sends one twice,
// which a refusal of an insert relies on; callers repeat the others, so their handlers must be idempotent.
#pragma once

#include <algorithm>
#include <functional>

#include "common/bytes.h"
#include "common/encoding.h"
#include "common/ids.h"
#include "common/result.h"
#include "common/time.h"
#include "runtime/task.h"

namespace wintrail {

// The values are part of the wire format.
enum class MessageType : uint8_t {
  // replica/
  kSyncLog = 1,
  kConfirm = 2,
  kStagePart = 3,
  kFetchPart = 4,
  kReadKeys = 5,
  kReadCheckpoint = 6,
  kReplicaStatus = 7,
  kFenceLog = 8,
  kInsertShard = 9,
  kClusterMap = 10,
  kTransferGrant = 11,
  kInsertPieces = 12,
  kAwaitOutcomes = 13,
  kReadRows = 14,
  kSyncLogs = 15,
  kReadCallAge = 16,
  kAppendBlock = 20,
  kFindKeys = 21,
  kChangeRouting = 22,
  kServiceTraffic = 23,
  kReadMaskFile = 24,
  kVerifyDeletion = 25,
  kReplayDeletion = 28,
  kCompareBlock = 29,
  kCheckLostPart = 30,
  kReadKeyFilter = 31,
  // query/
  kShardQuery = 32,
  kShardTail = 33,
  kShardProgress = 34,
  kSnapshotLease = 35,
  kNodeQuery = 36,
  // deletion/
  kDeleteLines = 44,
  kListDeletions = 45,
  kReadDeletionBound = 46,
  kDeleteBoundedLines = 47,
  // coordination/
  kProbeNodes = 48,
  kNodeSettings = 49,
  // flow_control/
  kPing = 56,
  // ingest/
  kGatewayHealth = 60,
  kAcquireQuota = 63,
  // server/
  kNodeStatus = 64,
  kListContacts = 65,
  // rules/
  kRuleCatalog = 71,
  kRuleState = 72,
  kRuleList = 73,
  // recovery/
  kReducePart = 75,
  kSearchRows = 76,
  kFenceRecovery = 77,
  // replica/tier/
  kVerifyObject = 80,
  kListUnusedObjects = 81,
  kProbeLocation = 82,
  kListObjects = 83,
  kAnnouncements = 84,
  // replica/usage/
  kShardUsage = 110,
  // rpc/
  kReadReplyPage = 120,
};

inline constexpr Duration kMaxReplyDelay = 1s;

struct CallOptions {
  Duration timeout = 2s;
  // Uses a second connection, so that large background transfers do not delay other messages.
  bool is_bulk = false;
  // Cancelling the call also cancels the handler on the other node.
  bool cancels_handler = false;
  // How long the handler is expected to wait before it replies. No heartbeats are sent or expected during this time,
  // of which at most kMaxReplyDelay counts.
  Duration reply_delay = 0s;
};

inline Result<SharedBytes> join_reply(const Result<ByteSegments>& reply) {
  if (!reply) return reply.get_error();
  return join_segments(*reply);
}

// For the event loop thread.
class Network {
 public:
  using Handler = std::function<Task<Result<ByteSegments>>(NodeId sender, SharedBytes request)>;

  virtual ~Network() = default;

  // Yields the handler's result, kUnreachable if the request was certainly not delivered, or kTimeout (with
  // is_outcome_unknown) otherwise. A call fails without waiting for its timeout once the connection breaks or `node`
  // stops answering heartbeats, which takes a few hundred milliseconds. `node` may be the local node.
  virtual Task<Result<SharedBytes>> send_request(NodeId node, MessageType type, SharedBytes request,
                                                 CallOptions options) = 0;
  // The same for a request in segments, which an implementation may send without joining them.
  virtual Task<Result<SharedBytes>> send_segments(NodeId node, MessageType type, ByteSegments request,
                                                  CallOptions options) {
    return send_request(node, type, join_segments(request), options);
  }
  // False from a failure to reach `node` until it answers again. True for a node that has not been called.
  virtual bool is_responsive(NodeId node) = 0;
  // A Failure that escapes the handler becomes its result.
  virtual void set_handler(MessageType type, Handler handler) = 0;
};

// A typed request is an encodable struct that declares `static constexpr MessageType kType` and `using Reply`.

template <class Reply>
Task<Result<Reply>> decode_reply(Task<Result<SharedBytes>> call) {
  const Result<SharedBytes> bytes = co_await call;
  if (!bytes) co_return bytes.get_error();
  Result<Reply> reply = capture_failure([&] { return decode_value<Reply>(*bytes); });
  if (!reply) co_return Error{reply.get_error().code, reply.get_error().message, /*is_outcome_unknown=*/true};
  co_return reply;
}

template <class Request>
Task<Result<typename Request::Reply>> call_node(Network& network, NodeId node, const Request& request,
                                                CallOptions options = {}) {
  return decode_reply<typename Request::Reply>(
      network.send_segments(node, Request::kType, encode_segments(request), options));
}

template <class Reply>
Task<Result<ByteSegments>> encode_reply(Task<Result<Reply>> handler) {
  const Result<Reply> reply = co_await handler;
  if (!reply) co_return reply.get_error();
  co_return encode_segments(*reply);
}

// `handler` is called as handler(NodeId sender, Request request) and returns Task<Result<Request::Reply>>.
template <class Request, class Handler>
void serve_requests(Network& network, Handler handler) {
  network.set_handler(Request::kType, [handler](NodeId sender, SharedBytes request) {
    return encode_reply<typename Request::Reply>(handler(sender, decode_value<Request>(request)));
  });
}

}  // namespace wintrail
