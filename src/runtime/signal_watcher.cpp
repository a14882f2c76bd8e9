#include "runtime/signal_watcher.h"

#include <sys/eventfd.h>

#include <array>
#include <atomic>
#include <cerrno>

namespace wintrail {
namespace {

// By signal number.
std::array<std::atomic<int>, NSIG> counter_descriptors;

void count_signal(int signal_number) {
  const int error_number = errno;
  eventfd_write(counter_descriptors[signal_number], 1);
  errno = error_number;
}

}  // namespace

SignalWatcher::SignalWatcher(Poller& poller, int signal_number)
    : poller_(poller),
      signal_number_(signal_number),
      counter_(check_descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK | EFD_SEMAPHORE), "eventfd")),
      previous_descriptor_(counter_descriptors.at(signal_number).exchange(counter_.get())) {
  poller_.set_interest(counter_.get(), EPOLLIN, this);
  struct sigaction action{};
  action.sa_handler = count_signal;
  sigfillset(&action.sa_mask);
  sigaction(signal_number, &action, &previous_action_);
  // The process may have blocked the signal until it has this handler.
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, signal_number);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

SignalWatcher::~SignalWatcher() {
  sigaction(signal_number_, &previous_action_, nullptr);
  counter_descriptors[signal_number_] = previous_descriptor_;
  poller_.set_interest(counter_.get(), 0, nullptr);
}

bool SignalWatcher::handle_events(uint32_t /*events*/) {
  eventfd_t count = 0;
  const std::function<void()> function = function_;  // The call may replace function_.
  if (eventfd_read(counter_.get(), &count) == 0 && function) function();
  return true;
}

}  // namespace wintrail
