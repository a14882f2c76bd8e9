#include "replica/local_log.h"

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

bool contains_record(std::string_view bytes) {
  for (; !bytes.empty(); bytes.remove_prefix(1)) {
    std::string_view candidate = bytes.substr(0, kMaxEntryRecordBytes);
    if (consume_record(candidate)) return true;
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
  while (const auto entry = consume_record(bytes)) contents.entries.emplace_back(*entry);
  contents.is_damaged = contains_record(bytes);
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

bool LocalLog::prepare_missing_file() const {
  const Status opened = capture_failure([&] { file_system_.open_file(directory_ + "/" + kLogFileName); });
  if (opened || opened.get_error().code != ErrorCode::kNotFound) return false;
  file_system_.create_independent_directory(directory_);
  return true;
}

void LocalLog::rewrite_file(LogFileHeader header) {
  header.genesis = genesis_;
  std::string bytes;
  append_record(bytes, kLogFileFormatVersion + encode_value(header));
  file_.reset();
  file_ = replace_file(file_system_, directory_, kLogFileName, bytes);
}

void LocalLog::append_entries(const std::vector<std::string>& entries) {
  std::string bytes;
  for (const std::string& entry : entries) append_record(bytes, entry);
  file_->append_bytes(bytes);
  file_->sync_data();
}

}  // namespace wintrail
