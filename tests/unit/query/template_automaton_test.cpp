#include "query/pipeline/template_automaton.h"

#include <gtest/gtest.h>

#include "support/template_automaton_checks.h"

namespace wintrail {
namespace {

using State = TemplateAutomaton::State;

std::string draw_expression(SeededRandom& random, int depth = 0) {
  std::string expression;
  for (size_t count = random.draw_integer(1, 4); count > 0; --count) {
    if (depth < 2 && random.draw_bool(0.35)) {
      expression += random.draw_element({"(", "(", "(?:", "(?i:", "(?s:"}) + draw_expression(random, depth + 1) + ")";
    } else {
      expression +=
          random.draw_element({"a",   "x",    "X",     " ",        "1",           "\\.",  ".",     "\\d",  "\\d", "\\w",
                               "\\S", "[^ ]", "[0-5]", "[0-9a-f]", "[[:alpha:]]", "[]x]", "\\x61", "\\pL", "é",   "\\b",
                               "\\B", "^",    "$",     "\\n",      "|",           "(?i)", "(?-s)", "}"});
    }
    expression +=
        random.draw_element({"", "", "", "", "+", "+", "*", "?", "+?", "*?", "??", "{2}", "{1,3}", "{2,}", "{0}"});
  }
  return expression;
}

TEST(TemplateAutomatonTest, AgreesWithRe2OnEveryValueOfTheVariables) {
  SeededRandom random(1);
  size_t decided_count = 0;
  for (int round = 0; round < 6000; ++round) {
    std::vector<std::string> templates(12);
    for (std::string& text : templates) {
      for (size_t count = random.draw_index(8); count > 0; --count)
        text += random.draw_element({"a", "x", "xx", "X", " ", " ", ".", "1", "\n", "\xfe", "\xfe", "\xfd"});
      if (random.draw_bool(0.02)) text += "é";
    }
    decided_count += check_template_automaton(draw_expression(random), templates, random);
  }
  EXPECT_GT(decided_count, 40'000);
}

TEST(TemplateAutomatonTest, DecidesCommonExpressionsOnTemplates) {
  const std::string text = "\xfe.\xfe \"GET /a/\xfd\" \xfe rt=\xfe.\xfe";
  const auto find_group = [&](std::string_view expression, State state = State::kEndOfText) -> std::string {
    const std::array group_indexes = {1};
    TextRange group;
    const TemplateMatch match =
        TemplateAutomaton::compile_automaton(expression, group_indexes)->find_groups(text, state, {&group, 1});
    if (match != TemplateMatch::kAlways) return match == TemplateMatch::kNever ? "never" : "depends";
    return text.substr(group.start, group.size());
  };
  EXPECT_EQ(find_group(R"(^([0-9.]+) ")"), "\xfe.\xfe");
  EXPECT_EQ(find_group(R"(rt=([\d.]+)$)"), "\xfe.\xfe");
  EXPECT_EQ(find_group(R"re("\w+ (.*?)" \d+)re"), "/a/\xfd");
  EXPECT_EQ(find_group(R"((\d+) rt)"), "\xfe");
  EXPECT_EQ(find_group(R"(" (4\d\d) )"), "depends");
  EXPECT_EQ(find_group(R"(/a/(\d+))"), "depends");
  EXPECT_EQ(find_group(R"((\d+) ms)"), "never");
  EXPECT_EQ(find_group(R"((\d+) ms)", State::kBeforeLines), "depends");
  EXPECT_EQ(find_group(R"(^(\d+) ms)", State::kBeforeLines), "never");
}

TEST(TemplateAutomatonTest, GivesUpOnAnExpressionWithTooManyStates) {
  SeededRandom random(1);
  std::string text(20'000, 'a');
  std::ranges::generate(text, [&] { return random.draw_element({'a', 'b'}); });
  const auto automaton = TemplateAutomaton::compile_automaton("c.{20}a");
  EXPECT_EQ(automaton->prepend_text(text, State::kEndOfText), State::kUnknown);
  EXPECT_EQ(TemplateAutomaton::compile_automaton("a{300}"), nullptr);
}

}  // namespace
}  // namespace wintrail
