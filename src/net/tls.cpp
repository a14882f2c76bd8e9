#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <ctime>
#include <system_error>

#include "common/result.h"
#include "net/gcm_provider.h"
#include "net/tls_key_exchange.h"

namespace wintrail {
namespace {

void check_file_result(int result, std::string_view description, const std::string& path) {
  if (result != 1)
    throw_failure(ErrorCode::kBadRequest, "cannot load TLS {} '{}': {}", description, path, take_tls_error());
}

std::shared_ptr<SSL_CTX> make_context(const SSL_METHOD* method, const TlsOptions& options, bool has_certificate) {
  SSL_CTX* context = SSL_CTX_new_ex(nullptr, load_gcm_provider(), method);
  WINTRAIL_CHECK(context != nullptr, "SSL_CTX_new failed: {}", take_tls_error());
  std::shared_ptr<SSL_CTX> result(context, SSL_CTX_free);
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  // Every protocol above TLS delimits its own messages, so a missing close_notify cannot truncate one.
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION | SSL_OP_IGNORE_UNEXPECTED_EOF);
  // Releasing buffers keeps idle connections small.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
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

int trust_first_certificate(SSL_CTX* context, const char* path) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path, "r"), BIO_free);
  if (!file) return 0;
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(
      PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr), X509_free);
  return certificate ? X509_STORE_add_cert(SSL_CTX_get_cert_store(context), certificate.get()) : 0;
}

void load_ca_file(SSL_CTX* context, const TlsOptions& options) {
  const auto load_file = options.trusts_first_certificate_only ? trust_first_certificate : SSL_CTX_load_verify_file;
  check_file_result(load_file(context, options.ca_file.c_str()), "CA", options.ca_file);
  // Every certificate in the file is a trust anchor, as it is for etcd and curl, even if another authority signed it.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context), X509_V_FLAG_PARTIAL_CHAIN);
  // Otherwise the first handshakes cache each certificate's extensions, under double-checked locking that
  // ThreadSanitizer cannot follow inside OpenSSL.
  const auto* objects = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context));
  for (int index = 0; index < sk_X509_OBJECT_num(objects); ++index) {
    X509* certificate = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(objects, index));
    if (certificate != nullptr) X509_check_purpose(certificate, -1, 0);
  }
}

// A machine that boots with a slow clock must still reach its peers, whose shards wait for it. The cluster's own
// authority has signed such a certificate, and only its expiry ever withdraws that trust.
int accept_future_certificate(int is_verified, X509_STORE_CTX* verifier) {
  if (X509_STORE_CTX_get_error(verifier) != X509_V_ERR_CERT_NOT_YET_VALID) return is_verified;
  X509_STORE_CTX_set_error(verifier, X509_V_OK);
  return 1;
}

void configure_server(SSL_CTX* context, const TlsOptions& options) {
  // A ticket holds the whole session, so resumption costs the server no memory.
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context, options.requires_client_certificate ? 0 : 1);
  // Most clients list AES-256 first, which costs up to 40% more. One without AES hardware lists ChaCha20 first.
  SSL_CTX_set_options(context, SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_PRIORITIZE_CHACHA);
  if (!options.requires_client_certificate) return;
  // Each connection then proves that its certificate is still valid.
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  load_ca_file(context, options);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, accept_future_certificate);
}

void configure_client(SSL_CTX* context, const TlsOptions& options) {
  if (options.ca_file.empty()) {
    SSL_CTX_set_default_verify_paths(context);
  } else {
    load_ca_file(context, options);
  }
  const bool is_mutual = !options.ca_file.empty() && !options.certificate_file.empty();
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, is_mutual ? accept_future_certificate : nullptr);
}

