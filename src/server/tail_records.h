// logcli reconnects with its last line's timestamp as `start`, in a request that equals a first one, whose `start` is
// inclusive. So a node records the last line of each logcli tail, and keeps the record if the node itself ends the
// connection. Without a record, that line is repeated. For the event loop thread.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "disk/file_system.h"
#include "query/requests.h"
#include "runtime/async.h"

namespace wintrail {

struct TailRecord {
  int64_t timestamp_ns = 0;
  uint64_t line_hash = 0;
  int64_t expiry_time_ns = 0;  // Unix time.
};

class TailRecords {
 public:
  // Ignores a missing or damaged file. `file_system` must outlive the runtime's work.
  TailRecords(Runtime& runtime, FileSystem& file_system, const std::string& data_directory);

  // Connections that end from now on keep their records.
  void begin_shutdown() { is_shutting_down_ = true; }
  // Waits for at most a second.
  Task<> wait_until_written();

 private:
  friend class TailRecorder;

  struct OpenTail {
    size_t connection_count = 0;
    bool is_ambiguous = false;  // Several connections have overlapped, so none of them has a record.
  };

  // Removes and returns the unexpired record.
  std::optional<TailRecord> take_record(uint64_t tail_hash);
  void store_record(uint64_t tail_hash, TailRecord record, Duration lifetime);
  void schedule_write();
  Task<> write_changes();

  Runtime& runtime_;
  FileSystem& file_system_;
  std::string path_;
  std::map<uint64_t, TailRecord> records_;
  std::map<uint64_t, OpenTail> open_tails_;
  uint64_t change_count_ = 0;
  uint64_t written_change_count_ = 0;
  bool is_shutting_down_ = false;
  Signal changed_;
  TaskScope tasks_;
};

// Maintains the record of one connection, during whose lifetime it exists. `records` must outlive it.
class TailRecorder {
 public:
  TailRecorder(TailRecords& records, const TailRequest& request, uint64_t client_host_hash);
  TailRecorder(const TailRecorder&) = delete;
  TailRecorder& operator=(const TailRecorder&) = delete;
  ~TailRecorder();

  // Before each message: removes the connection's first line if the previous connection has delivered it.
  void prepare_message(TailResult& result);
  // After each message or ping. kTimeout means that the node ends the connection.
  void record_send_status(const Status& status);

 private:
  TailRecords& records_;
  uint64_t tail_hash_;
  std::optional<TailRecord> resumed_line_;
  std::optional<TailRecord> prepared_line_;
  std::optional<TailRecord> sent_line_;
  bool has_timed_out_ = false;
};

}  // namespace wintrail
