#include "cli/quarantine_recovery.h"

#include <absl/container/flat_hash_map.h>
#include <re2/re2.h>

#include "cli/terminal.h"
#include "common/timestamp.h"
#include "disk/posix_file_system.h"
#include "part/row_batch.h"
#include "part/service_alias.h"
#include "recovery/block_quarantine.h"
#include "recovery/quarantine_run.h"
#include "recovery/row_search.h"
#include "server/access_control.h"

namespace wintrail {
namespace {

constexpr size_t kRowsPerSearch = 100'000;
// Batch keys depend on it.
constexpr uint64_t kChunkBytes = uint64_t{4} << 20;
constexpr RetryPolicy kSearchPolicy{.attempt_timeout = 1h, .retry_timeout = 1min};
constexpr RetryPolicy kInsertPolicy{.retry_timeout = 2min};

enum class LineState : uint8_t { kStored, kAbsent, kPossiblyDeleted };

struct Line {
  uint64_t checksum = 0;
  int64_t timestamp_ns = 0;
  // An element of QuarantinedFile::services_.
  const std::string* service = nullptr;
  LineState state = LineState::kAbsent;
};

// What shows whether two files hold copies of the same lines. Either member may be empty.
struct FileIdentity {
  std::set<BatchKey> keys;
  // SHARD-BLOCK of the name TIME-SHARD-BLOCK-PART. The rest differs between holders that have merged the block or not.
  std::string block;

  bool is_comparable(const FileIdentity& other) const {
    return (!keys.empty() && !other.keys.empty()) || (!block.empty() && !other.block.empty());
  }
};

FileIdentity read_file_identity(const std::string& path) {
  FileIdentity identity;
  (void)capture_failure([&] {
    const std::unique_ptr<FileSystem> file_system = make_posix_file_system();
    const PartInput input(read_part_salt(*file_system->open_file(path)), *file_system, path);
    for (const BlockKeys& block : read_batch_keys(input, 0, INT64_MAX))
      identity.keys.insert(block.keys.begin(), block.keys.end());
  });
  identity.keys.erase(BatchKey{});
  RE2::PartialMatch(path, R"(\d-(\d+-\d+)-[0-9a-f]{16}\.part$)", &identity.block);
  return identity;
}

// The lines of the earlier files of a run. Equal lines of different batches are separate events, so each needs a stored
// line of its own.
class EarlierLines {
 public:
  // Returns the number of lines of each checksum of `lines` in the files that are known to hold other batches, and adds
  // the file.
  absl::flat_hash_map<uint64_t, uint64_t> add_file(const FileIdentity& identity, std::span<const Line> lines) {
    std::set<size_t> related_files;
    for (const BatchKey& key : identity.keys) {
      if (key_files_.contains(key)) related_files.insert(key_files_.at(key));
    }
    if (block_files_.contains(identity.block)) related_files.insert(block_files_.at(identity.block));
    const auto has_other_batches = [&](size_t file) {
      return !related_files.contains(file) && identity.is_comparable(identities_[file]);
    };
    absl::flat_hash_map<uint64_t, uint64_t> counts;
    for (const Line& line : lines) {
      const auto files = line_files_.find(line.checksum);
      if (files == line_files_.end() || counts.contains(line.checksum)) continue;
      counts[line.checksum] = std::ranges::count_if(files->second, has_other_batches);
    }
    if (!related_files.empty()) return counts;
    for (const BatchKey& key : identity.keys) key_files_[key] = identities_.size();
    if (!identity.block.empty()) block_files_[identity.block] = identities_.size();
    for (const Line& line : lines) line_files_[line.checksum].push_back(identities_.size());
    identities_.push_back(identity);
    return counts;
  }

 private:
  std::vector<FileIdentity> identities_;
  std::map<BatchKey, size_t> key_files_;
  std::map<std::string, size_t> block_files_;
  // A file index for each line, by checksum.
  absl::flat_hash_map<uint64_t, std::vector<size_t>> line_files_;
};

class QuarantinedFile {
 public:
  // Reads the lines up to any damage.
  QuarantinedFile(EventLoop& loop, ApiClient& client, std::string path, EarlierLines& earlier_lines)
      : loop_(loop), client_(client), path_(std::move(path)) {
    const FileIdentity identity = read_file_identity(path_);
    digest_ = compute_checksum(identity.keys.empty() ? identity.block : encode_value(identity.keys));
    std::string buffer;
    read_status_ = visit_lines([&](const Row& row) {
      const Line& line = lines_.emplace_back(compute_row_checksum(row, buffer), row.timestamp_ns,
                                             &*services_.emplace(row.service).first);
      digest_ = compute_checksum(encode_value(std::pair(digest_, line.checksum)));
    });
    earlier_counts_ = earlier_lines.add_file(identity, lines_);
  }

  const Status& get_read_status() const { return read_status_; }
  uint64_t count_lines(LineState state) const { return std::ranges::count(lines_, state, &Line::state); }

