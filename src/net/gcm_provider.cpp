#include "net/gcm_provider.h"

#ifdef WINTRAIL_HAS_IPSEC_MB

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <functional>
#include <span>
#include <string_view>
#include <utility>

// The header declares each function only for older instruction sets. Its dispatcher would link 12 MB of other ciphers.
extern "C" {
decltype(aes_gcm_precomp_128_sse) aes_gcm_precomp_128_vaes_avx512;
decltype(aes_gcm_init_128_sse) aes_gcm_init_128_vaes_avx512;
decltype(aes_gcm_enc_128_update_sse) aes_gcm_enc_128_update_vaes_avx512, aes_gcm_dec_128_update_vaes_avx512;
decltype(aes_gcm_enc_128_finalize_sse) aes_gcm_enc_128_finalize_vaes_avx512, aes_gcm_dec_128_finalize_vaes_avx512;
}

namespace wintrail {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;

// What OpenSSL's record layer needs of an AEAD, with the calling sequence of EVP_EncryptInit(3). Anything else fails.
class GcmCipher {
 public:
  ~GcmCipher() { OPENSSL_cleanse(this, sizeof *this); }

  // Either argument may have a null pointer, which keeps its previous value.
  bool initialize(bool is_encrypting, std::span<const uint8_t> key, std::span<const uint8_t> nonce) {
    is_encrypting_ = is_encrypting;
    if (key.data() != nullptr) {
      if (key.size() != kKeyBytes) return false;
      aes_keyexp_128_enc_avx(key.data(), key_.expanded_keys);
      aes_gcm_precomp_128_vaes_avx512(&key_);
      has_key_ = true;
    }
    if (nonce.data() == nullptr) return true;
    if (nonce.size() != kNonceBytes) return false;
    std::ranges::copy(nonce, nonce_.begin());
    stage_ = Stage::kHasNonce;
    has_tag_ = false;
    return true;
  }

  // With a null `output`, `input` is all of the additional data.
  bool update(uint8_t* output, size_t& output_size, std::span<const uint8_t> input) {
    if (std::exchange(has_tls12_header_, false)) return process_tls12_record(output, output_size, input);
    output_size = input.size();
    if (output == nullptr) return start_message(input);
    if (stage_ != Stage::kInMessage && !start_message({})) return false;
    const auto process = is_encrypting_ ? aes_gcm_enc_128_update_vaes_avx512 : aes_gcm_dec_128_update_vaes_avx512;
    process(&key_, &message_, output, input.data(), input.size());
    return true;
  }

  // Computes the tag, or verifies it. The next message needs a new nonce.
  bool finish_message() {
    if (stage_ != Stage::kInMessage && !start_message({})) return false;
    stage_ = Stage::kNeedsNonce;
    if (is_encrypting_) {
      aes_gcm_enc_128_finalize_vaes_avx512(&key_, &message_, tag_.data(), kTagBytes);
      has_tag_ = true;
      return true;
    }
    std::array<uint8_t, kTagBytes> computed_tag;
    aes_gcm_dec_128_finalize_vaes_avx512(&key_, &message_, computed_tag.data(), kTagBytes);
    return std::exchange(has_tag_, false) && CRYPTO_memcmp(computed_tag.data(), tag_.data(), kTagBytes) == 0;
  }

  bool get_parameter(OSSL_PARAM& parameter) const {
    const std::string_view name = parameter.key;
    if (name == OSSL_CIPHER_PARAM_AEAD_TAG) {
      return is_encrypting_ && has_tag_ && OSSL_PARAM_set_octet_string(&parameter, tag_.data(), kTagBytes) == 1;
    }
    if (name == OSSL_CIPHER_PARAM_AEAD_TAGLEN || name == OSSL_CIPHER_PARAM_AEAD_TLS1_AAD_PAD) {
      return OSSL_PARAM_set_size_t(&parameter, kTagBytes) == 1;
    }
    return get_algorithm_parameter(parameter);
  }

