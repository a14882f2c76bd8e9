// Runs the S3 client and its credential sources against a scripted server on the loopback interface.
#include <absl/strings/match.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <fstream>
#include <thread>

#include "common/file_descriptor.h"
#include "object_store/credentials.h"
#include "object_store/object_store.h"
#include "support/loopback_support.h"

namespace wintrail {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

std::string format_response(int status, std::string_view body) {
  return fmt::format("HTTP/1.1 {} Status\r\nContent-Length: {}\r\n\r\n{}", status, body.size(), body);
}

std::string format_web_identity_response(std::string_view access_key) {
  return fmt::format(
      "<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials><AccessKeyId>{}</AccessKeyId>"
      "<SecretAccessKey>secret</SecretAccessKey><SessionToken>session</SessionToken>"
      "<Expiration>2001-01-01T00:10:00Z</Expiration></Credentials></AssumeRoleWithWebIdentityResult>"
      "</AssumeRoleWithWebIdentityResponse>",
      access_key);
}

// Serves one connection at a time.
class ScriptedServer {
 public:
  // Returns the response's bytes, of which there may be none.
  using Handler = std::function<std::string(const std::string& request)>;

  explicit ScriptedServer(Handler handler) : handler_(std::move(handler)) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof address;
    auto* const pointer = reinterpret_cast<sockaddr*>(&address);
    WINTRAIL_CHECK(bind(listener_.get(), pointer, size) == 0 && listen(listener_.get(), 8) == 0 &&
                       getsockname(listener_.get(), pointer, &size) == 0,
                   "cannot listen: errno {}", errno);
    url = fmt::format("http://127.0.0.1:{}", ntohs(address.sin_port));
    thread_ = std::jthread([this] {
      while (const FileDescriptor connection{accept(listener_.get(), nullptr, nullptr)}) serve_connection(connection);
    });
  }
  ~ScriptedServer() { shutdown(listener_.get(), SHUT_RDWR); }

  std::string url;
  std::atomic<int> connection_count = 0;

 private:
  void serve_connection(const FileDescriptor& connection) {
    ++connection_count;
    std::string request;
    std::array<char, 4096> buffer{};
    for (ssize_t count = 0; (count = read(connection.get(), buffer.data(), buffer.size())) > 0;) {
      request.append(buffer.data(), count);
      const size_t header_size = request.find("\r\n\r\n");
      if (header_size == std::string::npos) continue;
      const size_t length_offset = std::string_view(request).substr(0, header_size).find("Content-Length: ");
      const size_t body_size =
          length_offset == std::string::npos ? 0 : std::stoul(request.substr(length_offset + 16, 12));
      if (request.size() == header_size + 4 && absl::StrContains(request, "Expect: 100-continue")) {
        constexpr std::string_view kContinue = "HTTP/1.1 100 Continue\r\n\r\n";
        send(connection.get(), kContinue.data(), kContinue.size(), MSG_NOSIGNAL);
      }
      if (request.size() < header_size + 4 + body_size) continue;
      const std::string response = handler_(std::exchange(request, {}));
      send(connection.get(), response.data(), response.size(), MSG_NOSIGNAL);
    }
  }

  Handler handler_;
  FileDescriptor listener_{socket(AF_INET, SOCK_STREAM, 0)};
  std::jthread thread_;
};

class S3StoreTest : public testing::Test {
 protected:
  S3StoreTest() {
    for (const char* name : {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN", "AWS_ENDPOINT_URL",
                             "AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ENDPOINT_URL_STS", "AWS_PROFILE"}) {
      unsetenv(name);
    }
    set_variable("no_proxy", "*");
    set_variable("AWS_ENDPOINT_URL_S3", server_.url);
    set_variable("AWS_SHARED_CREDENTIALS_FILE", secret_path_);
    write_secret("[default]\naws_access_key_id = first\naws_secret_access_key = secret\n");
  }

