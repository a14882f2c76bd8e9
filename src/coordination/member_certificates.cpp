#include "coordination/member_certificates.h"

#include <filesystem>

#include "disk/posix_file_system.h"
#include "http/url.h"

namespace wintrail {
namespace {

constexpr const char* kCertificateFileName = "member.pem";
constexpr const char* kAuthorityFileName = "ca.pem";

}  // namespace

MemberCertificates::MemberCertificates(const SupervisorOptions& options)
    : files_(options.tls), copy_directory_(options.data_directory + "/tls") {
  if (!options.uses_tls()) return;
  // The local member is dialled by its listen address, which its certificate need not name.
  files_.verifies_host_name = false;
  files_.advertised_hosts = {extract_host(options.advertised_url), extract_host(options.advertised_peer_address)};
  client_context_ = make_client_tls_context(files_);
  server_context_ = make_server_tls_context(files_);
  checked_contents_ = read_files();
}

TlsOptions MemberCertificates::get_etcd_files() const {
  if (!client_context_) return {};
  const std::string path = fmt::format("{}/{}", copy_directory_, kCertificateFileName);
  return {path, path, fmt::format("{}/{}", copy_directory_, kAuthorityFileName)};
}

void MemberCertificates::reload_files() {
  if (!client_context_) return;
  FileContents contents = read_files();
  server_context_->reload_files();
  client_context_->reload_files();
  if (contents != read_files()) throw_failure(ErrorCode::kConflict, "the files changed during the reload; repeat it");
  checked_contents_ = std::move(contents);
  write_etcd_files();
}

void MemberCertificates::write_etcd_files() const {
  if (!client_context_) return;
  const std::unique_ptr<FileSystem> file_system = make_posix_file_system();
  file_system->create_directories(copy_directory_);
  std::error_code error;
  std::filesystem::permissions(copy_directory_, std::filesystem::perms::owner_all, error);
  if (error) throw_failure(ErrorCode::kDiskFailure, "cannot make {} private: {}", copy_directory_, error.message());
  const auto write_file = [&](const std::string& name, const std::string& contents) {
    const auto present = capture_failure([&] { return read_whole_file(*file_system, copy_directory_ + "/" + name); });
    if (!present || *present != contents) replace_file(*file_system, copy_directory_, name, contents);
  };
  write_file(kCertificateFileName, checked_contents_.certificate_and_key);
  write_file(kAuthorityFileName, checked_contents_.authority);
}

MemberCertificates::FileContents MemberCertificates::read_files() const {
  const auto read_file = [](const std::string& path) { return read_whole_file(*make_posix_file_system(), path); };
  return {read_file(files_.certificate_file) + "\n" + read_file(files_.key_file), read_file(files_.ca_file)};
}

}  // namespace wintrail
