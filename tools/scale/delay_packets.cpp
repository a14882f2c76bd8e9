// Usage: delay_packets DEVICE DELAY_MICROSECONDS LOSS_PERCENT
// Returns each packet that is routed into the multi-queue TUN device DEVICE to the kernel after the delay, or drops it.
// It stands in for netem, which some kernels lack, at over a gigabyte a second. A flow's packets stay in order.
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <chrono>
#include <deque>
#include <random>
#include <thread>
#include <vector>

#include "common/file_descriptor.h"

namespace wintrail {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kQueueCount = 8;
constexpr size_t kMaxPacketBytes = 65536;

struct Packet {
  Clock::time_point due_time;
  std::string bytes;
};

FileDescriptor open_queue(std::string_view device) {
  FileDescriptor queue(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE;
  return queue && ioctl(queue.get(), TUNSETIFF, &request) == 0 ? std::move(queue) : FileDescriptor();
}

void forward_packets(const FileDescriptor& queue, std::chrono::microseconds delay, double loss_fraction) {
  std::minstd_rand generator(queue.get());
  std::bernoulli_distribution is_lost(loss_fraction);
  std::vector<char> buffer(kMaxPacketBytes);
  std::deque<Packet> packets;
  while (true) {
    // A packet that the kernel refuses counts as lost.
    for (; !packets.empty() && packets.front().due_time <= Clock::now(); packets.pop_front()) {
      std::ignore = write(queue.get(), packets.front().bytes.data(), packets.front().bytes.size());
    }
    if (const ssize_t size = read(queue.get(), buffer.data(), buffer.size()); size > 0) {
      if (!is_lost(generator)) packets.push_back({Clock::now() + delay, std::string(buffer.data(), size)});
    } else if (packets.empty()) {
      pollfd input{.fd = queue.get(), .events = POLLIN};
      poll(&input, 1, -1);
    } else {
      // Waking up for each packet would cost more than forwarding it.
      std::this_thread::sleep_for(delay / 4);
    }
  }
}

}  // namespace
}  // namespace wintrail

int main(int argument_count, char** arguments) {
  uint32_t delay_microseconds = 0;
  double loss_percent = 0;
  if (argument_count != 4 || !absl::SimpleAtoi(arguments[2], &delay_microseconds) ||
      !absl::SimpleAtod(arguments[3], &loss_percent) || loss_percent < 0 || loss_percent > 100) {
    fmt::print(stderr, "usage: delay_packets DEVICE DELAY_MICROSECONDS LOSS_PERCENT\n");
    return 2;
  }
  std::vector<wintrail::FileDescriptor> queues;
  while (queues.size() < wintrail::kQueueCount) {
    if (!queues.emplace_back(wintrail::open_queue(arguments[1]))) {
      std::perror(arguments[1]);
      return 1;
    }
  }
  std::vector<std::jthread> threads;
  threads.reserve(queues.size());
  for (const wintrail::FileDescriptor& queue : queues) {
    threads.emplace_back(wintrail::forward_packets, std::cref(queue), std::chrono::microseconds(delay_microseconds),
                         loss_percent / 100);
  }
}
