// Writes administrative requests and their outcomes to the node's log, whatever its level.
#pragma once

#include <string>
#include <string_view>

#include "http/http.h"

namespace wintrail {

// The response header that ties an audit record to an entry of the list of deletions.
inline constexpr std::string_view kDeletionIdHeader = "X-Wintrail-Deletion-Id";

class AuditRecord {
 public:
  // Logs the start, so that a request that is cancelled, or whose node dies, leaves a record too.
  AuditRecord(const HttpRequest& request, std::string_view token_name);

  void log_response(const HttpResponse& response) const;

 private:
  std::string request_members_;  // Of a JSON object.
};

}  // namespace wintrail
