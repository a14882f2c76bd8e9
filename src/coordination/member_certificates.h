// A coordinator's TLS files. etcd reads its certificate in each handshake and checks nothing, so it gets a copy that
// changes only once the files have passed a reload.
#pragma once

#include "coordination/supervisor.h"

namespace wintrail {

// Without TLS, no method does anything. All throw Failure.
class MemberCertificates {
 public:
  explicit MemberCertificates(const SupervisorOptions& options);

  // For requests to the members. Null without TLS.
  const std::shared_ptr<TlsContext>& get_client_context() const { return client_context_; }
  // The paths of the copy.
  TlsOptions get_etcd_files() const;
  // After a failure, etcd keeps its previous certificate.
  void reload_files();
  // Must precede each start of etcd. Writes nothing if the copy is current.
  void write_etcd_files() const;

 private:
  struct FileContents {
    // One file, so that one rename replaces both.
    std::string certificate_and_key;
    std::string authority;

    bool operator==(const FileContents&) const = default;
  };

  FileContents read_files() const;

  TlsOptions files_;
  std::string copy_directory_;
  std::shared_ptr<TlsContext> client_context_;
  // Only checks the certificate for etcd's side of a connection.
  std::shared_ptr<TlsContext> server_context_;
  FileContents checked_contents_;
};

}  // namespace wintrail
