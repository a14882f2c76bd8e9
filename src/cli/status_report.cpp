#include "cli/status_report.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "common/units.h"
#include "server/status_fields.h"
#include "server/status_problems.h"

namespace wintrail {
namespace {

namespace json = boost::json;
using namespace status_fields;

constexpr size_t kMaxTableRows = 16;

Style get_health_style(std::string_view health) {
  if (health == "healthy") return Style::kGreen;
  return health == "degraded" ? Style::kYellow : Style::kRed;
}

std::string format_retention(const json::value& status) {
  const json::value* seconds = status.as_object().if_contains("retention_seconds");
  if (seconds == nullptr || seconds->is_null()) return "";
  return ", retention " + format_duration(std::chrono::seconds(seconds->to_number<int64_t>()));
}

std::string format_tiering(const json::value& status) {
  const json::value& tiering = get_field(status, "tiering");
  uint64_t remote_bytes = 0;
  uint64_t backlog_bytes = 0;
  for (const json::value& shard : status.at("shards").as_array()) {
    remote_bytes += get_count(shard, "remote_bytes");
    backlog_bytes += get_count(shard, "upload_backlog_bytes");
  }
  if (tiering.is_null())
    return remote_bytes == 0 ? ""
                             : fmt::format("{} in object storage; uploads are off\n", format_byte_count(remote_bytes));
  return fmt::format("{} in {}, where lines go after {}; {} await their upload\n", format_byte_count(remote_bytes),
                     get_text(tiering, "location"),
                     format_duration(std::chrono::seconds(get_count(tiering, "after_seconds"))),
                     format_byte_count(backlog_bytes));
}

std::string format_summary(const json::value& status, const TextStyler& styler) {
  const json::array& nodes = status.at("nodes").as_array();
  const json::array& shards = status.at("shards").as_array();
  uint64_t row_count = 0;
  uint64_t byte_count = 0;
  size_t healthy_count = 0;
  size_t unknown_count = 0;
  for (const json::value& shard : shards) {
    healthy_count += get_text(shard, "health") == "healthy";
    if (shard.at("rows").is_null()) {
      ++unknown_count;
      continue;
    }
    row_count += get_count(shard, "rows");
    byte_count += get_count(shard, "bytes");
  }
  std::string totals = fmt::format("{} lines in {} per copy", format_count(row_count), format_byte_count(byte_count));
  if (unknown_count > 0) totals = fmt::format("At least {} (incomplete: {} shards are unknown)", totals, unknown_count);
  const auto up_count =
      std::ranges::count_if(nodes, [](const json::value& node) { return get_flag(node, "reachable"); });
  const std::string health = get_text(status, "health");
  return fmt::format(
      "{}  {}/{} nodes up, {}/{} shards healthy, store {}\n{}{}; cluster {}, epoch {}, format version {}\n{}",
      styler.format_text(absl::AsciiStrToUpper(health), get_health_style(health)), up_count, nodes.size(),
      healthy_count, shards.size(), get_flag(status, "store_quorum") ? "has a quorum" : "has no quorum", totals,
      format_retention(status), styler.format_text(get_text(status, "cluster_id")), get_count(status, "epoch"),
      status.as_object().contains("format_version") ? get_count(status, "format_version") : 1, format_tiering(status));
}

// In every kind of row, the second cell is green if nothing is wrong.
TableRow make_node_row(const json::value& node) {
  TableRow row = {
      {get_text(node, "name")}, {"down", Style::kRed}, {get_text(node, "machine")}, {get_text(node, "url")}};
  if (!get_flag(node, "reachable")) return row;
  row[1] = {"up", Style::kGreen};
  if (get_text(node, "state") == "draining") row[1] = {"draining", Style::kYellow};
  if (get_flag(node, "shutting_down")) row[1] = {"stopping", Style::kYellow};
  if (!get_text(node, "disk_problem").empty()) row[1] = {get_text(node, "disk"), Style::kRed};
  const Duration uptime = std::chrono::seconds(get_count(node, "uptime_seconds"));
  row.insert(row.end(), {{format_count(get_count(node, "replica_count"))},
                         {format_byte_count(get_count(node, "stored_bytes"))},
                         {format_byte_count(get_count(node, "free_disk_bytes"))},
                         {format_duration(uptime < 1h ? uptime : std::chrono::floor<std::chrono::minutes>(uptime))},
                         {get_text(node, "version")}});
  return row;
}

TableRow make_coordinator_row(const json::value& coordinator) {
  const std::string state = get_text(coordinator, "state");
  TableRow row = {{get_text(coordinator, "name")}, {"down", Style::kRed}, {get_text(coordinator, "url")}};
  if (state == "unreachable") return row;
  row[1] = {get_flag(coordinator, "leader") ? "leader" : state, state == "voting" ? Style::kGreen : Style::kYellow};
  row.push_back({format_byte_count(get_count(coordinator, "database_bytes"))});
  return row;
}

TableCell make_replica_cell(const json::value& replica) {
  const std::string node = get_text(replica, "node");
  const std::string state = get_text(replica, "state");
  if (state == "unreachable") return {node + " down", Style::kRed};
  if (state == "starting") return {node + " starting", Style::kYellow};
  if (get_flag(replica, "temporary")) return {node + " temporary", Style::kYellow};
  if (state == "lost") {
    return {fmt::format("{} rebuilding, {} left", node, format_byte_count(get_count(replica, "pending_bytes"))),
            Style::kYellow};
  }
  // Replicas answer at slightly different times, so a small lag is normal.
  const uint64_t lag = get_count(replica, "lag");
  return lag > 3 ? TableCell{fmt::format("{} {} behind", node, lag), Style::kYellow} : TableCell{node};
}

TableRow make_shard_row(const json::value& shard) {
  const std::string health = get_text(shard, "health");
  TableRow row = {{fmt::to_string(get_count(shard, "shard"))}, {health, get_health_style(health)}};
  if (shard.at("rows").is_null()) {
    row.insert(row.end(), 4, {"unknown"});
  } else {
    row.insert(row.end(), {{fmt::to_string(get_count(shard, "log_position"))},
                           {format_count(get_count(shard, "part_count"))},
                           {format_count(get_count(shard, "rows"))},
                           {format_byte_count(get_count(shard, "bytes"))}});
  }
  for (const json::value& replica : shard.at("replicas").as_array()) row.push_back(make_replica_cell(replica));
  return row;
}

std::string format_section(const TextStyler& styler, TableRow header, const json::array& items,
                           TableRow (*make_row)(const json::value&), bool lists_everything) {
  std::vector<TableRow> rows = {std::move(header)};
  const bool is_abridged = !lists_everything && items.size() > kMaxTableRows;
  for (const json::value& item : items) {
    TableRow row = make_row(item);
    if (!is_abridged || (row[1].style != Style::kGreen && rows.size() <= kMaxTableRows)) rows.push_back(std::move(row));
  }
  if (rows.size() == 1) return "";
  const size_t omitted_count = items.size() + 1 - rows.size();
  return fmt::format("\n{}{}", format_table(styler, rows),
                     omitted_count > 0 ? fmt::format("({} more with --all)\n", omitted_count) : "");
}

}  // namespace

std::string format_status_report(const json::value& status, const TextStyler& styler, bool lists_everything) {
  std::string text = format_summary(status, styler);
  const std::vector<std::string> problems = list_problems(status);
  if (!problems.empty()) text += '\n';
  for (const std::string& problem : problems) text += styler.format_text("! " + problem, Style::kYellow) + '\n';
  text += format_section(
      styler, {{"NODE"}, {"STATE"}, {"MACHINE"}, {"URL"}, {"REPLICAS"}, {"STORED"}, {"FREE"}, {"UPTIME"}, {"VERSION"}},
      status.at("nodes").as_array(), make_node_row, lists_everything);
  if (const json::value* coordinators = status.as_object().if_contains("coordinators")) {
    text += format_section(styler, {{"COORDINATOR"}, {"STATE"}, {"URL"}, {"DATABASE"}}, coordinators->as_array(),
                           make_coordinator_row, lists_everything);
  }
  text += format_section(styler, {{"SHARD"}, {"HEALTH"}, {"POSITION"}, {"PARTS"}, {"LINES"}, {"SIZE"}, {"REPLICAS"}},
                         status.at("shards").as_array(), make_shard_row, lists_everything);
  return text;
}

}  // namespace wintrail