  static void set_variable(const char* name, const std::string& value) { setenv(name, value.c_str(), 1); }
  void write_secret(std::string_view text) const { std::ofstream(secret_path_) << text; }
  void set_response(std::string response) {
    const std::scoped_lock lock(mutex_);
    response_ = std::move(response);
  }
  std::string get_last_request() {
    const std::scoped_lock lock(mutex_);
    return last_request_;
  }
  Result<std::string> read_range(Duration stall_timeout = kTestTimeout) {
    return capture_failure([&] {
      if (!store_) store_ = open_object_store("s3://logs/prefix");
      return store_->read_range("shard/a", 2, 3, stall_timeout);
    });
  }
  bool wait_until_signed_by(std::string_view access_key) {
    for (const auto deadline = std::chrono::steady_clock::now() + kTestTimeout;
         std::chrono::steady_clock::now() < deadline; std::this_thread::sleep_for(50ms)) {
      read_range().throw_if_error();
      if (absl::StrContains(get_last_request(), fmt::format("Credential={}/", access_key))) return true;
    }
    return false;
  }

  TemporaryDirectory directory_;
  std::string secret_path_ = directory_.get_path() + "/secret";
  std::mutex mutex_;
  std::string response_ = format_response(206, "234");
  std::string last_request_;
  ScriptedServer server_{[this](const std::string& request) {
    const std::scoped_lock lock(mutex_);
    // The token becomes the access key.
    if (request.starts_with("POST"))
      return format_response(200, format_web_identity_response(request.substr(request.rfind('=') + 1)));
    last_request_ = request;
    return response_;
  }};
  std::unique_ptr<ObjectStore> store_;
};

TEST_F(S3StoreTest, ThreadsReuseOneConnectionForBoundedRanges) {
  for (int index = 0; index < 3; ++index) std::jthread([&] { EXPECT_EQ(*read_range(), "234"); }).join();
  EXPECT_THAT(get_last_request(), AllOf(HasSubstr("GET /logs/prefix/shard/a "), HasSubstr("Range: bytes=2-4\r\n")));
  EXPECT_EQ(server_.connection_count, 1);
}

TEST_F(S3StoreTest, RangeIsCutFromAResponseWithTheWholeObject) {
  set_response(format_response(200, "0123456789"));
  EXPECT_EQ(*read_range(), "234");
}

TEST_F(S3StoreTest, ShortOrStalledResponseIsTransient) {
  set_response(format_response(206, "23"));
  EXPECT_EQ(read_range().get_error().code, ErrorCode::kUnreachable);
  set_response("");
  EXPECT_THAT(read_range(100ms).get_error().message, HasSubstr("no byte has moved"));
}

TEST_F(S3StoreTest, CancellationEndsAStalledRequest) {
  read_range().throw_if_error();
  set_response("");
  const std::jthread canceller([&] {
    std::this_thread::sleep_for(50ms);
    store_->cancel_requests();
  });
  EXPECT_EQ(read_range().get_error().code, ErrorCode::kCancelled);
}

TEST_F(S3StoreTest, ChangedCredentialsFileAppliesWithoutARestart) {
  ASSERT_TRUE(wait_until_signed_by("first"));
  write_secret("\xef\xbb\xbf[default]\r\nAWS_ACCESS_KEY_ID=second\r\naws_secret_access_key=secret\r\n");
  EXPECT_TRUE(wait_until_signed_by("second"));
}

TEST_F(S3StoreTest, WebIdentityTokenIsExchangedAgainBeforeTheExpiry) {
  set_variable("AWS_WEB_IDENTITY_TOKEN_FILE", secret_path_);
  set_variable("AWS_ROLE_ARN", "arn:aws:iam::1:role/logs");
  EXPECT_THAT(read_range().get_error().message, HasSubstr("AWS_ENDPOINT_URL_STS"));
  // The server takes one connection at a time, and the client reuses it.
  set_variable("AWS_ENDPOINT_URL_STS", server_.url);
  write_secret("first\n");
  ASSERT_TRUE(wait_until_signed_by("first"));
  EXPECT_THAT(get_last_request(), HasSubstr("x-amz-security-token: session"));
  write_secret("second\n");
  EXPECT_TRUE(wait_until_signed_by("second"));
}

