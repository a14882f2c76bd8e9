#include "rules/rule_file.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "rules/alert_template.h"
#include "rules/rule_destinations.h"
#include "rules/ruler_options.h"

namespace wintrail {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kFile = R"(# A comment.
groups:
  - name: api
    interval: 30s
    limit: 10
    labels: {team: web, severity: none}
    rules:
      - &base
        alert: Errors
        expr: |
          sum by (pod) (rate({app="api"} |= "error" [5m]))
            > 0.05
        for: 10m
        keep_firing_for: 1h30m
        labels:
          severity: page
          tier: 1
        annotations:
          summary: "{{ $labels.pod }} fails"
          enabled: 'true'
      - <<: *base
        for: 0
      - record: api:lines:rate1m
        expr: sum(rate({app="api"}[1m]))
        labels:
)";

std::vector<RulePointer> parse_text(std::string_view text) { return parse_rule_file("", "a.yaml", text); }

std::string get_error(std::string_view text) {
  const auto rules = capture_failure([&] { return parse_text(text); });
  return rules ? "" : rules.get_error().message;
}

std::vector<uint64_t> list_versions(std::string_view text) {
  std::vector<uint64_t> versions;
  for (const RulePointer& rule : parse_text(text)) versions.push_back(rule->version);
  return versions;
}

TEST(RuleFile, ReadsEveryFieldWithAnchorsAndMerges) {
  const std::vector<RulePointer> rules = parse_text(kFile);
  ASSERT_EQ(rules.size(), 3);
  const RuleDefinition& first = rules[0]->definition;
  EXPECT_EQ(first.group.interval, 30s);
  EXPECT_EQ(first.group.limit, 10);
  EXPECT_EQ(first.hold_duration, 10min);
  EXPECT_EQ(first.keep_firing_duration, 90min);
  EXPECT_EQ(rules[0]->labels, (LabelSet{{"severity", "page"}, {"team", "web"}, {"tier", "1"}}));
  EXPECT_EQ(rules[1]->definition.hold_duration, 0s);
  EXPECT_EQ(rules[1]->definition.query, first.query);
  EXPECT_NE(rules[1]->key, rules[0]->key);
  EXPECT_TRUE(rules[2]->definition.is_recording);
}

TEST(RuleFile, IgnoresLineEndingsAByteOrderMarkAndEmptyDocuments) {
  EXPECT_EQ(
      list_versions("\xef\xbb\xbf---\r\n" + absl::StrReplaceAll(std::string(kFile), {{"\n", "\r\n"}}) + "---\r\n"),
      list_versions(kFile));
  for (const char* text : {"", "# Nothing.", "groups:", "groups: []", "namespace: a\ngroups: [{name: a}]"})
    EXPECT_TRUE(parse_text(text).empty());
}

TEST(RuleFile, FormatsAGroupThatReadsBackTheSame) {
  std::vector<RuleDefinition> definitions;
  for (const RulePointer& rule : parse_text(kFile)) definitions.push_back(rule->definition);
  const std::string text = format_rule_namespaces(definitions);
  ASSERT_THAT(text, StartsWith("a.yaml:\n"));
  EXPECT_EQ(list_versions("groups" + text.substr(6)), list_versions(kFile));
}

TEST(RuleFile, NamesTheLineAndCauseOfAnError) {
  const auto check_rule = [](std::string_view rule, std::string_view expected) {
    EXPECT_THAT(get_error(fmt::format("groups:\n- name: g\n  rules:\n  - alert: A\n    {}\n", rule)),
                StartsWith(std::string(expected)));
  };
  check_rule("for: 1m", "4: a rule needs \"expr\"");
  check_rule("exp: vector(1)", "5: unknown key \"exp\"");
  check_rule("expr: sum(", "5: expr: ");
  check_rule(R"(expr: '{app="a"}')", "5: expr: expected a metric query");
  check_rule("for: 5", "5: for: ");
  check_rule("for: [1m]", "5: \"for\" must be text");
  check_rule("record: b", "5: a rule takes only one of");
  check_rule("alert: B", "5: the key \"alert\" is repeated");
  check_rule("labels: {a-b: c}", "5: invalid name \"a-b\" in labels");
  check_rule("labels:\n      a: {{ $value }}", "6: a key must be text; a value that starts with {{ needs quotes");
  check_rule("expr: vector(1)\n    annotations:\n      a: '{{ $valu }}'", "7: a: undefined variable '$valu'");
  check_rule("expr: 'vector(1)", "6: found unexpected end of stream while scanning a quoted scalar of line 5");
  check_rule("expr: \xff", "5: invalid leading UTF-8 octet");
  check_rule("expr: vector(1)\n    labels: {a: '{{ query \"1\" }}'}", "6: a: the template function or keyword 'query'");
  check_rule("expr: *missing", "5: the anchor &missing is not defined");
  EXPECT_THAT(get_error("groups:\n- name: a\n- name: a"), StartsWith("3: the group name \"a\" is repeated"));
  EXPECT_THAT(get_error("groups:\n- name: a\n  interval: 10ms"), StartsWith("3: interval must be at least 1s"));
  EXPECT_THAT(get_error("groups: [{name: a, rules: [{record: a, expr: '1', for: 1m}]}]"), HasSubstr("takes no for"));
  EXPECT_THAT(get_error("groups: [{name: a, rules: [{record: a b, expr: '1'}]}]"),
              HasSubstr("not a valid metric name"));
  EXPECT_THAT(get_error(std::string(1'000'000, '[')), HasSubstr("nests deeper than 32"));
}

