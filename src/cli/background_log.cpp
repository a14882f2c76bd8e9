#include "cli/background_log.h"

#include <spdlog/async.h>
#include <spdlog/spdlog.h>

#include <chrono>
#include <thread>

namespace wintrail {
namespace {

using namespace std::chrono_literals;
using spdlog::details::thread_pool;

constexpr size_t kMaxQueuedMessages = 2048;
constexpr auto kFlushTimeout = 5s;

const std::shared_ptr<thread_pool>& get_writer() {
  // Never destroyed, because that would join a thread that may be blocked.
  static const auto* writer = new std::shared_ptr(std::make_shared<thread_pool>(kMaxQueuedMessages, 1));
  return *writer;
}

}  // namespace

void start_background_log() {
  const auto& sinks = spdlog::default_logger()->sinks();
  auto logger = std::make_shared<spdlog::async_logger>("node", sinks.begin(), sinks.end(), get_writer(),
                                                       spdlog::async_overflow_policy::overrun_oldest);
  logger->set_level(spdlog::get_level());
  spdlog::set_default_logger(std::move(logger));
}

void flush_background_log() {
  // The writer takes this request from the queue only after it has written the last message.
  spdlog::default_logger()->flush();
  const auto deadline = std::chrono::steady_clock::now() + kFlushTimeout;
  while (get_writer()->queue_size() > 0 && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
}

}  // namespace wintrail
