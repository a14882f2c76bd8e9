#pragma once

#include <re2/re2.h>

#include <numeric>

#include "common/result.h"
#include "part/granule/message_template.h"
#include "query/pipeline/template_automaton.h"
#include "support/seeded_random.h"

namespace wintrail {

// Sets `offsets` to that in the message of each byte of the template, and then of its end.
inline std::string draw_template_message(std::string_view text, SeededRandom& random, std::vector<size_t>& offsets) {
  std::string message;
  offsets.clear();
  for (const char byte : text) {
    offsets.push_back(message.size());
    if (!columnar::is_placeholder(byte)) {
      message.push_back(byte);
      continue;
    }
    const std::string_view alphabet = static_cast<uint8_t>(byte) == columnar::kHexPlaceholder ? "19af" : "019";
    for (size_t count = random.draw_element<size_t>({1, 1, 2, 3, 8}); count > 0; --count)
      message.push_back(alphabet[random.draw_index(alphabet.size())]);
  }
  offsets.push_back(message.size());
  return message;
}

inline void check_window(const RE2& regex, TemplateAutomaton& automaton, std::string_view text, SeededRandom& random) {
  const TemplateAutomaton::Window window = automaton.find_window(text, TemplateAutomaton::State::kEndOfText);
  std::array<std::string, 5> messages;
  columnar::StringList texts;
  for (std::vector<size_t> offsets; std::string & message : messages) {
    message = draw_template_message(text, random, offsets);
    const size_t start = offsets[window.range.start];
    texts.bytes.append(std::string_view(message).substr(start, offsets[window.range.end] - start));
    texts.offsets.push_back(texts.bytes.size());
  }
  std::vector states(messages.size(), window.next);
  automaton.prepend_texts(texts, states);
  for (size_t index = 0; index < messages.size(); ++index) {
    const TemplateMatch expected =
        RE2::PartialMatch(messages[index], regex) ? TemplateMatch::kAlways : TemplateMatch::kNever;
    WINTRAIL_CHECK(states[index] == TemplateAutomaton::State::kUnknown ||
                       automaton.get_window_match(window, states[index]) == expected,
                   "`{}` on the window of `{}` differs from RE2", regex.pattern(), messages[index]);
  }
}

// Aborts unless what a TemplateAutomaton decides about each of `templates` is what RE2 finds in messages of it. Returns
// how many matches it has decided.
inline size_t check_template_automaton(const std::string& expression, std::span<const std::string> templates,
                                       SeededRandom& random) {
  using State = TemplateAutomaton::State;
  const RE2 regex(expression, RE2::Quiet);
  if (!regex.ok()) return 0;
  std::vector<int> group_indexes(regex.NumberOfCapturingGroups());
  std::iota(group_indexes.begin(), group_indexes.end(), 1);
  const auto automaton = TemplateAutomaton::compile_automaton(expression, group_indexes);
  if (!automaton) return 0;
  size_t decided_count = 0;
  std::vector<TextRange> groups(group_indexes.size());
  std::vector<re2::StringPiece> expected(groups.size() + 1);
  std::vector<size_t> offsets;
  for (const std::string& text : templates) {
    for (const State state : {State::kEndOfText, State::kBeforeLines}) {
      const TemplateMatch match = automaton->get_match(automaton->prepend_text(text, state));
      const TemplateMatch group_match = automaton->find_groups(text, state, groups);
      decided_count += group_match != TemplateMatch::kDependsOnVariables ? 1 : 0;
      if (match == TemplateMatch::kDependsOnVariables && state == State::kEndOfText &&
          automaton->prepend_text(text, state) != State::kUnknown) {
        check_window(regex, *automaton, text, random);
      }
      for (int attempt = 0; attempt < 4 && match != TemplateMatch::kDependsOnVariables; ++attempt) {
        std::string message = draw_template_message(text, random, offsets);
        if (state == State::kBeforeLines) message += random.draw_element({"\n", "\nx1 a", "\n\n.X"});
        const bool is_match =
            regex.Match(message, 0, message.size(), RE2::UNANCHORED, expected.data(), expected.size());
        WINTRAIL_CHECK(is_match == (match == TemplateMatch::kAlways), "`{}` on `{}` gives {}", expression, message,
                       is_match);
        for (size_t group = 0; group < groups.size() && group_match == TemplateMatch::kAlways; ++group) {
          const size_t start = offsets[groups[group].start];
          const std::string actual = message.substr(start, offsets[groups[group].end] - start);
          WINTRAIL_CHECK(actual == expected[group + 1], "`{}` on `{}` gives `{}` as group {}", expression, message,
                         actual, group + 1);
        }
      }
    }
  }
  return decided_count;
}

}  // namespace wintrail
