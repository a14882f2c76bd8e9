#include "support/loopback_support.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <random>

namespace wintrail {
namespace {

Task<bool> poll_until(EventLoop& loop, std::function<bool()> is_satisfied) {
  const TimePoint deadline = loop.get_time() + kTestTimeout;
  while (!is_satisfied()) {
    if (loop.get_time() > deadline) co_return false;
    co_await sleep_for(loop, 1ms);
  }
  co_return true;
}

}  // namespace

TemporaryDirectory::TemporaryDirectory() : path_(testing::TempDir() + "wintrail-io-XXXXXX") {
  WINTRAIL_CHECK(mkdtemp(path_.data()) != nullptr, "cannot create {}", path_);
}

TlsOptions create_certificate(const TemporaryDirectory& directory, const std::string& name,
                              const std::string& alternative_name, long start_offset_seconds) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  X509_set_version(certificate.get(), X509_VERSION_3);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), start_offset_seconds);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  X509_NAME* subject = X509_get_subject_name(certificate.get());
  X509_NAME_add_entry_by_txt(subject, alternative_name.empty() ? "CN" : "O", MBSTRING_ASC,
                             reinterpret_cast<const uint8_t*>(name.c_str()), -1, -1, 0);
  X509_set_issuer_name(certificate.get(), subject);
  if (!alternative_name.empty()) {
    X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, alternative_name.c_str());
    X509_add_ext(certificate.get(), extension, -1);
    X509_EXTENSION_free(extension);
  }
  X509_sign(certificate.get(), key.get(), EVP_sha256());

  const std::string path = directory.get_path() + "/" + name + ".pem";
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path.c_str(), "w"), BIO_free);
  PEM_write_bio_X509(file.get(), certificate.get());
  PEM_write_bio_PrivateKey(file.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  return {.certificate_file = path, .key_file = path, .ca_file = path};
}

std::string make_random_bytes(size_t byte_count, uint64_t seed) {
  std::mt19937_64 engine(seed);
  std::vector<uint64_t> words(byte_count / sizeof(uint64_t) + 1);
  for (uint64_t& word : words) word = engine();
  return {reinterpret_cast<const char*>(words.data()), byte_count};
}

bool run_until(EventLoop& loop, const std::function<bool()>& is_satisfied) {
  return loop.run_task(poll_until(loop, is_satisfied));
}

RawClient::RawClient(EventLoop& loop, uint16_t port)
    : loop_(loop), stream_(loop.run_task(connect_stream(loop, {"127.0.0.1", port}, nullptr, kNoDeadline))) {}

void RawClient::send_bytes(std::string_view bytes) {
  EXPECT_TRUE(loop_.run_task(stream_->write_all({&bytes, 1}, {loop_.get_time() + kTestTimeout})));
}

void RawClient::read_input() {
  std::array<char, 65'536> buffer;
  const std::optional<size_t> count = stream_->read_available(buffer);
  input_.append(buffer.data(), count.value_or(0));
  is_closed_ = !count;
}

std::string RawClient::read_until(std::string_view text) {
  EXPECT_TRUE(run_until(loop_, [&] {
    read_input();
    return is_closed_ || input_.find(text) != std::string::npos;
  }));
  return input_;
}

std::string RawClient::read_until_closed() {
  EXPECT_TRUE(run_until(loop_, [this] {
    read_input();
    return is_closed_;
  }));
  return input_;
}

}  // namespace wintrail
