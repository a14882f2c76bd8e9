// Slows the reading of huge request bodies while the server is congested. For the event loop thread.
//
// Admission comes too late for a body that takes seconds to arrive: a few of them keep the link's queue full. So bodies
// above the congestion limit are read one at a time, at half that limit a second, and TCP holds back their senders. See
// journal/transfer-grants.md.
#pragma once

#include <functional>
#include <list>
#include <optional>

#include "io/async.h"

namespace wintrail {

class UploadPacer {
 public:
  // Returns the bytes that the server can take in about a second, or std::nullopt while it is not congested.
  using LimitSource = std::function<std::optional<uint64_t>()>;

  // One body that is being read. Must not outlive the pacer.
  class Upload {
   public:
    explicit Upload(UploadPacer& pacer) : pacer_(pacer) {}
    Upload(const Upload&) = delete;
    Upload& operator=(const Upload&) = delete;
    ~Upload();

    // Call this after each read. Yields how long it waited. `body_bytes` is the declared size, or the size so far.
    Task<Duration> wait_for_turn(uint64_t body_bytes, uint64_t read_bytes);

   private:
    UploadPacer& pacer_;
    std::optional<std::list<Upload*>::iterator> entry_;
    Duration total_delay_{};
  };

  // An upload is no longer paced after this much delay.
  static constexpr Duration kMaxDelay = 60s;

  // How long the lowest limit applies after the source has raised or lifted it. It then doubles, until no upload
  // is paced.
  static constexpr Duration kLimitHoldTime = 10s;

  UploadPacer(Runtime& runtime, LimitSource get_limit) : runtime_(runtime), get_limit_(std::move(get_limit)) {}

 private:
  std::optional<uint64_t> update_limit();

  Runtime& runtime_;
  LimitSource get_limit_;
  std::optional<uint64_t> held_limit_;
  TimePoint held_limit_end_;
  // The uploads that have been paced, oldest first.
  std::list<Upload*> uploads_;
};

}  // namespace wintrail
