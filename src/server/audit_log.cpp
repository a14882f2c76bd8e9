#include "server/audit_log.h"

#include <spdlog/spdlog.h>

#include "common/json_text.h"
#include "common/utf8.h"

namespace wintrail {
namespace {

// A deletion's query holds the text that is to be erased. The others are long and opaque.
bool is_omitted_parameter(std::string_view name) {
  return name == "query" || name == "scope" || name == "precondition";
}

void append_member(std::string& members, std::string_view name, std::string_view value) {
  if (!members.empty()) members += ',';
  append_json_string(members, repair_utf8(name));
  members += ':';
  append_json_string(members, repair_utf8(value));
}

void write_record(std::string_view event, std::string_view members) {
  const std::shared_ptr<spdlog::logger> logger = spdlog::default_logger()->clone("audit");
  logger->set_level(spdlog::level::info);
  logger->info(R"(audit {{"event":"{}",{}}})", event, members);
}

}  // namespace

AuditRecord::AuditRecord(const HttpRequest& request, std::string_view token_name) {
  append_member(request_members_, "token", token_name);
  append_member(request_members_, "method", request.method);
  append_member(request_members_, "path", request.path);
  if (!request.tenant.empty()) append_member(request_members_, "tenant", request.tenant);
  std::string parameters;
  for (const auto& [name, value] : request.parameters) {
    if (!is_omitted_parameter(name)) append_member(parameters, name, value);
  }
  request_members_ += fmt::format(R"(,"parameters":{{{}}})", parameters);
  write_record("request", request_members_);
}

void AuditRecord::log_response(const HttpResponse& response) const {
  std::string members = fmt::format(R"({},"status":{})", request_members_, response.status);
  if (const auto deletion_id = response.find_header(kDeletionIdHeader))
    append_member(members, "deletion", *deletion_id);
  write_record("response", members);
}

}  // namespace wintrail
