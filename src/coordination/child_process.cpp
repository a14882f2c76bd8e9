#include "coordination/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "common/file_descriptor.h"
#include "common/result.h"

namespace wintrail {
namespace {

std::vector<char*> make_pointer_array(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

// Runs between fork and exec, so it makes only async-signal-safe calls. Returns false with errno set.
bool prepare_child(const ProcessOptions& options, pid_t parent) {
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  if (options.is_detached ? setsid() < 0 : (prctl(PR_SET_PDEATHSIG, SIGKILL) < 0 || getppid() != parent)) return false;
  if (dup2(open("/dev/null", O_RDONLY), STDIN_FILENO) < 0) return false;
  if (!options.log_file.empty()) {
    const int log = open(options.log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
    if (log < 0 || dup2(log, STDOUT_FILENO) < 0 || dup2(log, STDERR_FILENO) < 0) return false;
  }
  prctl(PR_SET_TIMERSLACK, options.timer_slack.count());
  if (options.nice_value != 0) setpriority(PRIO_PROCESS, 0, options.nice_value);
  // Best effort: this process opens its own files with O_CLOEXEC, but may have inherited others.
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  return true;
}

}  // namespace

std::vector<std::string> list_environment() {
  std::vector<std::string> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) variables.emplace_back(*variable);
  return variables;
}

pid_t spawn_process(const ProcessOptions& options) {
  const auto throw_spawn_error = [&](int error_number) {
    throw_failure(ErrorCode::kBadRequest, "cannot run {}: {}", options.arguments.front(), std::strerror(error_number));
  };
  const std::vector<char*> arguments = make_pointer_array(options.arguments);
  const std::vector<char*> environment = make_pointer_array(options.environment);
  int error_pipe[2];
  if (pipe2(error_pipe, O_CLOEXEC) < 0) throw_spawn_error(errno);
  const FileDescriptor error_reader(error_pipe[0]);
  FileDescriptor error_writer(error_pipe[1]);

  const pid_t parent = getpid();
  const pid_t pid = fork();
  if (pid < 0) throw_spawn_error(errno);
  if (pid == 0) {
    if (prepare_child(options, parent)) execvpe(arguments[0], arguments.data(), environment.data());
    const int error_number = errno;
    _exit(write(error_writer.get(), &error_number, sizeof error_number) < 0 ? 126 : 127);
  }
  close(error_writer.release());
  int error_number = 0;
  if (TEMP_FAILURE_RETRY(read(error_reader.get(), &error_number, sizeof error_number)) > 0) {
    waitpid(pid, nullptr, 0);
    throw_spawn_error(error_number);
  }
  return pid;
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  if (!exit_status_) TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

std::optional<int> ChildProcess::poll_exit_status() {
  int status = 0;
  if (!exit_status_ && waitpid(pid_, &status, WNOHANG) == pid_) exit_status_ = status;
  return exit_status_;
}

void ChildProcess::send_signal(int signal_number) {
  if (!poll_exit_status()) kill(pid_, signal_number);
}

}  // namespace wintrail
