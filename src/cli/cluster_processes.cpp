#include "cli/cluster_processes.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/wait.h>

#include <algorithm>
#include <boost/json.hpp>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>
#include <thread>

#include "coordination/child_process.h"
#include "disk/posix_file_system.h"
#include "net/socket.h"
#include "server/membership.h"

namespace wintrail {
namespace {

constexpr Duration kPollInterval = 10ms;
// A process that was killed a moment ago holds its ports until the kernel has freed its memory.
constexpr Duration kExitTimeout = 5s;
constexpr Duration kStopTimeout = 20s;
constexpr Duration kLockTimeout = 2min;
constexpr size_t kQuotedLogLineCount = 10;

template <class Predicate>
bool poll_until(Duration timeout, Predicate is_satisfied) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!is_satisfied()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

// Empty if the file is missing. Unlike read_whole_file, it does not trust the file's size, which is 0 in /proc.
std::string read_stream(const std::string& path) {
  std::ostringstream contents;
  contents << std::ifstream(path).rdbuf();
  return contents.str();
}

// The process groups that have a thread other than a zombie.
std::set<pid_t> list_live_groups() {
  std::set<pid_t> groups;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    // pid (name) state parent group, 14 other fields, thread count
    const std::string status = read_stream(entry.path() / "stat");
    const std::vector<std::string> fields =
        absl::StrSplit(status.substr(status.rfind(')') + 1), ' ', absl::SkipEmpty());
    pid_t group = 0;
    if (fields.size() <= 17 || !absl::SimpleAtoi(fields[2], &group)) continue;
    if (fields[0] != "Z" || fields[17] != "1") groups.insert(group);
  }
  return groups;
}

// Removes from `groups` those that end. Returns false if any is left at the timeout.
bool wait_for_groups(std::set<pid_t>& groups, Duration timeout) {
  return groups.empty() || poll_until(timeout, [&] {
           const std::set<pid_t> live_groups = list_live_groups();
           std::erase_if(groups, [&](pid_t group) { return !live_groups.contains(group); });
           return groups.empty();
         });
}

std::string read_command_line(pid_t pid) { return read_stream(fmt::format("/proc/{}/cmdline", pid)); }

bool is_being_killed(pid_t pid) {
  const std::string status = read_stream(fmt::format("/proc/{}/status", pid));
  constexpr std::string_view kField = "ShdPnd:\t";
  const size_t offset = status.find(kField);
  uint64_t pending_signals = 0;
  return offset != std::string::npos &&
         absl::SimpleHexAtoi(status.substr(offset + kField.size(), 16), &pending_signals) &&
         (pending_signals >> (SIGKILL - 1) & 1) != 0;
}

FileDescriptor retry_lock(FileDescriptor (&lock_path)(const std::string&), const std::string& path, Duration timeout) {
  FileDescriptor lock;
  Status status = Ok{};
  poll_until(timeout, [&] {
    status = capture_failure([&] { lock = lock_path(path); });
    return status || status.get_error().code != ErrorCode::kConflict;
  });
  status.throw_if_error();
  return lock;
}

}  // namespace

FileDescriptor wait_for_lock(const std::string& directory) {
  return retry_lock(lock_directory, directory, kLockTimeout);
}

FileDescriptor wait_for_file_lock(const std::string& path, Duration timeout) {
  return retry_lock(lock_file, path, timeout);
}

LocalProcesses::LocalProcesses(EventLoop& loop, std::string directory, const ClusterConfiguration& configuration)
    : loop_(loop), directory_(std::move(directory)), configuration_(configuration) {
  load_process_ids();
}

std::string LocalProcesses::get_log_file(const std::string& name) const {
  return fmt::format("{}/logs/{}.log", directory_, name);
}

void LocalProcesses::load_process_ids() {
  const std::string text = read_stream(directory_ + "/cluster.json");
  if (text.empty()) return;
  try {
    const boost::json::value list = boost::json::parse(text);
    for (const boost::json::value& process : list.at("processes").as_array()) {
      process_ids_[process.at("name").as_string().c_str()] = process.at("pid").to_number<pid_t>();
    }
  } catch (const std::exception& error) {
    throw_failure(ErrorCode::kBadRequest, "{}/cluster.json is invalid: {}", directory_, error.what());
  }
}

void LocalProcesses::save_process_list() const {
  std::vector<std::string> names = configuration_.list_process_names();
  const std::vector<std::string>& coordinator_names = configuration_.get_settings().coordinator_names;
  std::ranges::rotate(names, names.begin() + std::ssize(coordinator_names));
  std::vector<std::string> lines;
  for (const std::string& name : names) {
    if (!process_ids_.contains(name)) continue;
    const ProcessConfiguration process = configuration_.read_process(name);
    const auto coordinator_index = std::ranges::find(coordinator_names, name) - coordinator_names.begin();
    lines.push_back(boost::json::serialize(boost::json::object{
        {"name", name},
        {"role", process.is_coordinator ? "coordinator" : "node"},
        {"machine", process.is_coordinator ? fmt::format("machine-{}", coordinator_index) : process.record.machine},
        {"pid", process_ids_.at(name)},
        {"url", process.direct_url},
        {"data_dir", directory_ + "/" + name},
        {"peer_address", process.peer_listen_address},
        {"config_file", process.config_file},
        {"log_file", get_log_file(name)}}));
  }
  replace_file(*make_posix_file_system(), directory_, "cluster.json",
               fmt::format("{{\"processes\": [\n  {}\n]}}\n", fmt::join(lines, ",\n  ")));
}

