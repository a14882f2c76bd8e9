#include "runtime/poller.h"

#include <system_error>

#include "common/result.h"

namespace wintrail {

FileDescriptor check_descriptor(int descriptor, const char* call_name) {
  if (descriptor < 0) {
    throw_failure(ErrorCode::kInternal, "{} failed: {}", call_name, std::generic_category().message(errno));
  }
  return FileDescriptor(descriptor);
}

Poller::Poller() : epoll_(check_descriptor(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

void Poller::set_interest(int descriptor, uint32_t events, Watcher* watcher) {
  if (descriptor >= std::ssize(registrations_)) registrations_.resize(descriptor + 1);
  Registration& registration = registrations_[descriptor];
  if (events == registration.events) return;
  int operation = registration.events == 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
  if (events == 0) {
    operation = EPOLL_CTL_DEL;
    ++registration.removal_count;
  }
  epoll_event event{events, {.u64 = (uint64_t{registration.removal_count} << 32) | static_cast<uint32_t>(descriptor)}};
  // It fails only when the kernel is out of memory, like an allocation.
  WINTRAIL_CHECK(epoll_ctl(epoll_.get(), operation, descriptor, &event) == 0, "epoll_ctl failed for descriptor {}: {}",
                 descriptor, std::generic_category().message(errno));
  registration.watcher = watcher;
  registration.events = events;
}

std::span<epoll_event> Poller::collect_events(std::span<epoll_event> events, bool may_block) const {
  const int count = epoll_wait(epoll_.get(), events.data(), static_cast<int>(events.size()), may_block ? -1 : 0);
  return events.first(std::max(count, 0));
}

bool Poller::dispatch_event(const epoll_event& event) const {
  const Registration& registration = registrations_[static_cast<uint32_t>(event.data.u64)];
  return registration.removal_count == event.data.u64 >> 32 && registration.watcher->handle_events(event.events);
}

}  // namespace wintrail
