#include "server/tail_records.h"

#include "common/checksum.h"
#include "common/encoding.h"
#include "common/record.h"

namespace wintrail {
namespace {

constexpr char kFormatVersion = 1;
constexpr size_t kMaxRecordCount = 4096;
constexpr Duration kMinWriteInterval = 250ms;
// logcli stops reconnecting within this time. Each message or ping renews the record.
constexpr Duration kRecordLifetime = 1min;
// A suspended logcli notices the end of its connection only when it continues.
constexpr Duration kTimedOutRecordLifetime = 1h;

TailRecord make_record(const ResultLine& line) {
  return {.timestamp_ns = line.key.timestamp_ns,
          .line_hash = compute_checksum(line.stream.get_view()) ^ compute_checksum(line.text.get_view())};
}

// For a result with lines. True if the snapshot may have another line with the first one's timestamp.
bool may_start_with_tie(const TailResult& result) {
  if (!result.cursor.backlogs.empty()) return true;  // A backlog is read in the order of its blocks.
  if (result.lines.size() == 1) return result.cursor.after.has_value();
  return result.lines[0].key.timestamp_ns == result.lines[1].key.timestamp_ns;
}

}  // namespace

TailRecords::TailRecords(Runtime& runtime, FileSystem& file_system, const std::string& data_directory)
    : runtime_(runtime), file_system_(file_system), path_(data_directory + "/tail_records"), changed_(runtime) {
  std::ignore = capture_failure([&] {
    const std::string contents = read_whole_file(file_system_, path_);
    std::string_view input = contents;
    const std::optional<std::string_view> payload = consume_record(input);
    if (payload && payload->starts_with(kFormatVersion))
      records_ = decode_value<decltype(records_)>(payload->substr(1));
  });
  tasks_.spawn_task(write_changes());
}

Task<> TailRecords::wait_until_written() {
  co_await changed_.wait_until(runtime_.get_time() + 1s, [this] { return written_change_count_ == change_count_; });
}

std::optional<TailRecord> TailRecords::take_record(uint64_t tail_hash) {
  const auto entry = records_.extract(tail_hash);
  if (!entry) return std::nullopt;
  schedule_write();
  if (entry.mapped().expiry_time_ns <= runtime_.get_unix_time_ns()) return std::nullopt;
  return entry.mapped();
}

void TailRecords::store_record(uint64_t tail_hash, TailRecord record, Duration lifetime) {
  if (open_tails_.at(tail_hash).is_ambiguous) return;
  record.expiry_time_ns = runtime_.get_unix_time_ns() + lifetime.count();
  if (records_.size() < kMaxRecordCount || records_.contains(tail_hash)) records_[tail_hash] = record;
  schedule_write();
}

void TailRecords::schedule_write() {
  ++change_count_;
  changed_.notify_all();
}

Task<> TailRecords::write_changes() {
  while (true) {
    co_await changed_.wait_until(kNoDeadline, [this] { return written_change_count_ != change_count_; });
    const uint64_t change_count = change_count_;
    const int64_t now_ns = runtime_.get_unix_time_ns();
    std::erase_if(records_, [now_ns](const auto& entry) { return entry.second.expiry_time_ns <= now_ns; });
    std::string contents;
    append_record(contents, kFormatVersion + encode_value(records_));
    // In place and without a sync: a failed or interrupted write leaves no valid file, which only repeats lines.
    const auto write_file = [&file_system = file_system_, path = path_, contents = std::move(contents)] {
      file_system.create_file(path, WriteMode::kCached)->append_bytes(contents);
    };
    std::ignore = co_await run_work(runtime_, WorkClass::kDisk, write_file);
    written_change_count_ = change_count;
    changed_.notify_all();
    co_await sleep_for(runtime_, kMinWriteInterval);
  }
}

TailRecorder::TailRecorder(TailRecords& records, const TailRequest& request, uint64_t client_host_hash)
    : records_(records),
      tail_hash_(compute_checksum(encode_value(std::pair(request.tenant, request.query))) ^ client_host_hash) {
  const std::optional<TailRecord> record = records_.take_record(tail_hash_);
  TailRecords::OpenTail& tail = records_.open_tails_[tail_hash_];
  if (++tail.connection_count > 1) tail.is_ambiguous = true;
  if (!tail.is_ambiguous && record && record->timestamp_ns == request.history_start_ns) resumed_line_ = record;
}

TailRecorder::~TailRecorder() {
  if (!has_timed_out_ && !records_.is_shutting_down_) records_.take_record(tail_hash_);
  if (--records_.open_tails_[tail_hash_].connection_count == 0) records_.open_tails_.erase(tail_hash_);
}

void TailRecorder::prepare_message(TailResult& result) {
  if (result.lines.empty()) return;
  prepared_line_ = make_record(result.lines.back());
  const std::optional<TailRecord> resumed_line = std::exchange(resumed_line_, std::nullopt);
  if (!resumed_line || may_start_with_tie(result)) return;
  const TailRecord first_line = make_record(result.lines.front());
  if (first_line.timestamp_ns != resumed_line->timestamp_ns || first_line.line_hash != resumed_line->line_hash) return;
  result.lines.erase(result.lines.begin());
  sent_line_ = first_line;
}

void TailRecorder::record_send_status(const Status& status) {
  if (status) sent_line_ = prepared_line_;
  has_timed_out_ = !status && status.get_error().code == ErrorCode::kTimeout;
  if (sent_line_ && (status || has_timed_out_))
    records_.store_record(tail_hash_, *sent_line_, has_timed_out_ ? kTimedOutRecordLifetime : kRecordLifetime);
}

}  // namespace wintrail
