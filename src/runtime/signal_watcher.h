// Runs a function on the event loop for each delivery of a signal. Destruction restores the signal's previous action.
#pragma once

#include <csignal>
#include <functional>

#include "runtime/poller.h"

namespace wintrail {

class SignalWatcher final : public Poller::Watcher {
 public:
  // Throws Failure.
  SignalWatcher(Poller& poller, int signal_number);
  SignalWatcher(const SignalWatcher&) = delete;
  SignalWatcher& operator=(const SignalWatcher&) = delete;
  ~SignalWatcher();

  void set_function(std::function<void()> function) { function_ = std::move(function); }

 private:
  bool handle_events(uint32_t events) override;

  Poller& poller_;
  const int signal_number_;
  const FileDescriptor counter_;
  const int previous_descriptor_;
  struct sigaction previous_action_{};
  std::function<void()> function_;
};

}  // namespace wintrail
