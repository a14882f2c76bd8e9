#include "replica/log/local_log.h"

#include <spdlog/spdlog.h>

#include "common/encoding.h"
#include "common/record.h"

namespace wintrail {
namespace {

// The first byte of the header record. The checksum covers it, so damage cannot pass for a newer version.
constexpr char kLogFileFormatVersion = 1;
constexpr const char* kLogFileName = "log";
constexpr const char* kForeignLogFileName = "log.foreign";
// Far above the size of an entry's record. It bounds the bytes that are hashed at each offset.
constexpr size_t kMaxEntryRecordBytes = 1024;

// A power cut can keep any pages of the last append, so only a marker proves that the bytes before it were fsynced.
bool contains_later_append(std::string_view bytes, bool has_append_markers) {
  for (; !bytes.empty(); bytes.remove_prefix(1)) {
    std::string_view candidate = bytes.substr(0, kMaxEntryRecordBytes);
    const auto record = consume_record(candidate);
    if (record && (!has_append_markers || *record == kAppendMarker)) return true;
  }
  return false;
}

}  // namespace

LogFileContents parse_log_file(std::string_view bytes) {
  LogFileContents contents;
  const auto header = consume_record(bytes);
  if (!header) return contents;
  if (!header->starts_with(kLogFileFormatVersion)) {
    throw_failure(ErrorCode::kUnsupported, "the local log's format version is not {}", int{kLogFileFormatVersion});
  }
  contents.header = decode_value<LogFileHeader>(header->substr(1));
  while (const auto entry = consume_record(bytes)) {
    if (*entry != kAppendMarker) contents.entries.emplace_back(*entry);
  }
  contents.is_damaged = contains_later_append(bytes, contents.header.has_append_markers);
  return contents;
}

LogFileContents LocalLog::read_file() const {
  const auto bytes = capture_failure([&] { return read_whole_file(file_system_, directory_ + "/" + kLogFileName); });
  if (!bytes && bytes.get_error().code == ErrorCode::kNotFound) return {};
  LogFileContents contents = parse_log_file(*bytes);
  if (contents.is_damaged) {
    spdlog::error("{}/{} is damaged after {} entries; the later ones must come from the other replicas or the store",
                  directory_, kLogFileName, contents.entries.size());
  }
  if (contents.header.checkpoint.epoch == Epoch(0) || contents.header.genesis == genesis_) return contents;
  spdlog::error("{}/{} belongs to another shard or cluster; keeping it as {}", directory_, kLogFileName,
                kForeignLogFileName);
  replace_file(file_system_, directory_, kForeignLogFileName, *bytes);
  return {};
}

// Appends to a file that was moved away or replaced go on succeeding.
bool LocalLog::detect_displacement() {
  const auto size =
      capture_failure([&] { return file_system_.open_file(directory_ + "/" + kLogFileName)->get_size(); });
  const bool is_displaced = size ? byte_count_ && *size != *byte_count_ : size.get_error().code == ErrorCode::kNotFound;
  was_displaced_ |= is_displaced;
  return is_displaced;
}

bool LocalLog::prepare_missing_file() {
  // A write that hangs must not hold a second thread.
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return false;
  if (detect_displacement()) file_system_.create_independent_directory(directory_);
  return std::exchange(was_displaced_, false);
}

void LocalLog::rewrite_file(LogFileHeader header) {
  header.genesis = genesis_;
  header.has_append_markers = true;
  std::string bytes;
  append_record(bytes, kLogFileFormatVersion + encode_value(header));
  const std::scoped_lock lock(mutex_);
  byte_count_.reset();
  file_.reset();
  file_ = replace_file(file_system_, directory_, kLogFileName, bytes);
  byte_count_ = bytes.size();
}

void LocalLog::append_entries(const std::vector<std::string>& entries) {
  std::string bytes;
  append_record(bytes, kAppendMarker);
  for (const std::string& entry : entries) append_record(bytes, entry);
  const std::scoped_lock lock(mutex_);
  const uint64_t byte_count = std::exchange(byte_count_, std::nullopt).value_or(0) + bytes.size();
  file_->append_bytes(bytes);
  file_->sync_data();
  byte_count_ = byte_count;
  if (detect_displacement())
    throw_failure(ErrorCode::kDiskFailure, "{}/{} was moved or replaced", directory_, kLogFileName);
}

}  // namespace wintrail
