// Matches a regular expression with a message template, in which a placeholder stands for any number or hex value. RE2
// cannot, since it needs the values. A text without placeholders is a template too. See journal/template-matching.md.
//
// It is a lazy DFA that reads backwards. A state has the positions from which the rest of the text leads to a match for
// some values of the variables, and those from which it does for all. Following the preferred edges through those sets
// then gives RE2's groups without backtracking. For one thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>

#include "part/codec/string_list.h"
#include "part/template_match.h"
#include "query/pipeline/regex_program.h"

namespace wintrail {

class TemplateAutomaton {
 public:
  // Describes the text from some offset to its end.
  enum class State : uint16_t {
    // The text is not ASCII, or the expression has too many states, so only RE2 can tell.
    kUnknown,
    kEndOfText,
    // A line feed, and any text.
    kBeforeLines,
  };

  static constexpr size_t kMaxTextBytes = size_t{64} << 10;

  // Returns null if compile_regex_program does.
  static std::unique_ptr<TemplateAutomaton> compile_automaton(std::string_view expression,
                                                              std::span<const int> group_indexes = {});
  explicit TemplateAutomaton(RegexProgram program);

  // Returns the state of `text` followed by the text of `state`.
  State prepend_text(std::string_view text, State state);
  // For the state of a whole text. kUnknown gives kDependsOnVariables.
  TemplateMatch get_match(State state) const { return states_[static_cast<size_t>(state)].match; }

  // The bytes of a template that decide whether its messages match, and the state of the text after them.
  struct Window {
    TextRange range;
    State next = State::kUnknown;
  };
  // For a `text` and `state` whose match is kDependsOnVariables, but whose state is not kUnknown.
  Window find_window(std::string_view text, State state);
  // Replaces each of `states` by prepend_text of the text at its index. Faster than one text at a time.
  void prepend_texts(const columnar::StringList& texts, std::span<State> states);
  // For the state of what `window` stands for in one message.
  TemplateMatch get_window_match(const Window& window, State state) const;

  // Matches `text` followed by the text of `state`. With kAlways, it has set `groups`, which has one for each captured
  // group, to the same bytes of `text` for all values of the variables. A group outside the match is empty.
  TemplateMatch find_groups(std::string_view text, State state, std::span<TextRange> groups);

 private:
  using PositionSet = std::bitset<RegexProgram::kMaxPositionCount>;

  // The sets have kMatchPosition, and the positions that consume the first byte and lead to a match.
  struct StateContent {
    PositionSet possible;
    PositionSet certain;
    ByteKind first_byte_kind = ByteKind::kTextEdge;
    TemplateMatch match = TemplateMatch::kDependsOnVariables;
    // Whether a match may start with the first byte: if that is the first of the text, and otherwise.
    bool may_start_text = false;
    bool may_start_inside = false;
    bool is_exact = false;  // The two sets are equal.
  };

  ByteKind get_byte_kind(uint8_t byte) const;
  // Returns those of `candidates` with an edge to one of `targets`, and kMatchPosition.
  PositionSet find_predecessors(const PositionSet& candidates, ByteKind before, ByteKind after,
                                const PositionSet& targets);
  StateContent prepend_variable(uint8_t placeholder, const StateContent& next);
  State add_state(StateContent content);
  State compute_transition(State state, uint8_t byte);
  // Calls visit(offset, the state from there on) in descending order, until a state is kUnknown.
  template <class Visit>
  State visit_states(std::string_view text, State state, Visit visit);
  // Sets offset_states_ for each offset of `text` and for its end, unless it returns kUnknown. kUnknown follows them.
  State list_states(std::string_view text, State state);
  const StateContent& get_content(State state) const { return states_[static_cast<size_t>(state)]; }
  const RegexProgram::Edge* find_preferred_edge(uint32_t position, ByteKind before, ByteKind after,
                                                const PositionSet& targets) const;

  RegexProgram program_;
  // For each ASCII byte, the positions that consume it.
  std::array<PositionSet, RegexProgram::ByteSet().size()> byte_positions_;
  std::vector<StateContent> states_;
  absl::flat_hash_map<std::tuple<PositionSet, PositionSet, ByteKind>, State> states_by_content_;
  // 256 for each state, each kUnknown until it is computed.
  std::vector<State> transitions_;
  std::vector<State> offset_states_;
  size_t step_count_ = 0;  // The calls of find_predecessors.
};

}  // namespace wintrail
