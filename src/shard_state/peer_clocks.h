// The wall-clock time according to several machines, one of which may be far wrong.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "common/ids.h"
#include "common/time.h"

namespace wintrail {

// Clocks that differ by more than this disagree.
inline constexpr Duration kMaxClockDifference = 1s;

struct TimeBounds {
  // Two machines' clocks have passed it, so it is not in the future.
  int64_t min_time_ns = 0;
  // Two machines' clocks have not passed it, so it is not in the past.
  int64_t max_time_ns = 0;
};

class PeerClocks {
 public:
  // A message that was delayed, as all are by a pause of this process, shows an earlier time. So a peer's clock counts
  // as set back only once its readings have stayed earlier for kSetBackTime.
  void record_time(NodeId peer, int64_t unix_time_ns, TimePoint now) {
    Reading& reading = readings_.try_emplace(peer, Reading{unix_time_ns, now}).first->second;
    if (unix_time_ns < reading.unix_time_ns + (now - reading.time - kUsualDelay).count()) {
      reading.first_earlier_time = std::min(reading.first_earlier_time, now);
      if (now - reading.first_earlier_time < kSetBackTime) return;
    }
    reading = {unix_time_ns, now};
  }
  // A replaced node may share its machine, and so its clock, with its successor.
  void forget_node(NodeId peer) { readings_.erase(peer); }
  bool has_reading() const { return !readings_.empty(); }

  // With three clocks, both bounds are the median. Without a peer's, both are `own_time_ns`.
  TimeBounds get_bounds(int64_t own_time_ns, TimePoint now) const {
    std::vector<int64_t> times_ns{own_time_ns};
    for (const auto& [peer, reading] : readings_)
      times_ns.push_back(reading.unix_time_ns + (now - reading.time).count());
    if (times_ns.size() == 1) return {own_time_ns, own_time_ns};
    std::ranges::sort(times_ns);
    return {times_ns[times_ns.size() - 2], times_ns[1]};
  }

 private:
  static constexpr Duration kUsualDelay = 500ms;
  static constexpr Duration kSetBackTime = 5s;

  struct Reading {
    int64_t unix_time_ns = 0;
    TimePoint time;
    TimePoint first_earlier_time = TimePoint::max();
  };

  std::map<NodeId, Reading> readings_;
};

}  // namespace wintrail