TEST_F(S3StoreTest, ErrorOfTheTokenServiceIsNamedAndClassifiedByItsCode) {
  for (const auto& [name, expected_code] :
       {std::pair("IDPCommunicationError", ErrorCode::kUnreachable), std::pair("Throttling", ErrorCode::kUnreachable),
        std::pair("InvalidIdentityToken", ErrorCode::kForbidden)}) {
    const ScriptedServer token_service([&](const std::string& /*request*/) {
      return format_response(
          400,
          fmt::format("<ErrorResponse><Error><Code>{}</Code><Message>why</Message></Error></ErrorResponse>", name));
    });
    set_variable("AWS_WEB_IDENTITY_TOKEN_FILE", secret_path_);
    set_variable("AWS_ROLE_ARN", "arn:aws:iam::1:role/logs");
    set_variable("AWS_ENDPOINT_URL_STS", token_service.url);
    const Error error = read_range().get_error();
    store_.reset();
    EXPECT_EQ(error.code, expected_code);
    EXPECT_THAT(error.message, HasSubstr(fmt::format("{} why", name)));
  }
}

TEST_F(S3StoreTest, UploadPartsHaveOneSizeWhateverTheChunks) {
  constexpr size_t kPartBytes = size_t{64} << 20;
  std::string expected_bytes((2 * kPartBytes) + 5, 'a');
  expected_bytes.replace(kPartBytes - 2, 4, "bcde");
  std::vector<size_t> part_sizes;
  std::string bytes;
  {
    const ScriptedServer server([&](const std::string& request) {
      if (request.starts_with("PUT")) {
        const std::string_view body = std::string_view(request).substr(request.find("\r\n\r\n") + 4);
        part_sizes.push_back(body.size());
        bytes += body;
        return format_response(200, "");
      }
      return format_response(
          200, absl::StrContains(request, "?uploads=")
                   ? "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>"
                   : "<CompleteMultipartUploadResult/>");
    });
    set_variable("AWS_ENDPOINT_URL_S3", server.url);
    size_t offset = 0;
    const auto read_chunk = [&] { return expected_bytes.substr(std::exchange(offset, offset + 999'983), 999'983); };
    open_object_store("s3://logs")->write_object("shard/a", expected_bytes.size(), read_chunk, 0s);
  }
  EXPECT_THAT(part_sizes, testing::ElementsAre(kPartBytes, kPartBytes, 5));
  EXPECT_TRUE(bytes == expected_bytes);
}

TEST(AwsDomain, DependsOnTheRegionsPartition) {
  EXPECT_EQ(get_aws_domain("us-east-1"), "amazonaws.com");
  EXPECT_EQ(get_aws_domain("us-gov-west-1"), "amazonaws.com");
  EXPECT_EQ(get_aws_domain("cn-northwest-1"), "amazonaws.com.cn");
  EXPECT_EQ(get_aws_domain("eusc-de-east-1"), "amazonaws.eu");
  EXPECT_EQ(get_aws_domain("us-isob-east-1"), "sc2s.sgov.gov");
}

TEST_F(S3StoreTest, MissingCredentialsFileIsNoMissingObject) {
  std::filesystem::remove(secret_path_);
  EXPECT_EQ(read_range().get_error().code, ErrorCode::kForbidden);
  EXPECT_EQ(server_.connection_count, 0);
}

TEST(Credentials, RenewalIsAtHalfOfTheLifetime) {
  constexpr int64_t kStartOf2001Ns = 978'307'200'000'000'000;
  EXPECT_EQ(parse_web_identity_response(format_web_identity_response("key"), kStartOf2001Ns).renewal_delay, 5min);
}

TEST(Credentials, ErrorNamesTheLineAndNoSecret) {
  EXPECT_THAT([] { parse_credentials_file("[default]\nhunter2\n", "default"); },
              testing::ThrowsMessage<Failure>(AllOf(HasSubstr("line 2"), Not(HasSubstr("hunter2")))));
}

}  // namespace
}  // namespace wintrail
