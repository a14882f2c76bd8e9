// A node's ruler, with its files, endpoints and metrics. For the event loop thread.
#pragma once

#include <map>
#include <memory>

#include "common/ids.h"
#include "rules/ruler_options.h"
#include "runtime/async.h"
#include "server/router.h"

namespace wintrail {

class ClusterDirectory;
class EventLoop;
class FileSystem;
class MetricSet;
class Network;
class QueryGateway;
class Ruler;
struct RuleSet;

class RuleService {
 public:
  // The referenced objects outlive this one. It reads the files in the background.
  RuleService(NodeId node, EventLoop& loop, Network& network, const ClusterDirectory& directory, QueryGateway& gateway,
              const RulerOptions& options, FileSystem& file_system, std::string data_directory);
  ~RuleService();

  void reload_files();
  void add_routes(Routes& routes);
  void collect_metrics(MetricSet& metrics) const;

 private:
  Task<> load_files();
  Task<> save_written_times();

  Runtime& runtime_;
  FileSystem& file_system_;
  std::string data_directory_;
  std::string directory_;
  // From before the start, until the rules are loaded.
  std::map<uint64_t, int64_t> written_times_;
  std::unique_ptr<HttpClient> http_client_;
  std::unique_ptr<Ruler> ruler_;
  std::shared_ptr<const RuleSet> rule_set_;
  bool needs_reload_ = false;
  TaskScope loading_;
  TaskScope saving_;
};

}  // namespace wintrail
