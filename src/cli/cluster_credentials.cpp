#include "cli/cluster_credentials.h"

#include <absl/strings/escaping.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <memory>

#include "common/result.h"

namespace wintrail {
namespace {

constexpr long kSecondsPerDay = 86'400;
constexpr long kAuthorityDays = 20 * 365;
// Apple's clients reject a server certificate that is valid for more than 825 days.
constexpr long kCertificateDays = 820;
constexpr int kSerialNumberBits = 127;

template <class T>
using Handle = std::shared_ptr<T>;

void check_openssl(bool has_succeeded, std::string_view operation) {
  if (has_succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  throw_failure(ErrorCode::kBadRequest, "cannot {}: {}", operation, reason == nullptr ? "unknown error" : reason);
}

template <class T, class Deleter>
Handle<T> take_handle(T* pointer, Deleter deleter, std::string_view operation) {
  check_openssl(pointer != nullptr, operation);
  return Handle<T>(pointer, deleter);
}

Handle<BIO> open_text(const std::string& text) {
  return take_handle(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free, "read PEM");
}

template <class Writer>
std::string write_text(Writer write) {
  const auto output = take_handle(BIO_new(BIO_s_mem()), BIO_free, "write PEM");
  check_openssl(write(output.get()) == 1, "write PEM");
  char* data = nullptr;
  const long length = BIO_get_mem_data(output.get(), &data);
  return {data, static_cast<size_t>(length)};
}

using Extensions = std::vector<std::pair<int, std::string>>;

// A null `issuer` makes the certificate self-signed.
Credentials create_credentials(const std::string& common_name, long valid_days, const Extensions& extensions,
                               X509* issuer, EVP_PKEY* issuer_key) {
  const auto key = take_handle(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free, "generate a key");
  const auto handle = take_handle(X509_new(), X509_free, "create a certificate");
  const auto serial_number = take_handle(BN_new(), BN_free, "create a certificate");
  X509* certificate = handle.get();
  if (issuer == nullptr) std::tie(issuer, issuer_key) = std::pair(certificate, key.get());

  // It is valid from yesterday, for machines whose clocks are behind.
  check_openssl(
      X509_set_version(certificate, X509_VERSION_3) == 1 &&
          BN_rand(serial_number.get(), kSerialNumberBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
          BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate)) != nullptr &&
          X509_gmtime_adj(X509_getm_notBefore(certificate), -kSecondsPerDay) != nullptr &&
          X509_gmtime_adj(X509_getm_notAfter(certificate), valid_days * kSecondsPerDay) != nullptr &&
          X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                                     reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1, 0) == 1 &&
          X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1 &&
          X509_set_pubkey(certificate, key.get()) == 1,
      "create the certificate of " + common_name);
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const auto extension = take_handle(X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()),
                                       X509_EXTENSION_free, "encode " + value);
    check_openssl(X509_add_ext(certificate, extension.get(), -1) == 1, "add " + value);
  }
  check_openssl(X509_sign(certificate, issuer_key, EVP_sha256()) > 0, "sign the certificate of " + common_name);
  return {write_text([&](BIO* output) { return PEM_write_bio_X509(output, certificate); }),
          write_text([&](BIO* output) {
            return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

bool is_ip_address(const std::string& host) {
  return Handle<ASN1_OCTET_STRING>(a2i_IPADDRESS(host.c_str()), ASN1_OCTET_STRING_free) != nullptr;
}

}  // namespace

Credentials create_certificate_authority(const std::string& common_name) {
  return create_credentials(common_name, kAuthorityDays,
                            {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                             {NID_key_usage, "critical,keyCertSign,cRLSign"},
                             {NID_subject_key_identifier, "hash"}},
                            nullptr, nullptr);
}

Credentials issue_certificate(const Credentials& authority, const std::string& common_name,
                              const std::vector<std::string>& hosts) {
  const auto issuer = take_handle(PEM_read_bio_X509(open_text(authority.certificate).get(), nullptr, nullptr, nullptr),
                                  X509_free, "read the authority's certificate");
  const auto issuer_key =
      take_handle(PEM_read_bio_PrivateKey(open_text(authority.private_key).get(), nullptr, nullptr, nullptr),
                  EVP_PKEY_free, "read the authority's key");
  check_openssl(X509_check_private_key(issuer.get(), issuer_key.get()) == 1, "sign for ca.pem with ca-key.pem");
  if (X509_check_ca(issuer.get()) == 0 || X509_cmp_current_time(X509_get0_notAfter(issuer.get())) <= 0) {
    throw_failure(ErrorCode::kBadRequest, "cannot sign for ca.pem: it has expired, or is not a certificate authority");
  }
  std::vector<std::string> names;
  names.reserve(hosts.size());
  for (const std::string& host : hosts) names.push_back((is_ip_address(host) ? "IP:" : "DNS:") + host);
  return create_credentials(common_name, kCertificateDays,
                            {{NID_basic_constraints, "critical,CA:FALSE"},
                             {NID_key_usage, "critical,digitalSignature"},
                             {NID_ext_key_usage, "serverAuth,clientAuth"},
                             {NID_subject_key_identifier, "hash"},
                             {NID_authority_key_identifier, "keyid"},
                             {NID_subject_alt_name, fmt::format("{}", fmt::join(names, ","))}},
                            issuer.get(), issuer_key.get());
}

std::string generate_random_hex(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  check_openssl(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), static_cast<int>(byte_count)) == 1,
                "generate random bytes");
  return absl::BytesToHexString(bytes);
}

}  // namespace wintrail
