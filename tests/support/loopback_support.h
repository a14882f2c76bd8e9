// Helpers for the tests that use real sockets and files.
#pragma once

#include <gtest/gtest.h>

#include <filesystem>

#include "net/stream.h"
#include "runtime/async.h"

namespace wintrail {

// Generous, so that only a hang reaches it.
inline constexpr Duration kTestTimeout = 20s;

class TemporaryDirectory {
 public:
  TemporaryDirectory();
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }
  const std::string& get_path() const { return path_; }

 private:
  std::string path_;
};

// Writes a self-signed certificate that is its own CA. `alternative_name` is, for example, "IP:127.0.0.1".
// If it is empty, `name` becomes the common name.
TlsOptions create_certificate(const TemporaryDirectory& directory, const std::string& name,
                              const std::string& alternative_name = "IP:127.0.0.1", long start_offset_seconds = -3600);

std::string make_random_bytes(size_t byte_count, uint64_t seed = 1);

// Runs `loop` until `is_satisfied`. Returns false after kTestTimeout.
[[nodiscard]] bool run_until(EventLoop& loop, const std::function<bool()>& is_satisfied);

// A TCP client that sends exact bytes. Each method runs the loop until it is done.
class RawClient {
 public:
  RawClient(EventLoop& loop, uint16_t port);
  void send_bytes(std::string_view bytes);
  // Does not run the event loop. Returns false unless the socket takes all of `bytes`.
  bool write_bytes(std::string_view bytes) { return stream_->write_available({&bytes, 1}) == bytes.size(); }
  void shut_down_output() { stream_->shut_down_output(); }
  // Returns everything received so far, once that contains `text` or the connection has closed.
  std::string read_until(std::string_view text);
  std::string read_until_closed();

 private:
  void read_input();

  EventLoop& loop_;
  std::unique_ptr<Stream> stream_;
  std::string input_;
  bool is_closed_ = false;
};

// Starts a task at once, and keeps its value. Destruction cancels the task.
template <class T>
class RunningTask {
 public:
  RunningTask(EventLoop& loop, Task<T> task) : loop_(loop) { scope_.spawn_task(store_value(std::move(task))); }
  bool is_done() const { return value_.has_value(); }
  T wait_for_value() {
    EXPECT_TRUE(run_until(loop_, [this] { return is_done(); }));
    return std::move(value_).value();
  }

 private:
  Task<> store_value(Task<T> task) { value_.emplace(co_await task); }

  EventLoop& loop_;
  std::optional<T> value_;
  TaskScope scope_;
};

}  // namespace wintrail
