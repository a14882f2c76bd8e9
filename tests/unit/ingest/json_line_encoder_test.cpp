#include <gtest/gtest.h>

#include "decoding.h"
#include "support/seeded_random.h"

namespace wintrail {
namespace {

std::string draw_choice(SeededRandom& random, std::initializer_list<const char*> choices) {
  return choices.begin()[random.draw_index(choices.size())];
}

std::string draw_member(SeededRandom& random, std::initializer_list<const char*> names,
                        std::initializer_list<const char*> values) {
  const std::string name = draw_choice(random, names);
  const std::string value = draw_choice(random, values);
  // A slash stands for an object.
  const size_t slash = name.find('/');
  if (slash == std::string::npos) return fmt::format(R"("{}":{})", name, value);
  return fmt::format(R"("{}":{{{}"{}":{}}})", name.substr(0, slash),
                     draw_choice(random, {"", R"("x":1,)", R"("y":{"z":2},)"}), name.substr(slash + 1), value);
}

// Mostly one alias of each role, in any order, among fields that affect the mapping.
std::string draw_members(SeededRandom& random) {
  std::vector<std::string> members;
  const auto add_members = [&](double probability, std::initializer_list<const char*> names,
                               std::initializer_list<const char*> values) {
    for (; random.draw_bool(probability); probability = 0.15) {
      members.insert(members.begin() + static_cast<ptrdiff_t>(random.draw_index(members.size() + 1)),
                     draw_member(random, names, values));
    }
  };
  add_members(0.95, {"timestamp", "@timestamp", "@t", "time", "ts", "Time", "date", "timereported"},
              {R"("2027-01-08T02:37:36.5Z")", R"("2027-01-09T02:37:36Z")", "1799375856.25", "1200000000",
               R"("1799375856123")", "250000000", R"("2027-01-08")", "null"});
  add_members(
      0.95, {"message", "msg", "log", "event", "MESSAGE", "@m"},
      {R"("text")", R"("ERROR failed\n")", R"("level=warn a\r\n")", R"("[INFO] b")", R"("\n")", R"("")", "[104]"});
  add_members(0.7,
              {"level", "level", "severity", "log/level", "log.level", "levelname", "Level", "priority", "PRIORITY"},
              {R"("info")", R"("WARNING")", "30", R"("40")", R"("custom")", R"("")", "true", R"(" error")"});
  add_members(0.6, {"service", "service_name", "service/name", "service.name", "serviceName", "name", "_SYSTEMD_UNIT"},
              {R"("a")", R"("b")", R"("\u00e9")", R"("")", "5"});
  for (int count = 0; count < 2; ++count) {
    add_members(0.4, {"app", "App", "container_name", "kubernetes/container_name", "kubernetes/app"},
                {R"("c")", R"("app")", R"("d")", "1"});
    add_members(0.5, {"a", "b/c", "trace_id", "v", "pid", "stream", "source_type", "log/offset", "kubernetes/host"},
                {R"("stdout")", "7", R"("0123456789abcdef")", R"({"labels":{"app":"e"}})", "[1]"});
  }
  add_members(
      0.1, {"level_raw", "level_raw/a", "level/a", "service/version", "service-name", "_id", "_index/a", "timestamp/a"},
      {R"("f")", "1"});
  return fmt::format("{}}}", fmt::join(members, ","));
}

// A tab after the brace makes the encoder decline a line, so that EventMapper maps it.
TEST(JsonLineEncoder, AgreesWithEventMapper) {
  SeededRandom random(1);
  for (int iteration = 0; iteration < 60'000; ++iteration) {
    InsertRequest encoded{.format = random.draw_bool(0.3) ? BodyFormat::kElasticsearchBulk : BodyFormat::kLines,
                          .parameters = {.default_service = draw_choice(random, {"", "", "default"})},
                          .format_version = random.draw_bool(0.8) ? kClusterFormatVersion : 2};
    encoded.names_containers_by_pod_label = random.draw_bool(0.5);
    InsertRequest mapped = encoded;
    for (size_t count = 1 + random.draw_index(3); count > 0; --count) {
      std::string action;
      if (encoded.format == BodyFormat::kElasticsearchBulk)
        action = draw_choice(random, {R"({"create":{}})", R"({"index":{"_index":"i"}})",
                                      R"({"create":{"_index":"i","_id":"1"}})"}) +
                 "\n";
      const std::string members = draw_members(random);
      encoded.body += fmt::format("{}{{{}\n", action, members);
      mapped.body += fmt::format("{}{{\t{}\n", action, members);
    }
    const DecodedBatch actual = decode_request(encoded);
    const DecodedBatch expected = decode_request(mapped);
    ASSERT_EQ(format_rows(actual, /*shows_markers=*/true), format_rows(expected, /*shows_markers=*/true))
        << encoded.body;
    ASSERT_EQ(actual.report.warning_count, expected.report.warning_count) << encoded.body;
    ASSERT_EQ(actual.identifies_retry, expected.identifies_retry) << encoded.body;
  }
}

}  // namespace
}  // namespace wintrail
