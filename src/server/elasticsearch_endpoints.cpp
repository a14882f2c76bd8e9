#include "server/elasticsearch_endpoints.h"

#include <boost/json/parse.hpp>
#include <boost/json/value.hpp>

#include "common/json_text.h"
#include "common/utf8.h"
#include "http/url.h"
#include "ingest/decompressor.h"
#include "server/ingest_requests.h"
#include "server/positions.h"
#include "server/responses.h"

namespace wintrail {
namespace {

// The official clients reject a response without this header, even after a successful write.
HttpResponse add_product_header(HttpResponse response) {
  response.headers.emplace_back("X-Elastic-Product", "Elasticsearch");
  return response;
}

// The Java client requires this member. It is empty for a name longer than Elasticsearch allows, which bounds the
// response.
std::string format_index_member(std::string_view index) {
  constexpr size_t kMaxQuotedBytes = 257;
  std::string name;
  append_json_string(name, index);
  return fmt::format(R"({{"_index":{},)", name.size() <= kMaxQuotedBytes ? name : R"("")");
}

// A response can be far larger than its request, so it is formatted as the client reads it. Vector and Fluent Bit
// search it for text, so it must be compact and in this order.
class BulkResponseProducer final : public HttpBodyProducer {
 public:
  explicit BulkResponseProducer(InsertResult result) : result_(std::move(result)) {}

  Task<Result<std::string>> produce_chunk() override { co_return is_finished() ? std::string() : format_chunk(); }
  bool is_finished() const { return item_index_ == result_.report.bulk_items.size(); }

  std::string format_chunk() {
    static constexpr size_t kChunkBytes = 64 << 10;
    static constexpr std::array<std::string_view, 4> kItemPrefixes = {R"({"index":)", R"({"create":)", R"({"update":)",
                                                                      R"({"delete":)"};
    static constexpr std::string_view kStored = R"("status":201}})";
    static constexpr std::string_view kRejected =
        R"("status":400,"error":{"type":"illegal_argument_exception","reason":"stored lines are immutable"}}})";
    const std::vector<BulkItem>& items = result_.report.bulk_items;
    std::string chunk;
    if (item_index_ == 0)
      chunk = fmt::format(R"({{"took":0,"errors":{},"items":[)", std::ranges::any_of(items, is_rejected));
    for (; !is_finished() && chunk.size() < kChunkBytes; ++item_index_) {
      if (item_index_ == run_end_) {
        const BulkIndexRun& run = result_.report.bulk_indexes[next_run_index_++];
        index_member_ = format_index_member(run.index);
        run_end_ += run.item_count;
      }
      const BulkItem item = items[item_index_];
      if (item_index_ > 0) chunk += ',';
      chunk.append(kItemPrefixes[static_cast<size_t>(item)])
          .append(index_member_)
          .append(is_rejected(item) ? kRejected : kStored);
    }
    if (is_finished()) chunk += "]}";
    return chunk;
  }

