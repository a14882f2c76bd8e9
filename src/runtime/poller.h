// A level-triggered epoll set, for one thread. See journal/event-loop.md.
#pragma once

#include <sys/epoll.h>

#include <span>
#include <vector>

#include "common/file_descriptor.h"

namespace wintrail {

class Poller {
 public:
  class Watcher {
   public:
    // May change the interest in any descriptor, and destroy any watcher. Returns false if nobody was waiting.
    virtual bool handle_events(uint32_t events) = 0;

   protected:
    ~Watcher() = default;
  };

  // Throws Failure.
  Poller();

  // `events` are those of epoll_ctl(2). 0 removes the descriptor, which must precede closing it.
  void set_interest(int descriptor, uint32_t events, Watcher* watcher);
  // Returns the filled prefix of `events`.
  std::span<epoll_event> collect_events(std::span<epoll_event> events, bool may_block) const;
  // Returns the watcher's result, or false if the descriptor has been removed since the event was collected.
  bool dispatch_event(const epoll_event& event) const;
  // Readable while the set has events.
  int get_descriptor() const { return epoll_.get(); }

 private:
  struct Registration {
    Watcher* watcher = nullptr;
    uint32_t events = 0;
    uint32_t removal_count = 0;
  };

  FileDescriptor epoll_;
  std::vector<Registration> registrations_;  // By descriptor.
};

// Throws Failure if the system call that returned `descriptor` has failed.
FileDescriptor check_descriptor(int descriptor, const char* call_name);

}  // namespace wintrail
