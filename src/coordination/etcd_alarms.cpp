#include "coordination/etcd_alarms.h"

#include <spdlog/spdlog.h>

#include <boost/json/value.hpp>

namespace wintrail::etcd {
namespace {

constexpr std::string_view kAlarmPath = "/v3/maintenance/alarm";
constexpr Duration kCallTimeout = 5s;
constexpr Duration kReclaimTimeout = 5min;

// These coroutines throw Failure.

Task<> reclaim_space(HttpClient& http_client, std::string endpoint, uint64_t revision) {
  // This fails if another supervisor was first.
  (void)co_await call_member(http_client, endpoint,
                             {"/v3/kv/compaction", fmt::format(R"({{"revision":"{}","physical":true}})", revision)},
                             kReclaimTimeout);
  (co_await call_member(http_client, endpoint, {"/v3/maintenance/defragment"}, kReclaimTimeout)).throw_if_error();
}

Task<> deactivate_alarms(HttpClient& http_client, std::string endpoint, std::optional<uint64_t> only_member_id) {
  const auto response = *co_await call_member(http_client, endpoint, {kAlarmPath, R"({"action":"GET"})"}, kCallTimeout);
  for (const boost::json::value& value : get_array(response, "alarms")) {
    const boost::json::object& alarm = require_object(value);
    const uint64_t member_id = get_integer(alarm, "memberID");
    if (get_text(alarm, "alarm") != kSpaceAlarm || only_member_id.value_or(member_id) != member_id) continue;
    const Call call{kAlarmPath,
                    fmt::format(R"({{"action":"DEACTIVATE","memberID":"{}","alarm":"{}"}})", member_id, kSpaceAlarm)};
    (co_await call_member(http_client, endpoint, call, kCallTimeout)).throw_if_error();
    spdlog::warn("compacted the store, and cleared the {} alarm of member {:x}", kSpaceAlarm, member_id);
  }
}

}  // namespace

// An alarm is listed as "memberID:123 alarm:NOSPACE", among other errors.
std::set<std::string> list_alarm_names(const boost::json::object& status) {
  constexpr std::string_view kLabel = "alarm:";
  std::set<std::string> names;
  for (const boost::json::value& error : get_array(status, "errors")) {
    std::string_view text = error.is_string() ? std::string_view(error.get_string()) : std::string_view();
    const size_t offset = text.find(kLabel);
    if (offset == std::string_view::npos) continue;
    text.remove_prefix(offset + kLabel.size());
    names.emplace(text.substr(0, text.find(' ')));
  }
  return names;
}

Task<> clear_space_alarm(HttpClient& http_client, std::string local_endpoint, boost::json::object status,
                         bool clears_all_members) {
  const boost::json::object& header = get_object(status, "header");
  co_await reclaim_space(http_client, local_endpoint, get_integer(header, "revision"));
  co_await deactivate_alarms(http_client, local_endpoint,
                             clears_all_members ? std::nullopt : std::optional(get_integer(header, "member_id")));
}

}  // namespace wintrail::etcd
