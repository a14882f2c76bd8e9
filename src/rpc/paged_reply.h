// Transfers a reply of any size in pages. Each page has its own timeout, and a lost one is requested again, so a slow
// link delays the reply instead of failing it, and other messages pass between the pages.
//
// The request has a field `reply_id`. If that is not 0, the receiver answers with the first page of the encoded reply,
// whose length prefix tells the sender how much is missing. The reply must be a struct.
#pragma once

#include <map>

#include "rpc/network.h"
#include "runtime/runtime.h"

namespace wintrail {

struct ReadReplyPageRequest {
  static constexpr MessageType kType = MessageType::kReadReplyPage;
  using Reply = SharedBytes;

  uint64_t reply_id = 0;
  uint64_t offset = 0;
};

// Keeps the unread pages of a node's replies. For the event loop thread.
class ReplyPager {
 public:
  ReplyPager(Runtime& runtime, Network& network, size_t page_bytes);

  // Like serve_requests.
  template <class Request, class Handler>
  void serve_paged_requests(Handler handler) {
    network_.set_handler(Request::kType, [this, handler](NodeId sender, const SharedBytes& bytes) {
      auto request = decode_value<Request>(bytes);
      const uint64_t reply_id = request.reply_id;
      return split_reply(reply_id, encode_reply<typename Request::Reply>(handler(sender, std::move(request))));
    });
  }
  // Call this periodically.
  void discard_idle_replies();

 private:
  struct PendingReply {
    // By offset.
    std::map<uint64_t, SharedBytes> pages;
    TimePoint last_read_time;
  };

  Task<Result<ByteSegments>> split_reply(uint64_t reply_id, Task<Result<ByteSegments>> handler);
  Task<Result<SharedBytes>> read_page(ReadReplyPageRequest request);

  Runtime& runtime_;
  Network& network_;
  size_t page_bytes_;
  std::map<uint64_t, PendingReply> replies_;
};

// Yields the result of `first_call`, followed by the other pages of `reply_id`.
Task<Result<SharedBytes>> read_reply_pages(Network& network, NodeId node, uint64_t reply_id, CallOptions options,
                                           Task<Result<SharedBytes>> first_call);

// Like call_node, but `options` apply to each page.
template <class Request>
Task<Result<typename Request::Reply>> call_node_paged(Runtime& runtime, Network& network, NodeId node, Request request,
                                                      CallOptions options) {
  request.reply_id = runtime.draw_random() | 1;
  return decode_reply<typename Request::Reply>(
      read_reply_pages(network, node, request.reply_id, options,
                       network.send_segments(node, Request::kType, encode_segments(request), options)));
}

}  // namespace wintrail
