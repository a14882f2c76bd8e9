// Batches from NDJSON files or pipes. Each input has its own thread, which reads and parses ahead in bounded memory.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "bench/ledger.h"
#include "common/result.h"

namespace wintrail::bench {

// Reads the facts that the checker needs from lines that use the canonical field names. For one thread.
class LineParser {
 public:
  explicit LineParser(Ledger& ledger);
  ~LineParser();

  // Fills in the records and the unchecked line count of `batch` from its body.
  void describe_batch(Batch& batch);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

struct ReplayOptions {
  // "-" is standard input.
  std::vector<std::string> paths;
  // A batch ends with the line that reaches either limit.
  size_t max_line_count = SIZE_MAX;
  size_t max_byte_count = SIZE_MAX;
};

// Thread-safe. It ignores the BatchRequest: a batch is consecutive lines of one input, with their own timestamps.
// Inputs take strict turns, so that the timestamps of a fast one cannot run ahead of the others.
class ReplaySource final : public BatchSource {
 public:
  // Throws Failure(kBadRequest) if an input cannot be opened.
  ReplaySource(Ledger& ledger, ReplayOptions options);
  ~ReplaySource() override;

  std::optional<Batch> take_batch(const BatchRequest& request) override;
  bool is_exhausted() const override;
  // Throws the first error that ended an input early.
  void throw_if_failed() const;

 private:
  struct Input {
    std::string path;
    std::deque<Batch> batches;
    size_t queued_byte_count = 0;
    bool has_ended = false;
    std::condition_variable has_space;

    bool is_exhausted() const { return has_ended && batches.empty(); }
  };

  void read_input(Input& input);
  // Returns false once the source is being destroyed.
  bool push_batch(Input& input, Batch batch);

  Ledger& ledger_;
  const ReplayOptions options_;
  mutable std::mutex mutex_;
  std::vector<Input> inputs_;
  size_t next_input_ = 0;
  Status status_ = Ok{};
  std::atomic<bool> is_stopping_ = false;
  std::vector<std::jthread> readers_;
};

}  // namespace wintrail::bench
