// Parses hostile credentials files and responses of a token service.
#include <absl/strings/ascii.h>

#include <algorithm>

#include "common/result.h"
#include "object_store/credentials.h"

namespace wintrail {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string text(reinterpret_cast<const char*>(data), size);
  for (const Result<S3Credentials>& credentials :
       {capture_failure([&] { return parse_credentials_file(text, "d"); }),
        capture_failure([&] { return parse_web_identity_response(text, 0); })}) {
    WINTRAIL_CHECK(credentials ? std::ranges::none_of(credentials->session_token, absl::ascii_iscntrl)
                               : credentials.get_error().code == ErrorCode::kForbidden,
                   "a session token would end its header, or an error has another code than kForbidden");
  }
  return 0;
}

}  // namespace wintrail