  // Sets the state of each line. Of several equal lines, the first ones count as the stored ones.
  void compare_with_cluster() {
    absl::flat_hash_map<uint64_t, uint64_t> stored_counts;
    RowSearchResult result;
    for (size_t start = 0; start < lines_.size(); start += kRowsPerSearch) {
      const SearchRowsRequest search =
          make_search(std::span(lines_).subspan(start, std::min(kRowsPerSearch, lines_.size() - start)));
      loop_.run_task(client_.send_request(
          {.method = "POST", .path = "/api/v1/admin/quarantine/search", .body = encode_value(search)}, kSearchPolicy,
          [&](const std::string& body) { result = decode_value<RowSearchResult>(body); }));
      for (size_t index = 0; index < search.checksums.size(); ++index)
        stored_counts[search.checksums[index]] = result.row_counts.at(index);
    }
    for (const auto& [checksum, count] : earlier_counts_)
      stored_counts[checksum] -= std::min(stored_counts[checksum], count);
    may_lack_deletions_ = result.may_lack_deletions;
    covered_counts_.clear();
    for (Line& line : lines_) {
      if (uint64_t& stored_count = stored_counts[line.checksum]; stored_count > 0) {
        --stored_count;
        line.state = LineState::kStored;
        continue;
      }
      line.state = may_lack_deletions_ ? LineState::kPossiblyDeleted : LineState::kAbsent;
      for (const DeletionRequest& deletion : result.deletions) {
        if (!deletion.may_cover(get_key_tenant(*line.service), line.timestamp_ns)) continue;
        line.state = LineState::kPossiblyDeleted;
        ++covered_counts_.try_emplace(deletion.id, deletion, 0).first->second.second;
      }
    }
  }

  std::string describe_lines() const {
    std::string text =
        fmt::format("{}: {} stored, {} absent, {} absent and possibly deleted\n", escape_control_characters(path_),
                    format_count(count_lines(LineState::kStored)), format_count(count_lines(LineState::kAbsent)),
                    format_count(count_lines(LineState::kPossiblyDeleted)));
    std::map<std::string_view, std::vector<int64_t>> absent_times;
    for (const Line& line : lines_) {
      if (line.state != LineState::kStored) absent_times[*line.service].push_back(line.timestamp_ns);
    }
    for (const auto& [service, times] : absent_times) {
      const std::string_view tenant = get_key_tenant(service);
      text += escape_control_characters(fmt::format(
                  "  tenant {}, service {}: {} absent, from {} to {}", tenant.empty() ? kDefaultTenantName : tenant,
                  get_key_service(service), format_count(times.size()), format_rfc3339(std::ranges::min(times)),
                  format_rfc3339(std::ranges::max(times)))) +
              '\n';
    }
    for (const auto& [id, covered] : covered_counts_)
      text += fmt::format("  {} may cover {}\n", escape_control_characters(describe_deletion(covered.first)),
                          format_count(covered.second));
    if (may_lack_deletions_ && !absent_times.empty())
      text += "  the cluster may have forgotten deletions, which may cover any line\n";
    return text;
  }

  // A chunk's key depends only on the file's lines and identity, so it also covers an insert of an earlier run that
  // arrives late.
  void insert_lines(LineState state, uint64_t run_id) {
    if (count_lines(state) == 0) return;
    RowBatchBuilder builder;
    std::string tenant;
    std::string buffer;
    size_t index = 0;
    size_t chunk_start = 0;
    uint64_t chunk_bytes = 0;
    const auto end_chunk = [&] {
      const std::string key =
          fmt::format("{:016x}-{}-{}", digest_, std::exchange(chunk_start, index), fmt::underlying(state));
      chunk_bytes = 0;
      if (builder.get_row_count() > 0) send_rows(tenant, key, run_id, builder.finish());
    };
    const Status status = visit_lines([&](Row row) {
      if (index == lines_.size() || compute_row_checksum(row, buffer) != lines_[index].checksum)
        throw_failure(ErrorCode::kConflict, "{} has changed", path_);
      if (chunk_bytes >= kChunkBytes || get_key_tenant(row.service) != tenant) end_chunk();
      tenant = get_key_tenant(row.service);
      chunk_bytes += buffer.size();
      row.service = get_key_service(row.service);
      if (lines_[index++].state == state) builder.add_row(row);
    });
    // A damaged file fails after its last line again.
    if (index < lines_.size()) status.throw_if_error();
    end_chunk();
  }

 private:
  static SearchRowsRequest make_search(std::span<const Line> lines) {
    RowSearchBuilder builder;
    for (const Line& line : lines) builder.add_row(*line.service, line.timestamp_ns, line.checksum);
    return builder.finish();
  }

  Status visit_lines(const std::function<void(const Row&)>& visit) const {
    return capture_failure([&] { visit_file_lines(*make_posix_file_system(), path_, visit); });
  }

