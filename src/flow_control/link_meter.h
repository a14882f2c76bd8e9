// Tells a full link from one that is only late, by the bytes that the machine moves. See journal/full-links.md.
#pragma once

#include <cstdint>
#include <functional>
#include <istream>
#include <optional>

#include "common/time.h"

namespace wintrail {

// Totals of the whole machine, because its link's queue also holds the traffic of other processes, and the bytes that
// the kernel accepts before a node reads them.
struct LinkByteCounts {
  uint64_t received_bytes = 0;
  uint64_t sent_bytes = 0;
};

using LinkByteSource = std::function<LinkByteCounts()>;

// Sums all interfaces but the loopback one. `table` has the format of /proc/net/dev.
LinkByteCounts parse_interface_counts(std::istream& table);
// For this process's network namespace. Returns zeros if the table cannot be read.
LinkByteCounts read_interface_counts();

// A link with a queue runs at its capacity, which no earlier rate can exceed. So late round trips are caused by a queue
// only while the byte rate stays at its peak.
class LinkMeter {
 public:
  enum class State : uint8_t {
    // The rate is below its peak, or has just exceeded it.
    kHasRoom,
    // The rate is at its peak, which it may also reach once on a link with room.
    kAtPeak,
    // The previous sample was at the peak too.
    kFull,
  };
  struct Sample {
    State state = State::kHasRoom;
    // Of the busier direction.
    double bytes_per_second = 0;
    double peak_bytes_per_second = 0;
  };

  // Without a `source`, the link is never full.
  explicit LinkMeter(LinkByteSource source) : source_(std::move(source)) {}

  void record_prompt_round_trip();
  // Returns a sample after each 100 ms in which every round trip was late. `has_waiters` means that the caller
  // answers kHasRoom with more traffic, so that a rate which stays low disproves the peak.
  std::optional<Sample> record_late_round_trip(TimePoint now, bool has_waiters);

 private:
  LinkByteSource source_;
  // Every round trip since then has been late.
  std::optional<TimePoint> late_start_time_;
  // Set once `start_counts_` belong to these late round trips.
  std::optional<TimePoint> sample_start_time_;
  LinkByteCounts start_counts_;
  double peak_bytes_per_second_ = 0;
  TimePoint peak_time_;
  bool was_at_peak_ = false;
};

}  // namespace wintrail
