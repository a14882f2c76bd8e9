// TLS configuration, on OpenSSL. Wherever a TlsContext pointer is taken, null means plain TCP.
#pragma once

#include <memory>
#include <string>

struct ssl_ctx_st;

namespace wintrail {

// All files are PEM.
struct TlsOptions {
  std::string certificate_file;  // The chain, leaf first. Required on a server, optional on a client.
  std::string key_file;
  std::string ca_file;                       // On a client, empty selects the system's trust store.
  bool requires_client_certificate = false;  // Server only; needs ca_file.
  bool verifies_host_name = true;            // Client only. The certificate chain is verified regardless.
};

// Immutable and thread-safe. Loading one takes milliseconds, so share it.
struct TlsContext {
  std::shared_ptr<ssl_ctx_st> handle;
  TlsOptions options;
};

// Both throw Failure(kBadRequest), naming the file that cannot be used.
std::shared_ptr<const TlsContext> make_server_tls_context(const TlsOptions& options);
std::shared_ptr<const TlsContext> make_client_tls_context(const TlsOptions& options);

// Describes the first error in the OpenSSL error queue of this thread, and clears the queue.
std::string take_tls_error();

}  // namespace wintrail
