#include "net/gcm_provider.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include "support/loopback_support.h"

namespace wintrail {
namespace {

const uint8_t* get_bytes(const std::string& text) { return reinterpret_cast<const uint8_t*>(text.data()); }

class Encrypter {
 public:
  Encrypter(const char* properties, const std::string& key)
      : cipher_(EVP_CIPHER_fetch(nullptr, "AES-128-GCM", properties), EVP_CIPHER_free) {
    EXPECT_EQ(EVP_EncryptInit_ex(context_.get(), cipher_.get(), nullptr, get_bytes(key), nullptr), 1);
  }
  std::string get_provider_name() const { return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher_.get())); }
  void set_nonce(const std::string& nonce) {
    EXPECT_EQ(EVP_EncryptInit_ex(context_.get(), nullptr, nullptr, nullptr, get_bytes(nonce)), 1);
  }

  // Returns the encrypted text and the tag, or nothing after a failure.
  std::vector<uint8_t> encrypt_text(const std::string& header, const std::string& text) {
    std::vector<uint8_t> output(text.size() + 16);
    const auto update = [this](uint8_t* destination, const std::string& input) {
      int size = 0;
      return EVP_EncryptUpdate(context_.get(), destination, &size, get_bytes(input), static_cast<int>(input.size()));
    };
    int size = 0;
    if (update(nullptr, header) != 1 || update(output.data(), text) != 1 ||
        EVP_EncryptFinal_ex(context_.get(), output.data(), &size) != 1 ||
        EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, 16, &output[text.size()]) != 1) {
      return {};
    }
    return output;
  }

 private:
  std::shared_ptr<EVP_CIPHER> cipher_;
  std::shared_ptr<EVP_CIPHER_CTX> context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
};

TEST(GcmProviderTest, AgreesWithOpenSslAtEveryLengthAndNeverReusesANonce) {
  if (load_gcm_provider() == nullptr) GTEST_SKIP() << "this processor, build or OpenSSL does not use the provider";
  Encrypter actual(load_gcm_provider(), make_random_bytes(16));
  Encrypter expected("provider=default", make_random_bytes(16));
  ASSERT_EQ(actual.get_provider_name(), "wintrail");
  for (size_t size = 0; size < 17'000; size += size < 2'000 ? 1 : 61) {
    const std::string header = make_random_bytes(size % 2 == 0 ? 5 : 13, size);
    const std::string text = make_random_bytes(size, size + 1);
    actual.set_nonce(make_random_bytes(12, size));
    expected.set_nonce(make_random_bytes(12, size));
    const std::vector<uint8_t> output = actual.encrypt_text(header, text);
    ASSERT_EQ(output.size(), size + 16);
    ASSERT_TRUE(output == expected.encrypt_text(header, text)) << size;
  }
  EXPECT_TRUE(actual.encrypt_text("header", "text").empty());
}

}  // namespace
}  // namespace wintrail
