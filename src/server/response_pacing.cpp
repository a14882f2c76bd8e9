#include "server/response_pacing.h"

namespace wintrail {
namespace {

class PacedProducer final : public HttpBodyProducer {
 public:
  PacedProducer(LinkWindow& link, Flow flow, std::shared_ptr<HttpBodyProducer> source)
      : link_(link), flow_(flow), source_(std::move(source)) {}

  Task<Result<std::string>> produce_chunk() override {
    Result<std::string> chunk = co_await source_->produce_chunk();
    if (chunk && !chunk->empty()) co_await link_.wait_for_untimed_credit(flow_, chunk->size());
    co_return chunk;
  }

 private:
  LinkWindow& link_;
  Flow flow_;
  std::shared_ptr<HttpBodyProducer> source_;
};

Task<HttpResponse> pace_response(LinkWindow& link, Flow flow, Task<HttpResponse> handler) {
  HttpResponse response = co_await handler;
  if (response.body_producer) {
    response.body_producer = std::make_shared<PacedProducer>(link, flow, std::move(response.body_producer));
  }
  co_return response;
}

}  // namespace

HttpHandler pace_responses(LinkWindow& link, HttpHandler handler) {
  return [&link, handler = std::move(handler)](HttpRequest request) {
    const Flow flow = make_query_flow(request.tenant);
    return pace_response(link, flow, handler(std::move(request)));
  };
}

}  // namespace wintrail
