// The credentials of an S3 store. They come only from sources that the AWS_ environment variables name: no default
// file, endpoint or metadata service is tried.
#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <string>

#include "common/time.h"

namespace wintrail {

struct S3Credentials {
  std::string access_key;
  std::string secret_key;
  std::string session_token;
  // They are loaded again after this long.
  Duration renewal_delay = 1s;
};

// Returns the first of the variables that is set, or an empty string.
std::string read_environment(std::initializer_list<const char*> names);

// Both throw Failure(kForbidden), whose message never quotes `text`.
S3Credentials parse_credentials_file(const std::string& text, const std::string& profile);
S3Credentials parse_web_identity_response(const std::string& text, int64_t unix_time_ns);

// Thread-safe and blocking.
class CredentialSource {
 public:
  // Sends a form, and returns the response's body.
  using FormSender = std::function<std::string(const std::string& url, const std::string& form)>;

  // Takes the first of: the keys in the environment, a web-identity token, a credentials file. Throws
  // Failure(kBadRequest) if there is none.
  explicit CredentialSource(FormSender send_form);

  // While a renewal runs or fails, returns the previous credentials, which may still be valid.
  S3Credentials get_credentials();

 private:
  std::function<S3Credentials()> load_credentials_;
  std::mutex mutex_;
  std::optional<S3Credentials> credentials_;
  std::chrono::steady_clock::time_point renewal_time_;
};

}  // namespace wintrail
