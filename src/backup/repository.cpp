#include "backup/repository.h"

#include <fmt/ranges.h>
#include <re2/re2.h>

#include <algorithm>

#include "common/checksum.h"

namespace wintrail {

namespace {

// Replaces a pruned manifest, so that a paused run cannot commit its number again. No manifest is this short.
constexpr std::string_view kTombstone = "pruned\n";
constexpr const char* kProbeName = "probes/conditional-write";

// Earlier releases take the zeros for another cluster's backup, and so prune nothing here.
std::string format_manifest_name(uint32_t number, ClusterId cluster_id = {}, int64_t start_time_ns = 0) {
  return fmt::format("manifests/{:08}-{:016x}-{}", number, cluster_id, start_time_ns);
}

}  // namespace

std::string format_object_name(const StoredFile& stored) {
  const std::string name = fmt::format("parts/{}-{:016x}-{:016x}", stored.shard, stored.file.id, stored.file.checksum);
  return stored.backup_number == 0 ? name : fmt::format("{}-{}", name, stored.backup_number);
}

std::vector<BackupEntry> BackupRepository::list_backups() const { return list_entries(/*includes_tombstones=*/false); }

uint32_t BackupRepository::get_next_number() const {
  const std::vector<BackupEntry> entries = list_entries(/*includes_tombstones=*/true);
  return entries.empty() ? 1 : entries.back().number + 1;
}

std::vector<BackupEntry> BackupRepository::list_entries(bool includes_tombstones) const {
  static const RE2 pattern(R"(manifests/(\d{8})-[0-9a-f]{16}-\d+)");
  std::vector<BackupEntry> entries;
  for (const auto& [name, byte_count] : store_->list_objects("manifests", retry_timeout_)) {
    BackupEntry entry{.object_name = name};
    if (byte_count == kTombstone.size() && !includes_tombstones) continue;
    if (RE2::FullMatch(name, pattern, &entry.number)) entries.push_back(entry);
  }
  return entries;
}

BackupEntry BackupRepository::find_backup(std::optional<uint32_t> number) const {
  std::vector<BackupEntry> entries = list_backups();
  if (entries.empty()) throw_failure(ErrorCode::kNotFound, "{} holds no complete backup", get_location());
  std::erase_if(entries, [expected_number = number.value_or(entries.back().number)](const BackupEntry& entry) {
    return entry.number != expected_number;
  });
  // Before release 0.4.0, the loser of two concurrent runs could leave a manifest whose files were pruned.
  for (; entries.size() > 1; entries.pop_back()) {
    const std::optional<Manifest> manifest = find_manifest(entries.back());
    if (manifest && list_absent_files(*manifest).empty()) break;
  }
  if (!entries.empty()) return entries.back();
  throw_failure(ErrorCode::kNotFound, "{} holds no backup {}; `wintrail admin list-backups` shows those that it has",
                get_location(), number.value_or(0));
}

Manifest BackupRepository::read_manifest(const BackupEntry& entry) const {
  Result<Manifest> manifest = Manifest();
  run_with_retries(retry_timeout_, [&] {
    std::string contents;
    store_->read_object(entry.object_name, 0, [&](std::string_view chunk) { contents += chunk; });
    manifest = capture_failure([&] { return decode_manifest(contents); });
    if (!manifest) check_download_length(entry.object_name, contents.size(), 0s).throw_if_error();
  });
  if (manifest) return std::move(*manifest);
  const Error& error = manifest.get_error();
  throw_failure(error.code == ErrorCode::kCorrupt ? ErrorCode::kNotFound : error.code, "{}/{} is unusable: {}",
                get_location(), entry.object_name, error.message);
}

std::optional<Manifest> BackupRepository::find_manifest(const BackupEntry& entry) const {
  auto manifest = capture_failure([&] { return read_manifest(entry); });
  if (!manifest && manifest.get_error().code == ErrorCode::kNotFound &&
      std::ranges::count(list_backups(), entry) == 0) {
    return std::nullopt;
  }
  return std::move(*manifest);
}

bool BackupRepository::supports_exclusive_creation() const {
  const auto create_probe = [&] { return store_->create_object(kProbeName, "probe\n", retry_timeout_); };
  const auto is_refused = capture_failure([&] {
    if (!create_probe()) return true;
    return !create_probe();
  });
  return (is_refused || is_refused.get_error().code != ErrorCode::kUnsupported) && *is_refused;
}

std::optional<BackupEntry> BackupRepository::commit_manifest(uint32_t number, const Manifest& manifest,
                                                             bool is_exclusive) const {
  const std::string bytes = encode_manifest(manifest);
  if (!is_exclusive) {
    const std::string name = format_manifest_name(number, manifest.cluster_id, manifest.start_time_ns);
    store_->write_object(name, bytes.size(), [&] { return std::string(bytes); }, retry_timeout_);
    return BackupEntry{.number = number, .object_name = name};
  }
  BackupEntry entry{.number = number, .object_name = format_manifest_name(number)};
  if (store_->create_object(entry.object_name, bytes, retry_timeout_)) return entry;
  // The object may be from an attempt of this run whose response was lost.
  const std::optional<Manifest> stored_manifest = find_manifest(entry);
  return stored_manifest && encode_manifest(*stored_manifest) == bytes ? std::optional(entry) : std::nullopt;
}

void BackupRepository::prune_manifest(const BackupEntry& entry) const {
  const std::string name = format_manifest_name(entry.number);
  store_->write_object(name, kTombstone.size(), [] { return std::string(kTombstone); }, retry_timeout_);
  if (entry.object_name != name) remove_object(entry.object_name);
}

ObjectSizes BackupRepository::list_files(uint32_t max_backup_number) const {
  static const RE2 pattern(R"(parts/\d+-[0-9a-f]{16}-[0-9a-f]{16}(?:-(\d{1,8}))?(?:\.tmp\d+)?)");
  ObjectSizes objects = store_->list_objects("parts", retry_timeout_);
  std::erase_if(objects, [&](const auto& object) {
    std::string number;
    return !RE2::FullMatch(object.first, pattern, &number) || std::stoul("0" + number) > max_backup_number;
  });
  return objects;
}

ObjectSizes BackupRepository::list_reusable_files() const {
  return store_->list_unarchived_objects("parts", retry_timeout_);
}

void BackupRepository::read_file(const StoredFile& stored, Duration retry_timeout, const ChunkSink& sink) const {
  const ShardFile& file = stored.file;
  const std::string name = format_object_name(stored);
  StreamingChecksum checksum;
  uint64_t byte_count = 0;
  bool is_in_sink = false;
  Backoff backoff(retry_timeout);
  const auto read_remainder = [&] {
    store_->read_object(name, byte_count, [&](std::string_view bytes) {
      backoff.record_progress();
      checksum.append(bytes);
      byte_count += bytes.size();
      is_in_sink = true;
      sink(bytes);
      is_in_sink = false;
    });
  };
  const Status status = capture_failure([&] {
    do {
      Status attempt = capture_failure(read_remainder);
      if (attempt && byte_count < file.byte_count) attempt = check_download_length(name, byte_count, retry_timeout);
      if (attempt || is_in_sink) return attempt.throw_if_error();
      backoff.wait_after_failure(attempt.get_error());
    } while (byte_count < file.byte_count);
  });
  if (!status && !is_in_sink) {
    const Error& error = status.get_error();
    if (error.code == ErrorCode::kNotFound)
      throw_failure(ErrorCode::kNotFound, "{}/{} is missing", get_location(), name);
    const bool is_archived = error.message.find("InvalidObjectState") != std::string::npos;
    if (error.code == ErrorCode::kDiskFailure || error.code == ErrorCode::kCorrupt || is_archived) {
      throw_failure(ErrorCode::kNotFound, "{}/{} is unreadable: {}", get_location(), name, error.message);
    }
  }
  status.throw_if_error();
  if (byte_count != file.byte_count || checksum.get_value() != file.checksum) {
    throw_failure(ErrorCode::kNotFound,
                  "{}/{} is damaged: it has {} bytes with checksum {:016x}; expected {} with {:016x}", get_location(),
                  name, byte_count, checksum.get_value(), file.byte_count, file.checksum);
  }
}

void BackupRepository::verify_file(const StoredFile& stored, Duration retry_timeout, const ChunkSink& sink) const {
  const Status status = capture_failure([&] { read_file(stored, retry_timeout, sink); });
  if (status || status.get_error().code != ErrorCode::kUnreachable) return status.throw_if_error();
  // This throws if the whole store is down, which is no damage.
  store_->list_objects("manifests", 0s);
  throw_failure(ErrorCode::kNotFound, "{}/{} is unreadable: {}", get_location(), format_object_name(stored),
                status.get_error().message);
}

void BackupRepository::write_file(const StoredFile& stored, const ChunkSource& source) const {
  const ShardFile& file = stored.file;
  StreamingChecksum checksum;
  uint64_t byte_count = 0;
  store_->write_object(
      format_object_name(stored), file.byte_count,
      [&] {
        std::string chunk = source();
        checksum.append(chunk);
        byte_count += chunk.size();
        // The last chunk is withheld unless the whole file is right, so that the object is never completed.
        if (chunk.empty() || (byte_count >= file.byte_count && checksum.get_value() != file.checksum)) {
          throw_failure(ErrorCode::kCorrupt, "its copy of file {:016x} fails the checksum", file.id);
        }
        return chunk;
      },
      retry_timeout_);
}

void BackupRepository::remove_object(const std::string& name) const {
  run_with_retries(retry_timeout_, [&] { store_->remove_object(name); });
}

std::vector<std::string> BackupRepository::list_absent_files(const Manifest& manifest) const {
  const ObjectSizes objects = list_files();
  std::vector<std::string> problems;
  for (const StoredFile& stored : manifest.list_files()) {
    const std::string name = format_object_name(stored);
    if (const auto object = objects.find(name); object == objects.end()) {
      problems.push_back(fmt::format("{}/{} is missing", get_location(), name));
    } else if (object->second != stored.file.byte_count) {
      problems.push_back(fmt::format("{}/{} is damaged: it has {} bytes; expected {}", get_location(), name,
                                     object->second, stored.file.byte_count));
    }
  }
  return problems;
}

void BackupRepository::check_presence(const Manifest& manifest) const { report_damage(list_absent_files(manifest)); }

void BackupRepository::verify_contents(const Manifest& manifest, const TransferOptions& options) const {
  const auto files = manifest.list_files();
  std::vector<std::string> problems(files.size());
  TransferPool pool(options, manifest.count_bytes());
  pool.run_jobs(0, files.size(), [&](size_t index) {
    const Status status = capture_failure([&] {
      verify_file(files[index], options.retry_timeout,
                  [&](std::string_view bytes) { pool.record_copied_bytes(bytes.size()); });
    });
    if (status || status.get_error().code != ErrorCode::kNotFound) return status.throw_if_error();
    problems[index] = status.get_error().message;
  });
  std::erase(problems, "");
  report_damage(problems);
}

Status BackupRepository::check_download_length(const std::string& name, uint64_t byte_count,
                                               Duration retry_timeout) const {
  const uint64_t stored_byte_count = store_->get_object_size(name, retry_timeout);
  if (byte_count >= stored_byte_count) return Ok{};
  return make_error(ErrorCode::kUnreachable, "the download of {}/{} ended after {} of {} bytes", get_location(), name,
                    byte_count, stored_byte_count);
}

void BackupRepository::report_damage(const std::vector<std::string>& problems) {
  if (problems.empty()) return;
  throw_failure(ErrorCode::kNotFound, "the backup cannot be restored, because of {} of its objects:\n{}",
                problems.size(), fmt::join(problems, "\n"));
}

}  // namespace wintrail
