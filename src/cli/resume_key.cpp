#include "cli/resume_key.h"

#include <fmt/format.h>
#include <re2/re2.h>

namespace wintrail {

ResumeKey parse_resume_key(const std::string& text) {
  ResumeKey key;
  re2::StringPiece pairs;
  if (!RE2::FullMatch(text, R"((.+)__ends((?:_\d{1,18}_\d{1,18})+))", &key.base, &pairs)) return {.base = text};
  size_t input_index = 0;
  uint64_t offset = 0;
  while (RE2::Consume(&pairs, R"(_(\d+)_(\d+))", &input_index, &offset)) key.end_offsets[input_index].insert(offset);
  return key;
}

std::string format_resume_key(const ResumeKey& key) {
  std::string pairs;
  for (const auto& [input_index, offsets] : key.end_offsets) {
    for (const uint64_t offset : offsets) pairs += fmt::format("_{}_{}", input_index, offset);
  }
  return pairs.empty() ? key.base : key.base + "__ends" + pairs;
}

}  // namespace wintrail
