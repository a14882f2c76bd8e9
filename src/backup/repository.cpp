#include "backup/repository.h"

#include <fmt/ranges.h>
#include <re2/re2.h>

#include <algorithm>

#include "common/checksum.h"

namespace wintrail {

std::string format_object_name(ShardId shard, const ShardFile& file) {
  return fmt::format("parts/{}-{:016x}-{:016x}", shard, file.id, file.checksum);
}

std::vector<BackupEntry> BackupRepository::list_backups() const { return list_entries(""); }

std::vector<BackupEntry> BackupRepository::list_marked_backups() const { return list_entries(kMarkerSuffix); }

std::vector<BackupEntry> BackupRepository::list_entries(std::string_view suffix) const {
  static const RE2 pattern(R"(manifests/(\d{8})-([0-9a-f]{16})-\d+)");
  std::vector<BackupEntry> entries;
  for (const auto& object : store_->list_objects("manifests", retry_timeout_)) {
    if (!object.first.ends_with(suffix)) continue;
    BackupEntry entry{.object_name = object.first.substr(0, object.first.size() - suffix.size())};
    if (RE2::FullMatch(entry.object_name, pattern, &entry.number, RE2::Hex(&entry.cluster_id.value))) {
      entries.push_back(std::move(entry));
    }
  }
  return entries;
}

BackupEntry BackupRepository::find_backup(std::optional<uint32_t> number) const {
  std::vector<BackupEntry> entries = list_backups();
  if (entries.empty()) throw_failure(ErrorCode::kNotFound, "{} holds no complete backup", get_location());
  std::erase_if(entries, [expected_number = number.value_or(entries.back().number)](const BackupEntry& entry) {
    return entry.number != expected_number;
  });
  // The loser of two concurrent runs may have been killed before it withdrew a manifest whose files were pruned.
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

BackupEntry BackupRepository::write_manifest(uint32_t number, const Manifest& manifest) const {
  BackupEntry entry{number, manifest.cluster_id,
                    fmt::format("manifests/{:08}-{:016x}-{}", number, manifest.cluster_id, manifest.start_time_ns)};
  std::string bytes = encode_manifest(manifest);
  store_->write_object(entry.object_name, bytes.size(), [&] { return bytes; }, retry_timeout_);
  return entry;
}

void BackupRepository::write_marker(const BackupEntry& entry) const {
  store_->write_object(entry.get_marker_name(), 0, nullptr, retry_timeout_);
}

ObjectSizes BackupRepository::list_files() const {
  static const RE2 pattern(R"(parts/\d+-[0-9a-f]{16}-[0-9a-f]{16}(\.tmp\d+)?)");
  ObjectSizes objects = store_->list_objects("parts", retry_timeout_);
  std::erase_if(objects, [](const auto& object) { return !RE2::FullMatch(object.first, pattern); });
  return objects;
}

void BackupRepository::read_file(ShardId shard, const ShardFile& file, Duration retry_timeout,
                                 const ChunkSink& sink) const {
  const std::string name = format_object_name(shard, file);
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
    if (error.code == ErrorCode::kDiskFailure || error.code == ErrorCode::kCorrupt) {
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

void BackupRepository::verify_file(ShardId shard, const ShardFile& file, Duration retry_timeout,
                                   const ChunkSink& sink) const {
  const Status status = capture_failure([&] { read_file(shard, file, retry_timeout, sink); });
  if (status || status.get_error().code != ErrorCode::kUnreachable) return status.throw_if_error();
  // This throws if the whole store is down, which is no damage.
  store_->list_objects("manifests", 0s);
  throw_failure(ErrorCode::kNotFound, "{}/{} is unreadable: {}", get_location(), format_object_name(shard, file),
                status.get_error().message);
}

void BackupRepository::write_file(ShardId shard, const ShardFile& file, const ChunkSource& source) const {
  StreamingChecksum checksum;
  uint64_t byte_count = 0;
  store_->write_object(
      format_object_name(shard, file), file.byte_count,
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
  for (const auto& [shard, file] : manifest.list_files()) {
    const std::string name = format_object_name(shard, file);
    if (const auto object = objects.find(name); object == objects.end()) {
      problems.push_back(fmt::format("{}/{} is missing", get_location(), name));
    } else if (object->second != file.byte_count) {
      problems.push_back(fmt::format("{}/{} is damaged: it has {} bytes; expected {}", get_location(), name,
                                     object->second, file.byte_count));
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
      verify_file(files[index].first, files[index].second, options.retry_timeout,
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