 private:
  InsertResult result_;
  size_t item_index_ = 0;
  size_t next_run_index_ = 0;
  size_t run_end_ = 0;  // The index of the first item after the current run.
  std::string index_member_;
};

Task<HttpResponse> serve_bulk(IngestGateway& gateway, HttpRequest request) {
  const std::string first_segment = split_request_path(request)[1];
  const bool is_fluent_bit = is_from_fluent_bit(request);
  Result<InsertResult> result = co_await insert_http_body(gateway, request, BodyFormat::kElasticsearchBulk,
                                                          first_segment == "_bulk" ? "" : first_segment);
  // The whole request fails, because most shippers do not resend single items.
  if (!result) co_return add_product_header(make_insert_error_response(result.get_error()));
  // It reads the items only if `errors` is true, and sends no filter_path that would say so.
  if (is_fluent_bit && std::ranges::none_of(result->report.bulk_items, is_rejected)) {
    co_return add_product_header(make_json_text_response(R"({"took":0,"errors":false,"items":[]})"));
  }
  HttpResponse response = make_json_text_response("");
  add_positions_header(response, result->positions);
  auto producer = std::make_shared<BulkResponseProducer>(std::move(*result));
  response.body = producer->format_chunk();
  if (!producer->is_finished()) response.body_producer = std::move(producer);
  co_return add_product_header(std::move(response));
}

// The path is /INDEX/TYPE or /INDEX/TYPE/ID.
Task<HttpResponse> serve_document(IngestGateway& gateway, HttpRequest request) {
  const std::vector<std::string> segments = split_request_path(request);
  const std::string id = segments.size() > 3 ? segments[3] : "";
  const DocumentAction action{id, segments[2] == "_create" || request.find_parameter("op_type") == "create"};
  const Result<InsertResult> result =
      co_await insert_http_body(gateway, request, BodyFormat::kElasticsearchBulk, segments[1], action);
  if (!result) co_return add_product_header(make_insert_error_response(result.get_error()));
  const boost::json::value shards = {{"total", 1}, {"successful", 1}, {"failed", 0}};
  HttpResponse response = make_json_response({{"_index", segments[1]},
                                              {"_id", id},
                                              {"_version", 1},
                                              {"result", "created"},
                                              {"_shards", shards},
                                              {"_seq_no", 0},
                                              {"_primary_term", 1}},
                                             201);
  add_positions_header(response, result->positions);
  co_return add_product_header(std::move(response));
}

// False for a file that `curl -T` uploads.
bool is_index_definition(std::string_view body) {
  constexpr size_t kMaxDefinitionBytes = 4 << 20;
  Decompressor decompressor;
  if (const Compression compression = detect_compression(body); compression != Compression::kNone) {
    body = decompressor.decompress_body(body, compression, kMaxDefinitionBytes);
  }
  if (body.find_first_not_of(" \t\r\n") == std::string_view::npos) return true;
  if (body.size() > kMaxDefinitionBytes) return false;
  boost::system::error_code error;
  const boost::json::value definition = boost::json::parse(body, error, {}, {.max_depth = 100});
  return definition.is_object() && std::ranges::all_of(definition.get_object(), [](const auto& member) {
           return member.key() == "settings" || member.key() == "mappings" || member.key() == "aliases";
         });
}

// Logstash checks for its rollover alias, and creates an index with a name such as <logstash-{now/d}-000001>. An index
// is only a field here, so each one exists.
Task<HttpResponse> serve_index(HttpRequest request) {
  const std::string_view name = std::string_view(request.path).substr(1);
  const bool has_date_math = name.starts_with('<') && name.ends_with('>');
  // A PUT to any other path may carry lines, and must not be acknowledged.
  if (!has_date_math && (name.starts_with('_') || name.find('/') != std::string_view::npos)) {
    throw_failure(ErrorCode::kNotFound, "no endpoint {} {}", request.method, request.path);
  }
  if (!is_index_definition(request.body)) {
    throw_failure(ErrorCode::kBadRequest,
                  "a PUT to this path takes only the settings, mappings and aliases of an Elasticsearch index, and "
                  "stores no lines; send lines with POST /api/v1/insert");
  }
  co_return add_product_header(
      make_json_response({{"acknowledged", true}, {"shards_acknowledged", true}, {"index", repair_utf8(name)}}));
}

Task<HttpResponse> serve_constant(HttpResponse response, HttpRequest /*request*/) { co_return response; }

}  // namespace

bool is_from_fluent_bit(const HttpRequest& request) {
  return request.find_header("user-agent").value_or("").starts_with("Fluent-Bit");
}

HttpResponse make_elasticsearch_root_response(const IngestOptions& options) {
  const boost::json::value version = {{"number", options.elasticsearch_version}, {"build_flavor", "default"}};
  return add_product_header(
      make_json_response({{"name", "wintrail"}, {"cluster_name", "wintrail"}, {"version", version}}));
}

void add_elasticsearch_routes(Routes& routes, IngestGateway& gateway) {
  for (const char* path : {"/_bulk", "/*/_bulk", "/*/*/_bulk"}) {
    routes.push_back({{"POST", "PUT"}, path, Right::kInsert, std::bind_front(serve_bulk, std::ref(gateway))});
  }
  const auto add_constant = [&](std::vector<std::string> methods, const char* path, HttpResponse response) {
    routes.push_back({std::move(methods), path, Right::kInsert,
                      std::bind_front(serve_constant, add_product_header(std::move(response)))});
  };
  const auto add_probe = [&](const char* path, const char* json_text) {
    add_constant({"GET", "HEAD"}, path, make_json_text_response(json_text));
  };
  for (const char* path : {"/_cluster/health", "/_cluster/health/*"}) {
    add_probe(path, R"({"cluster_name":"wintrail","status":"green"})");
  }
  for (const char* path : {"/_alias", "/*/_alias"}) add_probe(path, "{}");
  add_probe("/_license", R"({"license":{"status":"active","type":"basic"}})");
  add_probe("/_xpack", R"({"features":{}})");
  add_probe("/_nodes", R"({"nodes":{}})");
  add_constant({"GET", "HEAD"}, "/_cat/health", make_response("wintrail green\n", "text/plain"));
  // An acknowledged line is already visible.
  for (const char* path : {"/_refresh", "/*/_refresh"}) {
    add_constant({"GET", "POST"}, path,
                 make_json_text_response(R"({"_shards":{"total":1,"successful":1,"failed":0}})"));
  }
  // Shippers install mappings and lifecycle policies at start-up. Fields need no mapping here, so nothing is kept.
  for (const char* path :
       {"/_ilm/policy/*", "/_index_template/*", "/_component_template/*", "/_template/*", "/_ingest/pipeline/*",
        "/_data_stream/*", "/_alias/*", "/_aliases", "/*/_alias/*", "/*/_aliases/*"}) {
    add_probe(path, "{}");
    add_constant({"PUT", "POST"}, path, make_json_text_response(R"({"acknowledged":true})"));
  }
  // rsyslog's default type is "events" in some versions.
  for (const char* path : {"/*/_doc", "/*/_doc/*", "/*/_create/*", "/*/events"}) {
    routes.push_back({{"POST", "PUT"}, path, Right::kInsert, std::bind_front(serve_document, std::ref(gateway))});
  }
  for (const char* path : {"/*", "/*/*"}) {
    routes.push_back({.methods = {"HEAD", "PUT"},
                      .path_pattern = path,
                      .right = Right::kInsert,
                      .handler = serve_index,
                      .is_catch_all = true});
  }
}

}  // namespace wintrail
