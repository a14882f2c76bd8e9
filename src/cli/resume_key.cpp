#include "cli/resume_key.h"

#include <fmt/format.h>
#include <re2/re2.h>

#include <fstream>

#include "cli/batch_log.h"
#include "common/checksum.h"
#include "common/result.h"

namespace wintrail {
namespace {

constexpr size_t kMaxPrintedPairBytes = 2000;

std::string make_file_name(std::string_view pairs) { return fmt::format("file_{:016x}", compute_checksum(pairs)); }

std::string read_pairs(const std::string& file_name) {
  const std::filesystem::path path = get_batch_directory() / file_name;
  std::string pairs;
  std::getline(std::ifstream(path), pairs);
  if (make_file_name(pairs) != file_name) {
    throw_failure(ErrorCode::kBadRequest, "cannot read {}, which the run that printed this key has written",
                  path.string());
  }
  return pairs;
}

bool write_pairs(const std::string& pairs) {
  create_batch_directory();
  remove_expired_files();
  return (std::ofstream(get_batch_directory() / make_file_name(pairs)) << pairs).flush().good();
}

}  // namespace

ResumeKey parse_resume_key(const std::string& text) {
  ResumeKey key;
  std::string pairs;
  if (std::string name; RE2::FullMatch(text, R"((.+)__ends_(file_[0-9a-f]{16}))", &key.base, &name)) {
    pairs = read_pairs(name);
  } else if (!RE2::FullMatch(text, R"((.+)__ends((?:_\d{1,18}_\d{1,18})+))", &key.base, &pairs)) {
    return {.base = text};
  }
  size_t input_index = 0;
  uint64_t offset = 0;
  const RE2 pair_pattern(R"(_(\d+)_(\d+))");
  for (re2::StringPiece rest = pairs; RE2::Consume(&rest, pair_pattern, &input_index, &offset);) {
    key.end_offsets[input_index].insert(offset);
  }
  return key;
}

std::string format_resume_key(const ResumeKey& key) {
  std::string pairs;
  for (const auto& [input_index, offsets] : key.end_offsets) {
    for (const uint64_t offset : offsets) pairs += fmt::format("_{}_{}", input_index, offset);
  }
  if (pairs.size() > kMaxPrintedPairBytes && write_pairs(pairs)) pairs = "_" + make_file_name(pairs);
  return pairs.empty() ? key.base : key.base + "__ends" + pairs;
}

}  // namespace wintrail
