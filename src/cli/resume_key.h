// The --idempotency-key of `insert`. The key that a failed run prints also tells how far that run got, as
// BASE__resumeVERSION_HEX. A long one is kept in a file instead, and is printed as BASE__resumeVERSION_file_CHECKSUM.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <string>

namespace wintrail {

// What earlier runs have done with one input. Offsets count the bytes of its records, unless noted.
struct ResumePoint {
  bool operator==(const ResumePoint&) const = default;
  uint64_t get_sent_offset() const { return batch_ends.empty() ? stored_offset : *batch_ends.rbegin(); }

  // The records before this offset were acknowledged, so they are skipped if they have this checksum.
  uint64_t stored_offset = 0;
  uint32_t stored_checksum = 0;
  // The ends of the later batches. A batch's key covers its body, so those that may be stored are repeated exactly.
  std::set<uint64_t> batch_ends;
  // The Unix time of the earliest attempt of a batch that may be stored.
  int64_t first_attempt_seconds = 0;
  // The end of an input decides its last records, which a longer input may not have. For each size of the decompressed
  // input at which a run has sent such records: the offset after them.
  std::map<uint64_t, uint64_t> final_record_ends;
  // The batch_ends that were acknowledged, with the checksum of the records before each. These batches are skipped.
  std::map<uint64_t, uint32_t> acknowledged_checksums;
  // The batch_ends that no attempt has stored.
  std::set<uint64_t> refused_ends;
  // How many of the skipped lines were saved in files instead of being acknowledged.
  uint64_t saved_line_count = 0;
};

struct ResumeKey {
  std::string base;
  std::map<uint64_t, ResumePoint> points;  // By the index of the input.
};

// Throws Failure(kBadRequest) if the key is damaged, is of a release that frames records differently, or names a file
// that `directory` lacks.
ResumeKey parse_resume_key(const std::string& text, const std::filesystem::path& directory);
std::string format_resume_key(const ResumeKey& key, const std::filesystem::path& directory);

}  // namespace wintrail