// For a certificate file without a chain, OpenSSL would search the CA file and verify signatures in every handshake.
void complete_chain(SSL_CTX* context) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&intermediates));
  if (SSL_CTX_get0_certificate(context) == nullptr || intermediates != nullptr) return;
  SSL_CTX_build_cert_chain(context, SSL_BUILD_CHAIN_FLAG_NO_ROOT | SSL_BUILD_CHAIN_FLAG_IGNORE_ERROR);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  ERR_clear_error();
}

using CertificateVerifier = std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)>;

// For the certificate of `context`, which must have one.
CertificateVerifier make_verifier(SSL_CTX* context, X509_STORE* trust_store) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&intermediates));
  CertificateVerifier verifier(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  WINTRAIL_CHECK(verifier && X509_STORE_CTX_init(verifier.get(), trust_store, SSL_CTX_get0_certificate(context),
                                                 intermediates) == 1,
                 "cannot create a certificate verifier: {}", take_tls_error());
  X509_STORE_CTX_set_flags(verifier.get(), X509_V_FLAG_PARTIAL_CHAIN);
  return verifier;
}

// Without a CA file, the system's authorities count.
bool is_chain_verified(SSL_CTX* context, const TlsOptions& options) {
  const std::unique_ptr<X509_STORE, decltype(&X509_STORE_free)> trust_store(X509_STORE_new(), X509_STORE_free);
  if (options.ca_file.empty()) {
    X509_STORE_set_default_paths(trust_store.get());
  } else {
    check_file_result(X509_STORE_load_file(trust_store.get(), options.ca_file.c_str()), "CA", options.ca_file);
  }
  const bool is_verified = X509_verify_cert(make_verifier(context, trust_store.get()).get()) == 1;
  ERR_clear_error();
  return is_verified;
}

AuthorityIdentity identify_issuer(X509* certificate) {
  const unsigned char* name = nullptr;
  size_t name_size = 0;
  X509_NAME_get0_der(X509_get_issuer_name(certificate), &name, &name_size);
  AuthorityIdentity identity{.name = std::string(name, name + name_size)};
  const bool is_self_signed = (X509_get_extension_flags(certificate) & EXFLAG_SS) != 0;
  if (const auto* key_id =
          is_self_signed ? X509_get0_subject_key_id(certificate) : X509_get0_authority_key_id(certificate))
    identity.key_id.assign(key_id->data, key_id->data + key_id->length);
  return identity;
}

// From the certificate of `context` upwards, as far as unexpired certificates of its chain have signed each other.
std::vector<AuthorityIdentity> list_issuers(SSL_CTX* context) {
  std::vector<AuthorityIdentity> issuers;
  if (SSL_CTX_get0_certificate(context) == nullptr) return issuers;
  const CertificateVerifier verifier = make_verifier(context, nullptr);
  X509_verify_cert(verifier.get());  // A failure also leaves the chain that was found.
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(verifier.get());
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    X509* certificate = sk_X509_value(chain, index);
    if (index > 0 && (X509_cmp_current_time(X509_get0_notAfter(certificate)) <= 0 ||
                      X509_verify(sk_X509_value(chain, index - 1), X509_get0_pubkey(certificate)) != 1)) {
      break;
    }
    issuers.push_back(identify_issuer(certificate));
  }
  ERR_clear_error();
  return issuers;
}

