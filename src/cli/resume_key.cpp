#include "cli/resume_key.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <re2/re2.h>

#include <fstream>

#include "cli/state_files.h"
#include "common/checksum.h"
#include "common/encoding.h"
#include "common/result.h"

namespace wintrail {
namespace {

// Raise it with any change of RecordFramer's output, because the offsets of a key count that. The keys of version 1
// have the form BASE__ends_OFFSETS.
constexpr std::string_view kFramingVersion = "2";
constexpr size_t kMaxPrintedBytes = 2000;

std::string make_file_name(std::string_view digits) { return fmt::format("file_{:016x}", compute_checksum(digits)); }

std::string read_digits(const std::filesystem::path& path) {
  std::string digits;
  std::getline(std::ifstream(path), digits);
  if (make_file_name(digits) != path.filename()) {
    throw_failure(ErrorCode::kBadRequest, "cannot read {}, which the run that printed this key has written",
                  path.string());
  }
  return digits;
}

std::string make_check_digits(std::string_view digits) {
  return fmt::format("{:04x}", compute_checksum(digits) & 0xffff);
}

}  // namespace

ResumeKey parse_resume_key(const std::string& text, const std::filesystem::path& directory) {
  ResumeKey key;
  std::string version;
  std::string digits;
  if (!RE2::FullMatch(text, R"((.+)__resume(\d+)_(\w*))", &key.base, &version, &digits) &&
      !RE2::FullMatch(text, R"(.+__ends(?:_file_[0-9a-f]{16}|(?:_\d+_\d+)+))")) {
    return {.base = text};
  }
  if (version != kFramingVersion) {
    throw_failure(ErrorCode::kBadRequest,
                  "another release printed this --idempotency-key, and this one divides the input differently, so it "
                  "would store lines twice; resume the run with that release's wintrail");
  }
  if (digits.starts_with("file_")) digits = read_digits(directory / digits);
  const std::string content = digits.substr(std::min<size_t>(4, digits.size()));
  const Status status = capture_failure(
      [&] { key.points = decode_value<decltype(key.points)>(std::string_view(absl::HexStringToBytes(content))); });
  if (!status || !digits.starts_with(make_check_digits(content))) {
    throw_failure(ErrorCode::kBadRequest, "this --idempotency-key is not the whole key that a run has printed");
  }
  return key;
}

std::string format_resume_key(const ResumeKey& key, const std::filesystem::path& directory) {
  std::string digits = absl::BytesToHexString(encode_value(key.points));
  digits.insert(0, make_check_digits(digits));
  if (digits.size() > kMaxPrintedBytes &&
      capture_failure([&] { save_file(directory / make_file_name(digits), digits); })) {
    digits = make_file_name(digits);
  }
  return fmt::format("{}__resume{}_{}", key.base, kFramingVersion, digits);
}

}  // namespace wintrail
