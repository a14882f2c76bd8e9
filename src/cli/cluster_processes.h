// The processes of a local cluster, and DIR/cluster.json, which lists them. Every method throws Failure.
//
//   DIR/config/          see cluster_configuration.h
//   DIR/logs/<name>.log
//   DIR/<name>/          the process's data directory
#pragma once

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

#include "cli/cluster_configuration.h"
#include "common/file_descriptor.h"
#include "runtime/event_loop.h"

namespace wintrail {

// Serialises the commands that rewrite files in `directory`, which must exist.
FileDescriptor wait_for_lock(const std::string& directory);
// Creates the file if needed.
FileDescriptor wait_for_file_lock(const std::string& path, Duration timeout);

class LocalProcesses {
 public:
  // `directory` is canonical. The references must outlive this object.
  LocalProcesses(EventLoop& loop, std::string directory, const ClusterConfiguration& configuration);

  bool is_running(const std::string& name) const;
  size_t count_running(const std::vector<std::string>& names) const;
  // Throws kConflict if another program uses a port of `name`.
  void wait_for_free_addresses(const std::string& name);
  // Starts those of `names` that are not running, and returns their names.
  std::vector<std::string> start_processes(const std::vector<std::string>& names);
  // Sends SIGTERM, then SIGKILL if need be, and returns when the process groups have ended.
  void stop_processes(const std::vector<std::string>& names);
  // Throws, with the end of its log, if one of `names` has ended, unless it is a node that `admin remove-node` removed.
  void check_running(const std::vector<std::string>& names) const;

 private:
  std::string get_log_file(const std::string& name) const;
  void load_process_ids();
  void save_process_list() const;
  void start_process(const std::string& name);
  void wait_for_free_address(const std::string& name, const std::string& address);

  EventLoop& loop_;
  std::string directory_;
  const ClusterConfiguration& configuration_;
  // The latest of each process that has ever run. It may have ended, and its id may have been reused.
  std::map<std::string, pid_t> process_ids_;
};

}  // namespace wintrail