bool LocalProcesses::is_running(const std::string& name) const {
  const auto entry = process_ids_.find(name);
  if (entry == process_ids_.end()) return false;
  // The command line tells this process from a later one with its id. A zombie has none.
  const std::string argument = fmt::format("{}/{}/config.toml", configuration_.get_directory(), name);
  return read_command_line(entry->second).find(argument) != std::string::npos && !is_being_killed(entry->second);
}

size_t LocalProcesses::count_running(const std::vector<std::string>& names) const {
  return std::ranges::count_if(names, [this](const std::string& name) { return is_running(name); });
}

void LocalProcesses::check_running(const std::vector<std::string>& names) const {
  for (const std::string& name : names) {
    if (is_running(name)) continue;
    const std::string log = read_stream(get_log_file(name));
    const std::vector<std::string> lines = absl::StrSplit(log, '\n', absl::SkipEmpty());
    const auto first_line = lines.end() - static_cast<ptrdiff_t>(std::min(lines.size(), kQuotedLogLineCount));
    const size_t notice_offset = log.rfind(kRemovalNotice);
    if (notice_offset != std::string::npos && log.find(kStartNotice, notice_offset) == std::string::npos) continue;
    throw_failure(ErrorCode::kInternal, "{} has exited. The end of {}:\n{}", name, get_log_file(name),
                  fmt::join(first_line, lines.end(), "\n"));
  }
}

void LocalProcesses::wait_for_free_address(const std::string& name, const std::string& address) {
  Status status = Ok{};
  const auto try_listening = [&] {
    status = capture_failure([&] { const Listener listener(loop_, address); });
    return static_cast<bool>(status);
  };
  if (!poll_until(process_ids_.contains(name) ? kExitTimeout : 0s, try_listening)) {
    throw_failure(ErrorCode::kConflict, "cannot start {}: {}; a new cluster can use another --base-port", name,
                  status.get_error().message);
  }
}

void LocalProcesses::wait_for_free_addresses(const std::string& name) {
  const ProcessConfiguration process = configuration_.read_process(name);
  wait_for_free_address(name, process.listen_address);
  wait_for_free_address(name, process.peer_listen_address);
}

void LocalProcesses::start_process(const std::string& name) {
  const ProcessConfiguration process = configuration_.read_process(name);
  wait_for_free_addresses(name);
  const std::string data_directory = directory_ + "/" + name;
  if (std::filesystem::exists(data_directory)) wait_for_lock(data_directory);
  std::vector<std::string> arguments{std::filesystem::read_symlink("/proc/self/exe"),
                                     process.is_coordinator ? "coordinator" : "node",
                                     "--config",
                                     process.config_file,
                                     "--data-dir",
                                     data_directory};
  if (!process.is_coordinator)
    std::ranges::copy(configuration_.get_settings().node_flags, std::back_inserter(arguments));
  const pid_t pid = spawn_process({std::move(arguments), list_environment(), get_log_file(name), /*is_detached=*/true});
  process_ids_[name] = pid;
  // The kernel publishes the new command line a moment after exec can no longer fail.
  poll_until(kExitTimeout, [&] { return is_running(name) || waitpid(pid, nullptr, WNOHANG) != 0; });
}

std::vector<std::string> LocalProcesses::start_processes(const std::vector<std::string>& names) {
  const FileDescriptor lock = wait_for_lock(directory_);
  load_process_ids();
  make_posix_file_system()->create_directories(directory_ + "/logs");
  std::vector<std::string> started_names;
  const Status status = capture_failure([&] {
    for (const std::string& name : names) {
      if (is_running(name)) continue;
      start_process(name);
      started_names.push_back(name);
    }
  });
  save_process_list();
  status.throw_if_error();
  return started_names;
}

void LocalProcesses::stop_processes(const std::vector<std::string>& names) {
  const FileDescriptor lock = wait_for_lock(directory_);
  load_process_ids();
  std::set<pid_t> signalled_groups;
  // Something else has killed these. They are awaited but never signalled, because their ids may have been reused.
  std::set<pid_t> ending_groups;
  for (const std::string& name : names) {
    if (!process_ids_.contains(name)) continue;
    const pid_t pid = process_ids_.at(name);
    if (is_running(name)) {
      signalled_groups.insert(pid);
      kill(pid, SIGTERM);
      kill(-pid, SIGCONT);
    } else if (is_being_killed(pid) || read_command_line(pid).empty()) {
      ending_groups.insert(pid);
    }
  }
  wait_for_groups(ending_groups, kExitTimeout);
  if (wait_for_groups(signalled_groups, kStopTimeout)) return;
  for (const pid_t group : signalled_groups) kill(-group, SIGKILL);
  if (!wait_for_groups(signalled_groups, kStopTimeout)) {
    throw_failure(ErrorCode::kInternal, "process groups {} did not end after SIGKILL",
                  fmt::join(signalled_groups, ", "));
  }
}

}  // namespace wintrail
