#include "replica/tier/location_probe.h"

#include "object_store/retry.h"
#include "replica/tier/object_work.h"
#include "tier/location.h"

namespace wintrail {
namespace {

constexpr Duration kRetryTimeout = 3s;
constexpr Duration kStallTimeout = 10s;
constexpr std::string_view kProbeText = "probe";

void write_probe(ObjectStore& store, const std::string& name) {
  store.write_object(name, kProbeText.size(), [] { return std::string(kProbeText); }, kRetryTimeout);
}

void check_operations(ObjectStore& store, const std::string& directory, const std::string& token_name,
                      const std::string& own_name) {
  const auto range = capture_failure([&] { return store.read_range(token_name, 1, 2, kStallTimeout); });
  if (!range && range.get_error().code == ErrorCode::kNotFound) {
    throw_failure(ErrorCode::kNotFound,
                  "it does not find what another node has just written; all nodes need the same endpoint, or the same "
                  "shared directory");
  }
  if (*range != kProbeText.substr(1, 2)) throw_failure(ErrorCode::kCorrupt, "a read of a range returns other bytes");
  write_probe(store, own_name);
  const bool is_listed = store.list_objects(directory, kRetryTimeout).contains(own_name);
  store.remove_object(own_name);
  store.abort_writes(own_name);
  if (!is_listed || store.list_objects(directory, kRetryTimeout).contains(own_name))
    throw_failure(ErrorCode::kUnsupported, "a listing does not reflect the write or the deletion before it");
}

}  // namespace

Task<Status> serve_location_probe(NodeContext& context, ProbeLocationRequest request) {
  const std::shared_ptr<const ClusterMap> map = context.directory.get_map();
  const std::string directory = format_cluster_directory(map->cluster_id, map->bootstrap_id) + "/probes";
  return run_object_work(context.runtime,
                         [request, directory, client = context.objects, node = context.node,
                          open_store = context.options.objects.open_store, data_directory = context.data_directory] {
                           // The client would keep a refused location open, and hide the causes of errors.
                           const std::unique_ptr<ObjectStore> store = open_store(request.location);
                           const std::string token_name = format_object_name(directory, PartId(request.token_id));
                           if (request.step <= ProbeStep::kCheck) {
                             check_location_root(*store, directory, data_directory);
                             if (request.is_in_use) client->check_marker({request.location, directory});
                           }
                           if (request.step == ProbeStep::kWriteToken) return write_probe(*store, token_name);
                           if (request.step == ProbeStep::kCheck) {
                             run_with_retries(kRetryTimeout, [&] {
                               check_operations(*store, directory, token_name, fmt::format("{}-{}", token_name, node));
                             });
                             return;
                           }
                           run_with_retries(kRetryTimeout, [&] { store->remove_object(token_name); });
                           if (request.step == ProbeStep::kAccept && !request.is_in_use)
                             client->write_marker({request.location, directory});
                         });
}

}  // namespace wintrail
