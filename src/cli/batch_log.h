// Records where `insert` has cut a pipe under a key, in the user's state directory. A batch's key covers its body, so
// a later run is deduplicated only if it cuts alike, wherever its own pipe pauses. For one thread at a time.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/file_descriptor.h"

namespace wintrail {

struct LoggedBatch {
  auto operator<=>(const LoggedBatch&) const = default;

  uint64_t start_offset = 0;
  uint64_t byte_count = 0;
  // Tells another input under the same key at once, so that it does not wait for `byte_count` bytes.
  uint64_t first_line_checksum = 0;
  uint64_t checksum = 0;
  // Tell a prefix of the batch from another input with the same first line.
  std::vector<uint32_t> line_checksums;
};

using LoggedBatches = std::set<LoggedBatch>;

std::filesystem::path get_batch_directory();
void create_batch_directory();
// Removes the files of that directory which have not been written for two hours.
void remove_expired_files();

uint64_t compute_first_line_checksum(std::string_view lines);
// One for each of the first 16 lines, and then for groups of lines that grow with their line number.
std::vector<uint32_t> compute_line_checksums(std::string_view lines);
LoggedBatch describe_batch(uint64_t start_offset, std::string_view body);

class BatchLog {
 public:
  // `name` identifies the key, the input, the batch size and the decoding parameters. `run_id` differs in each run.
  BatchLog(std::string_view name, uint64_t run_id);

  // Blocks until no other run with this name holds its result.
  FileDescriptor acquire_lock() const;
  // Returns the batches that other runs have recorded since the last call, and may have stored.
  LoggedBatches read_new_batches();
  // Returns false if the directory cannot be written.
  bool append_batch(const LoggedBatch& batch) { return append_record(batch, /*is_refused=*/false); }
  // Cancels this run's record of `batch`, but not that of another run.
  void append_refusal(const LoggedBatch& batch) { append_record(batch, /*is_refused=*/true); }
  const std::filesystem::path& get_directory() const { return directory_; }

 private:
  bool append_record(const LoggedBatch& batch, bool is_refused);

  std::filesystem::path directory_;
  // Each hour has its own file, so that an endless pipe needs bounded space.
  std::string file_prefix_;
  uint64_t run_id_;
  std::map<std::filesystem::path, uint64_t> read_offsets_;
  int64_t last_hour_ = 0;
};

}  // namespace wintrail
