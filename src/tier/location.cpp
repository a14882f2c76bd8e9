#include "tier/location.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <filesystem>

#include "common/result.h"
#include "common/units.h"
#include "common/utf8.h"

namespace wintrail {
namespace {

// Each tiered part's entry holds it.
constexpr size_t kMaxLocationBytes = 512;
constexpr Duration kMaxAge = std::chrono::days(36'500);
constexpr Duration kListTimeout = 3s;

}  // namespace

std::string parse_tier_location(std::string_view text) {
  std::string location(text);
  while (location.ends_with('/')) location.pop_back();
  // A relative path would mean another directory on each node.
  if ((!absl::StartsWithIgnoreCase(location, "s3://") && !absl::StartsWithIgnoreCase(location, "file:///")) ||
      location.size() > kMaxLocationBytes || repair_utf8(location) != location ||
      std::ranges::any_of(location, absl::ascii_iscntrl)) {
    throw_failure(ErrorCode::kBadRequest,
                  "location must be s3://BUCKET/PREFIX or file:///DIRECTORY, in at most {} bytes of printable UTF-8",
                  kMaxLocationBytes);
  }
  std::transform(location.begin(), std::ranges::find(location, ':'), location.begin(), absl::ascii_tolower);
  return location;
}

void check_tier_age(Duration min_age) {
  if (min_age < 1s || min_age > kMaxAge)
    throw_failure(ErrorCode::kBadRequest, "after must be from 1s to {}, such as 6h", format_duration(kMaxAge));
}

void check_location_root(ObjectStore& store, const std::string& directory, const std::string& data_directory) {
  store.list_objects(directory, kListTimeout);
  const std::string root = store.get_location();
  if (!root.starts_with('/')) return;
  std::error_code ignored_error;
  if (!std::filesystem::is_directory(root, ignored_error))
    throw_failure(ErrorCode::kNotFound, "{} is not a directory", root);
  if (data_directory.empty()) return;
  // An operator may erase a data directory, because its other replicas have everything in it.
  const std::string data_path = std::filesystem::weakly_canonical(data_directory, ignored_error);
  if ((root + "/").starts_with(data_path + "/"))
    throw_failure(ErrorCode::kBadRequest, "it is inside the data directory {}", data_directory);
}

}  // namespace wintrail
