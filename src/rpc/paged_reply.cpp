#include "rpc/paged_reply.h"

namespace wintrail {
namespace {

// Longer than all attempts to read one page.
constexpr Duration kIdleTimeout = 30s;
constexpr int kMaxPageAttemptCount = 3;

// `bytes` is the start of an encoded struct.
bool is_complete(std::string_view bytes) {
  uint32_t length = 0;
  bytes.copy(reinterpret_cast<char*>(&length), sizeof length);
  return bytes.size() >= sizeof length + length;
}

}  // namespace

ReplyPager::ReplyPager(Runtime& runtime, Network& network, size_t page_bytes)
    : runtime_(runtime), network_(network), page_bytes_(page_bytes) {
  serve_requests<ReadReplyPageRequest>(
      network, [this](NodeId /*sender*/, ReadReplyPageRequest request) { return read_page(request); });
}

void ReplyPager::discard_idle_replies() {
  std::erase_if(replies_, [now = runtime_.get_time()](const auto& pair) {
    return now >= pair.second.last_read_time + kIdleTimeout;
  });
}

Task<Result<ByteSegments>> ReplyPager::split_reply(uint64_t reply_id, Task<Result<ByteSegments>> handler) {
  const Result<SharedBytes> reply = join_reply(co_await handler);
  if (!reply) co_return reply.get_error();
  if (reply_id == 0 || reply->size() <= page_bytes_) co_return ByteSegments{*reply};
  const auto copy_page = [&](size_t offset) {
    return SharedBytes(std::string(reply->get_view().substr(offset, page_bytes_)));
  };
  PendingReply& pending = replies_[reply_id];
  pending.last_read_time = runtime_.get_time();
  for (size_t offset = page_bytes_; offset < reply->size(); offset += page_bytes_)
    pending.pages.emplace(offset, copy_page(offset));
  co_return ByteSegments{copy_page(0)};
}

Task<Result<SharedBytes>> ReplyPager::read_page(ReadReplyPageRequest request) {
  const auto reply = replies_.find(request.reply_id);
  if (reply == replies_.end() || !reply->second.pages.contains(request.offset)) {
    co_return make_error(ErrorCode::kTimeout, "the page at offset {} of reply {:016x} has expired", request.offset,
                         request.reply_id);
  }
  auto& [pages, last_read_time] = reply->second;
  last_read_time = runtime_.get_time();
  co_return pages.erase(pages.begin(), pages.find(request.offset))->second;
}

Task<Result<SharedBytes>> read_reply_pages(Network& network, NodeId node, uint64_t reply_id, CallOptions options,
                                           Task<Result<SharedBytes>> first_call) {
  Result<SharedBytes> page = co_await first_call;
  if (!page || is_complete(page->get_view())) co_return page;
  std::string bytes(page->get_view());
  for (int failure_count = 0; !is_complete(bytes);) {
    page = co_await call_node(network, node, ReadReplyPageRequest{reply_id, bytes.size()}, options);
    if (page) {
      bytes += page->get_view();
      failure_count = 0;
    } else if (++failure_count == kMaxPageAttemptCount) {
      // The handler of the first request has run.
      co_return Error{ErrorCode::kTimeout, page.get_error().message, /*is_outcome_unknown=*/true};
    }
  }
  co_return SharedBytes(std::move(bytes));
}

}  // namespace wintrail
