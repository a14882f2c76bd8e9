#include "unit/query/event_generator.h"

#include <absl/time/time.h>

#include "common/json_text.h"
#include "ingest/batch_decoder.h"
#include "part/service_alias.h"

namespace wintrail {
namespace {

using Members = std::vector<std::string>;

std::string quote_text(std::string_view text) {
  std::string json;
  append_json_string(json, text);
  return json;
}

std::string draw_text(SeededRandom& random, std::initializer_list<const char*> texts) {
  return texts.begin()[random.draw_index(texts.size())];
}

std::string make_member(std::string_view key, std::string_view json) { return fmt::format(R"("{}":{})", key, json); }

std::string format_date(int64_t time_ns, const char* format, int zone_offset_s = 0) {
  return quote_text(absl::FormatTime(format, absl::FromUnixNanos(time_ns), absl::FixedTimeZone(zone_offset_s)));
}

std::string draw_time(SeededRandom& random, int64_t time_ns) {
  const std::string format = draw_text(
      random, {"%Y-%m-%dT%H:%M:%E9SZ", "%Y-%m-%d %H:%M:%S,%E3f", "%Y/%m/%d %H:%M:%S", "%Y-%m-%dT%H:%M:%E12SZ",
               "%Y-%m-%dT%H:%MZ", "%Y-%m-%dT%H:%M:60Z", "%a, %d %b %Y %H:%M:%S GMT", "%s.%E3fe0", "%s", "yesterday"});
  if (random.draw_bool(0.6)) return format_date(time_ns, format.c_str());
  return format_date(time_ns,
                     random.draw_element({"%Y-%m-%dT%H:%M:%E*S%Ez", "%Y-%m-%d %H:%M:%E6S %z", "%d/%b/%Y:%H:%M:%S %z"}),
                     random.draw_element({0, 3600, -8 * 3600, 14 * 3600, 19'800}));
}

Members draw_core_members(SeededRandom& random) {
  const auto time_ns = static_cast<int64_t>(kFirstEventTimeNs + random.draw_index(240'000'000'000));
  const std::string text = draw_text(random, {"request done", "user_login", "db down: \"x\"\n", "größe ✓", "n=3 a=b"});
  const std::string message = quote_text(text);
  const std::string service = draw_text(random, {R"("shop")", R"("cart@file")"});
  const std::string seconds = fmt::format("{}", static_cast<double>(time_ns) / 1e9);
  switch (random.draw_index(9)) {
    case 0:  // pino
      return {make_member("level", draw_text(random, {"30", "50"})),
              make_member("time", std::to_string(time_ns / 1'000'000)), R"("pid":7,"hostname":"h1")",
              make_member("name", service), make_member("msg", message)};
    case 1:  // zap
      return {make_member("level", draw_text(random, {R"("info")", R"("dpanic")"})), make_member("ts", seconds),
              R"("caller":"main.go:12")", make_member("msg", message)};
    case 2:  // structlog
      return {make_member("event", message), make_member("level", draw_text(random, {R"("warning")", R"("error")"})),
              make_member("timestamp", format_date(time_ns, "%Y-%m-%dT%H:%M:%E6SZ"))};
    case 3:  // Serilog
      return {make_member("@t", format_date(time_ns, "%Y-%m-%dT%H:%M:%E7SZ")),
              make_member(draw_text(random, {"@m", "@mt"}), message),
              draw_text(random, {R"("@l":"Warning")", R"("@i":"a1")"})};
    case 4:  // Traefik
      return {R"("DownstreamStatus":200)", make_member("ServiceName", service), R"("level":"info","msg":"")",
              make_member("time", format_date(time_ns, "%Y-%m-%dT%H:%M:%S%Ez", 3600))};
    case 5:  // journald
      return {make_member("__REALTIME_TIMESTAMP", quote_text(std::to_string(time_ns / 1000))),
              R"("PRIORITY":"6","_SYSTEMD_UNIT":"cron.service","SYSLOG_IDENTIFIER":"cron")",
              make_member("MESSAGE", random.draw_bool(0.9) ? message : "[104,27,105]")};
    case 6:  // Fluent Bit
      return {make_member("date", seconds),
              make_member("log", quote_text(text + draw_text(random, {"", "\n", "\r\n"}))),
              R"("stream":"stdout","kubernetes":{"container_name":"shop","labels":{"app.kubernetes.io/name":"s"}})"};
    case 7:  // The Elastic Common Schema
      return {make_member("@timestamp", draw_time(random, time_ns)), make_member("message", message),
              draw_text(random, {R"("log":{"level":"WARN","logger":"a"})", R"("log.level":"error")"}),
              fmt::format(R"("service":{{"name":{},"version":"1"}})", service)};
    default:
      Members members;
      const auto add_member = [&](std::initializer_list<const char*> keys, const std::string& json) {
        if (random.draw_bool(0.85)) members.push_back(make_member(draw_text(random, keys), json));
      };
      add_member({"timestamp", "timestamp", "Time"}, random.draw_bool(0.9) ? draw_time(random, time_ns) : R"({"s":1})");
      add_member({"service", "service", "service_name", "app"}, random.draw_bool(0.9) ? service : "5");
      add_member({"level", "level", "severity"}, draw_text(random, {R"("info")", R"("ERROR")", R"("odd")", "null"}));
      add_member({"message", "message", "Message", "short_message"}, random.draw_bool(0.9) ? message : R"({"id":4})");
      return members;
  }
}

std::string draw_other_member(SeededRandom& random) {
  const std::string key = draw_text(random, {"error", "error", "status", "status", "user", "user_id", "user.id", "9x",
                                             " padded ", "two words", "größe", "", "level_raw"});
  return make_member(key, draw_text(random, {R"("timeout")", R"("timeout")", "null", "null", "500", "2.50", "true",
                                             R"("")", R"("null")", R"([1,"a"])", "{}", R"("a\ufffdb")", R"("\u00e9\t")",
                                             R"({"id":7})", R"({"id":null,"tags":[],"":{"k":"v"}})"}));
}

}  // namespace

std::string draw_event(SeededRandom& random) {
  Members members = draw_core_members(random);
  for (size_t count = random.draw_index(4); count > 0; --count) {
    members.insert(members.begin() + static_cast<ptrdiff_t>(random.draw_index(members.size() + 1)),
                   draw_other_member(random));
  }
  if (members.empty()) members.emplace_back(R"("status":200)");
  return fmt::format("{{{}}}", fmt::join(members, ","));
}

std::vector<TestRow> ingest_events(const std::vector<std::string>& events, BodyFormat format, uint32_t format_version,
                                   DecodeParameters parameters) {
  InsertRequest request{.format = format, .parameters = std::move(parameters), .format_version = format_version};
  for (const std::string& event : events) {
    if (format == BodyFormat::kLokiJson) {
      request.body +=
          fmt::format(R"({}["{}",{}])", request.body.empty() ? "" : ",", kFirstEventTimeNs, quote_text(event));
    } else {
      request.body +=
          (format == BodyFormat::kLines ? "" : "{\"create\":{\"_index\":\"proxy\",\"_id\":\"1\"}}\n") + event + "\n";
    }
  }
  if (format == BodyFormat::kLokiJson)
    request.body =
        fmt::format(R"({{"streams":[{{"stream":{{"service_name":"proxy"}},"values":[{}]}}]}})", request.body);
  if (format == BodyFormat::kLines) request.parameters.default_service = "proxy";
  const ShardRouter router(ClusterMap{.shards_per_group = 1, .shards = std::vector<ShardPlacement>(1)});
  std::vector<TestRow> rows;
  for (const DecodedPiece& piece : decode_batch(request, router, kFirstEventTimeNs, 64 << 20).pieces) {
    visit_batch_rows(piece.rows.encode_rows(), [&](const Row& row) {
      if (is_alias_key(row.service)) return;
      rows.push_back({row.timestamp_ns, std::string(row.service), std::string(row.level), std::string(row.message)});
      for (const auto& [path, value, type] : row.fields)
        rows.back().fields.push_back({std::string(path), std::string(value), type});
    });
  }
  return rows;
}

}  // namespace wintrail
