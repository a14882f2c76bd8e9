// The --idempotency-key of `insert`. The text that a failed run prints also lists the cuts that the batch size does not
// determine, so that the next run repeats them: BASE, or BASE__ends_INPUT_OFFSET_INPUT_OFFSET and so on. A long
// list is kept in the directory of BatchLog instead, and the text is BASE__ends_file_CHECKSUM.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>

namespace wintrail {

struct ResumeKey {
  std::string base;
  std::map<size_t, std::set<uint64_t>> end_offsets;  // By the index of the input. See LineBatch::end_offset.
};

// Throws Failure(kBadRequest) if the key's file is missing.
ResumeKey parse_resume_key(const std::string& text);
std::string format_resume_key(const ResumeKey& key);

}  // namespace wintrail
