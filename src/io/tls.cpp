#include "io/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <system_error>

#include "common/result.h"

namespace wintrail {
namespace {

void check_file_result(int result, std::string_view description, const std::string& path) {
  if (result != 1)
    throw_failure(ErrorCode::kBadRequest, "cannot load TLS {} '{}': {}", description, path, take_tls_error());
}

TlsContext make_context(const SSL_METHOD* method, const TlsOptions& options, bool has_certificate) {
  SSL_CTX* context = SSL_CTX_new(method);
  WINTRAIL_CHECK(context != nullptr, "SSL_CTX_new failed: {}", take_tls_error());
  TlsContext result{{context, SSL_CTX_free}, options};
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  // Every protocol above TLS delimits its own messages, so a missing close_notify cannot truncate one.
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_IGNORE_UNEXPECTED_EOF);
  // Releasing buffers keeps idle connections small.
  SSL_CTX_set_mode(context,
                   SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(context, 1);
  // Each read also sends an acknowledgement, so one should take several records.
  SSL_CTX_set_default_read_buffer_len(context, size_t{64} << 10);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
  if (has_certificate) {
    check_file_result(SSL_CTX_use_certificate_chain_file(context, options.certificate_file.c_str()), "certificate",
                      options.certificate_file);
    check_file_result(SSL_CTX_use_PrivateKey_file(context, options.key_file.c_str(), SSL_FILETYPE_PEM), "key",
                      options.key_file);
    check_file_result(SSL_CTX_check_private_key(context), "key", options.key_file);
  }
  return result;
}

void load_ca_file(SSL_CTX* context, const std::string& path) {
  check_file_result(SSL_CTX_load_verify_file(context, path.c_str()), "CA", path);
  // Otherwise the first handshakes cache each certificate's extensions, under double-checked locking that
  // ThreadSanitizer cannot follow inside OpenSSL.
  const auto* objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context));
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    X509* certificate = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index));
    if (certificate != nullptr) X509_check_purpose(certificate, -1, 0);
  }
}

}  // namespace

std::shared_ptr<const TlsContext> make_server_tls_context(const TlsOptions& options) {
  const auto result = std::make_shared<TlsContext>(make_context(TLS_server_method(), options, true));
  SSL_CTX* context = result->handle.get();
  // Connections are long-lived, so session resumption would only cost memory.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(context, 0);
  if (options.requires_client_certificate) {
    load_ca_file(context, options.ca_file);
    SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }
  return result;
}

std::shared_ptr<const TlsContext> make_client_tls_context(const TlsOptions& options) {
  const auto result =
      std::make_shared<TlsContext>(make_context(TLS_client_method(), options, !options.certificate_file.empty()));
  SSL_CTX* context = result->handle.get();
  if (options.ca_file.empty()) {
    SSL_CTX_set_default_verify_paths(context);
  } else {
    load_ca_file(context, options.ca_file);
  }
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  return result;
}

std::string take_tls_error() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

}  // namespace wintrail