  static bool get_algorithm_parameter(OSSL_PARAM& parameter) {
    static constexpr std::array<std::pair<std::string_view, size_t>, 6> kValues{{
        {OSSL_CIPHER_PARAM_IVLEN, kNonceBytes},
        {OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes},
        {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
        {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
        {OSSL_CIPHER_PARAM_AEAD, 1},
        {OSSL_CIPHER_PARAM_CUSTOM_IV, 1},
    }};
    const auto* entry = std::ranges::find(kValues, parameter.key, &decltype(kValues)::value_type::first);
    return entry == kValues.end() || OSSL_PARAM_set_size_t(&parameter, entry->second) == 1;
  }

  bool set_parameter(const OSSL_PARAM& parameter) {
    const std::string_view name = parameter.key;
    if (name == OSSL_CIPHER_PARAM_AEAD_TAG) return has_tag_ = !is_encrypting_ && copy_value(parameter, tag_);
    if (name == OSSL_CIPHER_PARAM_AEAD_TLS1_AAD) return has_tls12_header_ = copy_value(parameter, tls12_header_);
    if (name == OSSL_CIPHER_PARAM_AEAD_TLS1_IV_FIXED) {
      return copy_value(parameter, std::span(nonce_).first(EVP_GCM_TLS_FIXED_IV_LEN));
    }
    size_t length = 0;
    return name != OSSL_CIPHER_PARAM_IVLEN ||
           (OSSL_PARAM_get_size_t(&parameter, &length) == 1 && length == kNonceBytes);
  }

 private:
  enum class Stage : uint8_t { kNeedsNonce, kHasNonce, kInMessage };

  static bool copy_value(const OSSL_PARAM& parameter, std::span<uint8_t> destination) {
    if (parameter.data == nullptr || parameter.data_size != destination.size()) return false;
    std::memcpy(destination.data(), parameter.data, destination.size());
    return true;
  }

  bool start_message(std::span<const uint8_t> additional_data) {
    if (!has_key_ || stage_ != Stage::kHasNonce) return false;
    aes_gcm_init_128_vaes_avx512(&key_, &message_, nonce_.data(), additional_data.data(), additional_data.size());
    stage_ = Stage::kInMessage;
    return true;
  }

  // RFC 5288, in place: the explicit part of the nonce, the payload and the tag.
  bool process_tls12_record(uint8_t* record, size_t& output_size, std::span<const uint8_t> input) {
    constexpr size_t kExplicitBytes = EVP_GCM_TLS_EXPLICIT_IV_LEN;
    if (record != input.data() || input.size() < kExplicitBytes + kTagBytes) return false;
    const std::span<uint8_t> payload(record + kExplicitBytes, input.size() - kExplicitBytes - kTagBytes);
    uint8_t* const tag = payload.data() + payload.size();
    // The header starts with the record's sequence number, which never repeats, and ends with the payload's length.
    if (is_encrypting_) std::memcpy(record, tls12_header_.data(), kExplicitBytes);
    tls12_header_[EVP_AEAD_TLS1_AAD_LEN - 2] = payload.size() >> 8;
    tls12_header_[EVP_AEAD_TLS1_AAD_LEN - 1] = payload.size() & 0xff;
    std::memcpy(&nonce_[EVP_GCM_TLS_FIXED_IV_LEN], record, kExplicitBytes);
    stage_ = Stage::kHasNonce;
    has_tag_ = !is_encrypting_;
    if (has_tag_) std::memcpy(tag_.data(), tag, kTagBytes);
    if (!start_message(tls12_header_) || !update(payload.data(), output_size, payload) || !finish_message()) {
      OPENSSL_cleanse(payload.data(), payload.size());
      return false;
    }
    if (!is_encrypting_) return true;
    std::memcpy(tag, tag_.data(), kTagBytes);
    output_size = input.size();
    return true;
  }

  alignas(64) gcm_key_data key_;
  gcm_context_data message_;
  std::array<uint8_t, kNonceBytes> nonce_{};
  std::array<uint8_t, kTagBytes> tag_{};
  std::array<uint8_t, EVP_AEAD_TLS1_AAD_LEN> tls12_header_{};
  Stage stage_ = Stage::kNeedsNonce;
  bool is_encrypting_ = false;
  bool has_key_ = false;
  bool has_tag_ = false;
  bool has_tls12_header_ = false;
};

// The functions of provider-cipher(7).

template <class Parameter, class Function>
int visit_parameters(Parameter* parameter, Function function) {
  for (; parameter != nullptr && parameter->key != nullptr; ++parameter) {
    if (!function(*parameter)) return 0;
  }
  return 1;
}

void* create_cipher(void* /*provider*/) { return new GcmCipher; }
void destroy_cipher(void* cipher) { delete static_cast<GcmCipher*>(cipher); }

int get_algorithm_parameters(OSSL_PARAM* parameters) {
  return visit_parameters(parameters, GcmCipher::get_algorithm_parameter);
}

int get_cipher_parameters(void* cipher, OSSL_PARAM* parameters) {
  return visit_parameters(parameters, std::bind_front(&GcmCipher::get_parameter, static_cast<GcmCipher*>(cipher)));
}

int set_cipher_parameters(void* cipher, const OSSL_PARAM* parameters) {
  return visit_parameters(parameters, std::bind_front(&GcmCipher::set_parameter, static_cast<GcmCipher*>(cipher)));
}

template <bool kIsEncrypting>
int initialize_cipher(void* cipher, const uint8_t* key, size_t key_size, const uint8_t* nonce, size_t nonce_size,
                      const OSSL_PARAM* parameters) {
  if (!static_cast<GcmCipher*>(cipher)->initialize(kIsEncrypting, {key, key_size}, {nonce, nonce_size})) return 0;
  return set_cipher_parameters(cipher, parameters);
}

int update_cipher(void* cipher, uint8_t* output, size_t* output_size, size_t capacity, const uint8_t* input,
                  size_t input_size) {
  return capacity >= input_size && static_cast<GcmCipher*>(cipher)->update(output, *output_size, {input, input_size});
}

int finish_cipher(void* cipher, uint8_t* /*output*/, size_t* output_size, size_t /*capacity*/) {
  *output_size = 0;
  return static_cast<GcmCipher*>(cipher)->finish_message();
}

template <class Function>
OSSL_DISPATCH make_dispatch(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation, int* is_uncacheable) {
  static const std::array kFunctions{
      make_dispatch(OSSL_FUNC_CIPHER_NEWCTX, create_cipher),
      make_dispatch(OSSL_FUNC_CIPHER_FREECTX, destroy_cipher),
      make_dispatch(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_cipher<true>),
      make_dispatch(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_cipher<false>),
      make_dispatch(OSSL_FUNC_CIPHER_UPDATE, update_cipher),
      make_dispatch(OSSL_FUNC_CIPHER_FINAL, finish_cipher),
      make_dispatch(OSSL_FUNC_CIPHER_GET_PARAMS, get_algorithm_parameters),
      make_dispatch(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_cipher_parameters),
      make_dispatch(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_cipher_parameters),
      OSSL_DISPATCH{},
  };
  static const std::array kCiphers{
      OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM:2.16.840.1.101.3.4.1.6", "provider=wintrail", kFunctions.data()},
      OSSL_ALGORITHM{}};
  *is_uncacheable = 0;
  return operation == OSSL_OP_CIPHER ? kCiphers.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*handle*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** provider) {
  static const std::array kFunctions{make_dispatch(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms),
                                     OSSL_DISPATCH{}};
  *functions = kFunctions.data();
  *provider = nullptr;
  return 1;
}

// part/codec/simd.cpp explains WINTRAIL_DISABLE_AVX512.
bool is_provider_useful() {
  return OPENSSL_version_major() == 3 && OPENSSL_version_minor() == 0 &&
         OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, nullptr) == 1 &&
         EVP_default_properties_is_fips_enabled(nullptr) == 0 && OSSL_PROVIDER_available(nullptr, "default") == 1 &&
         std::getenv("WINTRAIL_DISABLE_AVX512") == nullptr &&  // NOLINT(concurrency-mt-unsafe)
         __builtin_cpu_supports("x86-64-v4") && __builtin_cpu_supports("vaes") && __builtin_cpu_supports("vpclmulqdq");
}

}  // namespace

const char* load_gcm_provider() {
  // Never unloaded, because sessions may use it until the process ends. Volatile, so that LeakSanitizer finds the
  // pointer.
  static const OSSL_PROVIDER* volatile const kProvider =
      is_provider_useful() && OSSL_PROVIDER_add_builtin(nullptr, "wintrail", initialize_provider) == 1
          ? OSSL_PROVIDER_try_load(nullptr, "wintrail", /*retain_fallbacks=*/1)
          : nullptr;
  return kProvider != nullptr ? "?provider=wintrail" : nullptr;
}

}  // namespace wintrail

#else

const char* wintrail::load_gcm_provider() { return nullptr; }

#endif
