#include <fmt/format.h>
#include <gmock/gmock.h>

#include "rules/alert_template.h"

namespace wintrail {
namespace {

using testing::HasSubstr;

constexpr std::string_view kContainerLimitText = "the template's lists and maps exceed the limit of 64 MiB";

// The query `pods` returns the most series that a template may read, with 20 labels each.
std::string expand_annotation(std::string_view source) {
  InstantVector series;
  for (int index = 0; index < 1000; ++index) {
    LabelSet labels;
    for (int label = 0; label < 20; ++label) labels[fmt::format("label{}", label)] = fmt::format("value-{:030}", index);
    series.emplace_back(std::move(labels), index);
  }
  TemplateQueries queries;
  queries.results.emplace("pods", std::move(series));
  const LabelSet no_labels;
  return AlertTemplate(source, /*is_label=*/false)
      .expand_text({.labels = no_labels, .external_labels = no_labels, .queries = &queries});
}

TEST(TemplateLimitsTest, DoubledMapFailsBeforeItIsPrinted) {
  const auto double_map = [](int count) {
    return expand_annotation("{{ $x := 1 }}{{ range " + std::to_string(count) +
                             " }}{{ $x = args $x $x }}{{ end }}{{ $x }}");
  };
  EXPECT_THAT(double_map(22), HasSubstr(kContainerLimitText));
  EXPECT_EQ(double_map(1), "map[arg0:1 arg1:1]");
}

TEST(TemplateLimitsTest, DeeplyNestedMapFails) {
  EXPECT_THAT(expand_annotation("{{ $x := 1 }}{{ range 5000 }}{{ $x = args $x }}{{ end }}{{ len $x }}"),
              HasSubstr(kContainerLimitText));
}

TEST(TemplateLimitsTest, RepeatedQueryResultsCount) {
  EXPECT_THAT(expand_annotation("{{ range 100 }}{{ query `pods` | len }}{{ end }}"), HasSubstr(kContainerLimitText));
}

TEST(TemplateLimitsTest, LargestQueryResultCanBeSortedAndListed) {
  EXPECT_THAT(expand_annotation("{{ range query `pods` | sortByLabel `label0` }}"
                                "{{ with args .Labels .Value }}{{ .arg1 }} {{ end }}{{ end }}"),
              testing::EndsWith(" 998 999 "));
}

}  // namespace
}  // namespace wintrail
