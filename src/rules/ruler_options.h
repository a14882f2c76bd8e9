// The settings of rule evaluation, as docs/alerts.md describes them.
#pragma once

#include <string>
#include <vector>

namespace wintrail {

struct RulerOptions {
  std::string directory;  // Empty for no rules.
  std::vector<std::string> alertmanager_urls;
  std::string remote_write_url;
  std::vector<std::string> external_labels;  // NAME=VALUE
  std::string external_url;
  std::string node_url;  // Its default.
};

// Throws Failure(kBadRequest).
void check_ruler_options(const RulerOptions& options);

}  // namespace wintrail
