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

std::optional<BatchClaim> BatchClaims::claim_batch(size_t input_index, const LineBatch& batch, int64_t now_seconds) {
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

// By the age of each claim, because a refused run also changes its directory.
void BatchClaims::remove_expired_claims() {
  if (std::chrono::steady_clock::now() < next_expiry_time_) return;
  next_expiry_time_ = std::chrono::steady_clock::now() + kMaxClaimAge;
  const auto remove_if_expired = [](const fs::path& path) {
    std::error_code error;
    const fs::file_time_type write_time = fs::last_write_time(path, error);
    return !error && write_time < fs::file_time_type::clock::now() - kMaxClaimAge && fs::remove(path, error);
  };
  for (const fs::path& directory : list_paths(get_claim_directory())) {
    if (remove_if_expired(directory)) continue;  // It is empty, or a file of release 0.3.0.
    std::error_code ignored_error;
    if (std::ranges::count_if(list_paths(directory), remove_if_expired) > 0) fs::remove(directory, ignored_error);
  }
}

bool differs_from_previous_release(std::string_view log_name, const LineBatch& batch, int64_t now_seconds) {
  // By the checksum of the body and the run's id. A second line cancels a batch that was refused.
  std::map<std::pair<uint64_t, uint64_t>, bool> is_refused_by_attempt;
  const int64_t last_hour = std::chrono::seconds(now_seconds) / 1h;
  for (int64_t hour = last_hour - kMaxClaimAge.count(); hour <= last_hour; ++hour) {
    std::ifstream file(get_claim_directory() / fmt::format("{:016x}-{}", compute_checksum(log_name), hour));
    for (std::string line; std::getline(file, line);) {
      std::array<uint64_t, 6> fields{};
      std::istringstream stream(line);
      for (uint64_t& field : fields) stream >> field;
      const auto [start_offset, byte_count, first_line_checksum, checksum, run_id, is_refused] = fields;
      if (stream && start_offset == batch.start_offset) is_refused_by_attempt[{checksum, run_id}] |= is_refused != 0;
    }
  }
  return std::ranges::any_of(is_refused_by_attempt, [&](const auto& attempt) {
    return !attempt.second && attempt.first.first != compute_checksum(batch.body);
  });
}

}  // namespace wintrail