  void send_rows(const std::string& tenant, const std::string& key, uint64_t run_id, const SharedBytes& rows) {
    loop_.run_task(
        client_.send_request({.method = "POST",
                              .path = "/api/v1/admin/quarantine/insert",
                              .parameters = {{"tenant", tenant}, {"key", key}, {"run", std::to_string(run_id)}},
                              .body = std::string(rows.get_view())},
                             kInsertPolicy));
  }

  EventLoop& loop_;
  ApiClient& client_;
  std::string path_;
  Status read_status_ = Ok{};
  std::set<std::string> services_;
  // In file order.
  std::vector<Line> lines_;
  absl::flat_hash_map<uint64_t, uint64_t> earlier_counts_;
  uint64_t digest_ = 0;
  // The number of absent lines in the range of each deletion, by its id.
  std::map<uint64_t, std::pair<DeletionRequest, uint64_t>> covered_counts_;
  bool may_lack_deletions_ = false;
};

bool has_unfinished_run(EventLoop& loop, ApiClient& client) {
  ClusterMap map;
  loop.run_task(client.send_request({.method = "GET", .path = "/api/v1/admin/backup/map"}, kInsertPolicy,
                                    [&](const std::string& body) { map = decode_value<ClusterMap>(body); }));
  return is_run_in_progress(map.quarantine_run_count);
}

uint64_t begin_run(EventLoop& loop, ApiClient& client) {
  QuarantineRun run;
  loop.run_task(client.send_request({.method = "POST", .path = "/api/v1/admin/quarantine/begin"}, kInsertPolicy,
                                    [&](const std::string& body) { run = decode_value<QuarantineRun>(body); }));
  return run.id;
}

void end_run(EventLoop& loop, ApiClient& client, uint64_t run_id) {
  loop.run_task(client.send_request(
      {.method = "POST", .path = "/api/v1/admin/quarantine/end", .parameters = {{"run", std::to_string(run_id)}}},
      kInsertPolicy));
}

}  // namespace

ExitCode run_recover_quarantine(const ConnectionOptions& connection, const RecoverQuarantineOptions& options) {
  EventLoop loop;
  ApiClient client(loop, connection);
  std::vector<LineState> inserted_states{LineState::kAbsent};
  if (options.includes_possibly_deleted) inserted_states.push_back(LineState::kPossiblyDeleted);
  const auto count_due_lines = [&](const QuarantinedFile& file) {
    uint64_t line_count = 0;
    for (const LineState state : inserted_states) line_count += file.count_lines(state);
    return line_count;
  };

  ExitCode exit_code = ExitCode::kSuccess;
  uint64_t due_line_count = 0;
  EarlierLines earlier_lines;
  for (const std::string& path : options.paths) {
    QuarantinedFile file(loop, client, path, earlier_lines);
    file.compare_with_cluster();
    write_output(file.describe_lines());
    due_line_count += count_due_lines(file);
    if (file.get_read_status()) continue;
    print_diagnostic(fmt::format("{} was not read completely: {}", path, file.get_read_status().get_error().message));
    exit_code = ExitCode::kUsage;
  }
  if (options.is_dry_run) return exit_code;
  if (due_line_count > 0 && !options.is_confirmed)
    require_confirmation(fmt::format("Insert {} lines?", format_count(due_line_count)));

  // Every returning block is quarantined until a run ends. An interrupted one may still have inserts in flight, so only
  // a run that has fenced those can end it.
  std::optional<uint64_t> run_id;
  if (due_line_count > 0 || has_unfinished_run(loop, client)) run_id = begin_run(loop, client);
  // The preview may be old by now, and an earlier file may hold the same lines.
  earlier_lines = {};
  for (const std::string& path : options.paths) {
    QuarantinedFile file(loop, client, path, earlier_lines);
    file.compare_with_cluster();
    if (run_id && due_line_count > 0 && count_due_lines(file) > 0) {
      for (const LineState state : inserted_states) file.insert_lines(state, *run_id);
      file.compare_with_cluster();
    }
    const std::string name = escape_control_characters(path);
    if (const uint64_t line_count = count_due_lines(file); line_count > 0) {
      print_diagnostic(fmt::format(
          "{}: {} lines are still absent; they may have expired or been deleted since a run within the last hour", path,
          format_count(line_count)));
      exit_code = ExitCode::kFailure;
    } else if (const uint64_t omitted_count = file.count_lines(LineState::kPossiblyDeleted); omitted_count > 0) {
      write_output(fmt::format("{}: {} lines were left out; --include-possibly-deleted inserts them.\n", name,
                               format_count(omitted_count)));
    } else if (file.get_read_status()) {
      write_output(fmt::format("{}: the cluster has every line, so the file can be deleted.\n", name));
    }
  }
  if (run_id) end_run(loop, client, *run_id);
  return exit_code;
}

}  // namespace wintrail
