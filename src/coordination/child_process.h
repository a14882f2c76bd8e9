// Starting and stopping other programs, on Linux.
#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "common/time.h"

namespace wintrail {

struct ProcessOptions {
  std::vector<std::string> arguments;    // The first is the program, which is searched in PATH.
  std::vector<std::string> environment;  // NAME=value
  // Standard output and error are appended to this file. If it is empty they are inherited.
  std::string log_file;
  // A detached process leads its own session. Any other is killed when the calling thread ends.
  bool is_detached = false;
  // How much longer than requested the kernel may let the process sleep; zero for the default.
  Duration timer_slack = 0s;
  // The nice value, if it is not zero and this process may set it.
  int nice_value = 0;
};

// This process's environment, as NAME=value.
std::vector<std::string> list_environment();
// Returns once the program is executing. Throws Failure(kBadRequest) if it cannot be executed.
pid_t spawn_process(const ProcessOptions& options);

// A child that is killed and reaped on destruction.
class ChildProcess {
 public:
  explicit ChildProcess(const ProcessOptions& options) : pid_(spawn_process(options)) {}
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  // The status of waitpid, or std::nullopt while the child runs.
  std::optional<int> poll_exit_status();
  void send_signal(int signal_number);

 private:
  pid_t pid_;
  std::optional<int> exit_status_;
};

}  // namespace wintrail
