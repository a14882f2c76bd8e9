// A node's ruler, with its files, endpoints and metrics. For the event loop thread.
#pragma once

#include <memory>

#include "common/ids.h"
#include "rules/ruler_options.h"
#include "runtime/async.h"
#include "server/router.h"

namespace wintrail {

class ClusterDirectory;
class EventLoop;
class MetricSet;
class Network;
class QueryGateway;
class Ruler;
struct RuleSet;

class RuleService {
 public:
  // The referenced objects outlive this one. It reads the files in the background.
  RuleService(NodeId node, EventLoop& loop, Network& network, const ClusterDirectory& directory, QueryGateway& gateway,
              const RulerOptions& options);
  ~RuleService();

  void reload_files();
  void add_routes(Routes& routes);
  void collect_metrics(MetricSet& metrics) const;

 private:
  Task<> load_files();

  Runtime& runtime_;
  std::string directory_;
  std::unique_ptr<HttpClient> http_client_;
  std::unique_ptr<Ruler> ruler_;
  std::shared_ptr<const RuleSet> rule_set_;
  bool needs_reload_ = false;
  TaskScope loading_;
};

}  // namespace wintrail
