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
  // Of a request that is not authorized, only the first few parameters are logged.
  AuditRecord(const HttpRequest& request, std::string_view token_name, bool is_authorized);
  AuditRecord(const AuditRecord&) = delete;
  AuditRecord& operator=(const AuditRecord&) = delete;
  // Logs an unknown outcome if there was no response, as after a disconnection.
  ~AuditRecord();

  void log_response(const HttpResponse& response);

 private:
  std::string request_members_;  // Of a JSON object.
  bool has_response_ = false;
};

}  // namespace wintrail
