#include "unit/query/model_rows.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <boost/json/serialize.hpp>
#include <set>

#include "part/service_alias.h"

namespace wintrail::model {
namespace {

using Syntax = ModelRow::Syntax;

std::string quote_text(const std::string& text) { return boost::json::serialize(boost::json::string_view(text)); }

// Only one member may be nested under each key.
std::string write_json(const std::vector<Member>& members, std::string_view space) {
  std::vector<std::string> texts;
  for (const Member& member : members) {
    const bool is_nested = member.path.find('/') != std::string::npos;
    texts.push_back(fmt::format("\"{}\":{}{}{}", absl::StrReplaceAll(member.path, {{"/", "\":{\""}}), space,
                                member.is_string ? quote_text(member.value) : member.value, is_nested ? "}" : ""));
  }
  return fmt::format("{{{}}}", fmt::join(texts, fmt::format(",{}", space)));
}

std::string write_logfmt(const std::vector<Member>& members) {
  std::vector<std::string> texts;
  for (const Member& member : members) {
    const bool needs_quotes = member.value.find_first_of(" \"\n") != std::string::npos;
    texts.push_back(absl::StrReplaceAll(member.path, {{"/", "."}}) + "=" +
                    (needs_quotes ? quote_text(member.value) : member.value));
  }
  return fmt::to_string(fmt::join(texts, " "));
}

TestRow make_stored_row(const ModelRow& row) {
  TestRow stored{row.timestamp_ns, make_service_key(row.tenant, row.service), row.level,
                 row.syntax == Syntax::kNoMessage ? "" : row.text};
  for (const auto& [name, value] : row.stream) stored.fields.push_back({std::string(kStreamLabelPrefix) + name, value});
  for (const Member& field : row.fields) {
    stored.fields.push_back({absl::StrReplaceAll(field.path, {{"/", "\xff"}}), field.value,
                             field.is_string ? FieldType::kString : FieldType::kJson});
  }
  return stored;
}

}  // namespace

std::string Member::get_label_name() const { return absl::StrReplaceAll(path, {{"/", "_"}, {".", "_"}}); }

Member ModelStore::draw_member(const std::string& path) {
  SeededRandom& random = cluster_.random;
  if (has_irregular_rows_ && random.draw_bool(0.02)) {
    return random.draw_element<Member>({{path, "n/a"},
                                        {path, ""},
                                        {path, "null", false},
                                        {path, "[1,2]", false},
                                        {path, "007"},
                                        {path, "1e3", false}});
  }
  if (path == "status") return {path, random.draw_element({"200", "200", "404", "500", "503"}), random.draw_bool(0.1)};
  if (path == "latency") {
    return {path,
            fmt::format("{}{}{}", random.draw_bool(0.05) ? "-" : "", random.draw_integer(1, 900),
                        random.draw_element({"", "", ".5", ".25", ".10"})),
            false};
  }
  if (path == "took")
    return {path, fmt::format("{}{}", random.draw_integer(1, 400), random.draw_element({"ms", "ms", ".5s"}))};
  if (path == "size")
    return {path, fmt::format("{}{}", random.draw_integer(1, 99), random.draw_element({"", "KB", "KiB"}))};
  if (path == "route") return {path, random.draw_element({"/cart", "/api/v1", "/api/v2", "/é"})};
  if (path == "trace_id")
    return {path, random.draw_bool(0.03) ? kRareId : fmt::format("x{:015x}", random.draw_bits() >> 4)};
  if (path == "level") return {path, random.draw_element({"error", "ERROR", "info"})};
  if (path == "service") return {path, random.draw_element({"api", "billing"})};
  if (path == "host" || path == "pod") return {path, fmt::format("{}{}", path[0], random.draw_index(3))};
  if (path.starts_with("user")) return {path, std::to_string(random.draw_index(5)), false};
  if (path == "ip") return {path, fmt::format("10.0.{}.{}", random.draw_index(2), random.draw_index(200))};
  return {path, random.draw_element({"timeout", "ok", "said \"retry\" 3 times", "a\nb 1"})};
}

// The stream, service and syntax that several rows of a batch share.
ModelRow ModelStore::draw_source() {
  SeededRandom& random = cluster_.random;
  ModelRow row{.service = random.draw_element({"api", "api", "api", "auth", "db", "web"}),
               .level = random.draw_element({"info", "error", ""})};
  // As real services do, each has its usual syntax.
  row.syntax = row.service == "api" ? Syntax::kJson : row.service == "auth" ? Syntax::kLogfmt : Syntax::kPlain;
  if (row.service == "web") row.syntax = random.draw_element({Syntax::kJson, Syntax::kLogfmt, Syntax::kNoMessage});
  row.tenant = random.draw_element({"", "", "blue", "green"});
  if (row.syntax == Syntax::kNoMessage || random.draw_bool(0.4)) return row;
  row.stream = {{"app", row.service}};
  if (random.draw_bool(0.7)) row.stream["pod"] = fmt::format("p{}", random.draw_index(3));
  if (random.draw_bool(0.3)) row.stream["service_name"] = row.service;
  if (random.draw_bool(0.2)) row.stream["service"] = random.draw_bool(0.5) ? row.service : "billing";
  if (!row.level.empty() && random.draw_bool(0.4))
    row.stream["level"] = random.draw_bool(0.5) ? row.level : absl::AsciiStrToUpper(row.level);
  return row;
}

void ModelStore::draw_fields(ModelRow& row) {
  static const std::vector<std::pair<std::string, double>> kPaths = {
      {"host", 0.7},    {"status", 0.3},  {"latency", 0.4},  {"took", 0.2},  {"pod", 0.1},
      {"user/id", 0.2}, {"user.id", 0.1}, {"trace_id", 0.2}, {"状態", 0.05}, {"地域", 0.05}};
  // Parsed labels would seldom keep their names if every row had fields.
  if (row.syntax != Syntax::kNoMessage && row.syntax != Syntax::kPlain && cluster_.random.draw_bool(0.7)) return;
  for (const auto& [path, probability] : kPaths) {
    if (cluster_.random.draw_bool(probability)) row.fields.push_back(draw_member(path));
  }
  if (!row.stream.empty() && !row.level.empty() && cluster_.random.draw_bool(0.05))
    row.fields.push_back({"level", absl::AsciiStrToUpper(row.level)});
  if (!row.stream.empty() && cluster_.random.draw_bool(0.05)) row.fields.push_back({"message", "ok"});
}

void ModelStore::draw_message(ModelRow& row) {
  static const std::vector<std::vector<std::string>> kShapes = {{"level", "route", "status", "latency", "took", "msg"},
                                                                {"level", "route", "status", "latency", "took", "msg"},
                                                                {"status", "user/id", "size", "trace_id"},
                                                                {"service", "host", "message", "ip", "latency"},
                                                                {"msg", "pod"}};
  SeededRandom& random = cluster_.random;
  if (row.syntax == Syntax::kNoMessage) {
    if (row.fields.empty()) row.fields.push_back(draw_member("route"));
    row.members = row.fields;
    row.text = write_json(row.fields, "");
    return;
  }
  if (row.syntax == Syntax::kPlain) {
    row.text =
        fmt::format("GET {} {} {} {}", draw_member("route").value, draw_member("status").value,
                    draw_member("took").value, draw_member(random.draw_element({"ip", "trace_id", "msg"})).value);
    return;
  }
  for (const std::string& path : random.draw_element(kShapes)) row.members.push_back(draw_member(path));
  if (has_irregular_rows_ && random.draw_bool(0.05)) row.members.push_back(draw_member("status"));
  row.text = row.syntax == Syntax::kLogfmt ? write_logfmt(row.members)
                                           : write_json(row.members, random.draw_bool(0.1) ? " " : "");
  if (row.syntax == Syntax::kJson && has_irregular_rows_ && random.draw_bool(0.03)) {
    row.syntax = Syntax::kTruncatedJson;
    row.text.replace(row.text.size() - 1, 1, R"(,"stack":"at line 12)");
  }
}

void ModelStore::insert_batch(uint64_t row_count) {
  SeededRandom& random = cluster_.random;
  std::vector<ModelRow> sources(random.draw_integer(1, 12));
  for (ModelRow& source : sources) source = draw_source();
  const uint64_t start_ns = random.draw_index(kTimeSpanNs);
  std::vector<TestRow> stored_rows;
  std::set<std::pair<std::string, std::string>> aliases;
  for (; row_count > 0; --row_count) {
    ModelRow row = random.draw_element(sources);
    if (!row.stream.contains("level")) row.level = random.draw_element({"info", "info", "error", "warn", ""});
    draw_fields(row);
    draw_message(row);
    do {
      row.timestamp_ns = static_cast<int64_t>(
          (start_ns + random.draw_index(kTimeSpanNs / (random.draw_bool(0.03) ? 1 : 10))) % kTimeSpanNs);
    } while (rows_.contains(row.timestamp_ns));
    if (row.stream.contains("service") && row.stream["service"] != row.service) {
      aliases.emplace(make_alias_key(row.tenant, row.stream["service"], row.service),
                      make_service_key(row.tenant, row.service));
    }
    stored_rows.push_back(make_stored_row(row));
    rows_.emplace(row.timestamp_ns, row);
  }
  for (const auto& [key, routing_key] : aliases) {
    stored_rows.push_back({.timestamp_ns = kAliasTimestampNs, .service = key, .routing_key = routing_key});
  }
  cluster_.insert_rows(std::move(stored_rows));
}

}  // namespace wintrail::model
