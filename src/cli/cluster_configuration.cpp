#include "cli/cluster_configuration.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <re2/re2.h>

#include <algorithm>
#include <filesystem>
#include <sstream>

#include "cli/cluster_credentials.h"
#include "cli/commands.h"
#include "common/result.h"
#include "coordination/etcd_store.h"
#include "disk/posix_file_system.h"
#include "server/access_control.h"
#include "server/addresses.h"
#include "server/toml.h"

namespace wintrail {
namespace {

namespace fs = std::filesystem;

constexpr int64_t kFormatVersion = 1;
// Exists from the start of a creation until save_settings renames it, as its temporary file, to cluster.toml.
constexpr const char* kIncompleteMarkerName = "cluster.toml.tmp";
constexpr size_t kSecretBytes = 24;
// Each further thread costs CPU, but one is saturated by about 500 shards. See journal/etcd-cpu.md.
constexpr uint32_t kShardsPerEtcdThread = 200;
// Every node polls the store, and holds TLS connections to it.
constexpr uint32_t kNodesPerEtcdThread = 150;

std::string format_toml(const toml::table& table) {
  std::ostringstream stream;
  stream << toml::toml_formatter(table, toml::format_flags::indent_array_elements) << '\n';
  return stream.str();
}

toml::array make_array(const std::vector<std::string>& strings) {
  toml::array array;
  for (const std::string& text : strings) array.push_back(text);
  return array;
}

// Takes an array, or one string with commas.
std::vector<std::string> get_strings(const toml::table& table, std::string_view key) {
  const toml::array* array = table[key].as_array();
  if (array == nullptr) return absl::StrSplit(table[key].value_or(std::string()), ',', absl::SkipEmpty());
  std::vector<std::string> strings;
  for (const toml::node& element : *array) strings.push_back(element.value_or(std::string()));
  return strings;
}

std::string format_address(const std::string& host, uint16_t port) {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

// The advertised address may belong to a NAT or a load balancer, so only a loopback address is bound as it is.
std::string select_listen_host(const std::string& host) {
  if (is_loopback_host(host)) return host == "localhost" ? "127.0.0.1" : host;
  return host.find(':') == std::string::npos ? "0.0.0.0" : "::";
}

uint32_t select_etcd_thread_count(const ClusterSettings& settings) {
  const auto node_count = static_cast<uint32_t>(settings.node_names.size());
  return 1 + std::min(std::max(settings.shard_count / kShardsPerEtcdThread, node_count / kNodesPerEtcdThread), 7U);
}

bool contains_name(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::count(names, name) > 0;
}

// Returns an empty string if `flags` does not have it.
std::string find_flag_value(const std::vector<std::string>& flags, const std::string& name) {
  std::string value;
  for (size_t index = 0; index < flags.size(); ++index) {
    if (flags[index] == name && index + 1 < flags.size()) value = flags[index + 1];
    if (flags[index].starts_with(name + "=")) value = flags[index].substr(name.size() + 1);
  }
  return value;
}

}  // namespace

bool ClusterConfiguration::is_present(const std::string& directory) { return fs::exists(directory + "/cluster.toml"); }

void ClusterConfiguration::remove_incomplete_files(const std::string& directory) {
  if (is_present(directory) || !fs::exists(fs::path(directory) / kIncompleteMarkerName)) return;
  static const RE2 own_name(
      R"((node|coordinator)-\d+|(ca\.pem|ca-key\.pem|tokens\.toml|(insert|query|metrics|admin)\.token|restore)(\.tmp)?)");
  const std::unique_ptr<FileSystem> file_system = make_posix_file_system();
  for (const DirectoryEntry& entry : file_system->list_directory(directory)) {
    if (RE2::FullMatch(entry.name, own_name)) file_system->remove_path(fs::path(directory) / entry.name);
  }
  file_system->sync_directory(directory);
  file_system->remove_path(fs::path(directory) / kIncompleteMarkerName);
}

ClusterConfiguration::ClusterConfiguration(std::string directory, ClusterSettings settings)
    : directory_(std::move(directory)), settings_(std::move(settings)), file_system_(make_posix_file_system()) {
  if (is_present(directory_)) {
    throw_failure(ErrorCode::kBadRequest, "{} already holds a cluster's configuration", directory_);
  }
  file_system_->create_directories(directory_);
  file_system_->create_file(directory_ + "/" + kIncompleteMarkerName, WriteMode::kSmallAppends);
  file_system_->sync_directory(directory_);
  settings_.cluster_id = generate_random_hex(sizeof(ClusterId));
  if (settings_.is_secured) create_shared_credentials();
}

ClusterConfiguration::ClusterConfiguration(std::string directory)
    : directory_(std::move(directory)), file_system_(make_posix_file_system()) {
  if (!is_present(directory_)) throw_failure(ErrorCode::kBadRequest, "{} holds no cluster.toml", directory_);
  const toml::table table = parse_toml_file(directory_ + "/cluster.toml");
  if (table["format_version"].value<int64_t>() != kFormatVersion) {
    throw_failure(ErrorCode::kBadRequest, "{}/cluster.toml: format_version must be {}", directory_, kFormatVersion);
  }
  settings_ = {.cluster_id = table["cluster_id"].value_or(""),
               .shard_count = table["shards"].value_or(0U),
               .shards_per_group = table["shards_per_group"].value_or(1U),
               .is_secured = table["is_secured"].value_or(true),
               .is_bootstrapped = table["is_bootstrapped"].value_or(true),
               .first_position = table["first_position"].value<int64_t>(),
               .bootstrap_id = table["bootstrap_id"].value_or(int64_t{0}),
               .data_root = table["data_root"].value_or(""),
               .coordinator_names = get_strings(table, "coordinators"),
               .node_names = get_strings(table, "nodes"),
               .node_flags = get_strings(table, "node_flags")};
  if (settings_.node_names.empty()) throw_failure(ErrorCode::kBadRequest, "{}/cluster.toml lists no nodes", directory_);
  if (const toml::table* defaults = table["node_defaults"].as_table()) {
    for (const auto& [key, value] : *defaults) settings_.node_defaults.emplace(key.str(), value.value_or(""));
  }
}

void ClusterConfiguration::save_settings() const {
  toml::table node_defaults;
  for (const auto& [key, value] : settings_.node_defaults) node_defaults.insert(key, value);
  toml::table table{
      {"format_version", kFormatVersion},          {"cluster_id", settings_.cluster_id},
      {"shards", settings_.shard_count},           {"shards_per_group", settings_.shards_per_group},
      {"is_secured", settings_.is_secured},        {"is_bootstrapped", settings_.is_bootstrapped},
      {"data_root", settings_.data_root},          {"coordinators", make_array(settings_.coordinator_names)},
      {"nodes", make_array(settings_.node_names)}, {"node_flags", make_array(settings_.node_flags)},
      {"node_defaults", std::move(node_defaults)}};
  if (settings_.first_position) {
    table.insert("first_position", *settings_.first_position);
    table.insert("bootstrap_id", settings_.bootstrap_id);
  }
  write_file("cluster.toml", format_toml(table));
}

ClusterId ClusterConfiguration::parse_cluster_id() const {
  ClusterId cluster_id;
  if (absl::SimpleHexAtoi(settings_.cluster_id, &cluster_id.value)) return cluster_id;
  throw_failure(ErrorCode::kBadRequest, "{}/cluster.toml needs a hexadecimal cluster_id", directory_);
}

std::string ClusterConfiguration::read_file(const std::string& name) const {
  return read_whole_file(*file_system_, directory_ + "/" + name);
}

void ClusterConfiguration::check_token_file() const {
  if (!settings_.is_secured) return;
  const auto tokens = capture_failure([&] { return parse_token_file(read_file("tokens.toml")); });
  if (!tokens) throw_failure(ErrorCode::kBadRequest, "{}/tokens.toml: {}", directory_, tokens.get_error().message);
}

void ClusterConfiguration::write_file(const std::string& relative_path, std::string_view contents) const {
  const fs::path path = fs::path(directory_) / relative_path;
  file_system_->create_directories(path.parent_path());
  fs::permissions(path.parent_path(), fs::perms::owner_all);
  replace_file(*file_system_, path.parent_path(), path.filename(), contents);
  fs::permissions(path, fs::perms::owner_read | fs::perms::owner_write);
}

void ClusterConfiguration::create_shared_credentials() const {
  const Credentials authority = create_certificate_authority("Wintrail cluster " + settings_.cluster_id);
  write_file("ca.pem", authority.certificate);
  write_file("ca-key.pem", authority.private_key);
  toml::array tokens;
  for (const std::string name : {"insert", "query", "metrics", "admin"}) {
    const std::string secret = generate_random_hex(kSecretBytes);
    write_file(name + ".token", secret + "\n");
    tokens.push_back(
        toml::table{{"name", name},
                    {"secret", secret},
                    {"rights", name == "admin" ? make_array({"insert", "query", "admin"}) : make_array({name})}});
  }
  write_file("tokens.toml", format_toml(toml::table{{"tokens", std::move(tokens)}}));
}

void ClusterConfiguration::write_process(const std::string& name, const ProcessLocation& location,
                                         bool is_coordinator) const {
  const std::string listen_host = select_listen_host(location.host);
  toml::table table{
      {"name", name},
      {"cluster_id", settings_.cluster_id},
      {"data_dir", settings_.data_root + "/" + name},
      {"listen", format_address(listen_host, location.port)},
      {"advertise_url", (settings_.is_secured ? "https://" : "http://") + format_address(location.host, location.port)},
      {"peer_listen", format_address(listen_host, location.peer_port)},
      {"peer_advertise", format_address(location.host, location.peer_port)}};
  if (settings_.is_secured) {
    table.insert("tls_ca_file", "ca.pem");
    table.insert("tls_cert_file", "certificate.pem");
    table.insert("tls_key_file", "key.pem");
  }
  if (is_coordinator) {
    table.insert("etcd_threads", select_etcd_thread_count(settings_));
  } else {
    table.insert("machine", location.machine);
    if (!location.site.empty()) table.insert("site", location.site);
    if (location.is_gateway_only) table.insert("gateway_only", true);
    if (settings_.is_secured) table.insert("token_file", "tokens.toml");
    for (const auto& [key, value] : settings_.node_defaults) table.insert_or_assign(key, value);
  }
  // A relocated coordinator keeps its other settings. A node's file is from an add-node that was interrupted.
  if (const std::string path = directory_ + "/" + name + "/config.toml";
      is_coordinator && is_present(directory_) && fs::exists(path)) {
    for (const auto& [key, value] : parse_toml_file(path)) table.insert(key, value);
    table.insert_or_assign("generation", table["generation"].value_or(int64_t{0}) + 1);
  }
  write_file(name + "/config.toml", format_toml(table));
  write_process_credentials(name);
}

void ClusterConfiguration::write_process_credentials(const std::string& name) const {
  if (!settings_.is_secured) return;
  const ProcessConfiguration process = read_process(name);
  const std::set<std::string> hosts{extract_host(process.record.url), extract_host(process.record.peer_address),
                                    "localhost", "127.0.0.1"};
  const Credentials authority{read_file("ca.pem"), read_file("ca-key.pem")};
  const Credentials credentials = issue_certificate(authority, name, {hosts.begin(), hosts.end()});
  write_file(name + "/ca.pem", authority.certificate);
  write_file(name + "/certificate.pem", credentials.certificate);
  write_file(name + "/key.pem", credentials.private_key);
  if (!process.is_coordinator) write_file(name + "/tokens.toml", read_file("tokens.toml"));
}

void ClusterConfiguration::refresh_credentials() const {
  check_token_file();
  for (const std::string& name : list_process_names()) write_process_credentials(name);
}

std::string ClusterConfiguration::add_coordinator(const ProcessLocation& location) {
  std::string name = fmt::format("coordinator-{}", settings_.coordinator_names.size());
  settings_.coordinator_names.push_back(name);
  relocate_coordinator(name, location);
  return name;
}

std::string ClusterConfiguration::add_node(const ProcessLocation& location) {
  check_token_file();
  std::string name = fmt::format("node-{}", settings_.node_names.size());
  settings_.node_names.push_back(name);
  write_process(name, location, false);
  if (!settings_.coordinator_names.empty()) update_store_endpoints({name});
  return name;
}

void ClusterConfiguration::relocate_coordinator(const std::string& name, const ProcessLocation& location) {
  if (!contains_name(settings_.coordinator_names, name)) {
    throw_failure(ErrorCode::kBadRequest, "the cluster has no coordinator named '{}'", name);
  }
  write_process(name, location, true);
  update_store_endpoints(list_process_names());
}

void ClusterConfiguration::update_store_endpoints(const std::vector<std::string>& names) const {
  toml::array endpoints;
  for (const std::string& name : settings_.coordinator_names) endpoints.push_back(read_process(name).record.url);
  for (const std::string& name : names) {
    toml::table table = parse_toml_file(read_process(name).config_file);
    table.insert_or_assign("store_endpoints", endpoints);
    write_file(name + "/config.toml", format_toml(table));
  }
}

void ClusterConfiguration::set_process_value(const std::string& name, const std::string& key,
                                             const std::string& value) const {
  const ProcessConfiguration process = read_process(name);
  const bool changes_certificate = key == "advertise_url" || key == "peer_advertise";
  if (changes_certificate && !process.is_coordinator) check_token_file();
  toml::table table = parse_toml_file(process.config_file);
  table.insert_or_assign(key, value);
  write_file(name + "/config.toml", format_toml(table));
  if (changes_certificate) write_process_credentials(name);
  if (key == "advertise_url" && process.is_coordinator) update_store_endpoints(list_process_names());
}

void ClusterConfiguration::size_coordinators() const {
  for (const std::string& name : settings_.coordinator_names) {
    toml::table table = parse_toml_file(read_process(name).config_file);
    table.insert_or_assign("etcd_threads", select_etcd_thread_count(settings_));
    write_file(name + "/config.toml", format_toml(table));
  }
}

void ClusterConfiguration::apply_assignments(const std::vector<std::string>& assignments) {
  std::vector<std::tuple<std::string, std::string, std::string>> checked_assignments;
  for (const std::string& assignment : assignments) {
    const size_t dot = assignment.find('.');
    const size_t equals = assignment.find('=');
    if (equals == std::string::npos || dot >= equals) {
      throw_failure(ErrorCode::kBadRequest, "invalid --set \"{}\": expected NAME.KEY=VALUE", assignment);
    }
    const std::string target = assignment.substr(0, dot);
    std::string key = assignment.substr(dot + 1, equals - dot - 1);
    std::ranges::replace(key, '-', '_');
    const std::string value = assignment.substr(equals + 1);
    const auto check_setting = target.starts_with("coordinator") ? check_coordinator_setting : check_node_setting;
    if (const Status status = capture_failure([&] { check_setting(key, value); }); !status) {
      throw_failure(ErrorCode::kBadRequest, "invalid --set \"{}\": {}", assignment, status.get_error().message);
    }
    if (target != "node" && target != "coordinator") read_process(target);  // Refuses an unknown name.
    checked_assignments.emplace_back(target, key, value);
  }
  for (const auto& [target, key, value] : checked_assignments) {
    std::vector<std::string> names{target};
    if (target == "coordinator") names = settings_.coordinator_names;
    if (target == "node") std::tie(names, settings_.node_defaults[key]) = std::pair(settings_.node_names, value);
    for (const std::string& name : names) set_process_value(name, key, value);
  }
}

std::vector<std::string> ClusterConfiguration::list_process_names() const {
  std::vector<std::string> names = settings_.coordinator_names;
  names.insert(names.end(), settings_.node_names.begin(), settings_.node_names.end());
  return names;
}

ProcessConfiguration ClusterConfiguration::read_process(const std::string& name) const {
  const bool is_coordinator = contains_name(settings_.coordinator_names, name);
  if (!is_coordinator && !contains_name(settings_.node_names, name)) {
    throw_failure(ErrorCode::kBadRequest, "the cluster has no process named '{}'", name);
  }
  const fs::path directory = fs::path(directory_) / name;
  const toml::table table = parse_toml_file(directory / "config.toml");
  const auto get_text = [&](std::string_view key) { return table[key].value_or(std::string()); };
  const bool has_store_tls = table.contains("store_tls_ca_file") || table.contains("store_tls_cert_file");
  const auto get_tls_file = [&](const std::string& key) {
    const std::string path = get_text(has_store_tls ? "store_" + key : key);
    return path.empty() ? path : (directory / path).string();
  };
  std::string client_certificate_file =
      is_coordinator ? "" : find_flag_value(settings_.node_flags, "--client-tls-cert-file");
  if (client_certificate_file.empty() && table.contains("client_tls_cert_file")) {
    client_certificate_file = directory / get_text("client_tls_cert_file");
  }
  const bool uses_https = settings_.is_secured || !client_certificate_file.empty();
  const std::string listen_address = get_text("listen");
  return {.record = {.name = name,
                     .machine = get_text("machine"),
                     .site = get_text("site"),
                     .peer_address = get_text("peer_advertise"),
                     .url = get_text("advertise_url"),
                     // --set writes strings.
                     .is_gateway_only = table["gateway_only"].value_or(get_text("gateway_only") == "true")},
          .is_coordinator = is_coordinator,
          .config_file = directory / "config.toml",
          .listen_address = listen_address,
          .peer_listen_address = get_text("peer_listen"),
          .direct_url = is_loopback_host(extract_host(listen_address))
                            ? (uses_https ? "https://" : "http://") + listen_address
                            : get_text("advertise_url"),
          .store_endpoints = get_strings(table, "store_endpoints"),
          .store_prefix = table["store_prefix"].value_or(std::string(kDefaultKeyPrefix)),
          .store_tls = {get_tls_file("tls_cert_file"), get_tls_file("tls_key_file"), get_tls_file("tls_ca_file")},
          .client_certificate_file = std::move(client_certificate_file)};
}

std::vector<NodeRecord> ClusterConfiguration::read_node_records() const {
  std::vector<NodeRecord> records;
  records.reserve(settings_.node_names.size());
  for (const std::string& name : settings_.node_names) records.push_back(read_process(name).record);
  return records;
}

std::vector<std::string> ClusterConfiguration::list_store_endpoints() const {
  if (settings_.coordinator_names.empty()) return read_process(settings_.node_names.front()).store_endpoints;
  std::vector<std::string> endpoints;
  endpoints.reserve(settings_.coordinator_names.size());
  for (const std::string& name : settings_.coordinator_names) endpoints.push_back(read_process(name).direct_url);
  return endpoints;
}

std::string ClusterConfiguration::read_admin_secret() const {
  return settings_.is_secured ? std::string(absl::StripAsciiWhitespace(read_file("admin.token"))) : "";
}

}  // namespace wintrail
