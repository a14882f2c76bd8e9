#include "object_store/object_store.h"

#include <re2/re2.h>

#include "common/result.h"

namespace wintrail {

std::unique_ptr<ObjectStore> open_object_store(const std::string& location) {
  std::string bucket;
  std::string prefix;
  if (RE2::FullMatch(location, R"((?i)s3://([\w.-]+)(?:/+(.*?)/*)?)", &bucket, &prefix)) {
    // Clients, proxies and servers remove such segments from an object's URL, but not from the prefix of a listing.
    if (RE2::PartialMatch(bucket + "/" + prefix, R"((^|/)\.\.?(/|$)|//)")) {
      throw_failure(ErrorCode::kBadRequest,
                    R"(invalid location "{}": an S3 path must have no empty, "." or ".." segment)", location);
    }
    return make_s3_store(bucket, prefix);
  }
  if (std::string path; RE2::FullMatch(location, "(?i)file://(/.*)", &path)) return make_directory_store(path);
  if (location.empty() || RE2::PartialMatch(location, "(?i)^s3:|://")) {
    throw_failure(ErrorCode::kBadRequest,
                  "invalid location \"{}\": expected a directory, file:///DIRECTORY or s3://BUCKET/PREFIX", location);
  }
  return make_directory_store(location);
}

}  // namespace wintrail
