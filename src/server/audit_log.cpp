#include "server/audit_log.h"

#include <spdlog/spdlog.h>

#include "common/json_text.h"
#include "common/utf8.h"
#include "http/url.h"

namespace wintrail {
namespace {

// Any token can cause the record of a refusal, so its length is bounded.
constexpr size_t kMaxTextBytes = 512;
constexpr size_t kMaxParameterCount = 16;
constexpr size_t kMaxFormBytes = size_t{1} << 20;

bool is_deletion(const HttpRequest& request) { return request.path.find("/delete") != std::string::npos; }

bool is_logged_parameter(const HttpRequest& request, std::string_view name) {
  // Any other parameter of a deletion, even a misspelled one, may hold the text that is to be erased.
  if (is_deletion(request)) return name == "start" || name == "end" || name == "dry_run";
  return name != "precondition";
}

void append_member(std::string& members, std::string_view name, std::string_view value) {
  if (!members.empty()) members += ',';
  append_json_string(members, repair_utf8(name.substr(0, kMaxTextBytes)));
  members += ':';
  append_json_string(members, repair_utf8(value.substr(0, kMaxTextBytes)));
}

void write_record(std::string_view event, std::string_view members) {
  const std::shared_ptr<spdlog::logger> logger = spdlog::default_logger()->clone("audit");
  logger->set_level(spdlog::level::info);
  logger->info(R"(audit {{"event":"{}",{}}})", event, members);
}

}  // namespace

AuditRecord::AuditRecord(const HttpRequest& request, std::string_view token_name, bool is_authorized) {
  append_member(request_members_, "token", token_name);
  append_member(request_members_, "method", request.method);
  append_member(request_members_, "path", request.path);
  // A refused request has no resolved tenant.
  const std::string_view tenant = request.find_header("x-scope-orgid").value_or(request.tenant);
  if (!tenant.empty()) append_member(request_members_, "tenant", tenant);
  NameValuePairs pairs = request.parameters;
  if (is_deletion(request) && request.body.size() <= kMaxFormBytes) {
    // The handler refuses an invalid form.
    std::ignore = capture_failure([&] { std::ranges::move(parse_query_string(request.body), back_inserter(pairs)); });
  }
  std::erase_if(pairs, [&](const auto& pair) { return !is_logged_parameter(request, pair.first); });
  if (!is_authorized) pairs.resize(std::min(pairs.size(), kMaxParameterCount));
  std::string parameters;
  for (const auto& [name, value] : pairs) append_member(parameters, name, value);
  request_members_ += fmt::format(R"(,"parameters":{{{}}})", parameters);
  write_record("request", request_members_);
}

AuditRecord::~AuditRecord() {
  if (!has_response_) write_record("response", request_members_ + R"(,"status":null,"outcome":"unknown")");
}

void AuditRecord::log_response(const HttpResponse& response) {
  has_response_ = true;
  std::string members = fmt::format(R"({},"status":{})", request_members_, response.status);
  if (const auto deletion_id = response.find_header(kDeletionIdHeader))
    append_member(members, "deletion", *deletion_id);
  write_record("response", members);
}

}  // namespace wintrail
