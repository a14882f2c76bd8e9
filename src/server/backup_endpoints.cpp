#include "server/backup_endpoints.h"

#include "common/encoding.h"
#include "server/parameters.h"
#include "server/responses.h"

namespace wintrail {
namespace {

uint64_t get_number(const HttpRequest& request, std::string_view name, uint64_t max_value = UINT64_MAX) {
  return parse_unsigned(name, request.find_parameter(name).value_or(""), max_value);
}

HttpResponse make_binary_response(std::string body) {
  return make_response(std::move(body), "application/octet-stream");
}

// A cached map could lack shards.
Task<HttpResponse> get_map(ClusterDirectory& directory, HttpRequest /*request*/) {
  (co_await directory.refresh_map()).throw_if_error();
  co_return make_binary_response(encode_value(*directory.get_map()));
}

Task<HttpResponse> create_lease(const ClusterDirectory& directory, BackupSource& source, HttpRequest request) {
  // From the backup's machine, an advertised URL such as a loopback one may lead to another cluster.
  if (get_number(request, "cluster") != directory.get_map()->cluster_id.value) {
    throw_failure(ErrorCode::kConflict, "this node belongs to cluster {:016x}", directory.get_map()->cluster_id);
  }
  const ShardId shard(get_number(request, "shard", UINT32_MAX));
  const uint64_t max_byte_count = request.find_parameter("length") ? get_number(request, "length") : UINT64_MAX;
  co_return make_binary_response(encode_value(*co_await source.create_lease(shard, max_byte_count)));
}

Task<HttpResponse> read_file(BackupSource& source, HttpRequest request) {
  co_return make_binary_response(
      *co_await source.read_file(get_number(request, "lease"), PartId(get_number(request, "file")),
                                 get_number(request, "offset"), get_number(request, "length")));
}

Task<HttpResponse> release_lease(BackupSource& source, HttpRequest request) {
  std::optional<PartId> suspect_file;
  if (request.find_parameter("suspect_file")) suspect_file = PartId(get_number(request, "suspect_file"));
  source.release_lease(get_number(request, "lease"), suspect_file);
  co_return make_binary_response("");
}

}  // namespace

void add_backup_routes(Routes& routes, ClusterDirectory& directory, BackupSource& source) {
  const auto add_route = [&](std::string method, std::string_view name, HttpHandler handler) {
    routes.push_back(
        {{std::move(method)}, fmt::format("/api/v1/admin/backup/{}", name), Right::kAdmin, std::move(handler)});
  };
  add_route("GET", "map", std::bind_front(get_map, std::ref(directory)));
  add_route("POST", "lease", std::bind_front(create_lease, std::cref(directory), std::ref(source)));
  add_route("GET", "file", std::bind_front(read_file, std::ref(source)));
  add_route("POST", "release", std::bind_front(release_lease, std::ref(source)));
}

}  // namespace wintrail
