#include "server/identity_file.h"

#include <spdlog/spdlog.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <mutex>

#include "common/result.h"

namespace wintrail {
namespace {

namespace json = boost::json;

constexpr const char* kFileName = "identity.json";

void check_identity(const std::string& path, std::string_view text, const json::object& expected) {
  json::error_code error;
  json::value document = json::parse(text, error);
  json::object* actual = document.if_object();
  if (actual == nullptr || !(*actual)["format_version"].is_int64()) {
    throw_failure(ErrorCode::kCorrupt, "{} is damaged; remove that file if the directory belongs to this node", path);
  }
  if (const int64_t version = actual->at("format_version").get_int64();
      version < 1 || version > kClusterFormatVersion) {
    throw_failure(ErrorCode::kUnsupported, "{} has format version {}, but this version of wintrail reads only 1 to {}",
                  path, version, kClusterFormatVersion);
  }
  for (const auto& member : expected) {
    const json::value& value = (*actual)[member.key()];
    if (value == member.value() || member.key() == "format_version") continue;
    throw_failure(ErrorCode::kConflict, "the data directory belongs to another cluster or node: {} has {} {}, not {}",
                  path, std::string_view(member.key()), json::serialize(value), json::serialize(member.value()));
  }
}

}  // namespace

bool claim_data_directory(FileSystem& file_system, const std::string& data_directory, ClusterId cluster_id,
                          const std::string& node_name) {
  const json::object identity = {{"format_version", kMinDirectoryFormat},
                                 {"cluster_id", fmt::format("{:016x}", cluster_id)},
                                 {"node_name", node_name}};
  const std::string path = fmt::format("{}/{}", data_directory, kFileName);
  const Result<std::string> text = capture_failure([&] { return read_whole_file(file_system, path); });
  if (text || text.get_error().code != ErrorCode::kNotFound) {
    check_identity(path, *text, identity);
    // A node must start on a full disk.
    const Status status =
        capture_failure([&] { raise_directory_format(file_system, data_directory, kMinDirectoryFormat); });
    if (!status) spdlog::warn("cannot raise the format version in {}: {}", path, status.get_error().message);
    return false;
  }
  replace_file(file_system, data_directory, kFileName, json::serialize(identity) + '\n');
  return true;
}

void raise_directory_format(FileSystem& file_system, const std::string& data_directory, uint32_t version) {
  // Concurrent replacements would share one temporary file.
  static std::mutex mutex;
  const std::scoped_lock lock(mutex);
  const std::string path = fmt::format("{}/{}", data_directory, kFileName);
  json::error_code error;
  json::value identity = json::parse(read_whole_file(file_system, path), error);
  if (!identity.is_object()) throw_failure(ErrorCode::kCorrupt, "{} is damaged", path);
  json::value& saved_version = identity.get_object()["format_version"];
  if (saved_version.is_int64() && saved_version.get_int64() >= version) return;
  saved_version = version;
  replace_file(file_system, data_directory, kFileName, json::serialize(identity) + '\n');
}

}  // namespace wintrail
