#include "bench/requests.h"

#include <algorithm>

#include "bench/messages.h"

namespace wintrail::bench {
namespace {

struct Route {
  std::string_view method;
  std::string_view suffix;
};

constexpr std::array<Route, kRouteCount> kRoutes = {{{"GET", "/{id}"},
                                                     {"GET", "/search"},
                                                     {"POST", "/create"},
                                                     {"GET", "/{id}/history"},
                                                     {"PUT", "/{id}/state"},
                                                     {"POST", "/batch"},
                                                     {"DELETE", "/{id}/lock"},
                                                     {"GET", "/export.csv"}}};
constexpr uint16_t kSuccessStatuses[] = {200, 200, 201, 204, 304};
constexpr uint16_t kFailureStatuses[] = {400, 401, 404, 404, 429, 500, 502, 504};
constexpr uint32_t kFirstCustomer = 100'000;
constexpr uint32_t kCustomerCount = 200'000;
constexpr uint32_t kTrackedCustomerNumber = 100'002;

// The text before each value, and after the last.
struct Syntax {
  std::string_view method, route, status, duration, byte_count, customer, request_id, end;
};
constexpr Syntax kJsonSyntax = {
    R"(,"method":")", R"(","route":")",          R"(","status":)",      R"(,"duration_ms":)",
    R"(,"bytes":)",   R"(,"customer_id":"cus_)", R"(","request_id":")", "\""};
constexpr Syntax kLogfmtSyntax = {
    " method=", " route=", " status=", " duration_ms=", " bytes=", " customer_id=cus_", " request_id=", ""};

}  // namespace

size_t find_route_index(std::string_view route) {
  return std::ranges::find_if(kRoutes, [route](const Route& known) { return route.ends_with(known.suffix); }) -
         kRoutes.begin();
}

RequestLine::RequestLine(uint64_t schema_seed, Random& random)
    : route_index_(std::min(random.draw_below(kRouteCount), random.draw_below(kRouteCount))),
      status_(random.draw_below(16) == 0 ? random.draw_item(kFailureStatuses)
                                         : random.draw_skewed_item(kSuccessStatuses)),
      duration_ms_(1 + random.draw_skewed(4000)),
      customer_(kFirstCustomer + random.draw_skewed(kCustomerCount)),
      byte_count_(random.draw_skewed(100'000)),
      request_id_(random.draw_bits()) {
  Random schema(schema_seed);
  noun_ = draw_noun(schema);
}

Level RequestLine::get_level() const {
  return status_ >= 500 ? Level::kError : status_ >= 400 ? Level::kWarn : Level::kInfo;
}

RequestFacts RequestLine::get_facts(RequestFormat format) const {
  return {.format = format,
          .route_index = route_index_,
          .duration_class = static_cast<uint8_t>(std::ranges::upper_bound(kDurationBoundsMs, duration_ms_) -
                                                 kDurationBoundsMs.begin()),
          .is_server_error = status_ >= 500,
          .is_tracked_customer = customer_ == kTrackedCustomerNumber};
}

void RequestLine::append_values(std::string& output, RequestFormat format) const {
  const Syntax& syntax = format == RequestFormat::kLogfmt ? kLogfmtSyntax : kJsonSyntax;
  output.append(syntax.method).append(kRoutes[route_index_].method);
  output.append(syntax.route).append("/api/v2/").append(noun_).append(kRoutes[route_index_].suffix);
  append_decimal(output.append(syntax.status), status_);
  append_decimal(output.append(syntax.duration), duration_ms_);
  // Real programs omit some keys.
  if (status_ != 204 && status_ != 304) append_decimal(output.append(syntax.byte_count), byte_count_);
  append_decimal(output.append(syntax.customer), customer_);
  append_hex(output.append(syntax.request_id), request_id_, 16);
  output += syntax.end;
}

void RequestLine::append_message(std::string& output, RequestFormat format) const {
  const std::string_view text = status_ == 504   ? "upstream timeout"
                                : status_ >= 500 ? "request failed"
                                                 : "request completed";
  if (format == RequestFormat::kFields) {
    output += text;
    return;
  }
  const bool is_json = format == RequestFormat::kJson;
  output.append(is_json ? R"({"level":")" : "level=").append(kLevelNames[static_cast<size_t>(get_level())]);
  output.append(is_json ? R"(","msg":")" : R"( msg=")").append(text).push_back('"');
  append_values(output, format);
  if (is_json) output += '}';
}

}  // namespace wintrail::bench
