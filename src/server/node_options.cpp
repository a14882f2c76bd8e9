#include "server/node_options.h"

#include <filesystem>

#include "http/url.h"
#include "server/addresses.h"

namespace wintrail {
namespace {

void check_option(bool is_valid, std::string_view message) {
  if (!is_valid) throw_failure(ErrorCode::kBadRequest, "{}", message);
}

void complete_tls_options(NodeOptions& options) {
  const TlsOptions& peer = options.peer_tls;
  check_tls_files(peer);
  check_option(options.client_tls.certificate_file.empty() == options.client_tls.key_file.empty(),
               "--client-tls-cert-file and --client-tls-key-file must be given together");
  check_option(options.store_tls.certificate_file.empty() == options.store_tls.key_file.empty(),
               "--store-tls-cert-file and --store-tls-key-file must be given together");
  if (options.client_tls.certificate_file.empty()) options.client_tls = peer;
  if (options.store_tls.certificate_file.empty() && options.store_tls.ca_file.empty()) options.store_tls = peer;
}

}  // namespace

void check_option_values(const NodeOptions& options) {
  check_option(options.replica.part_interval >= 1ms, "--part-interval must be at least 1ms");
  check_option(options.replica.objects.transfer_bytes_per_second >= 1'000'000,
               "--object-bandwidth must be at least 1MB");
  check_option(options.replica.retention >= 1s, "--retention must be at least 1s");
  check_option(options.replica.send_bytes_per_second > 0, "--send-bandwidth must be greater than 0");
  for (const std::string& endpoint : options.store.endpoints) parse_base_url(endpoint);
  check_ruler_options(options.rules);
  check_address_syntax("--listen", options.listen_address);
  check_address_syntax("--peer-listen", options.peer_listen_address);
}

NodeOptions complete_node_options(NodeOptions options) {
  check_option(!options.record.name.empty(), "--name must not be empty");
  check_option(!options.data_directory.empty(), "--data-dir must not be empty");
  check_option(!options.store.endpoints.empty(), "--store-endpoints must not be empty");
  check_option_values(options);
  complete_tls_options(options);
  const bool has_client_tls = !options.client_tls.certificate_file.empty();
  check_listen_address("--listen", options.listen_address, has_client_tls && !options.token_file.empty(),
                       "--token-file and a TLS certificate");
  check_listen_address("--peer-listen", options.peer_listen_address, !options.peer_tls.certificate_file.empty(),
                       "--tls-ca-file, --tls-cert-file and --tls-key-file");

  NodeRecord& record = options.record;
  if (record.machine.empty()) record.machine = get_host_name();
  if (record.peer_address.empty()) record.peer_address = make_advertised_address(options.peer_listen_address);
  if (record.url.empty()) {
    record.url = (has_client_tls ? "https://" : "http://") + make_advertised_address(options.listen_address);
  }
  std::error_code error;
  check_option(options.rules.directory.empty() || std::filesystem::is_directory(options.rules.directory, error),
               fmt::format("--rules-dir {} is not a directory", options.rules.directory));
  options.rules.node_url = record.url;
  options.client_tls.advertised_hosts = {extract_host(record.url)};
  options.peer_tls.advertised_hosts = {extract_host(record.peer_address)};
  options.data_directory = std::filesystem::absolute(options.data_directory).lexically_normal();
  options.ingest.part_interval = options.replica.part_interval;
  options.ingest.deduplication_time = options.replica.deduplication_time;
  options.ingest.request_timeout = std::max(options.ingest.request_timeout, 2 * options.replica.part_interval + 3s);
  options.http.max_body_bytes = options.ingest.max_request_bytes;
  return options;
}

}  // namespace wintrail
