// TLS configuration, on OpenSSL. Wherever a TlsContext pointer is taken, null means plain TCP.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

struct ssl_ctx_st;
struct x509_st;

namespace wintrail {

// All files are PEM.
struct TlsOptions {
  std::string certificate_file;  // The chain, leaf first. Required on a server, optional on a client.
  std::string key_file;
  std::string ca_file;                       // On a client, empty selects the system's trust store.
  bool requires_client_certificate = false;  // Server only; needs ca_file.
  bool verifies_host_name = true;            // Client only. The certificate chain is verified regardless.
  // Pins the leaf of a chain in ca_file. Its intermediates would vouch for everything else that they have signed.
  bool trusts_first_certificate_only = false;
  // The names under which others dial this process. A reload refuses a certificate that loses one.
  std::vector<std::string> advertised_hosts;
};

enum class TlsRole : uint8_t { kClient, kServer };

struct AuthorityIdentity {
  std::string name;
  // Empty if the certificate omits it.
  std::string key_id;
};

// Loading one takes milliseconds, so share it. The const methods are thread-safe, except during reload_files.
class TlsContext {
 public:
  // Both throw Failure(kBadRequest), naming the file that cannot be used.
  TlsContext(TlsRole role, TlsOptions options);
  // Affects later handshakes only. Refuses a certificate that others would reject for a new reason. After a failure the
  // previous credentials stay in use.
  void reload_files();

  const TlsOptions& get_options() const { return options_; }
  ssl_ctx_st* get_handle() const { return handle_.get(); }
  // The Unix time at which the own certificate's chain stops being valid, or std::nullopt without a certificate.
  std::optional<int64_t> get_expiry_seconds() const { return expiry_seconds_; }

 private:
  TlsRole role_;
  TlsOptions options_;
  std::shared_ptr<ssl_ctx_st> handle_;
  std::optional<int64_t> expiry_seconds_;
  std::set<std::string> defects_;
  // The issuer at the end of the own certificate's chain, which the other side evidently knows.
  AuthorityIdentity last_issuer_;
};

inline std::shared_ptr<TlsContext> make_server_tls_context(const TlsOptions& options) {
  return std::make_shared<TlsContext>(TlsRole::kServer, options);
}
inline std::shared_ptr<TlsContext> make_client_tls_context(const TlsOptions& options) {
  return std::make_shared<TlsContext>(TlsRole::kClient, options);
}

int64_t get_certificate_expiry_seconds(const x509_st& certificate);

// Describes the first error in the OpenSSL error queue of this thread, and clears the queue.
std::string take_tls_error();

}  // namespace wintrail
