// Predicts a request's CPU time from recent requests of the same shape. For the event loop thread.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "common/time.h"

namespace wintrail {

// Queries that differ only in their string literals and numbers have the same shape.
uint64_t hash_query_shape(std::string_view query);

class CostHistory {
 public:
  // `request_time` is the request's CPU time so far, which includes `slice_time`.
  void record_slice(uint64_t shape, TimePoint now, Duration slice_time, Duration request_time);
  void record_answer(uint64_t shape, TimePoint now) { ++get_record(shape, now).answer_count; }
  // The CPU time per answer. It includes that of unfinished and abandoned requests, so it reveals a flood of expensive
  // queries before any of them has run for long. After an answer it is at most what one request has used, or the work
  // wasted in a flood would make a cheap shape look expensive.
  Duration predict_cpu_time(uint64_t shape, TimePoint now);
  bool has_answers(uint64_t shape, TimePoint now) { return get_record(shape, now).answer_count > 0; }

 private:
  struct Record {
    uint64_t shape = 0;
    int64_t period_index = 0;
    Duration cpu_time{};
    Duration max_request_time{};
    int64_t answer_count = 0;
  };

  // Replaces the record of another shape in the same slot.
  Record& get_record(uint64_t shape, TimePoint now);

  std::array<Record, 1024> records_{};
};

}  // namespace wintrail
