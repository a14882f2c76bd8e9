#include "cli/batch_claims.h"

#include <algorithm>
#include <fstream>
#include <sstream>

#include "cli/state_files.h"
#include "common/encoding.h"

namespace wintrail {
namespace {

namespace fs = std::filesystem;

// Twice the time for which a retry is promised to be stored once.
constexpr auto kMaxClaimAge = 2h;
// Among all runs, because a shipper may start one each second, and the directory then has thousands of claims.
constexpr auto kExpiryInterval = 10min;

fs::path get_claim_directory() { return get_default_save_directory() / "batches"; }

std::vector<fs::path> list_paths(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator(); entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

// Fails for a file that another run has removed.
Result<BatchClaim> read_claim(const fs::path& path) {
  std::ostringstream bytes;
  bytes << std::ifstream(path).rdbuf();
  return capture_failure([&] { return decode_value<BatchClaim>(bytes.view()); });
}

// By the age of each claim, because a refused run also changes its directory.
void remove_expired_claims() {
  const fs::path marker_path = get_claim_directory() / "last-expiry";
  std::error_code marker_error;
  const fs::file_time_type last_expiry_time = fs::last_write_time(marker_path, marker_error);
  if (!marker_error && std::chrono::abs(fs::file_time_type::clock::now() - last_expiry_time) < kExpiryInterval) return;
  fs::create_directories(marker_path.parent_path(), marker_error);
  std::ofstream(marker_path) << '\n';
  const auto remove_if_expired = [](const fs::path& path) {
    std::error_code error;
    const fs::file_time_type write_time = fs::last_write_time(path, error);
    return !error && write_time < fs::file_time_type::clock::now() - kMaxClaimAge && fs::remove(path, error);
  };
  for (const fs::path& directory : list_paths(get_claim_directory())) {
    if (remove_if_expired(directory)) continue;  // It is empty.
    std::error_code ignored_error;
    if (std::ranges::count_if(list_paths(directory), remove_if_expired) > 0) fs::remove(directory, ignored_error);
  }
}

}  // namespace

BatchClaims::BatchClaims(std::string context, uint64_t run_id) : context_(std::move(context)), run_id_(run_id) {}

// The first line that is not blank tells another input under the same key, which is no conflict. Another run
// may have sent the blank lines before it as a batch of their own, so they do not count.
fs::path BatchClaims::get_claim_path(size_t input_index, const LineBatch& batch) const {
  const std::string_view body = batch.body;
  const std::string_view blank_prefix = body.substr(0, body.find_first_not_of(" \t\r\n"));
  const std::string_view text = body.substr(blank_prefix.size());
  const uint64_t line_number = batch.first_line_number + std::ranges::count(blank_prefix, '\n');
  const std::string name =
      fmt::format("{}/{}/{}/{}", context_, input_index, line_number, text.substr(0, text.find_first_of("\r\n")));
  return get_claim_directory() / fmt::format("{:016x}/{:016x}", compute_checksum(name), run_id_);
}

std::optional<BatchClaim> BatchClaims::claim_batch(size_t input_index, const LineBatch& batch,
                                                   int64_t now_seconds) const {
  remove_expired_claims();
  const fs::path path = get_claim_path(input_index, batch);
  const BatchClaim claim{compute_checksum(batch.body), now_seconds, batch.end_offset, batch.final_records,
                         batch.is_repeated};
  const Status status = capture_failure([&] { save_file(path, encode_value(claim)); });
  // The checksum of a short line would reveal it.
  std::error_code ignored_error;
  fs::permissions(get_claim_directory(), fs::perms::owner_all, ignored_error);
  std::optional<BatchClaim> conflict;
  for (const fs::path& other_path : list_paths(path.parent_path())) {
    if (other_path.has_extension()) continue;  // A temporary file of save_file.
    const Result<BatchClaim> other_claim = read_claim(other_path);
    if (!other_claim || other_claim->body_checksum == claim.body_checksum) continue;
    // Only the run that has cut the batch knows where its input ended.
    if (!conflict || conflict->is_repeated) conflict = *other_claim;
  }
  conflict ? release_batch(input_index, batch) : status.throw_if_error();
  return conflict;
}

void BatchClaims::release_batch(size_t input_index, const LineBatch& batch) const {
  std::error_code ignored_error;
  fs::remove(get_claim_path(input_index, batch), ignored_error);
}

}  // namespace wintrail
