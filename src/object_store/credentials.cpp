#include "object_store/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include <boost/property_tree/ini_parser.hpp>
#include <boost/property_tree/xml_parser.hpp>
#include <boost/url/encode.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <fstream>
#include <sstream>

#include "common/result.h"
#include "common/timestamp.h"

namespace wintrail {
namespace {

using boost::property_tree::ptree;
using Clock = std::chrono::steady_clock;

// A node whose clock is slow would otherwise renew after the expiry. STS issues credentials for at least 15 minutes.
constexpr Duration kMaxRenewalDelay = 7min;
constexpr Duration kFailedRenewalDelay = 5s;

std::string read_secret_file(const std::string& path) {
  const std::ifstream file(path);
  if (!file) throw_failure(ErrorCode::kForbidden, "cannot open {}: {}", path, std::generic_category().message(errno));
  std::ostringstream text;
  text << file.rdbuf();
  return std::string(absl::StripAsciiWhitespace(absl::StripPrefix(text.str(), "\xef\xbb\xbf")));
}

// The values become HTTP headers.
bool is_valid(const S3Credentials& credentials) {
  return !credentials.access_key.empty() && !credentials.secret_key.empty() &&
         std::ranges::none_of(credentials.access_key + credentials.session_token, absl::ascii_iscntrl);
}

std::string encode_parameter(const std::string& value) {
  return boost::urls::encode(value, boost::urls::unreserved_chars);
}

std::function<S3Credentials()> make_web_identity_loader(const std::string& token_path,
                                                        CredentialSource::FormSender send_form) {
  const std::string role = read_environment({"AWS_ROLE_ARN"});
  const std::string url = read_environment({"AWS_ENDPOINT_URL_STS", "AWS_ENDPOINT_URL"});
  if (role.empty() || url.empty()) {
    throw_failure(ErrorCode::kBadRequest, "AWS_WEB_IDENTITY_TOKEN_FILE needs AWS_ROLE_ARN and AWS_ENDPOINT_URL_STS");
  }
  const std::string session = read_environment({"AWS_ROLE_SESSION_NAME"});
  const std::string form =
      fmt::format("Action=AssumeRoleWithWebIdentity&Version=2011-06-15&RoleArn={}&RoleSessionName={}&WebIdentityToken=",
                  encode_parameter(role), encode_parameter(session.empty() ? "wintrail" : session));
  return [token_path, url, form, send_form = std::move(send_form)] {
    const std::string response = send_form(url, form + encode_parameter(read_secret_file(token_path)));
    return parse_web_identity_response(response, std::chrono::system_clock::now().time_since_epoch() / 1ns);
  };
}

}  // namespace

std::string read_environment(std::initializer_list<const char*> names) {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') return value;
  }
  return "";
}

S3Credentials parse_credentials_file(const std::string& text, const std::string& profile) {
  ptree profiles;
  try {
    std::istringstream stream(text);
    boost::property_tree::read_ini(stream, profiles);
  } catch (const boost::property_tree::ini_parser_error& error) {
    throw_failure(ErrorCode::kForbidden, "line {} of the credentials file: {}", error.line(), error.message());
  }
  S3Credentials credentials;
  if (const auto section = profiles.find(profile); section != profiles.not_found()) {
    for (const auto& [key, value] : section->second) {
      const std::string name = absl::AsciiStrToLower(key);
      if (name == "aws_access_key_id") credentials.access_key = value.data();
      if (name == "aws_secret_access_key") credentials.secret_key = value.data();
      if (name == "aws_session_token") credentials.session_token = value.data();
    }
  }
  if (is_valid(credentials)) return credentials;
  throw_failure(ErrorCode::kForbidden,
                "the credentials file has no valid aws_access_key_id and aws_secret_access_key in [{}]", profile);
}

S3Credentials parse_web_identity_response(const std::string& text, int64_t unix_time_ns) {
  ptree values;
  try {
    std::istringstream stream(text);
    ptree response;
    boost::property_tree::read_xml(stream, response, boost::property_tree::xml_parser::trim_whitespace);
    values = response.get_child("AssumeRoleWithWebIdentityResponse.AssumeRoleWithWebIdentityResult.Credentials");
  } catch (const boost::property_tree::ptree_error&) {
    values.clear();
  }
  S3Credentials credentials{values.get("AccessKeyId", ""), values.get("SecretAccessKey", ""),
                            values.get("SessionToken", "")};
  const std::optional<int64_t> expiry_time_ns = parse_rfc3339(values.get("Expiration", ""));
  if (!is_valid(credentials) || !expiry_time_ns) {
    throw_failure(ErrorCode::kForbidden, "the response to AssumeRoleWithWebIdentity has no valid credentials");
  }
  credentials.renewal_delay =
      std::clamp<Duration>(Duration((*expiry_time_ns / 2) - (unix_time_ns / 2)), 1s, kMaxRenewalDelay);
  return credentials;
}

CredentialSource::CredentialSource(FormSender send_form) {
  const S3Credentials fixed{read_environment({"AWS_ACCESS_KEY_ID"}), read_environment({"AWS_SECRET_ACCESS_KEY"}),
                            read_environment({"AWS_SESSION_TOKEN"})};
  if (is_valid(fixed)) {
    load_credentials_ = [fixed] { return S3Credentials(fixed); };
  } else if (const std::string token_path = read_environment({"AWS_WEB_IDENTITY_TOKEN_FILE"}); !token_path.empty()) {
    load_credentials_ = make_web_identity_loader(token_path, std::move(send_form));
  } else if (const std::string path = read_environment({"AWS_SHARED_CREDENTIALS_FILE"}); !path.empty()) {
    load_credentials_ = [path, profile = read_environment({"AWS_PROFILE"})] {
      return parse_credentials_file(read_secret_file(path), profile.empty() ? "default" : profile);
    };
  } else {
    throw_failure(ErrorCode::kBadRequest,
                  "an S3 location needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_WEB_IDENTITY_TOKEN_FILE, "
                  "or AWS_SHARED_CREDENTIALS_FILE");
  }
}

S3Credentials CredentialSource::get_credentials() {
  std::unique_lock lock(mutex_);
  if (credentials_ && Clock::now() < renewal_time_) return *credentials_;
  // Other threads use the previous credentials meanwhile.
  renewal_time_ = Clock::now() + kFailedRenewalDelay;
  lock.unlock();
  const Result<S3Credentials> loaded = capture_failure(load_credentials_);
  lock.lock();
  if (!loaded && credentials_) {
    spdlog::warn("cannot renew the S3 credentials: {}", loaded.get_error().message);
    return *credentials_;
  }
  credentials_ = *loaded;
  renewal_time_ = Clock::now() + loaded->renewal_delay;
  return *credentials_;
}

}  // namespace wintrail
