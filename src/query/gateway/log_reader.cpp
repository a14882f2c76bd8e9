#include "query/gateway/log_reader.h"

#include "query/gateway/sized_work.h"
#include "query/tie_history.h"

namespace wintrail {

LogReader::LogReader(ScatterGather shards, const LogScan& scan, uint64_t page_bytes, RequestAdapter adapt_request)
    : shards_(std::move(shards)),
      adapt_request_(std::move(adapt_request)),
      limit_(scan.limit),
      is_forward_(scan.is_forward),
      page_bytes_(page_bytes),
      tie_history_(scan.tie_history) {}

std::shared_ptr<LineMerger> LogReader::make_merger() const {
  return std::make_shared<LineMerger>(limit_, is_forward_, page_bytes_, shards_.get_memory());
}

Task<Result<std::vector<ResultLine>>> LogReader::read_page() {
  shards_.restart_time_limit();
  while (true) {
    std::vector<ShardQueryRequest> first_requests = shards_.take_first_requests();
    if (adapt_request_) std::ranges::for_each(first_requests, std::ref(adapt_request_));
    merger_->add_shards(std::move(first_requests));
    std::vector<ShardQueryRequest> requests = merger_->make_requests();
    if (requests.empty()) {
      std::vector<ResultLine> page = merger_->take_page();
      extend_tie_history(tie_history_, page);
      remaining_restart_count_ = 0;
      co_return page;
    }

    Result<ShardReplies> replies = co_await shards_.gather_replies(std::move(requests));
    if (!replies) co_return replies.get_error();
    // Such replies may lack lines of the reported positions, and number tied lines differently than earlier ones.
    if (shards_.get_removed_lines().has_deletion()) {
      if (remaining_restart_count_-- == 0) {
        co_return make_error(ErrorCode::kDataUnavailable,
                             "lines were deleted while the query read them; repeat the request");
      }
      shards_.restart_with_lease();
      merger_ = make_merger();
      continue;
    }
    const size_t byte_count = count_result_bytes(*replies);
    const Status status =
        co_await run_sized_work(shards_.get_runtime(), byte_count,
                                [merger = merger_, replies = std::move(*replies)] { merger->add_replies(replies); });
    if (!status) co_return status.get_error();
  }
}

}  // namespace wintrail