// The reasons for which the other side may reject the certificate of `context`.
std::set<std::string> list_certificate_defects(SSL_CTX* context, const TlsOptions& options, TlsRole role) {
  std::set<std::string> defects;
  X509* certificate = SSL_CTX_get0_certificate(context);
  if (certificate == nullptr) return defects;
  if (!options.ca_file.empty() && !is_chain_verified(context, options))
    defects.emplace("it is not signed by a valid authority of the CA file");
  if (X509_cmp_current_time(X509_get0_notAfter(certificate)) <= 0) defects.emplace("it has expired");
  if (X509_cmp_current_time(X509_get0_notBefore(certificate)) > 0) defects.emplace("it is not valid yet");
  const int purpose = role == TlsRole::kServer ? X509_PURPOSE_SSL_SERVER : X509_PURPOSE_SSL_CLIENT;
  if (X509_check_purpose(certificate, purpose, 0) != 1) defects.emplace("its key usage excludes this side of TLS");
  for (const std::string& host : options.advertised_hosts) {
    // As clients do: an address matches no name, and some, such as etcd, ignore the common name.
    constexpr int kNotAnAddress = -2;
    const int address_match = X509_check_ip_asc(certificate, host.c_str(), 0);
    const auto is_named = [&](unsigned int flags) {
      return (address_match == kNotAnAddress ? X509_check_host(certificate, host.c_str(), 0, flags, nullptr)
                                             : address_match) == 1;
    };
    if (!is_named(0)) defects.insert("it does not name " + host);
    if (!is_named(X509_CHECK_FLAG_NEVER_CHECK_SUBJECT)) defects.insert("its subjectAltName lacks " + host);
  }
  ERR_clear_error();
  return defects;
}

// Follows the chain through the certificate file and the CA file, as far as they reach.
std::optional<int64_t> find_chain_expiry_seconds(SSL_CTX* context) {
  X509* certificate = SSL_CTX_get0_certificate(context);
  if (certificate == nullptr) return std::nullopt;
  const CertificateVerifier verifier = make_verifier(context, SSL_CTX_get_cert_store(context));
  X509_verify_cert(verifier.get());  // A failure also leaves the chain that was found.
  ERR_clear_error();
  int64_t expiry_seconds = get_certificate_expiry_seconds(*certificate);
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(verifier.get());
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    expiry_seconds = std::min(expiry_seconds, get_certificate_expiry_seconds(*sk_X509_value(chain, index)));
  }
  return expiry_seconds;
}

}  // namespace

TlsContext::TlsContext(TlsRole role, TlsOptions options) : role_(role), options_(std::move(options)) { reload_files(); }

void TlsContext::reload_files() {
  const bool is_server = role_ == TlsRole::kServer;
  std::shared_ptr<SSL_CTX> context = make_context(is_server ? TLS_server_method() : TLS_client_method(), options_,
                                                  is_server || !options_.certificate_file.empty());
  (is_server ? configure_server : configure_client)(context.get(), options_);
  prefer_cheap_key_exchange(context.get(), role_);
  complete_chain(context.get());
  std::set<std::string> defects = list_certificate_defects(context.get(), options_, role_);
  // A defect that the present certificate shares may be harmless here, as a missing name is behind a proxy.
  for (const std::string& defect : defects) {
    if (!handle_ || defects_.contains(defect)) continue;
    throw_failure(ErrorCode::kBadRequest, "cannot use TLS certificate '{}': {}", options_.certificate_file, defect);
  }
  // The other side may trust a private authority that this process has no certificate of.
  const std::vector<AuthorityIdentity> issuers = list_issuers(context.get());
  const auto is_last_issuer = [this](const AuthorityIdentity& issuer) {
    return issuer.name == last_issuer_.name &&
           (issuer.key_id.empty() || last_issuer_.key_id.empty() || issuer.key_id == last_issuer_.key_id);
  };
  if (!last_issuer_.name.empty() && std::ranges::none_of(issuers, is_last_issuer) &&
      !is_chain_verified(context.get(), options_)) {
    throw_failure(ErrorCode::kBadRequest,
                  "cannot use TLS certificate '{}': its chain leads neither to the present certificate's authority nor "
                  "to a trusted one; add the intermediate certificates, or restart the process to change the authority",
                  options_.certificate_file);
  }
  if (!issuers.empty()) last_issuer_ = issuers.back();
  defects_ = std::move(defects);
  expiry_seconds_ = find_chain_expiry_seconds(context.get());
  handle_ = std::move(context);
}

int64_t get_certificate_expiry_seconds(const X509& certificate) {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &time);
  return timegm(&time);
}

std::string take_tls_error() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

}  // namespace wintrail