TEST(RuleFile, RefusesAliasesThatExpandWithoutBound) {
  std::string text =
      "groups:\n- name: g\n  rules:\n  - &r {alert: A, expr: '1', labels: {a: " + std::string(100'000, 'x') + "}}\n";
  for (int index = 0; index < 10'000; ++index) text += "  - *r\n";
  EXPECT_THAT(get_error(text), HasSubstr("take more than"));
  text = "- &a []\n";
  for (int index = 0; index < 1'000'000; ++index) text += "- &a [*a]\n";
  EXPECT_THAT(get_error(text), StartsWith("34: the YAML nests deeper"));
}

std::string expand_text(std::string_view source, double value = 0) {
  return AlertTemplate(source, /*is_label=*/false)
      .expand_text({{{"pod", "api-7"}, {"host", "db.example.com:5432"}},
                    value,
                    1'500'000'000,
                    {{"site", "a"}},
                    "http://logs/x"});
}

TEST(AlertTemplate, HasPrometheusData) {
  EXPECT_EQ(expand_text("{{ $labels.pod }} {{ .Labels.pod }} [{{ $labels.none }}] {{ index $labels \"pod\" }}"),
            "api-7 api-7 [] api-7");
  EXPECT_EQ(expand_text("{{ $value }} {{ .Value | printf \"%.2f\" }} {{ if gt $value 2.0 }}high{{ end }}", 2.5),
            "2.5 2.50 high");
  EXPECT_EQ(expand_text("{{ range $k, $v := $externalLabels }}{{ $k }}={{ . }} {{ $.Value }}{{ end }}"), "site=a 0");
  EXPECT_EQ(expand_text("{{ $labels }}"), "map[host:db.example.com:5432 pod:api-7]");
  EXPECT_EQ(expand_text("{{ $externalURL }} {{ externalURL }} {{ pathPrefix }} {{ now }}"),
            "http://logs/x http://logs/x /x 1.5");
  EXPECT_THAT(expand_text("{{ humanize $labels.pod }}"), StartsWith("<error expanding template: "));
}

TEST(AlertTemplate, HasPrometheusFunctions) {
  const std::pair<const char*, const char*> cases[] = {
      {"humanize 1234567.0", "1.235M"},
      {"humanize 0.00012", "120u"},
      {"humanize 0", "0"},
      {"humanize \"-2500\"", "-2.5k"},
      {"humanize1024 1048576.0", "1Mi"},
      {"humanize1024 0.12", "0.12"},
      {"humanizePercentage 0.1234567", "12.35%"},
      {"humanizeDuration 90061.0", "1d 1h 1m 1s"},
      {"humanizeDuration -61", "-1m 1s"},
      {"humanizeDuration 12.3456", "12.35s"},
      {"humanizeDuration 0.1", "100ms"},
      {"humanizeDuration 0", "0s"},
      {"humanizeTimestamp 1435065584.128", "2015-06-23 13:19:44.128 +0000 UTC"},
      {"(toTime 0).Format \"2006\"", "1970"},
      {"parseDuration \"1h30m\"", "5400"},
      {"$labels.pod | toUpper", "API-7"},
      {"title \"a b\" | toLower", "a b"},
      {"match \"^api\" $labels.pod", "true"},
      {"reReplaceAll \"(.*)-.*\" \"$1\" $labels.pod", "api"},
      {"stripPort $labels.host", "db.example.com"},
      {"stripPort \"[::1]:80\"", "::1"},
      {"stripDomain $labels.host", "db:5432"},
      {"stripDomain \"10.0.0.1:80\"", "10.0.0.1:80"},
      {"urlQueryEscape \"a b&c\"", "a+b%26c"},
      {"(args 1 \"b\").arg1", "b"}};
  for (const auto& [action, expected] : cases)
    EXPECT_EQ(expand_text(fmt::format("{{{{ {} }}}}", action)), expected) << action;
}

TEST(RuleState, ChangesNoAlertForAResultAboveTheLimitOrWithCollidingLabels) {
  const RulePointer rule =
      parse_text("groups: [{name: g, limit: 2, rules: [{alert: A, expr: '1', labels: {pod: ''}}]}]")[0];
  RuleState state;
  ASSERT_TRUE(advance_alerts(*rule, {}, 1, {{{{"a", "1"}, {"pod", "x"}}, 1}}, state));
  EXPECT_THAT(advance_alerts(*rule, {}, 2, {{{{"b", "1"}}, 1}, {{{"b", "2"}}, 1}, {{{"b", "3"}}, 1}}, state)
                  .get_error()
                  .message,
              HasSubstr("limit of 2"));
  EXPECT_THAT(advance_alerts(*rule, {}, 3, {{{{"pod", "1"}}, 1}, {{{"pod", "2"}}, 1}}, state).get_error().message,
              HasSubstr("2 series into 1"));
  EXPECT_THAT(state.active_alerts, testing::ElementsAre(testing::Key(LabelSet{{"a", "1"}, {"alertname", "A"}})));
}

TEST(RuleState, BoundsTheBytesOfPresentAndOfResolvedAlerts) {
  const RulePointer rule = parse_text("groups: [{name: g, rules: [{alert: A, expr: '1'}]}]")[0];
  const auto make_series = [](int index) {
    return std::pair(LabelSet{{"a", std::to_string(index) + std::string(1 << 20, 'x')}}, 1.0);
  };
  RuleState state;
  InstantVector all_series;
  for (int index = 1; index <= 20; ++index) {
    ASSERT_TRUE(advance_alerts(*rule, {}, index, {all_series.emplace_back(make_series(index))}, state));
  }
  EXPECT_EQ(state.resolved_alerts.size(), 15);
  for (const auto& [labels, alert] : state.resolved_alerts) EXPECT_GT(alert.resolved_ns, 5);
  EXPECT_THAT(advance_alerts(*rule, {}, 21, all_series, state).get_error().message, HasSubstr("exceed the limit"));
}

TEST(RuleState, LetsNoTenantPoseAsAnother) {
  constexpr std::string_view kText = "groups: [{name: g, rules: [{alert: A, expr: '1'}]}]";
  const RuleContext context{.external_labels = {{"site", "a"}, {"pod", "none"}}};
  const LabelSet labels = {{"pod", "1"}, {"wintrail_tenant", "c"}};
  EXPECT_EQ(add_outgoing_labels(*parse_text(kText)[0], context, labels), (LabelSet{{"pod", "1"}, {"site", "a"}}));
  EXPECT_EQ(add_outgoing_labels(*parse_rule_file("b", "a.yaml", kText)[0], {}, labels),
            (LabelSet{{"pod", "1"}, {"wintrail_tenant", "b"}}));
}

TEST(DestinationUrl, SeparatesTheCredentialsAndNeverQuotesThem) {
  const DestinationUrl url = parse_destination_url("https://user:p%40ss@example.com:9090/api/v1/write");
  EXPECT_EQ(url.base_url, "https://example.com:9090");
  EXPECT_EQ(url.path, "/api/v1/write");
  EXPECT_EQ(url.authorization, "Basic dXNlcjpwQHNz");
  for (const char* text : {"localhost:9093", "ftp://user:secret@host", "http://user:secret@", "http://host/?secret"}) {
    const Status status = capture_failure([&] { check_ruler_options({.alertmanager_urls = {text}}); });
    ASSERT_FALSE(status) << text;
    EXPECT_THAT(status.get_error().message,
                testing::AllOf(StartsWith("--alertmanager-url"), testing::Not(HasSubstr("secret"))));
  }
}

}  // namespace
}  // namespace wintrail
